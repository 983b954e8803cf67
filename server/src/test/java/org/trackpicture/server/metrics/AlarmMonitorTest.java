package org.trackpicture.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.access.CertificateValidity;
import org.trackpicture.server.fanout.FakePost;

class AlarmMonitorTest {
  @Test
  void reachableMemberOfAStoppedShardIsNotCalledUnreachable() {
    try (FakePost post = new FakePost()) {
      assertThat(AlarmMonitor.describeLostMembers(post.getStatus(), Set.of("falcon", "osprey")))
          .isEqualTo("falcon is unreachable, and osprey has restarted");
    }
  }

  @ParameterizedTest
  @CsvSource({"RECOVERING, RECOVERING", "CONNECTED, PAIR_UNREACHABLE"})
  void alarmNamesStalledDisks(PostStatus.State state, Alarm.Kind kind) {
    AlarmMonitor monitor = new AlarmMonitor(Map::of, List::of, List.of());
    try (FakePost post = new FakePost()) {
      post.state = state;
      post.unreachableShard = 0;
      assertThat(monitor.getAlarms(post.getStatus()).get(0).detail()).doesNotContain("disk");

      post.stalledPostNames = List.of("osprey");

      Alarm alarm = monitor.getAlarms(post.getStatus()).get(0);
      assertThat(alarm.kind()).isEqualTo(kind);
      assertThat(alarm.detail()).endsWith("; osprey has a full or stalled disk");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "40, 1"})
  void federatesRefusedTracksRaiseAnAlarm(int refusedCount, int expectedCount) {
    List<Alarm> alarms = new ArrayList<>();

    AlarmMonitor.addFederateAlarm(new FederateStatus("alpha", 0, 100, 10, refusedCount), alarms);

    assertThat(alarms)
        .hasSize(expectedCount)
        .allMatch(alarm -> alarm.kind() == Alarm.Kind.FEDERATE_LAGGING);
  }

  @Test
  void cutOffAlarmNamesBothCauses() {
    AlarmMonitor monitor = new AlarmMonitor(Map::of, List::of, List.of());
    try (FakePost post = new FakePost()) {
      post.state = PostStatus.State.CUT_OFF;

      assertThat(monitor.getAlarms(post.getStatus()).get(0).detail())
          .contains("no contact with a quorum", "gets no updates");
    }
  }

  @Test
  void alarmsNameTheAwaitedCommandTheForeignPostsAndTheLastSavedTime() {
    AlarmMonitor monitor = new AlarmMonitor(Map::of, List::of, List.of());
    try (FakePost post = new FakePost()) {
      post.state = PostStatus.State.RECOVERING;
      post.historyStatus =
          new HistoryStatus(HistoryStatus.Command.SET_ASIDE_DATA, List.of(1), null);
      post.diskRecovery = new PostStatus.DiskRecovery(List.of(0), 1_800_000_000_500L);

      assertThat(monitor.getAlarms(post.getStatus()))
          .map(Alarm::detail)
          .satisfiesExactly(
              detail ->
                  assertThat(detail)
                      .endsWith(
                          "run `admin set-aside-data kestrel`, or `admin restore` to keep that data"),
              detail -> assertThat(detail).contains("of another history: osprey"),
              detail -> assertThat(detail).contains("until 2027-01-15T08:00:00Z", "admin restore"));
    }
  }

  @Test
  void conflictingGrantsRaiseAnAlarmThatNamesThePeers() {
    AlarmMonitor monitor = new AlarmMonitor(Map::of, List::of, List.of());
    try (FakePost post = new FakePost()) {
      post.conflictingPeerIds = List.of(1);

      assertThat(monitor.getAlarms(post.getStatus()))
          .filteredOn(alarm -> alarm.kind() == Alarm.Kind.DIGEST_MISMATCH)
          .map(Alarm::detail)
          .containsExactly(
              "kestrel has other owners for the same epochs than osprey, so the picture is split");
    }
  }

  @Test
  void onlyTheCertificateThatExpiresSoonRaisesAnAlarm() {
    Instant now = Instant.ofEpochMilli(FakePost.NOW_MILLIS);
    List<CertificateValidity> certificates =
        List.of(
            new CertificateValidity(Path.of("post.pem"), now, now.plus(Duration.ofDays(29))),
            new CertificateValidity(Path.of("ca.pem"), now, now.plus(Duration.ofDays(31))));
    try (FakePost post = new FakePost()) {
      assertThat(new AlarmMonitor(Map::of, List::of, certificates).getAlarms(post.getStatus()))
          .filteredOn(alarm -> alarm.kind() == Alarm.Kind.CERTIFICATE_EXPIRING)
          .map(Alarm::detail)
          .containsExactly(
              "kestrel uses the certificate post.pem, which expires at 2027-02-13T08:00:00Z");
    }
  }
}
