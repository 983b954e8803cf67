package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;
import static org.trackpicture.server.fanout.FakePost.SETTINGS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A cut-off post holds an unsaved emergency of "b", while the others merge or separate that id. */
class AliasContactApiTest extends ApiFixture {
  private static final Request EMERGENCY =
      createReport("b", 1_000, new Description(null, null, null, "b-a-o-tbl"));
  private static final TrackFacts PRIMARY_FACTS =
      RequestFacts.createFacts(createReport("a", 9_000, Description.NONE), SETTINGS);
  private static final TrackFacts ALIAS_FACTS =
      RequestFacts.createFacts(createReport("b", 9_000, Description.NONE), SETTINGS);
  private static final TrackFacts ALERTED_ALIAS_FACTS =
      ALIAS_FACTS.joinFacts(RequestFacts.createFacts(EMERGENCY, SETTINGS));

  private long version;

  @BeforeEach
  void saveTracksAndCutOffPost() {
    saveTrack("a", PRIMARY_FACTS);
    saveTrack("b", ALIAS_FACTS);
    post.state = PostStatus.State.CUT_OFF;
  }

  @Test
  void contactReturnsToASeparatedAliasAndEndsOnceThatHasTheEmergency() throws Exception {
    saveMerge(Phase.MERGED, ALIAS_FACTS);
    addUnsavedEmergency();
    assertThat(getContactIds()).containsExactly("a");

    saveMerge(Phase.SEPARATING, ALIAS_FACTS);
    assertThat(getContactIds()).containsExactly("b");
    assertThat(sendGet("/v1/local-contacts?known=true").text()).contains("\"alert\":true");

    saveMerge(Phase.SEPARATING, ALERTED_ALIAS_FACTS);
    assertThat(getContactIds()).isEmpty();
  }

  @Test
  void contactOfAMergedIdEndsOnceItsPrimaryHasTheEmergency() throws Exception {
    addUnsavedEmergency();
    assertThat(getContactIds()).containsExactly("b");

    saveMerge(Phase.MERGED, ALIAS_FACTS);
    assertThat(getContactIds()).hasSize(1);
    assertThat(sendGet("/v1/local-contacts?known=true").text()).contains("\"alert\":true");

    saveMerge(Phase.MERGED, ALERTED_ALIAS_FACTS);
    assertThat(getContactIds()).isEmpty();
  }

  @Test
  void contactOfAnIdThatIsMergedMeanwhileMovesToThePrimaryAndEndsWithItsCancellation()
      throws Exception {
    addUnsavedEmergency();
    saveMerge(Phase.MERGED, ALIAS_FACTS);
    assertThat(getContactIds()).containsExactly("a");

    Request cancellation =
        Request.Withdrawal.createCancellation("b", "radar", NOW_MILLIS, AlertKind.EMERGENCY);
    saveMerge(
        Phase.MERGED,
        ALERTED_ALIAS_FACTS.joinFacts(RequestFacts.createFacts(cancellation, SETTINGS)));
    assertThat(getContactIds()).isEmpty();
  }

  @Test
  void contactStaysWithAnAliasUntilThePictureHasItsDrop() throws Exception {
    addUnsavedEmergency();
    MergeState merge =
        new MergeState("", "a", NOW_MILLIS - 5_000, Phase.MERGED, Origin.NONE, false, null);
    TrackFacts merged = ALIAS_FACTS.withMerges(List.of(merge));
    saveTrack("a", PRIMARY_FACTS.joinFacts(MergedFacts.moveFacts(merged, "b", "a")));
    assertThat(getContactIds()).contains("b");

    saveTrack("b", merged);
    assertThat(getContactIds()).containsExactly("a");
  }

  @Test
  void aliasLabelKeepsTheMarkingUnderWhichItWasStated() throws Exception {
    saveMerge(Phase.MERGED, ALIAS_FACTS);
    waitForFanOut();
    post.fanOut
        .getLocalContacts()
        .addAcceptedRequests(
            List.of(
                createReport(
                    "b", 2_000, Description.ofLabel("COBRA").withValue(Field.MARKING, "SECRET")),
                createReport(
                    "b", 1_000, Description.NONE.withValue(Field.MARKING, "UNCLASSIFIED"))));
    waitForFanOut();

    assertThat(sendGet("/v1/local-contacts?known=true").text()).contains("SECRET + UNCLASSIFIED");
  }

