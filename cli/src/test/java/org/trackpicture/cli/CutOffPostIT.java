package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;
import static org.trackpicture.cli.SensorMessages.formatCotEvent;
import static org.trackpicture.cli.SensorMessages.getTimeBefore;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.client.Report;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;

/** The local layer and the outbox of a real post whose two peers are down. */
class CutOffPostIT extends SharedTakCluster {
  @Test
  void cutOffPostShowsUnsavedEventsAndSavesThemLater() throws Exception {
    List<String> otherPosts = List.of("osprey", "merlin");
    TrackPictureClient operator = cluster.posts.createClient("kestrel");
    try (TakClient device = connectClient("kestrel", "patrol", "sensor");
        TakClient viewer = connectClient("kestrel", "duty", "viewer")) {
      device.sendEvent(formatCotEvent("patrol", "a-f-G", getTimeBefore(9), 54));
      long savedVersion = cluster.waitForTrack("patrol").version();
      viewer.waitForRecord("uid", "patrol");
      for (String name : otherPosts) {
        cluster.posts.killPost(name);
      }
      try {
        waitUntil(() -> assertThat(operator.getStatus().path("connected").asBoolean()).isFalse());
        device.sendEvent(formatCotEvent("patrol", "a-f-G", getTimeBefore(1), 54.001));
        device.sendEvent(formatCotEvent("patrol-911", "b-a-o-tbl", getTimeBefore(1), 54.001));
        assertThat(viewer.waitForRecord("uid", "patrol-911").path("xml").asText())
            .contains("<emergency", "unsaved");
        waitUntil(() -> assertThat(viewer.readRecords("uid", "patrol")).hasSize(2));
        assertThat(operator.findTrack("patrol").orElseThrow().version()).isEqualTo(savedVersion);
        assertThat(operator.findTrack("patrol-911")).isEmpty();
      } finally {
        for (String name : otherPosts) {
          cluster.posts.startPost(name);
        }
      }
      cluster.waitForTrack("patrol-911", Track::alert);
      waitUntil(() -> assertThat(viewer.readRecords("uid", "patrol")).hasSize(3));
      assertThat(viewer.readRecords("uid", "patrol"))
          .extracting(event -> event.path("lat").asDouble())
          .containsExactly(54.0, 54.001, 54.001);
    }
  }

  @Test
  void outboxAndLocalLayerWorkAfterAKillAtACutOffPost() throws Exception {
    TrackPictureClient operator = cluster.posts.createClient("kestrel");
    long observedAt = getTimeBefore(600);
    for (String name : List.of("osprey", "merlin")) {
      cluster.posts.killPost(name);
    }
    try {
      waitUntil(() -> assertThat(operator.getStatus().path("connected").asBoolean()).isFalse());
      operator.getOutbox().addEntry(new Report("manual/voice", observedAt, 54, 18));
      cluster.posts.killPost("kestrel");
      cluster.posts.startPost("kestrel");
      waitUntil(() -> assertThat(operator.getOutbox().listEntries()).hasSize(1));
      try (TakClient viewer = connectClient("kestrel", "relief", "viewer")) {
        assertThat(viewer.waitForRecord("uid", "manual/voice").path("xml").asText())
            .contains("unsaved");
      }
    } finally {
      cluster.posts.startPost("osprey");
      cluster.posts.startPost("merlin");
    }
    assertThat(cluster.waitForTrack("manual/voice").observedAt()).isEqualTo(observedAt);
    waitUntil(() -> assertThat(operator.getOutbox().listEntries()).isEmpty());
  }
}
