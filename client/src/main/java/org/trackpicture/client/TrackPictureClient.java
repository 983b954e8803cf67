package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of a cluster's HTTP API. It uses the first of its posts until that one
 * fails, then the next. Methods block, and throw {@link ApiException} if a post answers an error.
 */
public final class TrackPictureClient {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(20);
  private static final String MERGE_PATH = "/v1/merges/";
  private static final String TRACK_PATH = "/v1/tracks/";
  private static final String JSON_TYPE = "application/json";

  private final PostDirectory directory;
  private final HttpTransport transport;
  private final PostConnector connector;
  private final RetryingSubmitter submitter;
  private final int maxAttemptCount;
  private final boolean allowStale;
  private final DecisionClock decisionClock = new DecisionClock();
  private final ReadHistory readHistory = new ReadHistory();

  /** Collects a client's settings. URLs and a token are required. */
  public static final class Builder {
    private List<URI> urls = List.of();
    private String token = "";
    private @Nullable Path caFile;
    private int maxAttempts = 4;
    private Map<String, URI> urlsByPostName = Map.of();
    private Set<String> revokedPosts = Set.of();
    private boolean discoverPosts;
    private boolean allowStale;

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

    /**
     * Trusts only the PEM certificates in {@code caFile}; null means the JDK's trust store. The
     * client keeps the names of revoked posts beside it, in a file with the added suffix {@code
     * .revoked}.
     */
    public Builder caFile(@Nullable Path caFile) {
      this.caFile = caFile;
      return this;
    }

    /** Sets how often a request is sent while its result is unknown. The default is 4. */
    public Builder maxAttempts(int maxAttempts) {
      this.maxAttempts = maxAttempts;
      return this;
    }

    /** States which post has which URL, which the client otherwise learns from the first post. */
    public Builder urlsByPostName(Map<String, URI> urlsByPostName) {
      this.urlsByPostName = Map.copyOf(urlsByPostName);
      return this;
    }

    /** Names posts that are already known to be revoked. The client sends them no token. */
    public Builder revokedPosts(Collection<String> postNames) {
      this.revokedPosts = Set.copyOf(postNames);
      return this;
    }

    /** Sets whether the client may also move to posts of the roster that {@link #urls} omits. */
    public Builder discoverPosts(boolean discoverPosts) {
      this.discoverPosts = discoverPosts;
      return this;
    }

    /**
     * Sets whether a read or a stream takes a recovering post's stored picture even if that can be
     * older than what the post showed before. The client still prefers every other post, and keeps
     * the later states that it has seen.
     */
    public Builder allowStale(boolean allowStale) {
      this.allowStale = allowStale;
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
      List<X509Certificate> caCertificates = List.of();
      RevocationFile revocationFile = null;
      if (caFile != null) {
        caCertificates = PostTrustManager.readCertificates(caFile);
        revocationFile = new RevocationFile(caFile, caCertificates);
      }
      PostDirectory directory =
          new PostDirectory(urls, urlsByPostName, revokedPosts, discoverPosts, revocationFile);
      return new TrackPictureClient(
          directory, new HttpTransport(directory, caCertificates, token), maxAttempts, allowStale);
    }
  }

