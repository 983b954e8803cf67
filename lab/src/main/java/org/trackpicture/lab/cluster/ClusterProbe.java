package org.trackpicture.lab.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;

/** Reads {@code /v1/status} from the posts of a cluster. Thread-safe. */
public final class ClusterProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(25);

  private final ClusterDescriptor cluster;
  private final HttpClient client;

  public ClusterProbe(ClusterDescriptor cluster) throws IOException {
    this.cluster = cluster;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(
                ((JdkSslContext) createTlsBuilder(cluster).sslProvider(SslProvider.JDK).build())
                    .context())
            .build();
  }

  /**
   * Returns a builder of clients that trust the cluster's CA, or the system's CAs if it names none.
   */
  public static SslContextBuilder createTlsBuilder(ClusterDescriptor cluster) {
    SslContextBuilder builder = SslContextBuilder.forClient();
    if (cluster.caFile() != null) {
      builder.trustManager(new File(cluster.caFile()));
    }
    return builder;
  }

  /** Completes with a missing node if the post does not answer with a status. */
  public CompletableFuture<JsonNode> fetchStatus(int postIndex) {
    return client
        .sendAsync(createRequest(postIndex, "/v1/status"), HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(ClusterProbe::parseStatus)
        .exceptionally(failure -> LabJson.MAPPER.missingNode());
  }

  /**
   * Completes with nothing if the post does not answer with a metric whose name has {@code name}.
   */
  public CompletableFuture<OptionalDouble> fetchMetric(int postIndex, String name) {
    return client
        .sendAsync(createRequest(postIndex, "/metrics"), HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                response
                    .body()
                    .lines()
                    .filter(line -> !line.startsWith("#") && line.contains(name))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .findFirst())
        .exceptionally(failure -> OptionalDouble.empty());
  }

  /** Completes with the status of the first result, or with an empty string if there is none. */
  public CompletableFuture<String> submitJson(
      int postIndex, String method, String path, JsonNode body) {
    HttpRequest request =
        HttpRequest.newBuilder(createRequest(postIndex, path), (name, value) -> true)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body.toString()))
            .timeout(COMMAND_TIMEOUT)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(response -> parseStatus(response).findPath("status").asText())
        .exceptionally(failure -> "");
  }

  private HttpRequest createRequest(int postIndex, String path) {
    return HttpRequest.newBuilder(URI.create(cluster.posts().get(postIndex).url() + path))
        .header("Authorization", "Bearer " + cluster.token())
        .timeout(TIMEOUT)
        .build();
  }

  /** Sends an administrator's command to the first post. Returns the failure, if it has one. */
  Optional<String> executeAdminCommand(String name) {
    return executeAdminCommand(name, "{}");
  }

  Optional<String> executeAdminCommand(String name, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.posts().get(0).url() + "/v1/admin/" + name))
            .header("Authorization", "Bearer " + cluster.token())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .timeout(COMMAND_TIMEOUT)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response -> Optional.of(response.body()).filter(answer -> response.statusCode() != 200))
        .exceptionally(failure -> Optional.of(failure.toString()))
        .join();
  }

  /** Returns whether the post is connected, and serves every shard from a live pair. */
  public static boolean isReady(JsonNode status) {
    return status.path("state").asText().equals("connected")
        && status
            .path("shards")
            .valueStream()
            .allMatch(
                shard ->
                    shard.path("owner_alive").asBoolean()
                        && shard.path("standby_alive").asBoolean()
                        && !shard.path("withheld").asBoolean());
  }

  private static JsonNode parseStatus(HttpResponse<byte[]> response) {
    try {
      return response.statusCode() == 200
          ? LabJson.MAPPER.readTree(response.body())
          : LabJson.MAPPER.missingNode();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
