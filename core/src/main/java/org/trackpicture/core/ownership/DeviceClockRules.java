package org.trackpicture.core.ownership;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ClockCorrections;
import org.trackpicture.core.track.ClockCorrections.Correction;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** Dates alerts and withdrawals by the clock corrections that their track stores. */
final class DeviceClockRules {
  /** A feed dates a younger alert by its receipt only if it knows that the clock has stopped. */
  private static final long MIN_LATE_COPY_MILLIS = Duration.ofHours(22).toMillis();

  private DeviceClockRules() {}

  /** Returns {@code request} with the time that orders it among its device's saved events. */
  static Request resolveTime(
      @Nullable TrackState held, Request request, Precision precision, long clusterTimeMillis) {
    Correction event = findCorrection(request, precision);
    if (held == null || event == null) {
      return request;
    }
    RequestTimes times = held.attributes().times();
    long delayMillis = event.timeMillis() - event.statedMillis();
    boolean repeatsUncorrectedAlert =
        event.isAlert()
            && (delayMillis <= 0 || delayMillis >= MIN_LATE_COPY_MILLIS)
            && times.alertedAtMillis() != 0
            && event.statedMillis() == times.alertedAtMillis();
    long timeMillis =
        repeatsUncorrectedAlert
            ? event.statedMillis()
            : resolveEvent(held, request, event, clusterTimeMillis);
    if (timeMillis == event.timeMillis()) {
      return request;
    }
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.withCorrectedTime(timeMillis)
        : ((Request.Report) request).withCorrectedTime(timeMillis, precision);
  }

  /** An active alert is evidence that an event with an earlier stated time is old, not misdated. */
  private static long resolveEvent(
      TrackState held, Request request, Correction event, long clusterTimeMillis) {
    RequestTimes times = held.attributes().times();
    long timeMillis = times.corrections().resolveTime(event, clusterTimeMillis);
    long activeStatedMillis =
        times.corrections().corrections().stream()
            .filter(known -> known.isAlert() && known.timeMillis() == times.alertedAtMillis())
            .mapToLong(Correction::statedMillis)
            .findFirst()
            .orElse(times.alertedAtMillis());
    long ageMillis = activeStatedMillis - event.statedMillis();
    if (!AlertRules.hasAlert(held)
        || event.timeMillis() == event.statedMillis()
        || ageMillis <= 0
        || ageMillis > ClockCorrections.MAX_DELAY_MILLIS) {
      return timeMillis;
    }
    boolean hasSameType =
        request instanceof Request.Report report
            && held.attributes().cotType().equals(report.description().cotType());
    return activeStatedMillis == times.alertedAtMillis() || hasSameType
        ? Math.min(timeMillis, times.alertedAtMillis() - ageMillis)
        : timeMillis;
  }

  /** Returns {@code attributes} with the correction of {@code request}, if it has one. */
  static Attributes addCorrection(Attributes attributes, Request request, Precision precision) {
    Correction event = findCorrection(request, precision);
    return event == null
        ? attributes
        : attributes.withTimes(attributes.times().withCorrection(event));
  }

  private static @Nullable Correction findCorrection(Request request, Precision precision) {
    if (request instanceof Request.Report report && report.isAlert()) {
      return Correction.fromAlert(report, precision);
    }
    return request instanceof Request.Withdrawal withdrawal
        ? new Correction(
            false,
            withdrawal.timeMillis() + withdrawal.clockErrorMillis(),
            withdrawal.timeMillis(),
            0)
        : null;
  }
}
