package org.trackpicture.core.link;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The sending half of a session: cuts queued messages into segments and keeps them until
 * acknowledged.
 */
final class SegmentSender {
  private static final Channel[] CHANNELS = Channel.values();

  /** A segment with less free room than this takes no further chunk. */
  private static final int MIN_CHUNK_BYTES = 16;

  private static final class Unacknowledged {
    final Segment segment;
    final Channel priority;
    final long firstSentMillis;
    long sentMillis;
    boolean isAcknowledged;

    Unacknowledged(Segment segment, Channel priority, long firstSentMillis) {
      this.firstSentMillis = firstSentMillis;
      this.segment = segment;
      this.priority = priority;
    }
  }

  /** See {@link Links#sendUnorderedMessage}. It is empty while none waits. */
  byte[] unorderedMessage = {};

  private final TrafficCounters counters;
  private final ChannelQueue[] queues = new ChannelQueue[CHANNELS.length];
  private final long[] lastSequences = new long[CHANNELS.length];
  private final TreeMap<Long, Unacknowledged> unacknowledged = new TreeMap<>();

  /**
   * In order of transmission. Acknowledged entries of both queues are removed when they are first.
   */
  private final ArrayDeque<Unacknowledged> inFlight = new ArrayDeque<>();

  private final PriorityQueue<Unacknowledged> lost =
      new PriorityQueue<>(
          Comparator.<Unacknowledged, Channel>comparing(entry -> entry.priority)
              .thenComparingLong(entry -> entry.segment.sequence()));
  private long nextSequence = 1;
  private boolean wasPeerSilent;
  private long silenceEndMillis = Long.MIN_VALUE;
  private long queuedBytes;
  private long unacknowledgedBytes;
  private long urgentPictureBytes;

  SegmentSender(TrafficCounters counters) {
    this.counters = counters;
    Arrays.setAll(queues, unused -> new ChannelQueue());
  }

  void addMessage(Channel channel, byte[] message) {
    ChannelQueue queue = queues[channel.ordinal()];
    queuedBytes -= queue.getByteCount();
    queue.addMessage(message);
    queuedBytes += queue.getByteCount();
  }

  long getQueuedBytes(Channel channel) {
    return queues[channel.ordinal()].getByteCount();
  }

  /** See {@link Links#sendUrgentMessage}. */
  void expeditePicture() {
    urgentPictureBytes = getQueuedBytes(Channel.PICTURE);
  }

