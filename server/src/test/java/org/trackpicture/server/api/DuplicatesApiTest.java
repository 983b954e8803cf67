package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.fanout.FakePost;

class DuplicatesApiTest extends ApiFixture {
  @Test
  void postSearchesForDuplicatesOnlyWhileAClientAsks() throws Exception {
    scanTracks();
    assertThat(sendGet("/v1/duplicates").getJson().get("duplicates")).isEmpty();

    scanTracks();
    assertThat(sendGet("/v1/duplicates").getJson())
        .hasToString(
            "{\"count\":1,\"duplicates\":[{\"track_id\":\"east\",\"with\":\"west\",\"distance_m\":111}]}");

    post.monotonicMillis = 61_000;
    scanTracks();
    assertThat(sendGet("/v1/duplicates").getJson().get("duplicates")).isEmpty();
  }

  private void scanTracks() throws InterruptedException {
    for (int count = 0; count < 3; count++) {
      post.advanceTime(3_000);
      post.submitRequests("test", List.of(createReport("east", 54), createReport("west", 54.001)))
          .join();
      post.fanOut.awaitCycle().join();
      duplicates.scanPicture();
    }
  }

  private Request createReport(String source, double latitude) {
    return new Request.Report(
        source,
        FakePost.SETTINGS
            .precision()
            .roundObservation(post.nowMillis, latitude, 18, Double.NaN, Double.NaN, Double.NaN),
        source,
        Description.NONE,
        Quality.NONE);
  }
}
