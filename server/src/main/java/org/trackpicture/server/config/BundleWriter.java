package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.RosterPost;

/** Writes {@code posts/NAME/}: all files that one post needs, referenced by relative paths. */
final class BundleWriter {
  private final Path clusterDirectory;
  private final Authority authority;

  BundleWriter(Path clusterDirectory, Authority authority) {
    this.clusterDirectory = clusterDirectory;
    this.authority = authority;
  }

  static Path getConfigFile(Path clusterDirectory, String postName) {
    return clusterDirectory.resolve("posts").resolve(postName).resolve("post.toml");
  }

  /** Returns the post's public transport key. The key pair is generated on the first call. */
  String prepareTransportKey(String postName) throws IOException {
    Path configFile = getConfigFile(clusterDirectory, postName);
    Path publicKeyFile = configFile.resolveSibling("transport.pub");
    if (!Files.exists(publicKeyFile)) {
      SecretFiles.createDirectory(Objects.requireNonNull(configFile.getParent()));
      var keys = TransportKeys.generateKeys();
      SecretFiles.writeFile(configFile.resolveSibling("transport.key"), keys.privateKey() + "\n");
      Files.writeString(publicKeyFile, keys.publicKey() + "\n");
    }
    return Files.readString(publicKeyFile).strip();
  }

  /** Certifies the transport key of an added post, if {@code cluster} has the bundle's key. */
  void writeKeyCertificate(ClusterFile cluster, String postName)
      throws IOException, GeneralSecurityException {
    RosterPost post = cluster.roster().findPost(postName);
    if (post != null && post.publicKey().equals(prepareTransportKey(postName))) {
      authority
          .issueKeyCertificate(cluster.clusterId(), cluster.roster().version(), post)
          .writeFile(
              getConfigFile(clusterDirectory, postName).resolveSibling(KeyCertificate.FILE_NAME));
    }
  }

  /** Writes or replaces the post's TLS certificate and key. */
  void writeCertificate(String postName, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    Path configFile = getConfigFile(clusterDirectory, postName);
    Certificates.Identity identity = authority.issueServerCertificate(postName, hosts);
    Files.deleteIfExists(configFile.resolveSibling("post.key"));
    identity.write(configFile.resolveSibling("post.pem"), configFile.resolveSibling("post.key"));
    AuthorityCopies.saveCopies(clusterDirectory);
  }

  /** Returns the path of the bundle's {@code post.toml}. */
  Path writeBundle(ClusterFile cluster, PostSpec post, boolean tls)
      throws IOException, GeneralSecurityException {
    Path configFile = getConfigFile(clusterDirectory, post.name());
    Files.writeString(configFile.resolveSibling(ClusterFile.FILE_NAME), cluster.formatToml());
    Files.copy(
        clusterDirectory.resolve(Authority.CA_FILE_NAME),
        configFile.resolveSibling(Authority.CA_FILE_NAME),
        StandardCopyOption.REPLACE_EXISTING);
    writeCertificate(post.name(), getCertificateHosts(post));
    Files.writeString(configFile, formatConfig(post, tls));
    return configFile;
  }

  private static Set<String> getCertificateHosts(PostSpec post) {
    Set<String> hosts = new LinkedHashSet<>(post.hostNames());
    Stream.of(post.peerAddress(), post.httpAddress(), post.cotAddress())
        .filter(Objects::nonNull)
        .map(HostPort::parse)
        .filter(address -> !address.isWildcard())
        .forEach(address -> hosts.add(address.host()));
    hosts.addAll(List.of("localhost", "127.0.0.1", "::1"));
    return hosts;
  }

  private static String formatConfig(PostSpec post, boolean tls) {
    TomlWriter writer =
        new TomlWriter()
            .addComment("Relative paths start at this file's directory. See docs/configuration.md.")
            .addValue("format_version", ClusterFile.FORMAT_VERSION)
            .addValue("name", post.name())
            .addValue("data_dir", post.dataDirectory())
            .addValue("link_kbps", post.linkKbps())
            .addValue("peer_bind_address", post.peerBindAddress())
            .addValue("http_address", post.httpAddress())
            .addValue("http_tls", tls);
    if (post.cotAddress() != null) {
      writer.addValue("cot_address", post.cotAddress());
    }
    return writer
        .addValue("cluster_file", ClusterFile.FILE_NAME)
        .addValue("transport_key_file", "transport.key")
        .addValue("certificate_file", "post.pem")
        .addValue("certificate_key_file", "post.key")
        .addValue("ca_file", Authority.CA_FILE_NAME)
        .toString();
  }
}
