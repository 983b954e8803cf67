package org.trackpicture.core.post;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.ingress.TrackLimitMonitor;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.TrackFilter;

/**
 * An immutable snapshot of one post's state.
 *
 * @param stateSinceMillis cluster time at which {@code state} last changed
 * @param clockSkewMillis the local wall clock minus cluster time
 * @param hasLastShownPicture whether the picture that was read from disk is no older than what the
 *     post showed before it started
 * @param peers every member of the roster, this post included
 * @param shards one entry per shard, in shard order
 * @param conflictingPeerIds the peers that know another grant for an epoch of {@code shards}
 * @param freeTrackCount the {@code TrackWeight} that the smallest heap of the cluster has left
 * @param counters monotonic event counts by snake-case name
 */
public record PostStatus(
    int postId,
    State state,
    long stateSinceMillis,
    long clusterTimeMillis,
    long clockSkewMillis,
    boolean storageStalled,
    boolean hasLastShownPicture,
    Roster roster,
    PictureStatus picture,
    List<Peer> peers,
    List<Shard> shards,
    List<Integer> conflictingPeerIds,
    HistoryStatus history,
    @Nullable DiskRecovery diskRecovery,
    List<TrackLimitMonitor.ThrottledSource> throttledSources,
    List<FederateStatus> federates,
    int freeTrackCount,
    Map<String, Long> counters) {
  /**
   * Returns this snapshot as it stands after {@code elapsedMillis} in which the post did nothing.
   */
  public PostStatus withElapsedTime(long elapsedMillis) {
    PictureStatus olderPicture =
        picture.withLags(
            picture.lagMillis() + elapsedMillis,
            picture.watchedLagMillis() + elapsedMillis,
            picture.watchedFilters());
    return copyWith(state, clusterTimeMillis + elapsedMillis, olderPicture, counters);
  }

  /** Returns this snapshot with a watched lag that also covers {@code filters}. */
  public PostStatus withWatchedFilters(List<TrackFilter> filters) {
    if (filters.equals(picture.watchedFilters())
        || new HashSet<>(picture.watchedFilters()).containsAll(filters)) {
      return this;
    }
    PictureStatus covering = picture.withLags(picture.lagMillis(), picture.lagMillis(), filters);
    return copyWith(state, clusterTimeMillis, covering, counters);
  }

  /** Returns this snapshot for a post that others have removed from their roster. */
  public PostStatus asCutOff() {
    return withState(state == State.CONNECTED ? State.CUT_OFF : state);
  }

  public PostStatus withState(State newState) {
    return copyWith(newState, clusterTimeMillis, picture, counters);
  }

  /** Returns the history of this post's data. */
  public History getDataHistory() {
    return Objects.requireNonNullElse(history.isolatedHistory(), roster.history());
  }

  public PostStatus withCounters(Map<String, Long> newCounters) {
    return copyWith(state, clusterTimeMillis, picture, newCounters);
  }

  private PostStatus copyWith(
      State newState,
      long newClusterTimeMillis,
      PictureStatus newPicture,
      Map<String, Long> newCounters) {
    return new PostStatus(
        postId,
        newState,
        stateSinceMillis,
        newClusterTimeMillis,
        clockSkewMillis,
        storageStalled,
        hasLastShownPicture,
        roster,
        newPicture,
        peers,
        shards,
        conflictingPeerIds,
        history,
        diskRecovery,
        throttledSources,
        federates,
        freeTrackCount,
        newCounters);
  }

  /** {@code RECOVERING} lasts from the start until the post has caught up. */
  public enum State {
    RECOVERING,
    CONNECTED,
    CUT_OFF
  }

  /**
   * One post as this post sees it.
   *
   * @param storageStalled whether the peer last announced a disk that completes no writes
   * @param relayId the peer's relay, or -1
   * @param lagMillis the picture lag that the peer last advertised, in coarse steps
   * @param lostAtMillis cluster time at which an unreachable peer was lost, or 0 if not observed
   */
  public record Peer(
      int postId,
      boolean reachable,
      boolean ready,
      boolean draining,
      boolean storageStalled,
      boolean radio,
      int linkKbps,
      int relayId,
      long roundTripMillis,
      long lagMillis,
      long lostAtMillis,
      BearerUse bearers) {}

  /**
   * How one post uses its bearers, which are indexes into its list in the roster.
   *
   * @param path the path from this post to that one, or null if there is none
   * @param heardBearers only for this post: those on which it has heard a peer lately
   */
  public record BearerUse(int current, @Nullable BearerPair path, List<Integer> heardBearers) {
    public static final BearerUse PRIMARY = new BearerUse(0, BearerPair.PRIMARY, List.of(0));
  }

  /**
   * One shard's ownership.
   *
   * @param grantedAtMillis cluster time at which this post learned {@code grant}
   * @param standbyAlive whether a standby is alive
   * @param stopped whether the owner is lost, and the standbys are lost too or cannot take over
   * @param ownerChange the last change of owner that this process observed
   */
  public record Shard(
      @Nullable Grant grant,
      long grantedAtMillis,
      boolean ownerAlive,
      boolean standbyAlive,
      boolean stopped,
      @Nullable OwnerChange ownerChange) {}

  /** A shard's move away from {@code previousOwnerId}, at cluster time {@code timeMillis}. */
  public record OwnerChange(int previousOwnerId, Grant.Reason reason, long timeMillis) {}

  /**
   * The {@code shards} that have recently resumed from their members' disks.
   *
   * @param lastSavedMillis the cluster time up to which this post had all their updates before that
   */
  public record DiskRecovery(List<Integer> shards, long lastSavedMillis) {}
}
