package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;
import static org.trackpicture.cli.SensorMessages.formatCotDelete;
import static org.trackpicture.cli.SensorMessages.formatCotEvent;
import static org.trackpicture.cli.SensorMessages.getTimeBefore;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.trackpicture.client.Track;
import org.xml.sax.InputSource;

/** Connects the node-tak client, and a client set up from a connection package, to real posts. */
class TakClientIT extends SharedTakCluster {
  @Test
  void clientGetsThePictureOfAnotherPostWithTrueAgeAndThenDeletes() throws Exception {
    long observedAt = getTimeBefore(1_500);
    cluster.sendMessages(
        "ais-listen_udp",
        SensorMessages.formatAisSentence(SensorMessages.VESSEL_POSITION, observedAt));
    cluster.waitForTrack("mmsi:219000001");
    try (TakClient client = connectClient("osprey", "watch", "viewer")) {
      JsonNode vessel = client.waitForRecord("uid", "mmsi:219000001");
      assertThat(vessel.path("type").asText()).isEqualTo("a-u-S");
      assertThat(List.of(vessel.path("lat").asDouble(), vessel.path("lon").asDouble()))
          .containsExactly(55.5, 11.25);
      assertThat(Instant.parse(vessel.path("time").asText()).toEpochMilli()).isEqualTo(observedAt);
      assertThat(Instant.parse(vessel.path("stale").asText())).isBefore(Instant.now());

      cluster.reader.dropTrack("mmsi:219000001");
      assertThat(client.waitForRecord("link", "mmsi:219000001").path("type").asText())
          .isEqualTo("t-x-d-d");
    }
  }

  @Test
  void mergedAliasIsDeletedAndReturnsAfterItsSeparation() throws Exception {
    try (TakClient client = connectClient("osprey", "merger", "viewer")) {
      cluster.sendMessages(
          "cot-listen_tcp",
          formatCotEvent("twin-a", "a-u-A", getTimeBefore(900), 54),
          formatCotEvent("twin-b", "a-u-A", getTimeBefore(900), 54.001));
      client.waitForRecord("uid", "twin-b");
      cluster.waitForTrack("twin-a");
      cluster.waitForTrack("twin-b");

      assertThat(cluster.reader.mergeTracks("twin-a", "twin-b").trackId()).isEqualTo("twin-b");

      assertThat(client.waitForRecord("link", "twin-b").path("type").asText()).isEqualTo("t-x-d-d");
      waitUntil(
          () -> assertThat(cluster.waitForTrack("twin-b").mergedIds()).containsExactly("twin-b"));
      assertThat(cluster.reader.amendLabel("twin-b", "BOTH").mergedInto()).isEqualTo("twin-a");
      assertThat(client.waitForRecord("callsign", "BOTH").path("uid").asText()).isEqualTo("twin-a");
      int eventCount = client.readRecords("uid", "twin-b").size();

      cluster.reader.separateTrack("twin-b");

      waitUntil(() -> assertThat(cluster.waitForTrack("twin-b").trackId()).isEqualTo("twin-b"));
      waitUntil(
          () -> assertThat(client.readRecords("uid", "twin-b")).hasSizeGreaterThan(eventCount));
      cluster.reader.dropTrack("twin-a");
      cluster.reader.dropTrack("twin-b");
    }
  }

  @Test
  void rolesDecideWhoSendsReceivesAndDeletes() throws Exception {
    try (TakClient sensor = connectClient("kestrel", "radar", "sensor");
        TakClient viewer = connectClient("kestrel", "guest", "viewer");
        TakClient operator = connectClient("merlin", "officer", "operator")) {
      sensor.sendEvent(formatCotEvent("roles", "a-h-A-M-F", getTimeBefore(9), 54));
      JsonNode event = viewer.waitForRecord("uid", "roles");
      assertThat(event.path("type").asText()).isEqualTo("a-h-A-M-F");
      assertThat(event.path("callsign").asText()).isEqualTo("ALPHA");
      cluster.reader.amendLabel("roles", "A & <B> \"C\"");
      viewer.waitForRecord("callsign", "A & <B> \"C\"");

      viewer.sendEvent(formatCotEvent("roles", "a-f-A", getTimeBefore(1), 10));
      viewer.sendEvent(formatCotDelete("roles"));
      sensor.sendEvent(formatCotDelete("roles"));
      waitUntil(() -> assertThat(cluster.getCount("tak", "forbidden")).isEqualTo(3));
      assertThat(cluster.waitForTrack("roles").lat()).isEqualTo(54);

      // A time in whole seconds can precede the amendment, which then supersedes the delete.
      operator.sendEvent(formatCotDelete("roles", System.currentTimeMillis(), true));
      viewer.waitForRecord("link", "roles");
      assertThat(sensor.readRecords("kind", "event")).isEmpty();
    }
  }

