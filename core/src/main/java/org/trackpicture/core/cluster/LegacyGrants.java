package org.trackpicture.core.cluster;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.trackpicture.core.wire.ByteReader;

/** Reads the grants of data formats 1 to 3, which named a pair and listed its predecessors. */
final class LegacyGrants {
  /** Precedes the count, which data formats 1 and 2 lack. It is no ordinal of a reason. */
  private static final int DISK_RECOVERY_COUNT_TAG = 0x7F;

  private LegacyGrants() {}

  /** Reads what follows {@code shard} and {@code epoch}. */
  static Grant readGrant(int shard, int epoch, ByteReader reader) {
    Incarnation owner = Incarnation.readFrom(reader);
    Incarnation standby = Incarnation.readFrom(reader);
    int generation = reader.readUnsignedInt();
    int diskRecoveryCount = 0;
    if (reader.peekByte() == DISK_RECOVERY_COUNT_TAG) {
      reader.readByte();
      diskRecoveryCount = reader.readUnsignedInt();
    }
    Grant.Reason reason = reader.readEnum(Grant.Reason.values());
    int minEpoch = epoch;
    Set<Integer> postIds = new TreeSet<>();
    for (int count = reader.readUnsignedInt(); count > 0; count--) {
      minEpoch = reader.readUnsignedInt();
      postIds.add(Incarnation.readFrom(reader).postId());
      postIds.add(Incarnation.readFrom(reader).postId());
    }
    return new Grant(
        shard,
        epoch,
        owner,
        List.of(standby),
        generation,
        reason,
        diskRecoveryCount,
        ClusterVersions.FIRST,
        false,
        postIds.isEmpty() ? null : new Grant.FormerHolders(minEpoch, List.copyOf(postIds)));
  }
}
