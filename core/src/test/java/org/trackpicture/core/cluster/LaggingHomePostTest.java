package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.ScriptedLinks;
import org.trackpicture.core.track.ShardMap;

/** Post 1 has taken over the home shard of post 0, and every post announces its lag. */
class LaggingHomePostTest {
  private static final ShardMap SHARD_MAP = new ShardMap(List.of("p0"), 1, 1);
  private static final int SHARD = SHARD_MAP.getShard("p0/track");

  @Test
  void homeShardReturnsToACurrentPost() {
    assertThat(computePlannedOwnerId(0, 0)).isZero();
  }

  @Test
  void homeShardDoesNotReturnToTheOnlyPostThatIsBehind() {
    assertThat(computePlannedOwnerId(32_768, 0)).isEqualTo(1);
  }

  @Test
  void homeShardDoesNotReturnToAPostThatIsFarBehindOtherLatePosts() {
    assertThat(computePlannedOwnerId(32_768, 4_096)).as("planned owner").isEqualTo(1);
  }

  @Test
  void homeShardReturnsToAPostThatIsAboutAsLateAsTheOthers() {
    assertThat(computePlannedOwnerId(8_192, 4_096)).isZero();
  }

  private static int computePlannedOwnerId(long homeLagMillis, long otherLagMillis) {
    List<ScriptedPost> posts =
        IntStream.range(0, ScriptedPost.POST_COUNT)
            .mapToObj(postId -> new ScriptedPost(postId, 1, SHARD_MAP))
            .toList();
    Grant grant =
        new Grant(
            SHARD,
            2,
            posts.get(1).localPost.getIncarnation(),
            List.of(posts.get(2).localPost.getIncarnation()),
            0,
            Grant.Reason.TAKEOVER);
    posts.forEach(post -> post.grants.putGrant(grant, 0));
    for (int step = 0; step < 600; step++) {
      for (ScriptedPost post : posts) {
        int postId = post.localPost.getPostId();
        announceLag(post, postId == 0 ? homeLagMillis : otherLagMillis);
        for (ScriptedLinks.Sent sent : post.links.sentMessages) {
          posts.get(sent.peerId()).messenger.dispatchMessages(postId, sent.bytes());
        }
        post.links.sentMessages.clear();
      }
    }
    return posts.get(1).membership.getPlanner().getPlan().ownerIds().get(SHARD);
  }

  private static void announceLag(ScriptedPost post, long lagMillis) {
    post.clock.advanceMillis(100);
    post.membership.refreshMembers(
        new Announcement(
            post.localPost.getIncarnation().number(),
            true,
            true,
            false,
            false,
            false,
            10_000,
            -1,
            lagMillis,
            1_000,
            post.membership.getOwnMeasurements(false),
            ClusterVersions.NEWEST,
            0,
            0));
    post.messenger.flushMessages();
  }
}
