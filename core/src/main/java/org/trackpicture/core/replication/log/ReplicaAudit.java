package org.trackpicture.core.replication.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.TrackState;

/** Compares the replica with the decoders, which the owners' digests verify, and corrects it. */
final class ReplicaAudit {
  private final Counters counters;
  private final Replica replica;
  private final List<ReplicatedLog> logs;
  private int nextShard;
  private long nextAuditMillis;

  ReplicaAudit(Counters counters, Replica replica, List<ReplicatedLog> logs) {
    this.counters = counters;
    this.replica = replica;
    this.logs = logs;
  }

  void runDueTasks(long nowMillis) {
    if (nowMillis >= nextAuditMillis) {
      nextAuditMillis =
          nowMillis + ShardDigests.getIntervalMillis(replica.getEntryCount()) / logs.size();
      nextShard = (nextShard + 1) % logs.size();
      logs.get(nextShard).finishDecoding();
      if (logs.get(nextShard).isAtWatermark()) {
        auditShard(logs.get(nextShard));
      }
    }
  }

  private void auditShard(ReplicatedLog log) {
    if (LogWriter.toDigest(ShardDigests.computeDigest(log.getShardReplica()))
        == log.getReader().computeDigest()) {
      return;
    }
    long index = log.getPosition().index();
    boolean hasMismatch = false;
    Set<String> liveIds = new HashSet<>();
    for (TrackState expected : log.getReader().getDecoder().getStates()) {
      liveIds.add(expected.id());
      ReplicaEntry entry = replica.findEntry(expected.id());
      if (entry == null
          ? !log.getShardReplica().mayHaveCollectedLaterDrop()
          : entry.indexBound <= index && !entry.getState().equals(expected)) {
        hasMismatch = true;
        replica.correctState(log.getShard(), entry, expected, index);
      }
    }
    if (log.getShardReplica().getEntries().stream()
        .anyMatch(
            entry ->
                !entry.isDropped() && entry.indexBound <= index && !liveIds.contains(entry.id))) {
      hasMismatch = true;
      replica.completeReplacement(log.getShard(), liveIds, index, log.getVersionFloor(), 0);
      replica.dropExpiredExtraTracks(log.getShard(), liveIds);
    }
    counters.getCounter("picture_digest_mismatches").add(hasMismatch ? 1 : 0);
  }
}
