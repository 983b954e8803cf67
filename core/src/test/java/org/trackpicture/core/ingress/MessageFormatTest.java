package org.trackpicture.core.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

class MessageFormatTest {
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
    ByteWriter writer = new ByteWriter();
    new ForwardAnswer(1, false, 1, results).writeTo(writer);

    List<Result> decoded = ForwardAnswer.readFrom(new ByteReader(writer.toByteArray())).results();

    assertThat(decoded).isEqualTo(results);
    assertThat(((Result.Refused) decoded.get(2)).detail())
        .isEqualTo(
            "observed_at 1700000000000 (2023-11-14T22:13:20Z) is more than 60000 ms before cluster time 1800000000000");
    assertThat(writer.getLength()).isLessThan(4 * results.size());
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
            new Quality(new Accuracy(45, Double.NaN, 0.5, 3), 60, true, true, "<detail/>"));
    Origin origin = new Origin("watch", 7);
    List<Request> requests =
        List.of(
            report,
            report,
            new Request.Report("b", observation, Domain.AIR, null, null),
            new Request.Naming("a", "ais", "name"),
            new Request.Withdrawal("a", 8, true),
            new Request.Amendment("a", -1, origin, true, Affiliation.SUSPECT, true, null),
            new Request.Drop("a", 2, origin),
            new Request.Restoration(
                new TrackState("a", 1, 2, 3, observation, Attributes.NONE, true)));
    ByteWriter writer = new ByteWriter();
    RequestFormat.writeRequests(requests, writer);
    assertThat(RequestFormat.readRequests(new ByteReader(writer.toByteArray())))
        .isEqualTo(requests);
  }
}
