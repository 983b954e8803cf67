package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.simulator.TrackModel.Amendment;
import org.trackpicture.lab.simulator.TrackModel.History;
import org.trackpicture.lab.simulator.TrackModel.RaisedAlert;

/** Gives seeded random requests about four ids to a cluster and to a {@link TrackModel}. */
final class ModelledHistory {
  private static final List<String> ALERT_TYPES = List.of("b-a-o-tbl", "b-r-f-h-c", "b-a-g");
  private static final List<String> ALERT_SOURCES = List.of("beacon", "gateway");
  private static final int MAX_LATENCY_MILLIS = 700;

  private final long seed;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final TrackModel model;
  private final List<History> histories;
  private final List<Request> answeredRequests = new ArrayList<>();
  private final List<Runnable> delayedDecisions = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private List<History> separatedIds = List.of();
  private List<History> reportedIds = List.of();
  private int pendingCount;
  private int serialNumber;

  ModelledHistory(long seed, SimulatedCluster cluster, List<String> trackIds) {
    this.seed = seed;
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    model = new TrackModel(trackIds);
    histories = List.copyOf(model.getHistories());
  }

  /** Reports each id that has not expired. */
  void reportIds() {
    separatedIds = List.of();
    histories.stream().filter(id -> !id.isExpired).forEach(id -> submitReport(id, false));
  }

  /** Chooses the ids that are reported for the following expiry time. */
  void startSilence() {
    reportedIds = histories.stream().filter(id -> random.nextInt(3) == 0).toList();
    answeredRequests.removeIf(request -> request instanceof Request.Decision);
    delayedDecisions.clear();
    trace.add("only " + reportedIds.stream().map(id -> id.id).toList() + " are reported");
  }

  void continueSilence() {
    reportedIds.forEach(id -> submitReport(id, false));
  }

  void endSilence() {
    model.expireIds(reportedIds::contains);
  }

  void onTakeover() {
    trace.add("a post restarts");
  }

  void submitRandomRequest() {
    separatedIds = List.of();
    History id = selectElement(histories);
    int choice = random.nextInt(id.isExpired ? 8 : 30);
    switch (choice) {
      case 0, 1, 2 -> submitReport(id, false);
      case 3, 4, 5, 6 -> submitAlert(id);
      case 7 -> submitReport(id, true);
      case 8, 9, 10, 11, 12, 13, 14 -> submitMerge(id);
      case 15, 16, 17 -> submitSeparation(id);
      case 18, 19 -> createAmendment(id).run();
      case 20 -> delayedDecisions.add(createAmendment(id));
      case 21, 22, 23 -> submitWithdrawal(id);
      case 24 -> submitDrop(id);
      case 25, 26 -> {
        if (!delayedDecisions.isEmpty()) {
          delayedDecisions.remove(0).run();
        }
      }
      default -> submitRequest(selectElement(answeredRequests), null);
    }
  }

  private void applyAmendment(Request.Amendment request) {
    History id = model.getHistory(request.trackId());
    if (model.isLive(id)) {
      model.amendTrack(
          id,
          request.setsLabel() ? Field.LABEL : Field.AFFILIATION,
          new Amendment(
              request.setsLabel() ? request.label() : request.affiliation(),
              request.origin().decidedAtMillis()));
    }
  }

  private void submitReport(History id, boolean isNewTrack) {
    long timeMillis = getTimeMillis() - random.nextInt(MAX_LATENCY_MILLIS);
    boolean statesLabel = random.nextBoolean();
    Observation position = createObservation(timeMillis);
    if (isNewTrack) {
      model.reuseId(id, timeMillis);
    }
    model.addReport(id, position, timeMillis, statesLabel);
    submitRequest(
        new Request.Report(
            id.id,
            position,
            getSensor(id),
            new Description(Domain.AIR, null, statesLabel ? id.id : null, null),
            isNewTrack ? Quality.NONE.withNewTrack() : Quality.NONE),
        false);
  }

