package org.trackpicture.server.config;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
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
  private final BigInteger caSerialNumber;

  public ClusterDirectory(Path path) throws IOException, GeneralSecurityException {
    this.path = path;
    this.bundleWriter = new BundleWriter(path, Authority.loadDirectory(path));
    caSerialNumber =
        PemFiles.readCertificates(path.resolve(Authority.CA_FILE_NAME)).get(0).getSerialNumber();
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

  /** Throws {@link ConfigException} if this directory records that the cluster has started. */
  public void checkUnstarted() {
    History history = loadClusterFile().roster().history();
    if (!history.isNone()) {
      throw new ConfigException(
          path
              + " records history "
              + history.formatId()
              + ", so the cluster has been started before; if its data is lost, install the bundles of this directory and use admin restore");
    }
  }

  /** Throws {@link ConfigException} if {@code roster} comes from a second bootstrap. */
  public void checkSameCluster(Roster roster) {
    History recorded = loadClusterFile().roster().history();
    History history = roster.history();
    if (!recorded.isNone()
        && !history.isNone()
        && !getRootId(recorded).equals(getRootId(history))) {
      throw new ConfigException(
          "the connected post has history "
              + history.formatId()
              + ", which a second bootstrap has started, but "
              + path
              + " records "
              + recorded.formatId()
              + "; follow the runbook history_mismatch");
    }
  }

  private static UUID getRootId(History history) {
    return history.forks().isEmpty() ? history.id() : history.forks().get(0).parentId();
  }

  /**
   * Records the members, so that a post which is installed from a bundle later finds them. The
   * recorded revocations that {@code roster} lacks become pending.
   */
  public void updateMembers(Roster roster, List<PostLocation> locations) throws IOException {
    checkSameCluster(roster);
    ClusterFile cluster = loadClusterFile();
    Set<Revocation> pending = new LinkedHashSet<>(readPendingRevocations());
    pending.addAll(Revocation.findMissing(cluster.roster(), roster));
    pending.removeIf(revocation -> revocation.holdsIn(roster));
    writePendingRevocations(pending);
    Set<String> postNames =
        pending.stream()
            .filter(revocation -> revocation.kind() == Revocation.Kind.POST)
            .map(Revocation::name)
            .collect(Collectors.toSet());
    if (!postNames.isEmpty()) {
      replaceRevokedPosts(List.of(), postNames);
    }
    writeMembers(cluster, roster, locations);
  }

  private void writeMembers(ClusterFile cluster, Roster roster, List<PostLocation> locations)
      throws IOException {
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
   * again, because any other can have been revoked too. The credentials and federates that were
   * revoked since become pending, and so do the undone histories. Their posts list the trusted ones
   * as revoked, so no client of this directory uses them again.
   */
  public void undoForcedRoster(List<String> trustedPostNames) throws IOException {
    ClusterFile cluster = loadUnforcedFile(trustedPostNames);
    Set<Revocation> pending = new LinkedHashSet<>();
    Set<String> undonePostNames = new LinkedHashSet<>();
    for (History history : findUndoneHistories(cluster.roster(), trustedPostNames)) {
      pending.add(
          new Revocation(
              Revocation.Kind.CREDENTIAL, SignedRevocation.formatHistoryName(history.id())));
      cluster.roster().posts().stream()
          .filter(post -> history.founderIds().contains(post.id()))
          .forEach(post -> undonePostNames.add(post.name()));
    }
    pending.addAll(readPendingRevocations());
    Revocation.findMissing(loadClusterFile().roster(), cluster.roster()).stream()
        .filter(revocation -> revocation.kind() != Revocation.Kind.POST)
        .forEach(pending::add);
    writePendingRevocations(pending);
    replaceRevokedPosts(trustedPostNames, undonePostNames);
    writeClusterFiles(cluster);
    for (int era = Eras.getEra(cluster.roster().version()); era <= Eras.MAX_ERA; era++) {
      Files.deleteIfExists(getUnforcedFile(era));
    }
  }

  /** Changes the clients' list of revoked posts, whose lines start with the CA's serial number. */
  private void replaceRevokedPosts(List<String> removedNames, Set<String> addedNames)
      throws IOException {
    Path file = path.resolve(Authority.CA_FILE_NAME + ".revoked");
    List<String> lines = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    lines.removeIf(line -> removedNames.stream().anyMatch(name -> line.endsWith(" " + name)));
    addedNames.forEach(name -> lines.add(caSerialNumber.toString(16) + " " + name));
    Files.write(file, lines.stream().distinct().toList());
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

  /** Returns the recorded revocations that the cluster's roster can lack. */
  public List<Revocation> readPendingRevocations() throws IOException {
    Path file = path.resolve(PENDING_REVOCATIONS_FILE_NAME);
    return Files.exists(file)
        ? Files.readAllLines(file).stream().map(Revocation::parseLine).toList()
        : List.of();
  }

  /** Records {@code revocation} until {@link #updateMembers} gets a roster that has it. */
  public void addPendingRevocation(Revocation revocation) throws IOException {
    Set<Revocation> pending = new LinkedHashSet<>(readPendingRevocations());
    pending.add(revocation);
    writePendingRevocations(pending);
  }

  private void writePendingRevocations(Collection<Revocation> revocations) throws IOException {
    Path file = path.resolve(PENDING_REVOCATIONS_FILE_NAME);
    if (revocations.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      replaceFile(
          file, String.join("\n", revocations.stream().map(Revocation::formatLine).toList()));
    }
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
    ClusterFile cluster = loadClusterFile();
    writeMembers(
        cluster, cluster.roster(), List.of(new PostLocation(postName, address, url, true)));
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
