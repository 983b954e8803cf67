package org.trackpicture.core.consensus;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The newest known instances at a start at which a quorum's disks were rolled back. That quorum can
 * have decided later ones.
 *
 * @param instances indexed by register, or empty
 * @param incarnationNumbers the newest known incarnations at that start, indexed by post id
 */
record RolledBackInstances(List<Integer> instances, List<Long> incarnationNumbers) {
  static final RolledBackInstances NONE = new RolledBackInstances(List.of(), List.of());

  /** A non-voter can deliver a forgotten grant later. Its members precede that start. */
  boolean containsGrant(Grant grant) {
    return grant.epoch() <= getInstance(Decree.getRegister(grant.shard()))
        || (!grant.isFence()
            && Stream.of(grant.owner(), grant.standby())
                .anyMatch(member -> member.number() < getIncarnationNumber(member.postId())));
  }

  RolledBackInstances mergeWith(RolledBackInstances other) {
    return new RolledBackInstances(
        IntStream.range(0, Math.max(instances.size(), other.instances.size()))
            .mapToObj(register -> Math.max(getInstance(register), other.getInstance(register)))
            .toList(),
        IntStream.range(0, Math.max(incarnationNumbers.size(), other.incarnationNumbers.size()))
            .mapToObj(
                postId ->
                    Math.max(getIncarnationNumber(postId), other.getIncarnationNumber(postId)))
            .toList());
  }

  private long getIncarnationNumber(int postId) {
    return postId < incarnationNumbers.size() ? incarnationNumbers.get(postId) : 0;
  }

  private int getInstance(int register) {
    return register < instances.size() ? instances.get(register) : 0;
  }

  void writeTo(ByteWriter writer) {
    ConsensusMessages.writeNumbers(instances, writer);
    if (!instances.isEmpty()) {
      ConsensusMessages.writeNumbers(incarnationNumbers, writer);
    }
  }

  static RolledBackInstances readFrom(ByteReader reader) {
    List<Integer> instances = reader.readList(ByteReader::readUnsignedInt);
    return instances.isEmpty()
        ? NONE
        : new RolledBackInstances(instances, reader.readList(ByteReader::readUnsigned));
  }
}
