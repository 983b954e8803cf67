package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.server.fanout.FakePost;

class RevocationHistoryTest {
  private final RevocationHistory history = new RevocationHistory();

  @Test
  void missingRevocationsAreRepeatedUntilARosterHasThem() {
    RosterPost member = createPost("key");
    try (FakePost post = new FakePost()) {
      for (Roster roster :
          List.of(
              new Roster(3, List.of(member.toRetired()), List.of("operator")),
              new Roster(4, List.of(member), List.of()),
              new Roster(5, List.of(member), List.of("operator")),
              new Roster(6, List.of(member.toRetired()), List.of("operator")))) {
        history.addRoster(roster);
        history.repeatRevocation(post);
        assertThat(history.getRevokedCredentials()).containsExactly("operator");
      }
      assertThat(post.commands)
          .containsExactly(
              new AdminCommand.RevokeCredential("operator"), new AdminCommand.RetirePost("merlin"));
    }
  }

  @Test
  void otherPostWithTheNameOfARetiredOneStays() {
    history.addRoster(new Roster(2, List.of(createPost("key").toRetired()), List.of()));
    history.addRoster(new Roster(3, List.of(createPost("other-key")), List.of()));
    try (FakePost post = new FakePost()) {
      history.repeatRevocation(post);
      assertThat(post.commands).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"key, 1", "other-key, 0"})
  void revocationOfAConflictingRosterIsRepeatedOnlyForTheSamePosts(
      String publicKey, int commandCount) {
    history.addRoster(new Roster(2, List.of(createPost("key")), List.of("abandoned")));

    history.addConflictingRoster(new Roster(2, List.of(createPost(publicKey)), List.of("stolen")));

    assertThat(history.getRevokedCredentials()).containsExactly("abandoned", "stolen");
    try (FakePost post = new FakePost()) {
      history.repeatRevocation(post);
      assertThat(post.commands)
          .hasSize(commandCount)
          .allMatch(new AdminCommand.RevokeCredential("stolen")::equals);
    }
  }

  private static RosterPost createPost(String publicKey) {
    return new RosterPost(
        0, "merlin", "127.0.0.1:7400", publicKey, 256, true, "", List.of(), false);
  }
}
