package org.trackpicture.core.replication.stream;

import org.jspecify.annotations.Nullable;

/** A record in the {@code bytes} that the subscriber gets, and what only a mirror needs with it. */
@SuppressWarnings("ArrayRecordComponent")
record StreamRecord(byte[] bytes, Frame.@Nullable Cursor cursor, @Nullable Seed seed) {

  /** The states of an {@link InventoryMessage.Seed}, and the subscriber's other tracks. */
  record Seed(byte[] encodedStates, IdSet unseededIds) {}

  static StreamRecord fromBytes(byte[] bytes) {
    return new StreamRecord(bytes, null, null);
  }

  boolean isSeed() {
    return bytes[0] == StreamMessage.TABLE.getType(InventoryMessage.Seed.class);
  }

  int getByteCount() {
    return bytes.length + (seed == null ? 0 : seed.encodedStates().length);
  }
}
