package org.trackpicture.core.link;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The receiving half of a session: turns segments and repairs into ordered messages. */
final class SegmentReceiver {
  record Message(Channel channel, byte[] bytes) {}

  private final TrafficCounters counters;
  private final ChannelAssembler[] assemblers = new ChannelAssembler[Channel.values().length];
  private final TreeMap<Long, Long> rangeEndsByStart = new TreeMap<>();
  private final RepairDecoder decoder = new RepairDecoder();
  private final ArrayDeque<Message> messages = new ArrayDeque<>();
  private long firstMissing = 1;

  SegmentReceiver(TrafficCounters counters, int maxMessageBytes) {
    this.counters = counters;
    Arrays.setAll(assemblers, unused -> new ChannelAssembler(maxMessageBytes));
  }

  void addSegment(Segment segment) {
    if (!isExpected(segment.sequence())) {
      counters.received.addSection(TrafficCounters.Kind.RETRANSMISSION, segment.payload().length);
      return;
    }
    for (Segment.Chunk chunk : acceptSegment(segment)) {
      counters.received.addChunk(chunk.channel(), chunk.bytes().length);
    }
    acceptRestoredSegments();
  }

  void addRepair(Repair repair) {
    decoder.addRepair(repair, this::isReceived);
    acceptRestoredSegments();
  }

  boolean hasMessage() {
    return !messages.isEmpty();
  }

  @Nullable Message pollMessage() {
    return messages.pollFirst();
  }

  /** Returns whether a segment is missing below a received one. */
  boolean hasGap() {
    return !rangeEndsByStart.isEmpty();
  }

  long getFirstMissing() {
    return firstMissing;
  }

  Acknowledgement createAcknowledgement(PathFeedback feedback) {
    List<Acknowledgement.Range> ranges =
        !hasGap()
            ? List.of()
            : rangeEndsByStart.entrySet().stream()
                .limit(Acknowledgement.MAX_RANGE_COUNT)
                .map(entry -> new Acknowledgement.Range(entry.getKey(), entry.getValue()))
                .toList();
    return new Acknowledgement(firstMissing, ranges, feedback);
  }

  private void acceptRestoredSegments() {
    for (Segment segment = decoder.pollRestored();
        segment != null;
        segment = decoder.pollRestored()) {
      if (isExpected(segment.sequence())) {
        counters.restoredSegments.add(1);
        acceptSegment(segment);
      }
    }
  }

  private List<Segment.Chunk> acceptSegment(Segment segment) {
    List<Segment.Chunk> chunks = segment.decodeChunks();
    markReceived(segment.sequence());
    decoder.addSegment(segment);
    for (Segment.Chunk chunk : chunks) {
      if (chunk.previousSequence() == segment.sequence()) {
        messages.addLast(new Message(chunk.channel(), chunk.bytes()));
        continue;
      }
      assemblers[chunk.channel().ordinal()].addChunk(
          segment.sequence(),
          chunk,
          bytes -> messages.addLast(new Message(chunk.channel(), bytes)));
    }
    return chunks;
  }

  private boolean isExpected(long sequence) {
    return !isReceived(sequence) && sequence < firstMissing + Segment.WINDOW_SIZE;
  }

  private boolean isReceived(long sequence) {
    if (sequence < firstMissing) {
      return true;
    }
    Map.Entry<Long, Long> range = rangeEndsByStart.floorEntry(sequence);
    return range != null && sequence < range.getValue();
  }

  private void markReceived(long sequence) {
    long end = Objects.requireNonNullElse(rangeEndsByStart.remove(sequence + 1), sequence + 1);
    if (sequence == firstMissing) {
      firstMissing = end;
      return;
    }
    Map.Entry<Long, Long> previous = rangeEndsByStart.floorEntry(sequence);
    rangeEndsByStart.put(
        previous != null && previous.getValue() == sequence ? previous.getKey() : sequence, end);
  }
}
