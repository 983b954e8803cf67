package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads what the client's current post has shown in the past. Times are Unix milliseconds, and a
 * period includes both of its ends. Past states never affect the client's reads of the live
 * picture.
 */
public final class TrackHistory {
  /** A post can search a long period for minutes without a match. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(30);

  private static final String PATH = "/v1/history";

  /** A period that the post has not recorded. Another post may have. */
  public record Gap(long since, long until) {}

  /** Receives versions, oldest first. */
  public interface VersionHandler {
    void handleVersion(TrackVersion version) throws IOException;
  }

  private final PostConnector connector;

  TrackHistory(PostConnector connector) {
    this.connector = connector;
  }

  /** Returns the picture at a time. {@link ApiException} has status 404 if that is in a gap. */
  public List<Track> getTracksAt(Filter filter, long atMillis) throws IOException {
    Call call =
        Call.createGet("/v1/tracks?at=" + atMillis + filter.formatSelection(), READ_TIMEOUT);
    try (MappingIterator<Track> lines =
        Json.MAPPER.readerFor(Track.class).readValues(connector.sendWithFailover(call).body())) {
      return lines.readAll();
    }
  }

  /** Passes on the versions of one track, and returns the period's gaps. */
  public List<Gap> readTrackVersions(
      String trackId, Filter filter, long sinceMillis, long untilMillis, VersionHandler handler)
      throws IOException {
    return readLines(
        PATH
            + "/"
            + PostConnector.encodeComponent(trackId)
            + formatQuery(filter, sinceMillis, untilMillis),
        handler);
  }

  /** Passes on the versions of all matching tracks, and returns the period's gaps. */
  public List<Gap> readVersions(
      Filter filter, long sinceMillis, long untilMillis, VersionHandler handler)
      throws IOException {
    return readLines(PATH + formatQuery(filter, sinceMillis, untilMillis), handler);
  }

  /** Posts show versions at different times, so a failed read does not continue at another. */
  private List<Gap> readLines(String target, VersionHandler handler) throws IOException {
    // This moves the client to a post that answers.
    connector.readStatus();
    Response<InputStream> response =
        connector.openStream(connector.getCurrentUrl(), Call.createGet(target, READ_TIMEOUT));
    try (InputStream body = response.body();
        MappingIterator<JsonNode> lines = Json.MAPPER.readerFor(JsonNode.class).readValues(body)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        handler.handleVersion(
            new TrackVersion(
                Json.MAPPER.treeToValue(line, Track.class),
                line.path("shown_at").asLong(),
                line.path("dropped").asBoolean(),
                line.path("expired").asBoolean(),
                line.path("compacted").asBoolean(),
                line.path("after_gap").asBoolean(),
                line));
      }
    }
    List<Gap> gaps = new ArrayList<>();
    for (String header : response.head().headers().allValues("Trackpicture-History-Gaps")) {
      for (String item : header.split(",", -1)) {
        String[] times = item.split("-", 2);
        gaps.add(new Gap(Long.parseLong(times[0]), Long.parseLong(times[1])));
      }
    }
    return gaps;
  }

  private static String formatQuery(Filter filter, long sinceMillis, long untilMillis) {
    return "?since=" + sinceMillis + "&until=" + untilMillis + filter.formatSelection();
  }
}