  private void submitAlert(History id) {
    String type = selectElement(ALERT_TYPES);
    String source = selectSource(id);
    Observation position = createObservation(getTimeMillis());
    model.addAlert(id, position, new RaisedAlert(AlertKind.fromCotType(type), source));
    submitRequest(
        new Request.Report(
            id.id, position, source, new Description(null, null, null, type), Quality.NONE),
        false);
  }

  private void submitMerge(History id) {
    History other = selectElement(histories.stream().filter(candidate -> candidate != id).toList());
    if (model.isLive(id) && model.isLive(other)) {
      model.mergeTracks(id, other, getTimeMillis());
      submitRequest(new Request.Merge(id.id, createKey(), createOrigin(), 0, other.id), false);
    } else if (id.getRoot() != other.getRoot()) {
      submitRequest(new Request.Merge(id.id, createKey(), createOrigin(), 0, other.id), true);
    }
  }

  private void submitSeparation(History id) {
    if (id.primary != null) {
      separatedIds = List.of(id, id.primary);
      model.separateAlias(id, getTimeMillis());
      submitRequest(new Request.Merge(id.id, createKey(), createOrigin(), 0, ""), false);
    }
  }

  /** Decides an amendment now, which the result submits. */
  private Runnable createAmendment(History id) {
    boolean setsLabel = random.nextBoolean();
    boolean clears = random.nextInt(3) == 0;
    Affiliation affiliation =
        clears || setsLabel
            ? null
            : selectElement(List.of(Affiliation.HOSTILE, Affiliation.FRIEND));
    String label = clears || !setsLabel ? null : "amended" + ++serialNumber;
    Request.Amendment request =
        new Request.Amendment(
            id.id, createKey(), createOrigin(), !setsLabel, affiliation, setsLabel, label);
    return () -> {
      applyAmendment(request);
      submitRequest(request, !model.isLive(id));
    };
  }

