package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** Post 2 holds updates that a forced recovery from an older replica loses. */
class GenerationTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 0);
  private final FakePost ahead = cluster.getPost(2);
  private final FakeShard shard = cluster.getShardOf("track");

  private void recoverWithout(Runnable lostUpdates) {
    cluster.runUntilConverged(1_000);
    cluster.isolatedIds.addAll(Set.of(3, 4));
    cluster.runFor(1_000);
    lostUpdates.run();
    cluster.runUntilConverged(1_000);
    cluster.getPost(0).isRunning = false;
    cluster.getPost(1).isRunning = false;
    cluster.isolatedIds.clear();
    shard.startGeneration(cluster.getPost(3).dissemination.getTracks(shard.shard));
    cluster.assignPair(shard.shard, 3, 4);
    cluster.runFor(1_000);
  }

  @Test
  void laterObservationStaysShownUntilTheOwnerHasIt() {
    cluster.saveReport("track");
    recoverWithout(() -> cluster.saveReport("track"));
    TrackState retained = ahead.shownById.get("track");
    assertThat(Generations.getGeneration(retained.version())).isZero();
    assertThat(ahead.resubmittedRequests).containsExactly(new Request.Restoration(retained));

    cluster.saveUpdate("track", retained.observation(), retained.attributes(), false);

    cluster.runUntilConverged(1_000);
    cluster.runFor(20_000);
    assertThat(ahead.resubmittedRequests).hasSize(1);
  }

  @Test
  void answeredRestorationStopsHidingTheOwnersState() {
    cluster.saveReport("track");
    recoverWithout(() -> cluster.saveDrop("track"));
    assertThat(ahead.getLiveTracks()).isEmpty();

    Request.Restoration retained = (Request.Restoration) ahead.resubmittedRequests.get(0);
    ahead
        .dissemination
        .getRestorationTracker()
        .recordAnswer(retained, cluster.getMonotonicMillis());
    cluster.runFor(20_000);

    assertThat(ahead.getLiveTracks()).containsKey("track");
    assertThat(ahead.resubmittedRequests).hasSize(1);
  }

  @Test
  void retainedStateSurvivesARestart() {
    cluster.saveReport("track");
    recoverWithout(() -> cluster.saveReport("track"));
    TrackState retained = ahead.shownById.get("track");

    cluster.restartPost(ahead.id, ahead.createCheckpoint());

    cluster.runUntil(() -> ahead.shownById.containsKey("track"), 2_000);
    assertThat(ahead.shownById.get("track")).isEqualTo(retained);
  }

  @Test
  void missingTrackIsResubmittedAndDroppedOnceTooOld() {
    recoverWithout(() -> cluster.saveReport("track"));
    assertThat(ahead.getLiveTracks()).containsKey("track");
    assertThat(ahead.resubmittedRequests).isNotEmpty();

    cluster.runUntilConverged(FakeCluster.EXPIRY_MILLIS + 10_000);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void statePastItsRetentionDoesNotHideAnOlderObservation(boolean isDropped, boolean restarts) {
    TrackState older = cluster.saveReport("track");
    cluster.runFor(1_000);
    cluster.saveReport("track");
    if (isDropped) {
      cluster.saveDrop("track");
    }
    cluster.runUntilConverged(1_000);
    cluster.isolatedIds.add(ahead.id);
    cluster.runFor(cluster.getTombstoneRetentionMillis() + 10_000);
    shard.startGeneration(List.of());
    cluster.assignPair(shard.shard, 3, 4);
    cluster.runFor(1_000);
    // A track that has ended can return with any observation. A live one still must not move back.
    cluster.posts.forEach(
        post -> post.onShown = () -> post.shownById.values().removeIf(TrackState::dropped));
    TrackState entered =
        cluster.saveUpdate(
            "track",
            older.observation(),
            older.attributes().withQuality(new Quality(Accuracy.NONE, 86_400, false)),
            false);

    if (restarts) {
      cluster.restartPost(ahead.id, ahead.createCheckpoint());
    }
    cluster.isolatedIds.clear();
    cluster.runFor(10_000);

    assertThat(ahead.getLiveTracks()).containsEntry("track", entered);
  }

  @Test
  void unverifiedClockWithholdsOnlyTheShardOfAStoredTrackThatMayHaveExpired() {
    cluster.saveReport("track");
    cluster.runUntilConverged(1_000);
    List<byte[]> recordsBeforeExpiry = ahead.createCheckpoint();
    ahead.isRunning = false;
    cluster.runFor(FakeCluster.EXPIRY_MILLIS + 10_000);
    shard.startGeneration(List.of());
    cluster.assignPair(shard.shard, 3, 4);

    ahead.isClockVerified = false;
    cluster.restartPost(ahead.id, recordsBeforeExpiry);
    cluster.runFor(15_000);

    assertThat(ahead.getLiveTracks()).isEmpty();
    PictureStatus status = ahead.dissemination.getStatus();
    assertThat(ahead.dissemination.isCaughtUp()).isTrue();
    assertThat(status.shards())
        .filteredOn(PictureStatus.Shard::withheld)
        .containsExactly(status.shards().get(shard.shard));

    ahead.isClockVerified = true;
    cluster.runFor(1_000);

    assertThat(ahead.getLiveTracks()).isEmpty();
    assertThat(ahead.dissemination.getStatus().shards()).noneMatch(PictureStatus.Shard::withheld);
  }

  /** Format 1 stores no time of an amendment, so a join of two versions keeps the greater value. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertedAncestorIsNotRestored(boolean isConverted) {
    if (isConverted) {
      cluster.roster = cluster.roster.withHistory(History.createConverted(new UUID(0, 1), 0));
    }
    Observation observation = cluster.saveReport("track").observation();
    TrackState earlier =
        cluster.saveUpdate("track", observation, createAmended(Affiliation.HOSTILE), false);
    cluster.runUntilConverged(1_000);
    shard.startGeneration(
        List.of(
            earlier
                .withObservation(earlier.version() + 1, observation)
                .withAttributes(createAmended(Affiliation.FRIEND))));
    cluster.assignPair(shard.shard, 3, 4);
    Grant grant = shard.grant;
    shard.grant =
        new Grant(
            grant.shard(),
            grant.epoch(),
            grant.owner(),
            grant.standbys(),
            1,
            Grant.Reason.DISK_RECOVERY,
            1,
            ClusterVersions.FIRST,
            false,
            null);

    cluster.runFor(10_000);

    assertThat(ahead.resubmittedRequests.isEmpty()).isEqualTo(isConverted);
  }

  private static Attributes createAmended(Affiliation affiliation) {
    return new Attributes(Domain.LAND, Affiliation.UNKNOWN, "", affiliation, null);
  }

  @Test
  void lostDropIsResubmitted() {
    cluster.saveReport("track");
    recoverWithout(() -> cluster.saveDrop("track"));

    assertThat(ahead.getLiveTracks()).isEmpty();
    assertThat(ahead.resubmittedRequests)
        .singleElement()
        .matches(request -> ((Request.Restoration) request).state().dropped());
    cluster.saveReport("track");
    cluster.runUntilConverged(1_000);
  }
}
