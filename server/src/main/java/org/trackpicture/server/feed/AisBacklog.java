package org.trackpicture.server.feed;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.server.collection.LruMap;

/**
 * Dates the AIS positions without a log time that have waited in a socket while the post was
 * paused. A message states only its second, so it gets the earliest minute that follows its
 * transponder's previous message.
 */
final class AisBacklog {
  /** After a shorter wait, a message's second gives its minute. */
  private static final long MIN_WAIT_MILLIS = 52_000;

  /** A backlog is read within this time. */
  private static final long MAX_DRAIN_MILLIS = 5_000;

  /** The variation of a sender's delay between two messages. */
  private static final long TOLERANCE_MILLIS = 5_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final int MAX_SENDER_COUNT = 256;

  private static final class Sender {
    long receivedAtMillis;
    long drainEndMillis;
    final Map<String, Long> observedMillisByTrack = new HashMap<>();
  }

  private final Map<String, Sender> sendersBySource = new LruMap<>(MAX_SENDER_COUNT);
  private long progressMillis;
  private long pauseStartMillis;
  private long pauseEndMillis;

  /** See {@link FeedDecoder#recordProgress}. */
  void recordProgress(long nowMillis) {
    if (progressMillis != 0 && nowMillis - progressMillis > MIN_WAIT_MILLIS) {
      pauseStartMillis = progressMillis;
      pauseEndMillis = nowMillis;
    }
    progressMillis = nowMillis;
  }

  /**
   * Returns the time of receipt that dates {@code position}, which is read at {@code nowMillis}.
   */
  long resolveReceiptMillis(String source, String trackId, AisPosition position, long nowMillis) {
    if (progressMillis != 0) {
      recordProgress(nowMillis);
    }
    Sender sender = sendersBySource.computeIfAbsent(source, unused -> new Sender());
    detectWait(sender, nowMillis);
    sender.receivedAtMillis = nowMillis;
    // Cluster time can also be set back.
    if (nowMillis > sender.drainEndMillis || nowMillis < sender.drainEndMillis - MINUTE_MILLIS) {
      sender.drainEndMillis = 0;
      sender.observedMillisByTrack.clear();
      return nowMillis;
    }
    Long previousMillis = sender.observedMillisByTrack.get(trackId);
    if (!position.hasSecond()) {
      return previousMillis == null ? pauseStartMillis : Math.min(nowMillis, previousMillis);
    }
    long minMillis =
        (previousMillis == null ? pauseStartMillis : previousMillis) - TOLERANCE_MILLIS;
    long receiptMillis =
        Math.min(nowMillis, minMillis + MINUTE_MILLIS - AisPosition.MAX_LEAD_MILLIS);
    long observedMillis = position.correctTime(receiptMillis);
    sender.observedMillisByTrack.put(trackId, observedMillis);
    if (observedMillis >= nowMillis - TOLERANCE_MILLIS) {
      sender.drainEndMillis = 0;
    }
    return receiptMillis;
  }

  private void detectWait(Sender sender, long nowMillis) {
    if (sender.receivedAtMillis < pauseEndMillis
        && Math.abs(nowMillis - pauseEndMillis) <= MAX_DRAIN_MILLIS) {
      sender.drainEndMillis = nowMillis + MAX_DRAIN_MILLIS;
      sender.observedMillisByTrack.clear();
    }
  }
}
