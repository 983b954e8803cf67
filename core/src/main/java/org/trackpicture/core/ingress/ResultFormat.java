package org.trackpicture.core.ingress;

import java.util.Arrays;
import java.util.List;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The wire form of one list of results. Each is coded relative to the previous one of its kind. */
final class ResultFormat {
  // The low bits of a result's first varint hold its kind. The others hold a refusal's
  // template plus 1, or 0 if it repeats the previous refusal. For other kinds they hold the flags,
  // and the epoch if the owner follows.
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int SAVED = 0;
  private static final int SUPERSEDED = 1;
  private static final int REFUSED = 2;
  private static final int UNKNOWN = 3;
  private static final int HAS_OWNER = 1 << KIND_BITS;
  private static final int HAS_TIME = 2 << KIND_BITS;
  private static final int EPOCH_SHIFT = KIND_BITS + 2;

  /** Precedes a saved result whose position was not applied. */
  private static final int OMITS_POSITION = 1 << KIND_BITS | UNKNOWN;

  /** Precedes the result of a repeated key, and the time of its first attempt. */
  private static final int IS_REPETITION = 2 << KIND_BITS | UNKNOWN;

  private static final RefusalDetail.Template[] TEMPLATES = RefusalDetail.Template.values();

  private Result.Refused previous = new Result.Refused(RefusalReason.INVALID, "");
  private int ownerId;
  private int epoch;
  private long savedAtMillis;

  void writeResult(Result result, ByteWriter writer) {
    if (result.firstDecidedAtMillis() != 0) {
      writer.writeUnsigned(IS_REPETITION).writeSigned(result.firstDecidedAtMillis());
    }
    if (result instanceof Result.Saved saved) {
      if (saved.omitsPosition()) {
        writer.writeUnsigned(OMITS_POSITION);
      }
      boolean hasTime = saved.savedAtMillis() != savedAtMillis;
      savedAtMillis = saved.savedAtMillis();
      writeHeader(SAVED | (hasTime ? HAS_TIME : 0), saved.ownerId(), saved.epoch(), writer);
      if (hasTime) {
        writer.writeSigned(savedAtMillis);
      }
      writer.writeUnsigned(saved.version());
    } else if (result instanceof Result.Superseded superseded) {
      writeHeader(SUPERSEDED, superseded.ownerId(), superseded.epoch(), writer);
      writer.writeUnsigned(superseded.version());
    } else if (result instanceof Result.Refused refused) {
      writeRefusal(refused, writer);
    } else {
      writer.writeUnsigned(UNKNOWN);
    }
  }

  Result readResult(ByteReader reader) {
    long header = reader.readUnsigned();
    if (header != IS_REPETITION) {
      return readResult(header, reader);
    }
    long decidedAtMillis = reader.readSigned();
    Result result = readResult(reader.readUnsigned(), reader);
    if (result instanceof Result.Saved saved) {
      return new Result.Saved(
          saved.version(), epoch, ownerId, savedAtMillis, saved.omitsPosition(), decidedAtMillis);
    }
    return result instanceof Result.Superseded superseded
        ? new Result.Superseded(superseded.version(), epoch, ownerId, decidedAtMillis)
        : result;
  }

  private Result readResult(long header, ByteReader reader) {
    if (header == OMITS_POSITION) {
      return ((Result.Saved)
              readVersionedResult((reader.readUnsigned() & ~KIND_MASK) | SAVED, reader))
          .withoutPosition();
    }
    long argument = header >>> KIND_BITS;
    return switch ((int) header & KIND_MASK) {
      case SAVED, SUPERSEDED -> readVersionedResult(header, reader);
      case REFUSED -> argument == 0 ? previous : readRefusal(argument - 1, reader);
      default -> new Result.Unknown();
    };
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

  private Result readVersionedResult(long header, ByteReader reader) {
    if ((header & HAS_OWNER) != 0) {
      ownerId = reader.readUnsignedInt();
      epoch = (int) (header >>> EPOCH_SHIFT);
      if (epoch != header >>> EPOCH_SHIFT) {
        throw new MalformedDataException("epoch " + (header >>> EPOCH_SHIFT) + " exceeds an int");
      }
    }
    if ((header & HAS_TIME) != 0) {
      savedAtMillis = reader.readSigned();
    }
    return (header & KIND_MASK) == SAVED
        ? new Result.Saved(reader.readUnsigned(), epoch, ownerId, savedAtMillis)
        : new Result.Superseded(reader.readUnsigned(), epoch, ownerId);
  }

  private void writeRefusal(Result.Refused refused, ByteWriter writer) {
    if (refused.equals(previous)) {
      writer.writeUnsigned(REFUSED);
      return;
    }
    RefusalDetail detail = refused.explanation();
    writer
        .writeUnsigned(((detail.template().ordinal() + 1) << KIND_BITS) | REFUSED)
        .writeEnum(refused.reason());
    if (detail.template().hasText()) {
      writer.writeString(detail.text());
    }
    for (int index = 0; index < detail.template().valueCount; index++) {
      writer.writeSigned(detail.values().get(index) - getPreviousValue(detail.template(), index));
    }
    previous = refused;
  }

  private Result.Refused readRefusal(long ordinal, ByteReader reader) {
    if (ordinal >= TEMPLATES.length) {
      throw new MalformedDataException("ordinal " + ordinal + " is not a refusal template");
    }
    RefusalDetail.Template template = TEMPLATES[(int) ordinal];
    RefusalReason reason = reader.readEnum(RefusalReason.values());
    long[] values = new long[template.valueCount];
    Arrays.setAll(values, index -> getPreviousValue(template, index) + reader.readSigned());
    previous =
        template.hasText()
            ? new Result.Refused(
                reason, new RefusalDetail(template, List.of(), reader.readString()))
            : template.createRefusal(reason, values);
    return previous;
  }

  private long getPreviousValue(RefusalDetail.Template template, int index) {
    return previous.explanation().template() == template
        ? previous.explanation().values().get(index)
        : 0;
  }
}
