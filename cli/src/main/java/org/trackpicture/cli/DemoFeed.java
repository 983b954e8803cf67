package org.trackpicture.cli;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.trackpicture.cli.feed.ClientReports;
import org.trackpicture.client.Report;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;
import org.trackpicture.server.config.ErrorMessages;

/** Submits the synthetic load in real time, each report at its sensor's post. */
final class DemoFeed {
  // One batch per post and 50 ms, each of which can wait 5 s for its results.
  private static final int MAX_BATCHES_IN_FLIGHT = 512;

  private final ReportGenerator generator;
  private final List<TrackPictureClient> clients = new ArrayList<>();
  private final long startMillis = System.currentTimeMillis();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          0,
          MAX_BATCHES_IN_FLIGHT,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private final AtomicBoolean failureReported = new AtomicBoolean();
  private boolean firstPostAvoided;

  DemoFeed(ClusterDescriptor cluster, LoadSettings load) throws IOException {
    generator = new ReportGenerator(load);
    List<URI> urls =
        cluster.posts().stream()
            .map(post -> URI.create(post.url()))
            .collect(Collectors.toCollection(ArrayList::new));
    for (int postIndex = 0; postIndex < urls.size(); postIndex++) {
      clients.add(TrackPictureClient.builder().urls(urls).token(cluster.token()).build());
      Collections.rotate(urls, -1);
    }
  }

  void setFirstPostAvoided(boolean avoided) {
    firstPostAvoided = avoided;
  }

  /** Failures are expected once the posts are being stopped. */
  void ignoreFailures() {
    failureReported.set(true);
  }

  /** Returns without waiting for the results. */
  void submitDueReports() {
    Map<Integer, List<Report>> reportsByPostIndex = new HashMap<>();
    long elapsedMillis = System.currentTimeMillis() - startMillis;
    while (generator.peekSubmitMillis() <= elapsedMillis) {
      LoadReport report = generator.next();
      int postIndex = Math.max(report.postIndex(), firstPostAvoided ? 1 : 0);
      reportsByPostIndex
          .computeIfAbsent(postIndex, unused -> new ArrayList<>())
          .add(ClientReports.convertReport(report, startMillis));
    }
    reportsByPostIndex.forEach(
        (postIndex, reports) ->
            executor.execute(() -> submitBatch(clients.get(postIndex), reports)));
  }

  private void submitBatch(TrackPictureClient client, List<Report> reports) {
    try {
      client.submitReports(reports);
    } catch (IOException exception) {
      if (!failureReported.getAndSet(true)) {
        System.err.println(
            "The feed cannot submit reports: " + ErrorMessages.describeError(exception));
      }
    }
  }
}
