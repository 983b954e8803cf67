package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A cut-off pair amends and drops a track, which is reported again after a forced recovery. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class RetainedDropTest {
  private final ScriptedCluster script;

  RetainedDropTest(int standbyCount) {
    script = ScriptedCluster.createGroups(standbyCount, standbyCount + 2, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningPostIsNotCurrentUntilItShowsTheTrackWithItsAmendment(boolean restarts) {
    Machine survivor = script.others.get(0);
    script.saveReport(survivor);
    script.runForMillis(1_000);
    script.cluster.history.setLossPermitted(true);
    script.isolateGroup();
    saveAtOwner(
        new Request.Amendment(
            script.trackId, 1, script.workload.createOrigin(), false, null, true, "MEDEVAC"));
    saveAtOwner(new Request.Drop(script.trackId, 2, script.workload.createOrigin()));
    script.runForMillis(10_000);
    script.crashMembersExcept(script.standby);
    if (restarts) script.standby.crashProcess();
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.saveReport(survivor);
    script.runForMillis(3_000);

    script.cluster.network.removeAllCuts();
    script.standby.startProcess();
    long returnMillis = script.cluster.scheduler.getMillis();
    script.runUntil(
        "the returning post shows the track",
        () -> {
          TrackState track = script.standby.getProcess().getPicture().get(script.trackId);
          if (track != null && !track.dropped()) return true;
          PictureStatus.Shard shard =
              ScriptedCluster.getStatus(script.standby)
                  .picture()
                  .shards()
                  .get(ScriptedCluster.SHARD);
          long absenceMillis = script.cluster.scheduler.getMillis() - returnMillis;
          assertThat(shard)
              .matches(
                  status -> restarts ? status.withheld() : status.lagMillis() >= absenceMillis,
                  "is withheld or states its lag");
          return false;
        });

    assertThat(
            script
                .standby
                .getProcess()
                .getPicture()
                .get(script.trackId)
                .attributes()
                .getShownLabel())
        .isEqualTo("MEDEVAC");
    script.runForMillis(2_000);
    assertThat(
            ScriptedCluster.getStatus(script.standby).picture().shards().get(ScriptedCluster.SHARD))
        .matches(status -> !status.withheld() && status.lagMillis() < 2_000, "is current");
  }

  private void saveAtOwner(Request request) {
    Submission submission = script.cluster.submitRequests(script.owner, List.of(request)).get(0);
    assertThat(script.awaitResult(submission)).isInstanceOf(Result.Saved.class);
  }
}
