package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The disk and wire form of facts. A time is its difference from the previous one, and a repeated
 * name is an index, so one instance either writes or reads a whole sequence.
 */
final class FactsFormat {
  private static final int MAX_NAME_COUNT = 120;

  // The flags of a track's first byte.
  private static final int HAS_POSITION = 1;
  private static final int HAS_AMENDMENTS = 2;
  private static final int HAS_DROPS = 4;
  private static final int HAS_EVENTS = 8;
  private static final int HAS_MERGES = 16;

  private final List<String> names = new ArrayList<>();
  private long lastMillis;

  void writeFacts(TrackFacts facts, ByteWriter writer) {
    Position position = facts.position();
    writer.writeByte(
        (position == null ? 0 : HAS_POSITION)
            | (facts.amendments().isEmpty() ? 0 : HAS_AMENDMENTS)
            | (facts.drops().isEmpty() ? 0 : HAS_DROPS)
            | (facts.events().isEmpty() ? 0 : HAS_EVENTS)
            | (facts.merges().isEmpty() ? 0 : HAS_MERGES));
    if (position != null) {
      writePosition(position, writer);
    }
    writer.writeList(facts.sources(), this::writeSource);
    if (!facts.amendments().isEmpty()) writer.writeList(facts.amendments(), this::writeAmendments);
    if (!facts.drops().isEmpty()) writer.writeList(facts.drops(), this::writeDrop);
    if (!facts.events().isEmpty()) writer.writeList(facts.events(), this::writeEvent);
    if (!facts.merges().isEmpty()) writer.writeList(facts.merges(), this::writeMerge);
  }

  TrackFacts readFacts(ByteReader reader) {
    int flags = reader.readByte();
    return new TrackFacts(
        (flags & HAS_POSITION) == 0 ? null : readPosition(reader),
        List.copyOf(reader.readList(this::readSource)),
        (flags & HAS_AMENDMENTS) == 0 ? List.of() : reader.readList(this::readAmendments),
        (flags & HAS_DROPS) == 0 ? List.of() : reader.readList(this::readDrop),
        (flags & HAS_EVENTS) == 0 ? List.of() : reader.readList(this::readEvent),
        (flags & HAS_MERGES) == 0 ? List.of() : reader.readList(this::readMerge));
  }

  private void writePosition(Position position, ByteWriter writer) {
    position.observation().writeTo(writer);
    position.quality().writeTo(writer);
    writeName(position.source(), writer);
    writer.writeSigned(position.enteredAtMillis()).writeBoolean(position.hasFix());
  }

  private Position readPosition(ByteReader reader) {
    return new Position(
        Observation.readFrom(reader),
        Quality.readFrom(reader),
        readName(reader),
        reader.readSigned(),
        reader.readBoolean());
  }

  private void writeMerge(MergeState merge, ByteWriter writer) {
    writeName(merge.aliasId(), writer);
    writeName(merge.primaryId(), writer);
    writeTime(merge.startedAtMillis(), writer);
    merge.origin().writeTo(writer.writeEnum(merge.phase()));
    writer
        .writeBoolean(merge.isSeparatedByOperator())
        .writeNullable(merge.primaryPosition(), this::writePosition);
  }

  private MergeState readMerge(ByteReader reader) {
    MergeState merge =
        new MergeState(
            readName(reader),
            readName(reader),
            readTime(reader),
            reader.readEnum(MergeState.Phase.values()),
            Origin.readFrom(reader),
            reader.readBoolean(),
            reader.readNullable(this::readPosition));
    if (!merge.aliasId().isEmpty() && merge.aliasId().compareTo(merge.primaryId()) <= 0) {
      throw new MalformedDataException("the alias of " + merge + " is not the greater id");
    }
    return merge;
  }

  private void writeSource(SourceFacts source, ByteWriter writer) {
    writeScope(source.scope(), writer);
    writeName(source.source(), writer);
    writeTime(source.lastReportAtMillis(), writer);
    writer.writeList(source.claims(), this::writeClaim);
  }

  private SourceFacts readSource(ByteReader reader) {
    return new SourceFacts(
        readScope(reader),
        readName(reader),
        readTime(reader),
        List.copyOf(reader.readList(this::readClaim)));
  }

  private void writeClaim(Claim claim, ByteWriter writer) {
    claim.field().writeValue(claim.value(), writer.writeEnum(claim.field()));
    writeTime(claim.statedAtMillis(), writer);
    writer.writeUnsigned(
        claim.firstKnownAtMillis() == Claim.NEVER
            ? 0
            : 1 + claim.statedAtMillis() - claim.firstKnownAtMillis());
  }

