package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.wire.OneOf;

/**
 * What one source last stated about one field.
 *
 * @param firstKnownAtMillis the time of its first value other than unknown, or {@link #NEVER}
 */
public record Claim(
    Field field,
    @OneOf({String.class, Domain.class, Affiliation.class, Boolean.class}) Object value,
    long statedAtMillis,
    long firstKnownAtMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  static final Comparator<Claim> KEY_ORDER = Comparator.comparing(Claim::field);

  public static Claim createClaim(Field field, Object value, long timeMillis) {
    return new Claim(field, value, timeMillis, Field.isKnown(value) ? timeMillis : NEVER);
  }

  /** Returns the claims of a source that has first stated {@code values} at {@code timeMillis}. */
  static List<Claim> createClaims(Description values, long timeMillis) {
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      Object value = values.getValue(field);
      if (value != null) {
        claims.add(createClaim(field, value, timeMillis));
      }
    }
    return List.copyOf(claims);
  }

  /** Of two statements with equal times, a known value wins, and then the greater one. */
  Claim joinClaim(Claim other) {
    int order = Long.compare(statedAtMillis, other.statedAtMillis);
    if (order == 0) {
      order = Boolean.compare(Field.isKnown(value), Field.isKnown(other.value));
    }
    if (order == 0) {
      order = value.toString().compareTo(other.value.toString());
    }
    Claim later = order >= 0 ? this : other;
    return new Claim(
        field,
        later.value,
        later.statedAtMillis,
        Math.min(firstKnownAtMillis, other.firstKnownAtMillis));
  }
}
