package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.RosterFile;

/** The administrator's commands, with a cluster directory and two scripted posts. */
class AdminCommandsTest {
  @TempDir Path directory;
  private final List<FakeServer> servers = new ArrayList<>();
  private FakeServer first;
  private FakeServer second;
  private volatile Roster roster;

  /** Answers every request with one document, which has the keys of all answers. */
  private final class FakeServer {
    final String name;
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    final List<String> commandBodies = new CopyOnWriteArrayList<>();
    volatile boolean hasReceivedToken;
    volatile boolean isConnected = true;
    volatile int lagMillis;
    volatile String peers = "";
    volatile String posts = "";
    volatile String shards = "";
    volatile String alarms = "";
    volatile String revokedPostName = "";

    FakeServer(String name) throws IOException {
      this.name = name;
      server.createContext("/", this::answerRequest);
      server.start();
      servers.add(this);
    }

    Map<String, ?> getRosterKeys() {
      return Map.of("name", name, "host", "127.0.0.1", "http_port", server.getAddress().getPort());
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
      try (exchange) {
        if (exchange.getRequestHeaders().containsKey("Authorization")) {
          hasReceivedToken = true;
        }
        boolean isCommand = exchange.getRequestMethod().equals("POST");
        if (isCommand) {
          commandBodies.add(
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
        }
        ByteWriter writer = new ByteWriter();
        roster.writeTo(writer);
        String answer =
            "{'post':'%s','connected':%b,'lag_ms':%d,'peers':[%s],'posts':[%s],'shards':[%s],'alarms':[%s],'revoked_posts':[%s],'roster':'%s'}"
                .formatted(
                    name,
                    isConnected,
                    lagMillis,
                    peers,
                    posts,
                    shards,
                    alarms,
                    revokedPostName.isEmpty() ? "" : "{'name':'" + revokedPostName + "'}",
                    Base64.getEncoder().encodeToString(writer.toByteArray()));
        if (exchange.getRequestURI().getPath().equals("/readyz")) {
          answer = isConnected ? "connected\n" : "cut_off\n";
        }
        exchange.getResponseHeaders().set("Trackpicture-Revoked-Posts", revokedPostName);
        exchange.sendResponseHeaders(isCommand && !isConnected ? 409 : 200, 0);
        exchange
            .getResponseBody()
            .write(answer.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  @BeforeEach
  void initializeCluster() throws IOException {
    first = new FakeServer("kestrel");
    second = new FakeServer("osprey");
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of("post", List.of(first.getRosterKeys(), second.getRosterKeys()))),
        directory);
    roster = ClusterFile.loadFile(directory.resolve(ClusterFile.FILE_NAME)).roster();
  }

  @AfterEach
  void stopServers() {
    servers.forEach(fake -> fake.server.stop(0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "retire-post merlin",
        "revoke token viewer",
        "drain-post kestrel",
        "force-recover",
        "set-address kestrel 127.0.0.1:7500"
      })
  void commandSkipsAPostThatIsCutOff(String command) {
    first.isConnected = false;
    assertThat(runCommand("admin " + command)).isZero();
    assertThat(second.commandBodies).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"force-roster", "restore"})
  void returnToAnOlderRosterSuspendsTheExportsThatHaveChanged(String command) {
    Roster older =
        roster
            .withFederate(createFederate("bravo", List.of("secret")))
            .withFederate(createFederate("charlie", List.of()));
    roster = older.withFederate(createFederate("bravo", List.of()));
    assertThat(runCommand("admin update-bundles")).isZero();
    roster = older;

    assertThat(runCommand("admin " + command + " --dry-run --post kestrel")).isZero();

    assertThat(first.commandBodies)
        .singleElement()
        .asString()
        .contains("\"suspended_exports\":[\"bravo\"]");
  }

  private static Federate createFederate(String name, List<String> markings) {
    Federate.Gateway gateway = new Federate.Gateway("gate", "127.0.0.1:7400", name + "-key", 1_000);
    return new Federate(
        name,
        List.of(gateway),
        "alpha",
        List.of("kestrel"),
        List.of(),
        TrackFilter.ALL,
        markings,
        Federate.Quota.DEFAULT);
  }

  private void restoreClusterFile() throws IOException {
    Files.delete(directory.resolve(ClusterFile.FILE_NAME));
    assertThat(runCommand("admin issue-token relief --role viewer")).isZero();
  }

  @Test
  void restoredDirectorySendsNoTokenToAPostThatWasRevokedAfterTheBackup() throws IOException {
    restoreClusterFile();
    second.revokedPostName = "kestrel";
    assertThat(runCommand("status --json")).isZero();
    assertThat(runCommand("status --json")).isZero();
    assertThat(first.hasReceivedToken).isFalse();
    first.server.stop(0);
    assertThat(runCommand("status --json")).as("the check is not repeated").isZero();
  }

  @Test
  void restoredDirectoryWithoutAQuorumUsesOnlyANamedPost() throws IOException {
    restoreClusterFile();
    second.server.stop(0);
    assertThat(runCommand("status --json")).isOne();
    assertThat(first.hasReceivedToken).isFalse();
    assertThat(runCommand("status --json --post kestrel")).isZero();
  }

  @Test
  void restoredDirectoryRecordsNoRevocationThatACapturedPostClaims() throws IOException {
    restoreClusterFile();
    first.revokedPostName = "osprey";
    second.revokedPostName = "kestrel";
    assertThat(runCommand("status --json")).isOne();
    assertThat(runCommand("status --json --post osprey")).isZero();
    assertThat(runCommand("status --json")).isZero();
    assertThat(first.hasReceivedToken).isFalse();
  }

  @Test
  void restoredDirectoryCountsNoRevokedPostTowardItsQuorum() throws IOException {
    List<FakeServer> unreachable = List.of(new FakeServer("falcon"), new FakeServer("harrier"));
    FakeServer third = new FakeServer("merlin");
    directory = directory.resolve("five");
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of("post", servers.stream().map(FakeServer::getRosterKeys).toList())),
        directory);
    restoreClusterFile();
    unreachable.forEach(fake -> fake.server.stop(0));
    // The three others can have revoked osprey too, without merlin.
    third.revokedPostName = "kestrel";

    assertThat(runCommand("status --json")).isOne();
    assertThat(servers).noneMatch(fake -> fake.hasReceivedToken);
    assertThat(runCommand("status --json --post merlin")).isZero();
  }

