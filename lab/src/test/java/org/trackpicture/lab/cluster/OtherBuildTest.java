package org.trackpicture.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.server.config.PostSpec;

class OtherBuildTest {
  @Test
  void adminUrlNamesTheAddressThatTheCallerReaches(@TempDir Path directory) throws IOException {
    Path clusterFile = directory.resolve("cluster.toml");
    Files.writeString(
        clusterFile, "address = \"10.201.0.1:7400\"\nurl = \"https://10.201.0.1:8443\"\n");
    PostSpec post =
        new PostSpec(
            "kestrel",
            "10.201.0.1:7400",
            "0.0.0.0:7400",
            "198.18.0.1:8443",
            "198.18.0.1:8089",
            10_000,
            true,
            "kestrel",
            List.of(),
            "data",
            List.of(),
            "",
            List.of(),
            "");

    OtherBuild.replaceAdminUrls(List.of(post), clusterFile);

    assertThat(Files.readAllLines(clusterFile))
        .containsExactly("address = \"10.201.0.1:7400\"", "url = \"https://198.18.0.1:8443\"");
  }
}
