package org.trackpicture.core.ingress;

import java.util.Arrays;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The wire form of one list of results. A refusal is coded relative to the previous one. */
final class ResultFormat {
  // The low bits of a result's first varint hold its kind. The others hold its owner, or for a
  // refusal its template plus 1, or 0 if it repeats the previous refusal.
  private static final int KIND_BITS = 2;
  private static final int SAVED = 0;
  private static final int SUPERSEDED = 1;
  private static final int REFUSED = 2;
  private static final int UNKNOWN = 3;
  private static final RefusalDetail.Template[] TEMPLATES = RefusalDetail.Template.values();

  private Result.Refused previous = new Result.Refused(RefusalReason.INVALID, "");

  void writeResult(Result result, ByteWriter writer) {
    if (result instanceof Result.Saved saved) {
      writer
          .writeUnsigned((saved.ownerId() << KIND_BITS) | SAVED)
          .writeUnsigned(saved.version())
          .writeUnsigned(saved.epoch())
          .writeSigned(saved.savedAtMillis());
    } else if (result instanceof Result.Superseded superseded) {
      writer
          .writeUnsigned((superseded.ownerId() << KIND_BITS) | SUPERSEDED)
          .writeUnsigned(superseded.version())
          .writeUnsigned(superseded.epoch());
    } else if (result instanceof Result.Refused refused) {
      writeRefusal(refused, writer);
    } else {
      writer.writeUnsigned(UNKNOWN);
    }
  }

  Result readResult(ByteReader reader) {
    int header = reader.readUnsignedInt();
    int argument = header >>> KIND_BITS;
    return switch (header & ((1 << KIND_BITS) - 1)) {
      case SAVED ->
          new Result.Saved(
              reader.readUnsigned(), reader.readUnsignedInt(), argument, reader.readSigned());
      case SUPERSEDED ->
          new Result.Superseded(reader.readUnsigned(), reader.readUnsignedInt(), argument);
      case REFUSED -> argument == 0 ? previous : readRefusal(argument - 1, reader);
      default -> new Result.Unknown();
    };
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
    if (detail.template() == RefusalDetail.Template.TEXT) {
      writer.writeString(detail.text());
    }
    for (int index = 0; index < detail.template().valueCount; index++) {
      writer.writeSigned(detail.values().get(index) - getPreviousValue(detail.template(), index));
    }
    previous = refused;
  }

  private Result.Refused readRefusal(int ordinal, ByteReader reader) {
    if (ordinal >= TEMPLATES.length) {
      throw new MalformedDataException("ordinal " + ordinal + " is not a refusal template");
    }
    RefusalDetail.Template template = TEMPLATES[ordinal];
    RefusalReason reason = reader.readEnum(RefusalReason.values());
    long[] values = new long[template.valueCount];
    Arrays.setAll(values, index -> getPreviousValue(template, index) + reader.readSigned());
    previous =
        template == RefusalDetail.Template.TEXT
            ? new Result.Refused(reason, reader.readString())
            : template.createRefusal(reason, values);
    return previous;
  }

  private long getPreviousValue(RefusalDetail.Template template, int index) {
    return previous.explanation().template() == template
        ? previous.explanation().values().get(index)
        : 0;
  }
}
