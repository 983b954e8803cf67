package org.trackpicture.core.facts;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.PositionRules.Outcome;
import org.trackpicture.core.facts.PositionRules.Verdict;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * An owner's admission, for requests that a post could not save. It keeps a little state per id and
 * source, and forgets all of it at its capacity, as a new owner does.
 */
public final class LocalAdmission {
  private static final int BYTES_PER_REPORTER = 400;

  private record Reporter(String trackId, String source) {}

  private final ClusterSettings settings;
  private final long capacityBytes;

  /** Those that can have state. */
  private final Set<Reporter> reporters = new HashSet<>();

  private PendingBatch batch;
  private Admission admission;

  public LocalAdmission(ClusterSettings settings, long capacityBytes) {
    this.settings = settings;
    this.capacityBytes = capacityBytes;
    resetState();
  }

  private void resetState() {
    reporters.clear();
    batch = new PendingBatch(new ShardLog(), settings.precision());
    admission = new Admission(settings, batch, new ObservationHistory());
  }

  /**
   * Returns the facts that {@code request} would add at an owner that holds {@code shown} and its
   * {@code shownFacts}, or null if it would add none.
   */
  public @Nullable TrackFacts admitRequest(
      Request request, @Nullable TrackState shown, TrackFacts shownFacts, long nowMillis) {
    Request.Report report = admission.findReport(request, nowMillis);
    if (admission.limits.checkRequest(request, report, shown, nowMillis) != null) {
      return null;
    }
    Verdict verdict = Verdict.KEEPS;
    if (report != null) {
      if (reporters.add(new Reporter(report.trackId(), report.source()))
          && (long) reporters.size() * BYTES_PER_REPORTER > capacityBytes) {
        resetState();
      }
      long enteredAtMillis =
          request instanceof Request.ManualEntry entry ? entry.origin().decidedAtMillis() : 0;
      Domain domain = Objects.requireNonNullElse(report.domain(), Domain.UNKNOWN);
      verdict = admission.positionRules.judgePosition(shown, report, enteredAtMillis, () -> domain);
    }
    batch.takeBatch();
    Admission.Admitted admitted =
        report != null && verdict.outcome() == Outcome.IMPLAUSIBLE && !report.isAlert()
            ? null
            : admission.admitRequest(request, shown, shownFacts, verdict, nowMillis);
    return admitted == null
        ? null
        : FormerMarkings.updateRecords(admitted.facts(), shownFacts, admitted.facts());
  }
}
