package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.trackpicture.client.OutboxEntry.Status;

/**
 * The manual entries that a post keeps on its disk and submits once it can. Each post has its own
 * outbox, so a request about an entry goes only to the post that holds it. Thread-safe.
 */
public final class Outbox {
  private static final String PATH = "/v1/outbox";

  /** Each states that the entry is not saved, which one post cannot know of another's copy. */
  private static final Set<String> UNSAVED_STATUSES = Set.of("waiting", "refused", "cancelled");

  private final PostConnector connector;
  private final DecisionClock decisionClock;
  private final int maxAttemptCount;

  Outbox(PostConnector connector, DecisionClock decisionClock, int maxAttemptCount) {
    this.connector = connector;
    this.decisionClock = decisionClock;
    this.maxAttemptCount = maxAttemptCount;
  }

  /**
   * Stores {@code report} at the current post, in place of that post's entry for its track. If that
   * post does not answer, the same decision goes to the next. An exception means that no post has
   * stored it.
   */
  public OutboxEntry addEntry(Report report) throws IOException {
    Map<String, String> headers = new HashMap<>(connector.createDecisionHeaders(report.trackId()));
    headers.put("Idempotency-Key", UUID.randomUUID().toString());
    headers.put("Content-Type", "application/json");
    Call call =
        new Call(
            "PUT",
            getPath(report.trackId()),
            headers,
            Json.encodeManualEntry(report),
            Call.DEFAULT_TIMEOUT);
    Set<URI> postsInDoubt = new LinkedHashSet<>();
    for (int attempt = 1; ; attempt++) {
      try {
        if (postsInDoubt.contains(connector.getCurrentUrl())) {
          PostConnector.sleepMillis(RetryingSubmitter.RETRY_DELAY_MILLIS * attempt);
        }
        Response<byte[]> response = connector.sendWithFailover(call, postsInDoubt::add);
        postsInDoubt.add(response.head().post());
        JsonNode members = Json.MAPPER.readTree(response.body());
        postsInDoubt.remove(response.head().post());
        OutboxEntry entry = convertEntry(members, response.head().post(), postsInDoubt);
        decisionClock.recordDecision(report.trackId(), entry.decidedAt());
        return entry;
      } catch (IOException failure) {
        if (postsInDoubt.isEmpty()) {
          throw failure;
        }
        if (attempt >= maxAttemptCount || PostConnector.isPermanent(failure)) {
          ObjectNode members =
              Json.convertToTree(report)
                  .put("status", Status.UNACKNOWLEDGED.name())
                  .put("entered_by", "")
                  .put("decided_at", headers.get(DecisionClock.DECIDED_AT_HEADER))
                  .put("detail", failure.getMessage());
          return convertEntry(members, postsInDoubt.iterator().next(), postsInDoubt);
        }
      }
    }
  }

  /** Returns the current post's waiting, unknown and refused entries, oldest first. */
  public List<OutboxEntry> listEntries() throws IOException {
    Response<byte[]> response =
        connector.sendWithFailover(Call.createGet(PATH, Call.DEFAULT_TIMEOUT));
    List<OutboxEntry> entries = new ArrayList<>();
    for (JsonNode entry : Json.MAPPER.readTree(response.body()).path("entries")) {
      entries.add(convertEntry(entry, response.head().post(), Set.of()));
    }
    return entries;
  }

  /** Returns the present entry of the track and post of {@code entry}. */
  public OutboxEntry readEntry(OutboxEntry entry) throws IOException {
    JsonNode members = sendRequest("GET", entry.post(), entry);
    return convertEntry(members, entry.post(), getOtherPostsInDoubt(entry));
  }

  /**
   * Cancels a waiting entry, or dismisses a refused one. Throws an {@link ApiException} with status
   * 409 if the entry can have been saved. The status stays {@code UNKNOWN} unless every post in
   * doubt cancels its copy too.
   */
  public OutboxEntry cancelEntry(OutboxEntry entry) throws IOException {
    JsonNode members = sendRequest("DELETE", entry.post(), entry);
    Set<URI> postsInDoubt = getOtherPostsInDoubt(entry);
    postsInDoubt.removeIf(post -> cancelCopy(post, entry));
    return convertEntry(members, entry.post(), postsInDoubt);
  }

  /** A post that lacks the copy can still receive it, or can have saved it. */
  private boolean cancelCopy(URI post, OutboxEntry entry) {
    try {
      sendRequest("DELETE", post, entry);
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  private JsonNode sendRequest(String method, URI post, OutboxEntry entry) throws IOException {
    Call call =
        new Call(method, getPath(entry.trackId()), Map.of(), new byte[0], Call.DEFAULT_TIMEOUT);
    return Json.MAPPER.readTree(connector.readResponse(post, call).body());
  }

  private static Set<URI> getOtherPostsInDoubt(OutboxEntry entry) {
    Set<URI> posts = new LinkedHashSet<>(entry.postsInDoubt());
    posts.remove(entry.post());
    return posts;
  }

  private static String getPath(String trackId) {
    return PATH + "/" + PostConnector.encodeComponent(trackId);
  }

  private static OutboxEntry convertEntry(JsonNode members, URI post, Set<URI> postsInDoubt)
      throws IOException {
    ObjectNode entry = ((ObjectNode) members).put("post", post.toString());
    entry.set("posts_in_doubt", Json.MAPPER.valueToTree(postsInDoubt));
    if (!postsInDoubt.isEmpty() && UNSAVED_STATUSES.contains(entry.path("status").asText())) {
      entry.put("status", Status.UNKNOWN.name());
    }
    return Json.MAPPER.treeToValue(entry, OutboxEntry.class);
  }
}
