package org.trackpicture.core.cluster;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * An {@link Announcement} on its way.
 *
 * @param type {@link MessageType#ANNOUNCEMENT} or {@link MessageType#ANNOUNCEMENT_GOSSIP}
 * @param postId the post that {@code announcement} describes
 * @param revision counts the changes that its process has announced
 */
record AnnouncementMessage(MessageType type, int postId, long revision, Announcement announcement)
    implements Message {
  boolean isNewerThan(AnnouncementMessage other) {
    return isOfSameIncarnation(other)
        ? revision > other.revision
        : announcement.incarnationNumber() > other.announcement.incarnationNumber();
  }

  boolean isOfSameIncarnation(AnnouncementMessage other) {
    return announcement.incarnationNumber() == other.announcement.incarnationNumber();
  }

  @Override
  public MessageType getType() {
    return type;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    announcement.writeTo(writer.writeUnsigned(postId).writeUnsigned(revision));
  }

  static AnnouncementMessage readFrom(MessageType type, ByteReader reader) {
    return new AnnouncementMessage(
        type, reader.readUnsignedInt(), reader.readUnsigned(), Announcement.readFrom(reader));
  }
}