  @Test
  void restoredDirectoryCountsNoCutOffPostTowardItsQuorum() throws IOException {
    restoreClusterFile();
    // Posts that were added after the backup can have revoked kestrel without osprey.
    second.isConnected = false;

    assertThat(runCommand("status --json")).isOne();
    assertThat(servers).noneMatch(fake -> fake.hasReceivedToken);
    assertThat(runCommand("status --json --post osprey")).isZero();
  }

  @Test
  void commandSkipsAPostWithAFullDisk() {
    first.alarms = "{'alarm':'storage_stalled'}";
    assertThat(runCommand("admin revoke token viewer")).isZero();
    assertThat(second.commandBodies).hasSize(1);
  }

  @Test
  void commandUsesTheFirstPostIfNoneIsConnected() {
    first.isConnected = false;
    second.isConnected = false;
    runCommand("admin set-address osprey 127.0.0.1:7500");
    assertThat(first.commandBodies).hasSize(1);
  }

  @Test
  void postToRevokeGetsNoToken() {
    assertThat(runCommand("admin revoke post kestrel")).isZero();
    assertThat(first.hasReceivedToken).isFalse();
  }

  @Test
  void dropSourceSkipsAPostThatLags() {
    first.lagMillis = 30_000;
    assertThat(runCommand("admin drop-source radar")).isZero();
    assertThat(second.commandBodies).hasSize(1);
  }

  @Test
  void dropSourceSkipsARadio() {
    first.posts = "{'name':'kestrel','self':true,'link_class':'radio'}";
    assertThat(runCommand("admin drop-source radar")).isZero();
    assertThat(second.commandBodies).hasSize(1);
  }

