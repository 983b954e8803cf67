package org.trackpicture.lab.history;

/** The ways in which a history can breach a promise. */
public enum ViolationKind {
  SAVED_UPDATE_LOST(1),
  CONFLICTING_VALUES(1),
  WRONG_SUPERSEDED_RESULT(1),
  UNSUBMITTED_VALUE_SHOWN(2),
  VERSION_WENT_BACK(2),
  OBSERVATION_WENT_BACK(2),
  DUPLICATE_UPDATE(2),
  UNMARKED_GAP(2),
  FILTER_MISMATCH(2),
  MALFORMED_RESPONSE(2),
  TWO_OWNERS_IN_EPOCH(3),
  STALE_EPOCH_ACCEPTED(3),
  SLOW_TAKEOVER(4),
  SHARD_STALLED(4),
  SLOW_CONVERGENCE(4),
  UNREPORTED_LAG(4),
  FINAL_PICTURE_DIFFERS(4),
  POST_CRASHED(4),
  REFUSED_REPORT_APPLIED(5),
  SAVED_BY_UNREACHABLE_OWNER(5),
  PLAUSIBLE_REPORT_REFUSED(5),
  MISSING_RESULT(5);

  public final int promiseNumber;

  ViolationKind(int promiseNumber) {
    this.promiseNumber = promiseNumber;
  }
}
