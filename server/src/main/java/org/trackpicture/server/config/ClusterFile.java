package org.trackpicture.server.config;

import java.nio.file.Path;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;

/**
 * The contents of {@code cluster.toml}: the public settings that every post shares.
 *
 * @param tokenPublicKey verifies bearer tokens
 * @param roster the membership at the time the bundle was written; a stored later version wins
 * @param addressesByPostName the UDP address of each post that has left its roster address
 * @param urlsByPostName the base URL of each post's HTTP API
 */
public record ClusterFile(
    String clusterId,
    Precision precision,
    int expirySeconds,
    int maxTracksPerShard,
    int standbyCount,
    boolean autoMerge,
    List<String> homeNames,
    int shardsPerHome,
    int poolShardCount,
    PublicKey tokenPublicKey,
    Roster roster,
    Map<String, String> addressesByPostName,
    Map<String, String> urlsByPostName) {
  public static final String FILE_NAME = "cluster.toml";
  static final int FORMAT_VERSION = 1;
  static final int MIN_EXPIRY_SECONDS = 1;
  static final int MAX_EXPIRY_SECONDS = 7 * 24 * 3600;
  static final int MAX_TRACKS_PER_SHARD = 10_000_000;
  private static final int MAX_SHARD_COUNT = 65_536;

  public ClusterSettings createSettings() {
    return new ClusterSettings(
        precision,
        new ShardMap(homeNames, shardsPerHome, poolShardCount),
        expirySeconds * 1000L,
        maxTracksPerShard,
        standbyCount);
  }

  public ClusterFile withMembers(
      Roster newRoster,
      Map<String, String> newAddressesByPostName,
      Map<String, String> newUrlsByPostName) {
    return new ClusterFile(
        clusterId,
        precision,
        expirySeconds,
        maxTracksPerShard,
        standbyCount,
        autoMerge,
        homeNames,
        shardsPerHome,
        poolShardCount,
        tokenPublicKey,
        newRoster,
        newAddressesByPostName,
        newUrlsByPostName);
  }

  public static ClusterFile loadFile(Path file) {
    TomlTable table = TomlTable.loadFile(file);
    checkFormatVersion(table);
    List<RosterPost> posts = new ArrayList<>();
    Map<String, String> urlsByPostName = new LinkedHashMap<>();
    Map<String, String> addressesByPostName = new LinkedHashMap<>();
    for (TomlTable post : table.getTables("post")) {
      if (post.hasKey("current_address")) {
        addressesByPostName.put(
            post.getString("name"),
            post.parseString("current_address", HostPort::parse).toString());
      }
      if (post.hasKey("url")) {
        urlsByPostName.put(post.getString("name"), post.getString("url"));
      }
      posts.add(readPost(posts.size(), post));
    }
    ClusterFile cluster =
        new ClusterFile(
            table.getString("cluster_id"),
            table.getEnum("precision", Precision.STANDARD),
            table.getInt("expiry_seconds", MIN_EXPIRY_SECONDS, MAX_EXPIRY_SECONDS),
            table.getInt("max_tracks_per_shard", 1, MAX_TRACKS_PER_SHARD),
            readStandbyCount(table),
            readAutoMerge(table),
            table.getStrings("home_names"),
            table.getInt("shards_per_home", 1, MAX_SHARD_COUNT),
            table.getInt("pool_shard_count", 1, MAX_SHARD_COUNT),
            table.parseString("token_public_key", Tokens::decodePublicKey),
            new Roster(
                table.getInt("roster_version", 1, Integer.MAX_VALUE),
                posts,
                table.getStrings("revoked_credentials"),
                table.hasKey("history")
                    ? table.parseString("history", ClusterFile::decodeHistory)
                    : History.NONE,
                table.getInt(
                    "cluster_version",
                    ClusterVersions.FIRST,
                    Integer.MAX_VALUE,
                    ClusterVersions.FIRST),
                table.getStrings("federates").stream()
                    .map(text -> decodeFederate(text, table))
                    .toList()),
            addressesByPostName,
            urlsByPostName);
    table.rejectUnknownKeys();
    return cluster;
  }

  public static int readStandbyCount(TomlTable table) {
    return table.getInt(
        "standby_count", 1, Grant.MAX_STANDBY_COUNT, ClusterSettings.DEFAULT_STANDBY_COUNT);
  }

  /**
   * Merging by motion removes most duplicate symbols of overlapping sensors. It is off by default,
   * because a false merge hides a real object. Turn it on where sensors overlap and state no common
   * id or address (journal/merging-by-motion.md).
   */
  public static boolean readAutoMerge(TomlTable table) {
    return table.getBoolean("auto_merge", false);
  }

  public static void checkFormatVersion(TomlTable table) {
    if (table.getInt("format_version", 1, Integer.MAX_VALUE) != FORMAT_VERSION) {
      throw table.createError(
          "format_version",
          "this release reads version " + FORMAT_VERSION + "; upgrade trackpicture");
    }
  }

  private static History decodeHistory(String text) {
    try {
      return RecordCodec.decode(Base64.getDecoder().decode(text), History.class);
    } catch (MalformedDataException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  private static Federate decodeFederate(String text, TomlTable table) {
    try {
      return RecordCodec.decode(Base64.getDecoder().decode(text), Federate.class);
    } catch (MalformedDataException | IllegalArgumentException exception) {
      throw table.createError("federates", String.valueOf(exception.getMessage()));
    }
  }

  private static RosterPost readPost(int postId, TomlTable table) {
    return new RosterPost(
        postId,
        table.getString("name"),
        table.getString("address"),
        table.getString("public_key"),
        table.getInt("link_kbps", 0, Integer.MAX_VALUE),
        table.getBoolean("voter", true),
        table.getString("failure_domain"),
        table.getStrings("preferred_standbys"),
        table.getBoolean("retired", false),
        table.getBoolean("pending_voter", false),
        table.getString("network", ""),
        Bearers.readTables(table),
        table.getString("site", ""));
  }

  String formatToml() {
    TomlWriter writer =
        new TomlWriter()
            .addComment(
                "Written by trackpicture. Do not edit: change membership with `trackpicture admin`.")
            .addValue("format_version", FORMAT_VERSION)
            .addValue("cluster_id", clusterId)
            .addValue("precision", precision.name().toLowerCase(Locale.ROOT))
            .addValue("expiry_seconds", expirySeconds)
            .addValue("max_tracks_per_shard", maxTracksPerShard)
            .addValue("standby_count", standbyCount)
            .addValue("home_names", homeNames)
            .addValue("shards_per_home", shardsPerHome)
            .addValue("pool_shard_count", poolShardCount)
            .addValue("token_public_key", Tokens.encodeKey(tokenPublicKey))
            .addValue("roster_version", roster.version())
            .addValue("revoked_credentials", roster.revokedCredentials())
            .addValue("cluster_version", roster.clusterVersion());
    if (autoMerge) {
      writer.addValue("auto_merge", true);
    }
    if (!roster.history().isNone()) {
      writer
          .addComment("History " + roster.history().formatId() + ", with its ancestors.")
          .addValue(
              "history", Base64.getEncoder().encodeToString(RecordCodec.encode(roster.history())));
    }
    if (!roster.federates().isEmpty()) {
      writer.addValue(
          "federates",
          roster.federates().stream()
              .map(federate -> Base64.getEncoder().encodeToString(RecordCodec.encode(federate)))
              .toList());
    }
    for (RosterPost post : roster.posts()) {
      writer
          .addHeader("[[post]]")
          .addValue("name", post.name())
          .addValue("address", post.address())
          .addValue("public_key", post.publicKey())
          .addValue("link_kbps", post.linkKbps())
          .addValue("voter", post.voter())
          .addValue("failure_domain", post.failureDomain())
          .addValue("preferred_standbys", post.preferredStandbys())
          .addValue("retired", post.retired());
      if (!post.site().isEmpty()) {
        writer.addValue("site", post.site());
      }
      if (post.pendingVoter()) {
        writer.addValue("pending_voter", true);
      }
      String currentAddress = addressesByPostName.getOrDefault(post.name(), post.address());
      if (!currentAddress.equals(post.address())) {
        writer.addValue("current_address", currentAddress);
      }
      String url = urlsByPostName.get(post.name());
      if (url != null) {
        writer.addValue("url", url);
      }
      Bearers.writeTables(post, writer);
    }
    return writer.toString();
  }
}
