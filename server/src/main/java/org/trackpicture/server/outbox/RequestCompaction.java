package org.trackpicture.server.outbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Finds the requests of one source and track that cannot change what an owner makes of the rest. It
 * never builds a request, so only the owner's own rules judge those that remain.
 */
record RequestCompaction(Precision precision) {
  /** An owner follows this many consecutive reports that agree, wherever it has the track. */
  private static final int CONFIRMATION_COUNT = 3;

  /**
   * @param requests those of one track, in the order of their arrival
   * @param isMinimal whether to keep only what gives the last position and values. The owner then
   *     needs the source's next reports to confirm a relocation.
   */
  List<PendingRequest> findRedundant(
      List<PendingRequest> requests, String source, boolean isMinimal) {
    List<PendingRequest> reports = new ArrayList<>();
    List<PendingRequest> names = new ArrayList<>();
    for (PendingRequest pending : requests) {
      if (pending.getSource().equals(source)) {
        if (pending.request instanceof Request.Report) {
          reports.add(pending);
        } else if (pending.request instanceof Request.Naming) {
          names.add(pending);
        }
      }
    }
    List<PendingRequest> redundant = new ArrayList<>();
    // A run is a sequence of reports of which each can be reached from the previous one.
    int runEnd = reports.size();
    for (int index = runEnd - 1; index >= 0; index--) {
      if (index == 0 || !isContinuedBy(getReport(reports, index - 1), getReport(reports, index))) {
        if (isMinimal && runEnd - index > 1) {
          addCoveredReports(reports.subList(0, runEnd), 0, new BitSet(), redundant);
          break;
        }
        compactRun(reports.subList(index, runEnd), index > 0, redundant);
        runEnd = index;
      }
    }
    if (!redundant.isEmpty()) {
      redundant.removeAll(findMarkingChanges(reports));
    }
    if (names.size() > 2) {
      names.sort(
          Comparator.comparingLong(
              name -> ((Request.Naming) name.request).origin().decidedAtMillis()));
      redundant.addAll(names.subList(1, names.size() - 1));
    }
    return redundant;
  }

  /** A value keeps the marking of the period in which it was stated. */
  private static List<PendingRequest> findMarkingChanges(List<PendingRequest> reports) {
    List<PendingRequest> changes = new ArrayList<>();
    String lastMarking = null;
    for (int index = 0; index < reports.size(); index++) {
      String marking = getReport(reports, index).description().marking();
      if (marking != null && !marking.equals(lastMarking)) {
        changes.add(reports.get(index));
        lastMarking = marking;
      }
    }
    return changes;
  }

  /**
   * After omitted reports, an owner gives a track to the source that it hears first. So the report
   * at which the track's contact is {@code shown} overtakes other sources' ordinary reports.
   */
  List<PendingRequest> advanceShownReport(List<PendingRequest> requests, TrackState shown) {
    List<PendingRequest> ordered = new ArrayList<>(requests);
    int ownCount = 0;
    for (int index = 0; index < ordered.size(); index++) {
      if (ordered.get(index).request instanceof Request.Report report
          && report.source().equals(shown.attributes().source())
          && ++ownCount >= CONFIRMATION_COUNT
          && report.observation().time() == shown.observation().time()) {
        for (int next = index; canOvertake(report, ordered.get(next - 1).request); next--) {
          Collections.swap(ordered, next - 1, next);
        }
      }
    }
    return ordered;
  }

  private boolean canOvertake(Request.Report report, Request earlier) {
    return earlier instanceof Request.Report other
        && !other.source().equals(report.source())
        && Stream.of(report, other)
            .noneMatch(each -> each.isAlert() || each.quality().startsTrack())
        && isContinuedBy(other, report);
  }

