package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.codec.HiddenFactsCoder;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.TransferMessages.Base;
import org.trackpicture.core.ownership.TransferMessages.CopyAcknowledgement;
import org.trackpicture.core.ownership.TransferMessages.TransferBatch;
import org.trackpicture.core.ownership.TransferMessages.TransferChunk;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Stores what {@link ShardSender}s send of one shard. A log replaces the stored one atomically, and
 * only if its position is higher, so a transfer can never remove a saved update.
 */
final class ShardReceiver {
  private final class Transfer {
    private final int senderId;
    private final TransferStart start;
    private final TaskQueue tasks = new TaskQueue(background);

    /** The batches that have overtaken the chunks. The sender limits their number. */
    private final List<TransferBatch> waitingBatches = new ArrayList<>();

    private @Nullable TrackDecoder batchDecoder;
    private boolean isComplete;

    /** Present after a rejection, for the sender's next attempt. */
    private @Nullable List<TrackState> reportedStates;

    // These belong to the task queue.
    private ShardLog log = new ShardLog();
    private List<TrackState> seeds = List.of();
    private @Nullable TrackDecoder chunkDecoder;
    private @Nullable HiddenFactsCoder factsCoder;
    private int stateCount;

    private Transfer(int senderId, TransferStart start) {
      this.senderId = senderId;
      this.start = start;
    }

    /** Runs in the background. Returns whether the chunks so far can lead to the sender's log. */
    private boolean applyChunk(TransferChunk chunk) {
      if (chunkDecoder == null) {
        chunkDecoder = new TrackDecoder(settings.precision());
        ChunkEncoder.sortSeeds(seeds).forEach(chunkDecoder::seedTrack);
        seeds = List.of();
      }
      try {
        LogBatch batch = LogBatch.decompressBatch(chunk.batch(), chunkDecoder);
        log.applyBatch(batch);
        stateCount += batch.states().size();
        boolean hasFacts = chunk.hiddenFacts().length > 0;
        if (factsCoder == null
            && (hasFacts || chunk.isLast())
            && chunk.digest() != TransferChunk.computeDigest(log.getTracks())) {
          return false;
        }
        if (hasFacts) {
          applyHiddenFacts(chunk.hiddenFacts());
        }
      } catch (MalformedDataException exception) {
        return false;
      }
      return true;
    }

    private void applyHiddenFacts(byte[] part) {
      if (factsCoder == null) {
        factsCoder = new HiddenFactsCoder(settings.precision(), log.getTracks());
      }
      factsCoder.decodePart(part, log.getMemberState()::setHiddenFacts);
    }
  }

  private final Clock clock;
  private final Background background;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final Membership membership;
  private final Dissemination dissemination;
  private final StoredLog storedLog;
  private final Map<Integer, Transfer> transfersBySender = new TreeMap<>();
  private final Runnable onEpochStored;
  private final int shard;

  private int epoch;

  /** {@code onEpochStored} runs once the stored log is the one that the epoch starts from. */
  ShardReceiver(
      Clock clock,
      Background background,
      Counters counters,
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Dissemination dissemination,
      StoredLog storedLog,
      Runnable onEpochStored) {
    this.clock = clock;
    this.background = background;
    this.counters = counters;
    this.settings = settings;
    this.messenger = messenger;
    this.membership = membership;
    this.dissemination = dissemination;
    this.storedLog = storedLog;
    this.onEpochStored = onEpochStored;
    shard = storedLog.getShard();
  }

  /** The last batches of a complete copy can follow the grant that names this post. */
  void onGrant(Grant grant) {
    epoch = grant.epoch();
    boolean isMember = grant.getMembers().contains(membership.getLocalIncarnation());
    removeTransfers(
        transfer -> !isMember || !transfer.isComplete || transfer.start.epoch() < epoch - 1);
  }

  /** A standby that has sealed must not start its epoch any more. */
  void cancelEpochStart() {
    removeTransfers(transfer -> transfer.start.startsEpoch());
  }

  void onSessionReset(int peerId) {
    removeTransfers(transfer -> transfer.senderId == peerId);
  }

  private void removeTransfers(Predicate<Transfer> isRemoved) {
    transfersBySender.values().stream()
        .filter(isRemoved)
        .forEach(transfer -> transfer.tasks.cancelSteps());
    transfersBySender.values().removeIf(isRemoved);
  }

