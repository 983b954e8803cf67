package org.trackpicture.lab.analysis;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.agent.ConsoleFilter;
import org.trackpicture.lab.agent.ConsolePicture;
import org.trackpicture.lab.agent.Recorder;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.LinkProfile;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.history.IdentityCodes;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.scenario.ConsoleGroup;

/** Builds a history of five posts by hand, through the same recording classes as an agent. */
final class HistoryFixture {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final int KESTREL = 0;
  static final int OSPREY = 1;
  static final int MERLIN = 2;
  static final int END_MILLIS = 200_000;
  static final int EXPIRY_MILLIS = 500;
  private static final LabSpec LAB = createLab(false);
  private static final ConsoleFilter NORTHERN_FILTER =
      new ConsoleFilter(-180_000, 60_000, 180_000, 90_000, -1);

  /**
   * One version of a track. Its position is a function of {@code observedMillis} and {@code
   * variant}.
   */
  record Update(
      String trackId,
      long version,
      int epoch,
      int ownerIndex,
      int observedMillis,
      int variant,
      String label) {
    Update(
        String trackId, long version, int epoch, int ownerIndex, int observedMillis, int variant) {
      this(trackId, version, epoch, ownerIndex, observedMillis, variant, "");
    }

    Update withLabel(String newLabel) {
      return new Update(trackId, version, epoch, ownerIndex, observedMillis, variant, newLabel);
    }

    Update(long version, int observedMillis) {
      this("track", version, 1, KESTREL, observedMillis, 0);
    }

    Update withOwner(int newEpoch, int newOwnerIndex) {
      return new Update(trackId, version, newEpoch, newOwnerIndex, observedMillis, variant);
    }

    Update withTrack(String newTrackId) {
      return new Update(newTrackId, version, epoch, ownerIndex, observedMillis, variant);
    }

    Update withOtherValue() {
      return new Update(trackId, version, epoch, ownerIndex, observedMillis, variant + 1);
    }

    Observation getObservation() {
      return Precision.STANDARD.roundObservation(
          START_MILLIS + observedMillis,
          54 + variant,
          18 + observedMillis / 1e6,
          300,
          Double.NaN,
          90);
    }
  }

  /** Encodes stream records as a post does. */
  final class Console {
    private final ConsolePicture picture;
    private final Map<String, Long> sentVersions = new HashMap<>();

    private Console(HistoryHeader.ConsoleInfo info, ConsoleFilter filter) {
      picture = new ConsolePicture(info, filter, recorder);
    }

    void showUpdate(Update update, int atMillis) {
      long previousVersion = sentVersions.getOrDefault(update.trackId(), 0L);
      showUpdate(update, previousVersion, update.version() != previousVersion + 1, atMillis);
    }

    void showUpdate(Update update, long previousVersion, boolean compacted, int atMillis) {
      sentVersions.put(update.trackId(), update.version());
      Observation observation = update.getObservation();
      ByteBuf record =
          Unpooled.buffer()
              .writeByte(1)
              .writeIntLE(update.trackId().length())
              .writeDoubleLE((double) (START_MILLIS + update.observedMillis()))
              .writeIntLE(observation.latitude() * 1000)
              .writeIntLE(observation.longitude() * 1000)
              .writeFloatLE(297.18f)
              .writeFloatLE(Float.NaN)
              .writeFloatLE(90)
              .writeDoubleLE((double) update.version())
              .writeDoubleLE((double) previousVersion)
              .writeIntLE(update.epoch())
              .writeShortLE(0)
              .writeByte(1)
              .writeByte(1)
              .writeByte(compacted ? 1 : 0);
      for (String text :
          List.of(update.trackId(), update.label(), LAB.getPostNames().get(update.ownerIndex()))) {
        record.writeByte(text.length()).writeCharSequence(text, StandardCharsets.UTF_8);
      }
      receiveMessage(record, atMillis);
    }

    void showLeave(Update update, int atMillis) {
      sentVersions.remove(update.trackId());
      showRemoval(3, update, atMillis);
    }

    void showDrop(Update update, int atMillis) {
      showRemoval(4, update, atMillis);
    }

    private void showRemoval(int recordType, Update update, int atMillis) {
      receiveMessage(
          Unpooled.buffer()
              .writeByte(recordType)
              .writeIntLE(update.trackId().length())
              .writeDoubleLE((double) update.version()),
          atMillis);
    }

    void showStatus(String fields, int atMillis) {
      receiveJson("{\"type\":\"status\"," + fields + "}", atMillis);
    }

    void showSynced(int atMillis) {
      receiveJson("{\"type\":\"synced\"}", atMillis);
    }

    private void receiveJson(String text, int atMillis) {
      byte[] json = text.getBytes(StandardCharsets.UTF_8);
      receiveMessage(
          Unpooled.buffer().writeByte(5).writeIntLE(json.length).writeBytes(json), atMillis);
    }

    void receiveMessage(ByteBuf message, int atMillis) {
      picture.applyMessage(message, atMillis);
    }

    void reconnectStream() {
      picture.beginStream();
      sentVersions.clear();
    }
  }

  final Console ospreyConsole;
  final Console merlinConsole;

  /** Not measured. Its filter matches updates with a {@code variant} of 6 or more. */
  final Console northernConsole;

  final HistoryWriter writer;
  private final Path directory;
  final Recorder recorder;
  private int resultDelayMillis = 600;
  private int ingressIndex = OSPREY;

  HistoryFixture(Path directory) throws IOException {
    this(directory, 0);
  }

