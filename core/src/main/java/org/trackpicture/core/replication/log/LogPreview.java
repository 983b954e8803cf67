package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.SlotEntries;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Decodes a shard's entries before their commit, with a copy of the log's reader. */
public final class LogPreview {
  /** A shorter lead is not worth decoding the entries twice. */
  private static final int MIN_LEAD_MILLIS = 150;

  /** With a longer one, the wait for releases would keep a radio's stated lag above 2 s. */
  private static final int MAX_LEAD_MILLIS = 450;

  /** Covers the usual jitter of a commit. Releases stop waiting for a shard that takes longer. */
  private static final int COMMIT_MARGIN_MILLIS = 70;

  /** A radio holds every state that is newer than a preview, so unusually old ones are left out. */
  private static final int MAX_EXTRA_AGE_MILLIS = 250;

  private record Unsaved(LogEntry entry, long sinceMillis) {}

  private final Precision precision;
  private final ClusterView view;
  private final Replica replica;
  private final ReplicatedLog log;
  private final Previews previews;
  private final Previews.Listener listener;
  private final ArrayDeque<Unsaved> unsavedEntries = new ArrayDeque<>();
  private @Nullable LogReader reader;
  private LogPosition position = LogPosition.NONE;
  private SlotEntries slotEntries;
  private long addedByteCount;

  // As of the last poll. Each of the many polls without a change then reads few objects.
  private boolean isOwner;
  private boolean hasUnsavedEntries;

  // Each follows its median in small steps.
  private long medianAgeMillis;
  private long medianCommitMillis = 2 * MIN_LEAD_MILLIS;

  LogPreview(
      Precision precision,
      ClusterView view,
      Replica replica,
      ReplicatedLog log,
      Previews previews,
      Previews.Listener listener) {
    this.precision = precision;
    this.view = view;
    this.replica = replica;
    this.log = log;
    this.previews = previews;
    this.listener = listener;
    slotEntries = new SlotEntries(replica);
  }

  /** Returns by how much an entry from the owner precedes the last notice, or 0. */
  private int getLeadMillis(@Nullable Grant grant) {
    int leadMillis = 0;
    if (grant != null && !view.isRadio(grant.owner().postId())) {
      for (Incarnation standby : grant.standbys()) {
        if (standby.postId() != view.getLocalPostId()) {
          leadMillis = Math.max(leadMillis, 2 * view.getLinkDelayMillis(standby.postId()));
        }
      }
    }
    return leadMillis;
  }

  /** Follows the commits, and decodes further entries if {@code isEnabled}. */
  public void runDueTasks(boolean isEnabled, long nowMillis) {
    if (!isEnabled && reader == null && !hasUnsavedEntries) {
      return;
    }
    int shard = log.getShard();
    while (!unsavedEntries.isEmpty() && isSaved(unsavedEntries.getFirst().entry())) {
      long commitMillis = nowMillis - unsavedEntries.removeFirst().sinceMillis();
      medianCommitMillis += 2L * Long.signum(commitMillis - medianCommitMillis);
    }
    Unsaved oldest = unsavedEntries.peekFirst();
    if (oldest != null
        && (nowMillis - oldest.sinceMillis() > TimeBase.VOTE_BOUND_MILLIS
            || findSavedReplacement(oldest.entry()) != null)) {
      // A new epoch has left the entry out, or the shard has stopped.
      discardPreviews(oldest.sinceMillis());
    }
    if (!isEnabled || isOwner || log.getStore().getAddedByteCount() != addedByteCount) {
      Grant grant = isEnabled ? view.getGrant(shard) : null;
      int leadMillis = getLeadMillis(grant);
      isOwner = grant != null && grant.owner().postId() == view.getLocalPostId();
      if (leadMillis >= MIN_LEAD_MILLIS && leadMillis <= MAX_LEAD_MILLIS) {
        addedByteCount = log.getStore().getAddedByteCount();
        // An owner has its own entries one hop earlier than those of other posts.
        decodeEntries(nowMillis - (isOwner ? leadMillis : 0), nowMillis);
      } else {
        reader = null;
      }
    }
    oldest = unsavedEntries.peekFirst();
    hasUnsavedEntries = oldest != null;
    previews.unsavedSinceMillis[shard] = oldest == null ? Long.MAX_VALUE : oldest.sinceMillis();
    previews.lateShards.set(
        shard,
        nowMillis - medianCommitMillis - COMMIT_MARGIN_MILLIS > previews.unsavedSinceMillis[shard]);
  }

