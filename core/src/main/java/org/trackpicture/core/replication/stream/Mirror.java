package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.CodecSnapshot;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * A backup's copy of the stream from a relay to a radio. It decodes the records, so it has the
 * relay's codec state and can continue the stream.
 */
final class Mirror {
  /**
   * The first backup can continue the stream without the relay's last records, so the second leaves
   * this many undecoded. They are 2 s of a busy radio.
   */
  private static final int REMOVABLE_RECORD_COUNT = 48;

  /** For each seeded shard, the tracks that the subscriber held outside the dictionary. */
  final Map<Integer, IdSet> unseededIdsByShard = new TreeMap<>();

  final Map<Integer, Frame.Cursor> cursors = new TreeMap<>();
  List<TrackFilter> filters = List.of();
  RecordHistory history = new RecordHistory(RecordHistory.Position.START);
  int relayId;

  /** The latest one, which is from {@link #relayId}. */
  MirrorMessage.Invite invite;

  /** Whether the subscriber has been told of this mirror. */
  boolean isAnnounced;

  /** When the relay or the donor last sent data, or the subscriber was last unreachable. */
  long lastNeededMillis;

  /** A relay repeats its invitation for as long as it awaits this mirror. */
  long lastInvitedMillis;

  /** The subscriber's request that waits until this post misses the relay too, and its expiry. */
  HandshakeMessage.@Nullable Resume waitingResume;

  long resumeExpiryMillis;

  private final StreamContext context;
  private final FrameFormat format;
  private CodecSnapshot.@Nullable Reader snapshotReader;
  private @Nullable TrackDecoder decoder;
  private long decodedCount;
  private long repeatedCount;

  Mirror(StreamContext context, int relayId, MirrorMessage.Invite invite) {
    this.context = context;
    this.relayId = relayId;
    this.invite = invite;
    format = new FrameFormat(context.settings().getShardCount());
  }

  boolean isReady() {
    return decoder != null;
  }

  TrackDecoder getDecoder() {
    if (decoder == null) {
      throw new MalformedDataException(
          "post " + relayId + " sent a record before the end of the codec snapshot");
    }
    return decoder;
  }

  void startSnapshot(MirrorMessage.Start start) {
    history = new RecordHistory(start.position());
    decodedCount = start.position().recordCount();
    unseededIdsByShard.clear();
    unseededIdsByShard.putAll(start.unseededIdsByShard());
    snapshotReader =
        new CodecSnapshot.Reader(
            context.settings().precision(),
            context.settings().shardMap(),
            context.replica()::deduplicateState);
  }

  /** Takes over the state of a stream that this post has ended as its relay. */
  void adoptStream(RecordHistory sent, TrackDecoder converted) {
    history = sent;
    decodedCount = sent.getEnd().recordCount();
    decoder = converted;
  }

  /** A part before the start answers an earlier request. */
  void addPart(byte[] part) {
    decoder = snapshotReader == null ? null : snapshotReader.addPart(part);
  }

  MirrorDonation createDonation(int backupId, long epoch) {
    RecordHistory.Position position = Objects.requireNonNull(history.findPosition(decodedCount));
    return new MirrorDonation(
        backupId,
        new MirrorMessage.Start(epoch, position, unseededIdsByShard),
        getDecoder().createSnapshot());
  }

  /**
   * Skips the copies that repeat records which this mirror has received since {@code recordCount}.
   */
  void onAttached(long recordCount) {
    repeatedCount = history.getEnd().recordCount() - recordCount;
  }

  void addRecord(StreamRecord record) {
    if (repeatedCount > 0) {
      repeatedCount--;
      return;
    }
    history.addRecord(record);
    decodeRecords(invite.isFirstBackup() || record.isSeed() ? 0 : REMOVABLE_RECORD_COUNT);
    int undecodedBytes =
        history.getRecordsAfter(decodedCount).stream().mapToInt(StreamRecord::getByteCount).sum();
    history.removeOldRecords(Math.max(undecodedBytes, RecordHistory.USUAL_BYTE_COUNT));
  }

  /** Removes the undecoded records after the first {@code count}. Returns whether it had any. */
  boolean removeRecordsAfter(long count) {
    long previousCount = history.getEnd().recordCount();
    history.removeRecordsAfter(Math.max(count, decodedCount));
    return history.getEnd().recordCount() < previousCount;
  }

  /** Decodes all but the last {@code keptCount} records. */
  void decodeRecords(int keptCount) {
    while (decodedCount < history.getEnd().recordCount() - keptCount) {
      decodeRecord(history.getRecordsAfter(decodedCount++).get(0));
    }
  }

  private void decodeRecord(StreamRecord record) {
    if (record.cursor() != null) {
      cursors.put(record.cursor().groupIndex(), record.cursor());
    }
    if (FrameFormat.isFrame(record.bytes())) {
      format.readFrame(record.bytes()).decodeStates(getDecoder(), (slot, state) -> {});
      return;
    }
    StreamMessage message =
        StreamMessage.readMessage(record.bytes(), context.settings().getShardCount());
    if (message instanceof StreamMessage.Begin begin) {
      getDecoder().freeShards(begin.shards());
      begin.shards().forEach(unseededIdsByShard::remove);
    } else if (message instanceof StreamMessage.FreeSlots free) {
      getDecoder().freeSlots(free.slots());
    } else if (message instanceof InventoryMessage.Seed seed && record.seed() != null) {
      new TrackDecoder(context.settings().precision())
          .decodeFrame(record.seed().encodedStates())
          .forEach(getDecoder()::seedTrack);
      unseededIdsByShard.put(seed.shard(), record.seed().unseededIds());
    } else {
      throw new MalformedDataException("post " + relayId + " sent " + message + " as a record");
    }
  }
}
