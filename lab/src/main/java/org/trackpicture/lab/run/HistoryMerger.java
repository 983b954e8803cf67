package org.trackpicture.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.FileTrees;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.Polling;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryFiles;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.report.FederationMeter;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Scenario;

/**
 * Checks the histories of several agents together. A source is a directory or a {@link
 * HistoryServer}'s URL.
 */
public final class HistoryMerger {
  private static final int CLOCK_READING_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SERVER_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Pattern FAULT_LINE =
      Pattern.compile("([0-9]{1,15})(?:-([0-9]{1,15}))?\\s+(.+)");

  /**
   * A history, and the bounds of its machine's clock minus this machine's. Both are 0 for a
   * directory.
   */
  private record Source(Path directory, long minOffsetMillis, long maxOffsetMillis) {}

  private final Path outputDirectory;
  private final Duration serverTimeout;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(TIMEOUT)
          .build();

  /** {@code serverTimeout} bounds the wait for each URL that refuses connections. */
  public HistoryMerger(Path outputDirectory, Duration serverTimeout) {
    this.outputDirectory = outputDirectory;
    this.serverTimeout = serverTimeout;
  }

  /**
   * Writes {@code result.json} and {@code report.html}.
   *
   * @param faultsFile faults that were injected from outside, or null
   * @param minClockErrorMillis the clock error to state if the measured one is lower
   */
  public RunResult mergeHistories(
      List<String> locations, @Nullable Path faultsFile, int minClockErrorMillis)
      throws IOException {
    List<Source> sources = fetchSources(locations);
    RunResult result = new RunResult(analyzeSources(sources, faultsFile, minClockErrorMillis));
    result.writeFiles(outputDirectory);
    return result;
  }

  /**
   * Like {@link #mergeHistories}, for the agents of all clusters of {@code workloads}. A history's
   * seed identifies its cluster. Returns whether a promise was violated.
   */
  public boolean mergeFederation(
      FederatedWorkloads workloads,
      List<String> locations,
      @Nullable Path faultsFile,
      int minClockErrorMillis,
      Consumer<String> output)
      throws IOException {
    Map<Long, List<Source>> sourcesBySeed = new HashMap<>();
    for (Source source : fetchSources(locations)) {
      sourcesBySeed
          .computeIfAbsent(
              HistoryFiles.readHeader(source.directory()).run().seed(), seed -> new ArrayList<>())
          .add(source);
    }
    return new FederationMeter(workloads)
        .writeResults(
            cluster -> {
              Scenario scenario = workloads.getScenario(cluster);
              List<Source> sources = sourcesBySeed.get(scenario.getSeed());
              if (sources == null) {
                throw new LabException(
                    "no history has seed "
                        + scenario.getSeed()
                        + ", which is that of cluster index "
                        + cluster);
              }
              return analyzeSources(
                  sources, scenario.faults().isEmpty() ? null : faultsFile, minClockErrorMillis);
            },
            outputDirectory,
            output);
  }

  private List<Source> fetchSources(List<String> locations) throws IOException {
    Files.createDirectories(outputDirectory);
    List<Source> sources = new ArrayList<>();
    for (String location : locations) {
      sources.add(
          isUrl(location)
              ? measureClock(location, outputDirectory.resolve("history-" + sources.size()))
              : new Source(Path.of(location), 0, 0));
    }
    IntStream.range(0, locations.size())
        .parallel()
        .filter(index -> isUrl(locations.get(index)))
        .forEach(index -> downloadHistory(locations.get(index), sources.get(index).directory()));
    return sources;
  }

  private static Analysis analyzeSources(
      List<Source> sources, @Nullable Path faultsFile, int minClockErrorMillis) throws IOException {
    long spreadMillis =
        sources.size() == 1
            ? 0
            : sources.stream().mapToLong(Source::maxOffsetMillis).max().orElseThrow()
                - sources.stream().mapToLong(Source::minOffsetMillis).min().orElseThrow();
    List<Path> directories = sources.stream().map(Source::directory).toList();
    List<Event.FaultApplied> faults =
        faultsFile == null
            ? List.of()
            : readFaults(faultsFile, HistoryFiles.readHeader(directories.get(0)).run());
    return Analysis.analyzeHistory(
        History.loadHistory(directories, faults),
        Math.toIntExact(Math.max(minClockErrorMillis, spreadMillis)));
  }

