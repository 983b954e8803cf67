package org.trackpicture.server.transport;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.storage.PolledFile;

/** Stores the entries of a {@link PeerDirectory} when they change, on a thread of its own. */
public final class PeerFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerFile.class);

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final PolledFile polledFile;

  public PeerFile(Path file, PeerDirectory directory) {
    polledFile =
        new PolledFile(
            file,
            PolledFile.createCachingEncoder(
                directory::getEntries, MAPPER.writerWithDefaultPrettyPrinter()::writeValueAsBytes));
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

  @Override
  public void close() {
    polledFile.close();
  }
}
