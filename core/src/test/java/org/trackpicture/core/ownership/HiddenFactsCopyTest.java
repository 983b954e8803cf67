package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.ownership.SequencedTrack.SETTINGS;
import static org.trackpicture.core.ownership.SequencedTrack.toMillis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.codec.HiddenFactsCoder;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

class HiddenFactsCopyTest {
  private static final int TRACK_COUNT = 5_000;

  private final ShardLog log = new ShardLog();
  private final Sequencer sequencer =
      new Sequencer(
          new ClusterSettings(
              SETTINGS.precision(), SETTINGS.shardMap(), 1_800_000, TRACK_COUNT * 2),
          log,
          1,
          1,
          () -> Integer.MAX_VALUE,
          new ObservationHistory());
  private final SplittableRandom random = new SplittableRandom(1);

  /** Each sensor has its own phase in a scan of 4 s, so each of its times carries 5.3 bits. */
  @Test
  void twoFurtherSourcesThatAgreeCostUnderFiveBytes() {
    int[] phases = random.ints(3L * TRACK_COUNT, 0, 40).toArray();
    for (int step = 0; step < 200; step++) {
      for (int index = 0; index < phases.length; index++) {
        if (phases[index] == step % 40) {
          Description values = new Description(Domain.SEA, null, "VESSEL " + index / 3, null);
          submitRequest(createReport(index / 3, "sensor" + index % 3, step / 10.0, values));
        }
      }
      sequencer.takeBatch();
    }

    List<byte[]> parts = copyHiddenFacts();

    assertThat(parts.stream().mapToInt(part -> part.length).sum()).isLessThan(5 * TRACK_COUNT);
    assertThat(parts).hasSizeGreaterThan(2).allMatch(part -> part.length < 5_000);
  }

  @Test
  void factsOfEveryKindOfRequestArriveUnchanged() {
    for (int index = 0; index < 20 * TRACK_COUNT; index++) {
      submitRequest(createRandomRequest(random.nextInt(TRACK_COUNT), index / 1_000.0));
      if (index % 100 == 0) {
        sequencer.takeBatch();
      }
    }
    for (int track = 1; track < TRACK_COUNT; track += 2) {
      submitRequest(createReport(track, "slower", 0, Description.NONE));
    }
    sequencer.takeBatch();

    copyHiddenFacts();
  }

  private Request createRandomRequest(int track, double seconds) {
    String source =
        track % 2 == 0 && random.nextInt(8) == 0 ? "federate:bravo" : "sensor" + random.nextInt(5);
    double statedSeconds = seconds - random.nextDouble(20);
    String label = random.nextBoolean() ? "A" + track : "\u00e9 " + random.nextInt(3);
    Affiliation affiliation = Affiliation.values()[random.nextInt(Affiliation.values().length)];
    return switch (random.nextInt(10)) {
      case 0 -> new Request.Naming("t" + track, source, label, toMillis(statedSeconds));
      case 1 -> new Request.Withdrawal("t" + track, toMillis(statedSeconds), random.nextBoolean());
      case 2 ->
          createReport(
              track, source, statedSeconds, new Description(null, null, null, "b-a-o-tbl"));
      case 3 -> createReport(track, source, statedSeconds, Description.NONE);
      default ->
          createReport(
              track, source, statedSeconds, new Description(Domain.SEA, affiliation, label, null));
    };
  }

  private static Request createReport(
      int track, String source, double seconds, Description values) {
    return new Request.Report(
        "t" + track,
        SETTINGS.precision().roundObservation(toMillis(seconds), 54 + seconds * 1e-4, 18, 0, 11, 0),
        source,
        values,
        Quality.NONE);
  }

  private void submitRequest(Request request) {
    sequencer.sequenceRequest(request, toMillis(120));
  }

  /** Returns the parts, after it has checked that they give the hidden facts of the log. */
  private List<byte[]> copyHiddenFacts() {
    Map<String, StoredFacts> expected = new HashMap<>();
    for (ShardRecord record : log.createSnapshot().records()) {
      if (record instanceof ShardRecord.HiddenFacts hidden) {
        expected.put(hidden.trackId(), hidden.facts());
      }
    }
    HiddenFactsCoder encoder = new HiddenFactsCoder(SETTINGS.precision(), log.getTracks());
    List<TrackState> reversed = new ArrayList<>(log.getTracks());
    Collections.reverse(reversed);
    HiddenFactsCoder decoder = new HiddenFactsCoder(SETTINGS.precision(), reversed);
    Map<String, StoredFacts> decoded = new HashMap<>();
    List<byte[]> parts = new ArrayList<>();
    while (!encoder.isComplete()) {
      parts.add(encoder.encodePart(expected::get));
      decoder.decodePart(parts.get(parts.size() - 1), decoded::put);
    }
    assertThat(expected).hasSizeGreaterThan(TRACK_COUNT / 2);
    assertThat(decoded).isEqualTo(expected);
    return parts;
  }
}
