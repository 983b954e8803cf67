package org.trackpicture.core.track;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * A track's latest alerts and removals that a feed has dated by their receipt, with the times that
 * their device stated. Those order the device's events, whichever feeds receive them.
 */
public record ClockCorrections(List<Correction> corrections) {
  public static final ClockCorrections NONE = new ClockCorrections(List.of());

  /** Events stay in order after rounding to the coarsest time unit. */
  public static final long MIN_INTERVAL_MILLIS = 100;

  /** No track is valid for longer, so an older time is not that of a delayed event. */
  public static final long MAX_DELAY_MILLIS = Duration.ofDays(30).toMillis();

  /** Further events of a burst are 1 ms apart, so that they stay within the permitted lead. */
  private static final long MAX_SPACED_LEAD_MILLIS = 4_200;

  private static final int MAX_COUNT_PER_KIND = 8;

  /** An alert or a removal that states {@code statedMillis} and is dated at {@code timeMillis}. */
  public record Correction(boolean isAlert, long statedMillis, long timeMillis, int positionHash) {
    public static Correction fromAlert(Request.Report alert, Precision precision) {
      long timeMillis = alert.getTimeMillis(precision);
      return new Correction(
          true,
          timeMillis + alert.clockErrorMillis(),
          timeMillis,
          (int)
              Hashes.combineHashes(
                  alert.observation().latitude(), alert.observation().longitude()));
    }

    public Correction withTime(long newTimeMillis) {
      return new Correction(isAlert, statedMillis, newTimeMillis, positionHash);
    }

    private long convertTime(long otherStatedMillis) {
      return timeMillis + otherStatedMillis - statedMillis;
    }
  }

  /** Returns the time that orders {@code event} among the corrected events of the same clock. */
  public long resolveTime(Correction event, long nowMillis) {
    if (isClockRunning(event.statedMillis())) {
      for (Correction known : corrections) {
        if (known.equals(event.withTime(known.timeMillis())) && !wasClockSetBackAfter(known)) {
          return known.timeMillis();
        }
      }
    }
    long timeMillis = event.timeMillis();
    long maxMillis = Math.max(timeMillis, nowMillis + RequestTimes.CLOCK_TOLERANCE_MILLIS);
    for (Correction known : corrections) {
      if (!hasSameClock(event, known, nowMillis) || wasClockSetBackAfter(known)) {
        continue;
      }
      long convertedMillis = known.convertTime(event.statedMillis());
      if (event.statedMillis() < known.statedMillis()) {
        maxMillis =
            !event.isAlert() || hasClockOfAlert(known)
                ? Math.min(maxMillis, convertedMillis)
                : maxMillis;
      } else {
        if (event.timeMillis() == event.statedMillis()) {
          timeMillis = Math.max(timeMillis, Math.min(convertedMillis, nowMillis));
        }
        timeMillis =
            Math.max(
                timeMillis,
                known.timeMillis()
                    + (known.timeMillis() - nowMillis < MAX_SPACED_LEAD_MILLIS
                        ? MIN_INTERVAL_MILLIS
                        : 1));
      }
    }
    return Math.min(timeMillis, maxMillis);
  }

  /** Returns false if {@code statedMillis} can be a constant, which every new event repeats. */
  private boolean isClockRunning(long statedMillis) {
    List<Correction> nearby =
        corrections.stream()
            .filter(known -> Math.abs(known.statedMillis() - statedMillis) <= MAX_DELAY_MILLIS)
            .toList();
    return nearby.stream().anyMatch(known -> known.statedMillis() != statedMillis)
        || (nearby.size() == 1 && statedMillis >= nearby.get(0).timeMillis() - MAX_DELAY_MILLIS);
  }

  /** A removal can come from another device, whose clock has another error. */
  private boolean hasClockOfAlert(Correction known) {
    return corrections.stream()
        .anyMatch(
            alert ->
                alert.isAlert()
                    && Math.abs(alert.convertTime(known.statedMillis()) - known.timeMillis())
                        <= RequestTimes.CLOCK_TOLERANCE_MILLIS);
  }

  private boolean wasClockSetBackAfter(Correction known) {
    return corrections.stream()
        .anyMatch(
            later ->
                later.timeMillis() > known.timeMillis()
                    && later.statedMillis() < known.statedMillis());
  }

  /** Returns whether the clock of {@code known} gives {@code event} a plausible delay. */
  private static boolean hasSameClock(Correction event, Correction known, long nowMillis) {
    long delayMillis = nowMillis - known.convertTime(event.statedMillis());
    // An uncorrected time is a correct clock's, except in the removal of a slow clock's alert.
    if (event.timeMillis() == event.statedMillis()
        && (event.isAlert() || known.statedMillis() > known.timeMillis())) {
      return false;
    }
    // A clock can be set back, which must not lose an alert.
    return Math.abs(delayMillis) <= UndatedObservations.MAX_COPY_DELAY_MILLIS
        || (event.statedMillis() >= known.statedMillis()
            && (delayMillis > 0 || event.timeMillis() != event.statedMillis()));
  }

  /** Returns this instance if {@code event} is dated as it states. */
  public ClockCorrections withCorrection(Correction event) {
    return event.timeMillis() == event.statedMillis()
        ? this
        : mergeCorrections(new ClockCorrections(List.of(event)));
  }

  ClockCorrections mergeCorrections(ClockCorrections other) {
    return other.corrections.isEmpty()
        ? this
        : new ClockCorrections(
            Stream.concat(selectLatest(other, true), selectLatest(other, false)).toList());
  }

  private Stream<Correction> selectLatest(ClockCorrections other, boolean isAlert) {
    return Stream.concat(corrections.stream(), other.corrections.stream())
        .filter(known -> known.isAlert() == isAlert)
        .distinct()
        .sorted(
            Comparator.comparingLong(Correction::timeMillis)
                .thenComparingLong(Correction::statedMillis)
                .reversed())
        .limit(MAX_COUNT_PER_KIND);
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(
        corrections,
        (known, output) ->
            output
                .writeBoolean(known.isAlert())
                .writeSigned(known.statedMillis())
                .writeSigned(known.timeMillis())
                .writeSigned(known.positionHash()));
  }

  static ClockCorrections readFrom(ByteReader reader) {
    return new ClockCorrections(
        reader.readList(
            input ->
                new Correction(
                    input.readBoolean(),
                    input.readSigned(),
                    input.readSigned(),
                    (int) input.readSigned())));
  }
}
