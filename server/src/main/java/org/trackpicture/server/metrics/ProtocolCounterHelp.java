package org.trackpicture.server.metrics;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The help texts of the counters that the protocol, the transport and the storage keep by name. */
final class ProtocolCounterHelp {
  /** Each key is a regular expression for names, and its text can use the groups. */
  private static final Map<String, String> TEXTS_BY_PATTERN =
      Map.ofEntries(
          Map.entry(
              "input_queue_refused_requests",
              "Requests refused because the protocol thread's queue was full or slow."),
          Map.entry(
              "link_(sent|received)_(.+)_bytes", "Bytes of kind $2 $1 on the links between posts."),
          Map.entry("link_(sent|received)_datagrams", "Datagrams $1 on the links between posts."),
          Map.entry("link_congestion_events", "Reductions of a link's rate estimate."),
          Map.entry(
              "link_dropped_datagrams",
              "Datagrams that were of another session or could not be forwarded."),
          Map.entry("link_queue_overflows", "Sessions replaced because a peer's queue was full."),
          Map.entry(
              "link_restored_segments",
              "Lost segments that a repair restored without a retransmission."),
          Map.entry(
              "link_route_changes", "Changes between the direct path and an intermediate post."),
          Map.entry("link_path_changes", "Moves of one peer's traffic to other bearers."),
          Map.entry("link_bearer_changes", "Changes of this post's bearer."),
          Map.entry(
              "picture_digest_mismatches",
              "Comparisons in which this replica differed from another post's."),
          Map.entry("picture_fetches", "Requests for missing ranges of a shard's log."),
          Map.entry(
              "picture_forwards_dropped",
              "Log entries not forwarded because the follower's queue was full."),
          Map.entry(
              "picture_(states|ids)_seeded",
              "Track $1 that a source added to a stream's dictionary without sending them."),
          Map.entry(
              "picture_malformed_messages",
              "Picture messages that could not be decoded. Each ends its session."),
          Map.entry(
              "picture_overdue_messages",
              "Picture messages decoded late because processor time was short."),
          Map.entry(
              "picture_states_resubmitted",
              "Track states submitted again to a new generation that lacked them."),
          Map.entry("picture_previews_received", "Frames with states that were not yet saved."),
          Map.entry(
              "picture_previews_discarded",
              "Shards that were subscribed again because such states were never saved."),
          Map.entry(
              "picture_streams_resumed",
              "Changes of relay in which the backup continued the stream."),
          Map.entry(
              "picture_watched_tracks_listed",
              "Tracks that a radio told its source it holds inside its filters."),
          Map.entry(
              "protocol_thread_stalls",
              "Iterations of the protocol thread that took long enough to risk a takeover."),
          Map.entry("storage_rollbacks", "Starts at which the stored state lacked synced records."),
          Map.entry("storage_quarantines", "Starts at which corrupt stored state was moved aside."),
          Map.entry("storage_sync_microseconds", "Time spent waiting for the disk to sync."),
          Map.entry("storage_write_failures", "Writes to the data directory that failed."),
          Map.entry(
              "transport_dropped_(.+)",
              "Packets between posts that were dropped for the reason $1."));

  private static final Map<String, String> TEXTS_BY_NAME = new ConcurrentHashMap<>();

  private ProtocolCounterHelp() {}

  static String getHelp(String name) {
    return TEXTS_BY_NAME.computeIfAbsent(name, ProtocolCounterHelp::buildHelp);
  }

  /** A counter without a text of its own has a name that says what it counts. */
  private static String buildHelp(String name) {
    return TEXTS_BY_PATTERN.entrySet().stream()
        .filter(entry -> name.matches(entry.getKey()))
        .map(entry -> name.replaceFirst(entry.getKey(), entry.getValue()))
        .findFirst()
        .orElse("Number of " + name.replace('_', ' ') + " since the post started.");
  }
}
