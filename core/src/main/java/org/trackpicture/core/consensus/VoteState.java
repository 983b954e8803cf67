package org.trackpicture.core.consensus;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;

/** A voter's state for the undecided instance of one register. */
record VoteState(int register, int instance, Ballot promised, @Nullable Accepted accepted) {
  /** The value of the highest ballot that the voter has accepted. */
  record Accepted(Ballot ballot, byte[] value) {
    static @Nullable Accepted selectHigher(@Nullable Accepted first, @Nullable Accepted second) {
      return first == null || (second != null && second.ballot().compareTo(first.ballot()) > 0)
          ? second
          : first;
    }
  }

  /** Returns the state that honours the promises and acceptances of both vote states. */
  VoteState mergeWith(VoteState other) {
    if (instance != other.instance) {
      return instance > other.instance ? this : other;
    }
    return new VoteState(
        register,
        instance,
        promised.compareTo(other.promised) >= 0 ? promised : other.promised,
        Accepted.selectHigher(accepted, other.accepted));
  }

  /** Returns the accepted value, which must be present. */
  Decree toDecree() {
    return new Decree(register, instance, Objects.requireNonNull(accepted).value());
  }

  static VoteState readFormat3(ByteReader reader) {
    return new VoteState(
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        Ballot.readFormat3(reader),
        reader.readNullable(input -> new Accepted(Ballot.readFormat3(input), input.readBytes())));
  }
}