  private Claim readClaim(ByteReader reader) {
    Field field = reader.readEnum(Field.values());
    Object value = field.readValue(reader);
    long statedAtMillis = readTime(reader);
    long ageCode = reader.readUnsigned();
    return new Claim(
        field, value, statedAtMillis, ageCode == 0 ? Claim.NEVER : statedAtMillis + 1 - ageCode);
  }

  private void writeAmendments(Amendments amendments, ByteWriter writer) {
    writeScope(amendments.scope(), writer);
    amendments.decisions().writeTo(writer);
  }

  private Amendments readAmendments(ByteReader reader) {
    return new Amendments(readScope(reader), Decisions.readFrom(reader));
  }

  private void writeDrop(Drop drop, ByteWriter writer) {
    writeScope(drop.scope(), writer);
    writeTime(drop.droppedAtMillis(), writer.writeBoolean(drop.isByOperator()));
    writeName(drop.origin().operator(), writer);
    writeTime(drop.origin().decidedAtMillis(), writer);
    writer.writeBoolean(drop.isDeferred());
  }

  private Drop readDrop(ByteReader reader) {
    return new Drop(
        readScope(reader),
        reader.readBoolean(),
        readTime(reader),
        new Origin(readName(reader), readTime(reader)),
        reader.readBoolean());
  }

  private void writeEvent(Event event, ByteWriter writer) {
    Event.Key key = event.key();
    writeScope(key.scope(), writer);
    writer
        .writeEnum(key.type())
        .writeNullable(key.kind(), (kind, output) -> output.writeEnum(kind));
    writeTime(key.statedAtMillis(), writer);
    writer.writeUnsigned(key.contentHash()).writeList(event.sources(), this::writeName);
    writeTime(event.receipts().firstMillis(), writer);
    writeTime(event.receipts().lastFeedMillis(), writer);
    writeTime(event.untilMillis(), writer);
    writeName(event.content().cotType(), writer.writeBoolean(event.isExpired()));
    writer.writeString(event.content().detail()).writeUnsigned(event.content().validitySeconds());
  }

  private Event readEvent(ByteReader reader) {
    Event event =
        new Event(
            new Event.Key(
                readScope(reader),
                reader.readEnum(Event.Type.values()),
                reader.readNullable(input -> input.readEnum(AlertKind.values())),
                readTime(reader),
                reader.readUnsigned()),
            reader.readList(this::readName),
            new Event.Receipts(readTime(reader), readTime(reader)),
            readTime(reader),
            reader.readBoolean(),
            new Event.Content(readName(reader), reader.readString(), reader.readUnsignedInt()));
    if (event.sources().isEmpty() || (event.isAlert() && event.key().kind() == null)) {
      throw new MalformedDataException("event " + event.key() + " lacks a source or a kind");
    }
    return event;
  }

  private void writeScope(Scope scope, ByteWriter writer) {
    writer.writeBoolean(!scope.equals(Scope.OWN));
    if (!scope.equals(Scope.OWN)) {
      writeName(scope.cluster(), writer);
      writeName(scope.trackId(), writer);
    }
  }

  private Scope readScope(ByteReader reader) {
    return reader.readBoolean() ? new Scope(readName(reader), readName(reader)) : Scope.OWN;
  }

  void writeName(String name, ByteWriter writer) {
    int index = names.indexOf(name);
    writer.writeByte(index + 1);
    if (index < 0) {
      writer.writeString(addName(name));
    }
  }

  String readName(ByteReader reader) {
    int index = reader.readByte() - 1;
    if (index >= names.size()) {
      throw new MalformedDataException("name index " + index + " is not less than " + names.size());
    }
    return index < 0 ? addName(reader.readString().intern()) : names.get(index);
  }

  private String addName(String name) {
    if (names.size() < MAX_NAME_COUNT) {
      names.add(name);
    }
    return name;
  }

  /** Code 0 is the time 0, which means none. */
  void writeTime(long timeMillis, ByteWriter writer) {
    long difference = timeMillis - lastMillis;
    writer.writeSigned(timeMillis == 0 ? 0 : difference >= 0 ? difference + 1 : difference);
    lastMillis = timeMillis == 0 ? lastMillis : timeMillis;
  }

  long readTime(ByteReader reader) {
    long code = reader.readSigned();
    lastMillis += code > 0 ? code - 1 : code;
    return code == 0 ? 0 : lastMillis;
  }
}
