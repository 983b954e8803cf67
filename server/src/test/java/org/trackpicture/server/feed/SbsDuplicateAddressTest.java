package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.testing.ExpectedFailure;

/** Two aircraft, 167 km apart, state one address. A real owner sequences the feed's requests. */
class SbsDuplicateAddressTest {
  private static final String FIRST_ID = "icao:0000a1";
  private static final String SECOND_ID = "sbs:0000a1-2";
  private static final double FIRST_LATITUDE = 54;
  private static final double SECOND_LATITUDE = 55.5;

  @TempDir Path directory;
  private SequencedFeeds feeds;

  @BeforeEach
  void startFeeds() throws IOException {
    feeds = new SequencedFeeds(directory);
  }

  @AfterEach
  void closeFeeds() throws IOException {
    feeds.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emergencyStaysWithTheAircraftThatHadItAlone(boolean restarts) {
    feeds.restartsDecoders = restarts;
    sendSeconds(20, "7700", null);
    for (int second = 0; second < 20; second++) {
      sendSeconds(1, "7700", "1200");
      assertThat(describeAlerts(FIRST_ID)).containsExactly("certain");
    }

    assertThat(getLatitude(FIRST_ID)).isCloseTo(FIRST_LATITUDE, within(0.01));
    assertThat(getLatitude(SECOND_ID)).isCloseTo(SECOND_LATITUDE, within(0.01));
    assertThat(describeAlerts(SECOND_ID)).isEmpty();
    assertThat(feeds.getTrack(SECOND_ID).attributes().values().icaoAddress()).isNull();
  }

  /** Either aircraft's 7700 gives the same lines. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emergencyOfEitherAircraftIsUncertainForBoth(boolean isOfFirst) {
    sendSeconds(5, "1200", "1200");
    sendSeconds(20, isOfFirst ? "7700" : "1200", isOfFirst ? "1200" : "7700");

    assertThat(describeAlerts(FIRST_ID)).containsExactly("uncertain");
    assertThat(describeAlerts(SECOND_ID)).containsExactly("uncertain");
    assertThat(feeds.getRequests())
        .filteredOn(Request.Withdrawal.class::isInstance)
        .hasSizeLessThan(12);
  }

  /** "The first now squawks 1200" and "only the second's squawk is still heard" are equal lines. */
  @Test
  void denialThatEitherCanHaveSentLeavesTheEmergencyUncertainUntilOneHasLeft() {
    sendSeconds(20, "7700", null);
    sendSeconds(1, "7700", "1200");
    sendSeconds(20, "1200", "1200");
    assertThat(describeAlerts(FIRST_ID)).containsExactly("uncertain");

    sendSeconds(2, "7700", "1200");
    assertThat(describeAlerts(FIRST_ID)).containsExactly("certain");

    sendSeconds(125, "1200", null);
    assertThat(describeAlerts(FIRST_ID)).isEmpty();
  }

  @Test
  void aircraftThatIsLostInDistressKeepsItsTrackAndEmergency() {
    sendSeconds(3, "7700", null);
    sendSeconds(200, null, "1200");

    assertThat(describeAlerts(FIRST_ID)).containsExactly("uncertain");
    assertThat(getLatitude(FIRST_ID)).isCloseTo(FIRST_LATITUDE, within(0.01));
    assertThat(describeAlerts(SECOND_ID)).isEmpty();
  }

  @Test
  void squawkInAPositionLineIsThatAircraftsOwn() {
    sendSeconds(5, "1200", "1200");
    for (String squawk : List.of("7700", "7700", "1200")) {
      feeds.advanceSecond();
      sendLine(formatPosition(SECOND_LATITUDE, squawk));
      sendLine(formatPosition(FIRST_LATITUDE, "1200"));

      assertThat(describeAlerts(FIRST_ID)).isEmpty();
      assertThat(describeAlerts(SECOND_ID))
          .isEqualTo(squawk.equals("7700") ? List.of("certain") : List.of());
    }
  }

  @Test
  void wrongPositionOnlyDelaysTheEndOfAnEmergency() {
    sendSeconds(3, "7700", null);
    sendLine(formatPosition(SECOND_LATITUDE, ""));
    sendSeconds(17, "1200", null);

    assertThat(describeAlerts(FIRST_ID)).isEmpty();
    assertThat(feeds.getTrack(SECOND_ID)).isNull();
  }

  @Test
  void aircraftWhoseFirstPositionsWereWrongKeepsItsId() {
    sendSeconds(4, "1200", null);
    sendSeconds(4, null, "1200");
    sendSeconds(2, null, "7700");

    assertThat(getLatitude(FIRST_ID)).isCloseTo(SECOND_LATITUDE, within(0.01));
    assertThat(describeAlerts(FIRST_ID)).containsExactly("certain");
    assertThat(feeds.getTrack(SECOND_ID)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneWrongFirstPositionDoesNotSplitAnAircraftInDistress(int receiverCount) {
    for (int index = 0; index < receiverCount; index++) {
      sendLine("MSG,3,1,1,A1,1,2027/01/15,08:00:00.00" + index + ",,,,9000,,,54,18,,7700,,,,0");
    }
    sendSeconds(5, null, "7700");
    sendSeconds(1, null, "1200");

    assertThat(getLatitude(FIRST_ID)).isCloseTo(SECOND_LATITUDE, within(0.01));
    assertThat(describeAlerts(FIRST_ID)).isEmpty();
    assertThat(feeds.getTrack(SECOND_ID)).isNull();
  }

  @Test
  void bothAircraftGetBothCallsignsAndNeitherVelocity() {
    sendSeconds(5, "1200", "1200");
    sendLine("MSG,1,1,1,A1,1,,,,,SWR12,,,,,,,,,,,");
    sendLine("MSG,1,1,1,A1,1,,,,,DLH4,,,,,,,,,,,");
    sendLine("MSG,4,1,1,A1,1,,,,,,,400,90,,,0,,,,,");
    sendSeconds(1, "1200", "1200");

    for (String trackId : List.of(FIRST_ID, SECOND_ID)) {
      TrackState track = feeds.getTrack(trackId);
      assertThat(track.attributes().label()).isEqualTo("DLH4/SWR12");
      assertThat(FakePost.SETTINGS.precision().toMetresPerSecond(track.observation().speed()))
          .isNaN();
    }
  }

  @Test
  void markLeavesTheEmergencyOfAnotherSourceCertain() {
    sendSeconds(5, "1200", "1200");
    feeds.sendMessage("second", FeedProtocol.SBS, formatPosition(FIRST_LATITUDE, "7600"));
    sendSeconds(3, "7700", "1200");

    assertThat(describeAlerts(FIRST_ID)).containsExactly("certain");
  }

  @Test
  @ExpectedFailure(bug = "duplicate-address-across-feeds", message = "alerts of the first aircraft")
  void emergencyInAnotherFeedIsNotShownAtTheFirstAircraft() {
    for (int second = 0; second < 20; second++) {
      sendSeconds(1, "1200", null);
      feeds.sendMessage(
          "second", FeedProtocol.SBS, formatPosition(SECOND_LATITUDE, second < 10 ? "" : "7700"));
    }

    assertThat(describeAlerts(FIRST_ID)).as("alerts of the first aircraft").isEmpty();
  }

  /** An aircraft whose squawk is null sends nothing. */
  private void sendSeconds(int durationSeconds, String firstSquawk, String secondSquawk) {
    for (int second = 0; second < durationSeconds; second++) {
      feeds.advanceSecond();
      sendAircraft(FIRST_LATITUDE, firstSquawk);
      sendAircraft(SECOND_LATITUDE, secondSquawk);
    }
  }

  private void sendAircraft(double latitude, String squawk) {
    if (squawk != null) {
      sendLine(formatPosition(latitude, ""));
      sendLine("MSG,6,1,1,A1,1,,,,,,,,,,,," + squawk + ",0,0,0,");
    }
  }

  private String formatPosition(double latitude, String squawk) {
    double longitude = 18 + feeds.getElapsedMillis() / 1e6;
    return "MSG,3,1,1,A1,1,,,,,,9000,,,%s,%s,,%s,,,,0".formatted(latitude, longitude, squawk);
  }

  private void sendLine(String line) {
    feeds.sendMessage("first", FeedProtocol.SBS, line);
  }

  private List<String> describeAlerts(String trackId) {
    return feeds.getTrack(trackId).attributes().alerts().stream()
        .map(alert -> alert.isOrderUncertain() ? "uncertain" : "certain")
        .toList();
  }

  private double getLatitude(String trackId) {
    return FakePost.SETTINGS
        .precision()
        .toDegrees(feeds.getTrack(trackId).observation().latitude());
  }
}
