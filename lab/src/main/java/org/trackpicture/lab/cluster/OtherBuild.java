package org.trackpicture.lab.cluster;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.PostSpec;

/** An unpacked archive of another version, whose posts a lab runs instead of this version's. */
public record OtherBuild(String launcher) {
  /** Throws a {@link LabException} unless {@code directory} holds {@code bin/trackpicture}. */
  public static OtherBuild openBuild(Path directory) {
    Path launcher = directory.toAbsolutePath().resolve("bin/trackpicture");
    if (!Files.isExecutable(launcher)) {
      throw new LabException(
          launcher + " is not an executable file; expected the directory of an unpacked archive");
    }
    return new OtherBuild(launcher.toString());
  }

  /** Runs that version's {@code init}, so that its posts can read the configuration. */
  void initializeCluster(ClusterSpec spec, Path directory) throws IOException {
    Map<String, Object> roster =
        Map.of(
            "precision",
            spec.precision().name().toLowerCase(Locale.ROOT),
            "expiry_seconds",
            spec.expiryMillis() / 1000,
            "tls",
            spec.tls(),
            "post",
            spec.posts().stream().map(OtherBuild::describePost).toList());
    Path rosterFile = Files.createTempFile("roster", ".toml");
    try {
      new TomlMapper().writeValue(rosterFile.toFile(), roster);
      SystemCommand.runCommand(
          List.of(
              launcher, "init", "--dir", directory.toString(), "--roster", rosterFile.toString()),
          "");
    } finally {
      Files.delete(rosterFile);
    }
    replaceAdminUrls(spec.posts(), directory.resolve(ClusterFile.FILE_NAME));
  }

  /**
   * {@code init} derives each URL from the peer address. Only the lab's namespaces route that one,
   * so an {@code admin} command would send its token along the machine's default route.
   */
  static void replaceAdminUrls(List<PostSpec> posts, Path clusterFile) throws IOException {
    String text = Files.readString(clusterFile);
    for (PostSpec post : posts) {
      String peerHost = HostPort.parse(post.peerAddress()).host();
      int httpPort = HostPort.parse(post.httpAddress()).port();
      text =
          text.replace("://" + peerHost + ":" + httpPort + '"', "://" + post.httpAddress() + '"');
    }
    Files.writeString(clusterFile, text);
  }

  ProcessBuilder createProcessBuilder(Path configFile, List<String> jvmOptions) {
    ProcessBuilder builder =
        new ProcessBuilder(launcher, "post", "--config", configFile.toString());
    builder.environment().put("TRACKPICTURE_JAVA_OPTS", String.join(" ", jvmOptions));
    return builder;
  }

  private static Map<String, Object> describePost(PostSpec post) {
    HostPort peerAddress = HostPort.parse(post.peerAddress());
    HostPort httpAddress = HostPort.parse(post.httpAddress());
    return Map.ofEntries(
        Map.entry("name", post.name()),
        Map.entry("host", peerAddress.host()),
        Map.entry("host_names", List.of(httpAddress.host())),
        Map.entry("peer_port", peerAddress.port()),
        Map.entry("http_port", httpAddress.port()),
        Map.entry("cot_port", HostPort.parse(Objects.requireNonNull(post.cotAddress())).port()),
        Map.entry("link_kbps", post.linkKbps()),
        Map.entry("voter", post.voter()),
        Map.entry("failure_domain", post.failureDomain()),
        Map.entry("preferred_standbys", post.preferredStandbys()),
        Map.entry("data_dir", post.dataDirectory()));
  }
}
