package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.client.Json;
import org.trackpicture.client.PictureObserver;
import org.trackpicture.client.PictureSnapshot;
import org.trackpicture.client.Removal;
import org.trackpicture.client.Track;

/**
 * Prints a stream's changes to {@code output}, and its connection and alarms to {@code notices}.
 */
final class WatchPrinter implements PictureObserver {
  private final boolean json;
  private final PrintWriter output;
  private final PrintWriter notices;
  private final Set<String> reportedFailures = new HashSet<>();
  private List<String> alarmNames = List.of();

  WatchPrinter(boolean json, PrintWriter output, PrintWriter notices) {
    this.json = json;
    this.output = output;
    this.notices = notices;
  }

  /** The warnings come last, where a long list does not scroll them away. */
  void printSnapshot(PictureSnapshot snapshot) {
    snapshot.tracks().stream()
        .sorted(Comparator.comparing(Track::trackId))
        .forEach(track -> onUpdate(track, 0));
    snapshot.getWarnings().forEach(warning -> notices.println("ALARM " + warning));
  }

  @Override
  public void onUpdate(Track track, long previousVersion) {
    if (json) {
      ObjectNode message = createMessage("update").setAll(Json.convertToTree(track));
      message.put("previous_version", previousVersion);
      printLine(
          (track.version() <= previousVersion + 1 ? message : message.put("compacted", true))
              .toString());
    } else {
      printLine(TrackText.formatTrack(track));
    }
  }

  @Override
  public void onRemoval(Removal removal) {
    printLine(
        json
            ? createMessage(removal.dropped() ? "drop" : "leave")
                .setAll(Json.convertToTree(removal).<ObjectNode>without("dropped"))
                .toString()
            : TrackText.formatRemoval(removal));
  }

  @Override
  public void onSynced(URI post) {
    reportedFailures.clear();
    notices.println("synced with " + post);
    if (json) {
      printLine(createMessage("synced").toString());
    }
  }

  @Override
  public void onStatus(JsonNode status) {
    List<String> names = status.path("alarms").findValuesAsText("alarm");
    if (!names.equals(alarmNames)) {
      alarmNames = names;
      status
          .path("alarms")
          .forEach(alarm -> notices.println("ALARM " + alarm.path("detail").asText()));
      if (names.isEmpty()) {
        notices.println("no alarms");
      }
    }
    if (json) {
      printLine(status.toString());
    }
  }

  @Override
  public void onDisconnected(URI post, IOException cause) {
    String notice = post + ": " + cause.getMessage() + "; retrying";
    if (reportedFailures.add(notice)) {
      notices.println(notice);
    }
  }

  private void printLine(String line) {
    output.println(line);
    if (output.checkError()) {
      throw new UncheckedIOException(new IOException("the output is closed"));
    }
  }

  private static ObjectNode createMessage(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }
}
