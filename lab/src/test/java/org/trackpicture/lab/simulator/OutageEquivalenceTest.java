package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.outbox.OutboxEntry;
import org.trackpicture.server.outbox.ProvisionalTime;
import org.trackpicture.server.report.SensorReport;

/**
 * Sends the same feed events, outbox entries and removals to two clusters. In one, their post is
 * cut off, alone or with a peer, and restarts before it reconnects. The system property {@code
 * outage.seeds} sets the number of seeds.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutageEquivalenceTest {
  private static final int TRACK_COUNT = 60;
  private static final int ROUND_COUNT = 12;
  private static final int RESTART_ROUND = 7;

  /** A drop also covers the next 5 s if their reports arrive first. */
  private static final int ROUND_SECONDS = 7;

  private static final int RESULT_SECONDS = 5;

  private static final List<String> ALERT_TYPES = List.of("b-a-o-tbl", "b-r-f-h-c");

  private enum Fault {
    NONE,
    FAST_CLOCK,
    SLOW_CLOCK,
    FULL_DISK
  }

  /** What an id is before its first round, and who reports it. */
  private enum TrackKind {
    NEW,
    SAVED,
    MERGED,
    /** Only its sensor reports it, with outliers and relocations. */
    JUMPING
  }

  @TempDir Path directory;

  /** The rounds and ids of the operators' requests that the cut-off post has not accepted. */
  private final Set<String> refusedRequests = new HashSet<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("outage.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void outageChangesNoTrackAndMovesNoSymbolBack(long seed) throws Exception {
    Run outage = new Run(seed, true);
    Map<String, String> actual = outage.runHistory();
    Map<String, String> expected = new Run(seed, false).runHistory();

    assertThat(expected).hasSizeGreaterThan(TRACK_COUNT / 2);
    assertThat(actual.keySet()).as("seed %d", seed).containsExactlyElementsOf(expected.keySet());
    expected.forEach(
        (trackId, track) ->
            assertThat(actual.get(trackId))
                .as(
                    "seed %d, %s after %s",
                    seed, trackId, outage.operationsById.get(trackId.replace("primary", "unit")))
                .isEqualTo(track));
    assertThat(outage.remainingContacts).as("seed %d", seed).isEmpty();
    assertThat(outage.client.getBackwardSteps()).as("seed %d", seed).isEmpty();
    assertThat(outage.peerClient.getBackwardSteps()).as("seed %d at the peer", seed).isEmpty();
  }

  private final class Run {
    private final SymbolRecorder client = new SymbolRecorder();
    private final SymbolRecorder peerClient = new SymbolRecorder();
    private final Map<String, Integer> jumpCountsById = new HashMap<>();
    private final Map<String, String> operationsById = new HashMap<>();
    private final List<String> remainingContacts = new ArrayList<>();
    private final Random random;
    private final boolean hasOutage;
    private final boolean isGroup;
    private final Fault fault;
    private final ScriptedCluster script;
    private final Path postDirectory;
    private final SimulatedServer peer;
    private SimulatedServer server;
    private long operationId;

    private Run(long seed, boolean hasOutage) throws Exception {
      this.hasOutage = hasOutage;
      random = new Random(seed);
      fault = Fault.values()[(int) (seed % 4)];
      isGroup = (seed + seed / 4) % 2 == 1;
      script = ScriptedCluster.createSatellites(5, seed);
      script.cluster.invariants.clear();
      postDirectory = directory.resolve("post-" + hasOutage);
      server = new SimulatedServer(script.cluster, getMachine(0), postDirectory);
      peer =
          new SimulatedServer(
              script.cluster, getMachine(1), directory.resolve("peer-" + hasOutage));
    }

    /** Returns what a post that was never cut off shows of each track. */
    private Map<String, String> runHistory() throws Exception {
      client.connectTo(server.fanOut);
      peerClient.connectTo(peer.fanOut);
      saveFirstTracks();
      if (hasOutage && isGroup) {
        script.isolateMachines(getMachine(0), getMachine(1));
      } else if (hasOutage) {
        script.isolateMachines(getMachine(0));
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        runForSeconds(ROUND_SECONDS - RESULT_SECONDS);
        if (round == RESTART_ROUND) {
          restartPost();
        }
        runRound(round);
      }
      runForSeconds(ROUND_SECONDS);
      script.cluster.network.removeAllCuts();
      runForSeconds(40);
      assertThat(server.getStatus().state()).isEqualTo(PostStatus.State.CONNECTED);
      assertThat(server.outbox.getEntries()).isEmpty();
      for (SimulatedServer each : List.of(server, peer)) {
        each.waitForContactsToEnd();
        for (LocalContact contact : each.fanOut.getLocalContacts().getContacts()) {
          remainingContacts.add(
              List.of(contact.state().id(), contact.hasUnsavedPosition(), contact.unsavedAlerts())
                  .toString());
        }
      }
      server.stopServer();
      peer.stopServer();
      return describePicture();
    }

    private Machine getMachine(int postId) {
      return script.cluster.getMachine(postId);
    }

    private void saveFirstTracks() {
      List<Request> reports = new ArrayList<>();
      List<Request> merges = new ArrayList<>();
      for (int index = 0; index < TRACK_COUNT; index++) {
        String trackId = getTrackId(index);
        if (getKind(index) != TrackKind.NEW) {
          reports.add(createReport(trackId, -1, new Description(Domain.LAND, null, null, null)));
        }
        if (getKind(index) == TrackKind.MERGED) {
          String primaryId = "primary-" + index;
          reports.add(createReport(primaryId, -1, new Description(Domain.LAND, null, null, null)));
          merges.add(
              new Request.Merge(
                  trackId, 0, new Origin("watch", getTimeMillis() + 3_000), 0, primaryId));
        }
      }
      server.submitFromFeed(reports);
      runForSeconds(4);
      List<CompletableFuture<List<Result>>> results =
          merges.stream().map(merge -> server.api.submitRequests("watch", List.of(merge))).toList();
      runForSeconds(8);
      results.forEach(result -> assertThat(result.join()).first().isInstanceOf(Result.Saved.class));
    }

    /** Both clusters spend the same time here. */
    private void restartPost() throws Exception {
      if (hasOutage) {
        server.stopServer();
        getMachine(0).wallOffsetMillis =
            fault == Fault.FAST_CLOCK ? 600_000 : fault == Fault.SLOW_CLOCK ? -600_000 : 0;
        getMachine(0).hasAmbiguousIncarnations = true;
        server = new SimulatedServer(script.cluster, getMachine(0), postDirectory);
        if (fault == Fault.FULL_DISK) {
          for (String name : List.of("outbox", "retries", "retries-urgent", "contacts")) {
            blockFile(postDirectory.resolve(name + ".tmp"));
          }
        }
      } else {
        script.runForMillis(500);
      }
      runForSeconds(3);
      if (hasOutage) {
        client.connectTo(server.fanOut);
      }
    }

    private void runRound(int round) {
      List<Request> events = new ArrayList<>();
      Map<String, CompletableFuture<List<Result>>> removalsByKey = new HashMap<>();
      for (int index = 0; index < TRACK_COUNT; index++) {
        String trackId = getTrackId(index);
        String key = round + " " + trackId;
        int choice = random.nextInt(getKind(index) == TrackKind.JUMPING ? 16 : 20);
        int variant = random.nextInt(12);
        operationsById.merge(trackId, " " + choice + "/" + variant, String::concat);
        if (choice < 16) {
          events.add(createEvent(index, round, choice, variant));
        } else if (choice < 18 && !refusedRequests.contains(key)) {
          addEntry(key, trackId, round, variant);
        } else if (round < RESTART_ROUND && !refusedRequests.contains(key)) {
          removalsByKey.put(
              key, server.api.submitRequests("watch", List.of(createRemoval(trackId, variant))));
        }
      }
      Receipt receipt = new Receipt(Receipt.Channel.COT, server.getClusterTimeMillis());
      server.submitFromFeed(events.stream().map(receipt::stampRequest).toList());
      runForSeconds(RESULT_SECONDS);
      removalsByKey.forEach(
          (key, results) -> {
            Result result = results.join().get(0);
            assertThat(result).as(key).isNotInstanceOf(Result.Unknown.class);
            if (result instanceof Result.Refused) {
              refusedRequests.add(key);
            }
          });
    }

    private Request createEvent(int index, int round, int choice, int variant) {
      String trackId = getTrackId(index);
      long timeMillis = getTimeMillis();
      if (getKind(index) == TrackKind.JUMPING && variant < 3) {
        jumpCountsById.merge(trackId, variant == 0 ? -1 : 1, Integer::sum);
      }
      return switch (choice) {
        case 0, 1 ->
            createReport(
                trackId, round, new Description(null, null, null, ALERT_TYPES.get(variant % 2)));
        case 2 -> createCancellation(trackId, "device", variant);
        // A decoder repeats a name that precedes its track, so no retry has to.
        case 3 ->
            getKind(index) == TrackKind.NEW
                ? createCancellation(trackId, "device", variant)
                : new Request.Naming(trackId, "device", "NAME-" + variant, timeMillis);
        case 4 -> new Request.Withdrawal(trackId, "device", timeMillis, false);
        case 5, 6 ->
            createReport(
                trackId,
                round,
                new Description(
                    Domain.LAND, Affiliation.values()[variant % 3], "L" + variant % 2, null));
        default -> createReport(trackId, round, new Description(Domain.LAND, null, null, null));
      };
    }

    private Request createRemoval(String trackId, int variant) {
      return variant < 6
          ? new Request.Drop(trackId, 0, new Origin("watch", getTimeMillis()))
          : createCancellation(trackId, "watch", variant);
    }

    private Request createCancellation(String trackId, String source, int variant) {
      return Request.Withdrawal.createCancellation(
          trackId, source, getTimeMillis(), AlertKind.fromCotType(ALERT_TYPES.get(variant % 2)));
    }

    private void addEntry(String key, String trackId, int round, int variant) {
      ObjectNode values =
          JsonNodeFactory.instance
              .objectNode()
              .put("observed_at", getTimeMillis())
              .put("lat", getLatitude(trackId, round))
              .put("lon", 18);
      switch (variant % 4) {
        case 0 -> values.put("cot_type", ALERT_TYPES.get(variant / 4 % 2));
        case 1 -> values.put("cot_type", "a-f-G-U-C");
        case 2 -> values.put("affiliation", "hostile");
        default -> values.put("label", "VOICE-" + variant);
      }
      OutboxEntry entry =
          new OutboxEntry(
              trackId,
              new Credential("watch", Role.OPERATOR),
              "",
              ++operationId,
              getTimeMillis(),
              values,
              new OutboxEntry.Outcome(OutboxEntry.Status.WAITING),
              ProvisionalTime.readTime(server),
              true);
      if (server.outbox.addEntry(entry).handle((added, failure) -> failure != null).join()) {
        assertThat(hasOutage && fault == Fault.FULL_DISK).as("the disk is full").isTrue();
        refusedRequests.add(key);
      }
    }

    private Request createReport(String trackId, int round, Description description) {
      return new SensorReport(
              trackId,
              getTimeMillis(),
              getLatitude(trackId, round),
              18,
              0,
              9,
              0,
              description,
              Quality.NONE)
          .toRequest(script.cluster.settings.precision(), "device");
    }

    private double getLatitude(String trackId, int round) {
      return 50 + 0.001 * round + 2 * jumpCountsById.getOrDefault(trackId, 0);
    }

    private long getTimeMillis() {
      return script.cluster.scheduler.getTrueWallMillis();
    }

    private void runForSeconds(int durationSeconds) {
      for (int step = 0; step < 2 * durationSeconds; step++) {
        server.exchangeInputs();
        peer.exchangeInputs();
        script.runForMillis(500);
      }
      server.exchangeInputs();
    }

    private Map<String, String> describePicture() {
      Map<String, String> descriptionsById = new TreeMap<>();
      for (TrackState track : getMachine(4).getProcess().getPicture().values()) {
        if (!track.dropped()) {
          descriptionsById.put(
              track.id(),
              List.of(
                      track.observation(),
                      track.attributes().values(),
                      track.attributes().getShownConflicts(),
                      track.attributes().isWithdrawn(),
                      track.attributes().alerts(),
                      track.attributes().getMergedIds())
                  .toString());
        }
      }
      return descriptionsById;
    }
  }

  /** A write that is running has its temporary file at {@code path}. */
  private static void blockFile(Path path) {
    while (!path.toFile().mkdir()) {
      Thread.onSpinWait();
    }
  }

  private static String getTrackId(int index) {
    return "unit-" + index;
  }

  private static TrackKind getKind(int index) {
    return TrackKind.values()[index % TrackKind.values().length];
  }
}
