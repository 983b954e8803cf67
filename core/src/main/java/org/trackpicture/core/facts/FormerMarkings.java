package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Keeps the periods of a source's replaced markings, so that what it stated in them keeps its
 * marking. Each record is a source of its own, whose name has the start and the marking. Its only
 * claim has no value, so no view shows it, and its two times are the period.
 */
public final class FormerMarkings {
  /** No name or marking has a control character. */
  private static final char SEPARATOR = 0x1E;

  /** A source's latest periods stay for its late reports, even if nothing remains from them. */
  private static final int KEPT_PERIOD_COUNT = 3;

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
      long startMillis =
          getRecords(held).stream()
              .filter(record -> !isLate && isRecordOf(record, source))
              .mapToLong(SourceFacts::getLastActiveMillis)
              .reduce(former.firstKnownAtMillis(), Math::max);
      long endMillis = isLate ? next.statedAtMillis() + 1 : next.statedAtMillis();
      if (startMillis < endMillis) {
        String name =
            Scope.getSourceName(source.source())
                + SEPARATOR
                + Long.toString(startMillis, Character.MAX_RADIX)
                + SEPARATOR
                + former.value();
        recorded =
            recorded.joinFacts(
                TrackFacts.ofSource(
                    Scope.qualifySource(name, source.scope().trackId()),
                    0,
                    List.of(new Claim(Field.MARKING, "", endMillis, startMillis))));
        recorded = removeUnusedRecords(recorded, source);
      }
    }
    return recorded;
  }

  private static TrackFacts removeUnusedRecords(TrackFacts facts, SourceFacts source) {
    List<SourceFacts> unused =
        getRecords(facts).stream()
            .filter(record -> isRecordOf(record, source))
            .sorted(Comparator.comparingLong(SourceFacts::getLastActiveMillis).reversed())
            .skip(KEPT_PERIOD_COUNT)
            .filter(record -> removePeriod(facts, record).equals(facts))
            .toList();
    return facts.withSources(
        facts.sources().stream().filter(held -> !unused.contains(held)).toList());
  }

  /** Returns whether both have the same periods, with the same fields' claims in them. */
  static boolean haveEqualPeriods(TrackFacts first, TrackFacts second) {
    List<SourceFacts> records = getRecords(first);
    return records.equals(getRecords(second))
        && records.stream()
            .allMatch(
                record ->
                    listFields(removePeriod(first, record))
                        .equals(listFields(removePeriod(second, record))));
  }

  private static List<List<Field>> listFields(TrackFacts facts) {
    return facts.sources().stream()
        .map(source -> source.claims().stream().map(Claim::field).toList())
        .toList();
  }

  static boolean isRecord(SourceFacts source) {
    return source.source().indexOf(SEPARATOR) >= 0;
  }

  public static List<SourceFacts> getRecords(TrackFacts facts) {
    // Every output of a track calls this, and nearly no track has a record.
    for (int index = 0; index < facts.sources().size(); index++) {
      if (isRecord(facts.sources().get(index))) {
        return facts.sources().stream().filter(FormerMarkings::isRecord).toList();
      }
    }
    return List.of();
  }

  /** Returns whether {@code facts} have the period of the last marking that {@code source} left. */
  public static boolean hasRecord(TrackFacts facts, SourceFacts source) {
    return getRecords(facts).stream().anyMatch(record -> isRecordOf(record, source));
  }

  /** Removes the records, and what was stated under a marking that {@code isListed} rejects. */
  public static TrackFacts selectReleased(TrackFacts facts, Predicate<String> isListed) {
    TrackFacts released = facts;
    for (SourceFacts record : getRecords(facts)) {
      released = isReleased(record, isListed) ? released : removePeriod(released, record);
    }
    return released.withSources(
        released.sources().stream().filter(source -> !isRecord(source)).toList());
  }

  /** Returns false if {@code position} is from a period whose marking {@code isListed} rejects. */
  public static boolean isReleased(
      Position position, TrackFacts facts, Precision precision, Predicate<String> isListed) {
    List<SourceFacts> records = getRecords(facts);
    SourceFacts source = records.isEmpty() ? null : facts.findSource(position.source());
    long time = position.observation().time();
    return source == null
        || records.stream()
            .filter(record -> isRecordOf(record, source) && !isReleased(record, isListed))
            .noneMatch(
                record -> containsPosition(record, time, position.enteredAtMillis(), precision));
  }

  /**
   * Returns the replaced or dropped markings under which a value or the position of {@code track}
   * was stated.
   */
  public static List<String> listApplying(TrackState track, Precision precision) {
    TrackFacts facts = track.attributes().facts().explicitFacts();
    List<SourceFacts> records = getRecords(facts);
    if (records.isEmpty() && facts.drops().isEmpty()) {
      return List.of();
    }
    SourceFacts source = facts.findSource(track.attributes().source());
    long time = track.observation().time();
    long enteredAtMillis = track.attributes().lineage().enteredAtMillis();
    Stream<String> replaced =
        records.stream()
            .filter(
                record ->
                    (facts.countsClaim(record.scope(), record.getLastActiveMillis())
                            && !removePeriod(facts, record).equals(facts))
                        || (source != null
                            && isRecordOf(record, source)
                            && containsPosition(record, time, enteredAtMillis, precision)))
            .map(FormerMarkings::getMarking);
    // An alert without a position revives a track at the one from before its drop.
    Stream<String> dropped =
        Stream.ofNullable(source)
            .filter(
                held ->
                    !facts.countsClaim(
                        held.scope(), Math.max(enteredAtMillis, precision.toMillis(time))))
            .flatMap(held -> Stream.ofNullable((String) held.findValue(Field.MARKING)));
    return Stream.concat(replaced, dropped).filter(marking -> !marking.isEmpty()).toList();
  }

  private static boolean containsPosition(
      SourceFacts record, long time, long enteredAtMillis, Precision precision) {
    return record.claims().stream()
        .anyMatch(
            period ->
                enteredAtMillis != 0
                    ? containsTime(period, enteredAtMillis)
                    : precision.toTime(period.firstKnownAtMillis()) <= time
                        && time < precision.toTime(period.statedAtMillis()));
  }

  private static String getMarking(SourceFacts record) {
    String name = Scope.getSourceName(record.source());
    return name.substring(name.lastIndexOf(SEPARATOR) + 1);
  }

  private static boolean isReleased(SourceFacts record, Predicate<String> isListed) {
    String marking = getMarking(record);
    return marking.isEmpty() || isListed.test(marking);
  }

  private static boolean isRecordOf(SourceFacts record, SourceFacts source) {
    return record.scope().equals(source.scope())
        && !isRecord(source)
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
