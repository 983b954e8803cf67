package org.trackpicture.core.ingress;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Requests of one shard, on their way to its owner.
 *
 * @param baseMillis a wall time that the answer's times are relative to
 * @param proxyTimeoutMillis if positive, the receiver is a relay that routes the requests itself
 *     and answers within this time
 */
record Forward(long batchId, long baseMillis, long proxyTimeoutMillis, ShardRequests requests)
    implements Message {

  @Override
  public MessageType getType() {
    return FairOrder.areDecisions(requests.requests())
        ? MessageType.FORWARD_DECISIONS
        : MessageType.FORWARD;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(batchId)
        .writeSigned(baseMillis)
        .writeUnsigned(proxyTimeoutMillis)
        .writeUnsigned(requests.shard());
    RequestFormat.writeRequests(requests.requests(), writer);
    writer.writeUnsigned(requests.tag()).writeBoolean(requests.mayBeSequenced());
  }

  static Forward readFrom(ByteReader reader) {
    return new Forward(
        reader.readUnsigned(),
        reader.readSigned(),
        reader.readUnsigned(),
        new ShardRequests(
            reader.readUnsignedInt(),
            RequestFormat.readRequests(reader),
            reader.readUnsignedInt(),
            reader.readBoolean()));
  }
}
