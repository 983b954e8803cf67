package org.trackpicture.server.api;

/** The record types and track flags of the WebSocket stream that docs/api.md specifies. */
public final class StreamRecords {
  public static final int TRACK_RECORD = 1;
  public static final int MOVE_RECORD = 2;
  public static final int LEAVE_RECORD = 3;
  public static final int DROP_RECORD = 4;
  public static final int MESSAGE_RECORD = 5;
  public static final int COMPACTED_FLAG = 1;
  public static final int UNCONFIRMED_FLAG = 2;
  public static final int AFFILIATION_AMENDED_FLAG = 4;
  public static final int LABEL_AMENDED_FLAG = 8;

  /** In version 1: hostile stands for suspect, or friend for assumed friend. */
  public static final int AFFILIATION_ASSUMED_FLAG = 16;

  /** Of a drop in version 3. */
  public static final int EXPIRED_FLAG = 1;

  public static final int UNSHARED_FLAG = 2;

  private StreamRecords() {}
}
