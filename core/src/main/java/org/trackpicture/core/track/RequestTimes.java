package org.trackpicture.core.track;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The time of a track's latest request of each kind, or 0. The times only rise, also across a
 * revival. An ordinary report changes none of them, so that it costs no bits on a link.
 *
 * @param enteredAtMillis the decision time of the latest manual entry
 * @param isLabelNamed whether no report has stated the label since the latest name
 * @param alertedAtMillis the observation time of the latest alert
 * @param drop the latest drop, with the source whose clock dates it, or none for cluster time
 * @param withdrawal the latest withdrawal that is not a drop, with its source
 * @param descriptions for each source, its latest report that did not replace the position
 * @param otherRemovals for each further source, its latest drop or withdrawal if that is so recent
 *     that the error between two clocks can hide its order
 * @param otherAlerts likewise for each further source, its latest alert that another source's has
 *     replaced
 */
public record RequestTimes(
    long enteredAtMillis,
    long namedAtMillis,
    boolean isLabelNamed,
    long alertedAtMillis,
    Origin drop,
    Origin withdrawal,
    List<Origin> descriptions,
    ChangeTimes changes,
    List<Origin> otherRemovals,
    AppliedOperations operations,
    ClockCorrections corrections,
    List<Origin> otherAlerts) {
  public static final RequestTimes NONE =
      new RequestTimes(0, 0, false, 0, Origin.NONE, Origin.NONE, List.of(), ChangeTimes.NONE);

  /** The permitted error between two clocks. */
  public static final long CLOCK_TOLERANCE_MILLIS = 5_000;

  private static final int MAX_SOURCE_COUNT = 16;

  private static final int HAS_ENTRY = 1;
  private static final int HAS_NAME = 2;
  private static final int IS_LABEL_NAMED = 4;
  private static final int HAS_ALERT = 8;
  private static final int HAS_DROP = 16;
  private static final int HAS_WITHDRAWAL = 32;
  private static final int HAS_DESCRIPTIONS = 64;
  private static final int HAS_CHANGES = 128;
  private static final int HAS_OTHER_REMOVALS = 256;
  private static final int HAS_OPERATIONS = 512;
  private static final int HAS_CORRECTIONS = 1024;
  private static final int HAS_OTHER_ALERTS = 2048;

  private RequestTimes(
      long enteredAtMillis,
      long namedAtMillis,
      boolean isLabelNamed,
      long alertedAtMillis,
      Origin drop,
      Origin withdrawal,
      List<Origin> descriptions,
      ChangeTimes changes) {
    this(
        enteredAtMillis,
        namedAtMillis,
        isLabelNamed,
        alertedAtMillis,
        drop,
        withdrawal,
        descriptions,
        changes,
        List.of(),
        AppliedOperations.NONE,
        ClockCorrections.NONE,
        List.of());
  }

  public RequestTimes withEntry(long timeMillis) {
    return mergeTimes(
        new RequestTimes(
            timeMillis, 0, false, 0, Origin.NONE, Origin.NONE, List.of(), ChangeTimes.NONE));
  }

  public RequestTimes withName(long timeMillis, boolean newIsLabelNamed) {
    return mergeTimes(
        new RequestTimes(
            0,
            timeMillis,
            newIsLabelNamed,
            0,
            Origin.NONE,
            Origin.NONE,
            List.of(),
            ChangeTimes.NONE));
  }

  public RequestTimes withAlert(long timeMillis) {
    return mergeTimes(
        new RequestTimes(
            0, 0, false, timeMillis, Origin.NONE, Origin.NONE, List.of(), ChangeTimes.NONE));
  }

  public RequestTimes withDrop(Origin origin) {
    return mergeTimes(
        new RequestTimes(0, 0, false, 0, origin, Origin.NONE, List.of(), ChangeTimes.NONE));
  }

  public RequestTimes withWithdrawal(Origin origin) {
    return mergeTimes(
        new RequestTimes(0, 0, false, 0, Origin.NONE, origin, List.of(), ChangeTimes.NONE));
  }

  public RequestTimes withDescription(Origin origin) {
    return mergeTimes(
        new RequestTimes(
            0, 0, false, 0, Origin.NONE, Origin.NONE, List.of(origin), ChangeTimes.NONE));
  }

  public RequestTimes withChanges(ChangeTimes newChanges) {
    return mergeTimes(
        new RequestTimes(0, 0, false, 0, Origin.NONE, Origin.NONE, List.of(), newChanges));
  }

  public RequestTimes withOperation(Request.Dated request) {
    return mergeTimes(
        new RequestTimes(
            0,
            0,
            false,
            0,
            Origin.NONE,
            Origin.NONE,
            List.of(),
            ChangeTimes.NONE,
            List.of(),
            AppliedOperations.fromRequest(request),
            ClockCorrections.NONE,
            List.of()));
  }

  public RequestTimes withCorrection(ClockCorrections.Correction event) {
    return new RequestTimes(
        enteredAtMillis,
        namedAtMillis,
        isLabelNamed,
        alertedAtMillis,
        drop,
        withdrawal,
        descriptions,
        changes,
        otherRemovals,
        operations,
        corrections.withCorrection(event),
        otherAlerts);
  }

  public RequestTimes withOtherAlert(Origin alert) {
    return mergeTimes(
        new RequestTimes(
            0,
            0,
            false,
            0,
            Origin.NONE,
            Origin.NONE,
            List.of(),
            ChangeTimes.NONE,
            List.of(),
            AppliedOperations.NONE,
            ClockCorrections.NONE,
            List.of(alert)));
  }

  /** Returns the time of {@code source} in {@code descriptions}, or 0. */
  public long getDescribedAtMillis(String source) {
    for (Origin description : descriptions) {
      if (description.operator().equals(source)) {
        return description.decidedAtMillis();
      }
    }
    return 0;
  }

  /** Returns whether the time of any kind is later than that of {@code other}. */
  public boolean hasLaterTime(RequestTimes other) {
    return enteredAtMillis > other.enteredAtMillis
        || namedAtMillis > other.namedAtMillis
        || alertedAtMillis > other.alertedAtMillis
        || drop.isAfter(other.drop)
        || withdrawal.isAfter(other.withdrawal)
        || !other.changes.mergeTimes(changes).equals(other.changes)
        || descriptions.stream()
            .anyMatch(
                report -> report.decidedAtMillis() > other.getDescribedAtMillis(report.operator()));
  }

  /** Returns the later time of each kind. */
  public RequestTimes mergeTimes(RequestTimes other) {
    Origin lastDrop = other.drop.isAfter(drop) ? other.drop : drop;
    Origin lastWithdrawal = other.withdrawal.isAfter(withdrawal) ? other.withdrawal : withdrawal;
    long minRemovalMillis =
        Math.max(lastDrop.decidedAtMillis(), lastWithdrawal.decidedAtMillis())
            - CLOCK_TOLERANCE_MILLIS;
    long minAlertMillis = Math.max(alertedAtMillis, other.alertedAtMillis) - CLOCK_TOLERANCE_MILLIS;
    return new RequestTimes(
        Math.max(enteredAtMillis, other.enteredAtMillis),
        Math.max(namedAtMillis, other.namedAtMillis),
        (isLabelNamed || namedAtMillis < other.namedAtMillis)
            && (other.isLabelNamed || other.namedAtMillis < namedAtMillis),
        Math.max(alertedAtMillis, other.alertedAtMillis),
        lastDrop,
        lastWithdrawal,
        selectLatestBySource(descriptions, other.descriptions).toList(),
        changes.mergeTimes(other.changes),
        selectLatestBySource(getRemovals(), other.getRemovals())
            .filter(
                removal ->
                    !removal.operator().isEmpty() && removal.decidedAtMillis() > minRemovalMillis)
            .filter(removal -> !removal.equals(lastDrop) && !removal.equals(lastWithdrawal))
            .toList(),
        operations.mergeOperations(other.operations),
        corrections.mergeCorrections(other.corrections),
        selectLatestBySource(otherAlerts, other.otherAlerts)
            .filter(alert -> alert.decidedAtMillis() > minAlertMillis)
            .toList());
  }

  /** Returns every stored drop and withdrawal. */
  public List<Origin> getRemovals() {
    return Stream.concat(Stream.of(drop, withdrawal), otherRemovals.stream()).toList();
  }

  private static Stream<Origin> selectLatestBySource(List<Origin> first, List<Origin> second) {
    Set<String> sources = new HashSet<>();
    return Stream.concat(first.stream(), second.stream())
        .sorted(Comparator.comparingLong(Origin::decidedAtMillis).reversed())
        .filter(origin -> sources.add(origin.operator()))
        .limit(MAX_SOURCE_COUNT);
  }

  public void writeTo(ByteWriter writer) {
    int flags =
        (enteredAtMillis == 0 ? 0 : HAS_ENTRY)
            | (namedAtMillis == 0 ? 0 : HAS_NAME)
            | (isLabelNamed ? IS_LABEL_NAMED : 0)
            | (alertedAtMillis == 0 ? 0 : HAS_ALERT)
            | (drop.equals(Origin.NONE) ? 0 : HAS_DROP)
            | (withdrawal.equals(Origin.NONE) ? 0 : HAS_WITHDRAWAL)
            | (descriptions.isEmpty() ? 0 : HAS_DESCRIPTIONS)
            | (changes.equals(ChangeTimes.NONE) ? 0 : HAS_CHANGES)
            | (otherRemovals.isEmpty() ? 0 : HAS_OTHER_REMOVALS)
            | (operations.equals(AppliedOperations.NONE) ? 0 : HAS_OPERATIONS)
            | (corrections.equals(ClockCorrections.NONE) ? 0 : HAS_CORRECTIONS)
            | (otherAlerts.isEmpty() ? 0 : HAS_OTHER_ALERTS);
    writer.writeUnsigned(flags);
    if ((flags & HAS_ENTRY) != 0) writer.writeSigned(enteredAtMillis);
    if ((flags & HAS_NAME) != 0) writer.writeSigned(namedAtMillis);
    if ((flags & HAS_ALERT) != 0) writer.writeSigned(alertedAtMillis);
    if ((flags & HAS_DROP) != 0) drop.writeTo(writer);
    if ((flags & HAS_WITHDRAWAL) != 0) withdrawal.writeTo(writer);
    if ((flags & HAS_DESCRIPTIONS) != 0) writer.writeList(descriptions, Origin::writeTo);
    if ((flags & HAS_CHANGES) != 0) changes.writeTo(writer);
    if ((flags & HAS_OTHER_REMOVALS) != 0) writer.writeList(otherRemovals, Origin::writeTo);
    if ((flags & HAS_OPERATIONS) != 0) operations.writeTo(writer);
    if ((flags & HAS_CORRECTIONS) != 0) corrections.writeTo(writer);
    if ((flags & HAS_OTHER_ALERTS) != 0) writer.writeList(otherAlerts, Origin::writeTo);
  }

  public static RequestTimes readFrom(ByteReader reader) {
    int flags = reader.readUnsignedInt();
    return new RequestTimes(
        (flags & HAS_ENTRY) == 0 ? 0 : reader.readSigned(),
        (flags & HAS_NAME) == 0 ? 0 : reader.readSigned(),
        (flags & IS_LABEL_NAMED) != 0,
        (flags & HAS_ALERT) == 0 ? 0 : reader.readSigned(),
        (flags & HAS_DROP) == 0 ? Origin.NONE : Origin.readFrom(reader),
        (flags & HAS_WITHDRAWAL) == 0 ? Origin.NONE : Origin.readFrom(reader),
        (flags & HAS_DESCRIPTIONS) == 0 ? List.of() : reader.readList(Origin::readFrom),
        (flags & HAS_CHANGES) == 0 ? ChangeTimes.NONE : ChangeTimes.readFrom(reader),
        (flags & HAS_OTHER_REMOVALS) == 0 ? List.of() : reader.readList(Origin::readFrom),
        (flags & HAS_OPERATIONS) == 0 ? AppliedOperations.NONE : AppliedOperations.readFrom(reader),
        (flags & HAS_CORRECTIONS) == 0 ? ClockCorrections.NONE : ClockCorrections.readFrom(reader),
        (flags & HAS_OTHER_ALERTS) == 0 ? List.of() : reader.readList(Origin::readFrom));
  }
}
