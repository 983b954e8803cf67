package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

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

  /** Applies each value of {@code amendment} about which no later decision exists. */
  public Decisions applyAmendment(Request.Amendment amendment) {
    Origin origin = amendment.origin();
    boolean setsAffiliation = amendment.setsAffiliation() && !affiliationOrigin.isAfter(origin);
    boolean setsLabel = amendment.setsLabel() && !labelOrigin.isAfter(origin);
    return replaceValues(
        new Decisions(amendment.affiliation(), origin, amendment.label(), origin, Origin.NONE),
        setsAffiliation,
        setsLabel);
  }

  /** Takes each amended value from {@code other} if it was decided later. */
  public Decisions mergeAmendments(Decisions other) {
    return replaceValues(
        other,
        other.affiliationOrigin.isAfter(affiliationOrigin),
        other.labelOrigin.isAfter(labelOrigin));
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

  public Decisions withDropOrigin(Origin origin) {
    return new Decisions(affiliation, affiliationOrigin, label, labelOrigin, origin);
  }

  public Origin getLastAmendment() {
    return labelOrigin.isAfter(affiliationOrigin) ? labelOrigin : affiliationOrigin;
  }

  public void writeTo(ByteWriter writer) {
    affiliationOrigin.writeTo(
        writer.writeNullable(affiliation, (value, output) -> output.writeEnum(value)));
    labelOrigin.writeTo(writer.writeNullable(label, (value, output) -> output.writeString(value)));
    dropOrigin.writeTo(writer);
  }

  public static Decisions readFrom(ByteReader reader) {
    return new Decisions(
        reader.readNullable(input -> input.readEnum(Affiliation.values())),
        Origin.readFrom(reader),
        reader.readNullable(ByteReader::readString),
        Origin.readFrom(reader),
        Origin.readFrom(reader));
  }
}
