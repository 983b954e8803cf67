package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.AsterixBlocks.NOW_SECONDS;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.server.report.SensorReport;

/** Which object an id and its emergency belong to. */
class AsterixIdentityTest {
  private static final String NUMBER_ID = "asterix:25:12:7";
  private static final String SECOND_NUMBER_ID = "asterix:25:12:8";
  private static final String ADDRESS_ID = "icao:4b1908";
  private static final String ADDRESS = " 11=804b1908";
  private static final String SECOND_NUMBER = " 12=0008";
  private static final String SQUAWK_7700 = " 9=0fc0";
  private static final String FIRST_RECORD = " 13=0120";
  private static final String LAST_RECORD = " 13=0140";

  private final RecordingSink sink = new RecordingSink(FeedProtocol.COT);
  private AsterixDecoder decoder = new AsterixDecoder(Map.of());

  @ParameterizedTest
  @CsvSource({"9=0fc0, 9=0fc0", "9=0fc0, 9= 5=", "9=0fc0, 9=0000", "13=010110, 9=0280"})
  void endOfTrackKeepsItsEmergency(String signal, String lastItems) {
    sendTrack(0, 54, signal);
    sendTrack(4, 54, lastItems + LAST_RECORD);

    assertThat(getAlertIds())
        .isEqualTo(listExpectedAlertIds(NUMBER_ID, lastItems.equals(signal) ? 2 : 1));
    assertThat(getRemovals()).isEmpty();
  }

  @Test
  void recordWithoutTheSignalsSubfieldKeepsItsEmergency() {
    sendTrack(0, 54, "11=01100003");
    sendTrack(4, 54, "");

    assertThat(getAlertIds()).containsExactly(NUMBER_ID);
    assertThat(getRemovals()).isEmpty();
  }

  /** The states are radio failure, which the squawk 7600 implies, minimum fuel and downed. */
  @ParameterizedTest
  @CsvSource({"4, 1", "3, 0", "6, 0"})
  void ordinarySquawkEndsOnlyTheStateThatFollowsFromItsSquawk(int state, int expectedCount) {
    sendTrack(0, 54, "9=0f80 11=0110000" + state);
    sendTrack(4, 54, "9=0f80");
    sendTrack(8, 54, "9=0280");
    assertThat(getRemovals()).hasSize(expectedCount);

    sendTrack(12, 54, "9= 11=01100000");
    assertThat(getRemovals()).containsExactly("cancel " + NUMBER_ID + " EMERGENCY");
  }

  @ParameterizedTest
  @CsvSource({"8, 54.01, 13=0120", "8, 55.2, 13=00", "60, 55.2, 13=00"})
  void numberThatIsReusedDuringAnEmergencyGetsAnotherId(
      int second, double latitude, String status) {
    sendTrack(0, 54, SQUAWK_7700);
    sendTrack(second, latitude, status);
    sendTrack(second + 4, latitude, LAST_RECORD);

    assertThat(getPositionIds()).containsExactly(NUMBER_ID, NUMBER_ID + "-2", NUMBER_ID + "-2");
    assertThat(getRemovals()).containsExactly("withdraw " + NUMBER_ID + "-2");
  }

  @ParameterizedTest
  @CsvSource({"54.01, asterix:25:12:7", "55.2, asterix:25:12:7-2"})
  void restartedFeedContinuesAnAlertedIdOnlyNearItsPosition(double latitude, String expectedId) {
    sink.alertPositionsById.put(NUMBER_ID, new LastPosition(54, -18, 130, NOW_MILLIS));
    sendTrack(20, latitude, "");

    assertThat(getPositionIds()).containsExactly(expectedId);
  }

  @Test
  void reuseOfAFormerNumberKeepsTheEmergencyOfItsAircraft() {
    sendTrack(0, 54, SQUAWK_7700);
    sendTrack(4, 54, SQUAWK_7700 + ADDRESS);
    sendTrack(8, 54, SQUAWK_7700 + ADDRESS + SECOND_NUMBER);
    sendTrack(12, 55.2, FIRST_RECORD);
    assertThat(getAlertIds())
        .isEqualTo(
            Stream.concat(Stream.of(NUMBER_ID), listExpectedAlertIds(ADDRESS_ID, 2).stream())
                .toList());
    assertThat(getPositionIds()).last().isEqualTo(NUMBER_ID + "-2");
    assertThat(getRemovals()).isEmpty();

    sendTrack(16, 54, ADDRESS + SECOND_NUMBER);
    assertThat(getRemovals())
        .containsExactly(
            "cancel " + ADDRESS_ID + " EMERGENCY", "cancel " + NUMBER_ID + " EMERGENCY");
  }

