package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Interned;

/**
 * A track's facts as they were when its position had {@code observationTime}. They hold no
 * position, so they stay valid while the reporting source only repeats its last report elsewhere:
 * an ordinary update stores and sends no facts. Only the hidden facts of a tombstone hold one, if
 * it is later than that of the version.
 *
 * <p>Most tracks have only the facts of one report, which take one object here instead of nine.
 *
 * @param explicitFacts all facts except those of such a report
 * @param stated what {@code source} has stated at {@code statedAtMillis} in that report, or null
 */
public record StoredFacts(
    TrackFacts explicitFacts,
    long observationTime,
    @Interned String source,
    @Nullable Description stated,
    long statedAtMillis) {

  /** Equal {@code facts} give equal results. */
  public static StoredFacts of(TrackFacts facts, long observationTime) {
    if (facts.sources().size() == 1 && facts.withSources(List.of()).equals(TrackFacts.NONE)) {
      SourceFacts only = facts.sources().get(0);
      long timeMillis = only.lastReportAtMillis();
      Description stated = Description.fromValues(only::findValue);
      if (only.scope().equals(Scope.OWN)
          && Scope.ofSource(only.source()).equals(Scope.OWN)
          && only.claims().equals(Claim.createClaims(stated, timeMillis))) {
        return new StoredFacts(TrackFacts.NONE, observationTime, only.source(), stated, timeMillis);
      }
    }
    return new StoredFacts(facts, observationTime, "", null, 0);
  }

  /** Returns all facts. For most tracks, it creates them. */
  public TrackFacts facts() {
    return stated == null
        ? explicitFacts
        : TrackFacts.ofSource(source, statedAtMillis, Claim.createClaims(stated, statedAtMillis));
  }

  /** Returns equal facts that refer to {@code values}, or to its texts, where those are equal. */
  @SuppressWarnings("ReferenceEquality")
  public StoredFacts shareValues(Description values) {
    if (stated != null) {
      return values == stated || !values.equals(stated)
          ? this
          : new StoredFacts(explicitFacts, observationTime, source, values, statedAtMillis);
    }
    TrackFacts shared = SharedTexts.shareTexts(explicitFacts, values);
    return shared == explicitFacts
        ? this
        : new StoredFacts(shared, observationTime, source, null, statedAtMillis);
  }

  /** Returns the facts of a live track that show {@code values} and precede every other fact. */
  public static StoredFacts fromUndatedValues(Description values, Decisions decisions) {
    return of(
        TrackFacts.ofSource("", 1, Claim.createClaims(values, 1))
            .withAmendments(Amendments.fromDecisions(decisions)),
        0);
  }

  /** Omits the position if {@code version} has it. */
  static StoredFacts fromFacts(TrackFacts facts, TrackState version) {
    Position position = Objects.requireNonNull(facts.position());
    return version.observation().equals(position.observation())
        ? fromFacts(facts)
        : of(facts, version.observation().time());
  }

  static StoredFacts fromFacts(TrackFacts facts) {
    return of(
        facts.withPosition(null), Objects.requireNonNull(facts.position()).observation().time());
  }

  /**
   * Returns the facts at {@code version}, with its position.
   *
   * @param repeatsClaims whether the later reports are known to have stated the same fields as the
   *     last stored one. Only an owner and its standbys know that.
   */
  TrackFacts expandFacts(TrackState version, Precision precision, boolean repeatsClaims) {
    TrackFacts facts = facts();
    long time = version.observation().time();
    SourceFacts reporter =
        time > observationTime ? facts.findSource(version.attributes().source()) : null;
    if (reporter != null) {
      int fieldMask = repeatsClaims ? reporter.getFieldMask(reporter.lastReportAtMillis()) : 0;
      List<SourceFacts> sources = new ArrayList<>(facts.sources());
      sources.set(
          sources.indexOf(reporter),
          reporter.restateClaims(fieldMask, precision.toMillis(time), true));
      facts = facts.withSources(List.copyOf(sources));
    }
    return facts.position() != null && time == observationTime
        ? facts
        : facts.withPosition(Position.fromVersion(version, facts.getLastReportMillis() != 0));
  }

  /**
   * Returns whether {@code report} follows the last stored one of its source, and states the same.
   * It then only raises times, as {@link #expandFacts} does for a move.
   */
  boolean isRepeatedBy(Request.Report report, ClusterSettings settings) {
    long timeMillis = settings.precision().toMillis(report.observation().time());
    if (stated != null && !report.quality().hasCachedLabel()) {
      return 0 < statedAtMillis
          && statedAtMillis < timeMillis
          && source.equals(report.source())
          && stated.equals(report.description());
    }
    TrackFacts facts = facts();
    SourceFacts reporter = facts.findSource(report.source());
    long droppedAtMillis = reporter == null ? 0 : facts.getDroppedAtMillis(reporter.scope());
    if (reporter == null
        || (!facts.drops().isEmpty() && !facts.drops().stream().allMatch(facts::isInForce))
        || reporter.lastReportAtMillis() <= droppedAtMillis
        || reporter.lastReportAtMillis() >= timeMillis) {
      return false;
    }
    int fieldMask = report.description().getFieldMask();
    if (report.quality().hasCachedLabel() && report.label() != null) {
      Claim name = reporter.findClaim(Field.LABEL);
      fieldMask &= ~Field.LABEL.getBit();
      if (name == null
          || name.statedAtMillis()
              <= Math.max(droppedAtMillis, RequestFacts.getCachedLabelMillis(report) - 1)
          || !name.value().equals(report.label())) {
        return false;
      }
    }
    for (Claim claim : reporter.claims()) {
      if ((fieldMask & claim.field().getBit()) != 0
          && !claim.value().equals(report.description().getValue(claim.field()))) {
        return false;
      }
    }
    return fieldMask == reporter.getFieldMask(reporter.lastReportAtMillis());
  }

  /** Returns whether no source's claims lapse or return if {@code report} follows {@code held}. */
  boolean keepsSupport(TrackState held, Request.Report report, ClusterSettings settings) {
    if (explicitFacts.sources().size() <= 1) {
      return true;
    }
    SourceFacts reporter = explicitFacts.findSource(report.source());
    if (reporter == null) {
      return false;
    }
    Precision precision = settings.precision();
    long timeoutMillis = settings.getSupportTimeoutMillis();
    long beforeMillis =
        Math.max(reporter.getSupportMillis(), getMoveMillis(reporter, held, precision));
    long afterMillis = Math.max(beforeMillis, precision.toMillis(report.observation().time()));
    for (SourceFacts other : explicitFacts.sources()) {
      long otherMillis =
          Math.max(other.getLastActiveMillis(), getMoveMillis(other, held, precision));
      boolean areBothActive =
          otherMillis >= afterMillis - timeoutMillis
              && beforeMillis >= otherMillis - timeoutMillis
              && !FederatedFacts.hasFederate(explicitFacts);
      if (!areBothActive
          && otherMillis >= beforeMillis - timeoutMillis
          && !other.source().equals(report.source())) {
        return false;
      }
    }
    return true;
  }

  /** Returns the time of the last move by {@code mover} that {@code version} implies, or 0. */
  private long getMoveMillis(SourceFacts mover, TrackState version, Precision precision) {
    long time = version.observation().time();
    return time > observationTime && mover.source().equals(version.attributes().source())
        ? precision.toMillis(time)
        : 0;
  }
}
