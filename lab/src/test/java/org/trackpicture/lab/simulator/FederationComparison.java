package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * One seeded history of two clusters, or three in a line or a triangle, with outages, pauses,
 * crashes, delayed links, quotas and changed filters. Only its own cluster acts on a private id,
 * whose import must equal its origin. A shared id must follow its {@link SharedTrackModel}. A
 * position's longitude tells who has stated it.
 */
final class FederationComparison extends FederatedClusters {
  private static final int ROUND_COUNT = 4;
  private static final int PRIVATE_ID_COUNT = 4;
  private static final int SHARED_ID_COUNT = 2;
  private static final double LONGITUDE_STEP = 0.01;
  private static final int SECRET_INDEX = 3;
  private static final List<String> MARKINGS = List.of("first", "second");
  private static final List<String> ALERT_TYPES = List.of("b-a-o-tbl", "b-r-f-h-c", "b-a-g");

  private final SplittableRandom random;
  private final List<SimulatedCluster> clusters = federation.clusters;
  private final boolean isLine;
  private final List<SharedTrackModel> models = new ArrayList<>();
  private final Set<SimulatedCluster> clustersWithSecrets = new HashSet<>();
  private final List<String> history = new ArrayList<>();
  private @Nullable String difference;

  FederationComparison(long seed) {
    random = new SplittableRandom(seed);
    if (random.nextBoolean()) addCluster("charlie");
    isLine = random.nextBoolean();
    for (int index = 0; index < SHARED_ID_COUNT; index++)
      models.add(new SharedTrackModel(clusters.size(), this::areFederated));
    keepOnlyOrderInvariant();
    federation.observer = (sender, datagram) -> OnlyExportedTracksCross.checkDatagram(datagram);
    for (SimulatedCluster cluster : clusters) {
      if (random.nextBoolean()) clustersWithSecrets.add(cluster);
      if (random.nextBoolean())
        cluster.getMachines().forEach(machine -> machine.setLinkClass(LinkClass.SATELLITE));
      cluster.invariants.add(
          new Invariant() {
            @Override
            public void onShown(
                SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
              if (!track.dropped() && isLeak(cluster, track))
                throw createViolation(federation.getName(cluster) + " shows " + track);
            }
          });
    }
  }

  /** Runs the history, and returns the first difference with the requests before it, or null. */
  @Nullable String findDifference() {
    clusters.forEach(cluster -> cluster.getMachines().forEach(Machine::startProcess));
    scheduler.runForMillis(5_000);
    clusters.forEach(
        cluster -> setFederates(cluster, FederatedWorkload.FILTER, Federate.Quota.DEFAULT));
    try {
      for (int round = 0; round < ROUND_COUNT && difference == null; round++) runRound();
    } catch (Violation violation) {
      difference = violation.getMessage();
    }
    return difference == null ? null : difference + "\n" + String.join("\n", history);
  }

  private void runRound() {
    SimulatedCluster faulty = clusters.get(random.nextInt(clusters.size()));
    Runnable repair = () -> {};
    int faultStep = random.nextInt(15);
    for (int step = 0; step < 30; step++) {
      if (step == faultStep) repair = startFault(faulty);
      int index = random.nextInt(clusters.size());
      if (random.nextInt(3) == 0)
        changeSharedTrack(index, random.nextInt(SHARED_ID_COUNT), step == 0);
      else saveAndLog(clusters.get(index), createPrivateRequest(index));
      scheduler.runForMillis(random.nextInt(150, 900));
    }
    repair.run();
    scheduler.runForMillis(8_000);
    scheduler.runUntil(
        () -> {
          difference = comparePictures();
          return difference == null;
        },
        250,
        30_000);
  }

