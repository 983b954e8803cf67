package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import org.trackpicture.core.track.Accuracy;

/**
 * Codes an accuracy. The tracks of one sensor share it, so a recent one costs its index in a table.
 * A new one is coded as decimal differences from the track's previous one.
 */
final class AccuracyCoder {
  static final int VARIABLE_COUNT = 2;
  static final int HISTORY_CLASS_COUNT = 8;

  /** One more than the table index of the accuracy that the track had before its present one. */
  private static final int ALTERNATE = TrackVariables.ACCURACY_VARIABLES;

  /** One bit for each of the track's last updates, which is set if it changed the accuracy. */
  private static final int CHANGE_HISTORY = ALTERNATE + 1;

  private static final int HISTORY_MASK = (1 << (HISTORY_CLASS_COUNT - 2)) - 1;
  private static final int CAPACITY = 1024;
  private static final int SMALL_CAPACITY = 128;

  private enum Field {
    IS_ALTERNATE,
    INDEX,
    FORM,
    DIFFERENCE
  }

  // The forms of a value. A lower form is the decimal exponent of its difference.
  private static final int MAX_EXPONENT = 5;
  private static final int UNCHANGED = 6;
  private static final int NOT_STATED = 7;

  private final StreamState stream;
  private final TrackVariables track;
  private final ValueModel model;
  private final int capacity;
  private final ValueTable<Accuracy> accuracies;
  private final int[] lastIndex;

  AccuracyCoder(StreamState stream) {
    this.stream = stream;
    track = stream.variables;
    model = stream.createModel();
    capacity = stream.model == StreamState.Model.SMALL ? SMALL_CAPACITY : CAPACITY;
    accuracies = new ValueTable<>(stream, capacity - 1, Accuracy::writeTo, Accuracy::readFrom);
    lastIndex = stream.createLearnedArray(1, 0);
  }

  /** Returns whether the selected track has had another accuracy, as from a second sensor. */
  static boolean hasAlternate(TrackVariables track) {
    return track.getVariable(ALTERNATE) != 0;
  }

  /** Returns how often the selected track changes its accuracy. Only the full model knows. */
  int getHistoryClass() {
    return hasAlternate(track) ? 1 + Integer.bitCount(track.getVariable(CHANGE_HISTORY)) : 0;
  }

  void learnUpdate(boolean changesAccuracy) {
    track.setVariable(
        CHANGE_HISTORY,
        (track.getVariable(CHANGE_HISTORY) << 1 | toBit(changesAccuracy)) & HISTORY_MASK);
  }

  /** Codes the selected track's next accuracy. Two sensors that report in turn cost one flag. */
  Accuracy codeChange(Accuracy accuracy, Accuracy previous) {
    if (stream.model != StreamState.Model.FULL) {
      return codeAccuracy(
          accuracy, previous, -1 - toBit(Double.isNaN(previous.altitudeMetres())), 0);
    }
    int previousIndex = accuracies.findOrAddIndex(previous);
    int alternateIndex = track.getVariable(ALTERNATE) - 1;
    track.setVariable(ALTERNATE, previousIndex + 1);
    if (alternateIndex >= 0
        && model
            .selectField(Field.IS_ALTERNATE, getHistoryClass())
            .codeFlag(accuracy.equals(accuracies.useValue(alternateIndex)))) {
      return accuracies.useValue(alternateIndex);
    }
    return codeAccuracy(accuracy, previous, -1, previousIndex);
  }

  /** {@code sensorClass} identifies tracks that probably have the same sensor. */
  Accuracy codeAccuracy(Accuracy accuracy, Accuracy previous, int context, int sensorClass) {
    model.selectField(Field.INDEX, context);
    if (stream.model != StreamState.Model.SMALL) {
      model.addContexts(
          combineContexts(sensorClass, context),
          combineContexts(context < 0 ? -1 : lastIndex[0], context));
    }
    // The last symbol, which has the bits of -1, stands for a new accuracy.
    int index = stream.coder.isEncoding() ? accuracies.findIndex(accuracy) : 0;
    index = model.codeSymbol(index, Integer.numberOfTrailingZeros(capacity));
    if (index == capacity - 1) {
      index =
          accuracies.findOrAddIndex(
              new Accuracy(
                  codeValue(0, accuracy.horizontalMetres(), previous.horizontalMetres()),
                  codeValue(1, accuracy.altitudeMetres(), previous.altitudeMetres()),
                  codeValue(2, accuracy.speedMetresPerSecond(), previous.speedMetresPerSecond()),
                  codeValue(3, accuracy.courseDegrees(), previous.courseDegrees())));
    }
    lastIndex[0] = index;
    return accuracies.useValue(index);
  }

  private double codeValue(int valueIndex, double value, double previous) {
    long base = Double.isNaN(previous) ? 1 : Accuracy.toCode(previous);
    long difference = Accuracy.toCode(value) - base;
    int form = 0;
    for (; form < MAX_EXPONENT && difference % 10 == 0; form++) {
      difference /= 10;
    }
    form =
        Double.compare(value, previous) == 0 ? UNCHANGED : Double.isNaN(value) ? NOT_STATED : form;
    form =
        model
            .selectField(Field.FORM, 2 * valueIndex + toBit(Double.isNaN(previous)))
            .codeSymbol(form, 3);
    if (form > MAX_EXPONENT) {
      return form == UNCHANGED ? previous : Double.NaN;
    }
    long unit = (long) Math.pow(10, form);
    return Accuracy.fromCode(
        base
            + unit
                * model
                    .selectField(Field.DIFFERENCE, toOctave(base / unit) / 2)
                    .codeSigned(difference));
  }
}
