package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/** Changes to the directory that {@code init} wrote, made while the cluster runs. */
public final class ClusterDirectory {
  private static final String UNFORCED_FILE_NAME = "cluster.before-force-roster.%d.toml";
  private static final String PENDING_REVOCATIONS_FILE_NAME = "pending-revocations.txt";

  /** Where a post is. A location that is not known to be current replaces no other. */
  public record PostLocation(
      String postName, HostPort address, @Nullable String url, boolean isCurrent) {}

  private final Path path;
  private final BundleWriter bundleWriter;

  public ClusterDirectory(Path path) throws IOException, GeneralSecurityException {
    this.path = path;
    this.bundleWriter = new BundleWriter(path, Authority.loadDirectory(path));
  }

  /** Returns a new post's public key; a repeated call returns the same key. */
  public String prepareTransportKey(String postName) throws IOException {
    return bundleWriter.prepareTransportKey(postName);
  }

  public boolean hasBundle(String postName) {
    return Files.exists(BundleWriter.getConfigFile(path, postName));
  }

  /**
   * Writes the bundle of a post that {@code roster} includes, and returns its configuration file.
   */
  public Path addBundle(PostSpec post, Roster roster) throws IOException, GeneralSecurityException {
    ClusterFile cluster = loadClusterFile();
    Map<String, String> urls = new HashMap<>(cluster.urlsByPostName());
    // Only a roster with tls = false gives a post off loopback a URL without TLS.
    boolean isTlsDisabled =
        cluster.roster().posts().stream()
            .anyMatch(
                member ->
                    !HostPort.parse(member.address()).isLoopback()
                        && urls.getOrDefault(member.name(), "").startsWith("http:"));
    boolean tls =
        (!post.isLoopback() && !isTlsDisabled)
            || urls.values().stream().anyMatch(url -> url.startsWith("https:"));
    urls.put(post.name(), post.getUrl(tls));
    ClusterFile changed =
        cluster.withMembers(selectNewer(roster, cluster), cluster.addressesByPostName(), urls);
    writeClusterFiles(changed);
    bundleWriter.writeKeyCertificate(changed, post.name());
    return bundleWriter.writeBundle(changed, post, tls);
  }

  /** Records the members, so that a post which is installed from a bundle later finds them. */
  public void updateMembers(Roster roster, List<PostLocation> locations) throws IOException {
    ClusterFile cluster = loadClusterFile();
    Map<String, String> addresses = new HashMap<>(cluster.addressesByPostName());
    Map<String, String> urls = new HashMap<>(cluster.urlsByPostName());
    for (PostLocation location : locations) {
      BinaryOperator<String> selectValue =
          (held, reported) -> location.isCurrent() ? reported : held;
      addresses.merge(location.postName(), location.address().toString(), selectValue);
      if (location.url() != null) {
        urls.merge(location.postName(), location.url(), selectValue);
      }
    }
    if (Eras.getEra(roster.version()) > Eras.getEra(cluster.roster().version())) {
      replaceFile(getUnforcedFile(Eras.getEra(cluster.roster().version())), cluster.formatToml());
    }
    writeClusterFiles(cluster.withMembers(selectNewer(roster, cluster), addresses, urls));
  }

  /**
   * Returns to the roster from before the one that fenced the named posts, and trusts only those
   * again, because any other can have been revoked too. The credentials that were revoked since
   * become pending, and so do the undone histories.
   */
  public void undoForcedRoster(List<String> trustedPostNames) throws IOException {
    ClusterFile cluster = loadUnforcedFile(trustedPostNames);
    Set<String> pendingNames = new LinkedHashSet<>(readPendingRevocations());
    findUndoneHistories(cluster.roster(), trustedPostNames)
        .forEach(history -> pendingNames.add(SignedRevocation.formatHistoryName(history.id())));
    pendingNames.addAll(loadClusterFile().roster().revokedCredentials());
    replaceFile(path.resolve(PENDING_REVOCATIONS_FILE_NAME), String.join("\n", pendingNames));
    writeClusterFiles(cluster);
    Path revocationFile = path.resolve(Authority.CA_FILE_NAME + ".revoked");
    if (Files.exists(revocationFile)) {
      Files.write(
          revocationFile,
          Files.readAllLines(revocationFile).stream()
              .filter(
                  line -> trustedPostNames.stream().noneMatch(name -> line.endsWith(" " + name)))
              .toList());
    }
    for (int era = Eras.getEra(cluster.roster().version()); era <= Eras.MAX_ERA; era++) {
      Files.deleteIfExists(getUnforcedFile(era));
    }
  }

  /** Returns the file with the last recorded roster of {@code era}. */
  private Path getUnforcedFile(int era) {
    return path.resolve(UNFORCED_FILE_NAME.formatted(era));
  }

