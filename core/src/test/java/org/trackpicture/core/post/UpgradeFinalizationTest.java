package org.trackpicture.core.post;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

class UpgradeFinalizationTest {
  private static final int OLD = ClusterVersions.NEWEST;
  private static final int NEW = OLD + 1;
  private static final int UNHEARD = 0;
  private static final Roster ROSTER =
      new Roster(
          4,
          IntStream.range(0, 3)
              .mapToObj(
                  id -> new RosterPost(id, "p" + id, "", "", 10_000, true, "", List.of(), false))
              .toList(),
          List.of("revoked"));

  private static Roster finalizeUpgrade(List<String> excludedPostNames, int... newestVersions) {
    return new UpgradeFinalization(
            0, postId -> newestVersions[postId], postId -> newestVersions[postId] != UNHEARD)
        .createNextRoster(ROSTER, excludedPostNames);
  }

  @Test
  void upgradedMembersGetTheNextVersion() {
    assertThat(finalizeUpgrade(List.of(), NEW, NEW, NEW))
        .isEqualTo(new Roster(5, ROSTER.posts(), List.of("revoked"), ROSTER.history(), NEW));
  }

  @Test
  void nothingChangesWithoutANewerBuild() {
    assertThat(finalizeUpgrade(List.of(), OLD, OLD, UNHEARD)).isSameAs(ROSTER);
  }

  @Test
  void oldAndUnheardMembersAreNamedInTheRefusal() {
    assertThatThrownBy(() -> finalizeUpgrade(List.of(), NEW, OLD, UNHEARD))
        .hasMessageContaining("is known of p1, p2;");
  }

  @Test
  void excludedMemberDoesNotPreventTheNextVersion() {
    assertThat(finalizeUpgrade(List.of("p2"), NEW, NEW, UNHEARD).clusterVersion()).isEqualTo(NEW);
  }

  @Test
  void postCannotExcludeItself() {
    assertThatThrownBy(() -> finalizeUpgrade(List.of("p0"), OLD, NEW, NEW))
        .hasMessageContaining("is known of p0;");
  }

  @Test
  void exclusionsMustLeaveAQuorum() {
    assertThatThrownBy(() -> finalizeUpgrade(List.of("p1", "p2"), NEW, OLD, OLD))
        .hasMessageContaining("needs a quorum of 2 upgraded voters, but only 1");
  }

  @Test
  void unknownExcludedNameIsRefused() {
    assertThatThrownBy(() -> finalizeUpgrade(List.of("p9"), NEW, NEW, NEW))
        .hasMessage("post p9 is not in the roster");
  }
}
