package org.trackpicture.server.outbox;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.storage.AtomicFiles;

/** The outbox on disk: one line per entry, with its CRC-32C in hexadecimal and its JSON. */
record OutboxFile(Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxFile.class);
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** A damaged line costs only its entry, and an administrator can read it in the file's copy. */
  List<OutboxEntry> readEntries() throws IOException {
    if (!Files.exists(path)) {
      return List.of();
    }
    List<String> lines =
        new String(Files.readAllBytes(path), StandardCharsets.UTF_8).lines().toList();
    List<OutboxEntry> entries = new ArrayList<>();
    for (String line : lines) {
      String json = line.substring(line.indexOf(' ') + 1);
      if (line.equals(formatLine(json))) {
        entries.add(MAPPER.readValue(json, OutboxEntry.class));
      }
    }
    if (entries.size() < lines.size()) {
      Path copy = path.resolveSibling(path.getFileName() + ".corrupt");
      LOGGER.error(
          "{} lines of {} have a wrong checksum and are not submitted; see the copy {}",
          lines.size() - entries.size(),
          path,
          copy);
      Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
    }
    return entries;
  }

  void writeEntries(List<OutboxEntry> entries) throws IOException {
    AtomicFiles.replaceFile(path, formatEntries(entries).getBytes(StandardCharsets.UTF_8));
  }

  private static String formatEntries(List<OutboxEntry> entries) throws JsonProcessingException {
    StringBuilder text = new StringBuilder();
    for (OutboxEntry entry : entries) {
      text.append(formatLine(MAPPER.writeValueAsString(entry))).append('\n');
    }
    return text.toString();
  }

  private static String formatLine(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(checksum.getValue()) + " " + json;
  }
}
