package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;

import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;

/** Codes an observation, or a field of it, that has no predecessor. */
final class AbsoluteCoder {
  // These fields have no bit in the field mask.
  private static final int LATITUDE = 0;
  private static final int LONGITUDE = 3;
  private static final int FIELD_COUNT = 5;

  private final StreamState stream;
  private final ResidualModel fastModel;

  private final ValueModel model;
  private final ValueModel fieldMaskModel;
  private final int[] meanPositions;
  private final int[] sampleCounts;

  AbsoluteCoder(StreamState stream) {
    this.stream = stream;
    fastModel = new ResidualModel(stream, FIELD_COUNT * Domain.values().length);
    model = stream.createModel();
    fieldMaskModel = stream.createModel();
    meanPositions = stream.createLearnedArray(FIELD_COUNT * Domain.values().length, 0);
    sampleCounts = stream.createLearnedArray(Domain.values().length, 0);
  }

  int codeFieldMask(int fieldMask, int domain, int previousMask) {
    return fieldMaskModel
        .selectContext(combineContexts(domain, previousMask))
        .codeSymbol(fieldMask, ObservationFields.FIELD_MASK_BITS);
  }

  /** The position is relative to the mean of the earlier ones of {@code domain}. */
  Observation codeObservation(Observation observation, long time, int domain) {
    int fieldMask = codeFieldMask(ObservationFields.getFieldMask(observation), domain, -1);
    int speed = codeField(observation.speed(), fieldMask & ObservationFields.SPEED_BIT, domain);
    int course = codeField(observation.course(), fieldMask & ObservationFields.COURSE_BIT, domain);
    int altitude =
        codeAltitude(observation.altitude(), fieldMask & ObservationFields.ALTITUDE_BIT, domain);
    int shift = Quantizers.toOctave(sampleCounts[domain]);
    sampleCounts[domain] = Math.min(63, sampleCounts[domain] + 1);
    int latitude = codeAxis(observation.latitude(), FIELD_COUNT * domain + LATITUDE, shift);
    int longitude = codeAxis(observation.longitude(), FIELD_COUNT * domain + LONGITUDE, shift);
    return new Observation(time, latitude, longitude, altitude, speed, course);
  }

  /** {@code fieldBit} is the field's bit of the field mask, or 0 for an unknown value. */
  int codeField(int value, int fieldBit, int domain) {
    return fieldBit == 0 ? Observation.UNKNOWN : codeValue(FIELD_COUNT * domain + fieldBit, value);
  }

  /** An aircraft in level flight is usually at a multiple of 1,000 ft. */
  private int codeAltitude(int altitude, int fieldBit, int domain) {
    int step = ObservationFields.LEVEL_CENTIMETRES / stream.precision.centimetresPerAltitudeUnit;
    if (fieldBit == 0
        || stream.model == StreamState.Model.SMALL
        || !model.selectContext(-1 - 2 * domain).codeFlag(altitude % step == 0)) {
      return codeField(altitude, fieldBit, domain);
    }
    return step * (int) model.selectContext(-2 - 2 * domain).codeSigned(altitude / step);
  }

  private int codeAxis(int value, int meanIndex, int shift) {
    int mean = meanPositions[meanIndex];
    int result = mean + codeValue(meanIndex, value - mean);
    meanPositions[meanIndex] = Quantizers.updateMean(mean, result, shift);
    return result;
  }

  private int codeValue(int context, int value) {
    return (int)
        (stream.model == StreamState.Model.SMALL
            ? fastModel.codeSigned(context, value)
            : model.selectContext(context).codeSigned(value));
  }
}
