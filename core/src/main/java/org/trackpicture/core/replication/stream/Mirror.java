package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.codec.CodecSnapshot;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * A backup's copy of the stream from a relay to a radio. It decodes every record, so it has the
 * relay's codec state and can continue the stream.
 */
final class Mirror {
  final int relayId;
  final int subscriberId;
  final long epoch;
  final RecordHistory history;

  /** For each seeded shard, the tracks that the subscriber held outside the dictionary. */
  final Map<Integer, IdSet> unseededIdsByShard;

  final Map<Integer, Frame.Cursor> cursors = new TreeMap<>();
  List<TrackFilter> filters = List.of();

  /** When the relay last sent a message, or the subscriber was last unreachable. */
  long lastNeededMillis;

  private final Precision precision;
  private final int shardCount;
  private final FrameFormat format;
  private final CodecSnapshot.Reader snapshotReader;
  private @Nullable TrackDecoder decoder;

  Mirror(ClusterSettings settings, Replica replica, int relayId, MirrorMessage.Start start) {
    this.relayId = relayId;
    subscriberId = start.subscriberId();
    epoch = start.epoch();
    history = new RecordHistory(start.recordCount());
    unseededIdsByShard = new TreeMap<>(start.unseededIdsByShard());
    precision = settings.precision();
    shardCount = settings.getShardCount();
    format = new FrameFormat(shardCount);
    snapshotReader =
        new CodecSnapshot.Reader(precision, settings.shardMap(), replica::deduplicateState);
  }

  boolean isReady() {
    return decoder != null;
  }

  TrackDecoder getDecoder() {
    if (decoder == null) {
      throw new MalformedDataException(
          "post " + relayId + " sent a record before the end of its codec snapshot");
    }
    return decoder;
  }

  void applyMessage(MirrorMessage message) {
    if (message instanceof MirrorMessage.Part part) {
      decoder = snapshotReader.addPart(part.bytes());
    } else if (message instanceof MirrorMessage.Copy copy) {
      applyRecord(copy.record());
      if (copy.cursor() != null) {
        cursors.put(copy.cursor().groupIndex(), copy.cursor());
      }
    } else if (message instanceof MirrorMessage.Seed seed) {
      new TrackDecoder(precision)
          .decodeFrame(seed.encodedStates())
          .forEach(getDecoder()::seedTrack);
      unseededIdsByShard.put(seed.shard(), seed.unseededIds());
      history.addSeed();
    } else if (message instanceof MirrorMessage.Filters watched) {
      filters = watched.filters();
    }
  }

  /** Applies a record in the form in which the subscriber gets it. */
  void applyRecord(byte[] record) {
    history.addRecord(record);
    if (FrameFormat.isFrame(record)) {
      format.readFrame(record).decodeStates(getDecoder(), (slot, state) -> {});
      return;
    }
    StreamMessage message = StreamMessage.readMessage(record, shardCount);
    if (message instanceof StreamMessage.Begin begin) {
      getDecoder().freeShards(begin.shards());
      begin.shards().forEach(unseededIdsByShard::remove);
    } else if (message instanceof StreamMessage.FreeSlots free) {
      getDecoder().freeSlots(free.slots());
    }
  }

  HandshakeMessage.Started createAnswer(HandshakeMessage.Resume resume) {
    return new HandshakeMessage.Started(
        epoch + 1,
        history.getRecordCount(),
        Objects.requireNonNull(history.findRecordsAfter(resume.recordCount())));
  }
}
