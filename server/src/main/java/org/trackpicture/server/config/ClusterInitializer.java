package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/**
 * Writes a new cluster's directory: {@code authority/} with the signing keys, {@code clients/} with
 * tokens and a client certificate, and one self-contained bundle per post in {@code posts/}.
 */
public final class ClusterInitializer {
  private static final int SHARDS_PER_HOME = 2;
  private static final int MIN_POOL_SHARD_COUNT = 16;
  private static final int POOL_SHARDS_PER_FAST_POST = 2;
  private static final int MIN_FAST_LINK_KBPS = 1000;

  private ClusterInitializer() {}

  /** Fails without writing if {@code outputDirectory} already holds a cluster. */
  public static InitializedCluster initializeCluster(ClusterSpec spec, Path outputDirectory)
      throws IOException {
    Path directory = outputDirectory.toAbsolutePath().normalize();
    for (String name :
        List.of("authority", "clients", "posts", ClusterFile.FILE_NAME, Authority.CA_FILE_NAME)) {
      if (Files.exists(directory.resolve(name))) {
        throw new ConfigException(
            directory.resolve(name)
                + " already exists; init never overwrites a cluster's keys, so choose another directory");
      }
    }
    try {
      return writeCluster(spec, directory);
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot generate keys: " + exception.getMessage(), exception);
    }
  }

  private static InitializedCluster writeCluster(ClusterSpec spec, Path directory)
      throws IOException, GeneralSecurityException {
    KeyPair tokenKeys = Tokens.generateKeys();
    String clusterId = UUID.randomUUID().toString();
    Authority authority = Authority.create(directory, clusterId, tokenKeys.getPrivate());
    BundleWriter bundleWriter = new BundleWriter(directory, authority);
    List<RosterPost> rosterPosts = new ArrayList<>();
    for (PostSpec post : spec.posts()) {
      rosterPosts.add(
          post.toRosterPost(rosterPosts.size(), bundleWriter.prepareTransportKey(post.name())));
    }
    ClusterFile cluster =
        createClusterFile(
            spec, clusterId, tokenKeys.getPublic(), new Roster(1, rosterPosts, List.of()));
    Files.writeString(directory.resolve(ClusterFile.FILE_NAME), cluster.formatToml());

    FederationFile.create(
            cluster, FederationFile.selectName(directory, clusterId), List.of(), List.of())
        .writeFile(directory);
    Map<String, Path> configFiles = new LinkedHashMap<>();
    for (PostSpec post : spec.posts()) {
      configFiles.put(post.name(), bundleWriter.writeBundle(cluster, post, spec.tls()));
    }
    Map<String, String> tokensByRole = new LinkedHashMap<>();
    for (String role : Authority.ROLES) {
      tokensByRole.put(role, authority.issueToken(role, role));
    }
    authority.issueClientCertificate(Authority.ADMINISTRATOR, Authority.ADMINISTRATOR);
    if (!spec.tls()) {
      return new InitializedCluster(configFiles, tokensByRole, null, null, null);
    }
    return new InitializedCluster(
        configFiles,
        tokensByRole,
        directory.resolve(Authority.CA_FILE_NAME),
        Authority.getClientFile(directory, Authority.ADMINISTRATOR, "pem"),
        Authority.getClientFile(directory, Authority.ADMINISTRATOR, "key"));
  }

  private static ClusterFile createClusterFile(
      ClusterSpec spec, String clusterId, PublicKey tokenPublicKey, Roster roster) {
    int fastPostCount =
        (int) spec.posts().stream().filter(post -> post.linkKbps() >= MIN_FAST_LINK_KBPS).count();
    return new ClusterFile(
        clusterId,
        spec.precision(),
        Math.toIntExact(spec.expiryMillis() / 1000),
        spec.maxTracksPerShard(),
        spec.standbyCount(),
        spec.autoMerge(),
        spec.posts().stream().map(PostSpec::name).toList(),
        SHARDS_PER_HOME,
        Math.max(MIN_POOL_SHARD_COUNT, POOL_SHARDS_PER_FAST_POST * fastPostCount),
        tokenPublicKey,
        roster,
        Map.of(),
        spec.posts().stream()
            .collect(Collectors.toMap(PostSpec::name, post -> post.getUrl(spec.tls()))));
  }
}
