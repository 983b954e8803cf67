package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryStoreTest {
  private final EntryStore store = new EntryStore();

  private static LogEntry createEntry(
      int previousEpoch, long previousIndex, int epoch, long index) {
    return new LogEntry(
        new LogPosition(previousEpoch, previousIndex),
        new LogPosition(epoch, index),
        0,
        0,
        false,
        new byte[0]);
  }

  @Test
  void retentionIsExtendedWhileAReaderIsFarBehind() {
    LogEntry first = createEntry(1, 0, 1, 5);
    LogEntry second = createEntry(1, 5, 1, 9);
    store.addEntry(first, 0);
    store.addEntry(second, 30_000);
    store.markSaved(second.end());

    store.retainAfter(first.previous(), 59_000);
    store.discardOldEntries(0, 59_000);
    assertThat(store.findSavedSuccessor(first.previous())).isEqualTo(first);

    store.discardOldEntries(0, 61_000);
    assertThat(store.findSavedSuccessor(first.previous())).isNull();
    assertThat(store.findSavedSuccessor(first.end())).isEqualTo(second);

    store.retainAfter(second.end(), 70_000);
    store.discardOldEntries(0, 70_000);
    assertThat(store.findSavedSuccessor(first.end())).isNull();
  }

  @Test
  void commitCoversOnlyItsOwnChainInAnyOrderOfArrival() {
    // Epoch 2 was never installed and is abandoned. Epoch 3 was not installed, but 4 continues it.
    List<LogEntry> chain =
        List.of(
            createEntry(1, 0, 1, 5),
            createEntry(1, 5, 3, 5),
            createEntry(3, 5, 3, 6),
            createEntry(3, 6, 4, 6),
            createEntry(4, 6, 4, 9));
    List<LogEntry> unsaved =
        List.of(createEntry(1, 5, 1, 7), createEntry(1, 7, 2, 7), createEntry(4, 9, 4, 10));
    for (int seed = 0; seed < 200; seed++) {
      EntryStore shuffled = new EntryStore();
      List<Runnable> events =
          new ArrayList<>(List.of(() -> shuffled.markSaved(new LogPosition(4, 9))));
      Stream.concat(chain.stream(), unsaved.stream())
          .forEach(entry -> events.add(() -> shuffled.addEntry(entry, 0)));
      Collections.shuffle(events, new Random(seed));
      List<LogEntry> applied = new ArrayList<>();
      LogPosition position = new LogPosition(1, 0);
      for (Runnable event : events) {
        event.run();
        for (LogEntry next = shuffled.findSavedSuccessor(position);
            next != null;
            next = shuffled.findSavedSuccessor(position)) {
          applied.add(next);
          position = next.end();
        }
      }
      assertThat(applied).as("seed %d", seed).isEqualTo(chain);
    }
  }

  @Test
  void gapsIgnoreEntriesThatAreNotKnownToBeSaved() {
    Stream.of(createEntry(1, 2, 1, 3), createEntry(1, 4, 1, 8), createEntry(2, 6, 2, 7))
        .forEach(entry -> store.addEntry(entry, 0));
    store.markSaved(new LogPosition(1, 3));
    store.markSaved(new LogPosition(2, 9));

    assertThat(store.findGaps(new EntryStore.Range(new LogPosition(1, 1), new LogPosition(2, 9))))
        .map(gap -> List.of(gap.start().index(), gap.end().index()))
        .containsExactly(List.of(1L, 2L), List.of(3L, 6L), List.of(7L, 9L));
  }

  @Test
  void tailHoldsTheUnsavedEntriesAndTheLastSavedOnes() {
    IntStream.range(0, 10)
        .forEach(index -> store.addEntry(createEntry(1, index, 1, index + 1), index * 400L));
    store.markSaved(new LogPosition(1, 5));

    assertThat(store.getTail(new LogPosition(1, 10)))
        .map(entry -> entry.end().index())
        .containsExactly(4L, 5L, 6L, 7L, 8L, 9L, 10L);
  }
}
