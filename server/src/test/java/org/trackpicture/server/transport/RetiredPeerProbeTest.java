package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.transport.TransportCluster.Member;

/** Post 0 has forced a roster that fences post 1. */
class RetiredPeerProbeTest {
  private final TransportCluster cluster = new TransportCluster(3);
  private final Member survivor = cluster.members.get(0);
  private final Member fenced = cluster.members.get(1);
  private final RosterPost fencedPost = cluster.posts.get(1).toRetired();
  private final Roster rosterWithoutSurvivor =
      cluster.getRosterWith(cluster.posts.get(0).toRetired());

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void mutualRetirementRaisesTheAlarmAndStopsNeitherPost() {
    forceRoster(fencedPost);
    fenced.transport.setRoster(rosterWithoutSurvivor);

    cluster.runFor(1_000);

    assertThat(survivor.directory.getExcludingPostNames()).containsExactly("post1");
    assertThat(fenced.directory.getExcludingPostNames()).isEmpty();
    assertThat(survivor.transport.isRetiredByPeer()).isFalse();
    assertThat(fenced.transport.isRetiredByPeer()).isFalse();
    assertThat(survivor.received).isEmpty();
    assertThat(fenced.received).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoReachesThePostThatForcedTheRoster(boolean isRetired) {
    SignedRevocation undo =
        new SignedRevocation(SignedRevocation.formatHistoryName(new UUID(1, 2)), "signature");
    List<SignedRevocation> received = new ArrayList<>();
    fenced.transport.setUndoEndpoints(() -> List.of(undo), other -> {});
    survivor.transport.setUndoEndpoints(List::of, received::add);
    forceRoster(fencedPost);
    if (isRetired) {
      fenced.transport.setRoster(rosterWithoutSurvivor);
    } else {
      cluster.stepAction = () -> fenced.sendText(0, "heartbeat");
    }

    cluster.runFor(2_000);

    assertThat(received).containsOnly(undo);
  }

  @Test
  void alarmOutlastsARestartOfThePeerAndEndsWithItsAnswers() throws IOException {
    forceRoster(fencedPost);
    fenced.transport.setRoster(rosterWithoutSurvivor);
    cluster.runFor(1_000);
    fenced.restartTransport(fenced.transport.getLocalAddress());
    fenced.transport.setRoster(rosterWithoutSurvivor);
    cluster.stepAction =
        () -> assertThat(survivor.directory.getExcludingPostNames()).containsExactly("post1");
    cluster.runFor(120_000);

    cluster.stepAction = () -> {};
    fenced.relocateTransport();
    cluster.runFor(120_000);

    assertThat(survivor.directory.getExcludingPostNames()).isEmpty();
  }

  @Test
  void fencedPostThatHasRetiredNobodyRaisesNoAlarmAtTheSurvivor() {
    forceRoster(fencedPost);
    cluster.stepAction = () -> fenced.sendText(0, "heartbeat");

    cluster.runFor(60_000);

    assertThat(survivor.directory.getExcludingPostNames()).isEmpty();
    assertThat(fenced.directory.getExcludingPostNames()).containsExactly("post0");
    assertThat(survivor.received).isEmpty();
  }

  @Test
  void unforcedRosterSendsNoProbe() {
    survivor.transport.setRoster(cluster.getRosterWith(fencedPost));

    assertThatNoProbeArrives();
  }

  @Test
  void postThatHasLeftItsRosterAddressSendsNoProbe() {
    // The address is only in the roster of post 0, which sends nothing to itself.
    RosterPost movedPost = cluster.createPost(0, "192.0.2.1:7400", false);
    survivor.transport.setRoster(cluster.getRosterWith(movedPost));
    forceRoster(fencedPost, movedPost);

    assertThatNoProbeArrives();
  }

  @Test
  void addressThatWasSetAfterTheRetirementIsNotDisclosed() {
    survivor.transport.setRoster(cluster.getRosterWith(fencedPost));
    forceRoster(fencedPost, cluster.createPost(0, "127.0.0.2:7400", false));

    assertThatNoProbeArrives();
  }

  @Test
  void addressThatAMemberHasTakenOverGetsNoProbe() {
    forceRoster(cluster.createPost(1, cluster.posts.get(2).address(), true));

    cluster.runFor(60_000);

    assertThat(cluster.members.get(2).getCount("dropped_unauthentic")).isZero();
  }

  @Test
  void retiredPostWithoutAnAddressGetsNoProbe() {
    forceRoster(cluster.createPost(1, "", true));

    assertThatNoProbeArrives();
    cluster.deliverText(0, 2, "after");
  }

  private void assertThatNoProbeArrives() {
    cluster.runFor(60_000);
    assertThat(fenced.getCount("handshakes")).isZero();
  }

  private void forceRoster(RosterPost... changedPosts) {
    List<RosterPost> posts = new ArrayList<>(cluster.posts);
    for (RosterPost post : changedPosts) {
      posts.set(post.id(), post);
    }
    survivor.transport.setRoster(new Roster(Eras.getFirstInstance(1), posts, List.of()));
  }
}
