package org.trackpicture.server.fanout;

import java.util.Arrays;

/**
 * The tracks whose changes one subscriber has not been sent, with the version that it holds.
 *
 * <p>Each word of the bit set has an array with the versions of its set bits, in order. That takes
 * a third of a hash table's memory, and grows without large allocations.
 */
final class DirtySet {
  private static final long[] NO_VERSIONS = new long[0];

  private long[] words = new long[0];
  private long[][] heldVersionsByWord = new long[0][];
  private int size;
  private int cursor;

  /** Adds {@code slot} unless it is present. {@code heldVersion} is 0 if the track is not held. */
  void add(int slot, long heldVersion) {
    if (contains(slot)) {
      return;
    }
    int wordIndex = slot / Long.SIZE;
    reserveWords(wordIndex + 1);
    int count = Long.bitCount(words[wordIndex]);
    if (count == heldVersionsByWord[wordIndex].length) {
      heldVersionsByWord[wordIndex] =
          Arrays.copyOf(heldVersionsByWord[wordIndex], Math.max(2, 2 * count));
    }
    long[] versions = heldVersionsByWord[wordIndex];
    int rank = getRank(slot);
    System.arraycopy(versions, rank, versions, rank + 1, count - rank);
    versions[rank] = heldVersion;
    words[wordIndex] |= getBit(slot);
    size++;
  }

  boolean contains(int slot) {
    return slot / Long.SIZE < words.length && (words[slot / Long.SIZE] & getBit(slot)) != 0;
  }

  /** Removes {@code slot}, which must be present, and returns the version that is held, or 0. */
  long remove(int slot) {
    int wordIndex = slot / Long.SIZE;
    long[] versions = heldVersionsByWord[wordIndex];
    int rank = getRank(slot);
    long heldVersion = versions[rank];
    words[wordIndex] &= ~getBit(slot);
    System.arraycopy(versions, rank + 1, versions, rank, Long.bitCount(words[wordIndex]) - rank);
    if (words[wordIndex] == 0) {
      heldVersionsByWord[wordIndex] = NO_VERSIONS;
    }
    size--;
    return heldVersion;
  }

  /** Returns a slot of a non-empty set. Calls go round all slots, so that no track starves. */
  int selectNextSlot() {
    int wordIndex = cursor / Long.SIZE % words.length;
    long word = words[wordIndex] & -getBit(cursor);
    while (word == 0) {
      wordIndex = wordIndex + 1 < words.length ? wordIndex + 1 : 0;
      word = words[wordIndex];
    }
    int slot = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
    cursor = slot + 1;
    return slot;
  }

  int getSize() {
    return size;
  }

  /** Returns the number of smaller slots that are present in the word of {@code slot}. */
  private int getRank(int slot) {
    return Long.bitCount(words[slot / Long.SIZE] & (getBit(slot) - 1));
  }

  private static long getBit(int slot) {
    return 1L << (slot % Long.SIZE);
  }

  private void reserveWords(int wordCount) {
    int oldCount = words.length;
    if (wordCount > oldCount) {
      words = Arrays.copyOf(words, Math.max(wordCount, oldCount + oldCount / 2));
      heldVersionsByWord = Arrays.copyOf(heldVersionsByWord, words.length);
      Arrays.fill(heldVersionsByWord, oldCount, words.length, NO_VERSIONS);
    }
  }
}