  /** A positive {@code objectCount} marks the load as one whose ids can merge. */
  HistoryFixture(Path directory, int objectCount) throws IOException {
    this(directory, objectCount, false);
  }

  HistoryFixture(Path directory, int objectCount, boolean autoMerge) throws IOException {
    this.directory = directory;
    HistoryHeader.Run run =
        new HistoryHeader.Run(
            "test",
            1,
            1,
            null,
            START_MILLIS,
            0,
            150_000,
            1,
            createLab(autoMerge),
            List.of(""),
            Map.of(),
            objectCount);
    List<HistoryHeader.ConsoleInfo> consoles =
        List.of(
            new HistoryHeader.ConsoleInfo(0, OSPREY, ConsoleGroup.Behavior.NORMAL, "", true, true),
            new HistoryHeader.ConsoleInfo(1, MERLIN, ConsoleGroup.Behavior.NORMAL, "", true, true),
            new HistoryHeader.ConsoleInfo(
                2, MERLIN, ConsoleGroup.Behavior.SLOW, NORTHERN_FILTER.formatQuery(), true, false));
    writer =
        new HistoryWriter(
            directory, new HistoryHeader(HistoryHeader.FORMAT_VERSION, run, 0, 1, consoles));
    recorder = new Recorder(run, writer);
    ospreyConsole = new Console(consoles.get(0), ConsoleFilter.ALL);
    merlinConsole = new Console(consoles.get(1), ConsoleFilter.ALL);
    northernConsole = new Console(consoles.get(2), NORTHERN_FILTER);
    addGrant(-1000, 1, KESTREL, OSPREY, "bootstrap");
  }

  /**
   * Sends the report to Osprey at {@code atMillis}. It is saved after 300 ms and answered after 600
   * ms.
   */
  void setResultDelayMillis(int resultDelayMillis) {
    this.resultDelayMillis = resultDelayMillis;
  }

  void setIngressIndex(int ingressIndex) {
    this.ingressIndex = ingressIndex;
  }

  void submitUpdate(Update update, Outcome outcome, int atMillis) {
    submitUpdate(update, update.getObservation(), Accuracy.NONE, outcome, atMillis);
  }

  /** Sends {@code observation}, whose result names the version of {@code update}. */
  void submitUpdate(
      Update update, Observation observation, Accuracy accuracy, Outcome outcome, int atMillis) {
    addSubmission(update, observation, accuracy, outcome, false, atMillis);
  }

  /** The result is {@code saved}, with {@code position_applied} false. */
  void saveIdentity(Update update, int atMillis) {
    addSubmission(update, update.getObservation(), Accuracy.NONE, Outcome.SAVED, true, atMillis);
  }

  private void addSubmission(
      Update update,
      Observation observation,
      Accuracy accuracy,
      Outcome outcome,
      boolean omitsPosition,
      int atMillis) {
    boolean hasVersion = outcome == Outcome.SAVED || outcome == Outcome.SUPERSEDED;
    recorder.addSubmission(
        update.trackId(),
        new Submission(
            ingressIndex,
            0,
            atMillis,
            atMillis,
            atMillis + resultDelayMillis,
            false,
            false,
            update.observedMillis(),
            observation,
            accuracy,
            IdentityCodes.encodeIdentity(1, 1, update.label()),
            outcome,
            omitsPosition,
            hasVersion ? update.version() : 0,
            hasVersion ? update.epoch() : 0,
            update.ownerIndex(),
            atMillis + 300));
  }

  /**
   * Saves the update at its observation time, and shows it on both measured consoles 700 ms later.
   */
  void saveAndShow(Update update) {
    submitUpdate(update, Outcome.SAVED, update.observedMillis());
    showEverywhere(update, update.observedMillis() + 700);
  }

  void showEverywhere(Update update, int atMillis) {
    ospreyConsole.showUpdate(update, atMillis);
    merlinConsole.showUpdate(update, atMillis);
  }

  void addFault(int atMillis, String fault) {
    writer.addEvent(new Event.FaultApplied(atMillis, atMillis + 10, fault));
  }

  void addGrant(int atMillis, int epoch, int ownerIndex, int standbyIndex, String reason) {
    addGrant(atMillis, epoch, ownerIndex, List.of(standbyIndex), reason);
  }

  void addGrant(
      int atMillis, int epoch, int ownerIndex, List<Integer> standbyIndexes, String reason) {
    writer.addEvent(new Event.GrantSeen(atMillis, 0, epoch, ownerIndex, standbyIndexes, reason));
  }

  Analysis analyzeHistory() throws IOException {
    List<Console> consoles = List.of(ospreyConsole, merlinConsole, northernConsole);
    consoles.forEach(console -> console.picture.publishVersions());
    for (Console console : consoles) {
      console.picture.flushLog();
      writer.addEvent(console.picture.createSummary(END_MILLIS));
    }
    recorder.flushRecords(END_MILLIS);
    writer.addEndMarker(END_MILLIS);
    writer.close();
    return Analysis.analyzeHistory(History.loadHistory(List.of(directory), List.of()), 0);
  }

  private static LabSpec createLab(boolean autoMerge) {
    List<LabPost> posts =
        IntStream.range(0, 5)
            .mapToObj(
                index ->
                    new LabPost(
                        LabPost.getDefaultName(index),
                        new LinkProfile(index == MERLIN ? 256 : 10_000, 25, 0),
                        "domain" + index,
                        List.of(),
                        true,
                        index == OSPREY ? new LinkProfile(256, 25, 0) : null,
                        ""))
            .toList();
    return new LabSpec(posts, false, Precision.STANDARD, EXPIRY_MILLIS, 2, autoMerge, false);
  }
}
