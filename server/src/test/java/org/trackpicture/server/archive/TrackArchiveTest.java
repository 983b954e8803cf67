package org.trackpicture.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.Step;

/** The test takes the roles of both the fan-out thread and the writer's timer. */
class TrackArchiveTest {
  private static final ArchiveSettings LARGE_LIMITS = new ArchiveSettings(86_400_000, 1 << 30, 0);
  private static final long START_MILLIS = FakePost.NOW_MILLIS;

  @TempDir Path directory;
  private final Map<String, TrackState> tracksById = new HashMap<>();
  private long nowMillis = START_MILLIS;
  private boolean isRecovering;
  private boolean isPartial;
  private TrackArchive archive;

  @AfterEach
  void closeArchive() {
    archive.close();
  }

  @Test
  void everyVersionAndPictureIsReadBackAcrossSegments() {
    startArchive(LARGE_LIMITS);
    Random random = new Random(1);
    List<ShownState> expectedStates = new ArrayList<>();
    Map<Long, List<TrackState>> picturesByTime = new TreeMap<>();
    // The first two ids have the same hash code.
    List<String> ids =
        Stream.concat(Stream.of("Aa", "BB"), IntStream.range(0, 20).mapToObj(index -> "t" + index))
            .toList();
    for (int cycle = 0; cycle < 1_500; cycle++) {
      nowMillis += 1 + random.nextInt(2_000);
      for (int count = random.nextInt(30); count > 0; count--) {
        String id = ids.get(random.nextInt(ids.size()));
        boolean drops = isLive(id) && random.nextInt(8) == 0;
        expectedStates.add(new ShownState(showVersion(id, 1, drops), nowMillis));
      }
      endCycle();
      if (random.nextInt(4) == 0) {
        archive.runPeriodicWrite();
      }
      if (cycle % 50 == 0) {
        picturesByTime.put(nowMillis, getLiveTracks());
      }
    }

    ArchiveReader reader = archive.createReader(nowMillis);
    assertThat(listFiles()).hasSize(3);
    assertThat(reader.findGaps(new Period(START_MILLIS, nowMillis))).isEmpty();
    picturesByTime.forEach(
        (time, tracks) ->
            assertThat(readPicture(time).orElseThrow())
                .containsExactlyInAnyOrderElementsOf(tracks));
    Period period = new Period(START_MILLIS + 300_000, START_MILLIS + 1_300_000);
    List<ShownState> allStates = readStates(null, period);
    assertThat(allStates.stream().map(ShownState::shownAtMillis)).isSorted();
    for (String id : ids) {
      List<ShownState> expected =
          expectedStates.stream()
              .filter(state -> state.track().id().equals(id))
              .filter(state -> period.containsTime(state.shownAtMillis()))
              .toList();
      assertThat(readStates(id, period)).isNotEmpty().isEqualTo(expected);
      assertThat(allStates.stream().filter(state -> state.track().id().equals(id)))
          .isEqualTo(expected);
    }
  }

  @Test
  void timesOfABusySecondAreRoundedUpByASixteenthAtMost() {
    startArchive(LARGE_LIMITS);
    for (int index = 0; index < 2 * ChunkEncoder.MAX_EXACT_STATE_COUNT; index++) {
      nowMillis = START_MILLIS + 1 + index / 8;
      showVersion("t" + index, 1, false);
    }
    endCycle();

    assertThat(readStates(null, new Period(START_MILLIS, nowMillis)))
        .hasSize(2 * ChunkEncoder.MAX_EXACT_STATE_COUNT)
        .allSatisfy(
            state -> {
              long shownMillis =
                  START_MILLIS + 1 + Long.parseLong(state.track().id().substring(1)) / 8;
              assertThat(state.shownAtMillis()).isBetween(shownMillis, shownMillis + 62);
            });
  }

