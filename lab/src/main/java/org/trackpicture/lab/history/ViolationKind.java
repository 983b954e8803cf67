package org.trackpicture.lab.history;

/** The ways in which a history can breach a promise. */
public enum ViolationKind {
  /**
   * A measured console ends below a version that a result or another console showed, or lacks it
   * for 60 s while connected and until the track is dropped.
   */
  SAVED_UPDATE_LOST(1),
  /**
   * One version has two values, in results or on consoles. Of a report that was saved without its
   * position, the identity is compared.
   */
  CONFLICTING_VALUES(1),
  /**
   * The named version has an earlier observation that is not five times as accurate, or never
   * appears, or a console shows the superseded report and no copy of it can have been saved.
   */
  WRONG_SUPERSEDED_RESULT(1),
  /**
   * A shown value differs from the submitted one at the cluster's precision or, if the report
   * states its accuracy, by more than rounding to a step of one standard deviation gives.
   */
  UNSUBMITTED_VALUE_SHOWN(2),
  /** A track's version falls on a console, also across reconnections. */
  VERSION_WENT_BACK(2),
  /**
   * A track's observation time falls on a console or among all known versions, and no separation
   * explains it.
   */
  OBSERVATION_WENT_BACK(2),
  /** A version is sent twice on one stream, or a report is sequenced or saved twice. */
  DUPLICATE_UPDATE(2),
  /** A step skips versions without the flag, or starts from a version that the console lacks. */
  UNMARKED_GAP(2),
  /** A stream's message contradicts its filter. */
  FILTER_MISMATCH(2),
  /** A response does not follow the API's format. */
  MALFORMED_RESPONSE(2),
  /** Results, streams or statuses name two owners for one epoch of a shard. */
  TWO_OWNERS_IN_EPOCH(3),
  /**
   * A track's epoch falls, or a report is saved in an epoch after a client saw a save in a later
   * one.
   */
  STALE_EPOCH_ACCEPTED(3),
  /**
   * A shard saves nothing for over 5 s after the loss of one of its members, with no other fault
   * from 15 s before until 5 s after it.
   */
  SLOW_TAKEOVER(4),
  /**
   * For over 5 s, reports at healthy posts wait or fail and their shard saves none, although a
   * member of its group and a quorum are healthy. A new fault at a member starts that time again.
   */
  SHARD_STALLED(4),
  /**
   * A post needs over 60 s from its return, or from the end of the faults that were in force then.
   */
  SLOW_CONVERGENCE(4),
  /** A status has no warning, and states a lag that is over 0.5 s too low. */
  UNREPORTED_LAG(4),
  /** A console, filtered or not, lacks the newest state 60 s after the load. */
  FINAL_PICTURE_DIFFERS(4),
  /** A post exited by itself. The lab starts it again. */
  POST_CRASHED(4),
  /** A console shows an observation whose every submission was refused. */
  REFUSED_REPORT_APPLIED(5),
  /** The owner was down or isolated from the submission to the result. */
  SAVED_BY_UNREACHABLE_OWNER(5),
  /** A report of a synthetic load is refused as implausible. */
  PLAUSIBLE_REPORT_REFUSED(5),
  /** A running post breaks the connection, or gives no result within 5 s. */
  MISSING_RESULT(5),
  /** A track is dropped before its expiry, and no merge can have made it an alias. */
  UNEXPLAINED_DROP(1);

  public final int promiseNumber;

  ViolationKind(int promiseNumber) {
    this.promiseNumber = promiseNumber;
  }
}
