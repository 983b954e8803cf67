package org.trackpicture.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A live picture that a thread of its own keeps current. After a gap, silence or a lost connection
 * it keeps its tracks and continues at the next post.
 */
public final class TrackStream implements AutoCloseable {
  /** A post sends a status message every second. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(4);

  /** After this many statuses of a recovering post, the stream tries the other posts again. */
  private static final int MAX_STORED_STATUS_COUNT = 6;

  private static final long MIN_RETRY_DELAY_MILLIS = 50;
  private static final long MAX_RETRY_DELAY_MILLIS = 2_000;

  private final PostConnector connector;
  private final Call call;
  private final PictureObserver observer;
  private final ClientPicture picture;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Thread thread = new Thread(this::run, "track-stream");
  private final Set<URI> skippedUrls = new HashSet<>();
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

  TrackStream(
      PostConnector connector, String target, ClientPicture picture, PictureObserver observer) {
    this.connector = connector;
    this.call = Call.createGet(target, SILENCE_TIMEOUT);
    this.observer = observer;
    this.picture = picture;
  }

  /** Returns a live, unmodifiable view of the tracks by id. Any thread may read it. */
  public Map<String, Track> getTracks() {
    return picture.getTracks();
  }

  /**
   * Waits until the stream is closed.
   *
   * @throws IOException if it ended by itself: a post refused the token or the filter, every post
   *     is revoked, or the observer threw an exception
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      completion.get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause
          ? cause
          : new IOException("the stream's observer failed", exception.getCause());
    }
  }

  @Override
  public void close() {
    completion.complete(null);
    thread.interrupt();
  }

  void startReader() {
    thread.setDaemon(true);
    thread.start();
  }

  private void run() {
    try {
      while (!completion.isDone()) {
        URI url = connector.getCurrentUrl();
        try {
          readMessages(url);
        } catch (IOException failure) {
          if (PostConnector.isPermanent(failure)
              || connector.areAllPostsRevoked()
              || completion.isDone()) {
            throw failure;
          }
          observer.onDisconnected(url, failure);
          connector.leavePost(url);
          PostConnector.sleepMillis(retryDelayMillis);
          retryDelayMillis =
              Math.min(MAX_RETRY_DELAY_MILLIS, retryDelayMillis + retryDelayMillis / 2);
        }
      }
    } catch (IOException | RuntimeException | Error failure) {
      completion.completeExceptionally(failure);
    }
  }

  private void readMessages(URI url) throws IOException {
    Response<InputStream> response = connector.openStream(url, call);
    try (InputStream body = response.body();
        JsonParser parser = Json.MAPPER.createParser(body)) {
      leaveStoredPicture(response.head());
      skippedUrls.clear();
      picture.startConnection();
      long statusCount = 0;
      while (!completion.isDone() && parser.nextToken() != null) {
        JsonNode message = parser.readValueAsTree();
        if (message.path("type").asText().equals("status")) {
          connector.applyStreamStatus(url, message);
          retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
          if (++statusCount > MAX_STORED_STATUS_COUNT) {
            leaveStoredPicture(response.head());
          }
        }
        picture.applyMessage(message, url);
      }
    }
    throw new IOException(url + " ended the stream");
  }

  /** Throws if {@code head} is that of a stored picture and another post is to be tried. */
  private void leaveStoredPicture(Response.Head head) throws IOException {
    if (connector.skipStoredPicture(head, skippedUrls)) {
      throw new IOException("the post has not caught up since it started");
    }
  }
}
