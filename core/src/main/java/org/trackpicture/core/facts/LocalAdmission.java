package org.trackpicture.core.facts;

import java.util.Objects;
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
 * forgets none, so its user replaces it from time to time.
 */
public final class LocalAdmission {
  private final PendingBatch batch;
  private final Admission admission;

  public LocalAdmission(ClusterSettings settings) {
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
    return admitted == null ? null : admitted.facts();
  }
}
