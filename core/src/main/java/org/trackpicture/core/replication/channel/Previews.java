package org.trackpicture.core.replication.channel;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;

/**
 * A <i>preview</i> is a state that an owner has sequenced, and that this post does not yet know to
 * be saved. The logs of a relay put them here, and its streams send them ahead of their commit. See
 * journal/radio-previews.md.
 */
public final class Previews {
  /** Receives the previews and their failures. */
  public interface Listener {
    void onPreview(ReplicaEntry entry, TrackState state, long nowMillis);

    /** The previews of {@code shard} that arrived from {@code sinceMillis} may never be saved. */
    void onPreviewsDiscarded(int shard, long sinceMillis);
  }

  /** By shard, when the oldest unsaved preview arrived, or the maximum. */
  public final long[] unsavedSinceMillis;

  /** The shards whose oldest preview is overdue, as during a takeover. */
  public final BitSet lateShards = new BitSet();

  private @Nullable TrackState[] statesByIndex = {};

  public Previews(int shardCount) {
    unsavedSinceMillis = new long[shardCount];
    Arrays.fill(unsavedSinceMillis, Long.MAX_VALUE);
  }

  public void setState(ReplicaEntry entry, @Nullable TrackState state) {
    if (entry.index >= statesByIndex.length) {
      statesByIndex = Arrays.copyOf(statesByIndex, entry.index + entry.index / 4 + 1);
    }
    statesByIndex[entry.index] = state;
  }

  /** Returns the newest preview of {@code entry}, and forgets one that the replica has reached. */
  public @Nullable TrackState findState(ReplicaEntry entry) {
    TrackState state = entry.index < statesByIndex.length ? statesByIndex[entry.index] : null;
    if (state != null && (state.version() <= entry.getVersion() || !state.id().equals(entry.id))) {
      statesByIndex[entry.index] = null;
      return null;
    }
    return state;
  }
}
