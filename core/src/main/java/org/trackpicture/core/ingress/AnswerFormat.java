package org.trackpicture.core.ingress;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Codes each {@link ForwardAnswer} relative to the earlier ones, so each end keeps one instance.
 * Most of a radio's answers have one saved result. The rare kinds have their packed form.
 */
final class AnswerFormat {
  // The low bits of a result's first varint hold its kind.
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;

  // The other bits hold the rank of the owner. The rank after the last announces a new one.
  private static final int SAVED = 0;
  private static final int SAVED_AT_OTHER_TIME = 1;
  private static final int SUPERSEDED = 2;

  private static final int PACKED = 3;
  private static final int SAME_REFUSAL = PACKED | 1 << KIND_BITS;

  /** The previous refusal with other values, whose differences follow. */
  private static final int SIMILAR_REFUSAL = PACKED | 2 << KIND_BITS;

  private static final int MAX_OWNER_COUNT = 256;

  private record Owner(int postId, int epoch) {}

  /** The most recent first. */
  private final List<Owner> owners = new ArrayList<>();

  private Result.Refused previous = new Result.Refused(RefusalReason.INVALID, "");
  private long batchId;
  private long savedAtMillis;

  byte[] encodeAnswer(ForwardAnswer answer) {
    boolean isUsual =
        answer.results().size() == 1 && !answer.answersRetry() && answer.refuserNumber() == 0;
    ByteWriter writer =
        new ByteWriter().writeSigned(2 * (answer.batchId() - batchId) + (isUsual ? 1 : 0));
    batchId = answer.batchId();
    if (isUsual) {
      writeResult(answer.results().get(0), writer);
    } else {
      writeRetryState(answer, writer).writeUnsigned(answer.refuserNumber());
      writer.writeList(answer.results(), this::writeResult);
    }
    return writer.toByteArray();
  }

  ForwardAnswer readAnswer(ByteReader reader) {
    long header = reader.readSigned();
    batchId += header >> 1;
    if ((header & 1) != 0) {
      return new ForwardAnswer(batchId, false, 0, List.of(readResult(reader)));
    }
    long retryState = reader.readUnsigned();
    return new ForwardAnswer(
        batchId,
        retryState > 0,
        reader.readUnsigned(),
        reader.readList(this::readResult),
        ForwardAnswer.FULL_HISTORY_MILLIS - Math.max(0, retryState - 1));
  }

  /**
   * Writes 0, or for a retry 1 plus the missing history. Before cluster version 8, none is missing.
   */
  private static ByteWriter writeRetryState(ForwardAnswer answer, ByteWriter writer) {
    return writer.writeUnsigned(
        answer.answersRetry() ? 1 + ForwardAnswer.FULL_HISTORY_MILLIS - answer.historyMillis() : 0);
  }

  private void writeResult(Result result, ByteWriter writer) {
    boolean isRepetition = result.firstDecidedAtMillis() != 0;
    if (result instanceof Result.Saved saved && !isRepetition && !saved.omitsPosition()) {
      boolean hasTime = saved.savedAtMillis() != savedAtMillis;
      writeHeader(
          hasTime ? SAVED_AT_OTHER_TIME : SAVED, new Owner(saved.ownerId(), saved.epoch()), writer);
      if (hasTime) {
        writer.writeSigned(saved.savedAtMillis() - savedAtMillis);
      }
      savedAtMillis = saved.savedAtMillis();
      writer.writeUnsigned(saved.version());
    } else if (result instanceof Result.Superseded superseded && !isRepetition) {
      writeHeader(SUPERSEDED, new Owner(superseded.ownerId(), superseded.epoch()), writer);
      writer.writeUnsigned(superseded.version());
    } else if (result.equals(previous)) {
      writer.writeUnsigned(SAME_REFUSAL);
    } else if (result instanceof Result.Refused refused && isSimilar(refused)) {
      writer.writeUnsigned(SIMILAR_REFUSAL);
      Iterator<Long> bases = previous.explanation().values().iterator();
      refused.explanation().values().forEach(value -> writer.writeSigned(value - bases.next()));
    } else {
      new PackedCodec().writeValue(result, Result.class, writer.writeUnsigned(PACKED));
    }
    previous = result instanceof Result.Refused refused ? refused : previous;
  }

  private boolean isSimilar(Result.Refused refused) {
    return refused.reason() == previous.reason()
        && refused.explanation().template() == previous.explanation().template()
        && refused.explanation().text().isEmpty();
  }

  private void writeHeader(int kind, Owner owner, ByteWriter writer) {
    int rank = owners.indexOf(owner);
    writer.writeUnsigned((rank < 0 ? owners.size() : rank) << KIND_BITS | kind);
    if (rank < 0) {
      writer.writeUnsigned(owner.postId()).writeUnsigned(owner.epoch());
    }
    moveToFront(owner);
  }

  private void moveToFront(Owner owner) {
    if (!owners.remove(owner) && owners.size() == MAX_OWNER_COUNT) {
      owners.remove(MAX_OWNER_COUNT - 1);
    }
    owners.add(0, owner);
  }

  private Result readResult(ByteReader reader) {
    int header = reader.readUnsignedInt();
    Result result =
        switch (header) {
          case PACKED -> new PackedCodec().readValue(reader, Result.class);
          case SAME_REFUSAL -> previous;
          case SIMILAR_REFUSAL -> readRefusal(reader);
          default -> readVersionedResult(header, reader);
        };
    previous = result instanceof Result.Refused refused ? refused : previous;
    return result;
  }

  private Result readRefusal(ByteReader reader) {
    RefusalDetail base = previous.explanation();
    long[] values =
        base.values().stream().mapToLong(value -> value + reader.readSigned()).toArray();
    return base.template().createRefusal(previous.reason(), values);
  }

  private Result readVersionedResult(int header, ByteReader reader) {
    int kind = checkLimit("kind of result", header & KIND_MASK, SUPERSEDED);
    int rank = checkLimit("rank of owner", header >> KIND_BITS, owners.size());
    Owner owner =
        rank < owners.size()
            ? owners.get(rank)
            : new Owner(reader.readUnsignedInt(), reader.readUnsignedInt());
    moveToFront(owner);
    savedAtMillis += kind == SAVED_AT_OTHER_TIME ? reader.readSigned() : 0;
    return kind == SUPERSEDED
        ? new Result.Superseded(reader.readUnsigned(), owner.epoch(), owner.postId())
        : new Result.Saved(reader.readUnsigned(), owner.epoch(), owner.postId(), savedAtMillis);
  }
}
