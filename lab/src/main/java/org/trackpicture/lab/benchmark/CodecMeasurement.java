package org.trackpicture.lab.benchmark;

import java.util.Locale;
import java.util.Map;
import org.trackpicture.core.codec.CodeLengths;

/**
 * The cost of the frames of one measurement.
 *
 * @param updateCount updates that the frames stand for, with those that compaction merged away
 * @param stateCount states in the frames, with the first states of new tracks
 * @param noiseBitCounts see {@link NoiseEntropy}; empty if no track states its accuracy
 */
record CodecMeasurement(
    long updateCount,
    long stateCount,
    long newTrackCount,
    long byteCount,
    Map<CodeLengths.Part, Double> bitCounts,
    Map<CodeLengths.Part, Double> noiseBitCounts,
    long encodeNanos,
    long decodeNanos) {
  static final String HEADER =
      String.format(
          Locale.ROOT,
          "%-26s %8s %6s %6s %6s %6s %6s %6s %6s %6s %6s %6s %7s %7s %7s %6s %6s",
          "stream",
          "updates",
          "header",
          "change",
          "except",
          "versn",
          "time",
          "pos",
          "alt",
          "speed",
          "course",
          "sum",
          "new_trk",
          "payload",
          "compact",
          "enc_ns",
          "dec_ns");

  /**
   * Returns the bits per update, without the first states of tracks and the frames' final bytes.
   */
  double getBitsPerUpdate() {
    return divideByUpdates(
        bitCounts.values().stream().mapToDouble(Double::doubleValue).sum() - getNewTrackBitCount());
  }

  /** Returns all bits of the frames per update. */
  double getPayloadBitsPerUpdate() {
    return 8.0 * byteCount / Math.max(1, updateCount);
  }

  double getCompactedFraction() {
    return 1 - (double) stateCount / Math.max(1, updateCount);
  }

  String formatRow(String name) {
    String row =
        formatParts(name, bitCounts)
            + String.format(
                Locale.ROOT,
                " %6.2f %7.1f %7.2f %7.3f %6d %6d",
                getBitsPerUpdate(),
                getNewTrackBitCount() / Math.max(1, newTrackCount),
                getPayloadBitsPerUpdate(),
                getCompactedFraction(),
                encodeNanos / Math.max(1, stateCount),
                decodeNanos / Math.max(1, stateCount));
    double noiseBitCount = noiseBitCounts.values().stream().mapToDouble(Double::doubleValue).sum();
    return noiseBitCounts.isEmpty()
        ? row
        : String.format(
            Locale.ROOT,
            "%s%n%s %6.2f",
            row,
            formatParts("  entropy of its noise", noiseBitCounts),
            divideByUpdates(noiseBitCount));
  }

  private String formatParts(String name, Map<CodeLengths.Part, Double> bitCountsByPart) {
    StringBuilder row =
        new StringBuilder(String.format(Locale.ROOT, "%-26s %8d", name, updateCount));
    for (CodeLengths.Part part : CodeLengths.Part.values()) {
      if (!part.isOfNewTrack()) {
        row.append(
            String.format(
                Locale.ROOT, " %6.2f", divideByUpdates(bitCountsByPart.getOrDefault(part, 0.0))));
      }
    }
    return row.toString();
  }

  private double getNewTrackBitCount() {
    return bitCounts.keySet().stream()
        .filter(CodeLengths.Part::isOfNewTrack)
        .mapToDouble(this::getBitCount)
        .sum();
  }

  private double getBitCount(CodeLengths.Part part) {
    return bitCounts.getOrDefault(part, 0.0);
  }

  private double divideByUpdates(double bitCount) {
    return updateCount == newTrackCount ? 0 : bitCount / (updateCount - newTrackCount);
  }
}
