package org.trackpicture.server.outbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;

/**
 * The outbox's cancelled entries on disk. An owner recognizes the repetition of a saved entry, but
 * only this post that of a cancelled one. Not thread-safe.
 */
final class CancelledEntries {
  private static final Logger LOGGER = LoggerFactory.getLogger(CancelledEntries.class);

  private final OutboxFile file;

  /** It outlasts a restore of the data directory, but its directory can be read-only. */
  private final OutboxFile copy;

  private Set<Long> storedIds = Set.of();

  CancelledEntries(Path path, Path copyPath) {
    file = new OutboxFile(path);
    copy = new OutboxFile(copyPath);
  }

  List<OutboxEntry> readEntries() throws IOException {
    List<OutboxEntry> stored = flattenEntries(file.readEntries());
    storedIds = collectIds(stored);
    return Stream.concat(stored.stream(), flattenEntries(copy.readEntries()).stream()).toList();
  }

  /** Does nothing if the file has {@code entries}. */
  void writeEntries(List<OutboxEntry> entries) throws IOException {
    Set<Long> operationIds = collectIds(entries);
    if (operationIds.equals(storedIds)) {
      return;
    }
    List<TrackEntries> lines =
        entries.stream().map(entry -> new TrackEntries(List.of(entry))).toList();
    file.writeEntries(lines);
    storedIds = operationIds;
    try {
      copy.writeEntries(lines);
    } catch (IOException exception) {
      LOGGER.warn("cannot write {}: {}", copy.path(), ErrorMessages.describeError(exception));
    }
  }

  private static List<OutboxEntry> flattenEntries(List<TrackEntries> tracks) {
    return tracks.stream().flatMap(track -> track.entries().stream()).toList();
  }

  private static Set<Long> collectIds(List<OutboxEntry> entries) {
    return entries.stream().map(OutboxEntry::operationId).collect(Collectors.toSet());
  }
}
