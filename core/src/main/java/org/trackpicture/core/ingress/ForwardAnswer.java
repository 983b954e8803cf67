package org.trackpicture.core.ingress;

import java.util.List;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The results of a {@link Forward}. Each {@code savedAtMillis} is relative to its base time.
 *
 * @param answersRetry whether the requests were marked as possibly sequenced
 * @param refuserNumber the sender's incarnation number if any result is a refusal, otherwise 0
 */
record ForwardAnswer(long batchId, boolean answersRetry, long refuserNumber, List<Result> results)
    implements Message {

  /** Returns {@code results} with {@code offsetMillis} added to each time of saving. */
  static List<Result> shiftTimes(List<Result> results, long offsetMillis) {
    return results.stream()
        .map(
            result ->
                result instanceof Result.Saved saved
                    ? new Result.Saved(
                        saved.version(),
                        saved.epoch(),
                        saved.ownerId(),
                        saved.savedAtMillis() + offsetMillis)
                    : result)
        .toList();
  }

  @Override
  public MessageType getType() {
    return MessageType.FORWARD_ANSWER;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned((batchId << 1) | (answersRetry ? 1 : 0))
        .writeUnsigned(refuserNumber)
        .writeList(results, new ResultFormat()::writeResult);
  }

  static ForwardAnswer readFrom(ByteReader reader) {
    long header = reader.readUnsigned();
    return new ForwardAnswer(
        header >>> 1,
        (header & 1) != 0,
        reader.readUnsigned(),
        reader.readList(new ResultFormat()::readResult));
  }
}
