package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Sources;
import org.trackpicture.core.track.Support;
import org.trackpicture.core.track.TrackState;

/**
 * Knows when a sensor last supported each value of a track, by having set it or by stating it.
 *
 * <p>A track stores such a time only once it is a tenth of the timeout old, so a supported value
 * costs no bits on a link. Where none is stored, a new owner assumes the track's observation time.
 */
final class SupportTracker {
  /** A contradiction replaces a value that has had no support for this part of the expiry time. */
  private static final int EXPIRY_TO_TIMEOUT_RATIO = 3;

  private static final int TIMEOUT_TO_STORAGE_RATIO = 10;

  private final Precision precision;
  private final long timeoutMillis;
  private final Map<String, Support> supportByTrack = new HashMap<>();

  SupportTracker(ClusterSettings settings) {
    precision = settings.precision();
    timeoutMillis = settings.expiryMillis() / EXPIRY_TO_TIMEOUT_RATIO;
  }

  /** Records the support of {@code description}, and lets it replace the unsupported values. */
  Attributes mergeDescription(
      TrackState held, String source, Description description, long clusterTimeMillis) {
    Support support = recordSupport(held, source, description, clusterTimeMillis);
    Attributes merged =
        DescriptionMerge.mergeDescription(
            held.attributes(), source, description, support, clusterTimeMillis - timeoutMillis);
    if (!merged.equals(held.attributes())) {
      supportByTrack.put(
          held.id(), addSupport(support, merged, source, description, clusterTimeMillis));
    }
    return merged;
  }

  /** Returns the times of the live track {@code held} after a request of {@code source}. */
  Support recordSupport(
      TrackState held, String source, Description description, long clusterTimeMillis) {
    Support support =
        addSupport(getSupport(held), held.attributes(), source, description, clusterTimeMillis);
    supportByTrack.put(held.id(), support);
    return support;
  }

  /** Returns {@code next}, the attributes after {@code held}, with the times that are due. */
  Attributes storeSupport(TrackState held, Attributes next, long clusterTimeMillis) {
    long maxStoredMillis = clusterTimeMillis - timeoutMillis / TIMEOUT_TO_STORAGE_RATIO;
    Support stored = mapTimes(getSupport(held), millis -> millis <= maxStoredMillis ? millis : 0);
    return stored.equals(next.support()) ? next : next.withSupport(stored);
  }

  void removeTrack(String trackId) {
    supportByTrack.remove(trackId);
  }

  private Support getSupport(TrackState held) {
    Support support = supportByTrack.get(held.id());
    long observedAtMillis = precision.toMillis(held.observation().time());
    return support != null
        ? support
        : mapTimes(held.attributes().support(), millis -> millis == 0 ? observedAtMillis : millis);
  }

  private static Support addSupport(
      Support earlier, Attributes held, String source, Description reported, long nowMillis) {
    Sources sources = held.sources();
    return new Support(
        source.equals(sources.domain())
                || agreesWith(reported.domain(), held.domain(), Domain.UNKNOWN)
            ? nowMillis
            : earlier.domainMillis(),
        source.equals(sources.affiliation())
                || agreesWith(reported.affiliation(), held.affiliation(), Affiliation.UNKNOWN)
            ? nowMillis
            : earlier.affiliationMillis(),
        source.equals(sources.label()) || agreesWith(reported.label(), held.label(), "")
            ? nowMillis
            : earlier.labelMillis(),
        source.equals(sources.cotType()) || agreesWithCotType(reported.cotType(), held)
            ? nowMillis
            : earlier.cotTypeMillis());
  }

  private static boolean agreesWithCotType(@Nullable String reported, Attributes held) {
    return agreesWith(
            reported == null ? null : CotAtoms.replaceAffiliation(reported, held.affiliation()),
            held.cotType(),
            "")
        || held.cotType().equals(reported);
  }

  /** An {@code unknown} value needs no support, since any source can refine it. */
  private static <T> boolean agreesWith(@Nullable T reported, T held, T unknown) {
    return held.equals(reported) || held.equals(unknown);
  }

  private static Support mapTimes(Support support, LongUnaryOperator mapping) {
    return new Support(
        mapping.applyAsLong(support.domainMillis()),
        mapping.applyAsLong(support.affiliationMillis()),
        mapping.applyAsLong(support.labelMillis()),
        mapping.applyAsLong(support.cotTypeMillis()));
  }
}
