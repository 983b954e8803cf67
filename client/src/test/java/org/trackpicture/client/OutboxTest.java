package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OutboxTest {
  private static final String ENTRY =
      "{'track_id':'k/1','status':'%s','entered_by':'park','decided_at':9,'observed_at':5,'lat':54,'lon':18}";

  private static final Report REPORT = new Report("k/1", 5, 54, 18);

  private ScriptedPost holder;
  private ScriptedPost other;
  private Outbox outbox;

  @BeforeEach
  void startPosts() throws IOException {
    holder = new ScriptedPost();
    other = new ScriptedPost();
    outbox =
        TrackPictureClient.builder()
            .urls(List.of(holder.getUrl(), other.getUrl()))
            .token("token")
            .build()
            .getOutbox();
  }

  @AfterEach
  void closePosts() {
    holder.close();
    other.close();
  }

  @Test
  void entryIsDatedAndIsCancelledOnlyAtThePostThatHoldsIt() throws IOException {
    holder.addAnswer(200, ENTRY.formatted("waiting"));
    OutboxEntry entry = outbox.addEntry(REPORT);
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

  @Test
  void entryIsUnknownUntilThePostInDoubtCancelsItsCopy() throws IOException {
    holder.addAnswer(ScriptedPost.NO_ANSWER);
    other.addAnswer(200, ENTRY.formatted("waiting"));
    OutboxEntry entry = outbox.addEntry(REPORT);
    assertThat(entry.post()).isEqualTo(other.getUrl());
    assertThat(entry.postsInDoubt()).containsExactly(holder.getUrl());
    assertThat(entry.status()).isEqualTo(OutboxEntry.Status.UNKNOWN);
    assertThat(other.requests).isEqualTo(holder.requests);

    other.addAnswer(200, ENTRY.formatted("cancelled"));
    assertThat(outbox.cancelEntry(entry).status()).isEqualTo(OutboxEntry.Status.UNKNOWN);
    other.addAnswer(200, ENTRY.formatted("cancelled"));
    holder.addAnswer(200, ENTRY.formatted("cancelled"));
    assertThat(outbox.cancelEntry(entry).status()).isEqualTo(OutboxEntry.Status.CANCELLED);
  }

  @Test
  void entryThatNoPostAcknowledgesIsNoException() throws IOException {
    holder.addAnswer(500, "{}");
    assertThat(outbox.addEntry(REPORT))
        .extracting(OutboxEntry::status, OutboxEntry::post, OutboxEntry::trackId)
        .containsExactly(OutboxEntry.Status.UNACKNOWLEDGED, holder.getUrl(), "k/1");
  }

  @Test
  void entryThatEveryPostRefusesIsAnException() {
    holder.addAnswer(507, "{}");
    other.addAnswer(507, "{}");
    assertThatThrownBy(() -> outbox.addEntry(REPORT)).isInstanceOf(ApiException.class);
  }
}
