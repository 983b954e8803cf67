package org.trackpicture.core.track;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackFacts;

/**
 * The bytes of heap that a track can take at a member of its shard's group. It includes what its
 * only source adds by a changed value or a drop, so that neither needs free capacity.
 * journal/heap-shares.md has the measurements.
 */
public final class TrackWeight {
  /** Posts announce capacities and weights in this unit. */
  public static final int BYTES_PER_UNIT = 1_280;

  /** The picture's share is five eighths of the heap beyond {@link #FIXED_HEAP_BYTES}. */
  private static final int HEAP_BYTES_PER_UNIT = 2_048;

  /** Covers a post without tracks, the reserve of the alerts and the replaced states. */
  private static final long FIXED_HEAP_BYTES = 48L << 20;

  /** The entries, codec slots and views of a track without texts and claims. */
  private static final int TRACK_BYTES = 1_200;

  /** The replica and the log each decode their own attributes. */
  private static final int COPY_COUNT = 2;

  /** The codecs and a checkpoint copy the characters of a text once more each. */
  private static final int CHARACTER_COPY_COUNT = 4;

  private static final int STRING_BYTES = 40;
  private static final int ATTRIBUTES_BYTES = 160;
  private static final int FACTS_BYTES = 64;
  private static final int SOURCE_BYTES = 72;
  private static final int CLAIM_BYTES = 44;
  private static final int CONFLICT_BYTES = 80;

  /** An event, drop or amendment. */
  private static final int ENTRY_BYTES = 180;

  private static final int DROP_WEIGHT = COPY_COUNT * ENTRY_BYTES;

  /** It can hold two positions. */
  private static final int MERGE_BYTES = 320;

  /** A shown alert is also in the tables of the fan-out and of the owner. */
  private static final int ALERT_BYTES = 700;

  /** The entries of a track's hidden facts in the member's tables. */
  private static final int HIDDEN_ENTRY_BYTES = 150;

  /** The owner's history of one source's reports, or a track's table of those. */
  private static final int HISTORY_BYTES = 160;

  /**
   * A drop replaces the hidden facts by two copies in the tombstone. The memory that it frees
   * covers this many sources.
   */
  private static final int COVERED_SOURCE_COUNT = 4;

  private TrackWeight() {}

  /** Returns the units that fit a heap of {@code heapBytes}. */
  public static int computeCapacity(long heapBytes) {
    return (int)
        Math.min(
            Integer.MAX_VALUE, Math.max(0, heapBytes - FIXED_HEAP_BYTES) / HEAP_BYTES_PER_UNIT);
  }

  /** Rounds down, and saturates. */
  public static int toUnits(long weight) {
    return (int) Math.floor((double) weight / BYTES_PER_UNIT);
  }

  public static int computeWeight(TrackState state) {
    Attributes attributes = state.attributes();
    TrackFacts carried = attributes.facts().explicitFacts();
    int weight =
        TRACK_BYTES
            + computeTextWeight(state.id())
            + computeTextWeight(attributes.values())
            + computeTextWeight(attributes.operatorLabel())
            + COPY_COUNT * computeFirstSourceBytes(countFirstClaims(attributes))
            + computeFurtherWeight(carried, COPY_COUNT)
            + ALERT_BYTES * attributes.alerts().size();
    for (Conflict conflict : attributes.view().conflicts()) {
      weight += COPY_COUNT * CONFLICT_BYTES + computeTextWeight(conflict.description());
    }
    return state.dropped() && !carried.drops().isEmpty() ? weight : weight + DROP_WEIGHT;
  }

  /** Returns the weight that {@code facts} add if a member holds them beside their track. */
  public static int computeFactsWeight(TrackFacts facts) {
    List<SourceFacts> sources = facts.sources();
    int claimCount = sources.isEmpty() ? 0 : sources.get(0).claims().size();
    // A drop replaces the hidden facts, so they can use its weight.
    int weight =
        Math.max(0, HIDDEN_ENTRY_BYTES + computeFirstSourceBytes(claimCount) - DROP_WEIGHT)
            + computeFurtherWeight(facts, 1)
            + (sources.size() > 1 ? HISTORY_BYTES * (sources.size() + 1) : 0);
    for (int index = COVERED_SOURCE_COUNT; index < sources.size(); index++) {
      weight += computeSourceWeight(sources.get(index), sources.get(0), 1);
    }
    return weight;
  }

  /** Returns the bytes of one copy of {@code attributes}, apart from the texts of its view. */
  public static int computeCopyBytes(Attributes attributes) {
    StoredFacts facts = attributes.facts();
    return ATTRIBUTES_BYTES
        + (facts.stated() != null ? 0 : computeFirstSourceBytes(countFirstClaims(attributes)))
        + computeFurtherWeight(facts.explicitFacts(), 1);
  }

  /**
   * Returns the weight of {@code state} minus that of {@code previous}, a state of the same track.
   */
  @SuppressWarnings("ReferenceEquality")
  public static int computeGrowth(TrackState previous, TrackState state) {
    return previous.attributes() == state.attributes() && previous.dropped() == state.dropped()
        ? 0
        : computeWeight(state) - computeWeight(previous);
  }

  private static int computeFirstSourceBytes(int claimCount) {
    return FACTS_BYTES + SOURCE_BYTES + CLAIM_BYTES * claimCount;
  }

  private static int countFirstClaims(Attributes attributes) {
    Description stated = attributes.facts().stated();
    List<SourceFacts> sources = attributes.facts().explicitFacts().sources();
    return stated != null
        ? Integer.bitCount(stated.getFieldMask())
        : sources.isEmpty() ? 0 : sources.get(0).claims().size();
  }

  /** Returns the weight of all {@code facts} except those of the first source. */
  private static int computeFurtherWeight(TrackFacts facts, int copyCount) {
    int entryCount = facts.events().size() + facts.drops().size() + facts.amendments().size();
    int weight = copyCount * (ENTRY_BYTES * entryCount + MERGE_BYTES * facts.merges().size());
    for (Event event : facts.events()) {
      weight += computeTextWeight(event.content().detail(), copyCount);
    }
    for (int index = 1; index < facts.sources().size(); index++) {
      weight += computeSourceWeight(facts.sources().get(index), facts.sources().get(0), copyCount);
    }
    return weight;
  }

  /** Agreeing claims share their texts; see {@link StoredFacts#shareValues}. */
  private static int computeSourceWeight(SourceFacts source, SourceFacts first, int copyCount) {
    int weight = copyCount * (SOURCE_BYTES + CLAIM_BYTES * source.claims().size());
    for (int index = 0; index < source.claims().size(); index++) {
      Claim claim = source.claims().get(index);
      if (claim.value() instanceof String text) {
        Claim other = first.findClaim(claim.field());
        weight +=
            other != null && other.value().equals(text) ? 0 : computeTextWeight(text, copyCount);
      }
    }
    return weight;
  }

  private static int computeTextWeight(Description values) {
    int weight = 0;
    for (Field field : Field.ALL) {
      weight += values.getValue(field) instanceof String text ? computeTextWeight(text) : 0;
    }
    return weight;
  }

  private static int computeTextWeight(@Nullable String text) {
    return text == null ? 0 : computeTextWeight(text, COPY_COUNT);
  }

  private static int computeTextWeight(String text, int copyCount) {
    return text.isEmpty()
        ? 0
        : copyCount * (STRING_BYTES + countBytes(text) * CHARACTER_COPY_COUNT / COPY_COUNT);
  }

  /** A string takes two bytes per character unless all are in ISO 8859-1. */
  private static int countBytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return 2 * text.length();
      }
    }
    return text.length();
  }
}
