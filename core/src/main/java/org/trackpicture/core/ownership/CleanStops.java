package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.wire.ByteReader;

/**
 * The incarnations whose last record is on this disk. A disk can be an old copy, but one that has
 * such a record lacks nothing that the incarnation wrote.
 */
public final class CleanStops {
  /** An older stop is forgotten, so that its shards need both disks again. */
  private static final int MAX_STOP_COUNT = 64;

  private final RecordLog recordLog;
  private final List<Long> incarnationNumbers = new ArrayList<>();

  CleanStops(RecordLog recordLog) {
    this.recordLog = recordLog;
  }

  /** {@code local} must neither append nor send anything after this call. */
  public void recordStop(Incarnation local) {
    incarnationNumbers.add(local.number());
    if (incarnationNumbers.size() > MAX_STOP_COUNT) {
      incarnationNumbers.remove(0);
    }
    recordLog.appendRecord(encodeRecord());
  }

  public byte[] encodeRecord() {
    return RecordLog.encodeRecord(
        RecordType.CLEAN_STOPS,
        writer ->
            writer
                .writeSigned(recordLog.getStorage().getLogId())
                .writeList(incarnationNumbers, (number, output) -> output.writeUnsigned(number)));
  }

  /** After a rollback, a later run can have ended the epochs that the stops would resume. */
  public void restoreRecord(ByteReader reader) {
    incarnationNumbers.clear();
    if (reader.readSigned() == recordLog.getStorage().getLogId()) {
      incarnationNumbers.addAll(reader.readList(ByteReader::readUnsigned));
    }
  }

  /** Returns whether the member of {@code grant} at {@code localPostId} has stopped cleanly. */
  boolean includesMember(Grant grant, int localPostId) {
    return grant.getMembers().stream()
        .anyMatch(
            member ->
                member.postId() == localPostId && incarnationNumbers.contains(member.number()));
  }
}