  @Test
  void unsavedAlertIsFoundUnderItsAliasUntilTheSeparation() {
    saveMerge(Phase.MERGED, ALIAS_FACTS);
    addUnsavedEmergency();
    waitForFanOut();
    assertThat(post.fanOut.getLocalContacts().findAlertedTrack("b").id()).isEqualTo("a");

    saveMerge(Phase.SEPARATING, ALIAS_FACTS);
    waitForFanOut();
    assertThat(post.fanOut.getLocalContacts().findAlertedTrack("b").id()).isEqualTo("b");
  }

  @Test
  void primaryWithALaterPositionDoesNotEndTheContactOfAnAliasThatIsStillShown() throws Exception {
    waitForFanOut();
    post.fanOut
        .getLocalContacts()
        .addAcceptedRequests(List.of(createReport("b", 6_000, Description.NONE)));
    assertThat(getContactIds()).containsExactly("b");
    MergeState merge =
        new MergeState("", "a", NOW_MILLIS - 5_000, Phase.MERGED, Origin.NONE, false, null);
    TrackFacts merged =
        RequestFacts.createFacts(createReport("b", 2_000, Description.NONE), SETTINGS)
            .withMerges(List.of(merge));
    saveTrack(
        "a",
        RequestFacts.createFacts(createReport("a", 1_000, Description.NONE), SETTINGS)
            .joinFacts(MergedFacts.moveFacts(merged, "b", "a")));
    assertThat(getContactIds()).containsExactly("b");

    // The alias's shard catches up through a version that precedes the contact.
    saveTrack("b", RequestFacts.createFacts(createReport("b", 8_000, Description.NONE), SETTINGS));
    assertThat(getContactIds()).containsExactly("b");

    saveTrack("b", merged);
    waitForFanOut();
    assertThat(post.fanOut.getLocalContacts().findContact("b")).isNull();
  }

  @Test
  void cancelledEntryOfAnAliasLeavesItsPrimary() throws Exception {
    saveMerge(Phase.MERGED, ALIAS_FACTS);
    post.unreachableShard = SETTINGS.shardMap().getShard("b");
    sendRequest("PUT", "/v1/outbox/b", "{\"lat\":54,\"lon\":1,\"cot_type\":\"b-a-o-tbl\"}");
    assertThat(getContactIds()).containsExactly("a");

    sendRequest("DELETE", "/v1/outbox/b", "");
    assertThat(getContactIds()).isEmpty();
  }

  private void addUnsavedEmergency() {
    waitForFanOut();
    post.fanOut.getLocalContacts().addResults(List.of(EMERGENCY), List.of(new Result.Unknown()));
  }

  private void saveMerge(Phase phase, TrackFacts aliasFacts) {
    MergeState merge = new MergeState("", "a", NOW_MILLIS - 5_000, phase, Origin.NONE, false, null);
    TrackFacts merged = aliasFacts.withMerges(List.of(merge));
    saveTrack("a", PRIMARY_FACTS.joinFacts(MergedFacts.moveFacts(merged, "b", "a")));
    saveTrack("b", merged);
  }

  private void saveTrack(String trackId, TrackFacts facts) {
    TrackState state = TrackVersions.createState(trackId, facts, SETTINGS);
    post.fanOut.onTrack(
        new TrackState(
            trackId, ++version, 1, 0, state.observation(), state.attributes(), state.dropped()));
  }

  private List<String> getContactIds() throws Exception {
    waitForFanOut();
    return sendGet("/v1/local-contacts?known=true").getJson().findValuesAsText("track_id");
  }

  /** A lookup returns after the fan-out thread has applied everything before it. */
  private void waitForFanOut() {
    post.fanOut.findTrack("", false).join();
  }

  private static Request createReport(String trackId, long ageMillis, Description description) {
    return new Request.Report(
        trackId,
        SETTINGS
            .precision()
            .roundObservation(NOW_MILLIS - ageMillis, 54.3, 1, Double.NaN, Double.NaN, Double.NaN),
        "radar",
        description,
        Quality.NONE);
  }
}