  /**
   * An owner can refuse the first reports of a run, and takes all from the one that confirms them.
   * That can be any later one, unless its time also tells the owner that a track number is reused.
   */
  private static void compactRun(
      List<PendingRequest> run, boolean followsJump, List<PendingRequest> redundant) {
    int doubtfulCount = CONFIRMATION_COUNT - 1;
    if (run.size() > CONFIRMATION_COUNT) {
      boolean isTrackNumber =
          getReport(run, 0).trackId().startsWith(TrackState.TRACK_NUMBER_PREFIX);
      addCoveredReports(
          run,
          isTrackNumber ? CONFIRMATION_COUNT : doubtfulCount,
          findFirstStatements(run, followsJump ? doubtfulCount : 0),
          redundant);
    }
  }

  private static void addCoveredReports(
      List<PendingRequest> run,
      int firstIndex,
      BitSet keptIndexes,
      List<PendingRequest> redundant) {
    KeptReports kept = new KeptReports();
    for (int index = run.size() - 1; index >= firstIndex; index--) {
      Request.Report report = getReport(run, index);
      if (!keptIndexes.get(index) && !report.quality().startsTrack() && kept.coversReport(report)) {
        redundant.add(run.get(index));
      } else {
        kept.addReport(report);
      }
    }
  }

  private static Request.Report getReport(List<PendingRequest> reports, int index) {
    return (Request.Report) reports.get(index).request;
  }

  /** What the later reports that remain state. */
  private static final class KeptReports {
    private record AlertType(@Nullable String cotType, int validitySeconds) {}

    private final Set<AlertType> alertTypes = new HashSet<>();
    private final Set<Field> fields = EnumSet.noneOf(Field.class);
    private boolean hasOrdinaryReport;
    private double minErrorMetres = Double.MAX_VALUE;
    private long lastTime = Long.MIN_VALUE;

    private void addReport(Request.Report report) {
      if (report.isAlert()) {
        alertTypes.add(getAlertType(report));
      } else {
        hasOrdinaryReport = true;
      }
      for (Field field : Field.ALL) {
        if (claimsField(report, field)) {
          fields.add(field);
        }
      }
      lastTime = Math.max(lastTime, report.observation().time());
      if (report.hasFix()) {
        minErrorMetres = Math.min(minErrorMetres, Kinematics.getErrorMetres(report.quality()));
      }
    }

    /** An alert keeps no track live, and a coarse position does not replace a good one. */
    private boolean coversReport(Request.Report report) {
      for (Field field : Field.ALL) {
        if (claimsField(report, field) && !fields.contains(field)) {
          return false;
        }
      }
      return (report.isAlert() ? alertTypes.contains(getAlertType(report)) : hasOrdinaryReport)
          && report.observation().time() <= lastTime
          && (!report.hasFix()
              || Kinematics.COARSE_ACCURACY_RATIO * Kinematics.getErrorMetres(report.quality())
                  > minErrorMetres);
    }

    private static boolean claimsField(Request.Report report, Field field) {
      return report.description().getValue(field) != null
          && !(field == Field.COT_TYPE && report.isAlert());
    }

    private static AlertType getAlertType(Request.Report alert) {
      return new AlertType(alert.description().cotType(), alert.quality().validitySeconds());
    }
  }

  /**
   * The source that has first stated a field wins a conflict, and the first receipt of an alert
   * orders it against removals.
   */
  private static BitSet findFirstStatements(List<PendingRequest> reports, int firstIndex) {
    BitSet indexes = new BitSet();
    Set<Object> statements = new HashSet<>();
    for (int index = firstIndex; index < reports.size(); index++) {
      Request.Report report = getReport(reports, index);
      for (Field field : Field.ALL) {
        Object value = report.description().getValue(field);
        if (value != null
            && Field.isKnown(value)
            && statements.add(field == Field.COT_TYPE && report.isAlert() ? value : field)) {
          indexes.set(index);
        }
      }
    }
    return indexes;
  }

  /** Another source can have stated the domain, so the slowest one stands for none. */
  private boolean isContinuedBy(Request.Report earlier, Request.Report later) {
    return !earlier.hasFix()
        || !later.hasFix()
        || Kinematics.isReachable(
            precision,
            later.domain() == null || later.domain() == Domain.UNKNOWN
                ? Domain.SEA
                : later.domain(),
            earlier.observation(),
            earlier.quality(),
            later.observation(),
            later.quality());
  }
}
