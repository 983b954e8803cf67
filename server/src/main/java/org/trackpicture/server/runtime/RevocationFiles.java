package org.trackpicture.server.runtime;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.storage.PolledFile;

/** Keeps {@link RevocationHistory#getStored} in several files, of which any one suffices. */
final class RevocationFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFiles.class);
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final RevocationHistory history;
  private final List<PolledFile> polledFiles = new ArrayList<>();
  private volatile boolean hasContents;

  /** Adds the contents of the files to {@code history}. A full disk can update the last one. */
  RevocationFiles(RevocationHistory history, List<Path> files, Path preallocatedFile) {
    this.history = history;
    files.forEach(this::readFile);
    readFile(preallocatedFile);
    files.forEach(file -> polledFiles.add(new PolledFile(file, this::encodeContents)));
    polledFiles.add(PolledFile.createPreallocated(preallocatedFile, this::encodeContents));
  }

  /** Completes with whether any file has the present revocations. */
  CompletableFuture<Boolean> writeNow() {
    return polledFiles.stream()
        .map(PolledFile::writeNow)
        .reduce((first, second) -> first.thenCombine(second, Boolean::logicalOr))
        .orElseThrow();
  }

  private void readFile(Path file) {
    try {
      // The trim removes the zeros of a preallocated file.
      String text = Files.exists(file) ? Files.readString(file).trim() : "";
      if (!text.isEmpty()) {
        hasContents = true;
        RevocationHistory.Stored stored = MAPPER.readValue(text, RevocationHistory.Stored.class);
        if (stored == null) {
          throw new IOException("it holds null instead of an object");
        }
        history.addStored(stored);
      }
    } catch (IOException exception) {
      LOGGER.warn("ignoring the unreadable {}: {}", file, ErrorMessages.describeError(exception));
    }
  }

  private byte[] encodeContents() throws IOException {
    RevocationHistory.Stored stored = history.getStored();
    if (!stored.signed().isEmpty() || !stored.requested().isEmpty()) {
      hasContents = true;
    }
    return hasContents ? MAPPER.writeValueAsBytes(stored) : new byte[0];
  }

  @Override
  public void close() {
    polledFiles.forEach(PolledFile::close);
  }
}
