package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

class DuplicateReportTest {
  @Test
  void onlyOneOfTwoIdenticalReportsInALargeSubmissionIsSavedAcrossATakeover() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.runForMillis(5_000);
    List<Request> reports = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      reports.add(script.workload.createReport("pool:" + index, 0));
    }
    reports.add(reports.get(0));
    List<Submission> submissions = script.cluster.submitRequests(script.others.get(0), reports);
    script.runUntil(
        "the standby has saved the last track",
        () -> script.standby.getProcess().getPicture().containsKey("pool:299"));
    script.owner.crashProcess();

    assertThat(script.awaitResult(submissions.get(0))).isInstanceOf(Result.Saved.class);
    assertThat(script.awaitResult(submissions.get(300))).isInstanceOf(Result.Superseded.class);
  }
}
