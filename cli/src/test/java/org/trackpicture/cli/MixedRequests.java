package org.trackpicture.cli;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Random requests of every kind for a few ids. They reach the rules in which two builds can derive
 * different tracks from the same log.
 */
final class MixedRequests {
  private static final int TRACK_COUNT = 40;
  private static final List<String> KINDS = List.of("emergency", "evacuation", "breach", "any");
  private static final List<String> REPORT_MEMBERS =
      List.of(
          "",
          "",
          "",
          ",\"affiliation\":\"friend\",\"label\":\"ALPHA\"",
          ",\"affiliation\":\"unknown\",\"label\":\"BRAVO\"",
          ",\"marking\":\"RELEASABLE\"",
          ",\"new_track\":true",
          ",\"cot_type\":\"b-a-o-tbl\"",
          ",\"cot_type\":\"b-r-f-h-c\"",
          ",\"cot_type\":\"b-a-g\"");

  private final SplittableRandom random = new SplittableRandom(1);
  private final ReleaseCluster cluster;
  private final List<String> postNames;
  private final AtomicInteger savedCount = new AtomicInteger();

  MixedRequests(ReleaseCluster cluster, List<String> postNames) {
    this.cluster = cluster;
    this.postNames = postNames;
  }

  int getSavedCount() {
    return savedCount.get();
  }

  /** One thread calls it. */
  void sendRequest() {
    String id = selectId();
    String role = selectValue(List.of("operator", "sensor"));
    long timeMillis = System.currentTimeMillis() - random.nextInt(2_000);
    String position =
        "\"observed_at\":%d,\"lat\":%s,\"lon\":18"
            .formatted(timeMillis, 50 + random.nextDouble(0.01));
    String withdrawal = "{\"withdrawn_at\":" + timeMillis;
    List<String> request =
        switch (random.nextInt(20)) {
          case 0 -> List.of("operator", "DELETE", "/v1/tracks/" + id, "");
          case 1 ->
              List.of("operator", "PATCH", "/v1/tracks/" + id, "{\"affiliation\":\"hostile\"}");
          case 2 -> List.of("operator", "PATCH", "/v1/tracks/" + id, "{\"affiliation\":null}");
          case 3, 4 ->
              List.of("operator", "PUT", "/v1/merges/" + id, "{\"with\":\"" + selectId() + "\"}");
          case 5, 6 -> List.of("operator", "DELETE", "/v1/merges/" + id, "");
          case 7 -> List.of("operator", "PUT", "/v1/outbox/" + id, "{" + position + "}");
          case 8 -> List.of(role, "PUT", "/v1/withdrawals/" + id, withdrawal + "}");
          case 9 ->
              List.of("operator", "PUT", "/v1/withdrawals/" + id, withdrawal + ",\"drop\":true}");
          case 10, 11 ->
              List.of(
                  role,
                  "PUT",
                  "/v1/withdrawals/" + id,
                  withdrawal + ",\"cancel\":\"" + selectValue(KINDS) + "\"}");
          default ->
              List.of(
                  role,
                  "POST",
                  "/v1/reports",
                  "{\"track_id\":\"" + id + "\"," + position + selectValue(REPORT_MEMBERS) + "}");
        };
    try {
      String postName = selectValue(postNames);
      boolean isSaved =
          cluster
              .sendRequest(request.get(0), postName, request.get(1), request.get(2), request.get(3))
              .stream()
              .anyMatch(result -> result.path("status").asText().equals("saved"));
      savedCount.addAndGet(isSaved ? 1 : 0);
    } catch (IOException refusedOrStopped) {
      // Many of these requests are invalid for their track, and one post is usually down.
    }
  }

  private String selectId() {
    return "mixed" + random.nextInt(TRACK_COUNT);
  }

  private String selectValue(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
