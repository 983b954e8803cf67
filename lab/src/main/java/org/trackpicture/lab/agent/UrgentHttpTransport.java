package org.trackpicture.lab.agent;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.trackpicture.lab.cluster.ClusterProbe;
import org.trackpicture.lab.cluster.LabJson;

/** Carries alerts and decisions to real posts, apart from the connections of the sensors. */
record UrgentHttpTransport(ClusterProbe probe) implements UrgentRequests.Transport {
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failure completes with an empty status.
  public void submitUrgentRequest(
      UrgentRequests.Submission submission, Consumer<Boolean> onResult) {
    submitRequest(submission).thenAccept(status -> onResult.accept(status.equals("saved")));
  }

  private CompletableFuture<String> submitRequest(UrgentRequests.Submission submission) {
    ObjectNode body =
        LabJson.MAPPER
            .createObjectNode()
            .put("observed_at", submission.timeMillis())
            .put("lat", UrgentRequests.LATITUDE_DEGREES)
            .put("lon", UrgentRequests.LONGITUDE_DEGREES);
    if (!submission.isAlert()) {
      return probe.submitJson(
          submission.postIndex(), "PUT", "/v1/tracks/" + submission.trackId(), body);
    }
    body.put("track_id", submission.trackId()).put("cot_type", UrgentRequests.ALERT_TYPE);
    return probe.submitJson(
        submission.postIndex(), "POST", "/v1/reports", LabJson.MAPPER.createArrayNode().add(body));
  }
}
