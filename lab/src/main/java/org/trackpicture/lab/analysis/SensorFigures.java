package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.load.SensedObject;
import org.trackpicture.lab.load.SensorField;
import org.trackpicture.lab.load.TrueState;
import org.trackpicture.lab.scenario.Figure;

/** Compares the picture of a multi-sensor load with the true objects. */
final class SensorFigures {
  private static final double BACKWARD_DEVIATION_COUNT = 4;
  private static final int ADDRESS_SCAN_COUNT = 3;

  /** It is no multiple of a second, so that it does not follow any sensor's scans. */
  private static final int SAMPLE_INTERVAL_MILLIS = 2_371;

  private final HistoryHeader.Run run;
  private final Precision precision;
  private final Merges merges;
  private final List<SensedObject> objects;
  private final Map<String, TrackHistory> tracksById = new HashMap<>();

  /** Each track's versions, by the time at which their results arrived or they were first shown. */
  private final Map<String, NavigableMap<Integer, SavedUpdate>> timelinesById = new HashMap<>();

  private long stepCount;
  private long backwardStepCount;
  private long sampleCount;
  private long symbolCount;
  private double errorMetres;
  private double singleErrorMetres;
  private long addressDuplicateCount;

  private SensorFigures(CheckContext context, List<List<SavedUpdate>> updatesByTrack) {
    History history = context.history();
    run = history.run();
    precision = run.lab().precision();
    merges = context.merges();
    objects = SensorField.planObjects(run.seed(), run.objectCount());
    for (int index = 0; index < updatesByTrack.size(); index++) {
      NavigableMap<Integer, SavedUpdate> timeline = new TreeMap<>();
      int millis = Integer.MIN_VALUE;
      for (SavedUpdate update : updatesByTrack.get(index)) {
        Submission report = update.getPositionReport();
        if (update.isDrop() || update.hasKnownPosition()) {
          millis =
              Math.max(millis + 1, report == null ? update.savedMillis() : report.resultMillis());
          timeline.put(millis, update);
        }
      }
      TrackHistory track = history.tracks().get(index);
      tracksById.put(track.id(), track);
      timelinesById.put(track.id(), timeline);
    }
  }

  /** Returns no figure for another load. */
  static Map<Figure, Double> measureFigures(
      CheckContext context, List<List<SavedUpdate>> updatesByTrack) {
    return context.getRun().objectCount() == 0
        ? Map.of()
        : new SensorFigures(context, updatesByTrack).measureObjects();
  }

  private Map<Figure, Double> measureObjects() {
    for (SensedObject object : objects) {
      List<String> trackIds = object.listTrackIds();
      trackIds.forEach(trackId -> countSteps(object, trackId));
      samplePositions(object);
      int longestScanMillis =
          object.sightings().stream()
              .mapToInt(sighting -> sighting.radar().scanMillis())
              .max()
              .orElseThrow();
      int dueMillis = object.startMillis() + ADDRESS_SCAN_COUNT * longestScanMillis;
      if (!object.address().isEmpty() && findLastDuplicateMillis(trackIds) > dueMillis) {
        addressDuplicateCount++;
      }
    }
    return Map.of(
        Figure.BACKWARD_STEP_COUNT, (double) backwardStepCount,
        Figure.BACKWARD_STEP_FRACTION, (double) backwardStepCount / stepCount,
        Figure.POSITION_ERROR_M, errorMetres / sampleCount,
        Figure.SINGLE_SENSOR_ERROR_M, singleErrorMetres / sampleCount,
        Figure.POSITION_ERROR_RATIO, errorMetres / singleErrorMetres,
        Figure.SYMBOLS_PER_OBJECT, (double) symbolCount / sampleCount,
        Figure.ADDRESS_DUPLICATE_COUNT, (double) addressDuplicateCount,
        Figure.MIXED_SYMBOL_FRACTION, measureMixedFraction());
  }

  private NavigableMap<Integer, SavedUpdate> getTimeline(String trackId) {
    return timelinesById.getOrDefault(trackId, new TreeMap<>());
  }

  /** An object at rest has no course, so its steps do not count. */
  private void countSteps(SensedObject object, String trackId) {
    LongFunction<TrueState> path = object.paths().get();
    // A step without a known report is held to the finest accuracy.
    double finestMetres =
        object.sightings().stream()
            .mapToDouble(sighting -> sighting.radar().noise().positionMetres())
            .min()
            .orElseThrow();
    Observation previous = null;
    for (SavedUpdate update : getTimeline(trackId).values()) {
      Observation next = update.isDrop() ? null : update.getObservation();
      if (previous != null && next != null && next.time() > previous.time()) {
        TrueState truth = path.apply(Math.max(0, update.getObservedMillis()));
        Submission report = update.getPositionReport();
        if (truth.speed() > 0) {
          stepCount++;
          double backMetres = getAdvanceMetres(truth, previous) - getAdvanceMetres(truth, next);
          double accuracyMetres =
              report == null ? finestMetres : report.accuracy().horizontalMetres();
          backwardStepCount += backMetres > BACKWARD_DEVIATION_COUNT * accuracyMetres ? 1 : 0;
        }
      }
      previous = next;
    }
  }

