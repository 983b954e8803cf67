package org.trackpicture.server.feed;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.feed.RepeatDetector.Cadence;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;
import org.trackpicture.server.report.TransponderIds;

/** Decodes AIS positions, names (types 5, 19, 21 and 24) and distress signals. */
final class AisDecoder extends FeedDecoder {
  private static final int NAME_LENGTH = 20;

  private static final int AID_NAME_EXTENSION_BIT = 272;
  private static final Description VESSEL = new Description(Domain.SEA, null, null, null);

  // The safety messages of beacons, after IEC 61097-14 and ITU-R M.1371, and of distress buttons.
  private static final Pattern BEACON_ACTIVE = Pattern.compile("(SART|MOB|EPIRB) ACTIVE.*");

  /** A relay, an acknowledgement and the end of radio silence start with the word too. */
  private static final Pattern MAYDAY =
      Pattern.compile(
          "(?!.*(MAYDAY\\W*(RELAY|RECEIVED)\\b|\\b(RECEIVED|RRR)\\W+MAYDAY|SEELONCE FEENEE"
              + "|(?<!\\bNOT A |\\bNO |\\bNOT )\\bTEST(ING)?\\b))\\W*MAYDAY.*");

  /** In a longer text, OFF starts a location. */
  private static final Pattern DISTRESS_END =
      Pattern.compile(
          "(SART|MOB|EPIRB) (OFF\\W*|TEST\\b.*)|(SART|MOB|EPIRB|MAYDAY) CANCEL.*|CANCEL MAYDAY.*");

  /**
   * A coarse position this soon after a precise one is not reported. The owner would discard it,
   * but retries and replays keep only the newest report of a track, and would lose the precise one.
   */
  private static final long PRECISE_POSITION_MILLIS = 60_000;

  record StoredState(
      List<SensedTracks.StoredTrack> tracks, List<DistressSignals.StoredSignal> signals) {}

  private final AisReassembler reassembler = new AisReassembler();

  private final NmeaClocks clocks = new NmeaClocks();
  private final SensedTracks tracks = new SensedTracks();
  private final DistressSignals signals = new DistressSignals();
  private final RepeatDetector repeats = new RepeatDetector();
  private final TimeParser timeParser;

  AisDecoder(TimeParser timeParser) {
    this.timeParser = timeParser;
  }

  @Override
  public long getCachedLabelMillis(String trackId) {
    return tracks.getTrack(trackId).labelMillis;
  }

  @Override
  public Record copyState(long minTimeMillis) {
    return new StoredState(tracks.copyTracks(minTimeMillis), signals.copySignals(minTimeMillis));
  }

  @Override
  public void restoreState(byte[] bytes) {
    StoredState state = RecordCodec.decode(bytes, StoredState.class);
    state.tracks().forEach(tracks::restoreTrack);
    state.signals().forEach(signals::restoreSignal);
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
        decodeWholeMessage(
            message, clocks.takeClock(source, receivedAtMillis), receivedAtMillis, sink);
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
    AisPosition position = AisPosition.fromPayload(payload);
    String name =
        position != null
            ? sink.getOptionalValues().readValue(() -> readName(payload))
            : readName(payload);
    String safetyText = readSafetyText(payload);
    if (position == null && name == null && safetyText == null) {
      sink.onEvent("ignored");
      return;
    }
    OptionalLong loggedMillis =
        NmeaLogTimes.findMillis(message.annotations(), timeParser, receivedAtMillis);
    OptionalLong statedMillis = resolveTime(loggedMillis, clock, receivedAtMillis);
    MessageTime time =
        new MessageTime(
            statedMillis.orElse(receivedAtMillis),
            loggedMillis.isEmpty() && clock != null ? clock.maxLagMillis() : 0,
            statedMillis.isPresent(),
            loggedMillis.isPresent());
    if (name != null) {
      tracks.reportName(payload.readTrackId(), name, statedMillis, receivedAtMillis, sink);
    }
    if (safetyText != null) {
      decodeSafetyText(payload.readTrackId(), safetyText, time, sink);
    }
    if (position != null && hasUsablePosition(payload.readTrackId(), position, sink)) {
      decodePosition(payload, position, time, sink);
    } else if (position != null && name == null) {
      sink.onEvent("without_position");
    }
    if (position != null && position.readStatus() >= 0) {
      decodeStatus(payload, position, time, sink);
    }
  }