  private static boolean isUrl(String location) {
    return location.startsWith("http://");
  }

  /**
   * The remote reading lies between the local readings before and after it, whatever the path's
   * asymmetry.
   */
  private Source measureClock(String url, Path directory) {
    // After the timeout, the first reading below reports the failure.
    Polling.waitUntil(() -> acceptsConnection(url), SERVER_POLL_INTERVAL, serverTimeout);
    long minOffsetMillis = Long.MIN_VALUE;
    long maxOffsetMillis = Long.MAX_VALUE;
    for (int reading = 0; reading < CLOCK_READING_COUNT; reading++) {
      long beforeMillis = System.currentTimeMillis();
      long remoteMillis =
          Long.parseLong(
              fetchResource(url, HistoryServer.CLOCK_PATH, HttpResponse.BodyHandlers.ofString()));
      minOffsetMillis = Math.max(minOffsetMillis, remoteMillis - System.currentTimeMillis() - 1);
      maxOffsetMillis = Math.min(maxOffsetMillis, remoteMillis - beforeMillis + 1);
    }
    return new Source(directory, minOffsetMillis, maxOffsetMillis);
  }

  /** An agent is served only after its consoles have the final picture. */
  private boolean acceptsConnection(String url) {
    try {
      fetchResource(url, HistoryServer.CLOCK_PATH, HttpResponse.BodyHandlers.discarding());
      return true;
    } catch (LabException exception) {
      if (exception.getCause() != null
          && exception.getCause().getCause() instanceof ConnectException) {
        return false;
      }
      throw exception;
    }
  }

  private void downloadHistory(String url, Path directory) {
    try {
      FileTrees.deleteTree(directory);
      fetchResource(
          url,
          HistoryFiles.HEADER,
          HttpResponse.BodyHandlers.ofFile(
              Files.createDirectories(directory).resolve(HistoryFiles.HEADER)));
      for (String name : HistoryFiles.getDataFileNames(HistoryFiles.readHeader(directory))) {
        fetchResource(url, name, HttpResponse.BodyHandlers.ofFile(directory.resolve(name)));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private <T> T fetchResource(String url, String name, HttpResponse.BodyHandler<T> handler) {
    URI uri = URI.create(url).resolve("/" + name);
    try {
      HttpResponse<T> response =
          client.sendAsync(HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), handler).join();
      if (response.statusCode() != 200) {
        throw new LabException(
            uri
                + " answered "
                + response.statusCode()
                + "; does 'lab serve' name the agent's history directory?");
      }
      return response.body();
    } catch (java.util.concurrent.CompletionException exception) {
      throw new LabException("cannot download " + uri + ": " + exception.getCause(), exception);
    }
  }

  /** Reads a file of faults that are injected from outside. */
  public static List<Event.FaultApplied> readFaults(Path file, HistoryHeader.Run run)
      throws IOException {
    List<Event.FaultApplied> faults = new ArrayList<>();
    for (String line :
        Files.readAllLines(file).stream()
            .map(String::strip)
            .filter(text -> !text.isEmpty() && !text.startsWith("#"))
            .toList()) {
      Matcher fields = FAULT_LINE.matcher(line);
      try {
        if (!fields.matches()) {
          throw new IllegalArgumentException(
              "expected BEGIN_UNIX_MS[-IN_FORCE_UNIX_MS] ACTION ARG...");
        }
        long beginMillis = Long.parseLong(fields.group(1)) - run.startMillis();
        long inForceMillis =
            fields.group(2) == null
                ? beginMillis
                : Long.parseLong(fields.group(2)) - run.startMillis();
        faults.add(
            new Event.FaultApplied(
                Math.toIntExact(beginMillis),
                Math.toIntExact(inForceMillis),
                Fault.parse(fields.group(3)).resolvePosts(run.lab()).toString()));
      } catch (IllegalArgumentException | ArithmeticException | LabException exception) {
        throw new LabException(file + ": '" + line + "': " + exception.getMessage(), exception);
      }
    }
    return faults;
  }
}
