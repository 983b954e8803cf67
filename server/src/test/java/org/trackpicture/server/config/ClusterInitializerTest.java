package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.server.access.CertificateValidity;
import org.trackpicture.server.runtime.PostConfig;

class ClusterInitializerTest {
  private static final ClusterSpec SPEC =
      RosterFile.parseOptions(
          Map.of(
              "post",
              List.of(
                  Map.of("name", "kestrel", "host", "192.0.2.1"),
                  Map.of("name", "osprey", "host", "osprey.example", "link_kbps", 256))));

  @TempDir Path directory;
  private InitializedCluster cluster;

  @BeforeEach
  void initializeCluster() throws IOException {
    cluster = ClusterInitializer.initializeCluster(SPEC, directory);
  }

  @Test
  void bundleLoadsAfterItIsMoved(@TempDir Path otherDirectory) throws Exception {
    Path bundle = Files.move(directory.resolve("posts/osprey"), otherDirectory.resolve("bundle"));
    PostConfig config = PostConfig.loadFile(bundle.resolve("post.toml"));
    assertThat(config.postId()).isEqualTo(1);
    assertThat(config.linkKbps()).isEqualTo(256);
    assertThat(config.httpTls()).isTrue();
    assertThat(config.dataDirectory()).isEqualTo(bundle.resolve("data"));
    assertThat(config.cluster().createSettings().shardMap().getShardCount()).isEqualTo(20);
    X509Certificate certificate =
        PemFiles.readCertificates(config.tlsFiles().certificateFile()).get(0);
    certificate.verify(PemFiles.readCertificates(config.tlsFiles().caFile()).get(0).getPublicKey());
    assertThat(certificate.getSubjectAlternativeNames()).contains(List.of(2, "osprey.example"));
  }

