package org.trackpicture.core.track;

import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines the descriptions of several sensors. A sensor changes what it set itself, and can refine
 * any value. Another sensor's less specific value changes nothing, and its contradiction becomes
 * the track's conflict.
 */
public final class DescriptionMerge {
  private enum Outcome {
    KEEP,
    REPLACE,
    CONTRADICT;

    <T> T selectValue(T held, @Nullable T reported) {
      return this == REPLACE ? Objects.requireNonNull(reported) : held;
    }

    <T> @Nullable T selectContradiction(@Nullable T reported) {
      return this == CONTRADICT ? reported : null;
    }
  }

  private final String source;
  private final Support support;
  private final long minSupportedMillis;

  private DescriptionMerge(String source, Support support, long minSupportedMillis) {
    this.source = source;
    this.support = support;
    this.minSupportedMillis = minSupportedMillis;
  }

  /** Merges as if every held value were supported or, with {@code overridesOthers}, none. */
  public static Attributes mergeDescription(
      Attributes held, String source, Description description, boolean overridesOthers) {
    return mergeDescription(
        held, source, description, Support.NONE, overridesOthers ? Long.MAX_VALUE : 0);
  }

  /**
   * Returns {@code held} itself if nothing changes, so that a track's versions share the instance.
   * A contradiction replaces each value whose {@code support} precedes {@code minSupportedMillis}.
   */
  public static Attributes mergeDescription(
      Attributes held,
      String source,
      Description description,
      Support support,
      long minSupportedMillis) {
    Conflict conflict = held.conflict();
    Description complete =
        conflict != null && conflict.source().equals(source)
            ? description.inheritFrom(conflict.description())
            : description;
    Attributes merged =
        new DescriptionMerge(source, support, minSupportedMillis).mergeValues(held, complete);
    return merged.equals(held) ? held : merged;
  }

  private Attributes mergeValues(Attributes held, Description reported) {
    Sources sources = held.sources();
    Outcome domain =
        compareValues(
            held.domain(),
            sources.domain(),
            support.domainMillis(),
            reported.domain(),
            Domain.UNKNOWN,
            Object::equals);
    Outcome affiliation =
        compareValues(
            held.affiliation(),
            sources.affiliation(),
            support.affiliationMillis(),
            reported.affiliation(),
            Affiliation.UNKNOWN,
            Object::equals);
    Outcome label =
        compareValues(
            held.label(),
            sources.label(),
            support.labelMillis(),
            reported.label(),
            "",
            Object::equals);
    // A type implies its domain, so it is not accepted without it.
    Outcome cotType =
        domain == Outcome.CONTRADICT
            ? domain
            : compareValues(
                held.cotType(),
                sources.cotType(),
                support.cotTypeMillis(),
                reported.cotType(),
                "",
                CotAtoms::includesPlatform);
    // No source's description may hide an alert.
    if (reported.cotType() != null && Attributes.isAlertType(reported.cotType())) {
      cotType = Outcome.REPLACE;
    }
    Description contradictions =
        new Description(
            domain.selectContradiction(reported.domain()),
            affiliation.selectContradiction(reported.affiliation()),
            label.selectContradiction(reported.label()),
            cotType.selectContradiction(reported.cotType()));
    Domain newDomain = domain.selectValue(held.domain(), reported.domain());
    Affiliation newAffiliation =
        affiliation.selectValue(held.affiliation(), reported.affiliation());
    Description typeOrigin =
        cotType.selectValue(
            new Description(held.domain(), held.affiliation(), null, held.cotType()), reported);
    String newLabel = label.selectValue(held.label(), reported.label());
    String newCotType = alignCotType(typeOrigin, newDomain, newAffiliation);
    return new Attributes(
        newDomain,
        newAffiliation,
        newLabel,
        newCotType,
        new Sources(
            domain.selectValue(sources.domain(), source),
            affiliation.selectValue(sources.affiliation(), source),
            label.selectValue(sources.label(), source),
            cotType.selectValue(sources.cotType(), source),
            sources.isShared()
                || (domain == Outcome.REPLACE
                    && !sources.domain().isEmpty()
                    && !sources.domain().equals(source))),
        selectConflict(
            held.conflict(),
            contradictions,
            new Description(newDomain, newAffiliation, newLabel, newCotType)),
        held.decisions(),
        held.quality(),
        held.isWithdrawn(),
        held.times(),
        held.alert(),
        held.support(),
        held.earlierExpiryMillis(),
        held.expiredAtMillis());
  }

  /** {@code includes} tells whether its first value equals the second or is more general. */
  private <T> Outcome compareValues(
      T held,
      String heldSource,
      long supportedMillis,
      @Nullable T reported,
      T unknown,
      BiPredicate<T, T> includes) {
    if (reported == null) {
      return Outcome.KEEP;
    }
    if (source.equals(heldSource) || (heldSource.isEmpty() && held.equals(unknown))) {
      return Outcome.REPLACE;
    }
    if (reported.equals(unknown) || (!heldSource.isEmpty() && includes.test(reported, held))) {
      return Outcome.KEEP;
    }
    return supportedMillis < minSupportedMillis
            || held.equals(unknown)
            || includes.test(held, reported)
        ? Outcome.REPLACE
        : Outcome.CONTRADICT;
  }

  /** Returns the type of {@code origin}, made consistent with the track's other values. */
  private static String alignCotType(Description origin, Domain domain, Affiliation affiliation) {
    String type = Objects.requireNonNull(origin.cotType());
    if (CotAtoms.isAtom(type) && origin.domain() != null && origin.domain() != domain) {
      return "";
    }
    return origin.affiliation() == affiliation
        ? type
        : CotAtoms.replaceAffiliation(type, affiliation);
  }

  /** A track keeps one conflict: the more severe, and of two equally severe ones the earlier. */
  private @Nullable Conflict selectConflict(
      @Nullable Conflict earlier, Description contradictions, Description merged) {
    if (earlier != null && !earlier.source().equals(source)) {
      Description remaining = removeAgreedValues(earlier.description(), merged);
      if (getSeverity(remaining) >= getSeverity(contradictions)) {
        return Conflict.createIfAny(earlier.source(), remaining);
      }
    }
    return Conflict.createIfAny(source, contradictions);
  }

  private static Description removeAgreedValues(Description disputed, Description merged) {
    String type = disputed.cotType();
    return new Description(
        disputed.domain() == merged.domain() ? null : disputed.domain(),
        disputed.affiliation() == merged.affiliation() ? null : disputed.affiliation(),
        Objects.equals(disputed.label(), merged.label()) ? null : disputed.label(),
        type == null || CotAtoms.includesPlatform(type, Objects.requireNonNull(merged.cotType()))
            ? null
            : type);
  }

  private static int getSeverity(Description contradictions) {
    if (contradictions.affiliation() != null) {
      return contradictions.affiliation() == Affiliation.HOSTILE
              || contradictions.affiliation() == Affiliation.FRIEND
          ? 3
          : 2;
    }
    return contradictions.equals(Description.NONE) ? 0 : 1;
  }
}
