package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.server.runtime.PostConfig;

class BearersTest {
  private static final String ROSTER =
      """
      [[post]]
      name = "kestrel"
      host = "192.0.2.1"
      [[post.bearer]]
      name = "radio"
      host = "198.51.100.1"
      link_kbps = 256
      network = "vhf"

      [[post]]
      name = "wren"
      host = "198.51.100.2"
      link_kbps = 128
      network = "vhf"

      [[post]]
      name = "osprey"
      host = "192.0.2.3"
      """;

  @TempDir private Path directory;

  @Test
  void bundleHasTheBearersOfTheRoster() throws IOException {
    ClusterInitializer.initializeCluster(loadRoster(ROSTER), directory.resolve("cluster"));
    Path configFile = directory.resolve("cluster/posts/kestrel/post.toml");
    Files.writeString(
        configFile,
        Files.readString(configFile)
            + "[[bearer]]\nname = \"radio\"\nbind_address = \"0.0.0.0:7500\"\n");

    PostConfig config = PostConfig.loadFile(configFile);

    assertThat(config.cluster().roster().getPost(0).getBearers())
        .containsExactly(
            new Bearer("primary", "192.0.2.1:7400", 10_000, ""),
            new Bearer("radio", "198.51.100.1:7500", 256, "vhf"));
    assertThat(config.cluster().roster().getPost(1).network()).isEqualTo("vhf");
    assertThat(config.bindAddressesByBearer())
        .containsEntry("radio", new HostPort("0.0.0.0", 7500));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "name = \"radio\" | name = \"primary\" | other than 'primary'",
        "link_kbps = 256 | peer_port = 7400;link_kbps = 256 | another port",
        "link_kbps = 256 | link_kbps = 256;rate = 1 | rate",
        "link_kbps = 256 | peer_port = 7500 | link_kbps",
        "128;network = \"vhf\" | 128;network = \"uhf\" | no other post has a bearer on network"
      })
  void invalidBearerIsRefused(String validText, String invalidText, String expectedMessage) {
    String roster = ROSTER.replace(validText.replace(';', '\n'), invalidText.replace(';', '\n'));

    assertThatThrownBy(() -> loadRoster(roster))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void addressOnABackupCannotBecomeThePostsFirst() throws Exception {
    ClusterInitializer.initializeCluster(loadRoster(ROSTER), directory.resolve("cluster"));
    ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));

    assertThatThrownBy(() -> cluster.setAddress("kestrel", HostPort.parse("198.51.100.1:7400")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("belongs to the bearer radio of kestrel");
  }

  private ClusterSpec loadRoster(String text) throws IOException {
    return RosterFile.loadFile(Files.writeString(directory.resolve("roster.toml"), text));
  }
}
