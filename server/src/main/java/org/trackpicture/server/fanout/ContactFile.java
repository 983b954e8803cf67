package org.trackpicture.server.fanout;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;
import org.trackpicture.server.storage.SnapshotFile;

/**
 * The local layer on disk, so that a restart moves no symbol back. It omits the manual entries,
 * which the outbox shows again.
 */
record ContactFile(Path directory) {
  private static final String FILE_NAME = "contacts";
  private static final long WRITE_INTERVAL_MILLIS = 1_000;

  List<UnsavedFacts> readFacts(ClusterSettings settings) {
    return SnapshotFile.readRecords(
        directory.resolve(FILE_NAME), reader -> readRecord(reader, settings));
  }

  SnapshotFile startWriting(UnsavedTable table) {
    return new SnapshotFile(
        directory.resolve(FILE_NAME),
        WRITE_INTERVAL_MILLIS,
        table::getChangeCount,
        consumer -> table.getAllFacts().forEach(unsaved -> consumer.accept(encodeRecord(unsaved))));
  }

  private static byte[] encodeRecord(UnsavedFacts unsaved) {
    ByteWriter writer =
        new ByteWriter()
            .writeString(unsaved.trackId())
            .writeSigned(unsaved.sinceMillis())
            .writeSigned(unsaved.changedAtMillis())
            .writeBoolean(unsaved.hasRetraction());
    unsaved
        .factsBySenderId()
        .forEach(
            (senderId, facts) -> {
              if (senderId != UnsavedFacts.MANUAL_ENTRIES) {
                PackedCodec.write(facts, writer.writeSigned(senderId));
              }
            });
    return writer.toByteArray();
  }

  private static UnsavedFacts readRecord(ByteReader reader, ClusterSettings settings) {
    UnsavedFacts empty =
        new UnsavedFacts(
            reader.readString(),
            TrackFacts.NONE,
            Map.of(),
            reader.readSigned(),
            reader.readSigned(),
            reader.readBoolean());
    Map<Integer, TrackFacts> parts = new HashMap<>();
    while (reader.hasRemaining()) {
      parts.put((int) reader.readSigned(), PackedCodec.read(reader, TrackFacts.class));
    }
    return empty.withParts(parts, settings);
  }
}
