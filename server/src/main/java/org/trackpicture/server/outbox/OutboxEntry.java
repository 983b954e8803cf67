package org.trackpicture.server.outbox;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.InvalidReportException;

/**
 * A manual entry as the outbox has accepted it. Its JSON form is part of the outbox's file.
 *
 * @param values the members of the request's body, with {@code observed_at} in Unix milliseconds
 * @param acceptedAt null if the post knew cluster time
 * @param hasStatedTime whether {@code decidedAtMillis} is the client's
 * @param sequenceNumber orders it among the requests of the {@link RetryQueue}
 */
public record OutboxEntry(
    String trackId,
    Credential operator,
    String remoteAddress,
    long operationId,
    long decidedAtMillis,
    ObjectNode values,
    Outcome outcome,
    @Nullable ProvisionalTime acceptedAt,
    boolean hasStatedTime,
    long sequenceNumber) {
  /** The lower-case names are public. */
  public enum Status {
    /** Every attempt so far was refused, for a transient reason. */
    WAITING,
    /** An attempt can have been saved. */
    UNKNOWN,
    REFUSED,
    SAVED,
    SUPERSEDED,
    CANCELLED;

    public boolean needsAttempt() {
      return this == WAITING || this == UNKNOWN;
    }

    /** Returns whether the entry is stored and listed. */
    public boolean isListed() {
      return needsAttempt() || this == REFUSED;
    }
  }

  /** A refusal has {@code reason} and {@code detail}. {@code version} is 0 unless it is saved. */
  public record Outcome(
      Status status, @Nullable RefusalReason reason, @Nullable String detail, long version) {
    public Outcome(Status status) {
      this(status, null, null, 0);
    }
  }

  /** Creates an entry for {@link Outbox#addEntry}, which assigns the sequence number. */
  public OutboxEntry(
      String trackId,
      Credential operator,
      String remoteAddress,
      long operationId,
      long decidedAtMillis,
      ObjectNode values,
      Outcome outcome,
      @Nullable ProvisionalTime acceptedAt,
      boolean hasStatedTime) {
    this(
        trackId,
        operator,
        remoteAddress,
        operationId,
        decidedAtMillis,
        values,
        outcome,
        acceptedAt,
        hasStatedTime,
        0);
  }

  public Status status() {
    return outcome.status();
  }

  OutboxEntry withOutcome(Outcome newOutcome) {
    return new OutboxEntry(
        trackId,
        operator,
        remoteAddress,
        operationId,
        decidedAtMillis,
        values,
        newOutcome,
        acceptedAt,
        hasStatedTime,
        sequenceNumber);
  }

  OutboxEntry withSequenceNumber(long newSequenceNumber) {
    return new OutboxEntry(
        trackId,
        operator,
        remoteAddress,
        operationId,
        decidedAtMillis,
        values,
        outcome,
        acceptedAt,
        hasStatedTime,
        newSequenceNumber);
  }

  OutboxEntry withValues(ObjectNode newValues) {
    return withTimes(decidedAtMillis, newValues, acceptedAt);
  }

  OutboxEntry withTimes(
      long newDecidedAtMillis, ObjectNode newValues, @Nullable ProvisionalTime newAcceptedAt) {
    return new OutboxEntry(
        trackId,
        operator,
        remoteAddress,
        operationId,
        newDecidedAtMillis,
        newValues,
        outcome,
        newAcceptedAt,
        hasStatedTime,
        sequenceNumber);
  }

  @Nullable AlertKind findAlertKind() {
    return AlertKind.fromCotType(values.path("cot_type").asText());
  }

  long findObservedAtMillis() {
    return values.path("observed_at").asLong();
  }

  /** Returns this entry with the times that it would have if the post's clock had been right. */
  OutboxEntry correctTimes(PostHandle post) {
    if (acceptedAt == null) {
      return this;
    }
    boolean isFinal = ProvisionalTime.readTime(post) == null;
    long correctionMillis = acceptedAt.computeCorrectionMillis(post);
    ProvisionalTime corrected = acceptedAt.applyCorrection(correctionMillis, post);
    long newDecidedAtMillis = decidedAtMillis;
    long observedAtMillis = findObservedAtMillis();
    if (correctionMillis != 0) {
      if (!hasStatedTime) {
        newDecidedAtMillis = corrected.clusterMillis();
      } else if (acceptedAt.isByWrongClock(decidedAtMillis, correctionMillis)) {
        newDecidedAtMillis += correctionMillis;
      }
      if (hasStatedTime || observedAtMillis == decidedAtMillis) {
        observedAtMillis += newDecidedAtMillis - decidedAtMillis;
      }
    }
    // The post has accepted these times without being able to check them.
    long maxMillis = corrected.clusterMillis() + ClusterSettings.MAX_FUTURE_MILLIS;
    if (isFinal && newDecidedAtMillis > maxMillis) {
      newDecidedAtMillis = corrected.clusterMillis();
    }
    if (isFinal && observedAtMillis > maxMillis) {
      observedAtMillis = newDecidedAtMillis;
    }
    return withTimes(
        newDecidedAtMillis,
        observedAtMillis == findObservedAtMillis()
            ? values
            : values.deepCopy().put("observed_at", observedAtMillis),
        isFinal ? null : corrected);
  }

  /** Returns why {@link #createRequest} would fail, or null. */
  @Nullable String findError() {
    try {
      ManualEntries.parseReport(trackId, values, decidedAtMillis);
      return null;
    } catch (InvalidReportException exception) {
      return exception.getMessage();
    }
  }

  /** Every attempt states the same time, so that a repetition changes nothing. */
  Request.ManualEntry createRequest(Precision precision) {
    return ManualEntries.createRequest(
        ManualEntries.parseReport(trackId, values, decidedAtMillis),
        Request.NO_OPERATION_ID,
        new Origin(operator.id(), decidedAtMillis),
        0,
        precision);
  }
}
