package org.trackpicture.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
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
