package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AccuracyHysteresis;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ChangeTimes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.UndatedObservations;

/** Decides what a report with a later observation does to a track. */
final class ReportRules {
  /** A track moves to an implausible position once this many consecutive reports agree on it. */
  static final int RELOCATION_REPORT_COUNT = 3;

  /**
   * A position outranks much coarser ones for this long: the AIS interval of an anchored vessel.
   */
  private static final long GOOD_POSITION_MILLIS = 180_000;

  /** The copies of one undated message from several receivers arrive within this time. */
  private static final long MAX_RECEIVER_SPREAD_MILLIS = 5_000;

  /**
   * Consecutive reports that agree with each other, but not with the position at {@code heldTime}.
   */
  private record Relocation(long heldTime, Request.Report lastReport, int reportCount) {}

  private static final Description UNKNOWN_DOMAIN =
      new Description(Domain.UNKNOWN, null, null, null);

  private final ClusterSettings settings;
  private final UndatedObservations undatedObservations;
  private final AccuracyRounding rounding;
  private final AccuracyHysteresis hysteresis;
  private final SupportTracker supportTracker;
  private final SourceTimes sourceTimes;
  private final Map<String, Relocation> relocationsByTrack = new HashMap<>();

  ReportRules(ClusterSettings settings, ObservationHistory history) {
    this.settings = settings;
    undatedObservations =
        new UndatedObservations(settings.precision(), settings.expiryMillis(), history);
    rounding = new AccuracyRounding(settings.precision());
    supportTracker = new SupportTracker(settings);
    sourceTimes = new SourceTimes(settings.precision());
    hysteresis = new AccuracyHysteresis(settings.precision());
  }

  /**
   * Returns the attributes of a track that {@code report} creates. Its domain always has a source.
   */
  static Attributes createAttributes(Request.Report report) {
    return DescriptionMerge.mergeDescription(
            Attributes.NONE,
            report.source(),
            report.description().inheritFrom(UNKNOWN_DOMAIN),
            false)
        .withQuality(report.quality().toStoredForm(), false);
  }

  /** Returns whether {@code attributes} have all that {@code report} states. */
  static boolean showsReport(Attributes attributes, Request.Report report) {
    Accuracy shown = attributes.quality().accuracy();
    return AccuracyHysteresis.canShowAs(report.quality().accuracy(), shown)
        && DescriptionMerge.mergeDescription(
                attributes, report.source(), report.description(), false)
            .withQuality(report.quality().withAccuracy(shown).toStoredForm(), false)
            .equals(attributes);
  }

  /** Returns the next contents of the track, or null if the position is implausible. */
  @Nullable TrackState decideState(TrackState held, Request.Report report, long clusterTimeMillis) {
    if (report.quality().isUndated() && undatedObservations.isCopyOrEarlier(report, held)) {
      return held;
    }
    if (held.dropped()) {
      return reviveTrack(held, report, clusterTimeMillis);
    }
    Attributes attributes =
        supportTracker.mergeDescription(
            held, report.source(), report.description(), clusterTimeMillis);
    // A sensor can correct the domain in the same report, so either domain's speed suffices.
    if (!isReachable(held, held.attributes().domain(), report)
        && (attributes.domain() == Domain.UNKNOWN
            || !isReachable(held, attributes.domain(), report))
        && !confirmRelocation(held, report)) {
      return null;
    }
    long intervalMillis =
        settings.precision().toMillis(report.observation().time() - held.observation().time());
    boolean isExact = attributes.isAlert() || report.quality().isManual();
    if (Kinematics.isCoarseCopy(settings.precision(), held, report)
        && !isExact
        && intervalMillis < getGoodPositionMillis(held.attributes())) {
      return held.withContents(held.observation(), attributes, false);
    }
    String primarySource = held.attributes().sources().getPrimarySource();
    if (!report.isAlert() && !primarySource.isEmpty() && !primarySource.equals(report.source())) {
      attributes = attributes.withSharedSources();
    }
    Accuracy accuracy = hysteresis.selectAccuracy(report, held.attributes().quality().accuracy());
    // The copies of an undated report are recognized by its exact values.
    Observation rounded =
        (isExact || report.quality().isUndated())
            ? report.observation()
            : rounding.roundObservation(report.observation(), accuracy, held.observation());
    return held.withContents(
        rounded,
        supportTracker
            .storeSupport(held, attributes, clusterTimeMillis)
            .withQuality(report.quality().withAccuracy(accuracy).toStoredForm(), false),
        false);
  }

  /**
   * Returns the attributes of the live track {@code held} after a description without a position.
   */
  Attributes mergeDescription(
      TrackState held, String source, Description description, long clusterTimeMillis) {
    return supportTracker.mergeDescription(held, source, description, clusterTimeMillis);
  }

