package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OutboxTest {
  private static final String ENTRY =
      "{'track_id':'k/1','status':'%s','entered_by':'park','decided_at':9,'observed_at':5,'lat':54,'lon':18}";

  @Test
  void entryIsDatedAndIsCancelledOnlyAtThePostThatHoldsIt() throws IOException {
    try (ScriptedPost holder = new ScriptedPost();
        ScriptedPost other = new ScriptedPost()) {
      Outbox outbox =
          TrackPictureClient.builder()
              .urls(List.of(holder.getUrl(), other.getUrl()))
              .token("token")
              .build()
              .getOutbox();
      holder.addAnswer(200, ENTRY.formatted("waiting"));
      OutboxEntry entry = outbox.addEntry(new Report("k/1", 5, 54, 18));
      assertThat(entry.post()).isEqualTo(holder.getUrl());
      assertThat(entry.status()).isEqualTo(OutboxEntry.Status.WAITING);
      ScriptedPost.Received request = holder.requests.get(0);
      assertThat(request.target()).isEqualTo("/v1/outbox/k%2F1");
      assertThat(request.body()).isEqualTo("{\"observed_at\":5,\"lat\":54.0,\"lon\":18.0}");
      assertThat(request.headers()).containsKeys("Idempotency-Key", "Trackpicture-Decided-At");

      // The holder has no answer left, so the client moves to the other post.
      other.addAnswer(200, "{'entries':[]}");
      assertThat(outbox.listEntries()).isEmpty();
      assertThatThrownBy(() -> outbox.cancelEntry(entry)).isInstanceOf(ApiException.class);
      holder.addAnswer(200, ENTRY.formatted("cancelled"));
      assertThat(outbox.cancelEntry(entry).status()).isEqualTo(OutboxEntry.Status.CANCELLED);
      assertThat(other.requests).hasSize(1);
    }
  }
}
