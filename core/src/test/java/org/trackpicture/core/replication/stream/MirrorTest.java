package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakeLinks;
import org.trackpicture.core.replication.FakePost;

class MirrorTest {
  private static final int TRACK_COUNT = 8_000;

  private final FakeCluster cluster = FakeCluster.startWithCounts(6, 1);
  private final FakePost radio = cluster.getPost(6);
  private final Random random = new Random(1);
  private final FakePost relay;
  private final FakePost backup;
  private final FakePost secondBackup;

  MirrorTest() {
    cluster.separatePairFromRelays(radio);
    relay = cluster.getPost(radio.dissemination.getRelayId());
    backup = cluster.getPost(radio.dissemination.getRelaySelector().getBackupIds().get(0));
    secondBackup = cluster.getPost(radio.dissemination.getRelaySelector().getBackupIds().get(1));
    cluster.saveReports("track", TRACK_COUNT);
    cluster.runUntilConverged(10_000);
    cluster.load =
        () -> {
          String trackId = "track" + random.nextInt(TRACK_COUNT);
          cluster.saveReport(trackId);
          if (random.nextInt(5) == 0) {
            cluster.saveDrop(trackId);
          }
        };
    cluster.runFor(1_000);
  }

  private void assertResumedWithoutSeeding(int expectedCount) {
    cluster.runFor(1_000);
    cluster.stopLoadAndConverge(1_000);
    assertThat(radio.getCount("picture_streams_resumed")).isEqualTo(expectedCount);
    assertThat(radio.getCount("picture_source_changes")).isEqualTo(FakeCluster.SHARD_COUNT);
    assertThat(radio.dissemination.getStatus().lagMillis()).isLessThan(2_000);
  }

