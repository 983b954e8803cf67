package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.metrics.AlarmMonitor;
import picocli.CommandLine.Option;

/** The options with which a command finds a cluster and authenticates. */
final class ConnectionOptions {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      defaultValue = "${env:TRACKPICTURE_CLUSTER}",
      description =
          "A directory written by init, lab up or demo. It supplies the URLs, the CA and the administrator's token. Default: $TRACKPICTURE_CLUSTER.")
  private @Nullable Path clusterPath;

  @Option(names = "--post", paramLabel = "NAME", description = "Use only this post of --cluster.")
  private @Nullable String postName;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:TRACKPICTURE_URL}",
      description = "A post's base URL. Repeat it to allow failover. Default: $TRACKPICTURE_URL.")
  private @Nullable List<URI> urls;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "The bearer token. Other users can see it in the process list. Default: $TRACKPICTURE_TOKEN.")
  private @Nullable String token;

  @Option(names = "--token-file", paramLabel = "FILE", description = "A file that holds the token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's ca.pem, for HTTPS.")
  private @Nullable Path caFile;

  private final List<String> distrustedNames = new ArrayList<>();

  /** What {@code --cluster} supplies. */
  private record Defaults(
      Map<String, String> urlsByPostName, @Nullable String token, @Nullable Path caFile) {}

  /** A client's settings, and the URLs that it may use. */
  private record Connection(
      TrackPictureClient.Builder builder, List<URI> urls, Map<String, String> urlsByPostName) {}

  /** Keeps every later client from sending the token to the post {@code name}. */
  void distrustPost(String name) {
    distrustedNames.add(name);
  }

  /** Selects the post {@code name} of {@code --cluster}, unless an option has selected one. */
  void setDefaultPost(String name) {
    if (postName == null && (urls == null || urls.isEmpty())) {
      postName = name;
    }
  }

  TrackPictureClient createClient() throws IOException {
    Connection connection = resolveConnection();
    return connection.builder().urls(connection.urls()).build();
  }

  /**
   * Returns a client at the first post that has caught up and reaches a quorum. The roster and the
   * picture of any other post can be old.
   */
  TrackPictureClient createCurrentClient() throws IOException {
    return createClientAt(ConnectionOptions::findConnectionProblem);
  }

  /** Like {@link #createCurrentClient}, but prefers a fast post whose picture does not lag. */
  TrackPictureClient createPictureClient() throws IOException {
    return createClientAt(
        ConnectionOptions::findConnectionProblem,
        status ->
            status.path("lag_ms").asLong() <= AlarmMonitor.MAX_LAG_MILLIS
                && status
                    .path("posts")
                    .valueStream()
                    .noneMatch(
                        post ->
                            post.path("self").asBoolean()
                                && post.path("link_class").asText().equals("radio")));
  }

  /**
   * Returns a client at the first connected post with a working disk, or else at the first that
   * answers.
   */
  TrackPictureClient createAdminClient() throws IOException {
    return createClientAt(status -> null);
  }

  private static @Nullable String findConnectionProblem(JsonNode status) {
    return status.path("connected").asBoolean()
        ? null
        : "is " + status.path("state").asText() + ", so it is not current";
  }

  /**
   * Like {@link #createAdminClient}, among the posts for which {@code findProblem} returns null.
   */
  TrackPictureClient createClientAt(Function<JsonNode, @Nullable String> findProblem)
      throws IOException {
    return createClientAt(
        findProblem,
        status ->
            findConnectionProblem(status) == null
                && status
                    .path("alarms")
                    .valueStream()
                    .noneMatch(alarm -> alarm.path("alarm").asText().equals("storage_stalled")));
  }

  TrackPictureClient createClientAt(
      Function<JsonNode, @Nullable String> findProblem, Predicate<JsonNode> isPreferred)
      throws IOException {
    TrackPictureClient firstUsableClient = null;
    Connection connection = resolveConnection();
    Set<String> problems = new LinkedHashSet<>();
    try {
      List<URI> remaining = connection.urls();
      while (!remaining.isEmpty()) {
        TrackPictureClient client = connection.builder().urls(remaining).build();
        JsonNode status = client.getStatus();
        String problem = findProblem.apply(status);
        String name = status.path("post").asText();
        if (problem != null) {
          problems.add(name + " " + problem);
        } else if (isPreferred.test(status)) {
          return client;
        } else if (firstUsableClient == null) {
          firstUsableClient = client;
        }
        // The posts before the one that answered have failed.
        int index =
            remaining.indexOf(URI.create(connection.urlsByPostName().getOrDefault(name, "")));
        remaining = remaining.subList(Math.max(index, 0) + 1, remaining.size());
      }
    } catch (IOException exception) {
      if (problems.isEmpty() && firstUsableClient == null) {
        throw exception;
      }
      problems.add(ErrorMessages.describeError(exception));
    }
    if (firstUsableClient != null) {
      return firstUsableClient;
    }
    throw new IOException(String.join("; ", problems));
  }

  private Connection resolveConnection() throws IOException {
    Defaults defaults =
        clusterPath == null ? new Defaults(Map.of(), null, null) : readDefaults(clusterPath);
    Path selectedCaFile = caFile != null ? caFile : defaults.caFile();
    Map<String, String> urlsByPostName = new LinkedHashMap<>(defaults.urlsByPostName());
    List<String> revokedNames = new ArrayList<>(distrustedNames);
    // The directory of init and every bundle have the roster beside the CA.
    if (selectedCaFile != null
        && Files.exists(selectedCaFile.resolveSibling(ClusterFile.FILE_NAME))) {
      ClusterFile cluster =
          ClusterFile.loadFile(selectedCaFile.resolveSibling(ClusterFile.FILE_NAME));
      cluster.urlsByPostName().forEach(urlsByPostName::putIfAbsent);
      cluster.roster().posts().stream()
          .filter(RosterPost::retired)
          .map(RosterPost::name)
          .forEach(revokedNames::add);
    }
    boolean hasExplicitPosts = postName != null || (urls != null && !urls.isEmpty());
    List<URI> selectedUrls = selectUrls(clusterPath == null ? Map.of() : urlsByPostName);
    TrackPictureClient.Builder builder =
        TrackPictureClient.builder()
            .urlsByPostName(
                urlsByPostName.entrySet().stream()
                    .collect(
                        Collectors.toMap(Map.Entry::getKey, entry -> URI.create(entry.getValue()))))
            .revokedPosts(revokedNames)
            .discoverPosts(!hasExplicitPosts)
            .token(selectToken(defaults))
            .caFile(selectedCaFile);
    if (selectedCaFile != null) {
      new RestoredRosterCheck(selectedCaFile, hasExplicitPosts ? selectedUrls : List.of())
          .excludeRevokedPosts(builder.urls(selectedUrls), revokedNames);
    }
    return new Connection(builder, selectedUrls, urlsByPostName);
  }

  /** Returns {@code --cluster} if {@code init} wrote it, and otherwise null. */
  @Nullable Path findAuthorityDirectory() {
    return clusterPath != null && Files.isDirectory(clusterPath.resolve("authority"))
        ? clusterPath
        : null;
  }

  private List<URI> selectUrls(Map<String, String> urlsByPostName) {
    if (postName != null) {
      String url = urlsByPostName.get(postName);
      if (url == null) {
        throw new ConfigException(
            "--post "
                + postName
                + " is not one of the posts of --cluster: "
                + urlsByPostName.keySet());
      }
      return List.of(URI.create(url));
    }
    if (urls != null && !urls.isEmpty()) {
      return urls;
    }
    if (urlsByPostName.isEmpty()) {
      throw new ConfigException("no post to connect to: give --cluster DIR or --url URL");
    }
    List<URI> allUrls = urlsByPostName.values().stream().map(URI::create).toList();
    // Earlier releases accepted hosts that no URL can have. The client names one if all are such.
    List<URI> validUrls = allUrls.stream().filter(url -> url.getHost() != null).toList();
    return validUrls.isEmpty() ? allUrls : validUrls;
  }

  private String selectToken(Defaults defaults) throws IOException {
    if (tokenFile != null) {
      return Files.readString(tokenFile).strip();
    }
    return Stream.of(token, System.getenv("TRACKPICTURE_TOKEN"), defaults.token())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "no token: give --token-file or --token, or set TRACKPICTURE_TOKEN"));
  }

  private static Defaults readDefaults(Path path) throws IOException {
    Path descriptorFile =
        Files.isDirectory(path) ? path.resolve(ClusterDescriptor.FILE_NAME) : path;
    if (Files.isRegularFile(descriptorFile)) {
      return readLabDescriptor(descriptorFile);
    }
    if (!Files.exists(path.resolve(ClusterFile.FILE_NAME))) {
      throw new ConfigException(
          "--cluster "
              + path
              + " has neither "
              + ClusterFile.FILE_NAME
              + " nor "
              + ClusterDescriptor.FILE_NAME);
    }
    ClusterFile cluster = ClusterFile.loadFile(path.resolve(ClusterFile.FILE_NAME));
    Path administratorTokenFile = Authority.getClientFile(path, Authority.ADMINISTRATOR, "token");
    return new Defaults(
        cluster.urlsByPostName(),
        Files.exists(administratorTokenFile)
            ? Files.readString(administratorTokenFile).strip()
            : null,
        path.resolve(Authority.CA_FILE_NAME));
  }

  private static Defaults readLabDescriptor(Path file) throws IOException {
    ClusterDescriptor descriptor = LabJson.readFile(file, ClusterDescriptor.class);
    Map<String, String> urlsByPostName = new LinkedHashMap<>();
    descriptor.posts().forEach(post -> urlsByPostName.put(post.name(), post.url()));
    String caPath = descriptor.caFile();
    return new Defaults(
        urlsByPostName, descriptor.token(), caPath == null ? null : Path.of(caPath));
  }
}
