package org.trackpicture.server.runtime;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.api.ApiSettings;
import org.trackpicture.server.archive.ArchiveSettings;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.HttpListener;
import org.trackpicture.server.config.PostSpec;
import org.trackpicture.server.config.TlsFiles;
import org.trackpicture.server.config.TomlTable;
import org.trackpicture.server.feed.FeedSettings;
import org.trackpicture.server.feed.FeedsConfig;

/**
 * The contents of one post's {@code post.toml}, with absolute paths.
 *
 * @param rosterCopyFile where the learned roster is kept outside {@code dataDirectory}
 * @param bindAddressesByBearer for the backup bearers that do not bind their roster address
 * @param httpTls whether the HTTP API uses TLS
 * @param cotAddress the address of CoT over TLS, or null for none
 * @param baseMapFile the unit's PMTiles archive, or null for the built-in base map
 * @param shutdownDrainSeconds the longest wait for the handoff of roles at shutdown
 * @param demoSilenceFile set only by {@code trackpicture demo}: exists while a post is silenced
 */
public record PostConfig(
    ClusterFile cluster,
    int postId,
    Path dataDirectory,
    Path rosterCopyFile,
    int linkKbps,
    InetSocketAddress peerBindAddress,
    Map<String, HostPort> bindAddressesByBearer,
    Path transportKeyFile,
    InetSocketAddress httpAddress,
    boolean httpTls,
    @Nullable InetSocketAddress cotAddress,
    TlsFiles tlsFiles,
    @Nullable Path baseMapFile,
    int shutdownDrainSeconds,
    int maxConnections,
    int maxRequestsPerSecond,
    ArchiveSettings archive,
    FeedsConfig feeds,
    @Nullable Path demoSilenceFile) {
  private static final int DEFAULT_SHUTDOWN_DRAIN_SECONDS = 20;
  private static final int MAX_SHUTDOWN_DRAIN_SECONDS = 600;
  private static final int MAX_CONNECTIONS = 1_000_000;
  private static final int MAX_REQUESTS_PER_SECOND = 1_000_000;

  /** Reads and validates {@code file}, or throws a {@link ConfigException}. */
  public static PostConfig loadFile(Path file) {
    TomlTable table = TomlTable.loadFile(file);
    ClusterFile.checkFormatVersion(table);
    ClusterFile cluster = ClusterFile.loadFile(table.getReadableFile("cluster_file"));
    RosterPost post = cluster.roster().findPost(table.getString("name"));
    if (post == null) {
      throw table.createError("name", "no such post in " + table.getPath("cluster_file"));
    }
    HttpListener http = HttpListener.readFrom(table);
    PostConfig config =
        new PostConfig(
            cluster,
            post.id(),
            table.getPath("data_dir"),
            file.toAbsolutePath().resolveSibling(post.name() + ".roster"),
            table.getInt(
                "link_kbps", PostSpec.MIN_LINK_KBPS, PostSpec.MAX_LINK_KBPS, post.linkKbps()),
            table.getSocketAddress("peer_bind_address"),
            readBindAddresses(table),
            table.getReadableFile("transport_key_file"),
            http.address(),
            http.tls(),
            table.hasKey("cot_address") ? table.getSocketAddress("cot_address") : null,
            new TlsFiles(
                table.getReadableFile("certificate_file"),
                table.getReadableFile("certificate_key_file"),
                table.getReadableFile("ca_file")),
            table.hasKey("base_map_file") ? table.getReadableFile("base_map_file") : null,
            table.getInt(
                "shutdown_drain_seconds",
                0,
                MAX_SHUTDOWN_DRAIN_SECONDS,
                DEFAULT_SHUTDOWN_DRAIN_SECONDS),
            table.getInt(
                "max_connections", 1, MAX_CONNECTIONS, ApiSettings.DEFAULT_MAX_CONNECTIONS),
            table.getInt(
                "max_requests_per_second",
                1,
                MAX_REQUESTS_PER_SECOND,
                ApiSettings.DEFAULT_MAX_REQUESTS_PER_SECOND),
            ArchiveSettings.readFrom(table),
            FeedsConfig.read(table, cluster.precision()),
            table.hasKey("demo_silence_file") ? table.getPath("demo_silence_file") : null);
    table.rejectUnknownKeys();
    return config;
  }

  private static Map<String, HostPort> readBindAddresses(TomlTable table) {
    Map<String, HostPort> addresses = new HashMap<>();
    for (TomlTable bearer : table.getTables("bearer")) {
      addresses.put(bearer.getString("name"), bearer.parseString("bind_address", HostPort::parse));
    }
    return Map.copyOf(addresses);
  }

  public String getName() {
    return cluster.roster().getPost(postId).name();
  }

  /** The copy in the data directory serves a post whose configuration is read-only. */
  List<Path> getRosterCopyFiles() {
    return Stream.of(
            rosterCopyFile,
            dataDirectory.resolve(rosterCopyFile.getFileName()),
            getPreallocatedRosterFile())
        .map(Path::normalize)
        .distinct()
        .toList();
  }

  /** Returns the one of {@link #getRosterCopyFiles} that a full disk can still update. */
  Path getPreallocatedRosterFile() {
    return dataDirectory.resolve(rosterCopyFile.getFileName() + ".preallocated").normalize();
  }

  List<Path> getRevocationFiles() {
    String name = getName() + ".revocations";
    return Stream.of(rosterCopyFile.resolveSibling(name), dataDirectory.resolve(name))
        .map(Path::normalize)
        .distinct()
        .toList();
  }

  Path getPreallocatedRevocationFile() {
    return dataDirectory.resolve(getName() + ".revocations.preallocated");
  }

  /** The file is beside the configuration, so that restoring the data directory leaves it. */
  Path getPositionCopyFile() {
    return rosterCopyFile.resolveSibling(getName() + ".position");
  }

  Path getCancelledCopyFile() {
    return rosterCopyFile.resolveSibling(getName() + ".cancelled");
  }

  FeedSettings createFeedSettings() {
    return new FeedSettings(
        cluster,
        getName(),
        feeds,
        cotAddress,
        tlsFiles,
        ConnectionLimits.computeForProcess(maxConnections),
        getCopyFiles(getName() + ".markers"),
        dataDirectory);
  }

  /** One copy survives a restore of the data directory, and one a read-only configuration. */
  private List<Path> getCopyFiles(String name) {
    return Stream.of(rosterCopyFile.resolveSibling(name), dataDirectory.resolve(name))
        .map(Path::normalize)
        .distinct()
        .toList();
  }
}
