package org.trackpicture.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The merged histories of all agents of one run.
 *
 * @param tracks indexed as in the replay of a console
 * @param events in order of time
 */
public record History(
    HistoryHeader.Run run, List<Part> parts, List<TrackHistory> tracks, List<Event> events) {
  /**
   * One agent's share.
   *
   * @param complete false if the agent crashed; it then sent reports that it did not record
   * @param trackIndexes maps the agent's track indexes to those of {@link History#tracks}
   */
  public record Part(
      Path directory,
      HistoryHeader header,
      List<Event> events,
      boolean complete,
      int endMillis,
      int[] trackIndexes) {
    public void replayConsole(int consoleIndex, ConsoleLog.Visitor visitor) {
      ConsoleLog.replayLog(
          directory.resolve(HistoryFiles.getConsoleFileName(consoleIndex)), trackIndexes, visitor);
    }

    public <T extends Event> List<T> getEvents(Class<T> type) {
      return selectEvents(events, type);
    }
  }

  /** {@code externalEvents} are faults that no agent recorded. */
  public static History loadHistory(List<Path> directories, List<? extends Event> externalEvents)
      throws IOException {
    return new HistoryLoader(HistoryFiles.readHeader(directories.get(0)).run())
        .loadHistory(directories, externalEvents);
  }

  public <T extends Event> List<T> getEvents(Class<T> type) {
    return selectEvents(events, type);
  }

  public int getEndMillis() {
    return parts.stream().mapToInt(Part::endMillis).max().orElse(0);
  }

  /** Returns whether every report that was sent is in the history. */
  public boolean isComplete() {
    return parts.stream().allMatch(Part::complete);
  }

  private static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
