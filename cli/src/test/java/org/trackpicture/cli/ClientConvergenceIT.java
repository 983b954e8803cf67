package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.client.Filter;
import org.trackpicture.client.Json;
import org.trackpicture.client.Report;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.client.TrackStream;

/**
 * After random requests and failovers, one client's reads and streams equal the posts' picture. The
 * system property {@code convergence.seed} selects other requests.
 */
class ClientConvergenceIT extends SharedFeedCluster {
  private static final long SEED = Long.getLong("convergence.seed", 1);
  private static final int ROUND_COUNT = 4;
  private static final int REQUESTS_PER_PHASE = 40;
  private static final int GROUP_COUNT = 5;
  private static final int GROUP_SIZE = 3;
  private static final List<Filter> FILTERS =
      List.of(Filter.ALL, Filter.ALL.withIdPrefix("group"), Filter.ALL.withAffiliation("hostile"));

  private enum Action {
    REPORT,
    ALERT,
    AMEND,
    DROP,
    WITHDRAW,
    MERGE,
    SEPARATE
  }

  private final Random random = new Random(SEED);
  private final List<String> requestLog = new ArrayList<>();
  private final Set<Action> savedActions = EnumSet.noneOf(Action.class);

  @Test
  void readsAndStreamsEndWithThePostsPicture() throws Exception {
    TrackPictureClient otherClient = cluster.posts.createClient("kestrel");
    Map<Filter, TrackStream> streamsByFilter = new LinkedHashMap<>();
    try (TcpRelay first = new TcpRelay(cluster.posts.getUrl("osprey"));
        TcpRelay second = new TcpRelay(cluster.posts.getUrl("merlin"))) {
      TrackPictureClient client =
          cluster.posts.createClient(List.of(first.getUrl(), second.getUrl()));
      FILTERS.forEach(filter -> streamsByFilter.put(filter, openStream(client, filter)));
      for (int round = 0; round < ROUND_COUNT; round++) {
        submitRequests(client);
        checkPictures(client, streamsByFilter);
        first.setEnabled(false);
        second.setEnabled(false);
        requestLog.add("disconnected");
        submitRequests(otherClient);
        (round % 2 == 0 ? second : first).setEnabled(true);
        requestLog.add("reconnected");
        checkPictures(client, streamsByFilter);
      }
    } finally {
      streamsByFilter.values().forEach(TrackStream::close);
    }
    assertThat(savedActions).containsExactly(Action.values());
  }

  private void submitRequests(TrackPictureClient client) throws IOException {
    for (int count = 0; count < REQUESTS_PER_PHASE; count++) {
      Action action =
          random.nextInt(3) == 0
              ? Action.REPORT
              : Action.values()[random.nextInt(Action.values().length)];
      int group = random.nextInt(GROUP_COUNT);
      int member = random.nextInt(GROUP_SIZE);
      SubmitResult result = submitRequest(client, action, group, member);
      requestLog.add(action + " " + formatId(group, member) + " " + Json.convertToTree(result));
      if (result.status() == SubmitResult.Status.SAVED) {
        savedActions.add(action);
      }
    }
  }

  /** The members of a group are at one position, so that they can be merged. */
  private SubmitResult submitRequest(
      TrackPictureClient client, Action action, int group, int member) throws IOException {
    String trackId = formatId(group, member);
    long nowMillis = System.currentTimeMillis();
    Report report = new Report(trackId, nowMillis, 50 + group, 18);
    return switch (action) {
      case REPORT -> client.submitReports(List.of(report)).get(0);
      case ALERT -> client.submitReports(List.of(convertToAlert(report))).get(0);
      case AMEND -> client.amendAffiliation(trackId, random.nextBoolean() ? "hostile" : null);
      case DROP -> client.dropTrack(trackId);
      case WITHDRAW -> client.withdrawTrack(trackId, nowMillis - random.nextInt(8_000), true);
      case MERGE -> client.mergeTracks(trackId, formatId(group, (member + 1) % GROUP_SIZE));
      case SEPARATE -> client.separateTrack(formatId(group, Math.max(1, member)));
    };
  }

  private void checkPictures(TrackPictureClient client, Map<Filter, TrackStream> streamsByFilter)
      throws IOException {
    String description = "seed " + SEED + " after\n" + String.join("\n", requestLog) + "\n";
    TrackPictureClient newClient = cluster.posts.createClient("kestrel");
    for (Filter filter : FILTERS) {
      try (TrackStream newStream = openStream(client, filter)) {
        waitUntil(
            () -> {
              List<String> expected = formatTracks(newClient.getTracks(filter));
              assertThat(formatTracks(streamsByFilter.get(filter).getTracks().values()))
                  .as("%sstream of %s", description, filter)
                  .isEqualTo(expected);
              assertThat(formatTracks(newStream.getTracks().values()))
                  .as("%snew stream of %s", description, filter)
                  .isEqualTo(expected);
              assertThat(formatTracks(client.getTracks(filter)))
                  .as("%sread of %s", description, filter)
                  .isEqualTo(expected);
            });
      }
    }
  }

  private static Report convertToAlert(Report report) {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .convertValue(Json.convertToTree(report).put("cot_type", "b-a-o-tbl"), Report.class);
  }

  private static TrackStream openStream(TrackPictureClient client, Filter filter) {
    return client.openStream(filter, (track, previousVersion) -> {});
  }

  /** The age, and with it {@code stale}, depends on when a post sent the track. */
  private static List<String> formatTracks(Collection<Track> tracks) {
    return tracks.stream()
        .map(track -> Json.convertToTree(track).without(List.of("age_ms", "stale")).toString())
        .sorted()
        .toList();
  }

  private static String formatId(int group, int member) {
    return "group" + group + "-" + member;
  }
}
