package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A quorum's decision for one epoch of a shard. Epochs count from 1.
 *
 * @param predecessors the earlier pairs that hold the saved updates if this epoch is never
 *     installed, newest first, back to the last epoch that the proposer knew to be installed
 * @param diskRecoveryCount how many of the latest generations began with a recovery from disks, and
 *     so lost no saved update
 */
public record Grant(
    int shard,
    Pair pair,
    int generation,
    Reason reason,
    List<Pair> predecessors,
    int diskRecoveryCount) {
  /** Precedes the count, which data formats 1 and 2 lack. It is no ordinal of a {@link Reason}. */
  private static final int DISK_RECOVERY_COUNT_TAG = 0x7F;

  /** Why the epoch was proposed. The lower-case names are public; ordinals are in the formats. */
  public enum Reason {
    BOOTSTRAP,
    TAKEOVER,
    STANDBY_REPLACEMENT,
    HANDOFF,
    DISK_RECOVERY,
    FORCED_RECOVERY;

    /** Returns whether the proposer has sealed, or sends nothing more to its standby. */
    public boolean endsSavingAtProposal() {
      return this == TAKEOVER || this == STANDBY_REPLACEMENT;
    }
  }

  public Grant {
    predecessors = List.copyOf(predecessors);
  }

  public Grant(int shard, Pair pair, int generation, Reason reason, List<Pair> predecessors) {
    this(shard, pair, generation, reason, predecessors, 0);
  }

  /** Returns whether a forced recovery can have lost updates of {@code earlierGeneration}. */
  public boolean canLackUpdatesOf(int earlierGeneration) {
    return earlierGeneration < generation - diskRecoveryCount;
  }

  public int epoch() {
    return pair.epoch();
  }

  public Incarnation owner() {
    return pair.owner();
  }

  public Incarnation standby() {
    return pair.standby();
  }

  /**
   * Returns whether the proposed log has every update that earlier epochs can save. An owner stops
   * before it hands its log to a successor.
   */
  public boolean hasFinalProposedLog() {
    return reason.endsSavingAtProposal()
        || (reason == Reason.HANDOFF
            && !predecessors.isEmpty()
            && !predecessors.get(0).owner().equals(owner()));
  }

  /** Returns whether this is the grant of {@link Eras#createFenceGrant}, which has no members. */
  public boolean isFence() {
    return pair.isFence();
  }

  /** Returns the ids of the members of this epoch and of its predecessors. */
  public BitSet getLineagePostIds() {
    BitSet postIds = new BitSet();
    Stream.concat(Stream.of(pair), predecessors.stream())
        .flatMap(members -> Stream.of(members.owner(), members.standby()))
        .forEach(member -> postIds.set(member.postId()));
    return postIds;
  }

  /** Returns whether this decision shows that {@code other} has ended or was never decided. */
  public boolean supersedes(Pair other) {
    return other.epoch() <= epoch() && !other.equals(pair);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(shard);
    pair.writeTo(writer);
    writer.writeUnsigned(generation);
    if (diskRecoveryCount > 0) {
      writer.writeByte(DISK_RECOVERY_COUNT_TAG).writeUnsigned(diskRecoveryCount);
    }
    writer.writeEnum(reason).writeList(predecessors, Pair::writeTo);
  }

  public static Grant readFrom(ByteReader reader) {
    int shard = reader.readUnsignedInt();
    Pair pair = Pair.readFrom(reader);
    int generation = reader.readUnsignedInt();
    int diskRecoveryCount = 0;
    if (reader.peekByte() == DISK_RECOVERY_COUNT_TAG) {
      reader.readByte();
      diskRecoveryCount = reader.readUnsignedInt();
    }
    return new Grant(
        shard,
        pair,
        generation,
        reader.readEnum(Reason.values()),
        reader.readList(Pair::readFrom),
        diskRecoveryCount);
  }
}
