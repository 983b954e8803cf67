package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Grant.Reason;
import org.trackpicture.core.link.PathQuality;
import org.trackpicture.core.link.ScriptedLinks;
import org.trackpicture.core.ownership.ScriptedShard.Member;

class ReconfigurationTest {
  private static final long REACTION_MILLIS = ScriptedLinks.TIMEOUT_MILLIS + 400;

  private final ScriptedShard shard = new ScriptedShard(true);
  private final Member owner = shard.owner;
  private final Member standby = shard.standby;

  /** The standby must be a post outside the first pair. */
  private void assertSecondGrant(Member expectedOwner, Reason expectedReason) {
    Grant grant = shard.getGrant();
    assertThat(List.of(grant.epoch(), grant.owner().postId())).containsExactly(2, expectedOwner.id);
    assertThat(grant.reason()).isEqualTo(expectedReason);
    assertThat(grant.standby().postId()).isNotIn(owner.id, standby.id);
  }

  private void failPathsOf(Member member) {
    for (Member peer : shard.members) {
      if (!peer.equals(member)) {
        member.links.qualitiesByPeer.put(peer.id, PathQuality.FAILING);
        peer.links.qualitiesByPeer.put(member.id, PathQuality.FAILING);
      }
    }
  }

  @Test
  void standbySealsBeforeItTakesOverFromASilentOwner() {
    shard.isolateMember(owner);

    shard.runUntil(standby::hasSealed);
    assertThat(shard.getGrant().epoch()).isEqualTo(1);

    shard.runForMillis(100);
    assertSecondGrant(standby, Reason.TAKEOVER);
  }

  @Test
  void ownerReplacesASilentStandbyWhichDoesNotSeal() {
    shard.isolateMember(standby);
    shard.runForMillis(REACTION_MILLIS);

    assertSecondGrant(owner, Reason.STANDBY_REPLACEMENT);
    assertThat(standby.hasSealed()).isFalse();
  }

  @Test
  void standbyTakesOverFromAnOwnerThatIsHeardButMakesNoProgress() {
    failPathsOf(owner);
    shard.runForMillis(20_000);

    assertSecondGrant(standby, Reason.TAKEOVER);
  }

  @Test
  void standbyWhosePathsAllFailLosesItsRoleAndTakesNone() {
    failPathsOf(standby);
    shard.runForMillis(20_000);

    assertSecondGrant(owner, Reason.STANDBY_REPLACEMENT);
    assertThat(standby.hasSealed()).isFalse();
  }

  @Test
  void ownerThatAloneSeesItsFaultAnnouncesItAndIsRelieved() {
    shard.members.stream()
        .filter(peer -> !peer.equals(owner))
        .forEach(peer -> owner.links.qualitiesByPeer.put(peer.id, PathQuality.FAILING));
    shard.runForMillis(REACTION_MILLIS);

    assertSecondGrant(standby, Reason.TAKEOVER);
  }

  @Test
  void ownerKeepsItsShardWhileEveryPostLacksProcessorTime() {
    for (int count = 0; count < 60; count++) {
      if (count == 4) failPathsOf(owner);
      shard.runSlowStep(300);
    }

    assertThat(shard.getGrant().epoch()).isEqualTo(1);
  }

  @Test
  void failingStandbyStaysWhileNoOtherPostCanServe() {
    shard.others.forEach(other -> other.draining = true);
    shard.runForMillis(100);

    failPathsOf(standby);
    shard.runForMillis(20_000);

    assertThat(shard.getGrant().epoch()).isEqualTo(1);
  }

  @Test
  void drainingOwnerHandsOffInOneEpoch() {
    owner.draining = true;
    shard.runForMillis(REACTION_MILLIS);

    assertThat(shard.getGrant().epoch()).isEqualTo(2);
    assertThat(shard.getGrant().reason()).isEqualTo(Reason.HANDOFF);
    assertThat(owner.ownership.holdsRole()).isFalse();
  }

  @Test
  void shardStopsWhenBothMembersAreLostTogether() {
    shard.isolateMember(owner);
    shard.isolateMember(standby);
    shard.runForMillis(20_000);

    assertThat(shard.getGrant().epoch()).isEqualTo(1);
    assertThat(shard.others).allMatch(other -> other.ownership.isStopped(0));
  }

  @Test
  void proposedStandbyContinuesIfTheOldStandbyIsLostDuringItsTakeover() {
    shard.isolateMember(owner);
    shard.runUntil(standby::hasSealed);
    shard.runStep();

    assertThatOthersContinueWithout(standby);
  }

  @Test
  void proposedStandbyContinuesIfTheOwnerIsLostBeforeItsReplacementIsKnown() {
    shard.isolateMember(standby);
    shard.runUntil(() -> shard.getGrant().epoch() == 2);

    assertThatOthersContinueWithout(owner);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void groupOfThreeRemovesALostMemberWithoutACopyAndThenAddsAnother(int lostIndex) {
    ScriptedShard group = new ScriptedShard(true, 2);
    List<Integer> survivorIds = new ArrayList<>(group.getGrant().getMemberIds());
    group.isolateMember(group.members.get(survivorIds.remove(lostIndex)));

    group.runUntil(() -> group.getGrant().epoch() == 2);
    assertThat(group.getGrant().getMemberIds()).containsExactlyInAnyOrderElementsOf(survivorIds);

    group.runForMillis(5_000);
    assertThat(group.getGrant().epoch()).isEqualTo(3);
    assertThat(group.getGrant().getMemberIds()).hasSize(3).containsAll(survivorIds);
  }

  private void assertThatOthersContinueWithout(Member lastMember) {
    shard.isolateMember(lastMember);
    shard.runForMillis(5_000);

    assertThat(shard.getGrant().epoch()).isEqualTo(3);
    assertThat(shard.others).anyMatch(other -> other.ownership.getSequencingEpoch(0) == 3);
  }
}
