package org.trackpicture.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.cluster.ScriptedPost;

class SoleVoterStartTest {
  private static final Grant GRANT =
      new Grant(
          0, 1, new Incarnation(1, 1), List.of(new Incarnation(2, 1)), 0, Grant.Reason.BOOTSTRAP);

  private final ScriptedPost voter = new ScriptedPost(0);
  private final List<ScriptedPost> members =
      IntStream.range(1, ScriptedPost.POST_COUNT).mapToObj(ScriptedPost::new).toList();
  private final Consensus voterConsensus = createConsensus(voter);

  @Test
  void soleVoterWithEmptyDiskBecomesActiveOnlyWithTheDecisionsOfEveryMember() {
    for (ScriptedPost member : members) {
      Consensus memberConsensus = createConsensus(member);
      memberConsensus.adoptRoster(member.localPost.getRoster(), /* isFounder= */ true);
      if (member.localPost.getPostId() == members.size()) {
        memberConsensus.learnGrant(GRANT);
      }
    }
    for (int count = 0; count < members.size(); count++) {
      runVoter(members.subList(0, count));
      assertThat(voter.localPost.isActive()).isFalse();
    }

    runVoter(members);

    assertThat(voter.localPost.isActive()).isTrue();
    assertThat(voter.grants.getGrant(0)).isEqualTo(GRANT);
  }

  private static Consensus createConsensus(ScriptedPost post) {
    List<RosterPost> posts =
        IntStream.range(0, ScriptedPost.POST_COUNT)
            .mapToObj(
                id ->
                    new RosterPost(
                        id, "p" + id, "", "", 10_000, id == 0, "p" + id, List.of(), false))
            .toList();
    post.localPost.setRoster(
        new Roster(1, posts, List.of())
            .withHistory(History.createBootstrapped(new UUID(1, 2), 1, List.of(0, 1))));
    return post.createConsensus(
        decision -> {
          if (decision.register() != Decree.ROSTER_REGISTER) {
            post.grants.putGrant(decision.toGrant(), 0);
          }
        },
        decree -> {});
  }

  private void runVoter(List<ScriptedPost> reachableMembers) {
    for (int step = 0; step < 200; step++) {
      voter.clock.advanceMillis(100);
      voterConsensus.runDueTasks();
      voter.syncDisk();
      for (ScriptedPost member : reachableMembers) {
        member.syncDisk();
        deliverMessages(voter, member);
        deliverMessages(member, voter);
      }
    }
  }

  private static void deliverMessages(ScriptedPost sender, ScriptedPost receiver) {
    sender.messenger.flushMessages();
    sender.links.sentMessages.stream()
        .filter(sent -> sent.peerId() == receiver.localPost.getPostId())
        .forEach(
            sent ->
                receiver.messenger.dispatchMessages(sender.localPost.getPostId(), sent.bytes()));
    sender.links.sentMessages.removeIf(sent -> sent.peerId() == receiver.localPost.getPostId());
  }
}
