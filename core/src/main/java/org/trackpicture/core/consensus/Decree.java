package org.trackpicture.core.consensus;

import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A value for one single-decree Paxos instance. Register 0 holds the roster, with its version as
 * the instance. Register {@code shard + 1} holds the shard's grant, with its epoch as the instance.
 * Sent as a message, a decree is a decision.
 */
@SentAs(MessageType.DECISION)
public record Decree(int register, int instance, byte[] value) implements Message {
  public static final int ROSTER_REGISTER = 0;

  public static int getRegister(int shard) {
    return shard + 1;
  }

  static int getShard(int register) {
    return register - 1;
  }

  public static Decree fromGrant(Grant grant) {
    return new Decree(getRegister(grant.shard()), grant.epoch(), ByteWriter.encode(grant::writeTo));
  }

  public static Decree fromRoster(Roster roster) {
    return new Decree(ROSTER_REGISTER, roster.version(), ByteWriter.encode(roster::writeTo));
  }

  /** Returns the decision once this decree is chosen. A grant can skip the next instances. */
  Decree toDecision() {
    return register == ROSTER_REGISTER ? this : new Decree(register, toGrant().epoch(), value);
  }

  public Grant toGrant() {
    return Grant.readFrom(new ByteReader(value));
  }

  public Roster toRoster() {
    return Roster.readFrom(new ByteReader(value));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(register).writeUnsigned(instance).writeBytes(value);
  }

  public static Decree readFrom(ByteReader reader) {
    return new Decree(reader.readUnsignedInt(), reader.readUnsignedInt(), reader.readBytes());
  }
}
