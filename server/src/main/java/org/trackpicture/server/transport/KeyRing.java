package org.trackpicture.server.transport;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The keys shared with one peer. An initiation can be a replay, so a responder's key stays
 * unconfirmed, and is not used for sending, until a packet arrives under it.
 */
final class KeyRing {
  /** Simultaneous handshakes and renewals leave packets in flight under earlier keys. */
  private static final int MAX_KEY_COUNT = 4;

  private record Unconfirmed(TrafficKey key, byte[] initiation, byte[] response) {}

  private final ArrayDeque<TrafficKey> confirmed = new ArrayDeque<>();
  private final ArrayDeque<Unconfirmed> unconfirmed = new ArrayDeque<>();

  /** Starts at random, so that packets for an earlier process seldom name a current key. */
  private byte lastKeyId = (byte) ThreadLocalRandom.current().nextInt();

  /** Returns an id that differs from every key's and from that of {@code activeHandshake}. */
  byte allocateKeyId(@Nullable Handshake activeHandshake) {
    do {
      lastKeyId++;
    } while (findKey(lastKeyId) != null
        || (activeHandshake != null && activeHandshake.localKeyId == lastKeyId));
    return lastKeyId;
  }

  @Nullable TrafficKey getSendKey() {
    TrafficKey newest = confirmed.peekFirst();
    return newest == null || newest.isExhausted() ? null : newest;
  }

  @Nullable TrafficKey findKey(byte localKeyId) {
    for (TrafficKey key : confirmed) {
      if (key.localKeyId == localKeyId) {
        return key;
      }
    }
    return unconfirmed.stream()
        .map(Unconfirmed::key)
        .filter(key -> key.localKeyId == localKeyId)
        .findFirst()
        .orElse(null);
  }

  /** Returns the response that was already given to {@code initiation}, or null. */
  byte @Nullable [] findResponse(byte[] initiation) {
    return unconfirmed.stream()
        .filter(
            entry ->
                Arrays.equals(
                    entry.initiation,
                    0,
                    Handshake.PACKET_BYTES,
                    initiation,
                    0,
                    Handshake.PACKET_BYTES))
        .map(Unconfirmed::response)
        .findFirst()
        .orElse(null);
  }

  void addUnconfirmed(TrafficKey key, byte[] initiation, byte[] response) {
    addBounded(unconfirmed, new Unconfirmed(key, initiation, response));
  }

  /** Makes {@code key} the send key unless it is already confirmed. Returns whether it did. */
  boolean confirmKey(TrafficKey key) {
    if (confirmed.contains(key)) {
      return false;
    }
    unconfirmed.removeIf(entry -> entry.key == key);
    addBounded(confirmed, key);
    return true;
  }

  private static <T> void addBounded(ArrayDeque<T> entries, T entry) {
    entries.addFirst(entry);
    if (entries.size() > MAX_KEY_COUNT) {
      entries.removeLast();
    }
  }
}