  @Test
  void addedPostFollowsARosterWithoutTls(@TempDir Path otherDirectory) throws Exception {
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of(
                "tls",
                false,
                "post",
                List.of(
                    Map.of("name", "kestrel", "host", "192.0.2.1"),
                    Map.of("name", "osprey", "host", "192.0.2.2")))),
        otherDirectory);
    Roster roster = ClusterFile.loadFile(otherDirectory.resolve(ClusterFile.FILE_NAME)).roster();
    PostSpec post =
        RosterFile.parsePostOptions(Map.of("name", "merlin", "host", "192.0.2.3"), roster.posts());
    new ClusterDirectory(otherDirectory).prepareTransportKey("merlin");
    assertThat(new ClusterDirectory(otherDirectory).addBundle(post, roster))
        .content()
        .contains("http_tls = false");
  }

  @Test
  void bundleKeepsAPendingVoter() throws Exception {
    Roster roster = ClusterFile.loadFile(directory.resolve(ClusterFile.FILE_NAME)).roster();
    Roster expected =
        new Roster(2, List.of(roster.getPost(0), roster.getPost(1).toPendingVoter()), List.of());

    new ClusterDirectory(directory).updateMembers(expected, List.of());

    assertThat(PostConfig.loadFile(directory.resolve("posts/osprey/post.toml")).cluster().roster())
        .isEqualTo(expected);
  }

  @Test
  void undoOfAForcedRosterKeepsOtherRevocations() throws Exception {
    Roster roster = ClusterFile.loadFile(directory.resolve(ClusterFile.FILE_NAME)).roster();
    ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
    clusterDirectory.updateMembers(
        new Roster(Eras.getFirstInstance(1), roster.posts(), List.of()), List.of());
    Path revocationFile =
        Files.writeString(directory.resolve("ca.pem.revoked"), "1f kestrel\n1f osprey\n");
    clusterDirectory.undoForcedRoster(List.of("kestrel"));
    assertThat(revocationFile).hasContent("1f osprey");
  }

  @Test
  void undoReturnsPastASecondForcedRoster() throws Exception {
    Path file = directory.resolve(ClusterFile.FILE_NAME);
    Roster roster = ClusterFile.loadFile(file).roster();
    ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
    for (int era = 1; era <= 2; era++) {
      clusterDirectory.updateMembers(
          new Roster(
              Eras.getFirstInstance(era),
              List.of(roster.getPost(0).toRetired(), roster.getPost(1)),
              List.of()),
          List.of());
    }

    clusterDirectory.undoForcedRoster(List.of("kestrel"));

    assertThat(ClusterFile.loadFile(file).roster()).isEqualTo(roster);
  }

  @Test
  void everyKeyAndTokenHasMode0600() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.toString().matches(".*\\.(key|token)")))
          .hasSize(11)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void laterTokenVerifiesButAlteredAndForeignTokensDoNot(@TempDir Path otherDirectory)
      throws Exception {
    PublicKey key =
        PostConfig.loadFile(cluster.configFiles().get("kestrel")).cluster().tokenPublicKey();
    String token = Authority.loadDirectory(directory).issueToken("watch-officer", "viewer");
    assertThat(Tokens.verifyToken(key, token))
        .isEqualTo(new Tokens.Claims("watch-officer", "viewer"));
    assertThat(Tokens.verifyToken(key, token.replace("viewer", "administrator"))).isNull();
    assertThat(Tokens.verifyToken(key, token.substring(0, token.length() - 1))).isNull();
    assertThat(
            Tokens.verifyToken(
                key, ClusterInitializer.initializeCluster(SPEC, otherDirectory).adminToken()))
        .isNull();
  }

  @Test
  void renewedCertificateKeepsItsHostsAndGainsTheNewOne() throws Exception {
    Path file = new ClusterDirectory(directory).renewCertificate("kestrel", List.of("192.0.2.9"));
    assertThat(PemFiles.readCertificates(file).get(0).getSubjectAlternativeNames())
        .contains(List.of(7, "192.0.2.1"), List.of(7, "192.0.2.9"));
  }

  @Test
  void failedRenewalKeepsThePostsKey() throws IOException {
    Files.delete(directory.resolve("authority/ca.key"));

    assertThatThrownBy(() -> new ClusterDirectory(directory).renewCertificate("kestrel", List.of()))
        .hasMessageContaining("ca.key");
    assertThat(directory.resolve("posts/kestrel/post.key")).exists();
  }

  @Test
  void authorityDirectoryAloneIssuesATokenAndRenewsACertificate(@TempDir Path restored)
      throws Exception {
    Files.move(directory.resolve("authority"), restored.resolve("authority"));
    PostConfig config = PostConfig.loadFile(cluster.configFiles().get("osprey"));
    String token = Authority.loadDirectory(restored).issueToken("relief", "operator");
    assertThat(Tokens.verifyToken(config.cluster().tokenPublicKey(), token)).isNotNull();
    X509Certificate renewed =
        PemFiles.readCertificates(
                new ClusterDirectory(restored).renewCertificate("osprey", List.of()))
            .get(0);
    renewed.verify(PemFiles.readCertificates(config.tlsFiles().caFile()).get(0).getPublicKey());
    assertThat(renewed.getSubjectAlternativeNames()).contains(List.of(2, "osprey.example"));
  }

  @Test
  void authorityDirectoryWithoutCopiesGainsThemAndIssuesATokenAlone(@TempDir Path restored)
      throws Exception {
    Files.move(directory.resolve("authority/public"), restored.resolve("removed"));
    Files.copy(
        directory.resolve("authority/token.key"),
        Files.createDirectory(restored.resolve("authority")).resolve("token.key"));
    assertThat(Authority.loadDirectory(restored).issueToken("relief", "operator"))
        .isEqualTo(Authority.loadDirectory(directory).issueToken("relief", "operator"));
    assertThat(directory.resolve("authority/public/posts/osprey/post.pem")).exists();
  }

  @ParameterizedTest
  @CsvSource({
    "-3, false, is not valid before",
    "789, true, none",
    "791, true, expires at",
    "821, false, expired at"
  })
  void certificateNeedsAttentionFrom30DaysBeforeItsExpiry(
      int ageDays, boolean expectedValidity, String expectedProblem) throws IOException {
    CertificateValidity validity =
        PostConfig.loadFile(cluster.configFiles().get("osprey")).tlsFiles().readValidities().get(0);
    Instant time = Instant.now().plus(Duration.ofDays(ageDays));
    assertThat(validity.isValidAt(time)).isEqualTo(expectedValidity);
    assertThat(validity.findProblem(time).orElse("none")).startsWith(expectedProblem);
  }

  @Test
  void existingClusterIsNotOverwritten() {
    assertThatThrownBy(() -> ClusterInitializer.initializeCluster(SPEC, directory))
        .hasMessageContaining("already exists");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      format_version = 1 | format_version = 2 | format_version = 2: this release reads version 1
      "kestrel"          | "owl"              | name = "owl": no such post
      0.0.0.0:8443       | 8443               | http_address = "8443": expected host:port
      "post.pem"         | "absent.pem"       | certificate_file = "absent.pem":
      http_tls           | https              | https = true: unknown key
      """)
  void postConfigErrorNamesFileKeyAndValue(
      String original, String replacement, String expectedMessage) throws IOException {
    Path file = cluster.configFiles().get("kestrel");
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    assertThatThrownBy(() -> PostConfig.loadFile(file))
        .hasMessageStartingWith(file + ": " + expectedMessage);
  }
}
