package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes consecutive entries of one log. It changes only its reader, so any thread can run it. */
final class DecodeTask implements Runnable {
  /** {@code slots} holds the decoder's slot of each state. */
  record DecodedEntry(LogEntry entry, IntArrayList slots, List<TrackState> states) {}

  private final LogReader reader;
  private final List<LogEntry> entries;
  private final List<DecodedEntry> decodedEntries = new ArrayList<>();
  private @Nullable String failureCounterName;

  DecodeTask(LogReader reader, List<LogEntry> entries) {
    this.reader = reader;
    this.entries = entries;
  }

  /** Returns the size of the entries, to which the time of decoding is roughly proportional. */
  int getByteCount() {
    int byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.getByteCount();
    }
    return byteCount;
  }

  @Override
  public void run() {
    try {
      for (int index = 0; index < entries.size() && failureCounterName == null; index++) {
        decodeEntry(entries.get(index));
      }
    } catch (MalformedDataException exception) {
      failureCounterName = "picture_malformed_messages";
    }
  }

  private void decodeEntry(LogEntry entry) {
    IntArrayList slots = new IntArrayList(entry.frame().length / 2, -1);
    List<TrackState> states = new ArrayList<>(entry.frame().length / 2);
    boolean isValid =
        reader.readEntry(
            entry,
            (slot, state) -> {
              slots.addInt(slot);
              states.add(state);
            });
    if (isValid) {
      decodedEntries.add(new DecodedEntry(entry, slots, states));
    } else {
      failureCounterName = "picture_digest_mismatches";
    }
  }

  /** Returns the entries before the first failure. */
  List<DecodedEntry> getDecodedEntries() {
    return decodedEntries;
  }

  /** Returns null unless an entry has failed, after which the reader is unusable. */
  @Nullable String getFailureCounterName() {
    return failureCounterName;
  }
}
