package org.trackpicture.core.ingress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

class MessageFormatTest {
  private static final int MAX_TRACK_COUNT = 4;

  private final ForwardFormat sender = new ForwardFormat(MAX_TRACK_COUNT);
  private final ForwardFormat receiver = new ForwardFormat(MAX_TRACK_COUNT);

  @Test
  void refusalsKeepTheirTextInAFewBytes() {
    List<Result> results =
        new ArrayList<>(
            List.of(new Result.Refused(RefusalReason.INVALID, "text"), new Result.Unknown()));
    for (int index = 0; index < 100; index++) {
      results.add(
          RefusalDetail.Template.OLD_OBSERVATION.createRefusal(
              RefusalReason.TOO_OLD,
              1_700_000_000_000L + 100L * index,
              60_000,
              1_800_000_000_000L));
    }
    results.addAll(
        Collections.nCopies(
            100, RefusalDetail.Template.LINK_CAPACITY.createRefusal(RefusalReason.OVERLOADED, 3)));
    byte[] bytes = new AnswerFormat().encodeAnswer(new ForwardAnswer(1, false, 1, results));

    List<Result> decoded = new AnswerFormat().readAnswer(new ByteReader(bytes)).results();

    assertThat(decoded).isEqualTo(results);
    assertThat(((Result.Refused) decoded.get(2)).detail())
        .isEqualTo(
            "observed_at 1700000000000 (2023-11-14T22:13:20Z) is more than 60000 ms before cluster time 1800000000000");
    assertThat(bytes.length).isLessThan(4 * results.size());
  }

  @Test
  void everyKindOfRequestIsReadAsWritten() {
    Observation observation = new Observation(1, 2, 3, 4, 5, 6);
    Request report =
        new Request.Report(
            "a",
            observation,
            "radar",
            new Description(Domain.SEA, Affiliation.ASSUMED_FRIEND, "name", "a-a-U"),
            new Quality(new Accuracy(45, Double.NaN, 0.5, 3), 60, true, true, "<detail/>"),
            99);
    Origin origin = new Origin("watch", 7);
    List<Request> requests =
        List.of(
            report,
            report,
            new Request.Report("b", observation, Domain.AIR, null, null),
            new Request.Naming("a", "ais", "name", 5),
            new Request.Naming("a", -3, new Origin("ais", 6), 20, "name"),
            new Request.Withdrawal("a", "tak", 7, false),
            Request.Withdrawal.createCancellation("a", "tak", 7, AlertKind.BREACH)
                .withReceipt(new Receipt(Receipt.Channel.FEED, 60_000)),
            new Request.Facts("a", Attributes.NONE.facts().facts()),
            new Request.Report(
                "a",
                new Observation(1, 2, 3, 4, 5, 6),
                "tak",
                Description.NONE,
                Quality.NONE,
                7,
                new Receipt(Receipt.Channel.COT, 60_000)),
            new Request.Drop("a", -4, new Origin("watch", 8), 3_000),
            new Request.ManualEntry(
                -5,
                new Origin("watch", 9),
                20,
                new Request.Report("m", new Observation(1, 2, 3, 4, 5, 6), null, null, "label")),
            new Request.Withdrawal("a", 8, true),
            Request.Withdrawal.createSourceDrop("a", "radar", 8),
            new Request.Amendment("a", -1, origin, true, Affiliation.SUSPECT, true, null),
            new Request.Drop("a", 2, origin),
            new Request.Restoration(
                new TrackState("a", 1, 2, 3, observation, Attributes.NONE, true)));
    transferForward(new Forward(7, -3, 4_000, new ShardRequests(300, requests, 99, true)), 0);
    transferForward(new Forward(5, 20, 0, new ShardRequests(0, requests, 99, false)), 0);
  }

  @Test
  void laterReportOfATrackTakesAFewBytes() {
    int firstByteCount = transferReports(0, createReport("icao:3c6444", 0));
    transferReports(0, createReport("icao:4b1801", 90_000));

    assertThat(firstByteCount).isGreaterThan(50);
    assertThat(transferReports(0, createReport("icao:3c6444", 20))).isLessThanOrEqualTo(12);
  }

  @Test
  void reportsAreReadAsWrittenWhileSlotsAreReused() {
    Random random = new Random(1);
    int[] values = {0, -1, 70, Integer.MAX_VALUE, Observation.UNKNOWN};
    long nowMillis = 0;
    for (int index = 0; index < 2_000; index++) {
      nowMillis += random.nextInt(30_000);
      int[] fields = random.ints(5, 0, values.length).map(choice -> values[choice]).toArray();
      transferReports(
          nowMillis,
          new Request.Report(
              "track" + random.nextInt(2 * MAX_TRACK_COUNT),
              new Observation(
                  random.nextLong(), fields[0], fields[1], fields[2], fields[3], fields[4]),
              "sensor" + random.nextInt(2),
              random.nextBoolean() ? Description.NONE : Description.ofLabel("name"),
              new Quality(Accuracy.NONE, random.nextInt(2), false)));
    }
  }

