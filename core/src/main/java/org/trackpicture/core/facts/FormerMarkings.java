package org.trackpicture.core.facts;

import org.trackpicture.core.track.TrackState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.trackpicture.core.track.Field;

/**
 * Keeps a source's replaced marking for as long as a claim or an alert from its period remains, so
 * that an export can withhold those. The record is a source of its own, whose name has the marking.
 * Its only claim has no value, so no view shows it, and its two times are the period.
 */
public final class FormerMarkings {
  /** No name or marking has a control character. */
  private static final char SEPARATOR = 0x1E;

  private FormerMarkings() {}

  /**
   * Returns {@code facts} with the records that they need after {@code held} and {@code stated}.
   */
  static TrackFacts updateRecords(TrackFacts facts, TrackFacts held, TrackFacts stated) {
    TrackFacts recorded = facts;
    for (SourceFacts source : stated.sources()) {
      Claim next = source.findClaim(Field.MARKING);
      Claim last = next == null ? null : held.findClaim(source.source(), Field.MARKING);
      if (next == null
          || last == null
          || source.scope().isFederated()
          || next.value().equals(last.value())) {
        continue;
      }
      boolean isLate = last.joinClaim(next).value().equals(last.value());
      Claim former = isLate ? next : last;
      if (Field.isKnown(former.value())) {
        long startMillis =
            getRecords(held).stream()
                .filter(record -> !isLate && isRecordOf(record, source))
                .mapToLong(SourceFacts::getLastActiveMillis)
                .reduce(former.firstKnownAtMillis(), Math::max);
        long endMillis = isLate ? next.statedAtMillis() + 1 : next.statedAtMillis();
        String name = Scope.getSourceName(source.source()) + SEPARATOR + former.value();
        recorded =
            recorded.joinFacts(
                TrackFacts.ofSource(
                    Scope.qualifySource(name, source.scope().trackId()),
                    0,
                    List.of(new Claim(Field.MARKING, "", endMillis, startMillis))));
      }
    }
    return removeUnusedRecords(recorded);
  }

  private static TrackFacts removeUnusedRecords(TrackFacts facts) {
    if (getRecords(facts).isEmpty()) {
      return facts;
    }
    return facts.withSources(
        facts.sources().stream()
            .filter(source -> !isRecord(source) || !removePeriod(facts, source).equals(facts))
            .toList());
  }

  static boolean haveChanged(TrackState earlier, TrackState later) {
    return !getRecords(earlier.attributes().facts().explicitFacts())
        .equals(getRecords(later.attributes().facts().explicitFacts()));
  }

  static boolean isRecord(SourceFacts source) {
    return source.source().indexOf(SEPARATOR) >= 0;
  }

  static List<SourceFacts> getRecords(TrackFacts facts) {
    return facts.sources().size() < 2
        ? List.of()
        : facts.sources().stream().filter(FormerMarkings::isRecord).toList();
  }

  /** Removes the records, and what was stated under a marking that {@code isListed} rejects. */
  public static TrackFacts selectReleased(TrackFacts facts, Predicate<String> isListed) {
    TrackFacts released = facts;
    for (SourceFacts record : getRecords(facts)) {
      released = isListed.test(getMarking(record)) ? released : removePeriod(released, record);
      released =
          released.withSources(
              released.sources().stream().filter(source -> !source.equals(record)).toList());
    }
    return released;
  }

  private static String getMarking(SourceFacts record) {
    String name = Scope.getSourceName(record.source());
    return name.substring(name.indexOf(SEPARATOR) + 1);
  }

  private static boolean isRecordOf(SourceFacts record, SourceFacts source) {
    return record.scope().equals(source.scope())
        && record.source().startsWith(Scope.getSourceName(source.source()) + SEPARATOR);
  }

  private static TrackFacts removePeriod(TrackFacts facts, SourceFacts record) {
    SourceFacts source =
        facts.sources().stream().filter(held -> isRecordOf(record, held)).findAny().orElse(null);
    Claim period = record.findClaim(Field.MARKING);
    if (source == null || period == null) {
      return facts;
    }
    List<Claim> claims =
        source.claims().stream()
            .filter(
                claim ->
                    claim.field() == Field.EXERCISE
                        || claim.field() == Field.MARKING
                        || !Field.isKnown(claim.value())
                        || !containsTime(period, claim.statedAtMillis()))
            .toList();
    List<SourceFacts> sources = new ArrayList<>(facts.sources());
    sources.set(
        sources.indexOf(source),
        new SourceFacts(source.scope(), source.source(), source.lastReportAtMillis(), claims));
    return facts
        .withSources(List.copyOf(sources))
        .selectEvents(
            event ->
                !event.isAlert()
                    || !event.sources().equals(List.of(source.source()))
                    || !containsAlert(period, event));
  }

  private static boolean containsTime(Claim period, long timeMillis) {
    return period.firstKnownAtMillis() <= timeMillis && timeMillis < period.statedAtMillis();
  }

  /** The marking of a feed's alert has the time of its receipt if the device's clock is wrong. */
  private static boolean containsAlert(Claim period, Event alert) {
    Event.Receipts receipts = alert.receipts();
    boolean hasWrongClock =
        receipts.lastFeedMillis() != 0
            && Math.abs(alert.getStatedAtMillis() - receipts.firstMillis())
                > RequestFacts.MAX_LEAD_MILLIS;
    return containsTime(period, alert.getStatedAtMillis())
        || (hasWrongClock && containsTime(period, receipts.getLastMillis()));
  }
}