  @Test
  void fileThatEndsAtAnyByteKeepsItsWholeChunks() throws IOException {
    startArchive(LARGE_LIMITS);
    List<Long> sizes = new ArrayList<>();
    for (int second = 0; second < 3; second++) {
      recordSecond("a");
      sizes.add(archive.getByteCount());
    }
    Path file = listFiles().get(0);
    byte[] content = Files.readAllBytes(file);
    for (int length = 0; length <= content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      SegmentStore store = new SegmentStore(directory, LARGE_LIMITS);
      store.loadSegments();
      List<Step> steps = new ArrayList<>();
      new ArchiveReader(store.getSegments(), FakePost.SETTINGS.precision())
          .readVersions("a", new Period(0, nowMillis), (step, time, isAfterGap) -> steps.add(step));
      long limit = length;
      assertThat(steps).hasSize((int) sizes.stream().filter(size -> size <= limit).count());
    }
  }

  @Test
  void restartAndCompactionAreMarked() {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    nowMillis += 5_000;
    showVersion("a", 3, false);
    // The first archive is abandoned without a last write, as in a kill.
    startArchive(LARGE_LIMITS);
    nowMillis += 1_000;
    showVersion("a", 2, false);
    recordSecond("a");

    assertThat(describeVersions("a")).containsExactly("1", "4 compacted gap", "6 compacted", "7");
    assertThat(findGaps()).containsExactly(new Period(START_MILLIS + 1_001, START_MILLIS + 5_999));
    assertThat(readPicture(START_MILLIS + 3_000)).isEmpty();
  }

  @Test
  void withheldShardIsAGapAndEndsNoTrack() {
    startArchive(LARGE_LIMITS);
    List.of("a", "kept", "ended").forEach(this::recordSecond);
    archive.close();
    tracksById.keySet().retainAll(List.of("a"));
    nowMillis += 1_000;
    isPartial = true;
    startArchive(LARGE_LIMITS);
    recordSecond("a");

    assertThat(describeVersions("a")).containsExactly("1", "2");
    assertThat(describeVersions("kept")).containsExactly("1");
    assertThat(readPicture(nowMillis)).isEmpty();

    isPartial = false;
    recordSecond("kept");
    recordSecond("a");
    archive.close();
    startArchive(LARGE_LIMITS);

    assertThat(describeVersions("a")).containsExactly("1", "2", "3");
    assertThat(describeVersions("kept")).containsExactly("1");
    assertThat(describeVersions("ended")).containsExactly("1", "1 dropped gap");
    assertThat(findGaps()).containsExactly(new Period(START_MILLIS + 3_001, START_MILLIS + 5_999));
  }

  @Test
  void stalledWriterCostsAGapAndNoMemory() {
    startArchive(LARGE_LIMITS);
    for (int count = 0; count <= RecordingQueue.MIN_CAPACITY_STEP_COUNT; count++) {
      showVersion("b", 1, false);
    }
    assertThat(archive.isRecording()).isFalse();
    recordSecond("a");
    recordSecond("a");
    recordSecond("a");

    assertThat(describeVersions("a")).containsExactly("2 compacted gap", "3");
    assertThat(findGaps()).containsExactly(new Period(START_MILLIS + 1, START_MILLIS + 1_999));
  }

  @Test
  void largePictureIsRecordedWithoutAGapAtMoreStepsPerWriteThanASmallOneQueues() {
    startArchive(LARGE_LIMITS);
    for (int index = 0; index < 1.2 * RecordingQueue.MIN_CAPACITY_STEP_COUNT; index++) {
      showVersion("t" + index % (RecordingQueue.MIN_CAPACITY_STEP_COUNT / 2), 1, false);
    }
    recordSecond("a");

    assertThat(findGaps()).isEmpty();
    assertThat(describeVersions("t0")).containsExactly("1", "2", "3");
  }

  @Test
  void recordingResumesAfterAFailedWrite() throws IOException {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    Path file = listFiles().get(0);
    Path movedFile = Files.move(file, directory.resolve("moved"));
    recordSecond("a");
    assertThat(archive.isRecording()).isFalse();
    Files.move(movedFile, file);
    IntStream.range(0, 12).forEach(second -> recordSecond("a"));

    assertThat(describeVersions("a")).containsExactly("1", "13 compacted gap", "14");
  }

