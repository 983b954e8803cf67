package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/** Changes to the directory that {@code init} wrote, made while the cluster runs. */
public final class ClusterDirectory {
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
    boolean tls =
        !post.isLoopback() || urls.values().stream().anyMatch(url -> url.startsWith("https:"));
    urls.put(post.name(), post.getUrl(tls));
    ClusterFile changed = cluster.withMembers(roster, urls);
    writeClusterFiles(changed);
    return bundleWriter.writeBundle(changed, post, tls);
  }

  /**
   * Records {@code roster}, so that a post which is installed from a bundle later starts with it.
   */
  public void updateRoster(Roster roster) throws IOException {
    ClusterFile cluster = loadClusterFile();
    writeClusterFiles(cluster.withMembers(roster, cluster.urlsByPostName()));
  }

  /** Replaces a post's TLS certificate by one for its current hosts and {@code addedHosts}. */
  public Path renewCertificate(String postName, List<String> addedHosts)
      throws IOException, GeneralSecurityException {
    if (loadClusterFile().roster().findPost(postName) == null) {
      throw new ConfigException(
          path.resolve(ClusterFile.FILE_NAME) + " has no post named " + postName);
    }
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
  }

  private static void replaceFile(Path file, String contents) throws IOException {
    Path temporaryFile =
        Files.writeString(file.resolveSibling(file.getFileName() + ".tmp"), contents);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
