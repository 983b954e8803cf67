package org.trackpicture.core.track;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Everything about a track except its observation. The first four values are the sensors'; an empty
 * text means none. An operator's value hides the sensors' until it is cleared.
 *
 * @param isWithdrawn whether a sensor has declared the observation stale
 * @param alert {@link Alert#NONE} without an alert, and for one of data format 2
 * @param earlierExpiryMillis the latest expiry of the track's earlier states if that is later than
 *     this state's, or 0
 * @param expiredAtMillis the cluster time of a tombstone's expiry, if that is reversible because
 *     the track's age can include an outage of all posts, which no monotonic clock spans; otherwise
 *     0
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
    boolean isWithdrawn,
    RequestTimes times,
    Alert alert,
    Support support,
    long earlierExpiryMillis,
    long expiredAtMillis) {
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
  private static final int HAS_SECOND_BYTE = 64;

  // The flags of the second byte, which data format 3 added.
  private static final int HAS_TIMES = 0x100;
  private static final int HAS_ALERT = 0x200;
  private static final int HAS_SUPPORT = 0x400;
  private static final int HAS_EARLIER_EXPIRY = 0x800;
  private static final int HAS_EXPIRED_AT = 0x1000;

  /** Creates attributes without stored times. */
  public Attributes(
      Domain domain,
      Affiliation affiliation,
      String label,
      String cotType,
      Sources sources,
      @Nullable Conflict conflict,
      Decisions decisions,
      Quality quality,
      boolean isWithdrawn) {
    this(
        domain,
        affiliation,
        label,
        cotType,
        sources,
        conflict,
        decisions,
        quality,
        isWithdrawn,
        RequestTimes.NONE,
        Alert.NONE,
        Support.NONE,
        0,
        0);
  }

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

  /** Returns false if an operator or another source has described or moved the track too. */
  public boolean belongsOnlyTo(String source) {
    return sources.getPrimarySource().equals(source)
        && !sources.isShared()
        && Stream.of(sources.affiliation(), sources.label(), sources.cotType())
            .allMatch(other -> other.isEmpty() || other.equals(source))
        && conflict == null
        && operatorAffiliation() == null
        && operatorLabel() == null
        && times.enteredAtMillis() == 0;
  }

  public boolean isAlert() {
    return !isWithdrawn && isAlertType(cotType);
  }

  /** Returns true for an emergency, a geofence breach and a casualty evacuation request. */
  public static boolean isAlertType(String cotType) {
    return AlertKind.fromCotType(cotType) != null;
  }

  public Accuracy getAccuracy() {
    return quality.accuracy();
  }

  public Attributes withAccuracy(Accuracy accuracy) {
    return withQuality(quality.withAccuracy(accuracy), isWithdrawn);
  }

  public Attributes withDecisions(Decisions newDecisions) {
    return new Attributes(
        domain,
        affiliation,
        label,
        cotType,
        sources,
        conflict,
        newDecisions,
        quality,
        isWithdrawn,
        times,
        alert,
        support,
        earlierExpiryMillis,
        expiredAtMillis);
  }

  public Attributes withTimes(RequestTimes newTimes) {
    return newTimes.equals(times)
        ? this
        : new Attributes(
            domain,
            affiliation,
            label,
            cotType,
            sources,
            conflict,
            decisions,
            quality,
            isWithdrawn,
            newTimes,
            alert,
            support,
            earlierExpiryMillis,
            expiredAtMillis);
  }

  /** Replaces the CoT type, its source and the state of the alert, which depend on each other. */
  public Attributes withCotType(String newCotType, String source, Alert newAlert) {
    return replaceSources(newCotType, source, sources.isShared(), newAlert);
  }

  public Attributes withSharedSources() {
    return sources.isShared() ? this : replaceSources(cotType, sources.cotType(), true, alert);
  }

  private Attributes replaceSources(
      String newCotType, String source, boolean isShared, Alert newAlert) {
    return new Attributes(
        domain,
        affiliation,
        label,
        newCotType,
        new Sources(sources.domain(), sources.affiliation(), sources.label(), source, isShared),
        conflict,
        decisions,
        quality,
        isWithdrawn,
        times,
        newAlert,
        support,
        earlierExpiryMillis,
        expiredAtMillis);
  }

  /** Returns the attributes with the base values of {@code endedAlert}. */
  public Attributes withoutAlert(Alert endedAlert) {
    return withQuality(
            new Quality(
                quality.accuracy(),
                endedAlert.baseValiditySeconds(),
                quality.isPressureAltitude(),
                quality.isUndated(),
                ""),
            false)
        .withCotType(endedAlert.baseCotType(), endedAlert.baseSource(), Alert.NONE);
  }

  public Attributes withSupport(Support newSupport) {
    return newSupport.equals(support)
        ? this
        : new Attributes(
            domain,
            affiliation,
            label,
            cotType,
            sources,
            conflict,
            decisions,
            quality,
            isWithdrawn,
            times,
            alert,
            newSupport,
            earlierExpiryMillis,
            expiredAtMillis);
  }

  public Attributes withEarlierExpiry(long expiryMillis) {
    return expiryMillis == earlierExpiryMillis
        ? this
        : new Attributes(
            domain,
            affiliation,
            label,
            cotType,
            sources,
            conflict,
            decisions,
            quality,
            isWithdrawn,
            times,
            alert,
            support,
            expiryMillis,
            expiredAtMillis);
  }

  public Attributes withExpiredAt(long clusterTimeMillis) {
    return clusterTimeMillis == expiredAtMillis
        ? this
        : new Attributes(
            domain,
            affiliation,
            label,
            cotType,
            sources,
            conflict,
            decisions,
            quality,
            isWithdrawn,
            times,
            alert,
            support,
            earlierExpiryMillis,
            clusterTimeMillis);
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
            newIsWithdrawn,
            times,
            alert,
            support,
            earlierExpiryMillis,
            expiredAtMillis);
  }

  public void writeTo(ByteWriter writer) {
    int flags =
        FORMAT_2
            | (cotType.isEmpty() ? 0 : HAS_COT_TYPE)
            | (sources.equals(Sources.NONE) ? 0 : HAS_SOURCES)
            | (conflict == null ? 0 : HAS_CONFLICT)
            | (decisions.equals(Decisions.NONE) ? 0 : HAS_DECISIONS)
            | (quality.equals(Quality.NONE) ? 0 : HAS_QUALITY)
            | (isWithdrawn ? IS_WITHDRAWN : 0)
            | (times.equals(RequestTimes.NONE) ? 0 : HAS_TIMES)
            | (alert.equals(Alert.NONE) ? 0 : HAS_ALERT)
            | (support.equals(Support.NONE) ? 0 : HAS_SUPPORT)
            | (earlierExpiryMillis == 0 ? 0 : HAS_EARLIER_EXPIRY)
            | (expiredAtMillis == 0 ? 0 : HAS_EXPIRED_AT);
    if (flags < HAS_TIMES) {
      writer.writeByte(flags);
    } else {
      writer.writeByte((flags & 0xFF) | HAS_SECOND_BYTE).writeByte(flags >> Byte.SIZE);
    }
    writer.writeEnum(domain).writeEnum(affiliation).writeString(label);
    if ((flags & HAS_COT_TYPE) != 0) writer.writeString(cotType);
    if ((flags & HAS_SOURCES) != 0) sources.writeTo(writer);
    if (conflict != null) conflict.writeTo(writer);
    if ((flags & HAS_DECISIONS) != 0) decisions.writeTo(writer);
    if ((flags & HAS_QUALITY) != 0) quality.writeTo(writer);
    if ((flags & HAS_TIMES) != 0) times.writeTo(writer);
    if ((flags & HAS_ALERT) != 0) alert.writeTo(writer);
    if ((flags & HAS_SUPPORT) != 0) support.writeTo(writer);
    if ((flags & HAS_EARLIER_EXPIRY) != 0) writer.writeSigned(earlierExpiryMillis);
    if ((flags & HAS_EXPIRED_AT) != 0) writer.writeSigned(expiredAtMillis);
  }

  public static Attributes readFrom(ByteReader reader) {
    if ((reader.peekByte() & FORMAT_2) == 0) {
      return readFormat1(reader);
    }
    int flags = reader.readByte();
    if ((flags & HAS_SECOND_BYTE) != 0) {
      flags |= reader.readByte() << Byte.SIZE;
    }
    return new Attributes(
        reader.readEnum(Domain.values()),
        reader.readEnum(Affiliation.values()),
        reader.readString(),
        (flags & HAS_COT_TYPE) == 0 ? "" : reader.readString().intern(),
        (flags & HAS_SOURCES) == 0 ? Sources.NONE : Sources.readFrom(reader),
        (flags & HAS_CONFLICT) == 0 ? null : Conflict.readFrom(reader),
        (flags & HAS_DECISIONS) == 0 ? Decisions.NONE : Decisions.readFrom(reader),
        (flags & HAS_QUALITY) == 0 ? Quality.NONE : Quality.readFrom(reader),
        (flags & IS_WITHDRAWN) != 0,
        (flags & HAS_TIMES) == 0 ? RequestTimes.NONE : RequestTimes.readFrom(reader),
        (flags & HAS_ALERT) == 0 ? Alert.NONE : Alert.readFrom(reader),
        (flags & HAS_SUPPORT) == 0 ? Support.NONE : Support.readFrom(reader),
        (flags & HAS_EARLIER_EXPIRY) == 0 ? 0 : reader.readSigned(),
        (flags & HAS_EXPIRED_AT) == 0 ? 0 : reader.readSigned());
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
