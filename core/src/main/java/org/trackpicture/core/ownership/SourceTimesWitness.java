package org.trackpicture.core.ownership;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Passes an owner's {@link SourceTimes} to the post that can succeed it. They are not in the log,
 * because they change with every report and no other post needs them.
 */
final class SourceTimesWitness {
  /** These take about 10 MB. */
  private static final int MAX_TRACK_COUNT = 32_768;

  private record Notice(int shard, int epoch, List<SourceTimes.Entry> entries) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.SOURCE_TIMES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .writeList(entries, SourceTimes.Entry::writeTo);
    }

    static Notice readFrom(ByteReader reader) {
      return new Notice(
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          reader.readList(SourceTimes.Entry::readFrom));
    }
  }

  private record ReceivedEntry(int shard, int epoch, SourceTimes.Entry entry) {}

  private final Messenger messenger;

  /** In order of receipt. */
  private final Map<String, ReceivedEntry> entriesByTrack = new LinkedHashMap<>();

  SourceTimesWitness(Messenger messenger) {
    this.messenger = messenger;
    messenger.registerHandler(
        MessageType.SOURCE_TIMES, Notice::readFrom, (senderId, notice) -> addNotice(notice));
  }

  void sendEntries(int receiverId, Grant grant, List<SourceTimes.Entry> entries) {
    if (!entries.isEmpty()) {
      messenger.sendToMember(receiverId, new Notice(grant.shard(), grant.epoch(), entries));
    }
  }

  /** Returns the entries of the epoch before {@code grant}. An older one can lack saved reports. */
  List<SourceTimes.Entry> getEntries(Grant grant) {
    return entriesByTrack.values().stream()
        .filter(
            received -> received.shard() == grant.shard() && received.epoch() == grant.epoch() - 1)
        .map(ReceivedEntry::entry)
        .toList();
  }

  private void addNotice(Notice notice) {
    for (SourceTimes.Entry entry : notice.entries()) {
      entriesByTrack.remove(entry.trackId());
      entriesByTrack.put(entry.trackId(), new ReceivedEntry(notice.shard(), notice.epoch(), entry));
      if (entriesByTrack.size() > MAX_TRACK_COUNT) {
        entriesByTrack.remove(entriesByTrack.keySet().iterator().next());
      }
    }
  }
}
