package org.trackpicture.server.outbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
  private static final int RUN_LENGTH = 3;

  /**
   * @param requests those of one track, in the order of their arrival
   * @param isMinimal whether to keep only the last of reports that agree. The owner then needs the
   *     source's next reports to confirm a relocation.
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
    List<PendingRequest> redundant = findCoveredReports(reports, isMinimal);
    names.sort(
        Comparator.comparingLong(
            name -> ((Request.Naming) name.request).origin().decidedAtMillis()));
    redundant.addAll(names.subList(0, Math.max(0, names.size() - 1)));
    return redundant;
  }

  private List<PendingRequest> findCoveredReports(
      List<PendingRequest> pendings, boolean isMinimal) {
    List<Request.Report> reports =
        pendings.stream().map(pending -> (Request.Report) pending.request).toList();
    int runLength = isMinimal ? 2 : RUN_LENGTH;
    int runEnd = findLastRunEnd(reports, runLength);
    List<PendingRequest> covered = new ArrayList<>();
    if (runEnd < 0) {
      return covered;
    }
    BitSet firstStatements = isMinimal ? new BitSet() : findFirstStatements(reports);
    int firstKeptIndex = isMinimal ? runEnd : runEnd - runLength + 1;
    // A report that stays anyway can begin the run.
    if (firstKeptIndex > 0
        && firstStatements.get(firstKeptIndex - 1)
        && isContinuedBy(reports.get(firstKeptIndex - 1), reports.get(firstKeptIndex + 1))) {
      firstKeptIndex++;
    }
    long maxTime = reports.get(firstKeptIndex).observation().time();
    KeptReports kept = new KeptReports();
    for (int index = runEnd; index >= 0; index--) {
      Request.Report report = reports.get(index);
      if (index < firstKeptIndex
          && report.observation().time() <= maxTime
          && kept.coversReport(report)
          && !firstStatements.get(index)
          && !canShowReuse(reports, index)) {
        covered.add(pendings.get(index));
      } else {
        kept.addReport(report);
      }
    }
    return covered;
  }

  /** What the later reports that remain state. */
  private static final class KeptReports {
    private record AlertType(@Nullable String cotType, int validitySeconds) {}

    private final Set<AlertType> alertTypes = new HashSet<>();
    private final Set<Field> fields = EnumSet.noneOf(Field.class);
    private boolean hasOrdinaryReport;
    private double minErrorMetres = Double.MAX_VALUE;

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
      minErrorMetres = Math.min(minErrorMetres, Kinematics.getErrorMetres(report.quality()));
    }

    /** An alert keeps no track live, and a coarse position does not replace a good one. */
    private boolean coversReport(Request.Report report) {
      for (Field field : Field.ALL) {
        if (claimsField(report, field) && !fields.contains(field)) {
          return false;
        }
      }
      return (report.isAlert() ? alertTypes.contains(getAlertType(report)) : hasOrdinaryReport)
          && Kinematics.COARSE_ACCURACY_RATIO * Kinematics.getErrorMetres(report.quality())
              > minErrorMetres;
    }

    private static boolean claimsField(Request.Report report, Field field) {
      return report.description().getValue(field) != null
          && !(field == Field.COT_TYPE && report.isAlert());
    }

    private static AlertType getAlertType(Request.Report alert) {
      return new AlertType(alert.description().cotType(), alert.quality().validitySeconds());
    }
  }

  /** Returns the index of the last report that ends {@code runLength} which agree, or -1. */
  private int findLastRunEnd(List<Request.Report> reports, int runLength) {
    int runEnd = reports.size() - 1;
    for (int index = runEnd - 1; index >= 0; index--) {
      if (!isContinuedBy(reports.get(index), reports.get(index + 1))) {
        runEnd = index;
      } else if (runEnd - index + 1 == runLength) {
        return runEnd;
      }
    }
    return -1;
  }

  /**
   * The source that has first stated a field wins a conflict, and the first receipt of an alert
   * orders it against removals.
   */
  private static BitSet findFirstStatements(List<Request.Report> reports) {
    BitSet indexes = new BitSet();
    Set<Object> statements = new HashSet<>();
    for (int index = 0; index < reports.size(); index++) {
      Request.Report report = reports.get(index);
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

  /** An owner also takes a confirmed jump of a sensor's track number for another object. */
  private boolean canShowReuse(List<Request.Report> reports, int index) {
    Request.Report report = reports.get(index);
    return report.quality().startsTrack()
        || (report.trackId().startsWith(TrackState.TRACK_NUMBER_PREFIX)
            && IntStream.rangeClosed(Math.max(0, index - RUN_LENGTH), index)
                .anyMatch(first -> !isContinuedBy(reports.get(first), reports.get(first + 1))));
  }

  /** Another source can have stated the domain, so the slowest one stands for none. */
  private boolean isContinuedBy(Request.Report earlier, Request.Report later) {
    return later.observation().time() > earlier.observation().time()
        && later.hasFix()
        && Kinematics.isReachable(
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