  /** Returns the recorded forced histories after {@code restored} that have fenced the posts. */
  private List<History> findUndoneHistories(Roster restored, List<String> postNames) {
    Roster current = loadClusterFile().roster();
    List<History> histories = new ArrayList<>(List.of(current.history()));
    for (int era = Eras.getEra(restored.version()) + 1; era <= Eras.MAX_ERA; era++) {
      if (Files.exists(getUnforcedFile(era))) {
        histories.add(ClusterFile.loadFile(getUnforcedFile(era)).roster().history());
      }
    }
    List<Integer> postIds =
        restored.posts().stream()
            .filter(post -> postNames.contains(post.name()))
            .map(RosterPost::id)
            .toList();
    histories.removeIf(
        history ->
            history.origin() != History.Origin.FORCED_ROSTER
                || postIds.stream().anyMatch(history.founderIds()::contains));
    if (histories.isEmpty()
        && current.history().origin() != History.Origin.NONE
        && current.history().origin() != History.Origin.CONVERSION) {
      throw new ConfigException(
          path + " has no forced roster that fenced all of " + String.join(", ", postNames));
    }
    return histories;
  }

  private ClusterFile loadUnforcedFile(List<String> memberNames) {
    for (int era = Eras.MAX_ERA; era >= 0; era--) {
      if (Files.exists(getUnforcedFile(era))) {
        ClusterFile cluster = ClusterFile.loadFile(getUnforcedFile(era));
        if (memberNames.stream()
            .map(cluster.roster()::findPost)
            .allMatch(post -> post != null && !post.retired())) {
          return cluster;
        }
      }
    }
    throw new ConfigException(
        path
            + " has no forced roster to undo before which all of "
            + String.join(", ", memberNames)
            + " were members");
  }

  /** Returns the credentials that only an undone roster has revoked. */
  public List<String> readPendingRevocations() throws IOException {
    Path file = path.resolve(PENDING_REVOCATIONS_FILE_NAME);
    if (!Files.exists(file)) {
      return List.of();
    }
    List<String> names = new ArrayList<>(Files.readAllLines(file));
    names.removeAll(loadClusterFile().roster().revokedCredentials());
    return names;
  }

  public void clearPendingRevocations() throws IOException {
    Files.deleteIfExists(path.resolve(PENDING_REVOCATIONS_FILE_NAME));
  }

  public String signRevocation(String name) throws IOException, GeneralSecurityException {
    return Authority.loadDirectory(path).signRevocation(name).signature();
  }

  /** A post that is recovering can have an older roster than the bundles. */
  private static Roster selectNewer(Roster roster, ClusterFile cluster) {
    return cluster.roster().supersedes(roster) ? cluster.roster() : roster;
  }

  /** Records a post's UDP address, and the URL that follows from it and the post's bundle. */
  public void setAddress(String postName, HostPort address) throws IOException {
    checkPostName(postName);
    try {
      Bearers.checkPrimaryAddress(
          Objects.requireNonNull(loadClusterFile().roster().findPost(postName)), address);
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(ErrorMessages.describeError(exception));
    }
    String url = null;
    if (hasBundle(postName)) {
      HttpListener http =
          HttpListener.readFrom(TomlTable.loadFile(BundleWriter.getConfigFile(path, postName)));
      url =
          HostPort.fromSocketAddress(http.address())
              .withDefaultHost(address.host())
              .formatUrl(http.tls());
    }
    updateMembers(
        loadClusterFile().roster(), List.of(new PostLocation(postName, address, url, true)));
  }

  /** Replaces a post's TLS certificate by one for its current hosts and {@code addedHosts}. */
  public Path renewCertificate(String postName, List<String> addedHosts)
      throws IOException, GeneralSecurityException {
    checkPostName(postName);
    Path certificateFile = BundleWriter.getConfigFile(path, postName).resolveSibling("post.pem");
    Set<String> hosts = new LinkedHashSet<>();
    for (List<?> typeAndName :
        PemFiles.readCertificates(certificateFile).get(0).getSubjectAlternativeNames()) {
      hosts.add(typeAndName.get(1).toString());
    }
    addedHosts.forEach(host -> hosts.add(HostPort.validateHost(host)));
    bundleWriter.writeCertificate(postName, hosts);
    return certificateFile;
  }

  private void checkPostName(String postName) {
    if (loadClusterFile().roster().findPost(postName) == null) {
      throw new ConfigException(
          path.resolve(ClusterFile.FILE_NAME) + " has no post named " + postName);
    }
  }

  private ClusterFile loadClusterFile() {
    return ClusterFile.loadFile(path.resolve(ClusterFile.FILE_NAME));
  }

  private void writeClusterFiles(ClusterFile cluster) throws IOException {
    replaceFile(path.resolve(ClusterFile.FILE_NAME), cluster.formatToml());
    for (RosterPost post : cluster.roster().posts()) {
      if (hasBundle(post.name())) {
        replaceFile(
            BundleWriter.getConfigFile(path, post.name()).resolveSibling(ClusterFile.FILE_NAME),
            cluster.formatToml());
      }
    }
    AuthorityCopies.saveCopies(path);
  }

  private static void replaceFile(Path file, String contents) throws IOException {
    Path temporaryFile =
        Files.writeString(
            file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid() + ".tmp"),
            contents);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
