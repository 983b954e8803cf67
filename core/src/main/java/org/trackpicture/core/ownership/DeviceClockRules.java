package org.trackpicture.core.ownership;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ClockCorrections.Correction;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** Dates alerts and withdrawals by the clock corrections that their track stores. */
final class DeviceClockRules {
  private DeviceClockRules() {}

  /** Returns {@code request} with the time that orders it among its device's saved events. */
  static Request resolveTime(
      @Nullable TrackState held, Request request, Precision precision, long clusterTimeMillis) {
    Correction event = findCorrection(request, precision);
    if (held == null || event == null) {
      return request;
    }
    RequestTimes times = held.attributes().times();
    boolean repeatsUncorrectedAlert =
        event.isAlert()
            && times.alertedAtMillis() != 0
            && event.statedMillis() == times.alertedAtMillis();
    long timeMillis =
        repeatsUncorrectedAlert
            ? event.statedMillis()
            : times.corrections().resolveTime(event, clusterTimeMillis);
    if (timeMillis == event.timeMillis()) {
      return request;
    }
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.withCorrectedTime(timeMillis)
        : ((Request.Report) request).withCorrectedTime(timeMillis, precision);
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
      long timeMillis = report.getTimeMillis(precision);
      return new Correction(true, timeMillis + report.clockErrorMillis(), timeMillis);
    }
    return request instanceof Request.Withdrawal withdrawal
        ? new Correction(
            false, withdrawal.timeMillis() + withdrawal.clockErrorMillis(), withdrawal.timeMillis())
        : null;
  }
}
