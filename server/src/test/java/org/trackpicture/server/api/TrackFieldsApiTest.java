package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;

/** The members that format 4 adds to tracks and drops. */
class TrackFieldsApiTest extends ApiFixture {
  private static final Description HOSTILE = new Description(null, Affiliation.HOSTILE, "A", null);
  private static final Request.Drop DROP =
      new Request.Drop("a", 0, new Origin("watch", NOW_MILLIS + 500));

  @Test
  void trackHasItsMarkingsAndEveryConflict() throws Exception {
    Description marked =
        HOSTILE
            .withValue(Field.EXERCISE, true)
            .withValue(Field.MARKING, "SECRET \"X\"")
            .withValue(Field.SQUAWK, "0021")
            .withValue(Field.ICAO_ADDRESS, "4b1908");
    JsonNode track =
        publishTrack(
            createReport("radar", marked, 0).withQuality(Quality.NONE.withUndated()),
            createReport("observer", new Description(null, Affiliation.FRIEND, null, null), 1),
            createReport("relay", Description.NONE.withValue(Field.EXERCISE, false), 2));
    assertThat(track.toString())
        .contains(
            "\"exercise\":true,\"marking\":\"SECRET \\\"X\\\"\",\"squawk\":\"0021\",\"icao_address\":\"4b1908\"");
    assertThat(track.get("conflicts"))
        .hasToString(
            "[{\"source\":\"observer\",\"affiliation\":\"friend\"},{\"source\":\"relay\",\"exercise\":false}]");
    assertThat(track.get("conflict")).isEqualTo(track.at("/conflicts/0"));
  }

  @ParameterizedTest
  @CsvSource({"simulator, true", "beacon, false"})
  void alertOfAnExerciseTrackIsRealIfItsSourceIs(String source, boolean isExercise)
      throws Exception {
    Description simulated = Description.NONE.withValue(Field.EXERCISE, true);
    Description alert =
        new Description(null, null, null, "b-a-o-tbl").withValue(Field.EXERCISE, isExercise);
    JsonNode track =
        publishTrack(
            createReport("simulator", simulated, 0),
            createReport("beacon", Description.NONE.withValue(Field.EXERCISE, false), 1),
            createReport(source, alert, 2));
    assertThat(track.path("exercise").asBoolean()).isEqualTo(isExercise);
  }

  @Test
  void alertOfASourceThatStatesNoExerciseIsRealAlsoBehindASimulatedOne() throws Exception {
    Description alert = new Description(null, null, null, "b-a-o-tbl");
    JsonNode track =
        publishTrack(
            createReport("beacon", alert, 0),
            createReport("simulator", alert.withValue(Field.EXERCISE, true), 1));
    assertThat(track.at("/alerts/0/source").asText()).isEqualTo("simulator");
    assertThat(track.has("exercise")).isFalse();
  }

  @Test
  void claimsNameTheOtherSideOfAConflict() throws Exception {
    JsonNode track =
        publishTrack(
            createReport("radar", HOSTILE, 0),
            createReport("observer", new Description(null, Affiliation.FRIEND, null, null), 1));
    assertThat(track.get("claims"))
        .hasToString("[{\"source\":\"radar\",\"affiliation\":\"hostile\"}]");
  }

  @Test
  void claimsKeepAConflictThatAnAmendmentOutranks() throws Exception {
    JsonNode track =
        publishTrack(
            createReport("observer", new Description(null, Affiliation.FRIEND, null, null), 0),
            new Request.Amendment("a", 0, DROP.origin(), true, Affiliation.FRIEND, false, null),
            createReport("radar", HOSTILE, 1));
    assertThat(track.has("conflicts")).isFalse();
    assertThat(track.get("claims"))
        .hasToString(
            "[{\"source\":\"observer\",\"affiliation\":\"friend\"},{\"source\":\"radar\",\"affiliation\":\"hostile\"}]");
  }

  @Test
  void claimsKeepAFederatesOppositeAmendment() throws Exception {
    TrackState amended =
        FakePost.joinRequests(
            null,
            createReport("radar", Description.NONE, 0),
            new Request.Amendment("a", 0, DROP.origin(), true, Affiliation.FRIEND, false, null));
    Decisions opposite =
        new Decisions(Affiliation.HOSTILE, DROP.origin(), null, Origin.NONE, Origin.NONE);
    TrackFacts facts =
        TrackFacts.deriveFacts(amended, FakePost.SETTINGS)
            .joinFacts(
                TrackFacts.NONE.withAmendments(
                    List.of(new Amendments(new Scope("bravo", ""), opposite))));
    publishVersion(
        Objects.requireNonNull(TrackVersions.createState("a", facts, FakePost.SETTINGS)), 1);
    assertThat(sendGet("/v1/tracks/a").getJson().get("claims"))
        .hasToString("[{\"source\":\"federate:bravo\",\"affiliation\":\"hostile\"}]");
  }

