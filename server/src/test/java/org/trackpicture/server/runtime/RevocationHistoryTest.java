package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.fanout.FakePost;

class RevocationHistoryTest {
  private static final SignedRevocation SIGNED = new SignedRevocation("stolen", "genuine");

  private final RevocationHistory history = createHistory();

  @Test
  void onlyAGenuineSignatureIsPassedOnUntilTheRosterHasItsRevocation() {
    history.addRoster(createRoster(1));

    assertThat(history.addSigned(new SignedRevocation("operator", "wrong"))).isFalse();
    assertThat(history.addSigned(SIGNED)).isTrue();
    history.addRequest(new RevocationHistory.Request("viewer", "administrator"));

    assertThat(history.getRevokedCredentials()).containsExactly("stolen", "viewer");
    assertThat(history.getUndecidedSignatures()).isEqualTo(Map.of("stolen", "genuine"));
    history.addRoster(createRoster(2, "stolen"));
    assertThat(history.getUndecidedSignatures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void requestEndsWithTheRevocationOfItsRequester(boolean isSigned) {
    history.addRoster(createRoster(1));
    history.addRequest(new RevocationHistory.Request("operator", "stolen"));
    try (FakePost post = new FakePost()) {
      history.repeatRevocation(post);
      assertThat(post.commands)
          .containsExactly(new AdminCommand.RevokeCredential("operator", "stolen", null));
    }

    if (isSigned) history.addSigned(SIGNED);
    else history.addRoster(createRoster(2, "stolen"));

    assertThat(history.getRevokedCredentials()).containsExactly("stolen");
    assertThat(history.getStored().requested()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"copy", "preallocated"})
  void oneIntactFileRestoresTheRevocations(String damagedName, @TempDir Path directory)
      throws IOException {
    List<Path> copies = List.of(directory.resolve("copy"));
    Path preallocated = directory.resolve("preallocated");
    try (RevocationFiles files = new RevocationFiles(history, copies, preallocated)) {
      history.addSigned(SIGNED);
      history.addRequest(new RevocationHistory.Request("viewer", "administrator"));
      assertThat(files.writeNow().join()).isTrue();
    }
    Files.writeString(directory.resolve(damagedName), "{\"signed\":[{");

    RevocationHistory restored = createHistory();
    new RevocationFiles(restored, copies, preallocated).close();

    assertThat(restored.getStored()).isEqualTo(history.getStored());
    assertThat(restored.getRevokedCredentials()).containsExactly("stolen", "viewer");
  }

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

  private static RevocationHistory createHistory() {
    return new RevocationHistory(SIGNED::equals, credentials -> {});
  }

  private static Roster createRoster(int version, String... revokedCredentials) {
    return new Roster(version, List.of(createPost("key")), List.of(revokedCredentials));
  }

  private static RosterPost createPost(String publicKey) {
    return new RosterPost(
        0, "merlin", "127.0.0.1:7400", publicKey, 256, true, "", List.of(), false);
  }
}
