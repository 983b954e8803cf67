package org.trackpicture.core.facts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;

/** Removes the copies of a text that each claim has after it was parsed or decoded. */
final class SharedTexts {
  private SharedTexts() {}

  /**
   * Returns equal facts whose claims refer to an equal text of {@code values}, or else of the first
   * source. It returns {@code facts} itself if they all do.
   */
  static TrackFacts shareTexts(TrackFacts facts, Description values) {
    List<SourceFacts> sources = facts.sources();
    for (int index = 0; index < sources.size(); index++) {
      List<Claim> claims = sources.get(index).claims();
      for (int claimIndex = 0; claimIndex < claims.size(); claimIndex++) {
        if (findOriginal(claims.get(claimIndex), sources.get(0), values) != null) {
          return facts.withSources(
              sources.stream().map(source -> shareTexts(source, sources.get(0), values)).toList());
        }
      }
    }
    return facts;
  }

  private static SourceFacts shareTexts(SourceFacts source, SourceFacts first, Description values) {
    Claim[] claims = source.claims().toArray(Claim[]::new);
    for (int index = 0; index < claims.length; index++) {
      Claim claim = claims[index];
      Object original = findOriginal(claim, first, values);
      if (original != null) {
        claims[index] =
            new Claim(claim.field(), original, claim.statedAtMillis(), claim.firstKnownAtMillis());
      }
    }
    return new SourceFacts(
        source.scope(), source.source(), source.lastReportAtMillis(), List.of(claims));
  }

  /** Returns the instance of which the value of {@code claim} is a copy, or null. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Object findOriginal(Claim claim, SourceFacts first, Description values) {
    if (!(claim.value() instanceof String text)) {
      return null;
    }
    Object shown = values.getValue(claim.field());
    Object original = text.equals(shown) ? shown : first.findValue(claim.field());
    return original != text && text.equals(original) ? original : null;
  }
}