  @Test
  void undoOfAForcedRosterRepeatsItsRevocationsUntilTheySucceed() throws Exception {
    new ClusterDirectory(directory)
        .updateMembers(
            new Roster(Eras.getFirstInstance(1), roster.posts(), List.of("laptop")), List.of());
    first.isConnected = false;
    second.isConnected = false;

    assertThat(runCommand("admin update-bundles --undo-force-roster kestrel")).isOne();

    second.isConnected = true;
    assertThat(runCommand("admin update-bundles")).isZero();
    roster = roster.withMembers(1, roster.posts(), List.of("laptop"));
    assertThat(runCommand("admin update-bundles")).isZero();
    assertThat(second.commandBodies).containsExactly("{\"credential\":\"laptop\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "force-roster"})
  void revocationIsRepeatedAlthoughAShardStaysStopped(String command) {
    assertThat(runCommand("admin revoke token viewer")).isZero();
    first.commandBodies.clear();
    first.peers = "{}";
    first.shards = "{'owner_alive':false}";

    assertThat(runCommand("admin " + command + " --timeout 0 --post kestrel")).isOne();

    assertThat(first.commandBodies).endsWith("{\"credential\":\"viewer\"}");
  }

  @ParameterizedTest
  @CsvSource({"token viewer, credential, viewer", "post kestrel, post, kestrel"})
  void revocationIsRepeatedUntilARosterHasIt(String arguments, String key, String name) {
    first.isConnected = false;
    assertThat(runCommand("admin revoke " + arguments)).isZero();
    second.commandBodies.clear();

    assertThat(runCommand("admin update-bundles")).isZero();
    assertThat(runCommand("admin update-bundles")).isZero();
    roster =
        roster.withMembers(
            1, List.of(roster.getPost(0).toRetired(), roster.getPost(1)), List.of("viewer"));
    assertThat(runCommand("admin update-bundles")).isZero();

    String expectedBody = "{\"%s\":\"%s\"}".formatted(key, name);
    assertThat(second.commandBodies).containsExactly(expectedBody, expectedBody);
  }

  @Test
  void undoUsesNoPostOfTheForcedRoster() throws Exception {
    roster = recordBootstrap();
    History forced = roster.history().createForced(new UUID(0, 2), 1, 1, List.of(0));
    List<RosterPost> posts = List.of(roster.getPost(0), roster.getPost(1).toRetired());
    recordRoster(roster.withMembers(1, posts, List.of()).withHistory(forced));
    first.revokedPostName = "osprey";

    assertThat(runCommand("admin update-bundles --undo-force-roster osprey")).isZero();
    assertThat(runCommand("admin retire-post kestrel")).isZero();

    assertThat(first.hasReceivedToken).isFalse();
    assertThat(second.commandBodies).hasSize(2).first().asString().contains(forced.formatId());
  }

  @Test
  void secondBootstrapIsRefused() throws Exception {
    recordBootstrap();
    assertThat(runCommand("admin bootstrap --timeout 0")).isOne();
    assertThat(first.commandBodies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"update-bundles", "add-post merlin --host 127.0.0.1"})
  void clusterOfASecondBootstrapIsRefused(String command) throws Exception {
    recordBootstrap();
    roster = roster.withHistory(History.createBootstrapped(new UUID(0, 2), 1, List.of(0, 1)));
    assertThat(runCommand("admin " + command)).isOne();
    assertThat(first.commandBodies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "force-roster", "update-bundles"})
  void revocationsThatAnOlderRosterLacksAreRepeated(String command) throws Exception {
    Federate federate =
        new Federate(
            "bravo",
            List.of(new Federate.Gateway("gateway", "127.0.0.1:1", "key", 256)),
            "alpha",
            List.of(),
            List.of(),
            null,
            List.of(),
            Federate.Quota.DEFAULT);
    Roster backup = recordBootstrap().withFederate(federate);
    List<RosterPost> posts = List.of(backup.getPost(0).toRetired(), backup.getPost(1));
    recordRoster(
        backup.withMembers(3, posts, List.of("laptop")).withFederate(federate.toRevoked()));
    roster =
        backup.withHistory(backup.history().createRestored(new UUID(0, 2), 2, 0, 1, List.of(1)));

    assertThat(runCommand("admin " + command)).isZero();

    assertThat(first.hasReceivedToken).isFalse();
    assertThat(second.commandBodies)
        .endsWith("{\"post\":\"kestrel\"}", "{\"name\":\"bravo\"}", "{\"credential\":\"laptop\"}");
  }

  private Roster recordBootstrap() throws Exception {
    return recordRoster(
        roster.withHistory(History.createBootstrapped(new UUID(0, 1), 1, List.of(0, 1))));
  }

  private Roster recordRoster(Roster recorded) throws Exception {
    new ClusterDirectory(directory).updateMembers(recorded, List.of());
    return recorded;
  }

  @Test
  void drainWaitsForASecondStandby() {
    first.shards = "{'owner':'a','standby':'b','standbys':['b','osprey']}";
    assertThat(runCommand("admin drain-post osprey --timeout 0")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"add-post merlin --host cp_merlin", "set-address osprey 192.0.2.999:7400"})
  void hostThatNoUrlCanHaveIsRefused(String command) {
    assertThat(runCommand("admin " + command)).isOne();
    assertThat(first.commandBodies).isEmpty();
    assertThat(runCommand("status")).isZero();
  }

  @Test
  void storedHostThatNoUrlCanHaveBreaksNoCommand() throws IOException {
    Path file = directory.resolve(ClusterFile.FILE_NAME);
    String url = ClusterFile.loadFile(file).urlsByPostName().get("osprey");
    Files.writeString(file, Files.readString(file).replace(url, "http://cp_osprey:8443"));
    first.posts = "{'name':'osprey','url':'http://cp_osprey:8443'}";

    assertThat(runCommand("admin retire-post osprey")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"issue-certificate", "tak-package --server 127.0.0.1:8089"})
  void clientCertificateIsRenewedWithItsKeyAndRole(String command) throws Exception {
    Path file = directory.resolve("clients/tablet.pem");
    assertThat(runCommand("admin " + command + " tablet --role operator")).isZero();
    X509Certificate original = readCertificate(file);

    assertThat(runCommand("admin " + command + " tablet --role viewer")).isOne();
    assertThat(readCertificate(file)).isEqualTo(original);
    assertThat(runCommand("admin " + command + " tablet --role operator")).isZero();

    X509Certificate renewed = readCertificate(file);
    assertThat(renewed.getSerialNumber()).isNotEqualTo(original.getSerialNumber());
    assertThat(renewed.getPublicKey()).isEqualTo(original.getPublicKey());
  }

  private static X509Certificate readCertificate(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  private int runCommand(String arguments) {
    return Main.createCommandLine()
        .execute(
            Stream.concat(
                    Stream.of(arguments.split(" ")), Stream.of("--cluster", directory.toString()))
                .toArray(String[]::new));
  }
}
