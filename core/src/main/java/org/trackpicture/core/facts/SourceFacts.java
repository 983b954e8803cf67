package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.wire.Interned;

/**
 * What one source has stated about a track.
 *
 * @param lastReportAtMillis the time of its latest report other than an alert, or 0
 * @param claims in the order of their fields
 */
public record SourceFacts(
    Scope scope, @Interned String source, long lastReportAtMillis, List<Claim> claims) {
  static final Comparator<SourceFacts> KEY_ORDER =
      Comparator.comparing(SourceFacts::scope).thenComparing(SourceFacts::source);

  public SourceFacts {
    for (int index = 0; index < claims.size(); index++) {
      claims.get(index).field().checkValue(claims.get(index).value());
    }
  }

  SourceFacts joinSource(SourceFacts other) {
    return new SourceFacts(
        scope,
        source,
        Math.max(lastReportAtMillis, other.lastReportAtMillis),
        TrackFacts.joinLists(claims, other.claims, Claim.KEY_ORDER, Claim::joinClaim));
  }

  SourceFacts moveSource(UnaryOperator<Scope> moveScope, UnaryOperator<String> moveName) {
    return new SourceFacts(
        moveScope.apply(scope), moveName.apply(source), lastReportAtMillis, claims);
  }

  /** Returns whether these are the manual entries for any id of the track. */
  public boolean isManual() {
    return Scope.getSourceName(source).equals(TrackFacts.MANUAL_ENTRY);
  }

  public @Nullable Claim findClaim(Field field) {
    for (int index = 0; index < claims.size(); index++) {
      if (claims.get(index).field() == field) {
        return claims.get(index);
      }
    }
    return null;
  }

  public @Nullable Object findValue(Field field) {
    Claim claim = findClaim(field);
    return claim == null ? null : claim.value();
  }

  /** Returns the time of its latest report, name or alert. */
  public long getLastActiveMillis() {
    long timeMillis = lastReportAtMillis;
    for (int index = 0; index < claims.size(); index++) {
      timeMillis = Math.max(timeMillis, claims.get(index).statedAtMillis());
    }
    return timeMillis;
  }

  /** A gateway restates a federate's claims, however old they are, so only its reports count. */
  long getSupportMillis() {
    return scope.isFederated() ? lastReportAtMillis : getLastActiveMillis();
  }

  /** Returns the sum of {@link Field#getBit} over the claims stated at {@code timeMillis}. */
  int getFieldMask(long timeMillis) {
    int mask = 0;
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      mask |= claim.statedAtMillis() == timeMillis ? claim.field().getBit() : 0;
    }
    return mask;
  }

  /** Returns the facts after a report or a name that repeats the values of {@code fieldMask}. */
  SourceFacts restateClaims(int fieldMask, long timeMillis, boolean isReport) {
    List<Claim> restated = new ArrayList<>(claims);
    restated.replaceAll(
        claim ->
            (fieldMask & claim.field().getBit()) == 0 || claim.statedAtMillis() >= timeMillis
                ? claim
                : new Claim(claim.field(), claim.value(), timeMillis, claim.firstKnownAtMillis()));
    return new SourceFacts(
        scope,
        source,
        Math.max(lastReportAtMillis, isReport ? timeMillis : 0),
        List.copyOf(restated));
  }
}
