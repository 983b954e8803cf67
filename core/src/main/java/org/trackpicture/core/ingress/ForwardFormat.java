package org.trackpicture.core.ingress;

import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** Codes each {@link Forward} relative to the earlier ones, so each end keeps one instance. */
final class ForwardFormat {
  // The low bits of the first varint. The others hold the shard.
  private static final int MAY_BE_SEQUENCED = 1;
  private static final int HAS_PROXY_TIMEOUT = 2;
  private static final int HAS_TAG = 4;
  private static final int FLAG_BIT_COUNT = 3;

  private final RequestFormat requestFormat;
  private long batchId;
  private long baseMillis;
  private int tag;

  /** Both ends remember the last report of up to {@code maxTrackCount} tracks. */
  ForwardFormat(int maxTrackCount) {
    requestFormat = new RequestFormat(maxTrackCount);
  }

  byte[] encodeForward(Forward forward, long nowMillis) {
    ShardRequests requests = forward.requests();
    int flags =
        (requests.mayBeSequenced() ? MAY_BE_SEQUENCED : 0)
            | (forward.proxyTimeoutMillis() > 0 ? HAS_PROXY_TIMEOUT : 0)
            | (requests.tag() != tag ? HAS_TAG : 0);
    ByteWriter writer =
        new ByteWriter()
            .writeUnsigned(requests.shard() << FLAG_BIT_COUNT | flags)
            .writeSigned(forward.batchId() - batchId)
            .writeSigned(forward.baseMillis() - baseMillis);
    batchId = forward.batchId();
    baseMillis = forward.baseMillis();
    tag = requests.tag();
    if ((flags & HAS_TAG) != 0) {
      writer.writeUnsigned(tag);
    }
    if ((flags & HAS_PROXY_TIMEOUT) != 0) {
      writer.writeUnsigned(forward.proxyTimeoutMillis());
    }
    return writer
        .writeList(
            requests.requests(),
            (request, output) -> requestFormat.writeRequest(request, nowMillis, output))
        .toByteArray();
  }

  Forward readForward(ByteReader reader) {
    int header = reader.readUnsignedInt();
    batchId += reader.readSigned();
    baseMillis += reader.readSigned();
    if ((header & HAS_TAG) != 0) {
      tag = reader.readUnsignedInt();
    }
    return new Forward(
        batchId,
        baseMillis,
        (header & HAS_PROXY_TIMEOUT) != 0 ? reader.readUnsigned() : 0,
        new ShardRequests(
            header >>> FLAG_BIT_COUNT,
            reader.readList(requestFormat::readRequest),
            tag,
            (header & MAY_BE_SEQUENCED) != 0));
  }
}
