package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Sends each record of one epoch of a stream to its subscriber and to its backups. */
final class RecordSender {
  /** The records that wait for a new mirror. This is 9 minutes of a radio. */
  private static final int MAX_WAITING_BYTES = 16 * 1024 * 1024;

  /** A backup of the previous epoch attaches within this time, and can then be the donor. */
  private static final long DONOR_WAIT_MILLIS = 4_000;

  /** Without such a donor, the first backup has the relay's uplink to itself for this long. */
  private static final long SECOND_BACKUP_WAIT_MILLIS = 12_000;

  final int peerId;
  final long epoch;
  final RecordHistory history;

  private final StreamContext context;
  private final Links links;
  private final ClusterView view;
  private final long startCount;
  private final long startMillis;
  private final List<MirrorSender> mirrors = new ArrayList<>();

  /** The backups that can have received records since the position of their next answer. */
  private final BitSet attachedIds = new BitSet();

  private int firstBackupId = SourceSelector.NONE;

  RecordSender(
      StreamContext context,
      Links links,
      ClusterView view,
      int peerId,
      long epoch,
      RecordHistory history) {
    this.links = links;
    this.context = context;
    this.view = view;
    this.peerId = peerId;
    this.epoch = epoch;
    this.history = history;
    startCount = history.getEnd().recordCount();
    startMillis = context.clock().getMonotonicMillis();
  }

  void sendRecord(byte[] record, Frame.@Nullable Cursor cursor) {
    links.sendMessage(peerId, Channel.PICTURE, record);
    history.addRecord(new StreamRecord(record, cursor, null));
  }

  /** Encoding the states would delay a new stream, so without a backup the history ends here. */
  void sendSeed(Subscription subscription, List<TrackState> states) {
    byte[] record = new InventoryMessage.Seed(subscription.shard).toByteArray();
    if (mirrors.isEmpty()) {
      sendRecord(record, null);
      history.removeOldRecords(0);
      return;
    }
    links.sendMessage(peerId, Channel.PICTURE, record);
    byte[] encodedStates = new TrackEncoder(context.settings().precision()).encodeFrame(states);
    history.addRecord(
        new StreamRecord(
            record, null, new StreamRecord.Seed(encodedStates, subscription.unseededIds)));
  }

  void setBackups(HandshakeMessage.SetBackups backups) {
    firstBackupId = backups.firstId();
    List<Integer> backupIds = List.of(backups.firstId(), backups.secondId());
    mirrors.removeIf(mirror -> !backupIds.contains(mirror.backupId));
    for (int backupId : backupIds) {
      if (view.getRoster().isMember(backupId)
          && backupId != view.getLocalPostId()
          && findMirror(backupId) == null) {
        mirrors.add(new MirrorSender(context, links, epoch, history, backupId));
      }
    }
  }

  private @Nullable MirrorSender findMirror(int backupId) {
    return mirrors.stream().filter(mirror -> mirror.backupId == backupId).findFirst().orElse(null);
  }

  /** Returns the backup that continues this stream after a planned change, or {@code NONE}. */
  int findSuccessorId() {
    return findMirror(firstBackupId) == null ? SourceSelector.NONE : firstBackupId;
  }

  MirrorMessage.Invite createInvite(int donorId, boolean isFirstBackup) {
    return new MirrorMessage.Invite(epoch, peerId, startCount, donorId, isFirstBackup);
  }

  /** See {@link MirrorMessage.Attach}. */
  void onAttach(int backupId, RecordHistory.@Nullable Position position) {
    MirrorSender mirror = findMirror(backupId);
    if (mirror != null) {
      mirror.onAttach(
          position,
          attachedIds.get(backupId) && view.getRoster().clusterVersion() >= ClusterVersions.V8);
      attachedIds.set(backupId);
    }
  }

  /** {@code canBackupDonate} says whether a decoder can make a snapshot of this stream. */
  void sendDueMessages(List<TrackFilter> filters, boolean canBackupDonate, long nowMillis) {
    mirrors.removeIf(mirror -> !view.getRoster().isMember(mirror.backupId));
    for (MirrorSender mirror : mirrors) {
      if (mirror.takeDueInvitation(nowMillis)) {
        mirror.donorId = canBackupDonate ? selectDonor(mirror, nowMillis) : view.getLocalPostId();
        links.sendMessage(
            mirror.backupId, createInvite(mirror.donorId, mirror.backupId == firstBackupId));
      }
      mirror.sendDueRecords(filters);
    }
    history.removeOldRecords(
        mirrors.stream().allMatch(MirrorSender::isCurrent)
            ? RecordHistory.USUAL_BYTE_COUNT
            : MAX_WAITING_BYTES);
  }

  /** The relay usually has the busiest uplink. */
  private int selectDonor(MirrorSender invited, long nowMillis) {
    boolean isSecond = invited.backupId != firstBackupId && findMirror(firstBackupId) != null;
    boolean isWaiting =
        startCount > 0
            && mirrors.size() > 1
            && invited.donorId != view.getLocalPostId()
            && nowMillis - startMillis < (isSecond ? SECOND_BACKUP_WAIT_MILLIS : DONOR_WAIT_MILLIS);
    return mirrors.stream()
        .filter(other -> other.isCurrent() && invited.donorId != view.getLocalPostId())
        .map(other -> other.backupId)
        .filter(backupId -> !links.isSuspected(backupId))
        .findFirst()
        .orElse(isWaiting ? SourceSelector.NONE : view.getLocalPostId());
  }
}