  @Test
  void damageCostsOnlyTheRestOfItsSegment() throws IOException {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    int damagedIndex = (int) archive.getByteCount() + ChunkHeader.BYTES + 10;
    IntStream.range(0, 600).forEach(second -> recordSecond("a"));
    byte[] content = Files.readAllBytes(listFiles().get(0));
    content[damagedIndex] ^= 1;
    Files.write(listFiles().get(0), content);

    assertThat(describeVersions("a")).containsExactly("1", "600 compacted gap", "601");
    assertThat(findGaps())
        .containsExactly(new Period(START_MILLIS + 1_001, START_MILLIS + 599_999));
    assertThat(readPicture(START_MILLIS + 5_000)).isEmpty();
  }

  @Test
  void oldestSegmentsYieldToRetentionAndBudget() {
    startArchive(new ArchiveSettings(2 * RecordingQueue.SEGMENT_MILLIS, 1 << 30, 0));
    IntStream.range(0, 2_700).forEach(second -> recordSecond("a"));
    assertThat(findGaps()).containsExactly(new Period(START_MILLIS, START_MILLIS + 1_199_999));

    long maxBytes = archive.getByteCount() / 2;
    startArchive(new ArchiveSettings(86_400_000, maxBytes, 0));
    for (int second = 0; second < 1_500; second++) {
      recordSecond("a");
      assertThat(archive.getByteCount()).isLessThanOrEqualTo(maxBytes);
    }
    assertThat(listFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isEqualTo(archive.getByteCount());
    assertThat(readPicture(nowMillis)).contains(getLiveTracks());
  }

  @Test
  void archiveGivesItsSpaceToTheLog() {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    startArchive(new ArchiveSettings(86_400_000, 1 << 30, Long.MAX_VALUE / 2));
    recordSecond("a");

    assertThat(archive.isRecording()).isFalse();
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void recoveryAndStepsOfClusterTimeAreGapsAndDeleteNothing() {
    isRecovering = true;
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    isRecovering = false;
    IntStream.range(0, 2).forEach(second -> recordSecond("a"));
    nowMillis += 1_000_000_000;
    IntStream.range(0, 3).forEach(second -> recordSecond("a"));
    nowMillis -= 1_000_000_000;
    IntStream.range(0, 3).forEach(second -> recordSecond("a"));

    assertThat(describeVersions("a"))
        .containsExactly("2 compacted gap", "3", "8 compacted gap", "9");
  }

  @Test
  void readFailsIfAFileIsDeletedAfterItsGapsWereListed() throws IOException {
    startArchive(LARGE_LIMITS);
    IntStream.range(0, 700).forEach(second -> recordSecond("a"));
    Period period = new Period(START_MILLIS, nowMillis);
    ArchiveReader reader = archive.createReader(nowMillis).excludeDamage(null, period);
    assertThat(reader.findGaps(period)).isEmpty();

    Files.delete(listFiles().get(1));

    assertThatThrownBy(() -> reader.readVersions(null, period, (step, time, isAfterGap) -> {}))
        .isInstanceOf(ArchiveReader.IncompleteReadException.class);
  }

  @Test
  void trackThatEndsInAGapEndsAfterIt() {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    recordSecond("unchanged");
    nowMillis += 5_000;
    showVersion("a", 1, true);
    startArchive(LARGE_LIMITS);
    recordSecond("b");

    assertThat(describeVersions("a")).containsExactly("1", "1 dropped gap");
    assertThat(describeVersions("unchanged")).containsExactly("1");
  }

  @Test
  void revivalFollowsItsDropAlsoInALaterSegment() {
    startArchive(LARGE_LIMITS);
    recordSecond("a");
    showVersion("a", 1, true);
    recordSecond("a");
    showVersion("a", 1, true);
    IntStream.range(0, 700).forEach(second -> recordSecond("b"));
    recordSecond("a");

    assertThat(describeVersions("a")).containsExactly("1", "2 dropped", "3", "4 dropped", "5");
  }

  @Test
  void pictureNeedsAFractionOfTheMemoryOfAnExport() {
    startArchive(LARGE_LIMITS);
    IntStream.range(0, 40_000).forEach(index -> showVersion("t" + index, 1, false));
    recordSecond("a");
    List<Long> byteCounts = new ArrayList<>();
    ArchiveReader reader = archive.createReader(nowMillis).withMemoryCheck(byteCounts::add);

    assertThat(reader.readPicture(nowMillis, track -> {})).isTrue();
    assertThat(Collections.max(byteCounts)).isLessThan(5_000_000);
    reader.readVersions(null, new Period(0, nowMillis), (step, time, isAfterGap) -> {});
    assertThat(Collections.max(byteCounts)).isGreaterThan(40_000_000);
  }

  @Test
  void fileIsSyncedEveryFiveSeconds() throws IOException {
    Path recordingFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      startArchive(LARGE_LIMITS);
      IntStream.range(0, 20).forEach(second -> recordSecond("a"));
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .filteredOn(
            event -> String.valueOf(event.getString("path")).startsWith(directory.toString()))
        .hasSizeBetween(4, 6);
  }

  private Optional<List<TrackState>> readPicture(long atMillis) {
    List<TrackState> tracks = new ArrayList<>();
    return archive.createReader(nowMillis).readPicture(atMillis, tracks::add)
        ? Optional.of(tracks)
        : Optional.empty();
  }

  private void startArchive(ArchiveSettings settings) {
    archive = new TrackArchive(directory, settings, FakePost.SETTINGS.precision());
    archive.runPeriodicWrite();
    endCycle();
  }

  private void recordSecond(String trackId) {
    nowMillis += 1_000;
    showVersion(trackId, 1, false);
    endCycle();
    archive.runPeriodicWrite();
  }

  private TrackState showVersion(String trackId, int versionIncrement, boolean drops) {
    TrackState previous = tracksById.get(trackId);
    long previousVersion = previous == null ? 0 : previous.version();
    long version = previousVersion + versionIncrement;
    TrackState track = FakePost.createTrack(trackId, version, (int) version, drops);
    tracksById.put(trackId, track);
    archive
        .getRecorder()
        .onSteps(List.of(new Step(0, track, previousVersion, previous)), nowMillis);
    return track;
  }

  private void endCycle() {
    archive.getRecorder().onCycleEnd(nowMillis, isRecovering, isPartial, this::getLiveTracks);
  }

  private boolean isLive(String trackId) {
    return tracksById.containsKey(trackId) && !tracksById.get(trackId).dropped();
  }

  private List<TrackState> getLiveTracks() {
    return tracksById.values().stream().filter(track -> !track.dropped()).toList();
  }

  private List<Period> findGaps() {
    Period period = new Period(START_MILLIS, nowMillis);
    return archive.createReader(nowMillis).excludeDamage("a", period).findGaps(period);
  }

  private List<ShownState> readStates(String trackId, Period period) {
    List<ShownState> states = new ArrayList<>();
    archive
        .createReader(nowMillis)
        .readVersions(
            trackId,
            period,
            (step, time, isAfterGap) -> states.add(new ShownState(step.track(), time)));
    return states;
  }

  private List<String> describeVersions(String trackId) {
    List<String> descriptions = new ArrayList<>();
    archive
        .createReader(nowMillis)
        .excludeDamage(trackId, new Period(0, nowMillis))
        .readVersions(
            trackId,
            new Period(0, nowMillis),
            (step, time, isAfterGap) ->
                descriptions.add(
                    step.track().version()
                        + (step.track().dropped() ? " dropped" : "")
                        + (step.isCompacted() ? " compacted" : "")
                        + (isAfterGap ? " gap" : "")));
    return descriptions;
  }

  private List<Path> listFiles() {
    List<Path> files = new ArrayList<>();
    Arrays.stream(directory.toFile().listFiles()).forEach(file -> files.add(file.toPath()));
    Collections.sort(files);
    return files;
  }
}
