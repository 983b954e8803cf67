package org.trackpicture.lab.history;

/** What a sensor learned about a report. Ordinals are part of the history format. */
public enum Outcome {
  SAVED,
  SUPERSEDED,
  /** Refused because of the cluster's state, or no post accepted a connection. */
  REFUSED,
  /** Refused because of its contents: invalid, implausible, too old, or dated in the future. */
  REJECTED,
  UNKNOWN,
  /** The connection broke or timed out before the result arrived. */
  UNANSWERED;

  /** Returns whether the sensor cannot tell if the report was saved. */
  public boolean isInDoubt() {
    return this == UNKNOWN || this == UNANSWERED;
  }

  /** Returns whether the cluster's state kept a valid report from being confirmed. */
  public boolean isFailure() {
    return this == REFUSED || isInDoubt();
  }
}
