package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.PrecopyMessages.Acknowledgement;
import org.trackpicture.core.ownership.PrecopyMessages.Chunk;
import org.trackpicture.core.ownership.PrecopyMessages.Round;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Holds the copies that {@link PrecopySender}s have sent to this post: one per shard, in memory. A
 * copy has no effect unless a later transfer names its last {@link Round}.
 */
final class PrecopyReceiver {
  /** A shard, with the decoder that the sender's next chunks need. */
  record Copy(ShardLog log, TrackDecoder decoder) {}

  private final class Transfer {
    private final TaskQueue tasks = new TaskQueue(background);
    private final Copy copy = new Copy(new ShardLog(), new TrackDecoder(precision));
    private final int senderId;
    private @Nullable Round completeRound;
    private boolean isMalformed;
    private long receivedAtMillis;

    private Transfer(int senderId) {
      this.senderId = senderId;
    }

    /** Runs in the background. Returns whether all chunks so far were valid. */
    private boolean applyChunk(SnapshotChunk chunk) {
      try {
        if (!isMalformed) {
          copy.log().applyBatch(LogBatch.decompressBatch(chunk.batch(), copy.decoder()));
        }
      } catch (MalformedDataException exception) {
        isMalformed = true;
      }
      return !isMalformed;
    }
  }

  private final Clock clock;
  private final Background background;
  private final Precision precision;
  private final Messenger messenger;
  private final Map<Integer, Transfer> transfersByShard = new HashMap<>();

  PrecopyReceiver(Clock clock, Background background, Precision precision, Messenger messenger) {
    this.clock = clock;
    this.background = background;
    this.precision = precision;
    this.messenger = messenger;
    messenger.registerHandler(MessageType.PRECOPY_CHUNK, Chunk::readFrom, this::onChunk);
    messenger.subscribeToSessionResets(
        peerId -> transfersByShard.values().removeIf(transfer -> transfer.senderId == peerId));
  }

  /**
   * Removes and returns the copy of {@code shard}, if it is exactly the snapshot of {@code round}.
   */
  @Nullable Copy takeCopy(int shard, Round round) {
    Transfer transfer = transfersByShard.get(shard);
    if (transfer == null || !transfer.tasks.isIdle() || !round.equals(transfer.completeRound)) {
      return null;
    }
    transfersByShard.remove(shard);
    return transfer.copy;
  }

  /** Frees the copy of {@code shard} if its sender has abandoned it. */
  void runDueTasks(int shard) {
    Transfer transfer = transfersByShard.get(shard);
    if (transfer != null
        && clock.getMonotonicMillis() - transfer.receivedAtMillis
            > 2 * PrecopySender.TIMEOUT_MILLIS) {
      transfersByShard.remove(shard);
    }
  }

  private void onChunk(int senderId, Chunk chunk) {
    if (chunk.isFirstRound() && chunk.part().isFirst()) {
      transfersByShard.put(chunk.shard(), new Transfer(senderId));
    }
    Transfer transfer = transfersByShard.get(chunk.shard());
    if (transfer == null || transfer.senderId != senderId) {
      return;
    }
    transfer.receivedAtMillis = clock.getMonotonicMillis();
    transfer.tasks.addTask(
        () -> transfer.applyChunk(chunk.part()),
        isValid -> {
          transfer.completeRound = null;
          if (isValid && chunk.part().index() + 1 == chunk.part().count()) {
            transfer.completeRound = chunk.round();
            messenger.sendToMember(senderId, new Acknowledgement(chunk.shard(), chunk.round()));
          }
        });
  }
}
