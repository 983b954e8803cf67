package org.trackpicture.lab.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.CodeLengths;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Passes frames through streams of the codec, verifies each decoded state, and sums the costs. */
final class CodecMeter {
  /**
   * The timed encoder keeps no statistics, so a second one encodes the same frames to count bits.
   */
  private record Stream(TrackEncoder encoder, TrackEncoder countingEncoder, TrackDecoder decoder) {}

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Precision precision;
  private final boolean minimizesBits;
  private final CodeLengths codeLengths = new CodeLengths();
  private final Map<Integer, Stream> streams = new HashMap<>();
  private final NoiseEntropy noiseEntropy = new NoiseEntropy();
  private long updateCount;
  private long stateCount;
  private long newTrackCount;
  private long byteCount;
  private long encodeNanos;
  private long decodeNanos;

  CodecMeter(Precision precision, boolean minimizesBits) {
    this.minimizesBits = minimizesBits;
    this.precision = precision;
  }

  TrackEncoder getEncoder(int streamIndex) {
    return getStream(streamIndex).encoder();
  }

  /** Sends one frame, which stands for {@code frameUpdateCount} updates. */
  void sendFrame(int streamIndex, List<TrackState> states, long frameUpdateCount) {
    sendFrame(streamIndex, states, frameUpdateCount, encoder -> encoder.encodeFrame(states));
  }

  /** Sends one frame that holds the changes of its slots up to {@code clockMillis}. */
  void sendClockedFrame(List<TrackState> states, long frameUpdateCount, long clockMillis) {
    sendFrame(0, states, frameUpdateCount, encoder -> encoder.encodeFrame(states, clockMillis, 0));
  }

  private void sendFrame(
      int streamIndex,
      List<TrackState> states,
      long frameUpdateCount,
      Function<TrackEncoder, byte[]> encoding) {
    Stream stream = getStream(streamIndex);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    byte[] frame = encoding.apply(stream.encoder());
    long encodedNanos = THREADS.getCurrentThreadCpuTime();
    List<TrackState> decodedStates = stream.decoder().decodeFrame(frame);
    decodeNanos += THREADS.getCurrentThreadCpuTime() - encodedNanos;
    encodeNanos += encodedNanos - startNanos;
    if (!groupById(decodedStates).equals(groupById(states))) {
      throw new IllegalStateException(
          "a frame of " + states.size() + " states decoded to other states");
    }
    states.stream()
        .filter(state -> stream.countingEncoder().getSlot(state.id()) >= 0)
        .forEach(state -> noiseEntropy.addState(state, precision));
    newTrackCount +=
        states.stream()
            .map(TrackState::id)
            .filter(id -> stream.countingEncoder().getSlot(id) < 0)
            .distinct()
            .count();
    if (!Arrays.equals(encoding.apply(stream.countingEncoder()), frame)) {
      throw new IllegalStateException("two encoders gave different frames for the same states");
    }
    updateCount += frameUpdateCount;
    stateCount += states.size();
    byteCount += frame.length;
  }

  /** Returns the costs since the previous call. */
  CodecMeasurement takeMeasurement() {
    Map<CodeLengths.Part, Double> bitCounts =
        Arrays.stream(CodeLengths.Part.values())
            .collect(Collectors.toMap(part -> part, codeLengths::getBitCount));
    CodecMeasurement measurement =
        new CodecMeasurement(
            updateCount,
            stateCount,
            newTrackCount,
            byteCount,
            bitCounts,
            noiseEntropy.takeBitCounts(),
            encodeNanos,
            decodeNanos);
    codeLengths.clearLengths();
    updateCount = stateCount = newTrackCount = byteCount = encodeNanos = decodeNanos = 0;
    return measurement;
  }

  private Stream getStream(int streamIndex) {
    return streams.computeIfAbsent(
        streamIndex,
        index ->
            new Stream(
                createEncoder(null), createEncoder(codeLengths), new TrackDecoder(precision)));
  }

  private TrackEncoder createEncoder(@Nullable CodeLengths statistics) {
    TrackEncoder encoder = new TrackEncoder(precision, null, statistics);
    encoder.setMinimizesBits(minimizesBits);
    return encoder;
  }

  private static Map<String, List<TrackState>> groupById(List<TrackState> states) {
    return states.stream().collect(Collectors.groupingBy(TrackState::id));
  }
}
