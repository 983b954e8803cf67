package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.CodecSnapshot;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/**
 * Sends a relay's backup the state of one stream, and then each of its records; see {@link Mirror}.
 */
final class MirrorSender {
  /**
   * The state of a brigade's stream is about 6 MB, and may take this fraction of the slower link.
   */
  private static final double SNAPSHOT_LINK_FRACTION = 0.3;

  /** This is 9 minutes of a radio. More starts the mirror again. */
  private static final int MAX_WAITING_BYTES = 16 * 1024 * 1024;

  private final Links links;
  private final ClusterView view;
  private final int subscriberId;
  private final int backupId;
  private final Counters.Counter sentByteCounter;
  private final ArrayDeque<byte[]> waitingMessages = new ArrayDeque<>();
  private @Nullable CodecSnapshot snapshot;
  private int waitingByteCount;
  private long nextPartMillis;

  MirrorSender(
      Counters counters,
      Links links,
      ClusterView view,
      int backupId,
      MirrorMessage.Start start,
      CodecSnapshot snapshot) {
    this.links = links;
    this.view = view;
    this.backupId = backupId;
    this.snapshot = snapshot;
    subscriberId = start.subscriberId();
    sentByteCounter = counters.getCounter("picture_mirror_bytes_sent");
    counters.incrementCounter("picture_mirrors_started");
    links.sendMessage(backupId, start);
  }

  boolean hasOverflowed() {
    return waitingByteCount > MAX_WAITING_BYTES;
  }

  void addMessage(MirrorMessage message) {
    waitingMessages.add(message.toByteArray());
    waitingByteCount += waitingMessages.getLast().length;
  }

  void sendDueMessages(long nowMillis) {
    if (snapshot != null
        && nowMillis >= nextPartMillis
        && links.canSendBackground()
        && hasCapacity()) {
      byte[] message = new MirrorMessage.Part(subscriberId, snapshot.takePart()).toByteArray();
      sendMessage(message);
      links.recordBackgroundBytes(message.length);
      nextPartMillis =
          nowMillis
              + (long)
                  (message.length
                      * 1000.0
                      / SNAPSHOT_LINK_FRACTION
                      / view.getPathBytesPerSecond(backupId));
      if (snapshot.isComplete()) {
        snapshot = null;
        addMessage(new MirrorMessage.Current(subscriberId));
      }
    }
    while (snapshot == null && !waitingMessages.isEmpty() && hasCapacity()) {
      waitingByteCount -= waitingMessages.getFirst().length;
      sendMessage(waitingMessages.removeFirst());
    }
  }

  private boolean hasCapacity() {
    return links.getSendCapacityBytes(backupId, Channel.PICTURE) > 0;
  }

  private void sendMessage(byte[] message) {
    links.sendMessage(backupId, Channel.PICTURE, message);
    sentByteCounter.add(message.length);
  }
}
