package org.trackpicture.core.replication.stream;

import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trackpicture.core.replication.channel.MessageTable;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.Signed;
import org.trackpicture.core.wire.Sorted;

/**
 * The messages of a compacted stream, except frames, which {@link FrameFormat} codes. Frames,
 * {@link Begin}, {@link FreeSlots} and {@link InventoryMessage.Seed} change the dictionary, and are
 * the stream's <i>records</i>.
 */
@SuppressWarnings("ArrayRecordComponent")
interface StreamMessage extends PictureMessage {
  MessageTable<StreamMessage> TABLE =
      new MessageTable<StreamMessage>()
          .add(2, Subscribe.class)
          .add(3, Unsubscribe.class)
          .add(4, Begin.class)
          .add(5, FreeSlots.class)
          .add(6, Watch.class)
          .add(7, WatchApplied.class)
          .add(8, Digest.class)
          .add(9, Release.class)
          .add(10, Resubscribe.class)
          .add(11, HeldShards.class)
          .add(12, HandshakeMessage.Open.class)
          .add(13, HandshakeMessage.Started.class)
          .add(14, HandshakeMessage.Close.class)
          .add(15, HandshakeMessage.Closed.class)
          .add(16, HandshakeMessage.SetBackups.class)
          .add(17, HandshakeMessage.MirrorStatus.class)
          .add(18, HandshakeMessage.Resume.class)
          .add(19, InventoryMessage.Summary.class)
          .add(20, InventoryMessage.Mismatch.class)
          .add(21, InventoryMessage.Offer.class)
          .add(22, InventoryMessage.FullMatch.class)
          .add(23, InventoryMessage.Match.class)
          .add(24, InventoryMessage.Accept.class)
          .add(25, InventoryMessage.Seed.class)
          .add(26, InventoryMessage.WatchedTracks.class)
          .add(27, MirrorMessage.Start.class)
          .add(28, MirrorMessage.Part.class)
          .add(29, MirrorMessage.Copy.class)
          .add(30, MirrorMessage.Invite.class)
          .add(31, MirrorMessage.Fetch.class)
          .add(32, MirrorMessage.Attach.class)
          .add(33, MirrorMessage.Refusal.class)
          .add(34, MirrorMessage.Filters.class)
          .add(35, MirrorMessage.Current.class)
          .add(43, MirrorMessage.Attached.class);

  @Override
  default byte[] toByteArray() {
    return TABLE.encodeMessage(this);
  }

  static StreamMessage readMessage(byte[] bytes, int shardCount) {
    ByteReader reader = new ByteReader(bytes);
    StreamMessage message = TABLE.readMessage(reader.readByte(), reader, shardCount);
    if (message instanceof HandshakeMessage.Resume resume) {
      checkCount(resume.watermarks(), shardCount);
    }
    return message;
  }

  private static void checkCount(List<Long> values, int shardCount) {
    if (values.size() != shardCount) {
      throw new MalformedDataException(values.size() + " values for " + shardCount + " shards");
    }
  }

  /** A message from a subscriber to its source. */
  interface Request extends StreamMessage {}

  /**
   * Starts or restarts the subscriptions of {@code shards}, which the subscriber holds up to {@code
   * watermarks}.
   */
  record Subscribe(int requestId, List<Integer> shards, List<Long> watermarks) implements Request {
    public Subscribe {
      checkCount(watermarks, shards.size());
    }
  }

  record Unsubscribe(List<Integer> shards) implements Request {}

  /**
   * Frees the slots of {@code shards}. Their later states and positions answer {@code requestId}.
   */
  record Begin(int requestId, List<Integer> shards) implements StreamMessage {
    static final int NO_REQUEST = 0;
  }

  /** Frees the slots of tracks that the source does not hold. */
  record FreeSlots(int @Sorted [] slots) implements StreamMessage {}

  /**
   * Changes the filters whose tracks get priority. With {@code removesAll}, only {@code added}
   * remain.
   */
  record Watch(boolean removesAll, List<TrackFilter> removed, List<TrackFilter> added)
      implements Request {
    static Watch fromDifference(List<TrackFilter> oldFilters, List<TrackFilter> newFilters) {
      return new Watch(
          oldFilters.isEmpty(),
          subtractFilters(oldFilters, newFilters),
          subtractFilters(newFilters, oldFilters));
    }

    private static List<TrackFilter> subtractFilters(
        List<TrackFilter> filters, List<TrackFilter> others) {
      return filters.stream().filter(Predicate.not(new HashSet<>(others)::contains)).toList();
    }

    List<TrackFilter> applyTo(List<TrackFilter> filters) {
      return removesAll
          ? added
          : Stream.concat(subtractFilters(filters, removed).stream(), added.stream()).toList();
    }
  }

  /** Answers a {@link Watch}: the watched progress of later frames covers its filters. */
  record WatchApplied() implements StreamMessage {}

  /**
   * The digest of {@code shard} that a subscriber which is not ahead of {@code watermark} must have
   * at this point of the stream.
   */
  record Digest(int shard, long watermark, long digest) implements StreamMessage, OfShard {}

  /**
   * The states of the first {@code frameCount} frames with previews are saved. For each of {@code
   * shards}, that holds for {@code lags} fewer frames. It can overtake other messages.
   */
  record Release(long frameCount, List<Integer> shards, List<Long> lags) implements StreamMessage {
    public Release {
      checkCount(lags, shards.size());
    }

    long getFrameCount(int shard) {
      int index = shards.indexOf(shard);
      return frameCount - (index < 0 ? 0 : lags.get(index));
    }
  }

  /** The previous source's unreleased states are of {@code shards}, and from {@code time} on. */
  record HeldShards(List<Integer> shards, @Signed long time) implements Request {}

  /** The dictionary can have previews of {@code shard} that will never be saved. */
  record Resubscribe(int shard) implements StreamMessage, OfShard {}
}
