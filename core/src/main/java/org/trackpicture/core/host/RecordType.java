package org.trackpicture.core.host;

/** The first byte of each stored record. Ordinals are part of the disk format: append only. */
public enum RecordType {
  FORMAT_3_DISK_IDENTITY,
  INCARNATIONS,
  DECISION,
  FORMAT_3_VOTE_STATE,
  LOG_SNAPSHOT,
  LOG_BATCH,
  LOG_DELETION,
  PICTURE,
  DISK_PROBE,
  RESERVED_ERA,
  LOG_EPOCH,
  CLEAN_STOPS,
  WITNESSED_OPERATIONS,
  IMPLAUSIBLE_REPORTS,
  DISK_IDENTITY,
  VOTE_STATE,
  VOTER_MARK
}
