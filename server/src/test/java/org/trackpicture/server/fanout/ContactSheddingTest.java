package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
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
      new LocalContacts(FakePost.SETTINGS, 1_000, 1 << 20, id -> null);

  private void addUnknownResults(Request request, int requestCount, boolean isShedding) {
    contacts.addResults(
        Collections.nCopies(requestCount, request),
        Collections.nCopies(requestCount, new Result.Unknown()),
        isShedding);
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
