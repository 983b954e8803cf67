package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.TrackState;

/**
 * Tells a subscriber which of the {@link Previews} that it holds are saved. A release overtakes
 * lost frames, because it would otherwise bring back the delay that a preview saves.
 */
final class ReleaseSender {
  /** Every second datagram of a radio has a release. */
  private static final int MIN_INTERVAL_MILLIS = 50;

  /** Limits the lists of late shards to 3% of a radio. */
  private static final int MILLIS_PER_LATE_SHARD = 2;

  private final StreamContext context;
  private final Links links;
  private final Replica replica;
  private final int peerId;

  /** When each frame with previews was sent, after the first {@link #savedFrameCount}. */
  private final LongArrayList frameMillis = new LongArrayList();

  /** By shard, when its last preview was sent. */
  private final long[] previewMillis;

  /** Nothing more of these shards is released until the subscriber has subscribed again. */
  private final BitSet discardedShards = new BitSet();

  /** The states of the previous source's dictionary that are not yet known to be saved. */
  private final List<TrackState> unverifiedStates = new ArrayList<>();

  private long verificationEndMillis;
  private long savedFrameCount;
  private StreamMessage.Release lastRelease = new StreamMessage.Release(0, List.of(), List.of());

  /** A subscriber ignores a release that has overtaken the start of its stream. */
  private long repetitionMillis = Long.MAX_VALUE;

  private long nextSendMillis;

  ReleaseSender(StreamContext context, Links links, int peerId) {
    this.links = links;
    this.context = context;
    replica = context.replica();
    this.peerId = peerId;
    previewMillis = new long[replica.getShardCount()];
    Arrays.fill(previewMillis, Long.MIN_VALUE);
  }

  /** The subscriber of a resumed stream can hold any state of {@code encoder} as a preview. */
  void verifyDictionary(TrackEncoder encoder, long nowMillis) {
    for (int slot = 0; slot < encoder.getSlotCount(); slot++) {
      TrackState state = encoder.getLastEncoded(slot);
      if (state != null && state.version() > 0 && !isSaved(state)) {
        unverifiedStates.add(state);
      }
    }
    verificationEndMillis = nowMillis + TimeBase.VOTE_BOUND_MILLIS;
    repetitionMillis = nowMillis;
  }

  /**
   * An epoch has one sequence, so a saved state confirms its track's earlier ones of that epoch.
   */
  private boolean isSaved(TrackState state) {
    ReplicaEntry entry = replica.findEntry(state.id());
    return entry != null
        && entry.getVersion() >= state.version()
        && replica
                .getHistory()
                .findNewestState(
                    entry,
                    saved ->
                        !saved.dropped()
                            && saved.epoch() == state.epoch()
                            && saved.version() >= state.version()
                            && Generations.getGeneration(saved.version())
                                == Generations.getGeneration(state.version()))
            != null;
  }

  /** Returns the preview of {@code entry} for the frame that is being encoded, if it has one. */
  @Nullable TrackState takePreview(ReplicaEntry entry, long nowMillis) {
    TrackState state = context.previews().findState(entry);
    if (state != null) {
      previewMillis[entry.shard] = nowMillis;
    }
    return state;
  }

  /** The preview would otherwise stay on the heap until the track's next one. */
  void forgetSavedPreview(ReplicaEntry entry) {
    context.previews().findState(entry);
  }

  void addFrame(long nowMillis) {
    frameMillis.addLong(nowMillis);
  }

  void onPreviewsDiscarded(int shard, long sinceMillis) {
    if (previewMillis[shard] >= sinceMillis) {
      discardShard(shard);
    }
  }

  private void discardShard(int shard) {
    if (!discardedShards.get(shard)) {
      discardedShards.set(shard);
      links.sendMessage(peerId, new StreamMessage.Resubscribe(shard));
    }
  }

  /** The subscriber has dropped what it held of {@code shard}. */
  void removeShard(int shard) {
    discardedShards.clear(shard);
    previewMillis[shard] = Long.MIN_VALUE;
    limitVerification(other -> other != shard, Long.MIN_VALUE);
  }

  void limitVerification(IntPredicate isHeld, long minTime) {
    unverifiedStates.removeIf(
        state ->
            state.observation().time() < minTime || !isHeld.test(replica.getShardOf(state, null)));
  }

  /** Queues a release, which leaves with the next frame. Returns whether it is a new one. */
  boolean sendReleaseIfDue(long nowMillis) {
    if (nowMillis < nextSendMillis) {
      return false;
    }
    StreamMessage.Release release = createRelease(findUnverifiedShards(nowMillis));
    nextSendMillis =
        nowMillis + MIN_INTERVAL_MILLIS + (long) MILLIS_PER_LATE_SHARD * release.shards().size();
    boolean isNew = !release.equals(lastRelease);
    if (isNew || nowMillis >= repetitionMillis) {
      lastRelease = release;
      repetitionMillis = nowMillis + TimeBase.HEARTBEAT_MILLIS;
      links.sendUnorderedMessage(peerId, release);
    }
    return isNew;
  }

  private StreamMessage.Release createRelease(BitSet unverifiedShards) {
    long[] counts = new long[previewMillis.length];
    Arrays.setAll(counts, this::countSavedFrames);
    long frameCount = savedFrameCount + frameMillis.size();
    long minCount = frameCount;
    for (int shard = 0; shard < counts.length; shard++) {
      minCount = Math.min(minCount, counts[shard]);
      frameCount =
          context.previews().lateShards.get(shard)
              ? frameCount
              : Math.min(frameCount, counts[shard]);
    }
    frameMillis.subList(0, (int) (minCount - savedFrameCount)).clear();
    savedFrameCount = minCount;
    StreamMessage.Release release =
        new StreamMessage.Release(frameCount, new ArrayList<>(), new ArrayList<>());
    for (int shard = 0; shard < counts.length; shard++) {
      long count = unverifiedShards.get(shard) ? -1 : counts[shard];
      if (count < frameCount) {
        release.shards().add(shard);
        release.lags().add(frameCount - count);
      }
    }
    return release;
  }

  /** Returns the number of frames that were sent before the oldest unsaved preview arrived. */
  private long countSavedFrames(int shard) {
    long sinceMillis = context.previews().unsavedSinceMillis[shard];
    int count = frameMillis.size();
    while (count > 0
        && previewMillis[shard] >= sinceMillis
        && frameMillis.getLong(count - 1) >= sinceMillis) {
      count--;
    }
    return savedFrameCount + count;
  }

  private BitSet findUnverifiedShards(long nowMillis) {
    BitSet shards = new BitSet();
    unverifiedStates.removeIf(this::isSaved);
    unverifiedStates.forEach(state -> shards.set(replica.getShardOf(state, null)));
    if (nowMillis >= verificationEndMillis) {
      shards.stream().forEach(this::discardShard);
      unverifiedStates.clear();
    }
    shards.or(discardedShards);
    return shards;
  }
}
