package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts after a failover from a post that sent version 5 of one track. */
class ClientPictureTest {
  private final List<Removal> removals = new ArrayList<>();
  private ClientPicture picture = createPicture(Filter.ALL);

  @BeforeEach
  void showTrackAndFailOver() throws IOException {
    picture.startConnection();
    applyUpdate(5, 9_000);
    applyStatus(10_000, "");
    picture.startConnection();
  }

  @ParameterizedTest
  @ValueSource(strings = {",'unreachable_shards':[3]", ",'backlog':1"})
  void incompleteStreamRemovesNoTrack(String members) throws IOException {
    applyStatus(20_000, members);
    applyStatus(21_000, members);
    assertThat(picture.getTracks()).containsOnlyKeys("a");
    applyStatus(22_000, "");
    assertThat(picture.getTracks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void omittedTrackReturnsOnlyFromAPostThatIsAhead(int version) throws IOException {
    applyStatus(20_000, "");
    picture.startConnection();
    applyUpdate(version, 9_000);
    applyStatus(30_000, ",'lag_ms':19000");
    assertThat(picture.getTracks()).isEmpty();
    applyStatus(31_000, "");
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void deferredTrackStaysRemovedAfterItsDrop() throws IOException {
    applyStatus(20_000, "");
    picture.startConnection();
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    applyStatus(31_000, "");
    assertThat(picture.getTracks()).isEmpty();
  }

  @Test
  void observationAfterTheOmissionIsShownAtOnce() throws IOException {
    applyStatus(20_000, "");
    picture.startConnection();
    applyUpdate(7, 21_000);
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void olderPositionAloneSetsPositionHeld() throws IOException {
    applyUpdate(102, 4_000);
    assertThat(picture.getTracks().get("a"))
        .extracting(Track::version, Track::observedAt, Track::positionHeld)
        .containsExactly(102L, 9_000L, true);
  }

  @Test
  void alertAfterADropNeedsNoLaterObservation() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    applyMessage("{'type':'update','track_id':'a','version':7,'observed_at':9000,'alert':true}");
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void entryWithTheSameObservationTimeEndsADrop() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    applyUpdate(7, 9_000);
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void amendedEntryWithTheSameObservationTimeEndsADropAfterAFailover() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    picture.startConnection();
    applyMessage(
        "{'type':'update','track_id':'a','version':8,'observed_at':9000,'label':'T72','revived_at':12000}");
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void entryEndsARepeatedDrop() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    applyUpdate(8, 9_000);
    assertThat(picture.getTracks()).containsOnlyKeys("a");
  }

  @Test
  void olderEntryAfterADropIsShownAtTheHeldPosition() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'synced'}");
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':100}");
    applyUpdate(101, 4_000);
    assertThat(picture.getTracks().values())
        .extracting(Track::version, Track::observedAt, Track::positionHeld)
        .containsExactly(tuple(101L, 9_000L, true));

    applyMessage(
        "{'type':'update','track_id':'a','previous_version':101,'version':102,'observed_at':9500}");
    assertThat(picture.getTracks().values())
        .extracting(Track::version, Track::observedAt, Track::positionHeld)
        .containsExactly(tuple(102L, 9_500L, false));
  }

  @Test
  void postThatLostADropDoesNotReviveAnOlderPosition() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    picture.startConnection();
    applyUpdate(101, 4_000);
    applyStatus(30_000, "");
    assertThat(picture.getTracks()).isEmpty();
  }

  @Test
  void olderEntryAfterADropAndAFailoverIsShown() throws IOException {
    applyUpdate(5, 9_000);
    applyMessage("{'type':'drop','track_id':'a','previous_version':5,'version':6}");
    picture.startConnection();
    applyMessage("{'type':'synced'}");
    applyStatus(3_000_000, "");
    applyMessage(
        "{'type':'update','track_id':'a','version':7,'observed_at':4000,'valid_s':86400,'revived_at':2900000}");
    assertThat(picture.getTracks()).as("tracks after the new entry").containsOnlyKeys("a");
  }

