package org.trackpicture.core.consensus;

import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The newest known instances at a start at which a quorum's disks were rolled back. That quorum can
 * have decided later ones.
 *
 * @param instances indexed by register, or empty
 */
record RolledBackInstances(List<Integer> instances) {
  static final RolledBackInstances NONE = new RolledBackInstances(List.of());

  boolean containsInstance(int register, int instance) {
    return instance <= getInstance(register);
  }

  RolledBackInstances mergeWith(RolledBackInstances other) {
    return new RolledBackInstances(
        IntStream.range(0, Math.max(instances.size(), other.instances.size()))
            .mapToObj(register -> Math.max(getInstance(register), other.getInstance(register)))
            .toList());
  }

  private int getInstance(int register) {
    return register < instances.size() ? instances.get(register) : 0;
  }

  void writeTo(ByteWriter writer) {
    ConsensusMessages.writeNumbers(instances, writer);
  }

  static RolledBackInstances readFrom(ByteReader reader) {
    return new RolledBackInstances(reader.readList(ByteReader::readUnsignedInt));
  }
}