  @Test
  void filteredClientGetsOnlyItsTracksAndADeleteWhenOneLeaves() throws Exception {
    cluster.sendMessages(
        "cot-listen_tcp",
        formatCotEvent("inside", "a-n-S", getTimeBefore(9), 54.999),
        formatCotEvent("outside", "a-n-S", getTimeBefore(9), 56),
        formatCotEvent("above", "a-n-A", getTimeBefore(9), 54.5));
    try (TakClient client = connectClient("osprey", "coast", "viewer")) {
      client.waitForRecord("uid", "inside");
      cluster.sendMessages(
          "cot-listen_tcp", formatCotEvent("inside", "a-n-S", getTimeBefore(1), 55.001));
      client.waitForRecord("link", "inside");
      // The first picture also has the removals of earlier tests.
      assertThat(client.readRecords("kind", "event"))
          .filteredOn(
              event ->
                  !List.of("t-x-d-d", "b-a-o-can").contains(event.path("type").asText())
                      || List.of("inside", "outside", "above")
                          .contains(event.path("link").asText()))
          .hasSize(2);
    }
  }

  @Test
  void outputsWiredToEachOthersInputsGiveOneVersionAndThenSilence() throws Exception {
    try (TakClient first = connectClient("kestrel", "gateway-1", "operator");
        TakClient second = connectClient("osprey", "gateway-2", "operator")) {
      long supersededCount = cluster.getCount("tak", "superseded");
      first.sendEvent(formatCotEvent("loop", "a-f-G", getTimeBefore(9) + 47, 54.123456));
      long version = cluster.waitForTrack("loop").version();
      second.sendEvent(second.waitForRecord("uid", "loop").path("xml").asText());
      first.sendEvent(second.waitForRecord("uid", "loop").path("xml").asText());
      // An event that follows on the same connection shows when the echo has been handled.
      second.sendEvent(formatCotEvent("loop-end", "a-f-G", getTimeBefore(9), 54));
      first.waitForRecord("uid", "loop-end");
      waitUntil(
          () -> assertThat(cluster.getCount("tak", "superseded")).isEqualTo(supersededCount + 1));
      assertThat(cluster.waitForTrack("loop").version()).isEqualTo(version);
      assertThat(first.readRecords("uid", "loop")).isEmpty();
      assertThat(second.readRecords("uid", "loop")).hasSize(1);

      cluster.reader.dropTrack("loop");
      first.sendEvent(second.waitForRecord("link", "loop").path("xml").asText());
      waitUntil(() -> assertThat(cluster.getCount("tak", "repeated")).isEqualTo(1));
    }
  }

  @Test
  void authorGetsOnlyAnOperatorsChangesOfItsMarkerAndNoForcedDelete() throws Exception {
    try (TakClient author = connectClient("kestrel", "scout", "operator");
        TakClient viewer = connectClient("merlin", "staff", "viewer")) {
      author.sendEvent(formatCotEvent("marker", "a-u-A", getTimeBefore(9), 54));
      author.sendEvent(formatCotEvent("marker", "a-s-A-C-F", getTimeBefore(8), 54));
      viewer.waitForRecord("type", "a-s-A-C-F");
      cluster.reader.amendAffiliation("marker", "neutral");
      viewer.waitForRecord("type", "a-n-A-C-F");
      author.waitForRecord("type", "a-n-A-C-F");
      assertThat(author.readRecords("uid", "marker")).hasSize(1);
      cluster.reader.amendAffiliation("marker", null);
      author.waitForRecord("type", "a-s-A-C-F");

      cluster.reader.dropTrack("marker");
      assertThat(viewer.waitForRecord("link", "marker").path("xml").asText())
          .contains("__forcedelete");
      assertThat(author.waitForRecord("link", "marker").path("xml").asText())
          .doesNotContain("__forcedelete");
    }
  }