  /** Returns whether {@link #createSegment} has bytes of {@code priority}. */
  boolean hasQueuedBytes(Channel priority) {
    return getQueuedBytes(priority) > 0 || (priority == Channel.CONTROL && urgentPictureBytes > 0);
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /**
   * Returns the bytes that are transmitted before a new message of {@code channel}. The picture has
   * a reserved share, so the higher channels do not count for it.
   */
  long getBacklogBytes(Channel channel) {
    long byteCount = (long) lost.size() * Segment.MAX_PAYLOAD_BYTES;
    for (int index = channel == Channel.PICTURE ? channel.ordinal() : 0;
        index <= channel.ordinal();
        index++) {
      byteCount += queues[index].getByteCount();
    }
    return byteCount;
  }

  /** Returns the highest channel with more than a segment queued, or the lowest channel. */
  Channel getBacklogPriority() {
    for (Channel channel : CHANNELS) {
      if (getQueuedBytes(channel) > Segment.MAX_PAYLOAD_BYTES) {
        return channel;
      }
    }
    return Channel.PICTURE;
  }

  boolean hasPictureBacklog() {
    return getQueuedBytes(Channel.PICTURE) > 0
        || (!lost.isEmpty() && lost.peek().priority == Channel.PICTURE);
  }

  boolean hasBacklog() {
    return queuedBytes > 0 || !lost.isEmpty();
  }

  boolean hasUnacknowledged() {
    return !unacknowledged.isEmpty();
  }

  void recordSilence(boolean isPeerSilent, long nowMillis) {
    silenceEndMillis = wasPeerSilent && !isPeerSilent ? nowMillis : silenceEndMillis;
    wasPeerSilent = isPeerSilent;
  }

  /** The segments of an outage that has ended count from its end, when they are sent again. */
  long getUnacknowledgedMillis(long nowMillis) {
    return unacknowledged.isEmpty()
        ? 0
        : nowMillis
            - Math.max(silenceEndMillis, unacknowledged.firstEntry().getValue().firstSentMillis);
  }

  long getFirstUnacknowledged() {
    return unacknowledged.isEmpty() ? nextSequence : unacknowledged.firstKey();
  }

  /**
   * Returns whether a new segment may be sent. Half of the window is reserved for {@link
   * Channel#CONTROL}.
   */
  boolean isWindowOpen(Channel channel, long maxUnacknowledgedBytes) {
    long segmentCount = nextSequence - getFirstUnacknowledged();
    return channel == Channel.CONTROL
        ? segmentCount < Segment.WINDOW_SIZE
        : segmentCount < Segment.WINDOW_SIZE / 2 && unacknowledgedBytes < maxUnacknowledgedBytes;
  }

  /** Cuts a segment from the channels between {@code priority} and {@code lowest}. */
  Segment createSegment(Channel priority, Channel lowest, long nowMillis) {
    long sequence = nextSequence++;
    ByteWriter payload = new ByteWriter();
    for (int index = priority.ordinal(); index < CHANNELS.length; index++) {
      boolean isPicture = CHANNELS[index] == Channel.PICTURE;
      if (index > lowest.ordinal() && !(isPicture && urgentPictureBytes > 0)) {
        continue;
      }
      long previousByteCount = queues[index].getByteCount();
      int prefixBytes = isPicture ? unorderedMessage.length : 0;
      if (previousByteCount > 0
          && payload.getLength() + prefixBytes + MIN_CHUNK_BYTES <= Segment.MAX_PAYLOAD_BYTES) {
        if (prefixBytes > 0) {
          payload.writeUnsigned(Segment.UNORDERED_HEADER).writeBytes(unorderedMessage);
          unorderedMessage = new byte[0];
        }
        Segment.writeChunk(
            payload, CHANNELS[index], sequence - lastSequences[index], queues[index]);
        lastSequences[index] = sequence;
        int chunkBytes = (int) (previousByteCount - queues[index].getByteCount());
        queuedBytes -= chunkBytes;
        urgentPictureBytes -= isPicture ? chunkBytes : 0;
        counters.sent.addChunk(CHANNELS[index], chunkBytes);
      }
    }
    Unacknowledged entry =
        new Unacknowledged(new Segment(sequence, payload.toByteArray()), priority, nowMillis);
    unacknowledged.put(sequence, entry);
    unacknowledgedBytes += payload.getLength();
    return markSent(entry, nowMillis);
  }

  /** Returns the next lost segment of {@code priority} or higher, or null. */
  @Nullable Segment pollLost(Channel priority, long nowMillis) {
    while (!lost.isEmpty() && lost.peek().isAcknowledged) {
      lost.remove();
    }
    return lost.isEmpty() || lost.peek().priority.compareTo(priority) > 0
        ? null
        : markSent(lost.remove(), nowMillis);
  }

  void applyAcknowledgement(Acknowledgement acknowledgement) {
    removeRange(0, acknowledgement.firstMissing());
    for (Acknowledgement.Range range : acknowledgement.ranges()) {
      removeRange(range.start(), range.end());
    }
    while (!inFlight.isEmpty() && inFlight.getFirst().isAcknowledged) {
      inFlight.removeFirst();
    }
  }

  /**
   * Schedules the retransmission of up to {@code maxCount} segments below {@code endSequence} that
   * were last sent before {@code endMillis}, oldest first. Returns their number.
   */
  int markLost(long endMillis, long endSequence, int maxCount) {
    int lostCount = 0;
    while (lostCount < maxCount
        && !inFlight.isEmpty()
        && inFlight.getFirst().sentMillis < endMillis
        && inFlight.getFirst().segment.sequence() < endSequence) {
      Unacknowledged entry = inFlight.removeFirst();
      if (!entry.isAcknowledged) {
        lost.add(entry);
        lostCount++;
      }
    }
    return lostCount;
  }

  private Segment markSent(Unacknowledged entry, long nowMillis) {
    entry.sentMillis = nowMillis;
    inFlight.addLast(entry);
    return entry.segment;
  }

  private void removeRange(long start, long end) {
    for (var next = unacknowledged.ceilingEntry(start);
        next != null && next.getKey() < end;
        next = unacknowledged.ceilingEntry(start)) {
      next.getValue().isAcknowledged = true;
      unacknowledgedBytes -= next.getValue().segment.payload().length;
      unacknowledged.remove(next.getKey());
    }
  }
}
