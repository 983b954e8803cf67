package org.trackpicture.core.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.RecordCodec;

/**
 * A quorum's decision for one epoch of a shard. Epochs count from 1. The owner and the standbys are
 * the <em>members</em>, and each of them holds every saved update.
 *
 * @param standbys one or two. The first publishes the entries.
 * @param diskRecoveryCount how many of the latest generations began with a recovery from disks, and
 *     so lost no saved update
 * @param clusterVersion see {@link ClusterVersions}
 * @param firstStandbyOwnsBallot see {@link #getBallotOwner}
 * @param formerHolders present only in a grant of data formats 1 to 3
 * @param resumedEpoch the epoch of the log with which a recovery from disks began this generation,
 *     or 0
 * @param resumedIndex an index of an earlier generation, up to which this one began with every
 *     saved version, or 0. Cluster version 7 records neither.
 */
public record Grant(
    int shard,
    int epoch,
    Incarnation owner,
    List<Incarnation> standbys,
    int generation,
    Reason reason,
    int diskRecoveryCount,
    int clusterVersion,
    boolean firstStandbyOwnsBallot,
    @Nullable FormerHolders formerHolders,
    int resumedEpoch,
    long resumedIndex) {
  public static final int MAX_STANDBY_COUNT = 2;

  /** Why the epoch was proposed. The lower-case names are public; ordinals are in the formats. */
  public enum Reason {
    BOOTSTRAP,
    TAKEOVER,
    STANDBY_REPLACEMENT,
    HANDOFF,
    DISK_RECOVERY,
    FORCED_RECOVERY
  }

  /**
   * Data formats 1 to 3 named a post before it held the log. If neither member has a log of the
   * grant's epoch, one of {@code postIds} has the saved updates, in a log of at least {@code
   * minEpoch}.
   */
  public record FormerHolders(int minEpoch, List<Integer> postIds) {}

  public Grant {
    if (standbys.isEmpty() || standbys.size() > MAX_STANDBY_COUNT) {
      throw new IllegalArgumentException("standbys " + standbys + " must have 1 or 2 elements");
    }
    standbys = List.copyOf(standbys);
  }

  /** Creates a grant that names no resumed log. */
  public Grant(
      int shard,
      int epoch,
      Incarnation owner,
      List<Incarnation> standbys,
      int generation,
      Reason reason,
      int diskRecoveryCount,
      int clusterVersion,
      boolean firstStandbyOwnsBallot,
      @Nullable FormerHolders formerHolders) {
    this(
        shard,
        epoch,
        owner,
        standbys,
        generation,
        reason,
        diskRecoveryCount,
        clusterVersion,
        firstStandbyOwnsBallot,
        formerHolders,
        0,
        0);
  }

  /** Creates a grant of the first cluster version, whose generation lost no update. */
  public Grant(
      int shard,
      int epoch,
      Incarnation owner,
      List<Incarnation> standbys,
      int generation,
      Reason reason) {
    this(shard, epoch, owner, standbys, generation, reason, 0, ClusterVersions.FIRST, false, null);
  }

  /** Returns whether a forced recovery can have lost updates of {@code earlierGeneration}. */
  public boolean canLackUpdatesOf(int earlierGeneration) {
    return earlierGeneration < generation - diskRecoveryCount;
  }

  /**
   * Returns whether this generation can lack saved updates of a log that ends at {@code logEpoch}
   * and {@code logIndex}. A recovery from disks loses some only if those were old images.
   */
  public boolean canLackUpdatesOfLog(int logEpoch, long logIndex) {
    int logGeneration = Generations.getGeneration(logIndex);
    boolean isAfterResumedLog =
        logGeneration < generation - 1
            || logEpoch > resumedEpoch
            || (logEpoch == resumedEpoch && logIndex > resumedIndex);
    return canLackUpdatesOf(logGeneration)
        || (resumedEpoch > 0 && logGeneration < generation && isAfterResumedLog);
  }

  /**
   * Returns whether this generation began with every version that was saved up to {@code index}.
   */
  public boolean includesIndex(long index) {
    return index <= resumedIndex
        && resumedIndex != 0
        && Generations.getGeneration(index) == Generations.getGeneration(resumedIndex);
  }

  /** Returns this grant with {@code index} as its {@link #resumedIndex}, if its version has one. */
  public Grant withResumedIndex(long index) {
    return new Grant(
        shard,
        epoch,
        owner,
        standbys,
        generation,
        reason,
        diskRecoveryCount,
        clusterVersion,
        firstStandbyOwnsBallot,
        formerHolders,
        resumedEpoch,
        clusterVersion >= ClusterVersions.V8 ? index : 0);
  }

  /** Returns the first standby. */
  public Incarnation standby() {
    return standbys.get(0);
  }

  public Incarnation getLastStandby() {
    return standbys.get(standbys.size() - 1);
  }

  /**
   * Returns the standby that owns the first ballot of the next epoch, and so needs no prepare
   * phase. It is the last one, unless the first is a radio, whose prepare phase would be slow.
   */
  public Incarnation getBallotOwner() {
    return firstStandbyOwnsBallot ? standby() : getLastStandby();
  }

  /** Returns the owner, followed by the standbys. */
  public List<Incarnation> getMembers() {
    return standbys.size() == 1
        ? List.of(owner, standby())
        : List.of(owner, standby(), getLastStandby());
  }

  /** Returns the post ids of {@link #getMembers}. */
  public List<Integer> getMemberIds() {
    return standbys.size() == 1
        ? List.of(owner.postId(), standby().postId())
        : List.of(owner.postId(), standby().postId(), getLastStandby().postId());
  }

  /** Returns whether this is the grant of {@link Eras#createFenceGrant}, which has no members. */
  public boolean isFence() {
    return owner.equals(Eras.NO_INCARNATION);
  }

  /** The prefix is shard 0 and epoch 0 in the encoding of {@link LegacyGrants}. */
  public void writeTo(ByteWriter writer) {
    RecordCodec.write(this, writer.writeUnsigned(0).writeUnsigned(0));
  }

  public static Grant readFrom(ByteReader reader) {
    int shard = reader.readUnsignedInt();
    int epoch = reader.readUnsignedInt();
    return epoch == 0
        ? RecordCodec.read(reader, Grant.class)
        : LegacyGrants.readGrant(shard, epoch, reader);
  }
}
