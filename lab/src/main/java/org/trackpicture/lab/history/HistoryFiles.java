package org.trackpicture.lab.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabJson;

/**
 * The files of one agent's history directory. A binary file is a sequence of chunks, each a 32-bit
 * length and whole records. Readers ignore an incomplete last chunk or line, which a crash leaves.
 */
public final class HistoryFiles {
  public static final String HEADER = "header.json";
  static final String EVENTS = "events.ndjson";
  static final String TRACKS = "tracks.bin";
  static final String SUBMISSIONS = "submissions.bin";
  static final String UPDATES = "updates.bin";

  private static final ObjectMapper EVENT_MAPPER = createEventMapper();
  static final ObjectWriter EVENT_WRITER = EVENT_MAPPER.writerFor(Event.class);
  static final ObjectReader EVENT_READER = EVENT_MAPPER.readerFor(Event.class);

  private HistoryFiles() {}

  public static HistoryHeader readHeader(Path directory) throws IOException {
    HistoryHeader header = LabJson.readFile(directory.resolve(HEADER), HistoryHeader.class);
    if (header.formatVersion() != HistoryHeader.FORMAT_VERSION) {
      throw new LabException(
          directory.resolve(HEADER)
              + " has format version "
              + header.formatVersion()
              + "; expected "
              + HistoryHeader.FORMAT_VERSION);
    }
    return header;
  }

  /** Returns the names of all files of a history other than its header. */
  public static List<String> getDataFileNames(HistoryHeader header) {
    Stream<String> consoleFiles =
        header.consoles().stream()
            .filter(HistoryHeader.ConsoleInfo::measured)
            .map(console -> getConsoleFileName(console.index()));
    return Stream.concat(Stream.of(EVENTS, TRACKS, SUBMISSIONS, UPDATES), consoleFiles).toList();
  }

  static String getConsoleFileName(int consoleIndex) {
    return "console-" + consoleIndex + ".bin";
  }

  /** Calls {@code recordReader} until it has consumed every chunk of {@code file}. */
  static void readRecords(Path file, Consumer<ByteReader> recordReader) {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
      for (byte[] prefix = input.readNBytes(Integer.BYTES);
          prefix.length == Integer.BYTES;
          prefix = input.readNBytes(Integer.BYTES)) {
        int length = ByteBuffer.wrap(prefix).getInt();
        byte[] chunk = input.readNBytes(length);
        ByteReader reader = new ByteReader(chunk);
        while (chunk.length == length && reader.hasRemaining()) {
          recordReader.accept(reader);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (MalformedDataException | IllegalArgumentException exception) {
      throw new LabException(file + " is damaged: " + exception.getMessage(), exception);
    }
  }

  private static ObjectMapper createEventMapper() {
    ObjectMapper mapper = LabJson.MAPPER.copy();
    mapper.registerSubtypes(Event.class.getPermittedSubclasses());
    return mapper;
  }
}