  /** Returns what ends the fault. */
  private Runnable startFault(SimulatedCluster cluster) {
    Machine gateway = cluster.getMachine(random.nextInt(2));
    int kind = random.nextInt(6);
    history.add(
        scheduler.getTrueWallMillis()
            + " fault "
            + kind
            + " at "
            + federation.getName(cluster)
            + " "
            + gateway);
    if (kind <= 1) federation.separatedClusters.add(cluster);
    if (kind == 1 || kind == 2) gateway.crashProcess();
    if (kind == 3) gateway.setPaused(true);
    if (kind == 4) setFederates(cluster, null, Federate.Quota.DEFAULT);
    if (kind == 5) setFederates(cluster, FederatedWorkload.FILTER, new Federate.Quota(2, 5));
    return () -> {
      federation.separatedClusters.clear();
      if (!gateway.isUp()) gateway.startProcess();
      if (kind == 3) gateway.setPaused(false);
      setFederates(cluster, FederatedWorkload.FILTER, Federate.Quota.DEFAULT);
    };
  }

  private void setFederates(
      SimulatedCluster cluster, @Nullable TrackFilter filter, Federate.Quota quota) {
    for (SimulatedCluster other : clusters) {
      if (areFederated(clusters.indexOf(cluster), clusters.indexOf(other))) {
        Federate federate = federation.createFederate(cluster, other, filter, MARKINGS, quota);
        federation.setFederate(cluster, federate);
        waitUntil(() -> federate.equals(cluster.getRoster().findFederate(federate.name())));
      }
    }
    // The command is repeated until a check, once a second, finds it in the roster.
    scheduler.runForMillis(1_100);
  }

  private boolean areFederated(int first, int second) {
    return first != second && (!isLine || Math.abs(first - second) == 1);
  }

  private Request createPrivateRequest(int index) {
    String id = "unit-" + random.nextInt(PRIVATE_ID_COUNT);
    String source = random.nextInt(4) == 0 ? "radar" : "sensor";
    long nowMillis = scheduler.getTrueWallMillis();
    Description values =
        new Description(
                null,
                random.nextInt(8) == 0 ? Affiliation.NEUTRAL : Affiliation.FRIEND,
                random.nextBoolean() ? "" : "label" + random.nextInt(3),
                null)
            .withValue(
                Field.MARKING, random.nextInt(4) == 0 ? MARKINGS.get(source.length() % 2) : null);
    Request request =
        switch (random.nextInt(20)) {
          case 0, 1, 2 ->
              createReport(
                  index, id, source, 1, createAlertValues(random.nextInt(2)), Quality.NONE);
          case 3, 4 ->
              Request.Withdrawal.createCancellation(
                  id, source, nowMillis, AlertKind.values()[random.nextInt(2)]);
          case 5 -> new Request.Withdrawal(id, source, nowMillis, random.nextBoolean());
          case 6 -> new Request.Drop(id, 0, createOrigin());
          case 7, 8 -> createAmendment(id, random.nextBoolean() ? null : Affiliation.HOSTILE);
          case 9, 10 ->
              new Request.Merge(
                  "unit-" + random.nextInt(2, PRIVATE_ID_COUNT),
                  0,
                  createOrigin(),
                  0,
                  "unit-" + random.nextInt(2));
          case 11 ->
              new Request.Merge(
                  "unit-" + random.nextInt(2, PRIVATE_ID_COUNT), 0, createOrigin(), 0, "");
          case 12 -> createReport(index, id, source, 1, values, Quality.NONE.withNewTrack());
          case 13 -> createReport(index, id, source, -1, values, Quality.NONE);
          case 14 ->
              clustersWithSecrets.contains(clusters.get(index))
                  ? createReport(
                      index,
                      "unit-" + (PRIVATE_ID_COUNT - 1),
                      "secret",
                      1,
                      new Description(null, null, "secret label", null)
                          .withValue(Field.MARKING, "secret"),
                      Quality.NONE.withAccuracy(
                          new Accuracy(1, Double.NaN, Double.NaN, Double.NaN)))
                  : new Request.Naming(id, source, "name", nowMillis);
          default -> createReport(index, id, source, 1, values, Quality.NONE);
        };
    return source.equals("radar")
            && (request instanceof Request.Report || request instanceof Request.Withdrawal)
        ? new Receipt(Receipt.Channel.COT, nowMillis).stampRequest(request)
        : request;
  }

