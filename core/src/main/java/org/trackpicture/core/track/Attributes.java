package org.trackpicture.core.track;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Everything about a track except its observation. The first four values are the sensors'; an empty
 * text means none. An operator's value hides the sensors' until it is cleared.
 *
 * @param isWithdrawn whether a sensor has declared the observation stale
 */
public record Attributes(
    Domain domain,
    Affiliation affiliation,
    String label,
    String cotType,
    Sources sources,
    @Nullable Conflict conflict,
    Decisions decisions,
    Quality quality,
    boolean isWithdrawn) {
  public static final Attributes NONE =
      new Attributes(Domain.UNKNOWN, Affiliation.UNKNOWN, "", null, null);

  // The flags of the first byte. In data directory format 1 that byte is the domain's ordinal.
  private static final int FORMAT_2 = 0x80;
  private static final int HAS_COT_TYPE = 1;
  private static final int HAS_SOURCES = 2;
  private static final int HAS_CONFLICT = 4;
  private static final int HAS_DECISIONS = 8;
  private static final int HAS_QUALITY = 16;
  private static final int IS_WITHDRAWN = 32;

  /** Creates attributes whose origins are not known. */
  public Attributes(
      Domain domain,
      Affiliation affiliation,
      String label,
      @Nullable Affiliation operatorAffiliation,
      @Nullable String operatorLabel) {
    this(
        domain,
        affiliation,
        label,
        "",
        Sources.NONE,
        null,
        operatorAffiliation == null && operatorLabel == null
            ? Decisions.NONE
            : new Decisions(
                operatorAffiliation, Origin.NONE, operatorLabel, Origin.NONE, Origin.NONE),
        Quality.NONE,
        false);
  }

  public @Nullable Affiliation operatorAffiliation() {
    return decisions.affiliation();
  }

  public @Nullable String operatorLabel() {
    return decisions.label();
  }

  public Affiliation getShownAffiliation() {
    return Objects.requireNonNullElse(decisions.affiliation(), affiliation);
  }

  public String getShownLabel() {
    return Objects.requireNonNullElse(decisions.label(), label);
  }

  /** Returns {@code cotType} with the letter of an operator's affiliation. */
  public String getShownCotType() {
    return getShownAffiliation() == affiliation
        ? cotType
        : CotAtoms.replaceAffiliation(cotType, getShownAffiliation());
  }

  public long getStaleAfterMillis() {
    return quality.validitySeconds() > 0
        ? quality.validitySeconds() * 1000L
        : domain.getStaleAfterMillis();
  }

  /** Returns who last set or cleared an operator's value, if that is known. */
  public @Nullable Origin getLastAmendment() {
    Origin origin = decisions.getLastAmendment();
    return origin.operator().isEmpty() ? null : origin;
  }

  /** Returns the conflict without the values that an operator has decided. */
  public @Nullable Conflict getShownConflict() {
    if (conflict == null) {
      return null;
    }
    Description values = conflict.description();
    return Conflict.createIfAny(
        conflict.source(),
        new Description(
            values.domain(),
            decisions.affiliation() == null ? values.affiliation() : null,
            decisions.label() == null ? values.label() : null,
            values.cotType()));
  }

  public boolean isAlert() {
    return !isWithdrawn && isAlertType(cotType);
  }

  /** Returns true for an emergency, a geofence breach and a casualty evacuation request. */
  public static boolean isAlertType(String cotType) {
    return cotType.startsWith("b-")
        && ((cotType.startsWith("b-a-o-") && !cotType.equals("b-a-o-can"))
            || cotType.startsWith("b-a-g")
            || cotType.startsWith("b-r-f-h-c"));
  }

  public Accuracy getAccuracy() {
    return quality.accuracy();
  }

  public Attributes withAccuracy(Accuracy accuracy) {
    return withQuality(quality.withAccuracy(accuracy), isWithdrawn);
  }

  public Attributes withDecisions(Decisions newDecisions) {
    return new Attributes(
        domain, affiliation, label, cotType, sources, conflict, newDecisions, quality, isWithdrawn);
  }

  /** Returns this instance if nothing changes, so that a track's versions share it. */
  public Attributes withQuality(Quality newQuality, boolean newIsWithdrawn) {
    return newQuality.equals(quality) && newIsWithdrawn == isWithdrawn
        ? this
        : new Attributes(
            domain,
            affiliation,
            label,
            cotType,
            sources,
            conflict,
            decisions,
            newQuality,
            newIsWithdrawn);
  }

  public void writeTo(ByteWriter writer) {
    int flags =
        FORMAT_2
            | (cotType.isEmpty() ? 0 : HAS_COT_TYPE)
            | (sources.equals(Sources.NONE) ? 0 : HAS_SOURCES)
            | (conflict == null ? 0 : HAS_CONFLICT)
            | (decisions.equals(Decisions.NONE) ? 0 : HAS_DECISIONS)
            | (quality.equals(Quality.NONE) ? 0 : HAS_QUALITY)
            | (isWithdrawn ? IS_WITHDRAWN : 0);
    writer.writeByte(flags).writeEnum(domain).writeEnum(affiliation).writeString(label);
    if ((flags & HAS_COT_TYPE) != 0) writer.writeString(cotType);
    if ((flags & HAS_SOURCES) != 0) sources.writeTo(writer);
    if (conflict != null) conflict.writeTo(writer);
    if ((flags & HAS_DECISIONS) != 0) decisions.writeTo(writer);
    if ((flags & HAS_QUALITY) != 0) quality.writeTo(writer);
  }

  public static Attributes readFrom(ByteReader reader) {
    if ((reader.peekByte() & FORMAT_2) == 0) {
      return readFormat1(reader);
    }
    int flags = reader.readByte();
    return new Attributes(
        reader.readEnum(Domain.values()),
        reader.readEnum(Affiliation.values()),
        reader.readString(),
        (flags & HAS_COT_TYPE) == 0 ? "" : reader.readString().intern(),
        (flags & HAS_SOURCES) == 0 ? Sources.NONE : Sources.readFrom(reader),
        (flags & HAS_CONFLICT) == 0 ? null : Conflict.readFrom(reader),
        (flags & HAS_DECISIONS) == 0 ? Decisions.NONE : Decisions.readFrom(reader),
        (flags & HAS_QUALITY) == 0 ? Quality.NONE : Quality.readFrom(reader),
        (flags & IS_WITHDRAWN) != 0);
  }

  private static Attributes readFormat1(ByteReader reader) {
    return new Attributes(
        reader.readEnum(Domain.values()),
        reader.readEnum(Affiliation.values()),
        reader.readString(),
        reader.readNullable(input -> input.readEnum(Affiliation.values())),
        reader.readNullable(ByteReader::readString));
  }
}
