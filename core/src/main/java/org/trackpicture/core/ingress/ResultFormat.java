package org.trackpicture.core.ingress;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.Iterator;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * The wire form of one list of results. The frequent ones are coded relative to the previous one of
 * their kind, and the others have their packed form.
 */
final class ResultFormat {
  // The low bits of a result's first varint hold its kind. The others hold the flags, and the epoch
  // if the owner follows.
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int SAVED = 0;
  private static final int SUPERSEDED = 1;
  private static final int PACKED = 2;

  /** The previous refusal with other values, whose differences follow if the flag is set. */
  private static final int SIMILAR_REFUSAL = 3;

  private static final int HAS_VALUES = 1 << KIND_BITS;
  private static final int HAS_OWNER = 1 << KIND_BITS;
  private static final int HAS_TIME = 2 << KIND_BITS;
  private static final int EPOCH_SHIFT = KIND_BITS + 2;

  private Result.Refused previous = new Result.Refused(RefusalReason.INVALID, "");
  private int ownerId;
  private int epoch;
  private long savedAtMillis;

  void writeResult(Result result, ByteWriter writer) {
    boolean isRepetition = result.firstDecidedAtMillis() != 0;
    if (result instanceof Result.Saved saved && !isRepetition && !saved.omitsPosition()) {
      boolean hasTime = saved.savedAtMillis() != savedAtMillis;
      savedAtMillis = saved.savedAtMillis();
      writeHeader(SAVED | (hasTime ? HAS_TIME : 0), saved.ownerId(), saved.epoch(), writer);
      if (hasTime) {
        writer.writeSigned(savedAtMillis);
      }
      writer.writeUnsigned(saved.version());
    } else if (result instanceof Result.Superseded superseded && !isRepetition) {
      writeHeader(SUPERSEDED, superseded.ownerId(), superseded.epoch(), writer);
      writer.writeUnsigned(superseded.version());
    } else if (result.equals(previous)) {
      writer.writeUnsigned(SIMILAR_REFUSAL);
    } else if (result instanceof Result.Refused refused && isSimilar(refused)) {
      writer.writeUnsigned(SIMILAR_REFUSAL | HAS_VALUES);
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

  private void writeHeader(int header, int newOwnerId, int newEpoch, ByteWriter writer) {
    if (newOwnerId == ownerId && newEpoch == epoch) {
      writer.writeUnsigned(header);
    } else {
      ownerId = newOwnerId;
      epoch = newEpoch;
      writer.writeUnsigned((long) epoch << EPOCH_SHIFT | HAS_OWNER | header).writeUnsigned(ownerId);
    }
  }

  Result readResult(ByteReader reader) {
    long header = reader.readUnsigned();
    Result result =
        switch ((int) header & KIND_MASK) {
          case PACKED -> new PackedCodec().readValue(reader, Result.class);
          case SIMILAR_REFUSAL -> (header & HAS_VALUES) == 0 ? previous : readRefusal(reader);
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

  private Result readVersionedResult(long header, ByteReader reader) {
    if ((header & HAS_OWNER) != 0) {
      ownerId = reader.readUnsignedInt();
      epoch = checkLimit("epoch", header >>> EPOCH_SHIFT, Integer.MAX_VALUE);
    }
    if ((header & HAS_TIME) != 0) {
      savedAtMillis = reader.readSigned();
    }
    return (header & KIND_MASK) == SAVED
        ? new Result.Saved(reader.readUnsigned(), epoch, ownerId, savedAtMillis)
        : new Result.Superseded(reader.readUnsigned(), epoch, ownerId);
  }
}
