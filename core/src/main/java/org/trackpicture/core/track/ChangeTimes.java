package org.trackpicture.core.track;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * When each of the sensors' values of a track last changed, or 0 if it has not since the creation.
 * When two histories of a track are merged, this tells a changed value from an inherited one. A
 * manual entry that restates a value counts as a change.
 */
public record ChangeTimes(
    long domainMillis,
    long affiliationMillis,
    long labelMillis,
    long cotTypeMillis,
    long conflictMillis) {
  public static final ChangeTimes NONE = new ChangeTimes(0, 0, 0, 0, 0);

  /** Dates each value that differs between {@code held} and {@code next} at {@code timeMillis}. */
  public ChangeTimes withChanges(Attributes held, Attributes next, long timeMillis) {
    return new ChangeTimes(
        selectTime(held.domain(), next.domain(), domainMillis, timeMillis),
        selectTime(held.affiliation(), next.affiliation(), affiliationMillis, timeMillis),
        selectTime(held.label(), next.label(), labelMillis, timeMillis),
        selectTime(held.cotType(), next.cotType(), cotTypeMillis, timeMillis),
        selectTime(held.conflict(), next.conflict(), conflictMillis, timeMillis));
  }

  /**
   * Dates each value of {@code attributes} that {@code description} states at {@code timeMillis}.
   */
  public static ChangeTimes fromStatedValues(
      Attributes attributes, Description description, long timeMillis) {
    return new ChangeTimes(
        attributes.domain() == description.domain() ? timeMillis : 0,
        attributes.affiliation() == description.affiliation() ? timeMillis : 0,
        attributes.label().equals(description.label()) ? timeMillis : 0,
        attributes.cotType().equals(description.cotType()) ? timeMillis : 0,
        0);
  }

  private static long selectTime(
      @Nullable Object heldValue, @Nullable Object nextValue, long heldMillis, long timeMillis) {
    return Objects.equals(heldValue, nextValue) ? heldMillis : Math.max(heldMillis + 1, timeMillis);
  }

  ChangeTimes mergeTimes(ChangeTimes other) {
    return new ChangeTimes(
        Math.max(domainMillis, other.domainMillis),
        Math.max(affiliationMillis, other.affiliationMillis),
        Math.max(labelMillis, other.labelMillis),
        Math.max(cotTypeMillis, other.cotTypeMillis),
        Math.max(conflictMillis, other.conflictMillis));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeSigned(domainMillis)
        .writeSigned(affiliationMillis)
        .writeSigned(labelMillis)
        .writeSigned(cotTypeMillis)
        .writeSigned(conflictMillis);
  }

  static ChangeTimes readFrom(ByteReader reader) {
    return new ChangeTimes(
        reader.readSigned(),
        reader.readSigned(),
        reader.readSigned(),
        reader.readSigned(),
        reader.readSigned());
  }
}
