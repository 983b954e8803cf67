package org.trackpicture.core.facts;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Origin;

/**
 * The state of the merge of one id into a smaller one. The alias and its primary each hold a copy,
 * in which their own id is empty. The owner of the alias starts each merge.
 *
 * @param startedAtMillis rises with each new merge of the two ids
 * @param origin the latest decision of an operator, or {@link Origin#NONE} for an automatic merge.
 *     A merge that ends without an operator gets the time of its end.
 * @param isSeparatedByOperator whether an operator has ended it, so that no automatic one follows
 * @param primaryPosition at the primary, its last own position that an alias has replaced
 * @param aliasPosition at the primary, the last position of the alias; see {@link IdPositions}
 */
public record MergeState(
    String aliasId,
    String primaryId,
    long startedAtMillis,
    Phase phase,
    Origin origin,
    boolean isSeparatedByOperator,
    @Nullable Position primaryPosition,
    @Nullable Position aliasPosition) {
  static final Comparator<MergeState> KEY_ORDER =
      Comparator.comparing(MergeState::aliasId).thenComparing(MergeState::primaryId);

  /** A merge only advances. Ordinals are part of the disk and wire formats. */
  public enum Phase {
    /** The alias is shown and takes its requests, until the primary has accepted it. */
    MERGING,
    /** The alias is a tombstone, and the primary takes its requests. */
    MERGED,
    /** The alias takes its requests again, and the primary keeps its facts until it has them. */
    SEPARATING,
    SEPARATED
  }

  public MergeState {
    if (!aliasId.isEmpty() && aliasId.compareTo(primaryId) <= 0) {
      throw new IllegalArgumentException("aliasId " + aliasId + " is not above " + primaryId);
    }
  }

  public MergeState(
      String aliasId,
      String primaryId,
      long startedAtMillis,
      Phase phase,
      Origin origin,
      boolean isSeparatedByOperator,
      @Nullable Position primaryPosition) {
    this(
        aliasId,
        primaryId,
        startedAtMillis,
        phase,
        origin,
        isSeparatedByOperator,
        primaryPosition,
        null);
  }

  /** Creates the alias's copy. */
  public MergeState(
      String primaryId,
      long startedAtMillis,
      Phase phase,
      Origin origin,
      boolean isSeparatedByOperator) {
    this("", primaryId, startedAtMillis, phase, origin, isSeparatedByOperator, null);
  }

  public boolean isActive() {
    return phase.compareTo(Phase.MERGED) <= 0;
  }

  /** Returns whether the primary still has the facts of the alias. */
  boolean holdsFacts() {
    return phase != Phase.SEPARATED;
  }

  public boolean isAutomatic() {
    return origin.equals(Origin.NONE);
  }

  boolean hasIdsOf(MergeState other) {
    return aliasId.equals(other.aliasId) && primaryId.equals(other.primaryId);
  }

  /** Returns whether joining {@code other}, a copy of the same merge, would change nothing. */
  public boolean includesMerge(MergeState other) {
    return joinMerge(other).equals(this) && !hidesReuse(other);
  }

  /**
   * Returns whether the primary has ended this automatic merge only after the reuse with which the
   * alias has ended {@code other}. The reuse can then be what has contradicted the merge.
   */
  boolean hidesReuse(MergeState other) {
    return phase == Phase.SEPARATING
        && other.phase == Phase.SEPARATING
        && startedAtMillis == other.startedAtMillis
        && !other.isSeparatedByOperator
        && origin.operator().isEmpty()
        && origin.isAfter(other.origin);
  }

  MergeState joinMerge(MergeState other) {
    if (startedAtMillis != other.startedAtMillis) {
      return startedAtMillis > other.startedAtMillis ? this : other;
    }
    return new MergeState(
        aliasId,
        primaryId,
        startedAtMillis,
        phase.compareTo(other.phase) >= 0 ? phase : other.phase,
        origin.compareTo(other.origin) >= 0 ? origin : other.origin,
        isSeparatedByOperator || other.isSeparatedByOperator,
        Position.joinPositions(primaryPosition, other.primaryPosition),
        Position.joinPositions(aliasPosition, other.aliasPosition));
  }

  public MergeState withPhase(Phase newPhase) {
    return withStart(startedAtMillis, newPhase);
  }

  public MergeState withStart(long newStartMillis, Phase newPhase) {
    return new MergeState(
        aliasId,
        primaryId,
        newStartMillis,
        newPhase,
        origin,
        isSeparatedByOperator,
        primaryPosition,
        aliasPosition);
  }

  public MergeState withOrigin(Origin newOrigin) {
    return new MergeState(
        aliasId,
        primaryId,
        startedAtMillis,
        phase,
        newOrigin,
        isSeparatedByOperator,
        primaryPosition,
        aliasPosition);
  }

  /** Returns when the primary of this copy has ended the alias's active merge {@code own}, or 0. */
  public long getEndMillis(MergeState own) {
    return own.isActive()
            && !isActive()
            && startedAtMillis == own.startedAtMillis
            && origin.decidedAtMillis() > own.origin.decidedAtMillis()
        ? origin.decidedAtMillis()
        : 0;
  }

  MergeState withPositions(@Nullable Position ofPrimary, @Nullable Position ofAlias) {
    return new MergeState(
        aliasId,
        primaryId,
        startedAtMillis,
        phase,
        origin,
        isSeparatedByOperator,
        ofPrimary,
        ofAlias);
  }

  /** Returns this copy of the track {@code fromId} as the track {@code toId} holds it. */
  public MergeState moveMerge(String fromId, String toId) {
    return new MergeState(
        moveId(aliasId, fromId, toId),
        moveId(primaryId, fromId, toId),
        startedAtMillis,
        phase,
        origin,
        isSeparatedByOperator,
        Position.movePosition(primaryPosition, fromId, toId),
        Position.movePosition(aliasPosition, fromId, toId));
  }

  static String moveId(String trackId, String fromId, String toId) {
    String absoluteId = trackId.isEmpty() ? fromId : trackId;
    return absoluteId.equals(toId) ? "" : absoluteId;
  }
}
