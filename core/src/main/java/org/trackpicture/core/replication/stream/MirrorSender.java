package org.trackpicture.core.replication.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.track.TrackFilter;

/** Invites one backup of a stream, and sends it the records that follow its {@link Mirror}. */
final class MirrorSender {
  private static final long INVITATION_INTERVAL_MILLIS = 1_000;
  private static final long DETACHED = -1;

  final int backupId;

  /** Changing it would restart the backup's transfer. */
  int donorId = SourceSelector.NONE;

  private final Links links;
  private final long epoch;
  private final RecordHistory history;
  private final Counters.Counter sentByteCounter;
  private long sentCount = DETACHED;
  private boolean isCurrent;
  private long nextInvitationMillis = Long.MIN_VALUE;
  private List<TrackFilter> sentFilters = List.of();

  MirrorSender(
      StreamContext context, Links links, long epoch, RecordHistory history, int backupId) {
    this.links = links;
    this.epoch = epoch;
    this.history = history;
    this.backupId = backupId;
    sentByteCounter = context.counters().getCounter("picture_mirror_bytes_sent");
  }

  /** Returns whether the backup has attached, and has then been sent what it lacked. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** A repeated invitation can have a second answer, whose {@code position} is then outdated. */
  void onAttach(RecordHistory.@Nullable Position position, boolean statesPosition) {
    if (position == null) {
      detachBackup();
    } else if (sentCount == DETACHED && history.containsPosition(position)) {
      sentCount = position.recordCount();
      sentFilters = List.of();
      if (statesPosition) {
        links.sendMessage(backupId, new MirrorMessage.Attached(epoch, sentCount));
      }
    } else if (sentCount == DETACHED) {
      links.sendMessage(backupId, new MirrorMessage.Refusal(epoch));
    }
  }

  void detachBackup() {
    sentCount = DETACHED;
    isCurrent = false;
  }

  boolean takeDueInvitation(long nowMillis) {
    boolean isDue = sentCount == DETACHED && nowMillis >= nextInvitationMillis && hasCapacity();
    nextInvitationMillis = isDue ? nowMillis + INVITATION_INTERVAL_MILLIS : nextInvitationMillis;
    return isDue;
  }

  @SuppressWarnings("ReferenceEquality")
  void sendDueRecords(List<TrackFilter> filters) {
    if (history.findPosition(sentCount) == null) {
      detachBackup();
      return;
    }
    if (filters != sentFilters) {
      sentFilters = filters;
      links.sendMessage(backupId, new MirrorMessage.Filters(epoch, filters));
    }
    for (StreamRecord record : history.getRecordsAfter(sentCount)) {
      if (!hasCapacity()) {
        return;
      }
      links.sendMessage(backupId, new MirrorMessage.Copy(epoch, record));
      sentByteCounter.add(record.getByteCount());
      sentCount++;
    }
    if (!isCurrent) {
      isCurrent = true;
      links.sendMessage(backupId, new MirrorMessage.Current(epoch));
    }
  }

  private boolean hasCapacity() {
    return links.getSendCapacityBytes(backupId, Channel.PICTURE) > 0;
  }
}