  /** {@code isConverged} is whether every cluster shows all that its federates export. */
  private void changeSharedTrack(int index, int number, boolean isConverged) {
    SimulatedCluster cluster = clusters.get(index);
    SharedTrackModel model = models.get(number);
    String id = "icao:" + number;
    long nowMillis = scheduler.getTrueWallMillis();
    Description values = FRIEND.withValue(Field.SQUAWK, "000" + index);
    int choice = model.isReported(index) ? random.nextInt(isConverged ? 3 : 0, 10) : 9;
    int raiser = isConverged ? random.nextInt(clusters.size()) : index;
    switch (isConverged && model.isReported(index) && model.hasAlert(raiser) ? 2 : choice) {
      case 0, 1 -> {
        saveAndLog(
            cluster, createReport(index, id, "sensor", 1, createAlertValues(index), Quality.NONE));
        model.onAlert(index);
      }
      case 2 -> {
        AlertKind kind = AlertKind.values()[raiser];
        boolean isShown =
            getAttributes(cluster, id).alerts().stream().anyMatch(alert -> alert.kind() == kind);
        saveAndLog(cluster, Request.Withdrawal.createCancellation(id, "sensor", nowMillis, kind));
        model.onCancellation(index, raiser, isShown);
      }
      case 3, 4 -> {
        Affiliation affiliation =
            random.nextInt(3) == 0
                ? null
                : random.nextBoolean() ? Affiliation.HOSTILE : Affiliation.SUSPECT;
        if (saveAndLog(cluster, createAmendment(id, affiliation)) instanceof Result.Saved)
          model.onAmendment(index, affiliation, nowMillis);
      }
      case 5 -> {
        // An operator sees the last request before deciding.
        scheduler.runForMillis(2_000);
        saveAndLog(cluster, new Request.Drop(id, 0, createOrigin()));
        model.onOperatorDrop(index);
      }
      case 6 -> {
        // A new track within 10 s of a plausible position is a repetition.
        scheduler.runForMillis(11_000);
        long timeMillis = scheduler.getTrueWallMillis();
        saveAndLog(
            cluster, createReport(index, id, "sensor", 1, values, Quality.NONE.withNewTrack()));
        model.onReuse(index, timeMillis);
      }
      default -> {
        saveAndLog(cluster, createReport(index, id, "sensor", 1, values, Quality.NONE));
        model.onReport(index);
      }
    }
  }

  private static Description createAlertValues(int kindOrdinal) {
    return new Description(null, null, null, ALERT_TYPES.get(kindOrdinal));
  }

  private Request createAmendment(String id, @Nullable Affiliation affiliation) {
    return new Request.Amendment(id, 0, createOrigin(), true, affiliation, false, null);
  }

  /** The filter admits a positive {@code latitudeSign}. */
  private Request.Report createReport(
      int index, String id, String source, int latitudeSign, Description values, Quality quality) {
    double longitude = LONGITUDE_STEP * (source.equals("secret") ? SECRET_INDEX : index);
    long nowMillis = scheduler.getTrueWallMillis();
    Observation observation =
        alpha
            .settings
            .precision()
            .roundObservation(
                nowMillis,
                latitudeSign * random.nextDouble(0.001, 0.02),
                longitude,
                Double.NaN,
                Double.NaN,
                Double.NaN);
    return new Request.Report(id, observation, source, values, quality);
  }

  /** Repeats {@code request} while a takeover prevents an answer. */
  private Result saveAndLog(SimulatedCluster cluster, Request request) {
    Result result = saveRequest(cluster, request);
    for (int count = 0; count < 30 && !isFinal(result); count++) {
      scheduler.runForMillis(500);
      result = saveRequest(cluster, request);
    }
    history.add(
        scheduler.getTrueWallMillis()
            + " "
            + federation.getName(cluster)
            + " "
            + request
            + " "
            + result);
    return result;
  }

