package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.PostConnector.Call;

/**
 * A thread-safe client of a cluster's HTTP API. It uses the first of its posts until that one
 * fails, then the next. Methods block, and throw {@link ApiException} if a post answers an error.
 */
public final class TrackPictureClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** A post answers every submission within 5 s. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(20);
  private static final String TRACK_PATH = "/v1/tracks/";
  private static final String JSON_TYPE = "application/json";

  private final PostConnector connector;
  private final RetryingSubmitter submitter;

  /** Collects a client's settings. URLs and a token are required. */
  public static final class Builder {
    private List<URI> urls = List.of();
    private String token = "";
    private @Nullable Path caFile;
    private int maxAttempts = 4;

    private Builder() {}

    /** Sets the posts' base URLs, in order of preference. */
    public Builder urls(List<URI> urls) {
      this.urls = List.copyOf(urls);
      return this;
    }

    public Builder token(String token) {
      this.token = token.strip();
      return this;
    }

    /** Trusts only the PEM certificates in {@code caFile}; null means the JDK's trust store. */
    public Builder caFile(@Nullable Path caFile) {
      this.caFile = caFile;
      return this;
    }

    /** Sets how often a request is sent while its result is unknown. The default is 4. */
    public Builder maxAttempts(int maxAttempts) {
      this.maxAttempts = maxAttempts;
      return this;
    }

    public TrackPictureClient build() throws IOException {
      if (urls.isEmpty() || maxAttempts < 1) {
        throw new IllegalArgumentException(
            "urls "
                + urls
                + " must not be empty, and maxAttempts "
                + maxAttempts
                + " must be positive");
      }
      if (!token.matches("[!-~]+")) {
        throw new IllegalArgumentException(
            "the token is empty or has characters that are not printable ASCII");
      }
      for (URI url : urls) {
        if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
          throw new IllegalArgumentException(
              "url " + url + " is not http://HOST:PORT or https://HOST:PORT");
        }
      }
      HttpClient.Builder http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(CONNECT_TIMEOUT);
      if (caFile != null) {
        http.sslContext(createSslContext(caFile));
      }
      return new TrackPictureClient(new PostConnector(http.build(), urls, token), maxAttempts);
    }
  }

  private TrackPictureClient(PostConnector connector, int maxAttemptCount) {
    this.connector = connector;
    this.submitter = new RetryingSubmitter(connector, maxAttemptCount);
  }

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Returns one result per report, in order, and sends a report again while its result is unknown.
   * An exception means that no report had any effect.
   */
  public List<SubmitResult> submitReports(List<Report> reports) throws IOException {
    return submitter.submitRequests(
        reports.stream().map(Report::trackId).toList(),
        indexes -> {
          ByteArrayOutputStream body = new ByteArrayOutputStream();
          try (SequenceWriter writer =
              Json.MAPPER.writer().withRootValueSeparator("\n").writeValues(body)) {
            writer.writeAll(indexes.stream().map(reports::get).toList());
          }
          return new Call(
              "POST",
              "/v1/reports",
              Map.of("Content-Type", "application/x-ndjson"),
              body.toByteArray(),
              REQUEST_TIMEOUT);
        });
  }

  /** Sets the sensor's label of an existing track without changing the position's age. */
  public SubmitResult nameTrack(String trackId, String label) throws IOException {
    return submitOperation(
        "PUT", "/v1/names/", trackId, Json.MAPPER.writeValueAsBytes(Map.of("label", label)));
  }

  /** Sets the operator's affiliation of a track, or clears it if {@code affiliation} is null. */
  public SubmitResult amendAffiliation(String trackId, @Nullable String affiliation)
      throws IOException {
    return submitOperation(
        "PATCH",
        TRACK_PATH,
        trackId,
        Json.MAPPER.writeValueAsBytes(
            Json.MAPPER.createObjectNode().put("affiliation", affiliation)));
  }

  /** Sets the operator's label of a track, or clears it if {@code label} is null. */
  public SubmitResult amendLabel(String trackId, @Nullable String label) throws IOException {
    return submitOperation(
        "PATCH",
        TRACK_PATH,
        trackId,
        Json.MAPPER.writeValueAsBytes(Json.MAPPER.createObjectNode().put("label", label)));
  }

  public SubmitResult dropTrack(String trackId) throws IOException {
    return submitOperation("DELETE", TRACK_PATH, trackId, new byte[0]);
  }

  public List<Track> getTracks(Filter filter) throws IOException {
    try (MappingIterator<Track> tracks =
        Json.MAPPER.readerFor(Track.class).readValues(sendGet("/v1/tracks" + filter.toQuery()))) {
      return tracks.readAll();
    }
  }

  public Optional<Track> findTrack(String trackId) throws IOException {
    try {
      return Optional.of(
          Json.MAPPER.readValue(
              sendGet(TRACK_PATH + PostConnector.encodeComponent(trackId)), Track.class));
    } catch (ApiException exception) {
      if (exception.getStatusCode() == 404) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  /** Starts a stream and returns at once. The caller must close it. */
  public TrackStream openStream(Filter filter, PictureObserver observer) {
    TrackStream stream = new TrackStream(connector, filter, observer);
    stream.startReader();
    return stream;
  }

  /** Returns the document of {@code GET /v1/status}. */
  public JsonNode getStatus() throws IOException {
    return Json.MAPPER.readTree(sendGet("/v1/status"));
  }

  /** Returns the document of {@code GET /v1/admin/roster}. */
  public JsonNode getRoster() throws IOException {
    return Json.MAPPER.readTree(sendGet("/v1/admin/roster"));
  }

  /**
   * Posts {@code body} to {@code /v1/admin/NAME} and returns the cluster's description of the
   * outcome. A command that may have reached a post is never sent again.
   */
  public String executeAdminCommand(String name, Map<String, ?> body) throws IOException {
    Call call =
        new Call(
            "POST",
            "/v1/admin/" + PostConnector.encodeComponent(name),
            Map.of("Content-Type", JSON_TYPE),
            Json.MAPPER.writeValueAsBytes(body),
            ADMIN_TIMEOUT);
    return Json.MAPPER.readTree(connector.sendWithFailover(call, false)).path("detail").asText();
  }

  private byte[] sendGet(String path) throws IOException {
    return connector.sendWithFailover(Call.createGet(path, REQUEST_TIMEOUT), true);
  }

  private SubmitResult submitOperation(
      String method, String pathPrefix, String trackId, byte[] body) throws IOException {
    Call call =
        new Call(
            method,
            pathPrefix + PostConnector.encodeComponent(trackId),
            Map.of("Content-Type", JSON_TYPE, "Idempotency-Key", UUID.randomUUID().toString()),
            body,
            REQUEST_TIMEOUT);
    return submitter.submitRequests(List.of(trackId), indexes -> call).get(0);
  }

  private static SSLContext createSslContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          "CA file " + caFile + " holds no PEM certificate: " + exception.getMessage(), exception);
    }
  }
}