  @Test
  void backupContinuesTheStreamOfARestartedRelay() {
    cluster.restartPost(relay.id, List.of());

    assertResumedWithoutSeeding(1);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(backup.id);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 80, 100, 150, 200, 400, 1_000})
  void secondBackupContinuesWhenTheFirstIsLostAfterTheRelay(int intervalMillis) {
    relay.isRunning = false;
    cluster.runFor(intervalMillis);
    backup.isRunning = false;
    cluster.runFor(2_000);

    cluster.stopLoadAndConverge(1_000);
    assertThat(radio.getCount("picture_source_changes")).isEqualTo(FakeCluster.SHARD_COUNT);
    assertThat(secondBackup.getCount("picture_mirrors_started")).isEqualTo(1);
  }

  @Test
  void secondBackupRemovesTheRecordsThatOnlyItHasReceived() {
    cluster.cutPaths.addAll(Set.of(Set.of(relay.id, backup.id), Set.of(relay.id, radio.id)));
    cluster.runFor(2_000);
    relay.isRunning = false;
    backup.isRunning = false;

    assertResumedWithoutSeeding(2);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(secondBackup.id);
    assertThat(secondBackup.getCount("picture_mirrors_started")).isEqualTo(1);
  }

  @Test
  void newBackupGetsTheCodecStateFromTheOtherBackup() {
    backup.isRunning = false;
    cluster.runFor(1_000);
    cluster.runFor(10_000);
    List<Integer> backupIds = radio.dissemination.getRelaySelector().getBackupIds();
    FakePost next = cluster.getPost(backupIds.get(1 - backupIds.indexOf(secondBackup.id)));
    assertThat(secondBackup.getCount("picture_mirrors_donated")).isEqualTo(1);

    relay.isRunning = false;
    secondBackup.isRunning = false;

    assertResumedWithoutSeeding(1);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(next.id);
  }

  @Test
  void newRelayLeavesTheCodecStateToTheSurvivingBackup() {
    relay.isRunning = false;
    cluster.runFor(10_000);

    assertThat(secondBackup.getCount("picture_mirrors_donated")).isEqualTo(1);
    assertThat(backup.getCount("picture_mirrors_donated")).isZero();
  }

  @Test
  void newRelayWaitsThreeSecondsForTheSurvivingBackup() {
    relay.isRunning = false;
    // The surviving backup keeps its place in the ranking, behind every other candidate.
    secondBackup.linkDelayMillis = 300;
    cluster.cutPaths.add(Set.of(backup.id, secondBackup.id));
    cluster.runUntil(() -> radio.dissemination.getRelayId() == backup.id, 2_000);
    cluster.runFor(2_900);
    cluster.cutPaths.clear();
    cluster.runFor(5_000);

    assertThat(secondBackup.getCount("picture_mirrors_donated")).isEqualTo(1);
    assertThat(backup.getCount("picture_mirrors_donated")).isZero();
  }

  @Test
  void backupSendsTheRecordsThatTheRadioLacks() {
    cluster.cutPaths.add(Set.of(relay.id, radio.id));

    assertResumedWithoutSeeding(1);
  }

  @Test
  void radioSendsTheRecordsThatTheBackupLacks() {
    cluster.cutPaths.add(Set.of(relay.id, backup.id));
    cluster.runFor(2_000);
    relay.isRunning = false;

    assertResumedWithoutSeeding(1);
  }

  @Test
  void replacedRelayDeliversNoOldRecordsAfterItsOutage() {
    cluster.isolatedIds.add(relay.id);
    cluster.runFor(2_000);
    radio.senderIds.clear();
    cluster.isolatedIds.clear();

    assertResumedWithoutSeeding(1);
    assertThat(radio.senderIds).doesNotContain(relay.id);
  }

  @Test
  void recordsOfAFencedRelayAreIgnored() {
    cluster.stalledIds.add(relay.id);
    cluster.runFor(1_000);
    cluster.stalledIds.clear();

    assertResumedWithoutSeeding(1);
  }

  @Test
  void relayThatReturnsWhileItsBackupStartsKeepsTheStreamAndMirrorsItAgain() {
    cluster.stalledIds.add(relay.id);
    cluster.runFor(FakeLinks.DELAY_MILLIS * 3 / 2);
    cluster.stalledIds.clear();
    cluster.runFor(3_000);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(relay.id);
    assertThat(backup.getCount("picture_mirrors_started")).isEqualTo(2);

    relay.isRunning = false;

    assertResumedWithoutSeeding(1);
  }

  @Test
  void streamIsContinuedAfterALongOutageInWhichADropWasCollected() {
    cluster.stopLoadAndConverge(2_000);
    cluster.isolatedIds.add(radio.id);
    relay.isRunning = false;
    cluster.saveDrop(cluster.getSavedTracks().keySet().iterator().next());
    cluster.runFor(cluster.getTombstoneRetentionMillis() + 1_000);
    cluster.shards.forEach(cluster::collectTombstones);
    cluster.runFor(3_000);
    cluster.isolatedIds.clear();

    assertResumedWithoutSeeding(1);
  }

  @Test
  void streamSurvivesSeveralPlannedChanges() {
    for (int count = 0; count < 3; count++) {
      cluster.getPost(radio.dissemination.getRelayId()).isDraining = true;
      cluster.runFor(6_000);
    }

    assertResumedWithoutSeeding(3);
  }

  /** Returns the near backup, at the time at which the radio is about to change to it. */
  private FakePost preparePlannedChangeFromDistantRelay() {
    secondBackup.linkDelayMillis = 300;
    relay.isRunning = false;
    backup.isRunning = false;
    cluster.runUntil(() -> secondBackup.getCount("picture_mirrors_donated") == 1, 20_000);
    FakePost next = cluster.getPost(radio.getRelayAndBackupIds().get(1));
    cluster.runUntil(() -> radio.dissemination.getRelaySelector().isLeavingRelay(), 10_000);
    cluster.posts.forEach(post -> post.links.isBackgroundBlocked = true);
    return next;
  }

  /** The intervals cover the relay's answer, the resumption, and the successor's invitation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 350, 550, 5_000})
  void formerRelayContinuesWhenItsSuccessorIsLost(int intervalMillis) {
    FakePost next = preparePlannedChangeFromDistantRelay();
    cluster.runFor(intervalMillis);
    next.isRunning = false;
    cluster.runFor(3_000);

    cluster.stopLoadAndConverge(1_000);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(secondBackup.id);
    assertThat(radio.getCount("picture_source_changes")).isEqualTo(FakeCluster.SHARD_COUNT);
  }

  @Test
  void distantPostReplacesANearSecondBackup() {
    cluster.getPost(0).linkDelayMillis = 300;
    cluster.runFor(10_000);
    relay.isRunning = false;
    backup.isRunning = false;
    secondBackup.isRunning = false;

    assertResumedWithoutSeeding(1);
  }

  @Test
  void replacedBackupCancelsItsTransfer() {
    secondBackup.links.isBackgroundBlocked = true;
    backup.isRunning = false;
    cluster.runFor(8_000);
    List<Integer> backupIds = radio.dissemination.getRelaySelector().getBackupIds();
    FakePost next = cluster.getPost(backupIds.get(1 - backupIds.indexOf(secondBackup.id)));
    assertThat(next.getCount("picture_mirrors_started")).isEqualTo(1);
    next.isDraining = true;
    cluster.runFor(10_000);

    next.senderIds.clear();
    secondBackup.links.isBackgroundBlocked = false;
    cluster.runFor(3_000);

    assertThat(next.senderIds).doesNotContain(secondBackup.id);
  }

  @Test
  void waitingResumptionDoesNotReplaceAStreamThatWasOpenedSince() {
    cluster.cutPaths.add(Set.of(relay.id, radio.id));
    cluster.runFor(50);
    // The radio forgets its request as a fast post, and then opens a new stream at the backup.
    radio.linkKbps = FakeCluster.SATELLITE_KBPS;
    cluster.runFor(50);
    cluster.posts.forEach(post -> post.isDraining = post != backup && post != radio);
    radio.linkKbps = FakeCluster.RADIO_KBPS;
    cluster.runFor(500);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(backup.id);

    relay.isRunning = false;
    cluster.runFor(5_000);

    cluster.stopLoadAndConverge(2_000);
    assertThat(radio.getCount("picture_streams_resumed")).isZero();
  }
}
