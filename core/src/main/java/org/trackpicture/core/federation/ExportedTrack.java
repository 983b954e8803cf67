package org.trackpicture.core.federation;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * One state of a track in the stream to a federate. It is coded against the track's previous state
 * in that stream, so a move takes about 12 bytes. Unlike the track codec, the format cannot expand,
 * so the link's rate bounds the work that a federate can cause.
 *
 * @param id in the exporting cluster
 * @param position null unless it is from one of that cluster's own sources. It names no source.
 */
record ExportedTrack(String id, Statement statement, @Nullable Position position) {
  private static final int HAS_STATEMENT = 1;
  private static final int HAS_POSITION = 2;
  private static final int HAS_QUALITY = 4;
  private static final Position ORIGIN =
      new Position(new Observation(0, 0, 0, 0, 0, 0), Quality.NONE, "", 0, true);

  static ExportedTrack createRetraction(String id) {
    return new ExportedTrack(id, Statement.RETRACTION, null);
  }

  /** Returns whether its position was observed before that of {@code previous}. */
  boolean precedes(ExportedTrack previous) {
    return position != null
        && position.hasFix()
        && previous.position != null
        && position.observation().time() < previous.position.observation().time();
  }

  void writeTo(@Nullable ExportedTrack previous, ByteWriter writer) {
    Position base = getBasePosition(previous);
    boolean hasStatement = previous == null || !statement.equals(previous.statement);
    boolean hasQuality =
        position != null
            && (!position.quality().equals(base.quality())
                || position.enteredAtMillis() != base.enteredAtMillis()
                || position.hasFix() != base.hasFix());
    if (previous == null) {
      writer.writeString(id);
    }
    writer.writeByte(
        (hasStatement ? HAS_STATEMENT : 0)
            | (position != null ? HAS_POSITION : 0)
            | (hasQuality ? HAS_QUALITY : 0));
    if (hasStatement) {
      PackedCodec.write(statement, writer);
    }
    if (position == null) {
      return;
    }
    position.observation().writeChange(base.observation(), writer);
    if (hasQuality) {
      position.quality().writeTo(writer);
      writer.writeSigned(position.enteredAtMillis()).writeBoolean(position.hasFix());
    }
  }

  static ExportedTrack readFrom(@Nullable ExportedTrack previous, ByteReader reader) {
    String id = previous == null ? reader.readString() : previous.id;
    int flags = reader.readByte();
    Statement statement =
        previous == null || (flags & HAS_STATEMENT) != 0
            ? PackedCodec.read(reader, Statement.class)
            : previous.statement;
    if ((flags & HAS_POSITION) == 0) {
      return new ExportedTrack(id, statement, null);
    }
    Position base = getBasePosition(previous);
    Observation next = base.observation().readChange(reader);
    return new ExportedTrack(
        id,
        statement,
        (flags & HAS_QUALITY) == 0
            ? new Position(next, base.quality(), "", base.enteredAtMillis(), base.hasFix())
            : new Position(
                next, Quality.readFrom(reader), "", reader.readSigned(), reader.readBoolean()));
  }

  private static Position getBasePosition(@Nullable ExportedTrack previous) {
    return previous == null || previous.position == null ? ORIGIN : previous.position;
  }
}
