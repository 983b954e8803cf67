package org.trackpicture.core.replication.stream;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.CodecSnapshot;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/** Sends a new backup the state of a stream's codec, in the background. */
final class MirrorDonation {
  /** The state of a brigade's stream is about 6 MB, and takes this fraction of the slower link. */
  private static final double LINK_FRACTION = 0.6;

  final int backupId;
  final MirrorMessage.Start start;
  final CodecSnapshot snapshot;

  private long nextPartMillis;

  MirrorDonation(int backupId, MirrorMessage.Start start, CodecSnapshot snapshot) {
    this.backupId = backupId;
    this.start = start;
    this.snapshot = snapshot;
  }

  void sendDuePart(Links links, ClusterView view, long nowMillis) {
    if (nowMillis >= nextPartMillis
        && links.canSendBackground()
        && links.getSendCapacityBytes(backupId, Channel.PICTURE) > 0) {
      byte[] part = snapshot.takePart();
      links.sendMessage(backupId, new MirrorMessage.Part(start.epoch(), part));
      links.recordBackgroundBytes(part.length);
      double bytesPerMillisecond = LINK_FRACTION * view.getPathBytesPerSecond(backupId) / 1000;
      nextPartMillis = nowMillis + (long) (part.length / bytesPerMillisecond);
    }
  }
}
