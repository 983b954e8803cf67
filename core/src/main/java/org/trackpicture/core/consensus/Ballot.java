package org.trackpicture.core.consensus;

import java.util.Comparator;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.wire.ByteReader;

/**
 * A Paxos ballot. Round 0 belongs to one standby of the previous epoch and needs no prepare phase.
 */
record Ballot(int round, Incarnation proposer) implements Comparable<Ballot> {
  private static final Comparator<Ballot> ORDER =
      Comparator.comparingInt(Ballot::round)
          .thenComparingInt(ballot -> ballot.proposer().postId())
          .thenComparingLong(ballot -> ballot.proposer().number());

  @Override
  public int compareTo(Ballot other) {
    return ORDER.compare(this, other);
  }

  static Ballot readFormat3(ByteReader reader) {
    return new Ballot(reader.readUnsignedInt(), Incarnation.readFrom(reader));
  }
}