  private boolean isSaved(LogEntry entry) {
    LogPosition commit = log.getStore().getCommit();
    LogEntry saved = findSavedReplacement(entry);
    return saved != null
        ? saved.end().equals(entry.end())
        : commit.epoch() == entry.end().epoch() && !entry.end().isAfter(commit);
  }

  /** Returns the saved entry at the position of {@code entry}, once a later epoch has a commit. */
  private @Nullable LogEntry findSavedReplacement(LogEntry entry) {
    return log.getStore().getCommit().epoch() > entry.end().epoch()
        ? log.getStore().findSavedSuccessor(entry.previous())
        : null;
  }

  private void discardPreviews(long sinceMillis) {
    reader = null;
    unsavedEntries.clear();
    log.getShardReplica().getEntries().forEach(entry -> previews.setState(entry, null));
    listener.onPreviewsDiscarded(log.getShard(), sinceMillis);
  }

  /** Decodes the entries that arrived up to {@code endMillis}. */
  private void decodeEntries(long endMillis, long nowMillis) {
    EntryStore store = log.getStore();
    if (unsavedEntries.isEmpty()
        && log.getPosition().isAfter(LogPosition.NONE)
        && (reader == null || (log.getPosition().isAfter(position) && findSuccessor() == null))) {
      if (store.getArrivalMillisAfter(log.getPosition()) < nowMillis - TimeBase.LAG_BOUND_MILLIS
          || log.hasUnappliedCommit()) {
        return;
      }
      reader = log.getReader().createCopy();
      position = log.getPosition();
      slotEntries = new SlotEntries(replica);
    }
    while (reader != null && store.getArrivalMillisAfter(position) <= endMillis) {
      LogEntry entry = findSuccessor();
      if (entry == null) {
        return;
      }
      unsavedEntries.add(new Unsaved(entry, nowMillis));
      position = entry.end();
      DecodeTask task = new DecodeTask(reader, List.of(entry), false);
      task.run();
      task.getDecodedEntries().forEach(decoded -> addPreviews(decoded, nowMillis));
      reader = task.getFailureCounterName() == null ? reader : null;
      slotEntries = entry.digest() == LogEntry.NO_DIGEST ? slotEntries : new SlotEntries(replica);
    }
  }

  private @Nullable LogEntry findSuccessor() {
    LogEntry entry = log.getStore().findEntryAfter(position);
    return entry != null && entry.previous().equals(position) ? entry : null;
  }

  private void addPreviews(DecodeTask.DecodedEntry decoded, long nowMillis) {
    long clusterMillis = view.getClusterTimeMillis();
    slotEntries.prefetchEntries(decoded.slots());
    for (int index = 0; index < decoded.states().size(); index++) {
      TrackState state = decoded.states().get(index);
      ReplicaEntry entry = slotEntries.bindSlot(decoded.slots().getInt(index), state);
      long extraAgeMillis =
          clusterMillis - precision.toMillis(state.observation().time()) - medianAgeMillis;
      medianAgeMillis += Long.signum(extraAgeMillis);
      if (entry != null
          && !state.dropped()
          && state.version() > entry.getVersion()
          && extraAgeMillis <= MAX_EXTRA_AGE_MILLIS) {
        previews.setState(entry, state);
        listener.onPreview(entry, state, nowMillis);
      }
    }
  }
}
