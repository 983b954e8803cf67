package org.trackpicture.server.transport;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the entries of a {@link PeerDirectory} when they change, on a thread of its own. */
public final class PeerFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerFile.class);
  private static final int POLL_INTERVAL_MILLIS = 250;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final Path file;
  private final PeerDirectory directory;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("peer-file", true));
  private Map<String, PeerDirectory.Entry> writtenEntries = Map.of();
  private boolean hasFailed;

  public PeerFile(Path file, PeerDirectory directory) {
    this.file = file;
    this.directory = directory;
    var unused =
        executor.scheduleWithFixedDelay(
            this::writeChanges, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A damaged file does not stop the post, since the entries can be learned again. */
  public static Map<String, PeerDirectory.Entry> readEntries(Path file) {
    if (!Files.exists(file)) {
      return Map.of();
    }
    try {
      Map<String, PeerDirectory.Entry> entries =
          MAPPER.readValue(file.toFile(), new TypeReference<>() {});
      if (entries == null || entries.containsValue(null)) {
        throw new IOException("found null, expected an object");
      }
      return entries;
    } catch (IOException exception) {
      LOGGER.warn(
          "{} is unreadable, so the bundle's addresses apply: {}", file, exception.getMessage());
      return Map.of();
    }
  }

  private synchronized void writeChanges() {
    Map<String, PeerDirectory.Entry> entries = directory.getEntries();
    if (entries.equals(writtenEntries)) {
      return;
    }
    try {
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      Files.write(
          temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(entries));
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncPath(file.resolveSibling("."));
      writtenEntries = entries;
      hasFailed = false;
    } catch (IOException exception) {
      if (!hasFailed) {
        LOGGER.warn("cannot write {}; retrying: {}", file, exception.getMessage());
      }
      hasFailed = true;
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    writeChanges();
  }
}
