package org.trackpicture.core.post;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;

/**
 * Received picture messages that wait for the processor. Decoding and seeding are a post's largest
 * work, and a post that lacks the time for them must still vote, save and answer promptly.
 */
final class PictureInbox {
  static final long TIME_SLICE_MILLIS = 10;

  /**
   * Older messages are delivered for one time slice before another is added. The queue then cannot
   * grow, and a sustained overload reaches the host's receive queue, whose length limits the
   * ingress.
   */
  static final long MAX_WAIT_MILLIS = 1_500;

  private record Entry(int peerId, byte[] message, long receivedAtMillis) {}

  private final Clock clock;
  private final BiConsumer<Integer, byte[]> receiver;
  private final Counters.Counter overdueMessageCounter;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  PictureInbox(Clock clock, Counters counters, BiConsumer<Integer, byte[]> receiver) {
    this.clock = clock;
    this.receiver = receiver;
    overdueMessageCounter = counters.getCounter("picture_overdue_messages");
  }

  void addMessage(int peerId, byte[] message) {
    long nowMillis = clock.getMonotonicMillis();
    overdueMessageCounter.add(deliverMessagesBefore(nowMillis - MAX_WAIT_MILLIS));
    entries.add(new Entry(peerId, message, nowMillis));
  }

  /** Delivers messages in order of arrival, for one time slice. */
  void deliverMessages() {
    deliverMessagesBefore(Long.MAX_VALUE);
  }

  /** Discards the messages of a session that has ended. */
  void removePeer(int peerId) {
    entries.removeIf(entry -> entry.peerId() == peerId);
  }

  /** Delivers messages from before {@code limitMillis} for one time slice, and counts them. */
  private int deliverMessagesBefore(long limitMillis) {
    long deadlineMillis = clock.getMonotonicMillis() + TIME_SLICE_MILLIS;
    int messageCount = 0;
    while (!entries.isEmpty()
        && entries.getFirst().receivedAtMillis() < limitMillis
        && (messageCount == 0 || clock.getMonotonicMillis() < deadlineMillis)) {
      Entry entry = entries.removeFirst();
      receiver.accept(entry.peerId(), entry.message());
      messageCount++;
    }
    return messageCount;
  }
}
