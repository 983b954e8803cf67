package org.trackpicture.core.ingress;

import java.util.BitSet;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Reports that a radio sends straight to their owner, in one datagram, ahead of the copy through
 * its relay. Acknowledgements and results from every owner would take 40% of its downlink, so the
 * owner sends none: the relayed copy is a retry, which gets this copy's results.
 *
 * @param senderNumber the radio's incarnation number
 * @param epoch the only epoch in which this copy may be sequenced
 */
@SentAs(MessageType.DIRECT_COPY)
record DirectCopy(long senderNumber, int epoch, Forward forward) implements Message {
  /** Tells the radio which requests of its direct copy were refused, and so are not in doubt. */
  @SentAs(MessageType.DIRECT_REFUSAL)
  record Refusal(long batchId, BitSet indexes) implements Message {}

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(senderNumber)
        .writeUnsigned(epoch)
        .writeRemainingBytes(new ForwardFormat(1).encodeForward(forward, 0));
  }

  static DirectCopy readFrom(ByteReader reader) {
    return new DirectCopy(
        reader.readUnsigned(), reader.readUnsignedInt(), new ForwardFormat(1).readForward(reader));
  }
}