  private static boolean isFinal(Result result) {
    return result instanceof Result.Refused refused
        ? refused.reason().compareTo(RefusalReason.FUTURE_TIMESTAMP) >= 0
        : result instanceof Result.Saved || result instanceof Result.Superseded;
  }

  private int getOriginIndex(TrackState imported) {
    return List.of("alpha", "bravo", "charlie")
        .indexOf(Scope.ofSource(imported.attributes().source()).cluster());
  }

  private boolean isLeak(SimulatedCluster cluster, TrackState track) {
    int index = clusters.indexOf(cluster);
    long stater =
        Math.round(
            cluster.settings.precision().toDegrees(track.observation().longitude())
                / LONGITUDE_STEP);
    Object squawk = track.attributes().values().getValue(Field.SQUAWK);
    int describer = squawk == null ? index : Integer.parseInt((String) squawk);
    return (describer != index && !areFederated(index, describer))
        || (Scope.isFederateSource(track.attributes().source())
            && (stater == SECRET_INDEX
                || (track.observation().hasFix(track.attributes().quality())
                    && (int) stater != getOriginIndex(track))));
  }

  private @Nullable String comparePictures() {
    for (int index = 0; index < clusters.size(); index++) {
      SimulatedCluster cluster = clusters.get(index);
      for (int number = 0; number < SHARED_ID_COUNT; number++) {
        TrackState track = getPicture(cluster).get("icao:" + number);
        String found = models.get(number).findDifference(index, track);
        if (found != null)
          return "icao:"
              + number
              + " has "
              + found
              + " at "
              + federation.getName(cluster)
              + ": "
              + track;
      }
      for (SimulatedCluster origin : clusters) {
        for (int number = 0; number < PRIVATE_ID_COUNT && origin != cluster; number++) {
          TrackState track = getPicture(origin).get("unit-" + number);
          TrackState imported =
              getPicture(cluster).get(federation.getName(origin) + ":unit-" + number);
          if (!getPermittedImports(origin, track, areFederated(index, clusters.indexOf(origin)))
                  .contains(describeTrack(imported))
              || hasWrongTime(imported, track))
            return federation.getName(origin)
                + ":unit-"
                + number
                + " is "
                + describeTrack(imported)
                + " at "
                + federation.getName(cluster)
                + " for "
                + describeTrack(track)
                + "\n"
                + imported
                + "\n"
                + track;
        }
      }
    }
    return null;
  }

  private static boolean hasWrongTime(@Nullable TrackState imported, @Nullable TrackState track) {
    return imported != null
        && track != null
        && !imported.dropped()
        && imported.observation().time() != track.observation().time();
  }

  /** A dropped claim of a marking is not shown, and still keeps its track from crossing. */
  private List<String> getPermittedImports(
      SimulatedCluster origin, @Nullable TrackState track, boolean isFederated) {
    if (track == null
        || !isFederated
        || !FederatedWorkload.FILTER.matchesValues(track)
        || Markings.fromAttributes(track.attributes()).markings().contains("secret"))
      return List.of("");
    return clustersWithSecrets.contains(origin) && track.toString().contains("secret")
        ? List.of("", describeTrack(track))
        : List.of(describeTrack(track));
  }

  private static String describeTrack(@Nullable TrackState track) {
    if (track == null || track.dropped()) return "";
    Attributes attributes = track.attributes();
    return Arrays.asList(
            track.observation().withTime(0),
            attributes.values().withValue(Field.MARKING, null),
            Markings.fromAttributes(attributes).formatMarkings(),
            attributes.operatorAffiliation(),
            attributes.isWithdrawn(),
            attributes.alerts().stream()
                .map(
                    alert ->
                        List.of(alert.kind(), alert.statedAtMillis(), alert.isOrderUncertain()))
                .toList())
        .toString();
  }
}
