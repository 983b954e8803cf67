package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Precision;

class RosterFileTest {
  private static final String ROSTER =
      """
      precision = "fine"
      [[post]]
      name = "kestrel"
      host = "127.0.0.1"
      [[post]]
      name = "osprey"
      host = "127.0.0.1"
      link_kbps = 256
      """;

  @TempDir Path directory;

  @Test
  void postsOnLoopbackGetDistinctPortsAndNoTls() throws IOException {
    ClusterSpec spec = loadRoster(ROSTER);
    assertThat(spec.precision()).isEqualTo(Precision.FINE);
    assertThat(spec.posts())
        .extracting(post -> post.getUrl(spec.tls()))
        .containsExactly("http://127.0.0.1:8443", "http://127.0.0.1:8444");
  }

  @Test
  void siteIsOptionalAndMustBeAName() throws IOException {
    assertThat(loadRoster(ROSTER + "site = 'north'").posts())
        .extracting(post -> post.toRosterPost(0, "").toVoter().site())
        .containsExactly("", "north");
    assertThatThrownBy(() -> loadRoster(ROSTER + "site = 'North Hill'"))
        .hasMessageContaining("expected a site of up to 32");
  }

  @Test
  void postOffLoopbackUsesTlsAndBindsTheWildcardAddress() throws IOException {
    ClusterSpec spec = loadRoster(ROSTER.replace("127.0.0.1", "2001:db8::1"));
    assertThat(spec.posts().get(0).getUrl(spec.tls())).isEqualTo("https://[2001:db8::1]:8443");
    assertThat(spec.posts().get(0).peerBindAddress()).isEqualTo("0.0.0.0:7400");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "fine"          | "coarse"                     | precision = "coarse": expected one of standard, fine
      256             | "fast"                       | post[2].link_kbps = "fast": expected an integer
      256             | 0                            | post[2].link_kbps = 0: expected an integer from 16
      link_kbps       | link_kpbs                    | post[2].link_kpbs = 256: unknown key
      precision       | precison                     | precison = "fine": unknown key
      "osprey"        | "kestrel"                    | post[2].name = "kestrel": an earlier post
      "osprey"        | "../osprey"                  | post[2].name = "../osprey": expected 1 to 32
      "127.0.0.1"     | "127.0.0.1:7400"             | post[1].host = "127.0.0.1:7400": expected a host name
      "127.0.0.1"     | "0.0.0.0"                    | post[1].host = "0.0.0.0": expected an address
      link_kbps = 256 | peer_port = 7400             | post[2].peer_port = 7400: post kestrel also uses
      link_kbps = 256 | preferred_standbys = ["owl"] | post[2].preferred_standbys = ["owl"]: owl is not
      name = "osprey" | voter = true                 | post[2].name: missing
      = 256           | 256                          | invalid TOML near line 8
      """)
  void errorNamesFileKeyAndValue(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadRoster(ROSTER.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(directory.resolve("roster.toml") + ": " + expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "4, '', ''",
    "5, '', ''",
    "6, '', p5",
    "6, link_kbps = 256, p0",
    "6, voter = false, p0",
    "7, voter = false, p0 p6",
    "6, 'link_kbps = 256; voter = true', p5"
  })
  void evenVoterCountLosesItsSlowestDefaultVoter(
      int postCount, String firstPostKeys, String expectedNonVoters) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < postCount; index++) {
      text.append("[[post]]\nname = \"p%d\"\nhost = \"127.0.0.1\"\n".formatted(index));
      text.append(index == 0 ? firstPostKeys.replace("; ", "\n") + "\n" : "");
    }

    assertThat(
            loadRoster(text.toString()).posts().stream()
                .filter(post -> !post.voter())
                .map(PostSpec::name)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNonVoters);
  }

  private ClusterSpec loadRoster(String text) throws IOException {
    return RosterFile.loadFile(Files.writeString(directory.resolve("roster.toml"), text));
  }
}
