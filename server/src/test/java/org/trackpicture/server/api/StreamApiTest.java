package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;

class StreamApiTest extends ApiFixture {
  private final BlockingQueue<String> records = new LinkedBlockingQueue<>();
  private boolean hasDetails;

  @Test
  void streamSendsPictureThenSyncedThenChanges() throws Exception {
    submitReports(
        formatReport("a", 900, 1) + formatReport("a", 800, 1) + formatReport("outside", 0, 9));
    try (MessageStream stream = openStream("?bbox=0,0,2,60")) {
      assertThat(summarizeMessage(stream.readMessage())).isEqualTo("update a 0->2 compacted");
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("synced");
      submitReports(
          formatReport("a", 700, 1) + formatReport("a", 600, 9) + formatReport("b", 0, 1));
      sendRequest("DELETE", "/v1/tracks/b", "");
      for (String expected :
          List.of("update a 2->3", "leave a 3->4", "update b 0->1", "drop b 1->2")) {
        assertThat(summarizeMessage(stream.readMessage())).isEqualTo(expected);
      }
      FakePost.waitUntil(() -> post.watchedFilters.size() == 1);
    }
    FakePost.waitUntil(() -> post.watchedFilters.isEmpty());
  }

  @Test
  void statusStatesTheLagAtItsOwnTime() throws Exception {
    post.lagMillis = 300;
    post.nowMillis = FakePost.NOW_MILLIS + 150;
    try (MessageStream stream = openStream("")) {
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("synced");
      assertThat(stream.reader().readLine()).contains("\"lag_ms\":450,");
    }
  }

  @Test
  void serverSentEventsCarryTheSameMessages() throws Exception {
    try (MessageStream stream = openStream("", "Accept", MediaTypes.EVENT_STREAM)) {
      assertThat(stream.reader().readLine()).isEqualTo("data: {\"type\":\"synced\"}");
      assertThat(stream.reader().readLine()).isEmpty();
      assertThat(stream.reader().readLine()).startsWith("data: {\"type\":\"status\"");
    }
  }

  @Test
  void subprotocolLinesAreJoinedAndInvalidUtf8ClosesTheConnection() throws Exception {
    try (Socket socket = openSocket()) {
      OutputStream output = socket.getOutputStream();
      output.write(
          """
          GET /v1/stream HTTP/1.1\r
          Host: kestrel\r
          Upgrade: websocket\r
          Connection: Upgrade\r
          Sec-WebSocket-Version: 13\r
          Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
          Sec-WebSocket-Protocol: bearer.secret-viewer\r
          Sec-WebSocket-Protocol: trackpicture.v2\r
          \r
          """
              .getBytes(StandardCharsets.US_ASCII));
      StringBuilder received = new StringBuilder();
      while (received.indexOf("synced") < 0) {
        int value = socket.getInputStream().read();
        assertThat(value).as("byte after %s", received).isNotNegative();
        received.append((char) value);
      }
      assertThat(received).containsIgnoringCase("sec-websocket-protocol: trackpicture.v2");
      // A masked text frame with the one byte 0xF6.
      output.write(HexFormat.of().parseHex("818100000000f6"));
      assertThat(HexFormat.of().formatHex(socket.getInputStream().readAllBytes()))
          .as("close frame with status 1007")
          .containsPattern("88..03ef");
    }
  }

