package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TrackHistoryTest {
  private static final String LINE =
      "{'track_id':'k/1','observed_at':5,'lat':54,'lon':18,'domain':'air','affiliation':'friend','epoch':1,'owner':'k','version':%d%s}";

  @Test
  void versionsComeWithTheirMarksAndThePeriodsGaps() throws IOException {
    try (ScriptedPost post = new ScriptedPost()) {
      post.responseHeaders = Map.of("Trackpicture-History-Gaps", "0-4,7-8");
      post.addAnswer(
          200,
          LINE.formatted(3, ",'shown_at':5,'compacted':true,'after_gap':true"),
          LINE.formatted(4, ",'shown_at':9,'dropped':true,'merged_into':'k/0'"));
      List<TrackVersion> versions = new ArrayList<>();

      assertThat(
              createClient(post)
                  .getHistory()
                  .readTrackVersions("k/1", Filter.ALL.withDomain("air"), 0, 10, versions::add))
          .containsExactly(new TrackHistory.Gap(0, 4), new TrackHistory.Gap(7, 8));
      assertThat(post.requests.get(0).target())
          .isEqualTo("/v1/history/k%2F1?since=0&until=10&domain=air");
      assertThat(versions).map(version -> version.track().version()).containsExactly(3L, 4L);
      assertThat(versions)
          .containsExactly(
              new TrackVersion(
                  versions.get(0).track(), 5, false, false, true, true, versions.get(0).members()),
              new TrackVersion(
                  versions.get(1).track(),
                  9,
                  true,
                  false,
                  false,
                  false,
                  versions.get(1).members()));
      assertThat(versions.get(1).members().path("merged_into").asText()).isEqualTo("k/0");
    }
  }

  @Test
  void pastPictureIsNotReplacedByLaterStatesThatTheClientHasSeen() throws IOException {
    try (ScriptedPost post = new ScriptedPost()) {
      TrackPictureClient client = createClient(post);
      post.addAnswer(200, LINE.formatted(9, ""));
      post.addAnswer(200, LINE.formatted(2, ""));

      assertThat(client.getTracks(Filter.ALL)).map(Track::version).containsExactly(9L);
      assertThat(client.getHistory().getTracksAt(Filter.ALL, 7))
          .map(Track::version)
          .containsExactly(2L);
      assertThat(post.requests.get(1).target()).isEqualTo("/v1/tracks?at=7");
    }
  }

  private static TrackPictureClient createClient(ScriptedPost post) throws IOException {
    return TrackPictureClient.builder().urls(List.of(post.getUrl())).token("token").build();
  }
}