  /**
   * Returns whether {@code report}, whose position is not the latest, is its source's latest
   * description of the live track {@code held}. A TAK gateway's echo has a CoT type and a rounded
   * time, and must not set the generic or amended values that it repeats.
   */
  boolean isLatestDescription(TrackState held, Request.Report report) {
    boolean canBeEcho =
        report.description().cotType() != null
            && report.offsetMillis() == 0
            && !held.attributes().sources().includesSource(report.source())
            && mayRepeatShownState(held, report);
    return !canBeEcho
        && !report.quality().isUndated()
        && sourceTimes.isLatest(held, report)
        && isReachable(held, held.attributes().domain(), report);
  }

  private boolean mayRepeatShownState(TrackState held, Request.Report report) {
    Attributes shown = held.attributes();
    ChangeTimes changes = shown.times().changes();
    long changedAtMillis =
        LongStream.of(
                changes.domainMillis(),
                changes.affiliationMillis(),
                changes.labelMillis(),
                changes.cotTypeMillis(),
                shown.decisions().getLastAmendment().decidedAtMillis()
                    + ClusterSettings.MAX_FUTURE_MILLIS
                    + TimeBase.RESULT_BOUND_MILLIS)
            .max()
            .orElseThrow();
    String type = Objects.requireNonNull(report.description().cotType());
    // A track without a type is sent with a generic one, and a wholly unknown one as a-u-G.
    boolean hasShownType =
        type.equals(shown.getShownCotType())
            || type.equals("a-u-G")
            || (type.length() == "a-u-G".length() && report.domain() == shown.domain());
    return report.getTimeMillis(settings.precision()) <= changedAtMillis
        || (hasShownType
            && report.affiliation() == shown.getShownAffiliation()
            && (report.label() == null || shown.getShownLabel().equals(report.label())));
  }

  /** {@code held} is the state before {@code report}, after which the track is live. */
  void recordReportTime(@Nullable TrackState held, Request.Report report) {
    sourceTimes.addReport(held, report);
  }

  /** See {@link SourceTimes#getLastReportMillis}. */
  long getMaxReportMillis(TrackState held, String source) {
    return held.dropped() ? Long.MAX_VALUE : sourceTimes.getLastReportMillis(held, source);
  }

  SourceTimes getSourceTimes() {
    return sourceTimes;
  }

  void onDropped(String trackId) {
    sourceTimes.removeTrack(trackId);
    hysteresis.removeTrack(trackId);
    relocationsByTrack.remove(trackId);
    supportTracker.removeTrack(trackId);
  }

  /**
   * An id that returns at an implausible position is another object, to which no earlier decision
   * applies.
   */
  private TrackState reviveTrack(
      TrackState tombstone, Request.Report report, long clusterTimeMillis) {
    Decisions decisions =
        Kinematics.isReachable(
                settings.precision(),
                tombstone.attributes().domain(),
                tombstone.observation(),
                tombstone.attributes().quality(),
                report.observation(),
                report.quality().toStoredForm())
            ? tombstone.attributes().decisions().withDropOrigin(Origin.NONE)
            : Decisions.createCleared(
                Math.min(
                    clusterTimeMillis, settings.precision().toMillis(report.observation().time())));
    return tombstone.withContents(
        report.observation(), createAttributes(report).withDecisions(decisions), false);
  }

  /** A track must not become stale or expire while coarse reports of it arrive. */
  private long getGoodPositionMillis(Attributes held) {
    return held.isWithdrawn()
        ? 0
        : Math.min(
            GOOD_POSITION_MILLIS,
            Math.min(held.getStaleAfterMillis(), settings.expiryMillis()) / 2);
  }

  private boolean isReachable(TrackState held, Domain domain, Request.Report report) {
    return Kinematics.isReachable(
        settings.precision(),
        domain,
        held.observation(),
        held.attributes().quality(),
        report.observation(),
        report.quality());
  }

  /** Counts {@code report}, unless it is a repetition, and returns whether enough reports agree. */
  boolean confirmRelocation(TrackState held, Request.Report report) {
    Relocation earlier = relocationsByTrack.get(held.id());
    int reportCount = 1;
    if (earlier != null && earlier.heldTime() == held.observation().time()) {
      Request.Report last = earlier.lastReport();
      long intervalMillis =
          settings.precision().toMillis(report.observation().time() - last.observation().time());
      if (intervalMillis
          <= ((report.quality().isUndated()
                  && UndatedObservations.haveEqualValues(report.observation(), last.observation()))
              ? MAX_RECEIVER_SPREAD_MILLIS
              : 0)) {
        return false;
      }
      if (Kinematics.isReachable(
          settings.precision(),
          held.attributes().domain(),
          last.observation(),
          last.quality(),
          report.observation(),
          report.quality())) {
        reportCount += earlier.reportCount();
      }
    }
    relocationsByTrack.put(
        held.id(), new Relocation(held.observation().time(), report, reportCount));
    return reportCount >= RELOCATION_REPORT_COUNT;
  }
}
