package org.trackpicture.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.lab.cluster.LabException;

/** Reads and merges history directories. */
final class HistoryLoader {
  private final HistoryHeader.Run run;
  private final ShardMap shardMap;
  private final List<TrackHistory> tracks = new ArrayList<>();
  private final Map<String, Integer> trackIndexById = new HashMap<>();

  HistoryLoader(HistoryHeader.Run run) {
    this.run = run;
    shardMap = run.createShardMap();
  }

  History loadHistory(List<Path> directories, List<? extends Event> externalEvents)
      throws IOException {
    List<History.Part> parts = new ArrayList<>();
    for (Path directory : directories) {
      parts.add(readPart(directory));
    }
    CompletableFuture<Void> submissions =
        CompletableFuture.runAsync(() -> parts.forEach(this::readSubmissions));
    parts.parallelStream().forEach(this::readUpdates);
    submissions.join();
    List<Event> events =
        Stream.concat(
                parts.stream().flatMap(part -> part.events().stream()), externalEvents.stream())
            .sorted(Comparator.comparingInt(Event::atMillis))
            .toList();
    return new History(run, parts, tracks, events);
  }

  private History.Part readPart(Path directory) throws IOException {
    HistoryHeader header = HistoryFiles.readHeader(directory);
    if (!header.run().equals(run)) {
      throw new LabException(
          directory
              + " belongs to another run: its scenario, seed, scale, start time or duration differs from the first history's");
    }
    IntStream.Builder trackIndexes = IntStream.builder();
    HistoryFiles.readRecords(
        directory.resolve(HistoryFiles.TRACKS),
        reader ->
            trackIndexes.add(trackIndexById.computeIfAbsent(reader.readString(), this::addTrack)));
    String text = Files.readString(directory.resolve(HistoryFiles.EVENTS));
    List<Event> events =
        HistoryFiles.EVENT_READER
            .<Event>readValues(text.substring(0, text.lastIndexOf('\n') + 1))
            .readAll();
    boolean complete = events.stream().anyMatch(Event.RecordingEnded.class::isInstance);
    return new History.Part(
        directory,
        header,
        events,
        complete,
        events.stream().mapToInt(Event::atMillis).max().orElse(0),
        trackIndexes.build().toArray());
  }

  private int addTrack(String trackId) {
    tracks.add(
        new TrackHistory(
            trackId, shardMap.getShard(trackId), new ArrayList<>(), new ArrayList<>()));
    return tracks.size() - 1;
  }

  private void readSubmissions(History.Part part) {
    Map<Accuracy, Accuracy> accuracies = new HashMap<>();
    HistoryFiles.readRecords(
        part.directory().resolve(HistoryFiles.SUBMISSIONS),
        reader -> {
          int trackIndex = reader.readUnsignedInt();
          Submission submission = Submission.readFrom(reader, accuracies);
          if (trackIndex < part.trackIndexes().length) {
            tracks.get(part.trackIndexes()[trackIndex]).submissions().add(submission);
          }
        });
  }

  /** Agents record the same updates, so only the earliest copy of each is kept. */
  private void readUpdates(History.Part part) {
    HistoryFiles.readRecords(
        part.directory().resolve(HistoryFiles.UPDATES),
        reader -> {
          int trackIndex = reader.readUnsignedInt();
          ShownUpdate update = ShownUpdate.readFrom(reader);
          if (trackIndex < part.trackIndexes().length) {
            List<ShownUpdate> updates = tracks.get(part.trackIndexes()[trackIndex]).updates();
            synchronized (updates) {
              insertUpdate(updates, update);
            }
          }
        });
  }

  /** Keeps {@code updates} in order of version. */
  private static void insertUpdate(List<ShownUpdate> updates, ShownUpdate update) {
    boolean isNewest =
        updates.isEmpty() || updates.get(updates.size() - 1).version() < update.version();
    int index =
        isNewest
            ? -updates.size() - 1
            : Collections.binarySearch(
                updates, update, Comparator.comparingLong(ShownUpdate::version));
    ShownUpdate known = index >= 0 ? updates.get(index) : null;
    if (known == null
        || !known.hasSameValue(update)
        || known.epoch() != update.epoch()
        || known.ownerIndex() != update.ownerIndex()) {
      updates.add(index >= 0 ? index : -index - 1, update);
    } else if (update.shownMillis() < known.shownMillis()) {
      updates.set(index, update);
    }
  }
}
