package org.trackpicture.lab.benchmark;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AccuracyHysteresis;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadReport;

/** Turns reports into updates as a shard's owner does, without a cluster. */
public final class UpdateSequencer {
  static final long START_MILLIS = 1_800_000_000_000L;

  private final Precision precision;
  private final ClusterSettings settings;
  private final AccuracyRounding rounding;
  private final AccuracyHysteresis hysteresis;
  private final Map<String, TrackState> stateById = new HashMap<>();

  public UpdateSequencer(Precision precision) {
    this.precision = precision;
    settings =
        new ClusterSettings(precision, new ShardMap(List.of(), 1, 1), 1_800_000, Integer.MAX_VALUE);
    rounding = new AccuracyRounding(precision);
    hysteresis = new AccuracyHysteresis(precision);
  }

  /** Returns the update for {@code report}, or null if the report is superseded. */
  public @Nullable TrackState sequenceReport(LoadReport report, int epoch, int ownerId) {
    Request.Report request = report.toRequest(precision, START_MILLIS);
    Observation observation = request.observation();
    TrackState previous = stateById.get(report.trackId());
    if (previous != null && previous.observation().time() >= observation.time()) {
      return null;
    }
    Accuracy accuracy = report.accuracy();
    if (previous != null) {
      accuracy = hysteresis.selectAccuracy(request, previous.attributes().quality().accuracy());
      observation = rounding.roundObservation(observation, accuracy, previous.observation());
    }
    Attributes attributes =
        previous == null
            ? Objects.requireNonNull(
                    TrackVersions.createState(
                        report.trackId(), RequestFacts.createFacts(request, settings), settings))
                .attributes()
            : previous.attributes();
    TrackState state =
        new TrackState(
            previous == null ? report.trackId() : previous.id(),
            previous == null ? 1 : previous.version() + 1,
            epoch,
            ownerId,
            observation,
            attributes.withQuality(request.quality().withAccuracy(accuracy)),
            false);
    stateById.put(state.id(), state);
    return state;
  }
}