  @Test
  void webSocketSendsBinaryRecordsAndChangesItsFilter() throws Exception {
    submitReports(formatReport("a", 900, 1.5) + formatReport("b", 900, -2));
    WebSocket socket =
        HTTP.newWebSocketBuilder()
            .subprotocols("trackpicture.v1", "bearer.secret-viewer")
            .buildAsync(createUri("ws", "/v1/stream?id_prefix=a"), new RecordListener())
            .join();
    assertThat(socket.getSubprotocol()).isEqualTo("trackpicture.v1");
    assertThat(records.take())
        .isEqualTo(
            "track 0 age=900 543000000 15000000 NaN 0->1 epoch=1 shard=0 [1, 0, 0] [a, , kestrel]");
    assertThat(records.take()).isEqualTo("synced");
    submitReports(formatReport("a", 800, 1.6));
    assertThat(records.take()).isEqualTo("move 0 age=800 543000000 16000000 NaN");
    sendRequest("PATCH", "/v1/tracks/a", "{\"affiliation\":\"hostile\",\"label\":\"ż\"}");
    assertThat(records.take()).endsWith("2->3 epoch=1 shard=0 [1, 2, 12] [a, ż, kestrel]");
    socket.sendText("{\"type\":\"filter\",\"domain\":\"space\"}", true).join();
    assertThat(records.take()).isEqualTo("error");
    socket.sendText("{\"type\":\"filter\",\"id_prefix\":\"b\"}", true).join();
    assertThat(records.take()).isEqualTo("leave 0 3");
    assertThat(records.take()).startsWith("track 1 ");
    assertThat(records.take()).isEqualTo("synced");
    accessControl.setRevokedCredentials(List.of("viewer-1"));
    assertThat(records.take()).isEqualTo("closed 1008");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "trackpicture.v1|[1, 2, 16] [a, , kestrel]",
        "trackpicture.v2|[1, 4, 0] [a, , kestrel]{\"accuracy_m\":5,\"valid_s\":9,\"source\":\"administrator-1\"}"
      })
  void onlyVersion2HasTheNewAffiliationsAndDetails(String subprotocol, String expectedEnd)
      throws Exception {
    hasDetails = subprotocol.endsWith("2");
    submitReports(
        formatReport("a", 0, 1, "\"affiliation\":\"suspect\",\"accuracy_m\":5,\"valid_s\":9")
            + formatReport("b", 0, 1));
    WebSocket socket =
        HTTP.newWebSocketBuilder()
            .subprotocols(
                "bearer.secret-viewer",
                Stream.of("trackpicture.v1", subprotocol).distinct().toArray(String[]::new))
            .buildAsync(createUri("ws", "/v1/stream"), new RecordListener())
            .join();
    assertThat(socket.getSubprotocol()).isEqualTo(subprotocol);
    assertThat(records.take()).endsWith(expectedEnd);
    assertThat(records.take())
        .endsWith(
            "[1, 0, 0] [b, , kestrel]" + (hasDetails ? "{\"source\":\"administrator-1\"}" : ""));
    assertThat(records.take()).isEqualTo("synced");
  }

  @Test
  void version3NamesThePrimaryBeforeTheDropOfAnAlias() throws Exception {
    hasDetails = true;
    submitReports(formatReport("b", 900, 1));
    HTTP.newWebSocketBuilder()
        .subprotocols("trackpicture.v3", "bearer.secret-viewer")
        .buildAsync(createUri("ws", "/v1/stream"), new RecordListener())
        .join();
    assertThat(records.take()).startsWith("track 0 ");
    assertThat(records.take()).isEqualTo("synced");

    MergeState merge =
        new MergeState(
            "", "a", FakePost.NOW_MILLIS, MergeState.Phase.MERGED, Origin.NONE, false, null);
    TrackState track = post.fanOut.findTrack("b", false).join().orElseThrow();
    TrackState alias =
        TrackVersions.createState(
            "b",
            TrackFacts.deriveFacts(track, FakePost.SETTINGS).withMerges(List.of(merge)),
            FakePost.SETTINGS);
    post.fanOut.onTrack(
        new TrackState("b", 2, 1, 0, alias.observation(), alias.attributes(), true));

    assertThat(records.take())
        .isEqualTo("{\"type\":\"merge\",\"track_id\":\"b\",\"merged_into\":\"a\"}");
    assertThat(records.take()).startsWith("drop 0 2 ");
  }

  private static String summarizeMessage(JsonNode message) {
    return message.get("type").asText()
        + " "
        + message.get("track_id").asText()
        + " "
        + message.get("previous_version")
        + "->"
        + message.get("version")
        + (message.has("compacted") ? " compacted" : "");
  }

  /** Decodes the records as docs/api.md specifies them. */
  private final class RecordListener implements WebSocket.Listener {
    private final ByteBuffer message = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);

    @Override
    public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
      message.put(data);
      if (last) {
        message.flip();
        while (message.hasRemaining()) {
          Optional.of(readRecord()).filter(text -> !text.equals("status")).ifPresent(records::add);
        }
        message.clear();
      }
      socket.request(1);
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
      records.add("closed " + statusCode);
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      records.add(error.toString());
    }

    private String readRecord() {
      return switch (message.get()) {
        case 1 ->
            "track "
                + readMove()
                + " %2$d->%1$d".formatted((long) message.getDouble(), (long) message.getDouble())
                + " epoch="
                + message.getInt()
                + " shard="
                + message.getShort()
                + " "
                + List.of(message.get(), message.get(), message.get())
                + " "
                + List.of(readText(message.get()), readText(message.get()), readText(message.get()))
                + (hasDetails ? readText(message.getShort()) : "");
        case 2 -> "move " + readMove();
        case 3 -> "leave " + message.getInt() + " " + (long) message.getDouble();
        case 4 ->
            "drop %d %d %.0f %d"
                .formatted(
                    message.getInt(),
                    (long) message.getDouble(),
                    message.getDouble(),
                    message.get());
        default ->
            readText(message.getInt()).replaceFirst("\\{\"type\":\"(?!merge)(\\w+)\".*", "$1");
      };
    }

    private String readMove() {
      return message.getInt()
          + " age="
          + (FakePost.NOW_MILLIS - (long) message.getDouble())
          + " "
          + message.getInt()
          + " "
          + message.getInt()
          + " "
          + (message.getFloat() + message.getFloat() + message.getFloat());
    }

    private String readText(int byteCount) {
      byte[] bytes = new byte[byteCount];
      message.get(bytes);
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }
}
