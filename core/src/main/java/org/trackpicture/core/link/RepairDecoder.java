package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Network;

/** Restores missing segments from repairs by incremental Gauss-Jordan elimination. */
final class RepairDecoder {
  private static final int HISTORY_SIZE = 64;
  private static final int MAX_EQUATION_COUNT = 32;

  /** A linear combination of missing segments. No other equation contains its lowest sequence. */
  private static final class Equation {
    final TreeMap<Long, Integer> coefficients = new TreeMap<>();
    final byte[] symbol = new byte[Network.MAX_DATAGRAM_BYTES + Repair.LENGTH_BYTES];

    void addMultiple(Equation other, int factor) {
      other.coefficients.forEach(
          (sequence, coefficient) ->
              coefficients.merge(
                  sequence,
                  GaloisField.multiplyElements(coefficient, factor),
                  (left, right) -> left.equals(right) ? null : left ^ right));
      GaloisField.addMultiple(symbol, 0, other.symbol, factor);
    }

    /** Removes the lowest sequence of {@code other}, whose coefficient there is 1. */
    void eliminateUnknown(Equation other) {
      Integer factor = coefficients.get(other.coefficients.firstKey());
      if (factor != null) {
        addMultiple(other, factor);
      }
    }
  }

  private final @Nullable Segment[] history = new Segment[HISTORY_SIZE];
  private final List<Equation> equations = new ArrayList<>();

  /** Records a segment that arrived for the first time or was restored. */
  void addSegment(Segment segment) {
    history[(int) (segment.sequence() % HISTORY_SIZE)] = segment;
    if (equations.isEmpty()) {
      return;
    }
    List<Equation> affected =
        equations.stream()
            .filter(equation -> equation.coefficients.containsKey(segment.sequence()))
            .toList();
    equations.removeAll(affected);
    for (Equation equation : affected) {
      Repair.addSegment(
          equation.symbol,
          segment,
          Objects.requireNonNull(equation.coefficients.remove(segment.sequence())));
      insertEquation(equation);
    }
  }

  void addRepair(Repair repair, LongPredicate isReceived) {
    long endSequence = repair.firstSequence() + repair.segmentCount();
    long firstMissing = repair.firstSequence();
    while (firstMissing < endSequence && isReceived.test(firstMissing)) {
      firstMissing++;
    }
    if (firstMissing == endSequence) {
      return;
    }
    Equation equation = new Equation();
    System.arraycopy(repair.symbol(), 0, equation.symbol, 0, repair.symbol().length);
    for (long sequence = repair.firstSequence(); sequence < endSequence; sequence++) {
      Segment known = history[(int) (sequence % HISTORY_SIZE)];
      if (known != null && known.sequence() == sequence) {
        Repair.addSegment(equation.symbol, known, repair.getCoefficient(sequence));
      } else if (isReceived.test(sequence)) {
        return;
      } else {
        equation.coefficients.put(sequence, repair.getCoefficient(sequence));
      }
    }
    if (equations.size() == MAX_EQUATION_COUNT) {
      equations.remove(0);
    }
    insertEquation(equation);
  }

  /** Removes and returns a segment that the equations determine, or returns null. */
  @Nullable Segment pollRestored() {
    for (int index = 0; index < equations.size(); index++) {
      if (equations.get(index).coefficients.size() == 1) {
        Equation solved = equations.remove(index);
        return Repair.extractSegment(solved.coefficients.firstKey(), solved.symbol);
      }
    }
    return null;
  }

  private void insertEquation(Equation equation) {
    equations.forEach(equation::eliminateUnknown);
    if (equation.coefficients.isEmpty()) {
      return;
    }
    Equation normalized = new Equation();
    normalized.addMultiple(
        equation, GaloisField.invertElement(equation.coefficients.firstEntry().getValue()));
    equations.forEach(other -> other.eliminateUnknown(normalized));
    equations.add(normalized);
  }
}
