package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;

/** The number of ordinary tracks that take as much memory as a track with its texts and facts. */
public final class TrackWeight {
  /** The memory per ordinary track covers this much text. */
  private static final int ORDINARY_TEXT_BYTES = 128;

  /**
   * An eighth of that memory: the replica, a log, their codecs and a checkpoint all copy a text.
   */
  private static final int TEXT_BYTES_PER_TRACK = 256;

  /** An event, drop, amendment or merge takes about a quarter of a track's memory. */
  private static final int ENTRIES_PER_TRACK = 4;

  private TrackWeight() {}

  public static int computeWeight(TrackState state) {
    Attributes attributes = state.attributes();
    int textBytes =
        countBytes(state.id())
            + countBytes(attributes.values())
            + countBytes(attributes.operatorLabel());
    for (Conflict conflict : attributes.view().conflicts()) {
      textBytes += countBytes(conflict.description());
    }
    // The memory of an ordinary track covers the facts of one source.
    TrackFacts carried = attributes.facts().explicitFacts();
    int weight = computeTextWeight(textBytes + countEventBytes(carried)) + countEntries(carried);
    for (int index = 1; index < carried.sources().size(); index++) {
      weight += computeSourceWeight(carried.sources().get(index));
    }
    return weight;
  }

  /** Returns the weight of facts that a member holds beside their track. */
  public static int computeFactsWeight(TrackFacts facts) {
    int weight = countEntries(facts) + countEventBytes(facts) / TEXT_BYTES_PER_TRACK;
    for (int index = 0; index < facts.sources().size(); index++) {
      weight += computeSourceWeight(facts.sources().get(index));
    }
    return weight;
  }

  /** A source also has a history of its reports at the owner. */
  private static int computeSourceWeight(SourceFacts source) {
    int textBytes = 0;
    for (int index = 0; index < source.claims().size(); index++) {
      textBytes += source.claims().get(index).value() instanceof String text ? countBytes(text) : 0;
    }
    return computeTextWeight(textBytes);
  }

  private static int computeTextWeight(int textBytes) {
    return 1 + (textBytes - ORDINARY_TEXT_BYTES + TEXT_BYTES_PER_TRACK - 1) / TEXT_BYTES_PER_TRACK;
  }

  private static int countEntries(TrackFacts facts) {
    int entryCount =
        facts.events().size()
            + facts.drops().size()
            + facts.amendments().size()
            + facts.merges().size();
    return entryCount / ENTRIES_PER_TRACK;
  }

  private static int countEventBytes(TrackFacts facts) {
    int byteCount = 0;
    for (Event event : facts.events()) {
      byteCount += countBytes(event.content().cotType()) + countBytes(event.content().detail());
    }
    return byteCount;
  }

  /**
   * Returns the weight of {@code state} minus that of {@code previous}, a state of the same track.
   */
  @SuppressWarnings("ReferenceEquality")
  public static int computeGrowth(TrackState previous, TrackState state) {
    return previous.attributes() == state.attributes()
        ? 0
        : computeWeight(state) - computeWeight(previous);
  }

  private static int countBytes(Description values) {
    int byteCount = 0;
    for (Field field : Field.ALL) {
      byteCount += values.getValue(field) instanceof String text ? countBytes(text) : 0;
    }
    return byteCount;
  }

  /** A string takes two bytes per character unless all are in ISO 8859-1. */
  private static int countBytes(@Nullable String text) {
    if (text == null) {
      return 0;
    }
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return 2 * text.length();
      }
    }
    return text.length();
  }
}
