package org.trackpicture.core.track;

/** Why a request was refused. The lower-case names are public; ordinals are in the wire format. */
public enum RefusalReason {
  OWNER_UNREACHABLE,
  STANDBY_UNREACHABLE,
  RECOVERING,
  OVERLOADED,
  FUTURE_TIMESTAMP,
  TOO_OLD,
  INVALID,
  IMPLAUSIBLE,
  AMBIGUOUS_ORDER
}
