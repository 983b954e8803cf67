package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.archive.ArchiveSettings;
import org.trackpicture.server.archive.TrackArchive;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.duplicates.DuplicateMonitor;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContactRecorder;
import org.trackpicture.server.outbox.LocalRemovals;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.SpareHeap;
import org.trackpicture.server.transport.PeerDirectory;
import org.trackpicture.server.transport.PeerProfile;

/** A real server on loopback over a fake post. Every JSON response is checked against OpenAPI. */
@Timeout(60)
abstract class ApiFixture {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final int MAX_CONNECTIONS = 8;

  @TempDir Path directory;
  final FakePost post = new FakePost();
  AccessControl accessControl;
  ApiServer server;
  final SpareHeap spareHeap = new SpareHeap(1L << 30, () -> Integer.MAX_VALUE);
  DuplicateMonitor duplicates;
  Outbox outbox;
  RetryQueue retries;
  Map<String, PeerDirectory.Entry> peerEntriesByName = Map.of();
  TrackArchive archive;

  /** A token is "secret-" and a role's name. */
  String token = "secret-administrator";

  record Response(
      int status, java.net.http.HttpHeaders headers, String text, List<JsonNode> lines) {
    JsonNode getJson() {
      return lines.get(0);
    }
  }

  /** An open stream. Status messages are checked and skipped. */
  record MessageStream(InputStream input, BufferedReader reader) implements AutoCloseable {
    /** Returns null at the end of the stream. */
    JsonNode readMessage() throws IOException {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        JsonNode message =
            parseChecked(
                line, OpenApiChecker.findSchema("GET", "/v1/stream", 200, MediaTypes.NDJSON));
        if (!message.get("type").asText().equals("status")) {
          return message;
        }
      }
      return null;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }

  int getMaxRequestsPerSecond() {
    return ApiSettings.DEFAULT_MAX_REQUESTS_PER_SECOND;
  }

  /** Returns null for plain HTTP. */
  ApiSettings.Tls createTlsSettings() throws IOException {
    return null;
  }

  @BeforeEach
  void startServer() throws IOException {
    accessControl =
        new AccessControl(
            text ->
                Arrays.stream(Role.values())
                    .filter(role -> text.equals("secret-" + role.getPublicName()))
                    .map(role -> new Credential(role.getPublicName() + "-1", role))
                    .findFirst()
                    .orElse(null),
            new AuditLog(directory.resolve("audit.log")));
    Path baseMap = Files.writeString(directory.resolve("map.pmtiles"), "0123456789");
    post.fanOut.startThread(post);
    startApi(baseMap);
  }

  /** Replaces the server and its outbox, which then knows only what was on its disk. */
  void restartServer() throws IOException {
    server.close();
    outbox.close();
    retries.close();
    archive.close();
    startApi(directory.resolve("map.pmtiles"));
  }

  private void startApi(Path baseMap) throws IOException {
    PostHandle recorder = new LocalContactRecorder(post, post.fanOut.getLocalContacts());
    retries =
        new RetryQueue(
            directory,
            FakePost.SETTINGS,
            recorder,
            post.fanOut.getLocalContacts(),
            accessControl::isRevoked);
    outbox =
        new Outbox(
            directory.resolve(Outbox.FILE_NAME),
            directory.resolve("kestrel.cancelled"),
            FakePost.SETTINGS,
            recorder,
            post.fanOut.getLocalContacts(),
            retries,
            accessControl);
    archive =
        new TrackArchive(
            directory.resolve(TrackArchive.DIRECTORY_NAME),
            new ArchiveSettings(86_400_000, 1 << 30, 0),
            FakePost.SETTINGS.precision());
    archive.startThread();
    post.fanOut.setRecorder(archive.getRecorder());
    duplicates =
        new DuplicateMonitor(FakePost.SETTINGS.precision(), false, post, post.fanOut, spareHeap);
    server =
        ApiServer.startServer(
            new ApiSettings(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                createTlsSettings(),
                List.of(),
                new PeerDirectory(
                    0,
                    PeerProfile.createLocal("test", HostPort.parse("kestrel.example:8443"), true),
                    post.getStatus().roster(),
                    new PeerDirectory.Bundled(
                        Map.of(),
                        Map.of(
                            "osprey",
                            "https://osprey.example:8443",
                            "merlin",
                            "https://merlin.example:8443")),
                    peerEntriesByName),
                baseMap,
                MAX_CONNECTIONS,
                getMaxRequestsPerSecond(),
                null),
            FakePost.SETTINGS,
            new LocalRemovals(recorder, post.fanOut.getLocalContacts(), outbox, retries),
            post.fanOut,
            outbox,
            retries,
            archive,
            duplicates,
            spareHeap,
            accessControl);
  }

  @AfterEach
  void closeServer() throws IOException {
    post.resumeEventLoops();
    server.close();
    outbox.close();
    retries.close();
    archive.close();
    post.close();
    accessControl.getAuditLog().close();
  }

  static String formatReport(String trackId, long ageMillis, double longitude) {
    return "{\"track_id\":\""
        + trackId
        + "\",\"observed_at\":"
        + (FakePost.NOW_MILLIS - ageMillis)
        + ",\"lat\":54.3,\"lon\":"
        + longitude
        + ",\"domain\":\"air\"}\n";
  }

  static String formatReport(String trackId, long ageMillis, double longitude, String members) {
    return formatReport(trackId, ageMillis, longitude).replace("}", "," + members + "}");
  }

  Response submitReports(String lines) throws Exception {
    return sendRequest("POST", "/v1/reports", lines, "Content-Type", MediaTypes.NDJSON);
  }

  Response sendGet(String path, String... headers) throws Exception {
    return sendRequest("GET", path, "", headers);
  }

  Response sendRequest(String method, String path, String body, String... headers)
      throws Exception {
    HttpResponse<String> response =
        HTTP.send(buildRequest(method, path, body, headers), HttpResponse.BodyHandlers.ofString());
    String mediaType = response.headers().firstValue("Content-Type").orElse("");
    List<JsonNode> lines = new ArrayList<>();
    if (mediaType.contains("json") && !response.body().isEmpty()) {
      for (String line :
          mediaType.equals(MediaTypes.NDJSON)
              ? response.body().lines().toList()
              : List.of(response.body())) {
        lines.add(
            parseChecked(
                line, OpenApiChecker.findSchema(method, path, response.statusCode(), mediaType)));
      }
    }
    return new Response(response.statusCode(), response.headers(), response.body(), lines);
  }

  MessageStream openStream(String query, String... headers) throws Exception {
    HttpResponse<InputStream> response =
        HTTP.send(
            buildRequest("GET", "/v1/stream" + query, "", headers),
            HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    return new MessageStream(
        response.body(),
        new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8)));
  }

  Socket openSocket() throws IOException {
    Socket socket =
        new Socket(server.getLocalAddress().getAddress(), server.getLocalAddress().getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  /** Sends {@code request} verbatim and returns everything until the server closes. */
  String sendRaw(String request) throws IOException {
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  URI createUri(String scheme, String path) {
    return URI.create(scheme + "://127.0.0.1:" + server.getLocalAddress().getPort() + path);
  }

  private HttpRequest buildRequest(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(createUri("http", path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token);
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }

  private static JsonNode parseChecked(String text, JsonNode schema) throws IOException {
    JsonNode value = MAPPER.readTree(text);
    assertThat(OpenApiChecker.findErrors(value, schema)).isEmpty();
    return value;
  }
}
