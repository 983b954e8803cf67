package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes consecutive entries of one log. It changes only its reader, so any thread can run it. */
final class DecodeTask implements Runnable {
  /** {@code slots} holds the decoder's slot of each state. */
  record DecodedEntry(LogEntry entry, IntArrayList slots, List<TrackState> states) {}

  private final LogReader reader;
  private final List<LogEntry> entries;
  private final boolean compacts;
  private final List<DecodedEntry> decodedEntries = new ArrayList<>();
  private final int byteCount;
  private @Nullable String failureCounterName;
  private Background.Computation computation = this::run;

  /** With {@code compacts}, a state that only moves its track replaces the previous one. */
  DecodeTask(LogReader reader, List<LogEntry> entries, boolean compacts) {
    this.compacts = compacts;
    this.reader = reader;
    this.entries = entries;
    int sum = 0;
    for (LogEntry entry : entries) {
      sum += entry.getByteCount();
    }
    byteCount = sum;
  }

  /** Returns the size of the entries, to which the time of decoding is roughly proportional. */
  int getByteCount() {
    return byteCount;
  }

  /** Lets a thread of {@code background} run this task, unless it is empty. */
  void moveTo(Background background) {
    if (!entries.isEmpty()) {
      computation = background.startComputation(this);
    }
  }

  /** See {@link Background.Computation#isReady}. */
  boolean isReady() {
    return computation.isReady();
  }

  /** Runs this task, or awaits the thread that does. */
  void join() {
    computation.join();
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
    if (compacts) {
      compactEntries();
    }
  }

  /** Merges the decoded entries up to each restart of the codec, which renumbers the slots. */
  private void compactEntries() {
    List<DecodedEntry> uncompacted = List.copyOf(decodedEntries);
    decodedEntries.clear();
    Int2IntHashMap indexBySlot = new Int2IntHashMap(-1);
    IntArrayList slots = new IntArrayList();
    List<TrackState> states = new ArrayList<>();
    for (int entryIndex = 0; entryIndex < uncompacted.size(); entryIndex++) {
      DecodedEntry decoded = uncompacted.get(entryIndex);
      for (int index = 0; index < decoded.states().size(); index++) {
        int slot = decoded.slots().getInt(index);
        TrackState state = decoded.states().get(index);
        int previousIndex = indexBySlot.get(slot);
        if (previousIndex >= 0 && isOnlyMoved(states.get(previousIndex), state)) {
          states.set(previousIndex, state);
        } else {
          indexBySlot.put(slot, states.size());
          slots.addInt(slot);
          states.add(state);
        }
      }
      if (decoded.entry().digest() != LogEntry.NO_DIGEST || entryIndex == uncompacted.size() - 1) {
        decodedEntries.add(new DecodedEntry(decoded.entry(), slots, states));
        indexBySlot.clear();
        slots = new IntArrayList();
        states = new ArrayList<>();
      }
    }
  }

  private static boolean isOnlyMoved(TrackState previous, TrackState state) {
    return !previous.dropped()
        && !state.dropped()
        && previous.id().equals(state.id())
        && previous.attributes().equals(state.attributes());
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
