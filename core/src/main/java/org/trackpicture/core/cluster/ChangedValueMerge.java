package org.trackpicture.core.cluster;

import java.util.Comparator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ChangeTimes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.Sources;

/** Merges the sensors' values of two histories, so that an inherited value reverses no change. */
final class ChangedValueMerge {
  private static final Comparator<Attributes> TYPE_ORDER =
      Comparator.<Attributes>comparingLong(
              values ->
                  Math.max(
                      values.times().changes().cotTypeMillis(), values.times().alertedAtMillis()))
          .thenComparing(compareBy(ChangeTimes::cotTypeMillis));

  private final Attributes ahead;
  private final Attributes behind;

  private ChangedValueMerge(Attributes ahead, Attributes behind) {
    this.ahead = ahead;
    this.behind = behind;
  }

  /**
   * Returns {@code ahead} with each sensors' value that {@code behind} has changed later.
   *
   * @param mayBeRestated whether {@code ahead} has later saved reports, which can have confirmed
   *     its values. Only a name or a change of an alert then replaces one.
   */
  static Attributes mergeValues(Attributes ahead, Attributes behind, boolean mayBeRestated) {
    return new ChangedValueMerge(ahead, behind).selectValues(mayBeRestated);
  }

  private Attributes selectValues(boolean mayBeRestated) {
    boolean isNamed =
        behind.times().isLabelNamed() && (ahead.times().isLabelNamed() || ahead.label().isEmpty());
    boolean changesAlert =
        ahead.isAlert()
            ? behind.times().alertedAtMillis() >= ahead.times().alertedAtMillis()
            : behind.isAlert();
    Attributes ofDomain =
        mayBeRestated
            ? ahead
            : selectOrigin(
                compareBy(ChangeTimes::domainMillis), values -> values.domain() != Domain.UNKNOWN);
    Attributes ofAffiliation =
        mayBeRestated
            ? ahead
            : selectOrigin(
                compareBy(ChangeTimes::affiliationMillis),
                values -> values.affiliation() != Affiliation.UNKNOWN);
    Attributes ofLabel =
        mayBeRestated && !isNamed
            ? ahead
            : selectOrigin(
                Comparator.comparingLong(ChangedValueMerge::getLabelMillis),
                values -> !values.label().isEmpty());
    Attributes ofType =
        (mayBeRestated || ahead.isAlert()) && !changesAlert
            ? ahead
            : selectOrigin(TYPE_ORDER, values -> !values.cotType().isEmpty());
    Attributes ofConflict =
        mayBeRestated
            ? ahead
            : selectOrigin(
                compareBy(ChangeTimes::conflictMillis), values -> values.conflict() != null);
    Quality quality = ahead.quality();
    return new Attributes(
        ofDomain.domain(),
        ofAffiliation.affiliation(),
        ofLabel.label(),
        alignType(ofType, ofDomain.domain(), ofAffiliation.affiliation()),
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
            quality.validitySeconds(),
            quality.isPressureAltitude(),
            quality.isUndated(),
            ofType.quality().cotDetail()),
        ahead.isWithdrawn() && !ofType.isAlert(),
        ahead.times(),
        ofType.alert(),
        ahead.support(),
        ahead.earlierExpiryMillis(),
        ahead.expiredAtMillis());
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

  private static Comparator<Attributes> compareBy(ToLongFunction<ChangeTimes> time) {
    return Comparator.comparingLong(values -> time.applyAsLong(values.times().changes()));
  }

  private static String alignType(Attributes origin, Domain domain, Affiliation affiliation) {
    if (CotAtoms.isAtom(origin.cotType()) && origin.domain() != domain) {
      return "";
    }
    return origin.affiliation() == affiliation
        ? origin.cotType()
        : CotAtoms.replaceAffiliation(origin.cotType(), affiliation);
  }
}
