package org.trackpicture.server.outbox;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.outbox.OutboxEntry.Outcome;
import org.trackpicture.server.outbox.OutboxEntry.Status;
import org.trackpicture.server.storage.AtomicFiles;

/**
 * The outbox on disk: one line per track, with its CRC-32C in hexadecimal and its JSON. That is the
 * track's summary, which is all that release 0.4.0 reads, and its entries as the member {@code
 * entries}.
 */
record OutboxFile(Path path) {
  private static final String ENTRIES_KEY = "entries";
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxFile.class);
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** A damaged line costs only its track, and an administrator can read it in the file's copy. */
  List<TrackEntries> readEntries() throws IOException {
    if (!Files.exists(path)) {
      return List.of();
    }
    List<String> lines =
        new String(Files.readAllBytes(path), StandardCharsets.UTF_8).lines().toList();
    boolean isOutdated = Files.exists(getMarkerPath());
    List<TrackEntries> entries = new ArrayList<>();
    for (String line : lines) {
      String json = line.substring(line.indexOf(' ') + 1);
      if (line.equals(formatLine(json))) {
        entries.add(parseLine(json).mapEntries(entry -> restoreEntry(entry, isOutdated)));
      }
    }
    if (entries.size() < lines.size()) {
      Path copy = path.resolveSibling(path.getFileName() + ".corrupt");
      LOGGER.error(
          "{} lines of {} have a wrong checksum and are not submitted; see the copy {}",
          lines.size() - entries.size(),
          path,
          copy);
      try {
        Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
      } catch (IOException exception) {
        LOGGER.error("cannot write {}: {}", copy, ErrorMessages.describeError(exception));
      }
    }
    return entries;
  }

  void writeEntries(List<TrackEntries> tracks) throws IOException {
    StringBuilder text = new StringBuilder();
    for (TrackEntries track : tracks) {
      ObjectNode line = MAPPER.valueToTree(track.createSummary());
      line.set(ENTRIES_KEY, MAPPER.valueToTree(track.entries()));
      text.append(formatLine(MAPPER.writeValueAsString(line))).append('\n');
    }
    AtomicFiles.replaceFile(path, text.toString().getBytes(StandardCharsets.UTF_8));
    Files.deleteIfExists(getMarkerPath());
  }

  /**
   * Records that each waiting entry of the file can have been saved. The mark is an empty file,
   * which a full disk allows.
   */
  void markAsOutdated() {
    try {
      Files.write(getMarkerPath(), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    } catch (IOException exception) {
      LOGGER.warn("cannot write {}: {}", getMarkerPath(), ErrorMessages.describeError(exception));
    }
  }

  private Path getMarkerPath() {
    return path.resolveSibling(path.getFileName() + ".sent");
  }

  private static TrackEntries parseLine(String json) throws IOException {
    JsonNode line = MAPPER.readTree(json);
    return line.has(ENTRIES_KEY)
        ? new TrackEntries(List.of(MAPPER.treeToValue(line.get(ENTRIES_KEY), OutboxEntry[].class)))
        : TrackEntries.fromSummary(MAPPER.treeToValue(line, OutboxEntry.class));
  }

  /** An entry that this build cannot parse stays listed, and blocks no other. */
  private static OutboxEntry restoreEntry(OutboxEntry entry, boolean isOutdated) {
    String error = entry.findError();
    if (error != null) {
      return entry.withOutcome(new Outcome(Status.REFUSED, RefusalReason.INVALID, error, 0));
    }
    ProvisionalTime acceptedAt = entry.acceptedAt();
    return entry
        .withOutcome(
            isOutdated && entry.status().needsAttempt()
                ? new Outcome(Status.UNKNOWN)
                : entry.outcome())
        .withTimes(
            entry.decidedAtMillis(),
            entry.values(),
            acceptedAt == null ? null : acceptedAt.toStoredForm());
  }

  private static String formatLine(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(checksum.getValue()) + " " + json;
  }
}
