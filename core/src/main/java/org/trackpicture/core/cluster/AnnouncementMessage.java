package org.trackpicture.core.cluster;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/**
 * An {@link Announcement} on its way.
 *
 * @param isGossip whether it is spread by {@link AnnouncementGossip}, not sent directly
 * @param postId the post that {@code announcement} describes
 * @param revision counts the changes that its process has announced
 * @param priorUptimeMillis see {@link DuplicateProcessDetector#getPriorUptimeMillis}
 */
@SentAs(MessageType.ANNOUNCEMENT)
record AnnouncementMessage(
    boolean isGossip, int postId, long revision, Announcement announcement, long priorUptimeMillis)
    implements Message {
  boolean isNewerThan(AnnouncementMessage other) {
    return isOfSameIncarnation(other)
        ? revision > other.revision
        : announcement.incarnationNumber() > other.announcement.incarnationNumber();
  }

  boolean isOfSameIncarnation(AnnouncementMessage other) {
    return announcement.incarnationNumber() == other.announcement.incarnationNumber();
  }
}
