package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A cut-off group and its forced successor both change the ids a, b and c, and then meet. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveredMergeTest {
  private ScriptedCluster script;

  /** A shown track is its id, followed by "!" for an emergency and by "H" if it is hostile. */
  @ParameterizedTest
  @CsvSource({
    "'', raise c, merge c a, a! b",
    "'', merge c a, raise c, a! b",
    "'', amend c, merge c a, aH b",
    "'', merge c a, amend c, aH b",
    "raise c, cancel c, merge c a, a b",
    "raise c, merge c a, cancel c, a b",
    "merge c a, raise c, separate c, a b c!",
    "merge c a, separate c, raise c, a b c!",
    "merge c a, amend a, separate c, aH b cH",
    "merge c a;raise c, cancel c, separate c, a b c",
    "merge c a;raise c, separate c, cancel c, a b c",
    "merge c a, raise c, separate c;merge c b, a b!",
    "merge c a, raise c, separate c;merge c a, a! b",
    "merge c b, raise c, merge b a, a!",
    "'', merge c a;raise c, merge c a;amend c, a!H b",
    "'', merge c a;raise c, merge c b;amend c, a bH c!H"
  })
  void bothSidesKeepTheirUpdates(String before, String cutOff, String forced, String expected) {
    runBothSides(before, cutOff, forced);

    assertThat(script.cluster.getMachines()).map(this::describePicture).containsOnly(expected);
    long version = getTrack(script.owner, "c").version();
    script.runForMillis(10_000);
    assertThat(getTrack(script.owner, "c").version()).as("version at rest").isEqualTo(version);
  }

  private void runBothSides(String before, String cutOff, String forced) {
    script = ScriptedCluster.createLanGroups(2, 4);
    Machine survivor = script.others.get(0);
    for (String name : List.of("a", "b", "c")) {
      script.cluster.history.mergeableIds.add(getTrackId(name));
      script.cluster.history.addPossibleDrop(getTrackId(name), Long.MAX_VALUE);
      runActions(survivor, "report " + name);
    }
    runActions(survivor, before);
    script.cluster.history.setLossPermitted(true);
    script.isolateGroup();
    script.runForMillis(7_000);
    runActions(script.owner, cutOff);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(10_000);
    runActions(survivor, forced);

    script.cluster.network.removeAllCuts();
    script.runForMillis(25_000);
  }

  @ParameterizedTest
  @CsvSource({"report c, separate c", "separate c, report c", "report c, report a;separate c"})
  void separatedTrackDoesNotKeepThePositionOfItsFormerAlias(String cutOff, String forced) {
    runBothSides("merge c a", cutOff, forced);

    assertThat(script.cluster.getMachines())
        .map(machine -> getTrack(machine, "a").attributes().source())
        .containsOnly("sensor a");
  }

  private String describePicture(Machine machine) {
    return String.join(
        " ",
        Stream.of("a", "b", "c")
            .filter(name -> !getTrack(machine, name).dropped())
            .map(name -> name + describeTrack(getTrack(machine, name)))
            .toList());
  }

  private static String describeTrack(TrackState track) {
    return (track.attributes().isAlert() ? "!" : "")
        + (track.attributes().getShownAffiliation() == Affiliation.HOSTILE ? "H" : "");
  }

  private TrackState getTrack(Machine machine, String name) {
    return machine.getProcess().getPicture().get(getTrackId(name));
  }

  private String getTrackId(String name) {
    return script.workload.getTrackId(ScriptedCluster.SHARD, name.charAt(0) + 100);
  }

  private void runActions(Machine ingress, String actions) {
    for (String action : actions.isEmpty() ? new String[0] : actions.split(";", -1)) {
      Request request = createRequest(action.split(" ", -1));
      Submission submission = new Submission(ingress.getProcess(), request, 0);
      ingress
          .getProcess()
          .submitRequests(List.of(request), results -> submission.result = results.get(0));
      assertThat(script.awaitResult(submission))
          .as(action)
          .isInstanceOfAny(Result.Saved.class, Result.Superseded.class);
      script.runForMillis(1_000);
    }
  }

  private Request createRequest(String[] words) {
    String trackId = getTrackId(words[1]);
    long nowMillis = script.cluster.scheduler.getTrueWallMillis();
    return switch (words[0]) {
      case "report", "raise" ->
          new Request.Report(
              trackId,
              new Observation(
                  script.cluster.settings.precision().toTime(nowMillis),
                  500_000,
                  100_000,
                  100,
                  0,
                  0),
              "sensor " + words[1],
              new Description(null, null, null, words[0].equals("raise") ? "b-a-o-tbl" : null),
              Quality.NONE.withValidity(900));
      case "cancel" ->
          Request.Withdrawal.createCancellation(
              trackId, "sensor " + words[1], nowMillis, AlertKind.EMERGENCY);
      case "amend" ->
          new Request.Amendment(
              trackId,
              Request.NO_OPERATION_ID,
              script.workload.createOrigin(),
              true,
              Affiliation.HOSTILE,
              false,
              null);
      default ->
          new Request.Merge(
              trackId,
              Request.NO_OPERATION_ID,
              script.workload.createOrigin(),
              0,
              words.length > 2 ? getTrackId(words[2]) : "");
    };
  }
}