  private TrackPictureClient(
      PostDirectory directory, HttpTransport transport, int maxAttemptCount, boolean allowStale) {
    this.allowStale = allowStale;
    this.maxAttemptCount = maxAttemptCount;
    this.directory = directory;
    this.transport = transport;
    connector = new PostConnector(directory, transport, decisionClock);
    submitter = new RetryingSubmitter(connector, maxAttemptCount);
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
              Call.DEFAULT_TIMEOUT);
        });
  }

  /** Sets the sensor's label of an existing track without changing the position's age. */
  public SubmitResult nameTrack(String trackId, String label) throws IOException {
    // Its time makes a name idempotent, so it spares the owner a key.
    return submitDatedRequest(
        "PUT",
        "/v1/names/",
        trackId,
        Map.of(),
        Json.MAPPER.writeValueAsBytes(Map.of("label", label)));
  }

  /** Submits a name that a sensor stated at {@code timeMillis}. A later label supersedes it. */
  public SubmitResult nameTrack(String trackId, String label, long timeMillis) throws IOException {
    return submitOperation(
        "PUT",
        "/v1/names/",
        trackId,
        Map.of(DecisionClock.DECIDED_AT_HEADER, Long.toString(Math.max(0, timeMillis))),
        Json.MAPPER.writeValueAsBytes(Map.of("label", label)));
  }

  /**
   * Submits a sensor's deletion of a track at {@code timeMillis}. It marks the track stale, or
   * {@code drops} it, which needs the operator role. A later position supersedes it.
   */
  public SubmitResult withdrawTrack(String trackId, long timeMillis, boolean drops)
      throws IOException {
    SubmitResult result =
        submitOperation(
            "PUT",
            "/v1/withdrawals/",
            trackId,
            Map.of(),
            Json.MAPPER.writeValueAsBytes(
                Json.MAPPER.createObjectNode().put("withdrawn_at", timeMillis).put("drop", drops)));
    return drops ? readHistory.recordDrop(trackId, result) : result;
  }

  /**
   * Submits a sensor's cancellation at {@code timeMillis}, which never marks the track stale.
   *
   * @param kind {@code emergency}, {@code evacuation} or {@code breach}; null means the kinds that
   *     this credential has raised, or all if it has raised none
   */
  public SubmitResult cancelAlert(String trackId, long timeMillis, @Nullable String kind)
      throws IOException {
    return submitOperation(
        "PUT",
        "/v1/withdrawals/",
        trackId,
        Map.of(),
        Json.MAPPER.writeValueAsBytes(
            Json.MAPPER
                .createObjectNode()
                .put("withdrawn_at", timeMillis)
                .put("cancel", kind == null ? "any" : kind)));
  }

  /** Enters or moves a track by hand. */
  public SubmitResult enterTrack(Report report) throws IOException {
    return submitDecision("PUT", report.trackId(), Json.encodeManualEntry(report));
  }

  /** Returns the access to manual entries that wait at a post until it can save them. */
  public Outbox getOutbox() {
    return new Outbox(connector, decisionClock, maxAttemptCount);
  }

  /** Returns the access to past versions and pictures. */
  public TrackHistory getHistory() {
    return new TrackHistory(connector);
  }

  /** Sets the operator's affiliation of a track, or clears it if {@code affiliation} is null. */
  public SubmitResult amendAffiliation(String trackId, @Nullable String affiliation)
      throws IOException {
    return amendField(trackId, "affiliation", affiliation);
  }

  /** Sets the operator's label of a track, or clears it if {@code label} is null. */
  public SubmitResult amendLabel(String trackId, @Nullable String label) throws IOException {
    return amendField(trackId, "label", label);
  }

  public SubmitResult dropTrack(String trackId) throws IOException {
    return readHistory.recordDrop(trackId, submitDecision("DELETE", trackId, new byte[0]));
  }

  /** Merges two tracks. The greater id becomes an alias of the smaller. */
  public SubmitResult mergeTracks(String trackId, String otherId) throws IOException {
    // The alias's id orders this client's decisions about the merge.
    boolean isAlias = trackId.compareTo(otherId) > 0;
    byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("with", isAlias ? otherId : trackId));
    return submitDecision("PUT", MERGE_PATH, isAlias ? trackId : otherId, body);
  }

  /** Makes {@code aliasId} a track of its own again, which no automatic merge takes. */
  public SubmitResult separateTrack(String aliasId) throws IOException {
    return submitDecision("DELETE", MERGE_PATH, aliasId, new byte[0]);
  }

  /** Returns the matching tracks, and how current the answering post's picture is. */
  public PictureSnapshot readPicture(Filter filter) throws IOException {
    Response<byte[]> response = sendGet(addStaleParameter("/v1/tracks" + filter.toQuery()));
    return readHistory.mergePicture(filter, parseTracks(response), response.head());
  }

  /** As {@link #readPicture}, with the track {@code trackId} or with no track. */
  public PictureSnapshot readTrack(String trackId) throws IOException {
    try {
      Response<byte[]> response =
          sendGet(addStaleParameter(TRACK_PATH + PostConnector.encodeComponent(trackId)));
      return readHistory.mergeTrack(trackId, parseTracks(response), response.head());
    } catch (ApiException exception) {
      if (exception.getStatusCode() == 404) {
        return readHistory.mergeTrack(trackId, List.of(), exception.getHead());
      }
      throw exception;
    }
  }

  /** Returns the tracks of {@link #readPicture}, which also states whether the post is cut off. */
  public List<Track> getTracks(Filter filter) throws IOException {
    return readPicture(filter).tracks();
  }

  /** Returns the track of {@link #readTrack}, which also states whether the post is cut off. */
  public Optional<Track> findTrack(String trackId) throws IOException {
    return readTrack(trackId).tracks().stream().findFirst();
  }

  /** Starts a stream and returns at once. The caller must close it. */
  public TrackStream openStream(Filter filter, PictureObserver observer) {
    TrackStream stream =
        new TrackStream(
            connector,
            addStaleParameter("/v1/stream" + filter.toQuery()),
            new ClientPicture(observer, decisionClock, readHistory, filter),
            observer);
    stream.startReader();
    return stream;
  }

  /** Returns the document of {@code GET /v1/status}. */
  public JsonNode getStatus() throws IOException {
    return connector.readStatus();
  }

  /**
   * Asks all of {@code urls} concurrently, without the token, for the names of the revoked posts.
   * The result omits posts that do not answer. The client does not act on the answers, because a
   * captured post can give a false one.
   */
  public Map<URI, List<String>> queryRevokedPosts(Collection<URI> urls) {
    return transport.queryRevokedPosts(urls);
  }

  /** Returns those of {@code urls} whose post states that it is connected. No token is sent. */
  public List<URI> queryConnectedPosts(Collection<URI> urls) {
    return transport.queryConnectedPosts(urls);
  }

  /** Returns the document of {@code GET /v1/admin/roster}. */
  public JsonNode getRoster() throws IOException {
    return Json.MAPPER.readTree(sendGet(Call.ADMIN_PATH + "roster").body());
  }

  /**
   * Posts {@code body} to {@code /v1/admin/NAME} and returns the cluster's description of the
   * outcome. A command that may have reached a post is never sent again, and the revocation of a
   * post is never sent to that post.
   */
  public String executeAdminCommand(String name, Map<String, ?> body) throws IOException {
    return sendAdminRequest(name, body).path("detail").asText();
  }

  /** As {@link #executeAdminCommand}, but returns the whole answer. */
  public JsonNode sendAdminRequest(String name, Map<String, ?> body) throws IOException {
    Optional<String> postName = Optional.ofNullable(body.get("post")).map(Object::toString);
    if (name.equals("revoke")) {
      postName.ifPresent(directory::distrustPost);
    }
    Call call =
        new Call(
            "POST",
            Call.ADMIN_PATH + PostConnector.encodeComponent(name),
            Map.of("Content-Type", JSON_TYPE),
            Json.MAPPER.writeValueAsBytes(body),
            ADMIN_TIMEOUT);
    JsonNode answer = Json.MAPPER.readTree(connector.sendWithFailover(call).body());
    if (name.equals("revoke") || name.equals("retire-post")) {
      postName.ifPresent(directory::recordRevocation);
    }
    return answer;
  }

  private String addStaleParameter(String target) {
    return allowStale ? target + (target.contains("?") ? "&" : "?") + "allow_stale=true" : target;
  }

  private Response<byte[]> sendGet(String path) throws IOException {
    return connector.sendWithFailover(Call.createGet(path, Call.DEFAULT_TIMEOUT));
  }

  private List<Track> parseTracks(Response<byte[]> response) throws IOException {
    try (MappingIterator<Track> lines =
        Json.MAPPER.readerFor(Track.class).readValues(response.body())) {
      List<Track> tracks = lines.readAll();
      tracks.forEach(decisionClock::recordTrack);
      return tracks;
    }
  }

  private SubmitResult amendField(String trackId, String field, @Nullable String value)
      throws IOException {
    return submitDecision(
        "PATCH",
        trackId,
        Json.MAPPER.writeValueAsBytes(Json.MAPPER.createObjectNode().put(field, value)));
  }

  private SubmitResult submitDecision(String method, String trackId, byte[] body)
      throws IOException {
    return submitDecision(method, TRACK_PATH, trackId, body);
  }

  private SubmitResult submitDecision(String method, String pathPrefix, String trackId, byte[] body)
      throws IOException {
    return submitDatedRequest(
        method, pathPrefix, trackId, Map.of("Idempotency-Key", UUID.randomUUID().toString()), body);
  }

  private SubmitResult submitDatedRequest(
      String method,
      String pathPrefix,
      String trackId,
      Map<String, String> extraHeaders,
      byte[] body)
      throws IOException {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.putAll(connector.createDecisionHeaders(trackId));
    SubmitResult result = submitOperation(method, pathPrefix, trackId, headers, body);
    decisionClock.recordDecision(trackId, result.decidedAt());
    return result;
  }

  private SubmitResult submitOperation(
      String method,
      String pathPrefix,
      String trackId,
      Map<String, String> extraHeaders,
      byte[] body)
      throws IOException {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.put("Content-Type", JSON_TYPE);
    Call call =
        new Call(
            method,
            pathPrefix + PostConnector.encodeComponent(trackId),
            headers,
            body,
            Call.DEFAULT_TIMEOUT);
    return submitter.submitRequests(List.of(trackId), indexes -> call).get(0);
  }
}
