package org.trackpicture.server.feed;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.feed.RepeatDetector.Cadence;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Decodes AIS positions (types 1 to 3, 9, 18, 19 and 27) and names (types 5, 19 and 24). */
final class AisDecoder extends FeedDecoder {
  private static final int NAME_LENGTH = 20;

  /**
   * A coarse position this soon after a precise one is not reported. The owner would discard it,
   * but retries and replays keep only the newest report of a track, and would lose the precise one.
   */
  private static final long PRECISE_POSITION_MILLIS = 60_000;

  private final AisReassembler reassembler = new AisReassembler();

  private final NmeaClocks clocks = new NmeaClocks();
  private final SensedTracks tracks = new SensedTracks();
  private final RepeatDetector repeats = new RepeatDetector();
  private final TimeParser timeParser;

  AisDecoder(TimeParser timeParser) {
    this.timeParser = timeParser;
  }

  @Override
  long getCachedLabelMillis(String trackId) {
    return tracks.getTrack(trackId).labelMillis;
  }

  @Override
  void decodeOrThrow(String line, String source, long receivedAtMillis, FeedSink sink) {
    List<NmeaSentence> sentences = NmeaSentence.parseLine(line);
    if (sentences.isEmpty()) {
      clocks.readLine(line, source, receivedAtMillis);
      sink.onEvent("ignored");
    }
    for (NmeaSentence sentence : sentences) {
      NmeaSentence message = reassembler.addSentence(sentence, source, receivedAtMillis, sink);
      if (message != null) {
        decodeWholeMessage(message, clocks.takeClock(source), receivedAtMillis, sink);
      }
    }
  }

  @Override
  public void finishInput(FeedSink sink) {
    reassembler.discardAll(sink);
  }

  private void decodeWholeMessage(
      NmeaSentence message,
      NmeaClocks.@Nullable Clock clock,
      long receivedAtMillis,
      FeedSink sink) {
    AisPayload payload = new AisPayload(message.payload(), message.fillBitCount());
    String name =
        payload.readType() == 19
            ? sink.getOptionalValues().readValue(() -> readName(payload))
            : readName(payload);
    if (name != null) {
      tracks.reportName(
          payload.readTrackId(),
          name,
          resolveTime(
              NmeaLogTimes.findMillis(message.annotations(), timeParser, receivedAtMillis),
              clock,
              receivedAtMillis),
          receivedAtMillis,
          sink);
    }
    AisPosition position = AisPosition.fromPayload(payload);
    if (position == null || !position.isAvailable()) {
      if (name == null) {
        sink.onEvent(position == null ? "ignored" : "without_position");
      }
      return;
    }
    OptionalLong loggedMillis =
        NmeaLogTimes.findMillis(message.annotations(), timeParser, receivedAtMillis);
    OptionalLong statedMillis = resolveTime(loggedMillis, clock, receivedAtMillis);
    long timeMillis = statedMillis.orElse(receivedAtMillis);
    SensedTrack track = tracks.getTrack(payload.readTrackId());
    long clockLagMillis =
        loggedMillis.isEmpty() && clock != null && position.hasSecond() ? clock.maxLagMillis() : 0;

    SensorReport report =
        position.toReport(track.label, timeMillis + clockLagMillis, statedMillis.isEmpty());
    Cadence cadence = position.hasSecond() ? Cadence.WHOLE_MINUTES : Cadence.SLOW;
    if (loggedMillis.isEmpty()
        && !repeats.acceptMessage(track, report, payload.getContent(), cadence, timeMillis)) {
      sink.onEvent("repeated");
    } else if (position.isCoarse()
        && Math.abs(timeMillis - track.preciseAtMillis) < PRECISE_POSITION_MILLIS) {
      sink.onEvent("ignored");
    } else {
      track.preciseAtMillis = position.isCoarse() ? track.preciseAtMillis : timeMillis;
      sink.onReport(report, statedMillis.isPresent());
    }
  }

  private OptionalLong resolveTime(
      OptionalLong loggedMillis, NmeaClocks.@Nullable Clock clock, long receivedAtMillis) {
    return loggedMillis.isEmpty() && clock != null
        ? clock.findMillis(receivedAtMillis, timeParser)
        : loggedMillis;
  }

  private static @Nullable String readName(AisPayload payload) {
    return switch (payload.readType()) {
      case 5 -> payload.readText(112, NAME_LENGTH);
      case 19 -> payload.readText(143, NAME_LENGTH);
      // Only part A holds the name.
      case 24 -> payload.readUnsigned(38, 2) == 0 ? payload.readText(40, NAME_LENGTH) : "";
      default -> null;
    };
  }
}
