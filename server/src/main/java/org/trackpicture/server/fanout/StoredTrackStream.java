package org.trackpicture.server.fanout;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Adds to a stream of the live picture the stored tracks of the shards that have not caught up
 * since the post started, marked as unconfirmed. Only the fan-out thread uses it.
 */
final class StoredTrackStream {
  private final Picture storedPicture;
  private final Picture livePicture;
  private final StreamEncoder encoder;
  private final BitSet shownSlots = new BitSet();
  private final BitSet shownShards = new BitSet();
  private int nextSlot;

  StoredTrackStream(Picture storedPicture, Picture livePicture, StreamEncoder encoder) {
    this.storedPicture = storedPicture;
    this.livePicture = livePicture;
    this.encoder = encoder;
  }

  void startScan() {
    nextSlot = 0;
  }

  /** Encodes until {@code output} has {@code maxLength} bytes. Returns whether the scan is done. */
  boolean encodeTracks(
      TrackFilter filter, int maxLength, EncodingContext live, OutputBuffer output) {
    EncodingContext context =
        new EncodingContext(live.settings(), live.status(), live.nowMillis(), true);
    for (; nextSlot < storedPicture.getSlotCount() && output.getLength() < maxLength; nextSlot++) {
      TrackState track = storedPicture.getTrack(nextSlot);
      if (track == null || livePicture.findSlotById(livePicture.resolveId(track.id())) >= 0) {
        continue;
      }
      int shard = live.settings().shardMap().getShard(track.id());
      boolean matches = filter.matches(track) && isWithheld(shard, live.status());
      if (matches && !shownSlots.get(nextSlot)) {
        shownShards.set(shard);
        Step step = new Step(0, track, 0, null);
        if (encoder.admitUpdate(step, context)) {
          encoder.encodeUpdate(step, context, output);
        }
      } else if (!matches && shownSlots.get(nextSlot)) {
        encoder.encodeRemoval(new Step(0, track, track.version(), null), context, output);
      }
      shownSlots.set(nextSlot, matches);
    }
    return nextSlot == storedPicture.getSlotCount();
  }

  @Nullable TrackState findShownTrack(String trackId) {
    int slot = storedPicture.findSlotById(trackId);
    return slot >= 0 && shownSlots.get(slot) ? storedPicture.getTrack(slot) : null;
  }

  /** Returns whether one of {@code steps} replaces a track that was sent. */
  boolean isReplacedBy(List<Step> steps) {
    return !shownSlots.isEmpty()
        && steps.stream()
            .anyMatch(step -> step.previous() == null && findShownTrack(step.track().id()) != null);
  }

  /** Returns whether the shard of a track that was sent has caught up. */
  boolean isOutdated(PostStatus status) {
    return shownShards.stream().anyMatch(shard -> !isWithheld(shard, status));
  }

  private static boolean isWithheld(int shard, PostStatus status) {
    return status.state() == PostStatus.State.RECOVERING
        || status.picture().shards().get(shard).withheld();
  }
}