  private void submitWithdrawal(History id) {
    String source = selectSource(selectElement(histories));
    AlertKind kind = selectElement(List.of(AlertKind.values()));
    long timeMillis = getTimeMillis();
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        model.endAlerts(id, alert -> alert.kind() == kind);
        submitRequest(
            Request.Withdrawal.createCancellation(id.id, source, timeMillis, kind), false);
      }
      case 2, 3 -> {
        model.endAlerts(id, alert -> alert.source().equals(source));
        submitRequest(
            random.nextBoolean()
                ? Request.Withdrawal.createCancellation(id.id, source, timeMillis, null)
                : new Request.Withdrawal(id.id, source, timeMillis, false),
            false);
      }
      default -> {
        model.endAlerts(id, alert -> true);
        submitRequest(
            Request.Withdrawal.createCancellation(id.id, "operator", timeMillis, null)
                .toOperatorRequest(),
            false);
      }
    }
  }

  private void submitDrop(History id) {
    model.dropTrack(id, getTimeMillis());
    submitRequest(
        random.nextBoolean()
            ? new Request.Drop(id.id, createKey(), createOrigin())
            : new Request.Withdrawal(id.id, "operator", getTimeMillis(), true).toOperatorRequest(),
        false);
  }

  /** {@code isRefused} is null for a repetition, which can have any result. */
  private void submitRequest(Request request, Boolean isRefused) {
    pendingCount++;
    long submittedAtMillis = getTimeMillis();
    selectElement(cluster.getMachines())
        .getProcess()
        .submitRequests(
            List.of(request),
            results -> {
              pendingCount--;
              Result result = results.get(0);
              trace.add(
                  submittedAtMillis
                      + (isRefused == null ? " again " : " ")
                      + request
                      + " got "
                      + result);
              if (isRefused == null) {
                return;
              }
              if (result instanceof Result.Refused refused
                  ? !isRefused || refused.reason() != RefusalReason.INVALID
                  : isRefused || result instanceof Result.Unknown) {
                failures.add(request + " got " + result);
              } else if (!isRefused) {
                answeredRequests.add(request);
              }
            });
  }

  void assertPicture(Map<String, TrackState> picture) {
    try {
      assertThat(failures).as("unexpected results").isEmpty();
      assertThat(pendingCount).as("requests without a result").isZero();
      for (History id : histories) {
        TrackState track = picture.get(id.id);
        boolean isShown = id.primary == null && model.isLive(id);
        assertThat(track != null && !track.dropped()).as("%s is shown", id.id).isEqualTo(isShown);
        if (isShown) {
          assertTrack(id, track);
        }
      }
    } catch (AssertionError error) {
      histories.forEach(id -> trace.add("shown: " + picture.get(id.id)));
      throw new AssertionError(
          "seed " + seed + ": " + error.getMessage() + "\n" + String.join("\n", trace), error);
    }
  }

  private void assertTrack(History root, TrackState track) {
    Attributes shown = track.attributes();
    List<History> ids = model.getTrack(root);
    assertThat(shown.getMergedIds())
        .as("aliases of %s", root.id)
        .isEqualTo(ids.stream().skip(1).map(id -> id.id).toList());
    assertThat(shown.alerts().stream().filter(alert -> !alert.isOrderUncertain()).map(Alert::kind))
        .as("certain alerts of %s", root.id)
        .containsExactlyInAnyOrderElementsOf(model.getAlertKinds(root))
        .hasSameSizeAs(shown.alerts());
    assertThat(shown.operatorAffiliation())
        .as("amended affiliation of %s", root.id)
        .isEqualTo(findAmendedValue(root, Field.AFFILIATION));
    assertThat(shown.operatorLabel())
        .as("amended label of %s", root.id)
        .isEqualTo(findAmendedValue(root, Field.LABEL));
    assertLabels(root, shown);
    if (ids.size() == 1 && root.position != null && separatedIds.contains(root)) {
      assertThat(track.observation()).as("position of %s", root.id).isEqualTo(root.position);
    }
  }

  /** A label can have lapsed, and a track that only an alert keeps live shows its last ones. */
  private void assertLabels(History root, Attributes shown) {
    Set<String> labels = new TreeSet<>(List.of(shown.label()));
    shown
        .view()
        .conflicts()
        .forEach(conflict -> labels.add(Objects.toString(conflict.description().label(), "")));
    labels.remove("");
    List<History> ids = model.getTrack(root);
    boolean isReported = ids.stream().anyMatch(id -> id.reportedAtMillis > id.droppedAtMillis);
    long minMillis = getTimeMillis() - cluster.settings.getSupportTimeoutMillis();
    for (History id : histories) {
      boolean isNamed =
          ids.contains(id) && id.namedAtMillis > (isReported ? id.droppedAtMillis : 0);
      if (!isNamed || (isReported && id.reportedAtMillis > minMillis)) {
        assertThat(labels.contains(id.id))
            .as("%s has the label %s", root.id, id.id)
            .isEqualTo(isNamed);
      }
    }
  }

  private Object findAmendedValue(History id, Field field) {
    Amendment amendment = model.findAmendment(id, field);
    return amendment == null ? null : amendment.value();
  }

  private Observation createObservation(long timeMillis) {
    long time = cluster.settings.precision().toTime(timeMillis);
    return new Observation(time, 500_000 + ++serialNumber, 100_000, 100, 100, 0);
  }

  private String selectSource(History id) {
    return random.nextBoolean() ? getSensor(id) : selectElement(ALERT_SOURCES);
  }

  private String getSensor(History id) {
    return "sensor" + histories.indexOf(id);
  }

  private long createKey() {
    return random.nextBoolean() ? Request.NO_OPERATION_ID : random.nextLong();
  }

  private Origin createOrigin() {
    return new Origin("operator", getTimeMillis());
  }

  private long getTimeMillis() {
    return cluster.scheduler.getTrueWallMillis();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
