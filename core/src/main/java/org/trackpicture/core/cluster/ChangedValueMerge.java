package org.trackpicture.core.cluster;

import java.util.Comparator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ChangeTimes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.Sources;

/** Merges the sensors' values of two histories, so that an inherited value reverses no change. */
final class ChangedValueMerge {
  private final Attributes ahead;
  private final Attributes behind;

  private ChangedValueMerge(Attributes ahead, Attributes behind) {
    this.ahead = ahead;
    this.behind = behind;
  }

  /**
   * Returns {@code ahead} with each sensors' value that {@code behind} has changed later. Neither
   * may have an alert.
   *
   * @param mayBeRestated whether {@code ahead} has later saved reports, which can have confirmed
   *     its values
   */
  static Attributes mergeValues(
      Attributes ahead, Attributes behind, boolean isPresentAhead, boolean mayBeRestated) {
    Attributes present = isPresentAhead ? ahead : behind;
    Attributes restored = isPresentAhead ? behind : ahead;
    ChangedValueMerge merge = new ChangedValueMerge(ahead, behind);
    if (!areContradictory(present, restored)) {
      return merge.selectValues(mayBeRestated, null);
    }
    return DescriptionMerge.mergeDescription(
        merge.selectValues(mayBeRestated, present),
        restored.sources().affiliation(),
        new Description(null, restored.affiliation(), null, null),
        false);
  }

  /** Returns whether {@code present} has never had a value that {@code restored} has. */
  static boolean lacksInitialValue(Attributes present, Attributes restored) {
    ChangeTimes changes = present.times().changes();
    return (changes.domainMillis() == 0
            && present.domain() == Domain.UNKNOWN
            && restored.domain() != Domain.UNKNOWN)
        || (changes.affiliationMillis() == 0 && present.affiliation() != restored.affiliation())
        || (changes.labelMillis() == 0 && present.label().isEmpty() && !restored.label().isEmpty());
  }

  /** Returns whether two sources state different affiliations for one life of the track. */
  private static boolean areContradictory(Attributes first, Attributes second) {
    return Stream.of(first, second)
            .allMatch(
                values ->
                    values.affiliation() != Affiliation.UNKNOWN
                        && !values.sources().affiliation().isEmpty())
        && first.affiliation() != second.affiliation()
        && !first.sources().affiliation().equals(second.sources().affiliation())
        && first.times().drop().equals(second.times().drop());
  }

  /** {@code ofDisputed} has the affiliation that stays although the other contradicts it. */
  private Attributes selectValues(boolean mayBeRestated, @Nullable Attributes ofDisputed) {
    boolean isNamed =
        behind.times().isLabelNamed() && (ahead.times().isLabelNamed() || ahead.label().isEmpty());
    Attributes ofDomain =
        selectValue(
            mayBeRestated,
            values -> values.times().changes().domainMillis(),
            values -> values.domain() != Domain.UNKNOWN,
            Sources::domain);
    Attributes ofAffiliation =
        ofDisputed != null
            ? ofDisputed
            : selectValue(
                mayBeRestated,
                values -> values.times().changes().affiliationMillis(),
                values -> values.affiliation() != Affiliation.UNKNOWN,
                Sources::affiliation);
    Attributes ofLabel =
        selectValue(
            mayBeRestated && !isNamed,
            ChangedValueMerge::getLabelMillis,
            values -> !values.label().isEmpty(),
            Sources::label);
    Attributes ofType =
        selectValue(
            mayBeRestated,
            ChangedValueMerge::getTypeMillis,
            values -> !values.cotType().isEmpty(),
            Sources::cotType);
    if (CotAtoms.isAtom(ofType.cotType()) && ofType.domain() != ofDomain.domain()) {
      ofType = ofDomain;
    }
    Attributes ofConflict =
        mayBeRestated && ahead.conflict() != null
            ? ahead
            : selectOrigin(
                Comparator.comparingLong(values -> values.times().changes().conflictMillis()),
                values -> values.conflict() != null);
    Quality quality = ahead.quality();
    return new Attributes(
        ofDomain.domain(),
        ofAffiliation.affiliation(),
        ofLabel.label(),
        alignType(ofType, ofAffiliation.affiliation()),
        new Sources(
            ofDomain.sources().domain(),
            ofAffiliation.sources().affiliation(),
            ofLabel.sources().label(),
            ofType.sources().cotType(),
            ahead.sources().isShared()),
        ofConflict.conflict(),
        ahead.decisions(),
        new Quality(
            quality.accuracy(),
            quality.validitySeconds() == 0
                    && ahead.times().alertedAtMillis() > behind.times().alertedAtMillis()
                ? behind.quality().validitySeconds()
                : quality.validitySeconds(),
            quality.isPressureAltitude(),
            quality.isUndated(),
            ofType.quality().cotDetail()),
        ahead.isWithdrawn(),
        ahead.times(),
        ofType.alert(),
        ahead.support(),
        ahead.earlierExpiryMillis(),
        ahead.expiredAtMillis());
  }

  /** A report that restates a value cannot have replaced a manual entry's, or made one unknown. */
  private Attributes selectValue(
      boolean mayBeRestated,
      ToLongFunction<Attributes> getMillis,
      Predicate<Attributes> hasValue,
      Function<Sources, String> getSource) {
    boolean outlastsReports =
        (!hasValue.test(ahead) || getSource.apply(behind.sources()).equals(Sources.MANUAL_ENTRY))
            && getMillis.applyAsLong(behind) >= ahead.times().drop().decidedAtMillis();
    return mayBeRestated && !outlastsReports
        ? ahead
        : selectOrigin(Comparator.comparingLong(getMillis), hasValue);
  }

  /** An alert dates the type too, even if no source has stated one. */
  private static long getTypeMillis(Attributes values) {
    return values.sources().cotType().isEmpty() && values.cotType().isEmpty()
        ? values.times().drop().decidedAtMillis()
        : values.times().changes().cotTypeMillis();
  }

  /** If neither history has changed a value, each can still have created the track with its own. */
  private Attributes selectOrigin(Comparator<Attributes> order, Predicate<Attributes> hasValue) {
    return order.thenComparing(hasValue::test).compare(behind, ahead) > 0 ? behind : ahead;
  }

  /** A name that restates the label dates it too, although it is no change. */
  private static long getLabelMillis(Attributes values) {
    RequestTimes times = values.times();
    return Math.max(
        times.changes().labelMillis(), times.isLabelNamed() ? times.namedAtMillis() : 0);
  }

  private static String alignType(Attributes origin, Affiliation affiliation) {
    return origin.affiliation() == affiliation
        ? origin.cotType()
        : CotAtoms.replaceAffiliation(origin.cotType(), affiliation);
  }
}
