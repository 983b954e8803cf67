package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Tells a standby the positions that its owner has refused as implausible. They are not in the log,
 * and the standby needs them to continue the count of a relocation after a takeover. Both store
 * them, because either can own the shard after a restart.
 */
final class RelocationWitness {
  private static final int MAX_NOTICE_COUNT = 4_096;

  /** A flood of implausible reports takes at most about 10 kbit/s of a post's link. */
  private static final int MAX_NOTICES_PER_SECOND = 20;

  private record ImplausibleReport(
      int shard, String trackId, Observation observation, Quality quality) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.IMPLAUSIBLE_REPORT;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      observation.writeTo(writer.writeUnsigned(shard).writeString(trackId));
      quality.writeTo(writer);
    }

    static ImplausibleReport readFrom(ByteReader reader) {
      return new ImplausibleReport(
          reader.readUnsignedInt(),
          reader.readString(),
          Observation.readFrom(reader),
          Quality.readFrom(reader));
    }

    Request.Report toReport() {
      return new Request.Report(trackId, observation, "", Description.NONE, quality);
    }
  }

  private final Clock clock;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final ArrayDeque<ImplausibleReport> notices = new ArrayDeque<>();
  private long currentSecond;
  private int sentCount;

  RelocationWitness(Clock clock, Messenger messenger, RecordLog recordLog) {
    this.clock = clock;
    this.recordLog = recordLog;
    this.messenger = messenger;
    messenger.registerHandler(
        MessageType.IMPLAUSIBLE_REPORT,
        ImplausibleReport::readFrom,
        (senderId, notice) -> storeNotice(notice));
  }

  void announceReport(Grant grant, Request.Report report) {
    long second = clock.getMonotonicMillis() / 1000;
    sentCount = second == currentSecond ? sentCount + 1 : 1;
    currentSecond = second;
    if (sentCount <= MAX_NOTICES_PER_SECOND) {
      ImplausibleReport notice =
          new ImplausibleReport(
              grant.shard(), report.trackId(), report.observation(), report.quality());
      storeNotice(notice);
      messenger.sendToMember(grant.standby().postId(), notice);
    }
  }

  /** Returns the reports of {@code shard} in the order in which its owners refused them. */
  List<Request.Report> getReports(int shard) {
    return notices.stream()
        .filter(notice -> notice.shard() == shard)
        .map(ImplausibleReport::toReport)
        .toList();
  }

  /** Returns the record of all notices, which another thread can produce. */
  Supplier<byte[]> getCheckpointRecord() {
    List<ImplausibleReport> copy = List.copyOf(notices);
    return () -> encodeRecord(copy);
  }

  void restoreRecord(ByteReader reader) {
    reader.readList(ImplausibleReport::readFrom).forEach(this::addNotice);
  }

  private static byte[] encodeRecord(List<ImplausibleReport> reports) {
    return RecordLog.encodeRecord(
        RecordType.IMPLAUSIBLE_REPORTS,
        writer -> writer.writeList(reports, ImplausibleReport::writeTo));
  }

  private void storeNotice(ImplausibleReport notice) {
    addNotice(notice);
    recordLog.appendRecord(encodeRecord(List.of(notice)));
  }

  private void addNotice(ImplausibleReport notice) {
    notices.add(notice);
    if (notices.size() > MAX_NOTICE_COUNT) {
      notices.removeFirst();
    }
  }
}
