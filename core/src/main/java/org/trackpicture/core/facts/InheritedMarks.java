package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Field;

/**
 * A track keeps the position of an alias that expires or is reused. The marking and the exercise of
 * that position's source stay as long as the position, as the claims of a source of their own.
 */
public final class InheritedMarks {
  private static final String SUFFIX = " (former alias)";

  private InheritedMarks() {}

  /** Returns {@code kept}, which is {@code all} without the separated ids, with those claims. */
  static TrackFacts keepMarks(TrackFacts all, TrackFacts kept, ClusterSettings settings) {
    Position position = kept.position();
    if (position == null || all.merges().isEmpty()) {
      return kept;
    }
    SourceFacts mover = all.findSource(position.source());
    boolean isLeaving = mover != null && kept.findSource(position.source()) == null;
    if (!isLeaving && !isOfTrack(kept, position.source())) {
      return kept;
    }
    TrackFacts facts =
        kept.withSources(
            kept.sources().stream()
                .filter(
                    source ->
                        !source.scope().equals(Scope.OWN) || !source.source().endsWith(SUFFIX))
                .toList());
    if (mover == null || !isLeaving || mover.scope().isFederated()) {
      return facts;
    }
    long timeMillis = settings.precision().toMillis(position.observation().time());
    List<Claim> claims = new ArrayList<>();
    for (Field field : List.of(Field.EXERCISE, Field.MARKING)) {
      Object value = mover.findValue(field);
      if (value != null) {
        claims.add(Claim.createClaim(field, value, timeMillis));
      }
    }
    return facts.joinFacts(TrackFacts.ofSource(getName(position.source()), 0, List.copyOf(claims)));
  }

  /**
   * Returns whether {@code facts} have the marks of a position of {@code source}. Release 0.4.0 has
   * removed those of a former alias.
   */
  public static boolean hasMarks(TrackFacts facts, String source) {
    return isOfTrack(facts, source) || facts.findSource(getName(source)) != null;
  }

  private static boolean isOfTrack(TrackFacts facts, String source) {
    return MergedFacts.isMerged(facts, Scope.getAliasId(source));
  }

  private static String getName(String source) {
    return Scope.getSourceName(source) + SUFFIX;
  }
}