  /** {@code start} must be of the newest grant, and start its epoch only if this is a standby. */
  void onStart(int senderId, TransferStart start) {
    Transfer previous = transfersBySender.get(senderId);
    removeTransfers(transfer -> transfer.senderId == senderId);
    Transfer transfer = new Transfer(senderId, start);
    transfersBySender.put(senderId, transfer);
    dissemination.getLogs().addEntries(shard, start.tail());
    if (start.startsEpoch()
        ? start.position().epoch() > 0 && start.position().equals(storedLog.getPosition())
        : !start.position().isAfter(storedLog.getPosition())) {
      completeTransfer(transfer, null);
    } else if (start.base() == Base.STORED_LOG
        || (start.base() == Base.EARLIER_REPLICA && !findSeeds(transfer))) {
      rejectTransfer(transfer);
    } else if (start.base() != Base.EMPTY_SHARD) {
      counters.incrementCounter("shard_references_received");
      List<TrackState> states =
          start.base() == Base.REPORTED_REPLICA
                  && previous != null
                  && previous.reportedStates != null
              ? previous.reportedStates
              : dissemination.getTracks(shard);
      transfer.tasks.addComputation(
          () -> {
            states.stream()
                .filter(state -> state.dropped() || start.base() != Base.EARLIER_REPLICA)
                .filter(state -> !start.replacesTombstone(state, settings))
                .forEach(transfer.log::appendState);
            transfer.seeds.forEach(transfer.log::appendState);
          });
    }
  }

  /** Returns whether the history of the replica has the states from which the sender codes. */
  private boolean findSeeds(Transfer transfer) {
    transfer.seeds = dissemination.getLiveStatesAt(shard, transfer.start.baseIndex());
    return TransferStart.computeBaseDigest(transfer.seeds) == transfer.start.baseDigest();
  }

  void onChunk(int senderId, TransferChunk chunk) {
    Transfer transfer = findTransfer(senderId, chunk.transferId());
    if (transfer == null || transfer.isComplete) {
      return;
    }
    transfer.tasks.addTask(
        () -> transfer.applyChunk(chunk),
        isValid -> {
          if (!isValid) {
            counters.incrementCounter("shard_references_rejected");
            rejectTransfer(transfer);
          } else if (chunk.isLast()) {
            counters.getCounter("shard_states_received").add(transfer.stateCount);
            completeTransfer(transfer, transfer.log);
          }
        });
  }

  void onBatch(int senderId, TransferBatch batch) {
    Transfer transfer = findTransfer(senderId, batch.transferId());
    if (transfer != null && transfer.isComplete) {
      storeBatch(transfer, batch);
    } else if (transfer != null) {
      transfer.waitingBatches.add(batch);
    }
  }

  private @Nullable Transfer findTransfer(int senderId, long transferId) {
    Transfer transfer = transfersBySender.get(senderId);
    return transfer != null
            && transfer.start.transferId() == transferId
            && transfer.reportedStates == null
        ? transfer
        : null;
  }

  /** {@code log} is null if the stored log needs no change. */
  private void completeTransfer(Transfer transfer, @Nullable ShardLog log) {
    transfer.isComplete = true;
    transfer.log = new ShardLog();
    transfer.chunkDecoder = null;
    transfer.factsCoder = null;
    TransferStart start = transfer.start;
    if (start.startsEpoch()) {
      transfersBySender.remove(transfer.senderId);
      if (log == null) {
        storedLog.continueLog(start.epoch());
      } else {
        storedLog.replaceLog(start.epoch(), log);
      }
      onEpochStored.run();
      return;
    }
    if (log != null) {
      storedLog.storeIfHigher(start.position().epoch(), log);
    }
    acknowledgeLog(transfer.senderId);
    transfer.waitingBatches.forEach(batch -> storeBatch(transfer, batch));
    transfer.waitingBatches.clear();
  }

  /** Another member's copy can have brought the stored log past the batch. */
  private void storeBatch(Transfer transfer, TransferBatch message) {
    if (transfer.batchDecoder == null) {
      transfer.batchDecoder = new TrackDecoder(settings.precision());
    }
    LogBatch batch = LogBatch.decompressBatch(message.batch(), transfer.batchDecoder);
    Grant grant = transfer.start.grant();
    if (message.previous().equals(storedLog.getPosition())) {
      storedLog.storeBatch(batch, storedLog.getLog().applyBatch(batch), message.tags());
      LogPosition position = storedLog.getPosition();
      if (position.epoch() == epoch
          && CandidateCopies.actsAsSecondStandby(grant, message.gateIds())) {
        storedLog.runAfterSync(
            () -> dissemination.getLogs().publishNotice(grant, 1, position, true));
      }
    }
    acknowledgeLog(transfer.senderId);
    if (!message.gateIds().isEmpty()) {
      acknowledgeLog(grant.standby().postId());
    }
  }

  private void acknowledgeLog(int receiverId) {
    CopyAcknowledgement acknowledgement =
        new CopyAcknowledgement(
            shard, epoch, membership.getLocalIncarnation().number(), storedLog.getPosition());
    storedLog.runAfterSync(() -> messenger.sendToMember(receiverId, acknowledgement));
  }

  private void rejectTransfer(Transfer transfer) {
    ShardReplica replica = dissemination.getShardReplica(shard);
    transfer.tasks.cancelSteps();
    transfer.waitingBatches.clear();
    transfer.reportedStates = replica.getStates();
    messenger.sendToMember(
        transfer.senderId,
        new TransferRejection(
            shard,
            transfer.start.transferId(),
            replica.getWatermark(),
            replica.getAsOfMillis() + AsOfTimes.getClusterOffsetMillis(membership, clock),
            replica.lacksRetainedTombstones()));
  }
}
