package org.trackpicture.core.consensus;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.Signed;

/**
 * What a disk has taken part in.
 *
 * @param firstIncarnationNumber the first incarnation that became active on this disk. The disk
 *     cannot hold anything that an earlier one wrote.
 * @param mergedRosterVersion the last roster under which its voter state was merged
 * @param mergedVoterCount the number of voters in that roster
 */
public record DiskIdentity(
    long firstIncarnationNumber, @Signed int mergedRosterVersion, int mergedVoterCount) {
  public static final DiskIdentity EMPTY = new DiskIdentity(Long.MAX_VALUE, -1, 0);

  /** Returns whether no incarnation has become active on this disk: it is empty, or a copy. */
  boolean isEmptyOrCopy() {
    return firstIncarnationNumber == EMPTY.firstIncarnationNumber;
  }

  static DiskIdentity readFormat3(ByteReader reader) {
    return new DiskIdentity(
        reader.readUnsigned(), (int) reader.readSigned(), reader.readUnsignedInt());
  }
}
