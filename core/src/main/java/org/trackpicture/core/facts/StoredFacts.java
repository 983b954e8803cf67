package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A track's facts as they were when its position had {@code observationTime}. They hold no
 * position, so they stay valid while the reporting source only repeats its last report elsewhere:
 * an ordinary update stores and sends no facts. Only the hidden facts of a tombstone hold one, if
 * it is later than that of the version.
 */
public record StoredFacts(TrackFacts facts, long observationTime) {

  /** Returns the facts of a live track that show {@code values} and precede every other fact. */
  public static StoredFacts fromUndatedValues(Description values, Decisions decisions) {
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      Object value = values.getValue(field);
      if (value != null) {
        claims.add(Claim.createClaim(field, value, 1));
      }
    }
    List<SourceFacts> sources = List.of(new SourceFacts(Scope.OWN, "", 1, claims));
    return new StoredFacts(
        TrackFacts.NONE.withSources(sources).withAmendments(Amendments.fromDecisions(decisions)),
        0);
  }

  /** Omits the position if {@code version} has it. */
  static StoredFacts fromFacts(TrackFacts facts, TrackState version) {
    Position position = Objects.requireNonNull(facts.position());
    return version.observation().equals(position.observation())
        ? fromFacts(facts)
        : new StoredFacts(facts, version.observation().time());
  }

  static StoredFacts fromFacts(TrackFacts facts) {
    return new StoredFacts(
        facts.withPosition(null), Objects.requireNonNull(facts.position()).observation().time());
  }

  /**
   * Returns the facts at {@code version}, with its position.
   *
   * @param repeatsClaims whether the later reports are known to have stated the same fields as the
   *     last stored one. Only an owner and its standbys know that.
   */
  TrackFacts expandFacts(TrackState version, Precision precision, boolean repeatsClaims) {
    Attributes attributes = version.attributes();
    Observation observation = version.observation();
    SourceFacts reporter =
        observation.time() > observationTime ? facts.findSource(attributes.source()) : null;
    TrackFacts expanded =
        reporter == null
            ? facts
            : replaceSource(
                facts,
                reporter.restateClaims(
                    repeatsClaims ? reporter.getFieldMask(reporter.lastReportAtMillis()) : 0,
                    precision.toMillis(observation.time()),
                    true));
    if (facts.position() != null && observation.time() == observationTime) {
      return expanded;
    }
    return expanded.withPosition(
        new Position(
            observation,
            attributes.quality(),
            attributes.source(),
            attributes.lineage().enteredAtMillis(),
            observation.hasFix(attributes.quality()) || expanded.getLastReportMillis() != 0));
  }

  static TrackFacts replaceSource(TrackFacts facts, SourceFacts source) {
    return facts.withSources(
        TrackFacts.joinLists(
            facts.sources(), List.of(source), SourceFacts.KEY_ORDER, (held, next) -> next));
  }

  /**
   * Returns whether moving the live track to {@code report} changes neither its view nor anything
   * that {@link #expandFacts} does not imply.
   */
  boolean impliesReport(Request.Report report, ClusterSettings settings) {
    SourceFacts reporter = facts.findSource(report.source());
    long droppedAtMillis = reporter == null ? 0 : facts.getDroppedAtMillis(reporter.scope());
    if (reporter == null
        || hasDeferredDrop()
        || reporter.lastReportAtMillis() <= droppedAtMillis
        || reporter.lastReportAtMillis()
            >= settings.precision().toMillis(report.observation().time())) {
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
    return fieldMask == reporter.getFieldMask(reporter.lastReportAtMillis())
        && (facts.sources().size() == 1 || haveOthersLapsed(reporter, settings));
  }

  private boolean hasDeferredDrop() {
    return !facts.drops().isEmpty() && !facts.drops().stream().allMatch(facts::isInForce);
  }

  private boolean haveOthersLapsed(SourceFacts reporter, ClusterSettings settings) {
    long minActiveMillis = reporter.lastReportAtMillis() - settings.getSupportTimeoutMillis();
    return facts.sources().stream()
        .allMatch(other -> other.equals(reporter) || other.getLastActiveMillis() < minActiveMillis);
  }

  public void writeTo(ByteWriter writer) {
    facts.writeTo(writer.writeSigned(observationTime));
  }

  public static StoredFacts readFrom(ByteReader reader) {
    long observationTime = reader.readSigned();
    return new StoredFacts(TrackFacts.readFrom(reader), observationTime);
  }
}
