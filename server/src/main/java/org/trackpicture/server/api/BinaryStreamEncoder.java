package org.trackpicture.server.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.FormerMarkings;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.metrics.AlarmMonitor;

/** Encodes a stream as the WebSocket records that docs/api.md specifies. */
final class BinaryStreamEncoder implements StreamEncoder {
  private static final int POSITION_UNITS_PER_DEGREE = 10_000_000;
  private static final int MAX_TEXT_BYTES = 255;
  private static final int MAX_DETAILS_BYTES = 65_535;

  /** A conflict or a claim has under 2,200 bytes. */
  private static final int REDUCED_STATEMENT_COUNT = 12;

  private final StreamMessages messages;
  private final OutputBuffer json = new OutputBuffer();
  private final boolean hasDetails;
  private final boolean hasDropTime;

  BinaryStreamEncoder(StreamMessages messages, Subprotocol subprotocol) {
    hasDetails = subprotocol != Subprotocol.V1;
    hasDropTime = subprotocol.compareTo(Subprotocol.V3) >= 0;
    this.messages = messages;
  }

  static void writeMessage(byte[] json, OutputBuffer output) {
    output.putByte(StreamRecords.MESSAGE_RECORD).putLittleEndianInt(json.length).putBytes(json);
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    TrackState previous = step.previous();
    Precision precision = context.settings().precision();
    // A move can leave the period of a replaced marking.
    boolean isMove =
        previous != null
            && track.isMoveFrom(previous)
            && FormerMarkings.listApplying(track, precision)
                .equals(FormerMarkings.listApplying(previous, precision));
    output
        .putByte(isMove ? StreamRecords.MOVE_RECORD : StreamRecords.TRACK_RECORD)
        .putLittleEndianInt(step.slot());
    writeObservation(track.observation(), precision, output);
    if (isMove) {
      return;
    }
    Attributes attributes = track.attributes();
    Affiliation shown = attributes.getShownAffiliation();
    Affiliation affiliation = hasDetails ? shown : toVersion1(shown);
    int shard = context.settings().shardMap().getShard(track.id());
    output
        .putLittleEndianDouble((double) track.version())
        .putLittleEndianDouble((double) step.previousVersion());
    output.putLittleEndianInt(track.epoch()).putByte(shard).putByte(shard >>> 8);
    output.putByte(attributes.domain().ordinal()).putByte(affiliation.ordinal());
    output.putByte(
        (step.isCompacted() ? StreamRecords.COMPACTED_FLAG : 0)
            | (affiliation != shown ? StreamRecords.AFFILIATION_ASSUMED_FLAG : 0)
            | (context.isUnconfirmed(track) ? StreamRecords.UNCONFIRMED_FLAG : 0)
            | (attributes.operatorAffiliation() != null
                ? StreamRecords.AFFILIATION_AMENDED_FLAG
                : 0)
            | (attributes.operatorLabel() != null ? StreamRecords.LABEL_AMENDED_FLAG : 0));
    writeText(track.id(), output);
    writeText(attributes.getShownLabel(), output);
    writeText(AlarmMonitor.getPostName(context.status().roster(), track.ownerId()), output);
    if (hasDetails) {
      writeDetails(track, precision, output);
    }
  }

  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    String primaryId = TrackDetailsJson.getPrimaryId(step.track().attributes());
    if (hasDropTime && step.track().dropped() && !primaryId.isEmpty()) {
      writeMessage(StreamMessages.encodeMerge(step.track().id(), primaryId), output);
    }
    output
        .putByte(step.track().dropped() ? StreamRecords.DROP_RECORD : StreamRecords.LEAVE_RECORD)
        .putLittleEndianInt(step.slot());
    output.putLittleEndianDouble((double) step.track().version());
    if (hasDropTime && step.track().dropped()) {
      output
          .putLittleEndianDouble((double) context.getDroppedAtMillis(step.track()))
          .putByte(
              step.track().isExpired()
                  ? StreamRecords.EXPIRED_FLAG
                  : TrackDetailsJson.findUnsharingFederate(step.track().attributes()).isEmpty()
                      ? 0
                      : StreamRecords.UNSHARED_FLAG);
    }
  }

  @Override
  public void encodeSynced(EncodingContext context, OutputBuffer output) {
    writeMessage(StreamMessages.encodeSynced(context), output);
  }

  @Override
  public void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    json.clear();
    StreamMessages.writeContact(contact, context, json);
    writeMessage(json.copyToArray(), output);
  }

  @Override
  public void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    json.clear();
    StreamMessages.writeContactEnd(trackId, json);
    writeMessage(json.copyToArray(), output);
  }

  @Override
  public void encodeContactsSynced(EncodingContext context, OutputBuffer output) {
    writeMessage(StreamMessages.CONTACTS_SYNCED, output);
  }

  @Override
  public void encodeStatus(int backlogCount, EncodingContext context, OutputBuffer output) {
    writeMessage(messages.encodeStatus(backlogCount, context), output);
  }

  private static Affiliation toVersion1(Affiliation affiliation) {
    return switch (affiliation) {
      case SUSPECT -> Affiliation.HOSTILE;
      case ASSUMED_FRIEND -> Affiliation.FRIEND;
      default -> affiliation;
    };
  }

  private static void writeDetails(TrackState track, Precision precision, OutputBuffer output) {
    int startIndex = output.putByte(0).putByte(0).getLength();
    TrackDetailsJson.writeMembers(track, precision, List.of(), Integer.MAX_VALUE, output);
    if (output.getLength() - startIndex >= MAX_DETAILS_BYTES) {
      output.truncateTo(startIndex);
      TrackDetailsJson.writeMembers(track, precision, List.of(), REDUCED_STATEMENT_COUNT, output);
    }
    if (output.getLength() > startIndex) {
      int byteCount = output.putByte('}').getLength() - startIndex;
      output.setByte(startIndex - 2, byteCount);
      output.setByte(startIndex - 1, byteCount >>> 8);
      // The brace replaces the first member's comma.
      output.setByte(startIndex, '{');
    }
  }

  private static void writeObservation(
      Observation observation, Precision precision, OutputBuffer output) {
    int scale = POSITION_UNITS_PER_DEGREE / precision.positionUnitsPerDegree;
    output
        .putLittleEndianDouble((double) precision.toMillis(observation.time()))
        .putLittleEndianInt(observation.latitude() * scale)
        .putLittleEndianInt(observation.longitude() * scale)
        .putLittleEndianFloat((float) precision.toMetres(observation.altitude()))
        .putLittleEndianFloat((float) precision.toMetresPerSecond(observation.speed()))
        .putLittleEndianFloat((float) precision.toCourseDegrees(observation.course()));
  }

  private static void writeText(String text, OutputBuffer output) {
    byte[] bytes = OutputBuffer.encodeText(text);
    if (bytes.length > MAX_TEXT_BYTES) {
      throw new IllegalArgumentException(
          "text of " + bytes.length + " bytes exceeds " + MAX_TEXT_BYTES);
    }
    output.putByte(bytes.length).putBytes(bytes);
  }
}
