package org.trackpicture.lab.history;

import java.util.Map;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * One attempt to submit a report, and its result. The last four fields are 0 unless the result has
 * them.
 *
 * @param postIndex the post that it was sent to
 * @param sensorIndex distinguishes the sources of a multi-sensor load
 * @param scheduledMillis the same for all attempts of a report
 * @param isRetry whether an earlier attempt had no certain result
 * @param isRetried whether another attempt follows
 * @param observedMillis the observation time at the cluster's precision
 * @param observation the values at the cluster's precision
 * @param identityCode see {@link IdentityCodes}
 * @param omitsPosition whether it was saved with {@code position_applied} false
 */
public record Submission(
    int postIndex,
    int sensorIndex,
    int scheduledMillis,
    int sentMillis,
    int resultMillis,
    boolean isRetry,
    boolean isRetried,
    int observedMillis,
    Observation observation,
    Accuracy accuracy,
    int identityCode,
    Outcome outcome,
    boolean omitsPosition,
    long version,
    int epoch,
    int ownerIndex,
    int savedMillis) {
  private static final Outcome[] OUTCOMES = Outcome.values();

  /**
   * Returns {@code saved_at} within the sensor's own bounds, so a wrong post clock cannot move it
   * far.
   */
  public int getBoundedSavedMillis() {
    return Math.max(sentMillis, Math.min(savedMillis, resultMillis));
  }

  /**
   * Returns the outcome that the sensor knows: a retry's refusal says nothing of earlier copies.
   */
  public Outcome getReportOutcome() {
    return isRetry && outcome == Outcome.REFUSED ? Outcome.UNKNOWN : outcome;
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(postIndex)
        .writeSigned(sensorIndex)
        .writeSigned(scheduledMillis)
        .writeSigned(sentMillis - scheduledMillis)
        .writeSigned(resultMillis - sentMillis);
    writer
        .writeBoolean(isRetry)
        .writeBoolean(isRetried)
        .writeSigned(observedMillis - scheduledMillis);
    observation.writeTo(writer);
    for (double deviation :
        new double[] {
          accuracy.horizontalMetres(),
          accuracy.altitudeMetres(),
          accuracy.speedMetresPerSecond(),
          accuracy.courseDegrees()
        }) {
      writer.writeUnsigned(Accuracy.toCode(deviation));
    }
    writer
        .writeSigned(identityCode)
        .writeEnum(outcome)
        .writeBoolean(omitsPosition)
        .writeUnsigned(version);
    writer.writeUnsigned(epoch).writeSigned(ownerIndex).writeSigned(savedMillis - sentMillis);
  }

  /** {@code accuracies} holds one instance of each value, which saves memory. */
  static Submission readFrom(ByteReader reader, Map<Accuracy, Accuracy> accuracies) {
    int postIndex = reader.readUnsignedInt();
    int sensorIndex = (int) reader.readSigned();
    int scheduledMillis = (int) reader.readSigned();
    int sentMillis = scheduledMillis + (int) reader.readSigned();
    return new Submission(
        postIndex,
        sensorIndex,
        scheduledMillis,
        sentMillis,
        sentMillis + (int) reader.readSigned(),
        reader.readBoolean(),
        reader.readBoolean(),
        scheduledMillis + (int) reader.readSigned(),
        Observation.readFrom(reader),
        accuracies.computeIfAbsent(
            new Accuracy(
                readDeviation(reader),
                readDeviation(reader),
                readDeviation(reader),
                readDeviation(reader)),
            accuracy -> accuracy),
        (int) reader.readSigned(),
        reader.readEnum(OUTCOMES),
        reader.readBoolean(),
        reader.readUnsigned(),
        reader.readUnsignedInt(),
        (int) reader.readSigned(),
        sentMillis + (int) reader.readSigned());
  }

  private static double readDeviation(ByteReader reader) {
    return Accuracy.fromCode(reader.readUnsigned());
  }
}
