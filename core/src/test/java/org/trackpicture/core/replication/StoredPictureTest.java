package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.replica.StoredCoverage;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

class StoredPictureTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
  private final FakePost post = cluster.getPost(2);

  private void assertRestartRestores(List<byte[]> records, Map<String, TrackState> expected) {
    cluster.restartPost(post.id, records);
    assertThat(Set.copyOf(post.storedPicture)).isEqualTo(Set.copyOf(expected.values()));
    assertThat(post.storedPicture).hasSize(expected.size());
  }

  private List<byte[]> takeAllRecords() {
    return post.dissemination.getStoredPicture().takeAllRecords();
  }

  @Test
  void crashBeforeAnyCheckpointKeepsWhatWasShownThreeSecondsEarlier() {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      for (int round = 0; round < 2; round++) {
        cluster.saveReports("track", 100 + 10 * restartCount);
        cluster.saveDrop("track" + (restartCount + round));
        cluster.saveReport("track50", round == 0 ? Domain.AIR : Domain.SEA);
        cluster.runUntilConverged(2_000);
        cluster.runFor(3_000);
      }
      assertRestartRestores(post.diskRecords, cluster.getSavedTracks());
    }
  }

  @Test
  void diskThatTookNoWriteDoesNotCoverTheLaterPicture() {
    cluster.saveReports("track", 20);
    cluster.runUntilConverged(2_000);
    cluster.runFor(3_000);
    List<byte[]> recordsAtFailure = List.copyOf(post.diskRecords);
    cluster.saveDrop("track0");
    cluster.runUntilConverged(2_000);

    cluster.restartPost(post.id, recordsAtFailure);

    assertThat(post.dissemination.getStoredPicture().getRestoredCoverage().coversShownPicture())
        .as("the disk covers the shown picture")
        .isFalse();
  }

  @Test
  void cleanStopKeepsExactlyWhatWasShown() {
    cluster.load = () -> cluster.saveReports("track", 20);
    cluster.runFor(3_100);
    post.diskRecords.addAll(takeAllRecords());

    assertRestartRestores(post.diskRecords, post.getLiveTracks());
  }

  @Test
  void laterChangesApplyBothToACheckpointAndToTheLogThatItFailedToReplace() {
    cluster.load = () -> cluster.saveReports("track", 20);
    cluster.runFor(3_100);
    List<byte[]> checkpoint = new ArrayList<>(post.createCheckpoint());
    int replacedCount = post.diskRecords.size();
    cluster.runFor(1_000);
    post.diskRecords.addAll(takeAllRecords());
    checkpoint.addAll(post.diskRecords.subList(replacedCount, post.diskRecords.size()));
    Map<String, TrackState> expected = Map.copyOf(post.getLiveTracks());

    assertRestartRestores(post.diskRecords, expected);
    assertRestartRestores(checkpoint, expected);
  }

  @Test
  void newPositionTakesAtMost20BytesAndIdlePictureNone() {
    cluster.saveReports("track", 1_000);
    cluster.runFor(3_000);
    post.diskRecords.clear();
    cluster.runFor(3_000);
    assertThat(post.diskRecords).isEmpty();

    cluster.saveReports("track", 1_000);
    cluster.runFor(3_000);
    assertThat(post.diskRecords.stream().mapToInt(record -> record.length).sum())
        .isBetween(1_000, 20_000);
  }

  @Test
  void checkpointHoldsTheChangesThatWereLoggedBetweenItsSteps() {
    FakePost standby = cluster.getPost(1);
    cluster.saveReports("track", 150_000);
    StoredPicture stored = standby.dissemination.getStoredPicture();
    assertThat(stored.continueCheckpoint(standby.diskRecords::add)).isNull();
    cluster.saveReports("track", 100);
    assertThat(stored.takeAllRecords()).isNotEmpty();

    cluster.restartPost(standby.id, standby.createCheckpoint());

    assertThat(
            new HashSet<>(standby.storedPicture)
                .equals(new HashSet<>(cluster.getSavedTracks().values())))
        .isTrue();
  }

  @Test
  void trackThatReturnsAfterItsTombstoneWasCollectedHasOneEntry() {
    FakeShard shard = cluster.getShardOf("track");
    cluster.saveReport("track");
    cluster.saveDrop("track");
    cluster.runFor(cluster.getTombstoneRetentionMillis() + 1_000);
    cluster.collectTombstones(shard);
    cluster.runFor(3_000);
    assertThat(post.getCount("picture_tombstones_collected")).isEqualTo(1);
    TrackState returned = cluster.saveReport("track");
    cluster.runFor(3_000);

    cluster.restartPost(post.id, post.diskRecords);

    assertThat(post.dissemination.getTracks(shard.shard)).containsExactly(returned);
  }

  @Test
  void checkpointWithoutSerialNumbersOpensAndTakesChanges() {
    TrackState first = cluster.saveReport("track");
    FakeShard shard = cluster.getShardOf("track");
    ByteWriter record = new ByteWriter().writeByte(2).writeByte(0).writeUnsigned(shard.shard);
    record.writeUnsigned(shard.index).writeUnsigned(0).writeUnsigned(0).writeUnsigned(1);
    first.writeTo(record);
    record.writeUnsigned(shard.index + 1);
    assertRestartRestores(List.of(record.toByteArray()), cluster.getSavedTracks());

    cluster.saveReport("track");
    cluster.runFor(4_000);
    assertRestartRestores(post.diskRecords, cluster.getSavedTracks());
  }

  @Test
  void storedAsOfTimePrecedesTheCrashAndOutlivesARestartWithoutContact() {
    cluster.load = () -> cluster.saveReports("track", 20);
    cluster.runFor(30_000);
    long crashMillis = cluster.getWallMillis();
    long asOfMillis = restartWithoutContact(post.diskRecords).asOfMillis();
    assertThat(asOfMillis).isBetween(crashMillis - 15_000, crashMillis - 2_000);
    cluster.runFor(20_000);
    assertThat(restartWithoutContact(post.createCheckpoint()))
        .isEqualTo(new StoredCoverage(asOfMillis, false));
  }

  @Test
  void crashOfACutOffPostCannotBeToldFromAFailedDisk() {
    cluster.load = () -> cluster.saveReports("track", 20);
    cluster.runFor(3_000);
    cluster.isolatedIds.add(post.id);
    cluster.runFor(3_000);

    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isFalse();
    assertThat(Set.copyOf(post.storedPicture)).hasSize(20);
  }

  @Test
  void cleanStopCoversThePictureOnlyUntilTheNextProcessRuns() {
    cluster.runFor(5_000);
    post.diskRecords.addAll(takeAllRecords());
    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isTrue();
    cluster.runFor(FakeCluster.TICK_MILLIS);
    List<byte[]> crashRecords = List.copyOf(post.diskRecords);
    post.diskRecords.addAll(takeAllRecords());

    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isTrue();
    assertThat(restartWithoutContact(crashRecords).coversShownPicture()).isFalse();
  }

  @Test
  void updateOfAnIdlePictureIsCoveredAfterACleanStopButNotAfterACrash() {
    cluster.runFor(5_000);
    TrackState state = cluster.saveReport("track");
    cluster.runUntil(() -> post.hasShown(state), 2_000);
    cluster.runFor(FakeCluster.TICK_MILLIS);
    List<byte[]> crashRecords = List.copyOf(post.diskRecords);
    post.diskRecords.addAll(takeAllRecords());
    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isTrue();
    assertThat(restartWithoutContact(crashRecords).coversShownPicture()).isFalse();
  }

  @Test
  void revokedCoverageOutlivesARestartWithoutContact() {
    cluster.runFor(5_000);
    post.diskRecords.addAll(takeAllRecords());
    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isTrue();
    post.dissemination.getStoredPicture().revokeRestoredCoverage();
    cluster.runFor(5_000);
    post.diskRecords.addAll(takeAllRecords());

    assertThat(restartWithoutContact(post.diskRecords).coversShownPicture()).isFalse();
  }

  private StoredCoverage restartWithoutContact(List<byte[]> records) {
    cluster.isolatedIds.add(post.id);
    cluster.restartPost(post.id, records);
    return post.dissemination.getStoredPicture().getRestoredCoverage();
  }
}
