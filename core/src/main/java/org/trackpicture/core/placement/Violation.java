package org.trackpicture.core.placement;

/** The constraints that a choice can break. Each outweighs all earlier ones, and any cost. */
enum Violation {
  /** The failure of every satellite link would cut off the whole group. */
  NO_BACKUP_BEARER,
  /** The post's link would be too full, or its loss would interrupt too many reports. */
  EXCESS_LOAD,
  NOT_PREFERRED,
  UNSTABLE,
  CATCHING_UP,
  /** A radio where a fast post can serve, or no radio in a pair that needs one. */
  LINK_CLASS,
  SAME_FAILURE_DOMAIN,
  /** A role outside the site of its home post or radio, or any other group inside one site. */
  WRONG_SITE,
  RADIO_WITH_UNKNOWN_RATE,
  IMPAIRED,
  OVERLOADED_RADIO,
  DRAINING;

  /** Returns this violation's part of a sum by which sets of violations are ordered. */
  @SuppressWarnings("EnumOrdinal")
  int weighIf(boolean isViolated) {
    return isViolated ? 1 << ordinal() : 0;
  }
}
