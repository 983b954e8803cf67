package org.trackpicture.core.cluster;

import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity of one sequence of rosters, grants and updates. Numbers are comparable only within a
 * history. See {@code journal/history-id.md}.
 *
 * @param baseId the id that posts must share to open a session. A forced roster keeps its parent's,
 *     because it has retired every post that can continue the parent.
 * @param forks the ancestors, oldest first
 * @param founderIds the posts that agreed to it; empty for a conversion
 */
public record History(
    UUID id,
    UUID baseId,
    Origin origin,
    int firstRosterVersion,
    List<Fork> forks,
    List<Integer> founderIds) {
  private static final UUID NO_ID = new UUID(0, 0);

  /** The history of a roster from {@code init}, and of data formats 1 to 3. */
  public static final History NONE =
      new History(NO_ID, NO_ID, Origin.NONE, 0, List.of(), List.of());

  /** What created the history. Ordinals are part of the formats: append only. */
  public enum Origin {
    NONE,
    BOOTSTRAP,
    CONVERSION,
    RESTORE,
    FORCED_ROSTER
  }

  /**
   * The last state of the history {@code parentId} that its successor continues.
   *
   * @param progress the sum of the log indexes of all shards, or {@link #ANY_PROGRESS}
   */
  public record Fork(UUID parentId, int rosterVersion, long progress) {
    public static final long ANY_PROGRESS = Long.MAX_VALUE;
  }

  public History {
    forks = List.copyOf(forks);
    founderIds = List.copyOf(founderIds);
  }

  public static UUID generateId(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong());
  }

  public static History createBootstrapped(UUID id, int rosterVersion, List<Integer> founderIds) {
    return new History(id, id, Origin.BOOTSTRAP, rosterVersion, List.of(), founderIds);
  }

  /** Returns the history that continues data formats 1 to 3 after {@code rosterVersion}. */
  public static History createConverted(UUID id, int rosterVersion) {
    List<Fork> forks = NONE.appendFork(rosterVersion, Fork.ANY_PROGRESS);
    return new History(id, id, Origin.CONVERSION, rosterVersion + 1, forks, List.of());
  }

  public History createRestored(
      UUID newId, int rosterVersion, long progress, int era, List<Integer> newFounderIds) {
    List<Fork> nextForks = appendFork(rosterVersion, progress);
    return new History(
        newId, newId, Origin.RESTORE, Eras.getFirstInstance(era), nextForks, newFounderIds);
  }

  /** Survivors of a cluster without an id decide one afterwards, as in any conversion. */
  public History createForced(UUID newId, int rosterVersion, int era, List<Integer> survivorIds) {
    List<Fork> nextForks = appendFork(rosterVersion, Fork.ANY_PROGRESS);
    int firstVersion = Eras.getFirstInstance(era);
    return isNone()
        ? this
        : new History(newId, baseId, Origin.FORCED_ROSTER, firstVersion, nextForks, survivorIds);
  }

  public boolean isNone() {
    return origin == Origin.NONE;
  }

  public boolean hasSameBase(History other) {
    return baseId.equals(other.baseId);
  }

  /** Returns whether {@code otherId} is this history or one of its ancestors. */
  public boolean includesHistory(UUID otherId) {
    return id.equals(otherId) || forks.stream().anyMatch(fork -> fork.parentId.equals(otherId));
  }

  /** Returns whether a disk of the history {@code otherId} holds nothing from after a fork. */
  public boolean continuesData(UUID otherId, int rosterVersion, long progress) {
    return includesHistory(otherId)
        && forks.stream()
            .dropWhile(fork -> !fork.parentId.equals(otherId))
            .allMatch(fork -> rosterVersion <= fork.rosterVersion && progress <= fork.progress);
  }

  /** Returns the id of this history or of the ancestor to which {@code epoch} belongs. */
  public UUID getIdOfEpoch(int epoch) {
    int era = Eras.getEra(epoch);
    UUID epochId = id;
    if (era < Eras.getEra(firstRosterVersion)) {
      for (Fork fork : forks) {
        epochId = Eras.getEra(fork.rosterVersion) <= era ? fork.parentId : epochId;
      }
    }
    return epochId;
  }

  /** Returns 32 hexadecimal digits, or null for {@link #NONE}. */
  public @Nullable String formatId() {
    return formatId(id);
  }

  public static @Nullable String formatId(UUID id) {
    return id.equals(NO_ID) ? null : id.toString().replace("-", "");
  }

  private List<Fork> appendFork(int rosterVersion, long progress) {
    return Stream.concat(forks.stream(), Stream.of(new Fork(id, rosterVersion, progress))).toList();
  }
}