  @Test
  void distantTargetDoesNotInheritTheAddressOfItsNumber() {
    sendTrack(0, 54, ADDRESS);
    sendTrack(60, 55.2, "");

    assertThat(getPositionIds()).containsExactly(ADDRESS_ID, NUMBER_ID);
  }

  @ParameterizedTest
  @CsvSource({"55.5, 1=190c, 12", "54.05, 1=190c, 12", "55.5, 1=190d, 13"})
  void secondAircraftWithAnAddressKeepsItsNumberAndEmergency(
      double latitude, String sensor, int sensorCode) {
    for (int second = 0; second < 20; second += 4) {
      sendTrack(second, 54, ADDRESS);
      sendTrack(second + 1, latitude, sensor + ADDRESS + SECOND_NUMBER + SQUAWK_7700);
    }

    String secondId = "asterix:25:" + sensorCode + ":8";
    assertThat(getPositionIds()).containsOnly(ADDRESS_ID, secondId);
    assertThat(getAlertIds()).isEqualTo(listExpectedAlertIds(secondId, 5));
    assertThat(getRemovals()).isEmpty();
    assertThat(sink.reports)
        .filteredOn(report -> report.trackId().equals(secondId))
        .allMatch(report -> report.description().icaoAddress() == null);
  }

  @Test
  void secondAircraftDoesNotTakeTheAddressOfOneThatWasLostInDistress() {
    for (int second = 0; second < 200; second += 4) {
      if (second < 8) {
        sendTrack(second, 54, ADDRESS + SQUAWK_7700);
      }
      sendTrack(second + 1, 54.05, ADDRESS + SECOND_NUMBER);
    }

    assertThat(getPositionIds()).last().isEqualTo(SECOND_NUMBER_ID);
    assertThat(getRemovals()).isEmpty();
  }

  @Test
  void addressThatTheRadarMarksAsADuplicateIsNoId() {
    decodeAt(0, AsterixBlocks.createNorthMarker());
    decodeAt(0, AsterixBlocks.createRadarTarget("8=4b1908 16=20"));

    assertThat(getPositionIds()).containsExactly(NUMBER_ID);
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "60, 2"})
  void twoNumbersAreOneAircraftForAFewScans(int durationSeconds, int expectedIdCount) {
    for (int second = 0; second < 100; second += 5) {
      if (second <= durationSeconds) {
        sendTrack(second, 54, ADDRESS);
      }
      sendTrack(second + 1, 54.065, ADDRESS + SECOND_NUMBER);
    }

    assertThat(Set.copyOf(getPositionIds())).hasSize(expectedIdCount).contains(ADDRESS_ID);
  }

  @Test
  void simulatedTargetDoesNotTakeTheIdOfARealAircraft() {
    sendTrack(0, 54, ADDRESS + SQUAWK_7700);
    sendTrack(1, 54.03, ADDRESS + " 1=190d 13=0180");

    assertThat(getPositionIds()).containsExactly(ADDRESS_ID, "sim:" + ADDRESS_ID);
  }

  private void sendTrack(int offsetSeconds, double latitude, String items) {
    String position =
        "5=%08x%08x "
            .formatted(
                Math.round(latitude * (1 << 25) / 180.0),
                (int) Math.round(-18.0 * (1 << 25) / 180.0));
    decodeAt(
        offsetSeconds,
        AsterixBlocks.createSystemTrack(NOW_SECONDS + offsetSeconds, position + items));
  }

  AsterixDecoder selectNextDecoder(AsterixDecoder previous) {
    return previous;
  }

  /** Returns the alerts of a signal that {@code signalRecordCount} consecutive records state. */
  List<String> listExpectedAlertIds(String trackId, int signalRecordCount) {
    return List.of(trackId);
  }

  private void decodeAt(int offsetSeconds, byte[] block) {
    decoder = selectNextDecoder(decoder);
    decoder.decodeFrame(
        Unpooled.wrappedBuffer(block), "source", NOW_MILLIS + offsetSeconds * 1_000L, sink);
  }

  private List<String> getPositionIds() {
    return sink.reports.stream()
        .filter(report -> !report.isAlert())
        .map(SensorReport::trackId)
        .toList();
  }

  private List<String> getAlertIds() {
    return sink.reports.stream().filter(SensorReport::isAlert).map(SensorReport::trackId).toList();
  }

  private List<String> getRemovals() {
    return sink.others.stream().filter(other -> other.matches("(cancel|withdraw) .*")).toList();
  }
}
