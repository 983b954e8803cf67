package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;

/**
 * The operators' decisions about a track. A null value leaves the attribute to the sensors; its
 * origin then tells when it was cleared.
 *
 * @param dropOrigin {@link Origin#NONE}, except in the tombstone of an operator's drop
 */
public record Decisions(
    @Nullable Affiliation affiliation,
    Origin affiliationOrigin,
    @Nullable String label,
    Origin labelOrigin,
    Origin dropOrigin) {
  public static final Decisions NONE = createCleared(0);

  /** Returns no values, in a form that outranks every decision before {@code timeMillis}. */
  public static Decisions createCleared(long timeMillis) {
    Origin origin = new Origin("", timeMillis);
    return new Decisions(null, origin, null, origin, Origin.NONE);
  }

  /** Returns what {@code amendment} alone decides. */
  public static Decisions fromAmendment(Request.Amendment amendment) {
    Origin origin = amendment.origin();
    return NONE.replaceValues(
        new Decisions(amendment.affiliation(), origin, amendment.label(), origin, Origin.NONE),
        amendment.setsAffiliation(),
        amendment.setsLabel());
  }

  /** Takes each value from {@code other} that nobody has set or cleared here. */
  public Decisions inheritFrom(Decisions other) {
    return replaceValues(
        other,
        affiliation == null && affiliationOrigin.equals(Origin.NONE),
        label == null && labelOrigin.equals(Origin.NONE));
  }

  /** Returns the values that an operator has set or cleared, unlike {@link #createCleared}. */
  public Decisions removeOwnersClearing() {
    return replaceValues(
        NONE,
        affiliation == null && affiliationOrigin.operator().isEmpty(),
        label == null && labelOrigin.operator().isEmpty());
  }

  /** Returns the values that are set, without the clearings. */
  public Decisions removeClearings() {
    return replaceValues(NONE, affiliation == null, label == null);
  }

  /** Returns what operators have set or cleared from {@code timeMillis} on. */
  public Decisions selectSince(long timeMillis) {
    return removeOwnersClearing()
        .replaceValues(
            NONE,
            affiliationOrigin.decidedAtMillis() < timeMillis,
            labelOrigin.decidedAtMillis() < timeMillis);
  }

  /** Takes each amended value from {@code other} if it was decided later. It is commutative. */
  public Decisions mergeAmendments(Decisions other) {
    return replaceValues(
        other,
        isLater(other.affiliationOrigin, other.affiliation, affiliationOrigin, affiliation),
        isLater(other.labelOrigin, other.label, labelOrigin, label));
  }

  private static <T extends Comparable<T>> boolean isLater(
      Origin origin, @Nullable T value, Origin heldOrigin, @Nullable T heldValue) {
    int order = origin.compareTo(heldOrigin);
    return order != 0
        ? order > 0
        : value != null && (heldValue == null || value.compareTo(heldValue) > 0);
  }

  private Decisions replaceValues(
      Decisions other, boolean replacesAffiliation, boolean replacesLabel) {
    Decisions ofAffiliation = replacesAffiliation ? other : this;
    Decisions ofLabel = replacesLabel ? other : this;
    return new Decisions(
        ofAffiliation.affiliation,
        ofAffiliation.affiliationOrigin,
        ofLabel.label,
        ofLabel.labelOrigin,
        dropOrigin);
  }

  /** Returns these values with other origins, and without a drop. */
  public Decisions withOrigins(Origin ofAffiliation, Origin ofLabel) {
    return new Decisions(affiliation, ofAffiliation, label, ofLabel, Origin.NONE);
  }

  public Decisions withDropOrigin(Origin origin) {
    return new Decisions(affiliation, affiliationOrigin, label, labelOrigin, origin);
  }

  public Origin getLastAmendment() {
    return labelOrigin.isAfter(affiliationOrigin) ? labelOrigin : affiliationOrigin;
  }
}