  @Test
  void trackNamesItsSourceAndTheValuesUnderAnAmendment() throws Exception {
    JsonNode track =
        publishTrack(
            createReport("radar", HOSTILE, 0).withQuality(Quality.NONE.withUndated()),
            new Request.Amendment("a", 0, DROP.origin(), true, Affiliation.FRIEND, true, "B"));
    assertThat(track.toString())
        .contains(
            "\"undated\":true",
            "\"source\":\"radar\"",
            "\"reported_affiliation\":\"hostile\"",
            "\"reported_label\":\"A\"");
  }

  @Test
  void trackListsItsAlertsAndMarksTheUncertainOne() throws Exception {
    JsonNode track =
        publishTrack(
            createReport("fence", new Description(null, null, null, "b-a-g"), 0),
            Request.Withdrawal.createCancellation("a", "device", NOW_MILLIS + 50, null)
                .withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS + 100)),
            createReport("device", new Description(null, null, null, "b-a-o-tbl"), 1)
                .withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS + 9_000)));
    assertThat(track.get("alerts"))
        .hasToString(
            """
        [{"kind":"emergency","alerted_at":1800000000001,"cot_type":"b-a-o-tbl","source":"device",\
        "order_uncertain":true},\
        {"kind":"breach","alerted_at":1800000000000,"cot_type":"b-a-g","source":"fence"}]""");
    assertThat(track.get("cot_type").asText()).isEqualTo("b-a-o-tbl");
  }

  @Test
  void retractedImportHasTheTimeOfItsRetractionAndNamesItsFederate() throws Exception {
    String source = "federate:alpha";
    TrackState track = FakePost.joinRequests(null, createReport(source, HOSTILE, 0));
    publishVersion(track, 1);
    Drop retraction = new Drop(Scope.ofSource(source), false, NOW_MILLIS + 900, Origin.NONE);
    try (MessageStream stream = openStream("")) {
      stream.readMessage();
      stream.readMessage();

      publishVersion(
          FakePost.joinRequests(track, new Request.Facts("a", TrackFacts.NONE.joinDrop(retraction)))
              .withDropped(true),
          2);

      assertThat(stream.readMessage().toString())
          .contains("\"dropped_at\":1800000000900,\"unshared_by\":\"alpha\"");
    }
  }

  @Test
  void importStatesTheMergesOfItsOrigin() throws Exception {
    Scope scope = Scope.ofSource("federate:alpha");
    TrackState track = FakePost.joinRequests(null, createReport("federate:alpha", HOSTILE, 0));
    publishVersion(track, 1);
    TrackFacts facts = ImportedMerges.NONE.withSteppedBackAt(7).addTo(TrackFacts.NONE, scope);
    TrackFacts retraction =
        TrackFacts.NONE.joinDrop(new Drop(scope, false, NOW_MILLIS + 900, Origin.NONE));
    retraction = ImportedMerges.NONE.withPrimaryId("alpha:p").addTo(retraction, scope);
    try (MessageStream stream = openStream("")) {
      stream.readMessage();
      stream.readMessage();

      publishVersion(FakePost.joinRequests(track, new Request.Facts("a", facts)), 2);
      assertThat(stream.readMessage().toString()).contains("\"stepped_back_at\":7");
      publishVersion(FakePost.joinRequests(track, new Request.Facts("a", retraction)), 3);
      assertThat(stream.readMessage().toString())
          .contains("\"merged_into\":\"alpha:p\",\"unshared_by\":\"alpha\"");
    }
  }

  @Test
  void mergeByMotionIsMarkedInJsonAndCsv() throws Exception {
    TrackState track = FakePost.joinRequests(null, createReport("radar", HOSTILE, 0));
    publishVersion(FakePost.mergeByMotion(track), 1);

    assertThat(sendGet("/v1/tracks/a").text())
        .contains("\"merged_ids\":[\"az\"],\"merge_uncertain\":true");
    assertThat(sendGet("/v1/tracks", "Accept", MediaTypes.CSV).text())
        .contains(",merge_uncertain,alerts\r\n")
        .endsWith(",true,\r\n");
  }

  @Test
  void dropStatesItsTimeAndWhetherItIsAnExpiry() throws Exception {
    TrackState track = FakePost.joinRequests(null, createReport("radar", HOSTILE, 0));
    publishVersion(track, 1);
    try (MessageStream stream = openStream("")) {
      stream.readMessage();
      stream.readMessage();
      publishVersion(track.withDropped(true), 2);
      assertThat(stream.readMessage().toString())
          .contains("\"dropped_at\":1800000000000,\"expired\":true");
      publishVersion(
          track.withAttributes(
              track
                  .attributes()
                  .withLineage(track.attributes().lineage().withRevivedAt(7))
                  .withUnconfirmed()),
          3);
      assertThat(stream.readMessage().toString())
          .contains("\"revived_at\":7", "\"unconfirmed\":true");
      publishVersion(FakePost.joinRequests(track, DROP).withDropped(true), 4);
      assertThat(stream.readMessage().toString())
          .contains("\"dropped_at\":1800000000500")
          .doesNotContain("expired");
    }
  }

  @ParameterizedTest
  @CsvSource({"trackpicture.v2, 13", "trackpicture.v3, 22"})
  void onlyVersion3ExtendsTheDropRecord(String subprotocol, int expectedLength) throws Exception {
    TrackState track = FakePost.joinRequests(null, createReport("radar", HOSTILE, 0));
    publishVersion(track, 1);
    BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
    WebSocket socket =
        HTTP.newWebSocketBuilder()
            .subprotocols("trackpicture.v1", subprotocol, "bearer.secret-viewer")
            .buildAsync(
                createUri("ws", "/v1/stream"),
                new WebSocket.Listener() {
                  @Override
                  public CompletionStage<?> onBinary(
                      WebSocket sender, ByteBuffer data, boolean last) {
                    messages.add(
                        ByteBuffer.allocate(data.remaining())
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .put(data));
                    sender.request(1);
                    return null;
                  }
                })
            .join();
    assertThat(socket.getSubprotocol()).isEqualTo(subprotocol);
    messages.take();
    publishVersion(track.withDropped(true), 2);
    ByteBuffer drop = messages.take();
    while (drop.get(0) != StreamRecords.DROP_RECORD) {
      drop = messages.take();
    }
    socket.abort();
    assertThat(drop.capacity()).isEqualTo(expectedLength);
    if (subprotocol.endsWith("3")) {
      assertThat(drop.getDouble(13)).isEqualTo((double) NOW_MILLIS);
      assertThat((int) drop.get(21)).isEqualTo(StreamRecords.EXPIRED_FLAG);
    }
  }

  @Test
  void detailsThatExceedTheirLengthFieldOmitStatements() throws Exception {
    Request[] reports = new Request[68];
    for (int index = 0; index < reports.length; index++) {
      String text = index + "\"".repeat(125);
      Description description = Description.NONE;
      for (Field field : List.of(Field.LABEL, Field.MARKING, Field.TEAM, Field.ROLE)) {
        description = description.withValue(field, text);
      }
      reports[index] = createReport("sensor" + index, description, index);
    }
    OutputBuffer output = new OutputBuffer();

    new BinaryStreamEncoder(new StreamMessages(null), Subprotocol.V3)
        .encodeUpdate(
            new Step(0, FakePost.joinRequests(null, reports), 0, null),
            new EncodingContext(FakePost.SETTINGS, post.getStatus(), NOW_MILLIS, false),
            output);

    String record = new String(output.copyToArray(), StandardCharsets.ISO_8859_1);
    int startIndex = record.indexOf("{\"marking\"");
    assertThat(record.charAt(startIndex - 2) + 256 * record.charAt(startIndex - 1))
        .isEqualTo(record.length() - startIndex);
    assertThat(record).contains("\"conflicts\":", "\"omitted_statement_count\":");
  }

  private static Request.Report createReport(
      String source, Description description, int offsetMillis) {
    return new Request.Report(
        "a",
        FakePost.createTrack("a", 1, 5, false).observation(),
        source,
        description,
        Quality.NONE,
        offsetMillis);
  }

  private JsonNode publishTrack(Request... requests) throws Exception {
    publishVersion(FakePost.joinRequests(null, requests), 1);
    return sendGet("/v1/tracks/a").getJson();
  }

  private void publishVersion(TrackState track, long version) {
    post.fanOut.onTrack(track.withObservation(version, track.observation()));
  }
}