  private double getAdvanceMetres(TrueState truth, Observation observation) {
    Displacement displacement = getDisplacement(truth, observation);
    double radians = Math.toRadians(truth.course());
    return displacement.northMetres() * Math.cos(radians)
        + displacement.eastMetres() * Math.sin(radians);
  }

  private Displacement getDisplacement(TrueState truth, Observation observation) {
    return truth.getDisplacement(
        precision.toDegrees(observation.latitude()), precision.toDegrees(observation.longitude()));
  }

  /**
   * Adds the mean error of the object's symbols, and that of its sensors' last answered reports.
   */
  private void samplePositions(SensedObject object) {
    LongFunction<TrueState> path = object.paths().get();
    List<NavigableMap<Integer, Observation>> sensorTimelines =
        object.sightings().stream()
            .map(sighting -> createSensorTimeline(object, sighting))
            .toList();
    for (int millis = run.warmupMillis();
        millis < run.getLoadEndMillis();
        millis += SAMPLE_INTERVAL_MILLIS) {
      List<Observation> symbols = new ArrayList<>();
      for (String symbolId : findSymbolIds(object, millis)) {
        symbols.add(getTimeline(symbolId).floorEntry(millis).getValue().getObservation());
      }
      List<Observation> reports = new ArrayList<>();
      for (NavigableMap<Integer, Observation> timeline : sensorTimelines) {
        if (timeline.floorKey(millis) != null) {
          reports.add(timeline.floorEntry(millis).getValue());
        }
      }
      if (!symbols.isEmpty() && !reports.isEmpty()) {
        TrueState truth = path.apply(millis);
        sampleCount++;
        symbolCount += symbols.size();
        errorMetres += computeMeanError(truth, symbols);
        singleErrorMetres += computeMeanError(truth, reports);
      }
    }
  }

  private double computeMeanError(TrueState truth, List<Observation> observations) {
    return observations.stream()
        .mapToDouble(observation -> getDisplacement(truth, observation).getLengthMetres())
        .average()
        .orElseThrow();
  }

  /** A sensor's reports are recorded with the track that their results name. */
  private NavigableMap<Integer, Observation> createSensorTimeline(
      SensedObject object, SensedObject.Sighting sighting) {
    NavigableMap<Integer, Observation> timeline = new TreeMap<>();
    object.listTrackIds().stream()
        .flatMap(trackId -> Stream.ofNullable(tracksById.get(trackId)))
        .flatMap(track -> track.submissions().stream())
        .filter(report -> report.sensorIndex() == sighting.radar().index())
        .filter(
            report -> report.outcome() == Outcome.SAVED || report.outcome() == Outcome.SUPERSEDED)
        .sorted(Comparator.comparingInt(Submission::resultMillis))
        .forEach(
            report -> {
              if (timeline.isEmpty()
                  || timeline.lastEntry().getValue().time() < report.observation().time()) {
                timeline.put(report.resultMillis(), report.observation());
              }
            });
    return timeline;
  }

  /** Returns the live tracks that show {@code object} at {@code millis}. */
  private Set<String> findSymbolIds(SensedObject object, int millis) {
    return object.listTrackIds().stream()
        .filter(trackId -> getTimeline(trackId).floorKey(millis) != null)
        .map(trackId -> isLive(trackId, millis) ? trackId : merges.findPrimaryId(trackId, millis))
        .filter(trackId -> isLive(trackId, millis))
        .collect(Collectors.toSet());
  }

  private boolean isLive(String trackId, int millis) {
    Map.Entry<Integer, SavedUpdate> entry = getTimeline(trackId).floorEntry(millis);
    return entry != null && !entry.getValue().isDrop();
  }

  /** Returns the end of the last time in which several of {@code trackIds} were live, or 0. */
  private int findLastDuplicateMillis(List<String> trackIds) {
    int[] endMillis =
        trackIds.stream()
            .map(this::getTimeline)
            .filter(timeline -> !timeline.isEmpty())
            .mapToInt(
                timeline ->
                    timeline.lastEntry().getValue().isDrop()
                        ? timeline.lastKey()
                        : run.getLoadEndMillis())
            .sorted()
            .toArray();
    return endMillis.length < 2 ? 0 : endMillis[endMillis.length - 2];
  }

  /** Returns the highest share of symbols that hold several objects at one time. */
  private double measureMixedFraction() {
    double maxFraction = 0;
    for (int millis = run.warmupMillis();
        millis < run.getLoadEndMillis();
        millis += SAMPLE_INTERVAL_MILLIS) {
      Map<String, Integer> objectCounts = new HashMap<>();
      for (SensedObject object : objects) {
        findSymbolIds(object, millis)
            .forEach(symbolId -> objectCounts.merge(symbolId, 1, Integer::sum));
      }
      long mixedCount = objectCounts.values().stream().filter(count -> count > 1).count();
      maxFraction = Math.max(maxFraction, (double) mixedCount / Math.max(1, objectCounts.size()));
    }
    return maxFraction;
  }
}
