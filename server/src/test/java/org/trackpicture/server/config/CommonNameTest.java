package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommonNameTest {
  @Test
  void certificateMustNameItsPost(@TempDir Path directory) throws IOException {
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of(
                "post",
                List.of(
                    Map.of("name", "kestrel", "host", "127.0.0.1"),
                    Map.of("name", "osprey", "host", "127.0.0.2")))),
        directory.resolve("cluster"));
    Path bundle = directory.resolve("cluster/posts/kestrel");
    TlsFiles files =
        new TlsFiles(
            bundle.resolve("post.pem"), bundle.resolve("post.key"), bundle.resolve("ca.pem"));

    files.checkCommonName("kestrel");
    assertThatThrownBy(() -> files.checkCommonName("osprey"))
        .hasMessageContaining("expected CN=osprey");
  }
}
