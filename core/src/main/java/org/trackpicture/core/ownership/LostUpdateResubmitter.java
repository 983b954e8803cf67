package org.trackpicture.core.ownership;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Keeps what this post's log and replica held in an earlier generation, and submits it until the
 * owner has joined it. A log can hold unsaved updates, so they are never shown from here: they
 * become ordinary requests. The states are stored before the records that replace their origin.
 */
final class LostUpdateResubmitter {
  /** Checking this many states takes about 5 ms. */
  private static final int MAX_STATES_PER_CHECK = 10_000;

  /** After a restore every member resubmits all hidden facts, which must not displace reports. */
  private static final int MAX_PENDING_COUNT = 200;

  /**
   * The body of {@link RecordType#PENDING_RESTORATIONS}.
   *
   * @param states further states that {@code generation} can lack. If empty, all earlier ones of
   *     {@code shard} are restored.
   */
  record PendingRestorations(int shard, int generation, List<Request.Restoration> states) {
    byte[] encodeRecord() {
      return RecordLog.encodeRecord(
          RecordType.PENDING_RESTORATIONS, writer -> PackedCodec.write(this, writer));
    }
  }

  private static final class Resubmission {
    private final Set<Request.Restoration> states = new LinkedHashSet<>();
    private final Interval resubmitInterval = new Interval();
    private int generation;
    private long startDeadlineMillis = Long.MAX_VALUE;

    /** How many of the first {@code states} are yet to be submitted in this interval. */
    private int dueCount;
  }

  private final Clock clock;
  private final ClusterSettings settings;
  private final RecordLog recordLog;
  private final Membership membership;
  private final Dissemination dissemination;
  private final Consumer<Request> resubmitter;
  private final Map<Integer, Resubmission> resubmissionsByShard = new TreeMap<>();

  LostUpdateResubmitter(
      Clock clock,
      ClusterSettings settings,
      RecordLog recordLog,
      Membership membership,
      Dissemination dissemination,
      Consumer<Request> resubmitter) {
    this.clock = clock;
    this.settings = settings;
    this.recordLog = recordLog;
    this.membership = membership;
    this.dissemination = dissemination;
    this.resubmitter = resubmitter;
    dissemination.setLostStateListener(
        (shard, generation, state) ->
            addAndStore(shard, generation, List.of(new Request.Restoration(state))));
  }

  /** Call it before {@code grant} can delete or replace {@code storedLog}. */
  void onGrant(Grant grant, StoredLog storedLog) {
    ShardLog log = storedLog.getLog();
    // A fence keeps every log, and only its successor says what the recovery has included.
    if (!grant.isFence()
        && grant.canLackUpdatesOfLog(storedLog.getPosition().epoch(), log.getIndex())) {
      boolean hasVersions =
          dissemination
              .getRestorationTracker()
              .includesIndex(grant.shard(), grant.generation(), log.getIndex());
      addAndStore(
          grant.shard(),
          grant.generation(),
          log.getTracks().stream()
              .map(state -> createRestoration(state, log))
              .filter(state -> !hasVersions || Restorations.hasHiddenFacts(state, settings))
              .toList());
    }
  }

  private Request.Restoration createRestoration(TrackState state, ShardLog log) {
    return new Request.Restoration(
        state, false, log.getMemberState().getFacts(state, settings.precision()));
  }

  private void addAndStore(int shard, int generation, List<Request.Restoration> states) {
    List<Request.Restoration> addedStates = addStates(shard, generation, states);
    if (!addedStates.isEmpty()) {
      storeRecord(new PendingRestorations(shard, generation, addedStates));
    }
  }

  /** Returns those of {@code states} that were not pending. */
  private List<Request.Restoration> addStates(
      int shard, int generation, List<Request.Restoration> states) {
    if (states.isEmpty()) {
      return states;
    }
    Resubmission resubmission =
        resubmissionsByShard.computeIfAbsent(shard, unused -> new Resubmission());
    resubmission.generation = Math.max(resubmission.generation, generation);
    return states.stream().filter(resubmission.states::add).toList();
  }

  private void storeRecord(PendingRestorations record) {
    if (!canStoreRecords()) {
      return;
    }
    if (record.states().size() > 1) {
      recordLog.appendLargeRecord(record::encodeRecord);
    } else {
      recordLog.appendRecord(record.encodeRecord());
    }
  }

  private boolean canStoreRecords() {
    return membership.getRoster().clusterVersion() >= ClusterVersions.V8;
  }

  void restoreRecord(ByteReader reader) {
    PendingRestorations record = PackedCodec.read(reader, PendingRestorations.class);
    if (record.states().isEmpty()) {
      resubmissionsByShard.remove(record.shard());
    }
    addStates(record.shard(), record.generation(), record.states());
  }

  List<Supplier<byte[]>> getCheckpointRecords() {
    return resubmissionsByShard.entrySet().stream()
        .filter(entry -> canStoreRecords())
        .map(
            entry ->
                new PendingRestorations(
                    entry.getKey(),
                    entry.getValue().generation,
                    List.copyOf(entry.getValue().states)))
        .<Supplier<byte[]>>map(record -> record::encodeRecord)
        .toList();
  }

  void runDueTasks(long nowMillis) {
    resubmissionsByShard.forEach(
        (shard, resubmission) -> {
          if (hasNewGeneration(shard, resubmission)) {
            // A starting post waits this long for its positions to be saved again before it answers
            // reads.
            resubmission.startDeadlineMillis =
                Math.min(
                    resubmission.startDeadlineMillis, nowMillis + 2 * TimeBase.RESULT_BOUND_MILLIS);
            if (resubmission.dueCount == 0
                && resubmission.resubmitInterval.isDue(nowMillis, TimeBase.RESULT_BOUND_MILLIS)) {
              resubmission.dueCount = resubmission.states.size();
            }
            if (resubmission.dueCount > 0 || nowMillis < resubmission.startDeadlineMillis) {
              checkNextStates(resubmission);
            }
            if (resubmission.states.isEmpty()) {
              storeRecord(new PendingRestorations(shard, resubmission.generation, List.of()));
            }
          }
        });
    resubmissionsByShard.values().removeIf(resubmission -> resubmission.states.isEmpty());
  }

  /** Returns whether the replica can lack positions that an earlier run of this post has shown. */
  boolean delaysStart() {
    return resubmissionsByShard.entrySet().stream()
        .anyMatch(
            entry ->
                hasNewGeneration(entry.getKey(), entry.getValue())
                    && clock.getMonotonicMillis() < entry.getValue().startDeadlineMillis);
  }

  private boolean hasNewGeneration(int shard, Resubmission resubmission) {
    return Generations.getGeneration(dissemination.getWatermark(shard)) >= resubmission.generation;
  }

  /** Removes the states that are saved, and submits the others if they are due. */
  private void checkNextStates(Resubmission resubmission) {
    for (int count = Math.min(MAX_STATES_PER_CHECK, resubmission.states.size());
        count > 0;
        count--) {
      Iterator<Request.Restoration> oldest = resubmission.states.iterator();
      Request.Restoration state = oldest.next();
      if (dissemination.getRestorationTracker().getPendingCount() >= MAX_PENDING_COUNT
          && Restorations.hasHiddenFacts(state, settings)) {
        return;
      }
      oldest.remove();
      if (dissemination.getRestorationTracker().needsRestoration(state)) {
        resubmission.states.add(state);
        if (resubmission.dueCount > 0) {
          resubmitter.accept(state);
        }
      }
      resubmission.dueCount = Math.max(0, resubmission.dueCount - 1);
    }
  }
}
