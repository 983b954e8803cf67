package org.trackpicture.core.track;

import java.util.Objects;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * One version of one track. {@code epoch} and {@code ownerId} are those under which the version was
 * sequenced. A {@code dropped} state is a tombstone, which keeps the last observation.
 */
public record TrackState(
    String id,
    long version,
    int epoch,
    int ownerId,
    Observation observation,
    Attributes attributes,
    boolean dropped) {
  /** Begins an id that is a radar's track number, which the radar reuses for other objects. */
  public static final String TRACK_NUMBER_PREFIX = "asterix:";

  /** Returns the same version with other contents. The owner assigns the result its own version. */
  public TrackState withContents(
      Observation newObservation, Attributes newAttributes, boolean newDropped) {
    return new TrackState(id, version, epoch, ownerId, newObservation, newAttributes, newDropped);
  }

  public TrackState withAttributes(Attributes newAttributes) {
    return withContents(observation, newAttributes, dropped);
  }

  public TrackState withDropped(boolean newDropped) {
    return withContents(observation, attributes, newDropped);
  }

  /** Returns the tombstone of an expiry; see {@link Lineage#expiredAtMillis}. */
  public TrackState toExpired(long expiredAtMillis) {
    return withContents(observation, attributes.withExpiredAt(expiredAtMillis), true);
  }

  /** Returns whether this is a tombstone that no request has caused. */
  public boolean isExpired() {
    return dropped && attributes.view().isLive();
  }

  /** Returns {@code newVersion} of the track, which differs only in {@code newObservation}. */
  public TrackState withObservation(long newVersion, Observation newObservation) {
    return new TrackState(id, newVersion, epoch, ownerId, newObservation, attributes, dropped);
  }

  /**
   * Returns whether this is the version after {@code previous}, with the same owner and attributes.
   */
  public boolean isMoveFrom(TrackState previous) {
    return version == previous.version + 1
        && epoch == previous.epoch
        && ownerId == previous.ownerId
        && dropped == previous.dropped
        && Objects.equals(attributes, previous.attributes);
  }

  /** Returns the state {@code versionStep} moves later; see {@link Observation#readChange}. */
  public TrackState readMove(ByteReader reader, int versionStep) {
    return withObservation(version + versionStep, observation.readChange(reader));
  }

  /** Returns whether this is a live state that can have its position from {@code report}. */
  public boolean hasPositionOf(Request.Report report, Precision precision) {
    return !dropped
        && attributes.source().equals(report.source())
        && AccuracyRounding.canRoundTo(report, observation, precision);
  }

  /** Returns whether this is a tombstone of the drop of a whole source, which has no operator. */
  public boolean isDroppedWithSource() {
    Origin drop = attributes.decisions().dropOrigin();
    return dropped && drop.operator().isEmpty() && drop.decidedAtMillis() != 0;
  }

  /** Returns the result of a request that this version shows, with a time of saving of 0. */
  public Result.Saved toSaved() {
    return new Result.Saved(version, epoch, ownerId, 0);
  }

  /** Returns the result of a request that has changed nothing that this version shows. */
  public Result.Superseded toSuperseded() {
    return new Result.Superseded(version, epoch, ownerId);
  }

  public void writeTo(ByteWriter writer) {
    PackedCodec.write(this, writer);
  }

  public static TrackState readFrom(ByteReader reader) {
    return PackedCodec.read(reader, TrackState.class);
  }
}
