package org.trackpicture.server.outbox;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.Credential;

/**
 * A manual entry in the outbox. Its JSON form is a line of the outbox's file.
 *
 * @param values the members of the request's body, with {@code observed_at} in Unix milliseconds
 */
public record OutboxEntry(
    String trackId,
    Credential operator,
    String remoteAddress,
    long operationId,
    long decidedAtMillis,
    ObjectNode values,
    Outcome outcome) {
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

  public Status status() {
    return outcome.status();
  }

  OutboxEntry withOutcome(Outcome newOutcome) {
    return new OutboxEntry(
        trackId, operator, remoteAddress, operationId, decidedAtMillis, values, newOutcome);
  }

  /**
   * Returns the track's entry once {@code added} has arrived. As at an owner, an identity that the
   * later entry omits stays, and so does an alert.
   */
  OutboxEntry joinEntry(OutboxEntry added) {
    if (added.operationId == operationId) {
      return this;
    }
    boolean isAddedLater = added.decidedAtMillis >= decidedAtMillis;
    if (!status().needsAttempt()) {
      // A refused entry can be from a wrong clock, so it yields to every other decision.
      return isAddedLater || status() == Status.REFUSED ? added : this;
    }
    OutboxEntry later = isAddedLater ? added : this;
    OutboxEntry earlier = isAddedLater ? this : added;
    ObjectNode joined = later.values.deepCopy();
    earlier.values.deepCopy().retain(ManualEntries.IDENTITY_KEYS).forEachEntry(joined::putIfAbsent);
    if (earlier.isAlert() && !later.isAlert()) {
      joined.setAll(earlier.values.deepCopy().retain("cot_type", "valid_s"));
    }
    return new OutboxEntry(
        trackId,
        later.operator,
        later.remoteAddress,
        later.operationId,
        later.decidedAtMillis,
        joined,
        outcome);
  }

  private boolean isAlert() {
    return AlertKind.fromCotType(values.path("cot_type").asText()) != null;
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