  @Test
  void reportOfAnUnassignedSlotIsMalformed() {
    Forward forward = createForward(createReport("a", 0));
    sender.encodeForward(forward, 0);
    ByteReader second = new ByteReader(sender.encodeForward(forward, 0));

    assertThatThrownBy(() -> receiver.readForward(second))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("slot 0 is outside 0..-1");
  }

  @Test
  void resultsOmitARepeatedOwnerAndTime() {
    List<Result> results =
        new ArrayList<>(
            List.of(
                new Result.Saved(1, 0, 0, 0),
                new Result.Saved(2, 1, 3, 7).withoutPosition(),
                new Result.Saved(1L << 52, 3, 70, -5),
                new Result.Superseded(9, 3, 71),
                new Result.Superseded(9, 4, 71)));
    results.addAll(Collections.nCopies(100, new Result.Saved(5_000, 4, 71, 700)));
    byte[] bytes = new AnswerFormat().encodeAnswer(new ForwardAnswer(1, false, 0, results));

    assertThat(new AnswerFormat().readAnswer(new ByteReader(bytes)).results()).isEqualTo(results);
    assertThat(bytes.length).isLessThan(3 * results.size() + 25);
  }

  @Test
  void usualAnswerOfAKnownOwnerTakesFourBytes() {
    AnswerFormat encoder = new AnswerFormat();
    AnswerFormat decoder = new AnswerFormat();
    for (int index = 0; index < 1_000; index++) {
      // More owners than the format remembers, and then three that take turns.
      int ownerId = index < 600 ? index % 300 : index % 3;
      ForwardAnswer answer =
          new ForwardAnswer(
              100_000 + (index ^ 5),
              false,
              0,
              List.of(new Result.Saved(90, 3, ownerId, 700 + index % 40)));
      byte[] bytes = encoder.encodeAnswer(answer);

      assertThat(decoder.readAnswer(new ByteReader(bytes))).isEqualTo(answer);
      assertThat(bytes.length).isLessThanOrEqualTo(index < 603 ? 12 : 4);
    }
  }

  @Test
  void answerKeepsItsRetryMarkAndRefuser() {
    ForwardAnswer answer = new ForwardAnswer(7, true, 9, List.of(new Result.Saved(90, 3, 17, 700)));

    assertThat(
            new AnswerFormat().readAnswer(new ByteReader(new AnswerFormat().encodeAnswer(answer))))
        .isEqualTo(answer);
  }

  @Test
  void supersededRetryIsUnknownOnlyIfItIsOlderThanTheOwnersHistory() {
    List<Result> results = List.of(new Result.Superseded(90, 3, 17));
    byte[] bytes = new AnswerFormat().encodeAnswer(new ForwardAnswer(7, true, 0, results, 2_000));
    ForwardAnswer answer = new AnswerFormat().readAnswer(new ByteReader(bytes));
    List<Request> requests = List.of(createReport("track", 0));

    assertThat(answer.resolveDoubts(requests, 2_000).results()).isEqualTo(results);
    assertThat(answer.resolveDoubts(requests, 2_001).results())
        .containsExactly(new Result.Unknown());
  }

  private static Request createReport(String trackId, int offset) {
    return new Request.Report(
        trackId,
        new Observation(18_000_000_000L + offset, 543_000 + offset, 186_000 - offset, 400, 210, 90),
        "token:radar",
        new Description(Domain.AIR, Affiliation.FRIEND, "VIPER1", null),
        new Quality(new Accuracy(45, Double.NaN, 2, 3), 0, false));
  }

  private static Forward createForward(Request... requests) {
    return new Forward(0, 0, 0, new ShardRequests(0, List.of(requests), 0, false));
  }

  private int transferReports(long nowMillis, Request... reports) {
    return transferForward(createForward(reports), nowMillis);
  }

  /** Asserts that {@code forward} is read as written, and returns its length. */
  private int transferForward(Forward forward, long nowMillis) {
    byte[] bytes = sender.encodeForward(forward, nowMillis);
    ByteReader reader = new ByteReader(bytes);
    assertThat(receiver.readForward(reader)).isEqualTo(forward);
    assertThat(reader.hasRemaining()).isFalse();
    return bytes.length;
  }
}
