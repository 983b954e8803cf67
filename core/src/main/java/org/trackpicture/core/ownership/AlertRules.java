package org.trackpicture.core.ownership;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** Raises, keeps and ends a track's {@link Alert}. */
final class AlertRules {
  /** The validity of an alert that states none. */
  private static final long DEFAULT_VALIDITY_MILLIS = 86_400_000;

  private final ClusterSettings settings;

  AlertRules(ClusterSettings settings) {
    this.settings = settings;
  }

  static boolean hasAlert(TrackState state) {
    return !state.dropped() && state.attributes().isAlert();
  }

  static boolean hasOtherSourcesAlert(TrackState state, Request.Report report) {
    return hasAlert(state) && !state.attributes().sources().cotType().equals(report.source());
  }

  /** A standalone alert ends only with its track. */
  static boolean isAlertExpired(TrackState state, long clusterTimeMillis) {
    Alert alert = state.attributes().alert();
    return alert.validUntilMillis() != 0
        && alert.validUntilMillis() < clusterTimeMillis
        && !alert.isStandalone();
  }

  /** Returns {@code next}, the attributes after {@code held}, with the alert of {@code report}. */
  Attributes raiseAlert(@Nullable TrackState held, Attributes next, Request.Report report) {
    Attributes base = (held == null || held.dropped()) ? Attributes.NONE : removeAlert(held);
    long timeMillis = report.getTimeMillis(settings.precision());
    long validUntilMillis =
        timeMillis
            + Math.max(
                settings.getLifetimeMillis(report.quality()),
                report.quality().validitySeconds() == 0 ? DEFAULT_VALIDITY_MILLIS : 0);
    Alert alert =
        new Alert(
            base.affiliation() == next.affiliation()
                ? base.cotType()
                : CotAtoms.replaceAffiliation(base.cotType(), next.affiliation()),
            base.sources().cotType(),
            base.quality().validitySeconds(),
            held != null && hasAlert(held)
                ? Math.max(validUntilMillis, getAlert(held).validUntilMillis())
                : validUntilMillis,
            held == null || held.dropped() || (hasAlert(held) && getAlert(held).isStandalone()));
    RequestTimes times = next.times().withAlert(timeMillis);
    if (held != null && hasOtherSourcesAlert(held, report)) {
      Attributes shown = held.attributes();
      times =
          times.withOtherAlert(
              new Origin(shown.sources().cotType(), shown.times().alertedAtMillis()));
    }
    return replaceQuality(next, next.quality().validitySeconds(), report.quality().cotDetail())
        .withCotType(Objects.requireNonNull(report.description().cotType()), report.source(), alert)
        .withTimes(times);
  }

  /** Returns {@code next}, the result of an ordinary report, with the alert of {@code held}. */
  Attributes keepAlert(TrackState held, Attributes next) {
    Attributes shown = held.attributes();
    Alert alert =
        new Alert(
            next.cotType(),
            next.sources().cotType(),
            next.quality().validitySeconds(),
            getAlert(held).validUntilMillis(),
            false);
    return replaceQuality(next, next.quality().validitySeconds(), shown.quality().cotDetail())
        .withCotType(shown.cotType(), shown.sources().cotType(), alert);
  }

  /** Returns the attributes of {@code state} without its alert, if it has one. */
  Attributes removeAlert(TrackState state) {
    if (!hasAlert(state)) {
      return state.attributes();
    }
    return state.attributes().withoutAlert(getAlert(state));
  }

  /** Data format 2 does not say how an alert began. One with no other identity is standalone. */
  Alert getAlert(TrackState state) {
    Attributes attributes = state.attributes();
    return !attributes.alert().equals(Alert.NONE)
        ? attributes.alert()
        : new Alert(
            "",
            "",
            0,
            settings.precision().toMillis(state.observation().time())
                + settings.getLifetimeMillis(attributes.quality()),
            attributes.affiliation() == Affiliation.UNKNOWN
                && attributes.domain() == Domain.UNKNOWN
                && attributes.decisions().equals(Decisions.NONE)
                && attributes.sources().getPrimarySource().equals(attributes.sources().cotType()));
  }

  private static Attributes replaceQuality(
      Attributes attributes, int validitySeconds, String cotDetail) {
    Quality quality = attributes.quality();
    return attributes.withQuality(
        new Quality(
            quality.accuracy(),
            validitySeconds,
            quality.isPressureAltitude(),
            quality.isUndated(),
            cotDetail),
        false);
  }
}
