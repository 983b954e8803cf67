package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

class ContactSheddingTest {
  private static final Request REPORT =
      new Request.Report(
          "a",
          FakePost.SETTINGS
              .precision()
              .roundObservation(1_000, 54.3, 18.6, Double.NaN, Double.NaN, Double.NaN),
          "radar",
          Description.NONE,
          Quality.NONE);

  private final LocalContacts contacts =
      new LocalContacts(FakePost.SETTINGS, 1_000, 1 << 20, new MarkedTracks(), id -> null);

  private void addUnknownResults(Request request, int requestCount, boolean isShedding) {
    contacts.addResults(
        Collections.nCopies(requestCount, request),
        Collections.nCopies(requestCount, new Result.Unknown()),
        isShedding);
  }

  @Test
  void fullQueueAndFullTableKeepEveryAlertAndShowItFirst() {
    LocalContacts small =
        new LocalContacts(FakePost.SETTINGS, 100_000, 16 << 20, new MarkedTracks(), id -> null);
    List<Request> reports = new ArrayList<>();
    for (int index = 0; index < 40_000; index++) {
      reports.add(createReport("t" + index, "radar", Description.NONE));
    }
    small.addAcceptedRequests(reports);
    small.addAcceptedRequests(
        List.of(createReport("alert", "radar", new Description(null, null, null, "b-a-o-tbl"))));

    try (FakePost post = new FakePost()) {
      EncodingContext context =
          new EncodingContext(FakePost.SETTINGS, post.getStatus(), FakePost.NOW_MILLIS, false);
      small.updateContacts(context);
      assertThat(small.findContact("alert")).isNotNull();
      for (int cycle = 0; cycle < 4; cycle++) {
        small.updateContacts(context);
      }
    }
    assertThat(small.findContact("alert")).isNotNull();
    assertThat(small.getContacts().size()).isBetween(10_000, 14_000);
  }

  private static Request createReport(String trackId, String source, Description description) {
    return new Request.Report(
        trackId,
        FakePost.SETTINGS
            .precision()
            .roundObservation(FakePost.NOW_MILLIS, 54.3, 18.6, Double.NaN, Double.NaN, Double.NaN),
        source,
        description,
        Quality.NONE);
  }

  @Test
  void sheddingPostDiscardsOnlyOrdinaryReports() {
    addUnknownResults(REPORT, 80, true);
    assertThat(contacts.getEvictedCount()).isEqualTo(30);

    addUnknownResults(new Request.Naming("a", "radar", "name", 1), 80, true);
    addUnknownResults(REPORT, 80, false);
    assertThat(contacts.getEvictedCount()).isEqualTo(30);
  }
}
