package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Show posts, ownership, feeds and alarms as one post sees them. A post's LAG_MS is what it last announced: 0 below 4096, and otherwise rounded down to a power of two.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(names = "--shards", description = "Also list every shard's owner and standbys.")
  private boolean listShards;

  @Option(names = "--json", description = "Print the answer of GET /v1/status.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    JsonNode status = connection.createClient().getStatus();
    if (json) {
      System.out.println(status.toPrettyString());
      return 0;
    }
    System.out.printf(
        "%s is %s: %s tracks, lag %s ms, roster version %s, quorum %s%nhistory %s, cluster version %s%n%n",
        getText(status, "post"),
        getText(status, "state"),
        getText(status, "track_count"),
        getText(status, "lag_ms"),
        getText(status, "roster_version"),
        getText(status, "quorum_size"),
        getText(status, "history_id"),
        getText(status, "cluster_version"));
    System.out.println(formatPosts(status.path("posts")));
    if (listShards) {
      System.out.println(formatShards(status.path("shards")));
    }
    if (!status.path("feeds").isEmpty()) {
      System.out.println(formatFeeds(status.path("feeds")));
    }
    if (!status.path("federates").isEmpty()) {
      System.out.println(formatFederates(status.path("federates")));
    }
    for (JsonNode alarm : status.path("alarms")) {
      System.out.println("ALARM " + getText(alarm, "alarm") + ": " + getText(alarm, "detail"));
    }
    if (status.path("alarms").isEmpty()) {
      System.out.println("No alarms.");
    }
    return 0;
  }

  private static TextTable formatPosts(JsonNode posts) {
    TextTable table =
        new TextTable(
            "POST",
            "STATE",
            "LINK",
            "RELAY",
            "RTT_MS",
            "LAG_MS",
            "OWNED_TRACKS",
            "OWNER_OF",
            "STANDBY_OF",
            "BUILD",
            "ADDRESS");
    for (JsonNode post : posts) {
      table.addRow(
          getText(post, "name"),
          describeState(post),
          getText(post, "link_class")
              + (post.path("bearers").size() > 1 ? " (" + getText(post, "bearer") + ")" : ""),
          getText(post, "relay"),
          getText(post, "round_trip_ms"),
          getText(post, "lag_ms"),
          getText(post, "owned_track_count"),
          getText(post, "owned_shard_count"),
          getText(post, "standby_shard_count"),
          describeBuild(post),
          getText(post, "address"));
    }
    return table;
  }

  private static TextTable formatShards(JsonNode shards) {
    TextTable table =
        new TextTable("SHARD", "HOME", "EPOCH", "OWNER", "STANDBYS", "TRACKS", "REASON");
    for (JsonNode shard : shards) {
      table.addRow(
          getText(shard, "shard"),
          getText(shard, "home"),
          getText(shard, "epoch"),
          describeMember(shard, "owner"),
          describeStandbys(shard),
          describeTrackCount(shard),
          getText(shard, "reason"));
    }
    return table;
  }

  static String describeTrackCount(JsonNode shard) {
    return shard.path("withheld").asBoolean() ? "withheld" : getText(shard, "track_count");
  }

  private static TextTable formatFeeds(JsonNode feeds) {
    TextTable table = new TextTable("FEED", "PROTOCOL", "CONNECTED", "COUNTS", "REFUSED");
    for (JsonNode feed : feeds) {
      table.addRow(
          getText(feed, "name"),
          getText(feed, "protocol"),
          getText(feed, "connected"),
          formatCounts(feed.path("counters")),
          formatCounts(feed.path("refused")));
    }
    return table;
  }

  private static TextTable formatFederates(JsonNode federates) {
    TextTable table =
        new TextTable("FEDERATE", "GATEWAY", "LAG_MS", "TRACKS", "REFUSED", "EXPORT", "MARKINGS");
    for (JsonNode federate : federates) {
      JsonNode export = federate.path("export");
      table.addRow(
          getText(federate, "name"),
          federate.path("gateway").asText("lost"),
          getText(federate, "lag_ms"),
          getText(federate, "track_count"),
          getText(federate, "refused_track_count"),
          export.isMissingNode() ? "nothing" : export.isEmpty() ? "all" : formatCounts(export),
          federate.path("markings").isEmpty() ? "-" : federate.path("markings").toString());
    }
    return table;
  }

  private static String formatCounts(JsonNode counts) {
    return counts
        .propertyStream()
        .map(count -> count.getKey() + "=" + count.getValue())
        .collect(Collectors.joining(" "));
  }

  private static String describeState(JsonNode post) {
    if (!post.path("reachable").asBoolean()) {
      return "unreachable";
    }
    if (post.path("draining").asBoolean()) {
      return "draining";
    }
    return post.path("ready").asBoolean() ? "ready" : "not ready";
  }

  /** A post with another protocol version states only that version. */
  private static String describeBuild(JsonNode post) {
    return post.hasNonNull("build") || !post.hasNonNull("protocol_version")
        ? getText(post, "build")
        : "protocol " + getText(post, "protocol_version");
  }

  static String describeStandbys(JsonNode shard) {
    JsonNode second = shard.path("standbys").path(1);
    return second.isMissingNode()
        ? describeMember(shard, "standby")
        : getText(shard, "standby")
            + ","
            + second.asText()
            + (shard.path("standby_alive").asBoolean() ? "" : " (lost)");
  }

  private static String describeMember(JsonNode shard, String role) {
    boolean lost = shard.hasNonNull(role) && !shard.path(role + "_alive").asBoolean();
    return getText(shard, role) + (lost ? " (lost)" : "");
  }

  private static String getText(JsonNode object, String field) {
    return object.path(field).asText("-");
  }
}
