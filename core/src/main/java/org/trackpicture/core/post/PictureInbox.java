package org.trackpicture.core.post;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.trackpicture.core.host.Clock;

/**
 * Received picture messages that wait for the processor. Decoding and seeding are a post's largest
 * work, and a post that lacks the time for them must still vote, save and answer promptly.
 */
final class PictureInbox {
  static final long TIME_SLICE_MILLIS = 10;

  /**
   * Older messages are delivered before another is added. That bounds the queue, and lets a
   * sustained overload reach the host's receive queue, whose length limits the ingress.
   */
  static final long MAX_WAIT_MILLIS = 1_500;

  private record Entry(int peerId, byte[] message, long receivedAtMillis) {}

  private final Clock clock;
  private final BiConsumer<Integer, byte[]> receiver;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  PictureInbox(Clock clock, BiConsumer<Integer, byte[]> receiver) {
    this.clock = clock;
    this.receiver = receiver;
  }

  void addMessage(int peerId, byte[] message) {
    long nowMillis = clock.getMonotonicMillis();
    while (!entries.isEmpty()
        && nowMillis - entries.getFirst().receivedAtMillis() > MAX_WAIT_MILLIS) {
      deliverOldestMessage();
    }
    entries.add(new Entry(peerId, message, nowMillis));
  }

  /** Delivers messages in order of arrival, for one time slice. */
  void deliverMessages() {
    long deadlineMillis = clock.getMonotonicMillis() + TIME_SLICE_MILLIS;
    while (!entries.isEmpty() && clock.getMonotonicMillis() < deadlineMillis) {
      deliverOldestMessage();
    }
  }

  /** Discards the messages of a session that has ended. */
  void removePeer(int peerId) {
    entries.removeIf(entry -> entry.peerId() == peerId);
  }

  private void deliverOldestMessage() {
    Entry entry = entries.removeFirst();
    receiver.accept(entry.peerId(), entry.message());
  }
}
