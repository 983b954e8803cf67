package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.io.ByteArrayInputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.cluster.ClusterProbe;

class FencedPostIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void fencedQuorumRefusesReportsOnceASurvivorReachesIt() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      forceRosterAtMerlin(archive, cluster);

      HttpClient client = createPlainClient();
      String token = Files.readString(directory.resolve("brigade/clients/operator.token")).strip();
      String body =
          "[{\"track_id\":\"kestrel/1\",\"observed_at\":%d,\"lat\":54,\"lon\":18}]"
              .formatted(System.currentTimeMillis());
      HttpRequest request =
          HttpRequest.newBuilder(cluster.getUrl("kestrel").resolve("/v1/reports"))
              .headers("Authorization", "Bearer " + token, "Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      waitUntil(
          () ->
              assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
                  .contains("refused", "this post is retired"));
    }
  }

  @Test
  void undoStopsThePostThatForcedARosterAtEachStart() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      forceRosterAtMerlin(archive, cluster);
      cluster.killPost("merlin");

      archive.runSuccessfully("admin update-bundles --undo-force-roster kestrel,osprey");
      waitUntil(() -> archive.runSuccessfully("admin retire-post merlin"));

      for (int startCount = 0; startCount < 2; startCount++) {
        cluster.startPost("merlin");
        InstalledArchive.Outcome outcome = archive.awaitOutcome(cluster.postsByName.get("merlin"));
        assertThat(outcome.exitStatus()).isEqualTo(4);
        assertThat(outcome.output()).contains("the authority has undone the forced roster");
        if (startCount == 0) {
          waitUntil(
              () ->
                  assertThat(ClusterProbe.isReady(cluster.createClient("kestrel").getStatus()))
                      .isTrue());
          // The second start has only what the first has stored.
          cluster.killPost("kestrel");
          cluster.killPost("osprey");
        }
      }
    }
  }

  private static void forceRosterAtMerlin(InstalledArchive archive, InstalledCluster cluster)
      throws Exception {
    String fencedIds =
        cluster.postsByName.get("kestrel").pid() + " " + cluster.postsByName.get("osprey").pid();
    archive.awaitOutcome(archive.startProcess(List.of("bash", "-c", "kill -STOP " + fencedIds)));
    try {
      waitUntil(() -> archive.runSuccessfully("admin force-roster kestrel osprey --post merlin"));
    } finally {
      archive.awaitOutcome(archive.startProcess(List.of("bash", "-c", "kill -CONT " + fencedIds)));
    }
  }

  /** Unlike the Java client, this one does not learn that a post is fenced. */
  private HttpClient createPlainClient() throws Exception {
    KeyStore trustStore = KeyStore.getInstance("JKS");
    trustStore.load(null, null);
    trustStore.setCertificateEntry(
        "ca",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(
                new ByteArrayInputStream(Files.readAllBytes(directory.resolve("brigade/ca.pem")))));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).build();
  }
}
