package org.trackpicture.core.ingress;

import java.util.List;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The results of a {@link Forward}. Between posts, each {@code savedAtMillis} is relative to its
 * base time.
 *
 * @param answersRetry whether the requests were marked as possibly sequenced
 * @param refuserNumber the sender's incarnation number if any result is a refusal, otherwise 0
 */
@SentAs(MessageType.FORWARD_ANSWER)
record ForwardAnswer(long batchId, boolean answersRetry, long refuserNumber, List<Result> results)
    implements Message {
  // The low bits of the first varint. The others hold the batch id. Most of a radio's answers have
  // one result.
  private static final int ANSWERS_RETRY = 1;
  private static final int HAS_REFUSER = 2;
  private static final int HAS_ONE_RESULT = 4;
  private static final int FLAG_BIT_COUNT = 3;

  static ForwardAnswer create(
      long batchId, ShardRequests requests, long incarnationNumber, List<Result> results) {
    boolean hasRefusal = results.stream().anyMatch(Result.Refused.class::isInstance);
    return new ForwardAnswer(
        batchId, requests.mayBeSequenced(), hasRefusal ? incarnationNumber : 0, results);
  }

  /** Returns {@code results} with {@code offsetMillis} added to each time of saving. */
  static List<Result> shiftTimes(List<Result> results, long offsetMillis) {
    return results.stream()
        .map(
            result ->
                result instanceof Result.Saved saved
                    ? saved.withTime(saved.savedAtMillis() + offsetMillis)
                    : result)
        .toList();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    int flags =
        (answersRetry ? ANSWERS_RETRY : 0)
            | (refuserNumber != 0 ? HAS_REFUSER : 0)
            | (results.size() == 1 ? HAS_ONE_RESULT : 0);
    writer.writeUnsigned(batchId << FLAG_BIT_COUNT | flags);
    if (refuserNumber != 0) {
      writer.writeUnsigned(refuserNumber);
    }
    ResultFormat format = new ResultFormat();
    if (results.size() == 1) {
      format.writeResult(results.get(0), writer);
    } else {
      writer.writeList(results, format::writeResult);
    }
  }

  static ForwardAnswer readFrom(ByteReader reader) {
    long header = reader.readUnsigned();
    ResultFormat format = new ResultFormat();
    return new ForwardAnswer(
        header >>> FLAG_BIT_COUNT,
        (header & ANSWERS_RETRY) != 0,
        (header & HAS_REFUSER) != 0 ? reader.readUnsigned() : 0,
        (header & HAS_ONE_RESULT) != 0
            ? List.of(format.readResult(reader))
            : reader.readList(format::readResult));
  }
}
