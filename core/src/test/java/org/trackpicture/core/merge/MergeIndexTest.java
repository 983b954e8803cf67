package org.trackpicture.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.replication.PictureListener;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

class MergeIndexTest implements PictureListener {
  private final Map<String, TrackState> savedTracks = new HashMap<>();
  private final Map<String, TrackState> shownTracks = new HashMap<>();
  private final ManualClock clock = new ManualClock();
  private final MergeIndex index =
      new MergeIndex(clock, clock::getWallMillis, this, savedTracks::get);

  @Test
  void tombstoneThatWaitsForItsPrimaryCountsAsLag() {
    saveVersion("a", 1, Phase.MERGING);
    saveVersion("b", 1, Phase.MERGING);
    saveVersion("b", 2, Phase.MERGED);
    clock.advanceMillis(3_000);
    assertThat(shownTracks.get("b").dropped()).isFalse();
    assertThat(index.getHeldMillis()).isEqualTo(3_000);

    saveVersion("a", 2, Phase.MERGED);

    assertThat(shownTracks.get("b").dropped()).isTrue();
    assertThat(index.getHeldMillis()).isZero();
  }

  private void saveVersion(String trackId, long version, Phase phase) {
    MergeState merge = new MergeState("a", 1, phase, Origin.NONE, false).moveMerge("b", trackId);
    Attributes attributes =
        Attributes.NONE.withFacts(StoredFacts.of(TrackFacts.NONE.joinMerge(merge), 0));
    TrackState state =
        new TrackState(
            trackId,
            version,
            1,
            1,
            new Observation(0, 0, 0, 0, 0, 0),
            attributes,
            attributes.findPrimaryId() != null);
    savedTracks.put(trackId, state);
    index.onTrack(state, trackId.charAt(0) - 'a');
  }

  @Override
  public void onTrack(TrackState track) {
    shownTracks.put(track.id(), track);
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {}
}
