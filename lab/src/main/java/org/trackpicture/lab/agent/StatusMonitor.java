package org.trackpicture.lab.agent;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.ClusterProbe;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.history.Event;

/** Reads posts' statuses, and passes on their states, grants, relays and bearers. */
record StatusMonitor(
    ClusterProbe probe, Recorder recorder, RunClock clock, SensorRouter router, RoleTable roles) {
  @SuppressWarnings(
      "FutureReturnValueIgnored") // fetchStatus turns each failure into a missing node.
  void pollPost(int postIndex) {
    probe.fetchStatus(postIndex).thenAccept(status -> recordStatus(postIndex, status));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // fetchMetric turns each failure into no value.
  void pollSyncTime(int postIndex) {
    probe
        .fetchMetric(postIndex, "storage_sync_seconds")
        .thenAccept(
            value ->
                value.ifPresent(
                    seconds ->
                        recorder.writer.addEvent(
                            new Event.SyncSample(
                                clock.getMillis(), postIndex, Math.round(1000 * seconds)))));
  }

  private void recordStatus(int postIndex, JsonNode status) {
    int nowMillis = clock.getMillis();
    router.onPostState(postIndex, status.path("state").asText());
    for (JsonNode shard : status.path("shards")) {
      roles.addGrant(
          new Event.GrantSeen(
              nowMillis,
              shard.path("shard").asInt(),
              shard.path("epoch").asInt(),
              recorder.getPostIndex(shard.path("owner").asText()),
              (shard.has("standbys")
                      ? shard.path("standbys").valueStream()
                      : Stream.of(shard.path("standby")))
                  .map(name -> recorder.getPostIndex(name.asText()))
                  .toList(),
              shard.path("reason").asText()));
    }
    roles.setBearer(
        postIndex, status.path("bearer").asText().equals(LabPost.BACKUP_BEARER_NAME), nowMillis);
    roles.setRelay(postIndex, recorder.getPostIndex(status.path("relay").asText()), nowMillis);
  }
}
