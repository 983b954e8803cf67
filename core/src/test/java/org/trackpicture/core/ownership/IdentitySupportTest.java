package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.FRIEND;
import static org.trackpicture.core.track.Affiliation.HOSTILE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/** Reports are 1 s apart, and a value without support is replaceable after 100 s. */
class IdentitySupportTest {
  private static final String ID = "a";
  private static final int TIMEOUT_SECONDS = 100;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 300_000, 10);

  private final ShardLog log = new ShardLog();
  private int epoch;
  private Sequencer sequencer = createSequencer();
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void thirdSourceReplacesAnUnsupportedValueAtTheTimeout() {
    submitReport("first", FRIEND, null);
    submitReport("second", HOSTILE, null);
    for (int second = 2; second <= TIMEOUT_SECONDS; second++) {
      assertThat(submitReport("third", HOSTILE, null).affiliation()).isEqualTo(FRIEND);
    }
    assertThat(submitReport("third", HOSTILE, null).affiliation()).isEqualTo(HOSTILE);
    Attributes contradicted = submitReport("first", FRIEND, null);
    assertThat(contradicted.affiliation())
        .as("value of the returning senior source")
        .isEqualTo(FRIEND);
    assertThat(contradicted.getShownConflicts()).extracting(Conflict::source).contains("third");
  }

  @Test
  void supportForTheLabelDoesNotKeepTheAffiliation() {
    submitReport("transponder", null, "DLH4");
    submitReport("first", FRIEND, null);
    for (int second = 0; second <= TIMEOUT_SECONDS; second += 2) {
      submitReport("second", HOSTILE, "T17");
      submitReport("transponder", null, "DLH4");
    }
    assertThat(log.getTrack(ID).attributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(log.getTrack(ID).attributes().label()).isEqualTo("DLH4");
  }

  @Test
  void timeoutRunsWithoutAConflictAndAcrossTakeovers() {
    submitReport("first", FRIEND, null);
    for (int second = 1; second <= TIMEOUT_SECONDS; second++) {
      submitReport("second", null, null);
      if (second % 20 == 0) {
        sequencer = createSequencer();
      }
    }
    assertThat(submitReport("second", HOSTILE, null).affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void valueThatAnotherSourceStatesStays() {
    submitReport("first", FRIEND, null);
    for (int count = 0; count < TIMEOUT_SECONDS; count++) {
      submitReport("second", FRIEND, null);
      assertThat(submitReport("third", HOSTILE, null).affiliation()).isEqualTo(FRIEND);
    }
  }

  @Test
  void valueWithoutASourceIsContradictedUntilItLapses() {
    Attributes upgraded = new Attributes(Domain.AIR, HOSTILE, "", null, null);
    log.appendState(new TrackState(ID, 1, 1, 1, createObservation(), upgraded, false));
    Attributes contradicted = submitReport("second", FRIEND, null);
    assertThat(contradicted.affiliation()).isEqualTo(HOSTILE);
    assertThat(contradicted.view().conflicts()).isNotEmpty();
    nowMillis += TIMEOUT_SECONDS * 1_000;
    assertThat(submitReport("second", FRIEND, null).affiliation()).isEqualTo(FRIEND);
  }

  private Sequencer createSequencer() {
    return new Sequencer(
        SETTINGS, log, ++epoch, 1, () -> Integer.MAX_VALUE, new ObservationHistory());
  }

  private Observation createObservation() {
    return Precision.STANDARD.roundObservation(nowMillis, 54, 18, 0, 0, 0);
  }

  private Attributes submitReport(String source, Affiliation affiliation, String label) {
    nowMillis += 1_000;
    Description description = new Description(Domain.AIR, affiliation, label, null);
    sequencer.sequenceRequest(
        new Request.Report(ID, createObservation(), source, description, Quality.NONE), nowMillis);
    return log.getTrack(ID).attributes();
  }
}
