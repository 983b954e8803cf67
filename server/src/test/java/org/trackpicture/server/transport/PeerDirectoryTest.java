package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.HostPort;

class PeerDirectoryTest {
  private static final PeerProfile PROFILE =
      PeerProfile.createLocal("1.0", HostPort.parse("0.0.0.0:8443"), true);

  private final Roster roster =
      createRoster("192.0.2.1:7400", "192.0.2.2:7400", "post2.example:7400", "192.0.2.4:7400");
  private final PeerDirectory directory = createDirectory(roster, Map.of());

  @Test
  void urlFollowsAMoveUnlessItHasAHostNameOrItsOwnInterface() {
    directory.recordProfile(1, PROFILE);
    directory.recordProfile(2, PROFILE);
    directory.recordProfile(
        3, PeerProfile.createLocal("1.0", HostPort.parse("203.0.113.4:80"), false));
    assertThat(directory.getUrlsByPostName()).containsEntry("post1", "https://192.0.2.2:8443");
    for (int postId = 0; postId < 4; postId++) {
      directory.recordAddress(postId, new HostPort("2001:db8::" + (postId + 1), 7400));
    }
    assertThat(directory.getUrlsByPostName())
        .isEqualTo(
            Map.of(
                "post0", "https://[2001:db8::1]:8443",
                "post1", "https://[2001:db8::2]:8443",
                "post2", "https://post2.example:8443",
                "post3", "http://203.0.113.4:80"));
  }

  @Test
  void postThatStillHasItsRosterAddressKeepsItsUrl() {
    PeerDirectory multihomed = createDirectory(createRoster("127.0.0.1:7400"), Map.of());
    multihomed.recordAddress(0, HostPort.parse("198.51.100.1:50000"));
    assertThat(multihomed.getUrlsByPostName()).containsEntry("post0", "https://127.0.0.1:8443");
  }

  @Test
  void changedRosterAddressReplacesBundledAndLearnedOnes() {
    directory.recordAddress(1, HostPort.parse("198.51.100.2:7400"));
    assertThat(directory.getAddress(roster.getPost(3))).isEqualTo("198.51.100.4:7400");
    Roster changed = createRoster("192.0.2.1:7400", "a.example:1", "b.example:1", "c.example:1");
    directory.setRoster(changed);
    assertThat(changed.posts()).allMatch(post -> directory.getAddress(post).equals(post.address()));
  }

  @Test
  void entriesSurviveARestartAndADamagedFileIsIgnored(@TempDir Path dataDirectory)
      throws IOException {
    Path file = dataDirectory.resolve("peers.json");
    directory.recordProfile(1, PROFILE);
    directory.recordAddress(1, HostPort.parse("198.51.100.2:7400"));
    new PeerFile(file, directory).close();
    assertThat(createDirectory(roster, PeerFile.readEntries(file)).getEntries())
        .isEqualTo(directory.getEntries());
    for (String contents :
        List.of("", "null", "{\"post1\":null}", "{\"post1\":{\"address\":\"x\"}}")) {
      assertThat(PeerFile.readEntries(Files.writeString(file, contents))).isEmpty();
    }
  }

  private static PeerDirectory createDirectory(
      Roster roster, Map<String, PeerDirectory.Entry> storedEntries) {
    return new PeerDirectory(
        0,
        PROFILE,
        roster,
        new PeerDirectory.Bundled(Map.of("post3", "198.51.100.4:7400"), Map.of()),
        storedEntries);
  }

  private static Roster createRoster(String... addresses) {
    return new Roster(
        1,
        IntStream.range(0, addresses.length)
            .mapToObj(
                id ->
                    new RosterPost(
                        id, "post" + id, addresses[id], "", 1000, true, "", List.of(), false))
            .toList(),
        List.of());
  }
}