  @Test
  void anotherUnreachableShardDoesNotKeepATrack() throws IOException {
    applyStatus(20_000, ",'unreachable_shards':[4]");
    assertThat(picture.getTracks()).isEmpty();
  }

  @Test
  void aliasIsShownOnlyWhileItsPrimaryDoesNotListIt() throws IOException {
    applyMessage(
        "{'type':'update','track_id':'0','version':4,'observed_at':12000,'merged_ids':['a']}");
    assertThat(picture.getTracks()).containsOnlyKeys("0");

    picture.startConnection();
    applyMessage("{'type':'update','track_id':'0','version':2,'observed_at':9000}");
    applyUpdate(6, 9_500);
    assertThat(picture.getTracks()).containsOnlyKeys("0");

    applyMessage(
        "{'type':'update','track_id':'0','previous_version':2,'version':5,'compacted':true,'observed_at':9000}");
    assertThat(picture.getTracks()).containsOnlyKeys("0", "a");
    assertThat(picture.getTracks().get("0").observedAt()).isEqualTo(9_000);
  }

  @Test
  void importReturnsToAnEarlierPositionOnlyWithALaterSteppedBackAt() throws IOException {
    applyUpdate(5, 9_000);
    String update = "{'type':'update','track_id':'a','stepped_back_at':9500,";

    applyMessage(update + "'previous_version':5,'version':6,'observed_at':2000}");
    applyMessage(update + "'previous_version':6,'version':7,'observed_at':1000}");

    assertThat(picture.getTracks().get("a").observedAt()).isEqualTo(2_000);
  }

  @Test
  void unconfirmedFollowsThePostWithinOneVersion() throws IOException {
    applyMessage(
        "{'type':'update','track_id':'a','version':5,'observed_at':9000,'unconfirmed':true}");
    assertThat(picture.getTracks().get("a").unconfirmed()).isTrue();
    picture.startConnection();
    applyUpdate(5, 9_000);
    assertThat(picture.getTracks().get("a").unconfirmed()).isFalse();
  }

  @Test
  void omissionIsADropUnlessTheTrackCanHaveLeftTheFilter() throws IOException {
    applyStatus(20_000, "");
    picture = createPicture(Filter.ALL.withAffiliation("friend"));
    showTrackAndFailOver();
    applyStatus(20_000, "");
    assertThat(removals)
        .extracting(Removal::dropped, Removal::missed)
        .containsExactly(tuple(true, true), tuple(false, true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'drop','track_id':'a','previous_version':5,'version':6,'merged_into':'0'}",
        "{'type':'update','track_id':'0','version':4,'observed_at':9000,'merged_ids':['a']}"
      })
  void removalOfAnAliasNamesItsPrimary(String message) throws IOException {
    applyUpdate(5, 9_000);
    applyMessage(message);
    assertThat(removals)
        .extracting(Removal::trackId, Removal::dropped, Removal::mergedInto)
        .containsExactly(tuple("a", true, "0"));
  }

  private ClientPicture createPicture(Filter filter) {
    PictureObserver observer =
        new PictureObserver() {
          @Override
          public void onUpdate(Track track, long previousVersion) {}

          @Override
          public void onRemoval(Removal removal) {
            removals.add(removal);
          }
        };
    return new ClientPicture(observer, new DecisionClock(), new ReadHistory(), filter);
  }

  private void applyUpdate(int version, int observedAt) throws IOException {
    applyMessage(
        "{'type':'update','track_id':'a','shard':3,'version':%d,'observed_at':%d}"
            .formatted(version, observedAt));
  }

  private void applyStatus(int timeMillis, String members) throws IOException {
    applyMessage("{'type':'status','connected':true,'time':" + timeMillis + members + "}");
  }

  private void applyMessage(String message) throws IOException {
    picture.applyMessage(
        Json.MAPPER.readTree(message.replace('\'', '"')), URI.create("http://post.invalid"));
  }
}