  /** The last position of a sender in distress is the only clue to where it is. */
  private boolean hasUsablePosition(String trackId, AisPosition position, FeedSink sink) {
    return position.hasCoordinates()
        && (position.hasFix()
            || position.readStatus() == Distress.AIS_BEACON_STATUS
            || signals.getSignal(trackId, sink) != null);
  }

  /** {@code millis} is that of receipt unless it {@code isStated}, in the line or by a clock. */
  private record MessageTime(long millis, long clockLagMillis, boolean isStated, boolean isLogged) {
    long getLatestMillis(AisPosition position) {
      return position.hasSecond() ? millis + clockLagMillis : millis;
    }
  }

  private void decodePosition(
      AisPayload payload, AisPosition position, MessageTime time, FeedSink sink) {
    SensedTrack track = tracks.getTrack(payload.readTrackId());
    SensorReport report =
        position.toReport(track.label, time.getLatestMillis(position), !time.isStated());
    Cadence cadence = position.hasSecond() ? Cadence.WHOLE_MINUTES : Cadence.SLOW;
    if (!time.isLogged()
        && !repeats.acceptMessage(track, report, payload.getContent(), cadence, time.millis())) {
      sink.onEvent("repeated");
    } else if (position.isCoarse()
        && Math.abs(time.millis() - track.preciseAtMillis) < PRECISE_POSITION_MILLIS) {
      sink.onEvent("ignored");
    } else {
      track.preciseAtMillis = position.isCoarse() ? track.preciseAtMillis : time.millis();
      track.isNamePending = false;
      sink.onReport(report, time.isStated());
    }
  }

  /** A vessel that has sent MAYDAY keeps its ordinary status. */
  private void decodeStatus(
      AisPayload payload, AisPosition position, MessageTime time, FeedSink sink) {
    boolean isActive = position.readStatus() == Distress.AIS_BEACON_STATUS;
    if (isActive || signals.getSignal(payload.readTrackId(), sink) == Distress.AIS_BEACON) {
      signals.reportSignal(
          payload.readTrackId(),
          isActive ? selectBeaconSignal(payload.readTrackId(), time, sink) : null,
          VESSEL,
          position.correctTime(time.getLatestMillis(position)),
          time.isStated(),
          sink);
    }
  }

  private void decodeSafetyText(String trackId, String text, MessageTime time, FeedSink sink) {
    sink.onEvent("without_position");
    if (DISTRESS_END.matcher(text).matches()) {
      signals.reportSignal(trackId, null, VESSEL, time.millis(), time.isStated(), sink);
    } else if (BEACON_ACTIVE.matcher(text).matches()) {
      signals.reportSignal(
          trackId,
          selectBeaconSignal(trackId, time, sink),
          VESSEL,
          time.millis(),
          time.isStated(),
          sink);
    } else if (MAYDAY.matcher(text).matches() && !TransponderIds.isCoastStation(trackId)) {
      signals.reportSignal(
          trackId, Distress.AIS_MAYDAY, VESSEL, time.millis(), time.isStated(), sink);
    }
  }

  /** A beacon's signal continues a MAYDAY, which the next ordinary status would otherwise end. */
  private Distress selectBeaconSignal(String trackId, MessageTime time, FeedSink sink) {
    return signals.getLiveSignal(trackId, time.millis(), sink) == Distress.AIS_MAYDAY
        ? Distress.AIS_MAYDAY
        : Distress.AIS_BEACON;
  }

  private static @Nullable String readSafetyText(AisPayload payload) {
    return switch (payload.readType()) {
      case 12 -> payload.readRemainingText(72).strip();
      case 14 -> payload.readRemainingText(40).strip();
      default -> null;
    };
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
      case 21 ->
          (payload.readPaddedText(43, NAME_LENGTH)
                  + payload.readRemainingText(AID_NAME_EXTENSION_BIT))
              .strip();
      // Only part A holds the name.
      case 24 -> payload.readUnsigned(38, 2) == 0 ? payload.readText(40, NAME_LENGTH) : "";
      default -> null;
    };
  }
}
