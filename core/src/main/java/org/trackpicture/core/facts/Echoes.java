package org.trackpicture.core.facts;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Recognizes a state of a track that a TAK gateway returns. An admitted echo would sustain a value
 * after its source has retracted it, or raise an alert again.
 */
record Echoes(Precision precision, ObservationHistory history) {
  /** A post can send a value for this long after an operator has replaced it. */
  private static final long AMENDMENT_DELAY_MILLIS =
      ClusterSettings.MAX_FUTURE_MILLIS + TimeBase.RESULT_BOUND_MILLIS;

  void onVersion(@Nullable TrackState previous, TrackState version) {
    history.addAlert(version);
    if (previous == null || previous.observation().time() != version.observation().time()) {
      history.addAlertSource(version, version.attributes().source());
    }
  }

  /** An echo has the time of a position that the track has had, which is a whole time unit. */
  boolean isEcho(Request.Report report, TrackState held, TrackFacts facts) {
    String type = report.description().cotType();
    if (report.receipt().channel() != Receipt.Channel.COT
        || type == null
        || report.offsetMillis() != 0
        || report.observation().time() > held.observation().time()) {
      return false;
    }
    boolean isKnownSource = facts.findSource(report.source()) != null;
    if (report.isAlert()) {
      history.addAlert(held);
      return history.containsEchoedAlert(report, isKnownSource);
    }
    Attributes shown = held.attributes();
    long timeMillis = report.getTimeMillis(precision);
    Decisions decisions = shown.decisions();
    // A track without a type is sent with a generic one, and a wholly unknown one as a-u-G.
    boolean hasShownType =
        CotAtoms.replaceAffiliation(type, Affiliation.UNKNOWN)
                .equals(CotAtoms.replaceAffiliation(shown.cotType(), Affiliation.UNKNOWN))
            || type.equals("a-u-G")
            || (type.length() == "a-u-G".length() && report.domain() == shown.domain());
    boolean precedesChange = timeMillis <= shown.facts().facts().getLastActiveMillis();
    return !isKnownSource
        && (precedesChange
            || (hasShownType
                && (report.affiliation() == shown.getShownAffiliation()
                    || isRecent(decisions.affiliationOrigin(), timeMillis))
                && (report.label() == null
                    || shown.getShownLabel().equals(report.label())
                    || isRecent(decisions.labelOrigin(), timeMillis))));
  }

  private static boolean isRecent(Origin amendment, long timeMillis) {
    return timeMillis <= amendment.decidedAtMillis() + AMENDMENT_DELAY_MILLIS;
  }
}
