package org.trackpicture.server.feed;

import java.util.List;
import java.util.Objects;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.feed.TakAuthors.Submission;

/** Decides whether a step tells a TAK client only what it has reported itself. */
final class TakEchoes {
  private TakEchoes() {}

  /** {@code report} is the client's last one of the track. */
  static boolean isOnlyEcho(
      Step step, Request.Report report, Submission submission, Precision precision) {
    return isEcho(step.track(), report, submission, precision)
        && !changesFurtherAlerts(step)
        && !hasForeignChange(step, report, submission, precision);
  }

  /**
   * Returns whether another source has raised or ended an alert in {@code step}, or changed the
   * identity. A client that always has a report pending would get that from no later step.
   */
  private static boolean hasForeignChange(
      Step step, Request.Report report, Submission submission, Precision precision) {
    Attributes attributes = step.track().attributes();
    long alertedAtMillis = getAlertedAtMillis(attributes);
    if (report.isAlert()
        && !submission.isRejected()
        && report.getTimeMillis(precision) > alertedAtMillis) {
      return false;
    }
    TrackState previous = step.previous();
    String source = report.source();
    if (previous != null && hasForeignMarkings(previous, step.track(), report, precision)) {
      return true;
    }
    if (hasAlert(step.track())) {
      return !getTypeSource(step.track()).equals(source)
          && (previous == null || !previous.attributes().alerts().equals(attributes.alerts()));
    }
    if (previous == null ? alertedAtMillis != 0 : hasAlert(previous)) {
      return attributes.getEvents().stream()
          .noneMatch(
              event ->
                  !event.isAlert()
                      && event.sources().contains(source)
                      && event.getStatedAtMillis() >= alertedAtMillis);
    }
    return previous != null && hasForeignIdentity(previous.attributes(), attributes, source);
  }

  /** A further alert has a uid that only this post gives it, so it is never an echo. */
  private static boolean changesFurtherAlerts(Step step) {
    return step.previous() == null
        ? !CotAlertUids.findPossible(step.track()).listFurtherKinds().isEmpty()
        : !listFurtherAlerts(step.previous()).equals(listFurtherAlerts(step.track()));
  }

  private static List<Alert> listFurtherAlerts(TrackState track) {
    List<Alert> alerts = track.attributes().alerts();
    return hasAlert(track) ? alerts.subList(1, alerts.size()) : List.of();
  }

  private static boolean hasForeignMarkings(
      TrackState previous, TrackState next, Request.Report report, Precision precision) {
    Markings markings = Markings.fromTrack(next, precision);
    Description stated = report.description();
    return !markings.equals(Markings.fromTrack(previous, precision))
        && (markings.isExercise() != Boolean.TRUE.equals(stated.exercise())
            || !markings.formatMarkings().equals(Objects.requireNonNullElse(stated.marking(), "")));
  }

  private static boolean hasForeignIdentity(Attributes previous, Attributes next, String source) {

    // A new affiliation also changes a letter of the type, but not the type's source.
    String typeSource =
        next.getClaimSource(
            previous.affiliation() == next.affiliation() ? Field.COT_TYPE : Field.AFFILIATION);
    return (!previous.cotType().equals(next.cotType()) && !typeSource.equals(source))
        || (!previous.label().equals(next.label())
            && !next.getClaimSource(Field.LABEL).equals(source));
  }

  /** Returns the source of the type that a client gets, which can be that of an ended alert. */
  static String getTypeSource(TrackState track) {
    Attributes attributes = track.attributes();
    if (attributes.isAlert()) {
      return attributes.alerts().get(0).source();
    }
    Event alert = attributes.getLastAlertEvent();
    return alert != null && attributes.cotType().isEmpty()
        ? alert.sources().get(0)
        : attributes.getClaimSource(Field.COT_TYPE);
  }

  private static long getAlertedAtMillis(Attributes attributes) {
    Event alert = attributes.getLastAlertEvent();
    return alert == null ? 0 : alert.getStatedAtMillis();
  }

  private static boolean hasAlert(TrackState state) {
    return !state.dropped() && state.attributes().isAlert();
  }

  private static boolean isEcho(
      TrackState track, Request.Report report, Submission submission, Precision precision) {
    Attributes attributes = track.attributes();
    if (track.observation().time() < report.observation().time()) {
      return !submission.isRejected() && attributes.getLastAmendment() == null;
    }
    boolean isUnderOwnAlert =
        attributes.isAlert()
            && getTypeSource(track).equals(report.source())
            && attributes.cotType().equals(report.description().cotType());
    boolean isEndOfOwnAlert =
        track.dropped()
            && report.isAlert()
            && getAlertedAtMillis(attributes) == report.getTimeMillis(precision);
    return AccuracyRounding.canRoundTo(report, track.observation(), precision)
        && (submission.isWithdrawn() || !(track.dropped() || attributes.isWithdrawn()))
        && (attributes.getShownCotType().equals(report.description().cotType())
            || isUnderOwnAlert
            || isEndOfOwnAlert)
        && attributes
            .getShownLabel()
            .equals(Objects.requireNonNullElse(report.label(), attributes.label()));
  }
}
