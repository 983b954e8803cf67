package org.trackpicture.kafka;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A file of the records that a producer had acknowledged, or that a reader received. */
final class ClientLog implements AutoCloseable {
  static final String PRODUCER_FILE_NAME = "acknowledged.bin";
  static final String READER_FILE_NAME = "received.bin";

  /** One record. A producer does not know {@code leaderEpoch}, and writes 0. */
  record Entry(
      int atMillis, String trackId, long observedAtMillis, int partition, int leaderEpoch) {}

  private final DataOutputStream output;

  ClientLog(Path file) throws IOException {
    output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
  }

  void appendEntry(Entry entry) {
    try {
      output.writeInt(entry.atMillis());
      output.writeUTF(entry.trackId());
      output.writeLong(entry.observedAtMillis());
      output.writeByte(entry.partition());
      output.writeInt(entry.leaderEpoch());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static List<Entry> readEntries(Path file) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (DataInputStream input =
        new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      while (input.available() > 0) {
        entries.add(
            new Entry(
                input.readInt(),
                input.readUTF().intern(),
                input.readLong(),
                input.readByte(),
                input.readInt()));
      }
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
