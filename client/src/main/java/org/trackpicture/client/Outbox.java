package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The manual entries that a post keeps on its disk and submits once it can. Each post has its own
 * outbox, so a request about an entry goes only to the post that holds it. Thread-safe.
 */
public final class Outbox {
  private static final String PATH = "/v1/outbox";

  private final PostConnector connector;
  private final DecisionClock decisionClock;

  Outbox(PostConnector connector, DecisionClock decisionClock) {
    this.connector = connector;
    this.decisionClock = decisionClock;
  }

  /** Stores {@code report} at the current post, in place of that post's entry for its track. */
  public OutboxEntry addEntry(Report report) throws IOException {
    Map<String, String> headers = new HashMap<>(connector.createDecisionHeaders(report.trackId()));
    headers.put("Idempotency-Key", UUID.randomUUID().toString());
    headers.put("Content-Type", "application/json");
    OutboxEntry entry =
        parseEntry(
            connector.sendWithFailover(
                new Call(
                    "PUT",
                    getPath(report.trackId()),
                    headers,
                    Json.encodeManualEntry(report),
                    Call.DEFAULT_TIMEOUT)));
    decisionClock.recordDecision(report.trackId(), entry.decidedAt());
    return entry;
  }

  /** Returns the current post's waiting, unknown and refused entries, oldest first. */
  public List<OutboxEntry> listEntries() throws IOException {
    Response<byte[]> response =
        connector.sendWithFailover(Call.createGet(PATH, Call.DEFAULT_TIMEOUT));
    List<OutboxEntry> entries = new ArrayList<>();
    for (JsonNode entry : Json.MAPPER.readTree(response.body()).path("entries")) {
      entries.add(convertEntry(entry, response.head().post()));
    }
    return entries;
  }

  /** Returns the present entry of the track and post of {@code entry}. */
  public OutboxEntry readEntry(OutboxEntry entry) throws IOException {
    return sendRequest("GET", entry);
  }

  /**
   * Cancels a waiting entry, or dismisses a refused one. Throws an {@link ApiException} with status
   * 409 if the entry can have been saved.
   */
  public OutboxEntry cancelEntry(OutboxEntry entry) throws IOException {
    return sendRequest("DELETE", entry);
  }

  private OutboxEntry sendRequest(String method, OutboxEntry entry) throws IOException {
    return parseEntry(
        connector.readResponse(
            entry.post(),
            new Call(
                method, getPath(entry.trackId()), Map.of(), new byte[0], Call.DEFAULT_TIMEOUT)));
  }

  private static String getPath(String trackId) {
    return PATH + "/" + PostConnector.encodeComponent(trackId);
  }

  private static OutboxEntry parseEntry(Response<byte[]> response) throws IOException {
    return convertEntry(Json.MAPPER.readTree(response.body()), response.head().post());
  }

  private static OutboxEntry convertEntry(JsonNode entry, URI post) throws IOException {
    return Json.MAPPER.treeToValue(
        ((ObjectNode) entry).put("post", post.toString()), OutboxEntry.class);
  }
}
