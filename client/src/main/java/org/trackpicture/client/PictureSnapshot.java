package org.trackpicture.client;

import java.net.URI;
import java.net.http.HttpHeaders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The answer to one read, with the state of the post that gave it.
 *
 * @param state {@code connected} or {@code cut_off}; {@code unknown} if the post did not state it
 * @param lagMs how far the post's picture was behind
 * @param withheldShards the shards whose tracks are missing from the answer
 * @param unreachableShards the shards whose owner and standby the post cannot reach
 */
public record PictureSnapshot(
    List<Track> tracks,
    URI post,
    String state,
    long lagMs,
    List<Integer> withheldShards,
    List<Integer> unreachableShards) {
  /** Above this lag a post raises its {@code lagging} alarm. */
  private static final long MAX_CURRENT_LAG_MILLIS = 2_000;

  public PictureSnapshot(
      List<Track> tracks, URI post, String state, long lagMs, List<Integer> withheldShards) {
    this(tracks, post, state, lagMs, withheldShards, List.of());
  }

  static PictureSnapshot createSnapshot(List<Track> tracks, Response.Head head) {
    HttpHeaders headers = head.headers();
    return new PictureSnapshot(
        tracks,
        head.post(),
        headers.firstValue("Trackpicture-State").orElse("unknown"),
        headers.firstValueAsLong("Trackpicture-Lag-Ms").orElse(0),
        parseShards(headers, "Trackpicture-Withheld-Shards"),
        parseShards(headers, "Trackpicture-Unreachable-Shards"));
  }

  private static List<Integer> parseShards(HttpHeaders headers, String name) {
    return headers.allValues(name).stream()
        .flatMap(value -> Arrays.stream(value.split(",")))
        .map(Integer::valueOf)
        .toList();
  }

  /** Returns whether the post was connected and at most 2 s behind, and had every shard. */
  public boolean isCurrent() {
    return getWarnings().isEmpty();
  }

  /** Returns one sentence for each reason why tracks can be old or missing. */
  public List<String> getWarnings() {
    List<String> warnings = new ArrayList<>();
    if (!state.equals("connected")) {
      warnings.add(
          post
              + (state.equals("cut_off")
                  ? " is cut off from the cluster"
                  : " is not known to be connected")
              + " (state "
              + state
              + "): tracks can be old or missing");
    }
    if (lagMs > MAX_CURRENT_LAG_MILLIS) {
      warnings.add(post + " is lagging: its picture is " + lagMs + " ms behind");
    }
    if (!withheldShards.isEmpty()) {
      warnings.add(post + " withholds the tracks of shards " + withheldShards);
    }
    if (!unreachableShards.isEmpty()) {
      warnings.add(
          post
              + " cannot reach the owner or the standby of shards "
              + unreachableShards
              + ": their tracks can be old or missing");
    }
    return warnings;
  }
}