  @Test
  void alertsPassEveryFilterAndASensorCanCancelOnlyAlerts() throws Exception {
    try (TakClient sender = connectClient("kestrel", "beacon", "sensor");
        TakClient filtered = connectClient("osprey", "harbour", "viewer")) {
      sender.sendEvent(formatCotEvent("patrol", "a-f-G", getTimeBefore(9), 10));
      sender.sendEvent(formatCotEvent("patrol-9-1-1", "b-a-o-tbl", getTimeBefore(9), 10));
      sender.sendEvent(
          formatCotEvent("casualty", "b-r-f-h-c", getTimeBefore(9), 10, "<_medevac_ urgent='2'/>"));
      assertThat(filtered.waitForRecord("uid", "patrol-9-1-1").path("xml").asText())
          .contains("911 Alert");
      filtered.waitForRecord("uid", "casualty");
      try (TakClient late = connectClient("merlin", "medic", "viewer")) {
        assertThat(late.waitForRecord("uid", "casualty").path("xml").asText())
            .contains("urgent=\"2\"");
      }

      for (String uid : List.of("patrol", "patrol-9-1-1", "casualty")) {
        sender.sendEvent(formatCotEvent(uid, "b-a-o-can", getTimeBefore(0), 10));
      }
      filtered.waitForRecord("link", "casualty");
      cluster.waitForTrack("patrol", Track::stale);
      // The first picture can have cancellations for the other tests' tracks.
      waitUntil(
          () ->
              assertThat(filtered.readRecords("type", "b-a-o-can"))
                  .map(event -> event.path("uid").asText())
                  .filteredOn(uid -> uid.startsWith("patrol") || uid.startsWith("casualty"))
                  .containsOnly("patrol-9-1-1"));
    }
  }

  @Test
  void revocationClosesTheConnectionAndRefusesANewOne() throws Exception {
    try (TakClient client = connectClient("kestrel", "captured", "operator")) {
      cluster.archive.runSuccessfully("admin revoke certificate captured --post osprey");
      client.waitForRecord("kind", "closed");
    }
    try (TakClient client = startClient("kestrel", "captured")) {
      client.waitForRecord("kind", "closed");
      assertThat(client.readRecords("kind", "pong")).isEmpty();
      assertThat(client.readRecords("kind", "event")).isEmpty();
      assertThat(cluster.getCount("tak", "unauthenticated")).isEqualTo(1);
    }
  }

  @Test
  void connectionPackageHoldsAllThatADeviceNeedsToConnect() throws Exception {
    int port = cluster.posts.cotPortsByPost.get("merlin");
    cluster.archive.runSuccessfully(
        "admin tak-package alpha-1 --role viewer --server 127.0.0.1:" + port);
    Path file = directory.resolve("brigade/clients/alpha-1.zip");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      Path manifest = zip.getPath("MANIFEST/manifest.xml");
      assertThat(readXml(manifest, "/MissionPackageManifest/@version")).isEqualTo("2");
      assertThat(readXml(manifest, "count(//Content)")).isEqualTo("3");
      Path preferences =
          zip.getPath(readXml(manifest, "//Content[contains(@zipEntry,'.pref')]/@zipEntry"));
      assertThat(readXml(preferences, "//*[@name='cot_streams']/*[@key='connectString0']"))
          .isEqualTo("127.0.0.1:" + port + ":ssl");
      KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
      keys.init(
          loadKeyStore(preferences, "certificateLocation", "clientPassword"),
          readPreference(preferences, "clientPassword").toCharArray());
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(loadKeyStore(preferences, "caLocation", "caPassword"));
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      cluster.sendMessages(
          "cot-listen_udp", formatCotEvent("package", "a-f-G", getTimeBefore(1), 54));
      try (Socket socket =
          tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(60_000);
        assertThat(new String(socket.getInputStream().readNBytes(60), StandardCharsets.UTF_8))
            .startsWith("<?xml")
            .contains("?>\n<event ");
      }
    }
  }

  /** ATAK moves a package's key stores into its directory {@code cert}. */
  private static KeyStore loadKeyStore(Path preferences, String locationKey, String passwordKey)
      throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    try (InputStream input =
        Files.newInputStream(
            preferences.resolveSibling(
                readPreference(preferences, locationKey).replaceFirst("^cert/", "")))) {
      store.load(input, readPreference(preferences, passwordKey).toCharArray());
    }
    return store;
  }

  private static String readPreference(Path preferences, String key) throws Exception {
    return readXml(preferences, "//*[@name='com.atakmap.app_preferences']/*[@key='" + key + "']");
  }

  private static String readXml(Path file, String expression) throws Exception {
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(expression, new InputSource(new StringReader(Files.readString(file))));
  }
}
