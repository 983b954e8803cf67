package org.trackpicture.server.feed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.feed.SentMarkers.Marker;

/**
 * One connection's pass over the {@link SentMarkers} that its device can hold from an earlier one.
 * A marker waits until the post is current in its shard, since the device can also hold a later
 * state from another post. Only the fan-out thread uses an instance.
 */
final class MarkerSweep {
  /** Bounds the output of one step. */
  static final int MAX_STEP_COUNT = 2_000;

  private final SentMarkers markers;
  private final String audience;

  /** The markers that wait, or null before the client has its first picture. */
  private @Nullable Map<Integer, Deque<String>> trackIdsByShard;

  /** The tracks that this connection has deleted before the sweep's end. */
  private final Set<String> removedIds = new HashSet<>();

  MarkerSweep(SentMarkers markers, String audience) {
    this.markers = markers;
    this.audience = audience;
  }

  /** Records an update that the client gets. A local contact has the version 0. */
  void onUpdate(TrackState track, EncodingContext context) {
    if (!audience.equals(SentMarkers.UNFILTERED)
        || track.version() == 0
        || track.attributes().isAlert()) {
      markers.addMarker(audience, track, context);
    }
  }

  /** Returns the alerts that were sent for {@code track}, which has no record of them. */
  CotAlertUids findUnrecordedUids(TrackState track) {
    Marker marker = markers.findMarker(audience, track.id());
    return marker == null || marker.alertUids().isEmpty()
        ? CotAlertUids.NONE
        : marker.alertUids().removeUids(CotAlertUids.findPossible(track));
  }

  void onRemoval(String trackId) {
    if ((trackIdsByShard == null || !trackIdsByShard.isEmpty())
        && markers.findMarker(audience, trackId) != null) {
      removedIds.add(trackId);
    }
  }

  void startSweep(EncodingContext context) {
    trackIdsByShard =
        markers.listTrackIds(audience).stream()
            .collect(
                Collectors.groupingBy(
                    context.settings().shardMap()::getShard,
                    HashMap::new,
                    Collectors.toCollection(ArrayDeque::new)));
  }

  /** Returns whether a picture that lacks {@code trackId} shows that its track has ended. */
  static boolean isDue(String trackId, EncodingContext context) {
    int shard = context.settings().shardMap().getShard(trackId);
    return CotEncoder.isCurrent(trackId, context)
        && !context.status().picture().shards().get(shard).withheld();
  }

  /** Passes the next markers that are due to {@code reconciler}. */
  void continueSweep(EncodingContext context, BiConsumer<String, Marker> reconciler) {
    if (trackIdsByShard == null || trackIdsByShard.isEmpty()) {
      return;
    }
    int countPerShard = Math.max(1, MAX_STEP_COUNT / trackIdsByShard.size());
    trackIdsByShard.forEach(
        (shard, trackIds) -> {
          boolean isDue = isDue(trackIds.element(), context);
          for (int count = 0; isDue && count < countPerShard && !trackIds.isEmpty(); count++) {
            String trackId = trackIds.remove();
            Marker marker = markers.findMarker(audience, trackId);
            boolean isRemoved = removedIds.remove(trackId);
            if (marker != null && !(isRemoved && marker.alertUids().isEmpty())) {
              reconciler.accept(trackId, marker);
            }
          }
        });
    trackIdsByShard.values().removeIf(Deque::isEmpty);
    if (trackIdsByShard.isEmpty()) {
      removedIds.clear();
    }
  }
}
