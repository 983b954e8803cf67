package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * After any recovery, each saved statement that a surviving disk or a running post has is in the
 * picture. The seed selects the link class, the later reports and the holder's restarts.
 */
class RecoveryPropertyTest {
  private static final long EXPIRY_MILLIS = 600_000;
  private static final Description HOSTILE =
      new Description(Domain.AIR, Affiliation.HOSTILE, null, null);
  private static final Description EMERGENCY = new Description(null, null, null, "b-a-o-tbl");

  private enum Statement {
    EMERGENCY,
    CANCELLATION,
    NAME,
    AFFILIATION,
    AMENDMENT,
    /** Only members hold it, and it shows once the first sensor retracts its own. */
    SECOND_SENSOR;

    boolean isShownIn(Attributes attributes) {
      return switch (this) {
        case EMERGENCY -> attributes.isAlert();
        case CANCELLATION -> !attributes.isAlert();
        case NAME -> attributes.label().equals("NAME");
        case AFFILIATION, SECOND_SENSOR -> attributes.affiliation() == Affiliation.HOSTILE;
        case AMENDMENT -> attributes.getShownLabel().equals("AMENDED");
      };
    }
  }

  private final Map<String, Statement> statementsByTrackId = new LinkedHashMap<>();
  private SplittableRandom random;
  private ScriptedCluster script;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("recovery.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void forcedRecoveryJoinsAReturningFollower(long seed) {
    startCluster(9, seed);
    Machine holder = script.others.get(script.others.size() - 1);
    statementsByTrackId.values().remove(Statement.SECOND_SENSOR);
    recoverWithout(holder);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void forcedRecoveryJoinsAReturningMember(long seed) {
    startCluster(7, seed);
    recoverWithout(script.members.get(random.nextInt(script.members.size())));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void restoreOfRunningPostsKeepsEveryStatement(long seed) {
    startCluster(5, seed);
    // The owner after a restore is then a post that holds no log.
    script.cluster.executeAdminCommand(
        script.owner, new AdminCommand.DrainPost(script.owner.toString(), true));
    script.runUntil(
        "the owner leaves", () -> !script.getGrant().getMemberIds().contains(script.owner.postId));
    script.runForMillis(5_000);
    saveStatements();
    script.cluster.executeAdminCommand(
        script.owner, new AdminCommand.DrainPost(script.owner.toString(), false));
    script.runForMillis(1_000);
    script.cluster.history.setLossPermitted(true);

    Histories.restoreCluster(script, script.others.get(0));

    assertStatementsAreShown(script.cluster.getMachines());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void startFromOldImagesJoinsAReturningMember(long seed) {
    startCluster(5, seed);
    Machine holder = script.members.get(random.nextInt(script.members.size()));
    List<Machine> machines = script.cluster.getMachines();
    List<Machine> imagedMachines = machines.stream().filter(other -> other != holder).toList();
    List<List<byte[]>> images =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    saveStatements();
    script.cluster.history.setLossPermitted(true);
    machines.forEach(Machine::crashProcess);
    imagedMachines.forEach(machine -> machine.disk.restoreRecords(images.get(machine.postId)));
    imagedMachines.forEach(Machine::startProcess);
    script.runForMillis(20_000);

    returnHolder(holder, imagedMachines.get(0));

    assertStatementsAreShown(machines);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void secondRestoreJoinsAPostThatMissedTheFirst(long seed) {
    startCluster(5, seed);
    Machine holder = script.members.get(random.nextInt(script.members.size()));
    List<Machine> machines = script.cluster.getMachines();
    List<Machine> restoredMachines = machines.stream().filter(other -> other != holder).toList();
    List<List<byte[]>> backups =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    saveStatements();
    script.cluster.history.setLossPermitted(true);
    machines.forEach(Machine::crashProcess);
    restoredMachines.forEach(machine -> machine.disk.restoreFileCopy(backups.get(machine.postId)));
    restoredMachines.forEach(Machine::startProcess);
    script.runForMillis(15_000);
    Histories.restoreCluster(script, restoredMachines.get(0));
    returnHolder(holder, restoredMachines.get(0));

    Histories.restoreCluster(script, restoredMachines.get(0));

    assertStatementsAreShown(machines);
  }

  @Test
  void hiddenFactsOfManyTracksAreResubmittedGradually() {
    startCluster(5, 2);
    List<Request> reports =
        script.saveTracks(script.owner, 1_000).stream()
            .map(trackId -> createReport(trackId, "iff", -30_000, Description.NONE))
            .toList();
    script.cluster.submitRequests(script.owner, reports);
    script.runForMillis(5_000);
    script.cluster.history.setLossPermitted(true);
    script.cluster.executeAdminCommand(script.owner, new AdminCommand.Restore(List.of(), false));

    long count = 0;
    for (int step = 0; step < 120; step++) {
      script.runForMillis(250);
      long previousCount = count;
      count =
          ScriptedCluster.getStatus(script.standby)
              .counters()
              .getOrDefault("resubmitted_requests", 0L);
      assertThat(count - previousCount).isLessThanOrEqualTo(400);
    }
    assertThat(count).isBetween(1_000L, 1_500L);
  }

  private void startCluster(int postCount, long seed) {
    random = new SplittableRandom(seed);
    LinkClass linkClass = seed % 2 == 0 ? LinkClass.SATELLITE : LinkClass.LAN;
    script = new ScriptedCluster(Collections.nCopies(postCount, linkClass), EXPIRY_MILLIS, seed);
    for (Statement statement : Statement.values()) {
      String trackId = script.workload.getTrackId(ScriptedCluster.SHARD, 200 + statement.ordinal());
      statementsByTrackId.put(trackId, statement);
      boolean isHostile = statement == Statement.SECOND_SENSOR;
      submitRequest(createReport(trackId, "radar", 0, isHostile ? HOSTILE : Description.NONE));
      if (statement == Statement.CANCELLATION) {
        script.runForMillis(200);
        submitRequest(createReport(trackId, "radar", 0, EMERGENCY));
      }
    }
    script.runForMillis(5_000);
  }

  private void saveStatements() {
    statementsByTrackId.forEach(
        (trackId, statement) -> submitRequest(createStatement(trackId, statement)));
    script.runForMillis(5_000);
  }

  private Request createStatement(String trackId, Statement statement) {
    long nowMillis = script.cluster.scheduler.getTrueWallMillis();
    return switch (statement) {
      case EMERGENCY -> createReport(trackId, "radar", 0, EMERGENCY);
      case CANCELLATION ->
          Request.Withdrawal.createCancellation(trackId, "radar", nowMillis, AlertKind.EMERGENCY);
      case NAME -> new Request.Naming(trackId, "radar", "NAME", nowMillis);
      case AFFILIATION -> createReport(trackId, "radar", 0, HOSTILE);
      case AMENDMENT ->
          new Request.Amendment(
              trackId, 1, script.workload.createOrigin(), false, null, true, "AMENDED");
      case SECOND_SENSOR -> createReport(trackId, "iff", -30_000, HOSTILE);
    };
  }

  /** The group saves the statements while it is cut off with {@code holder}, the only survivor. */
  private void recoverWithout(Machine holder) {
    List<Machine> cutOffMachines = new ArrayList<>(script.members);
    cutOffMachines.add(holder);
    script.cluster.history.setLossPermitted(true);
    script.isolateMachines(cutOffMachines.toArray(Machine[]::new));
    script.runForMillis(7_000);
    saveStatements();
    cutOffMachines.removeAll(List.of(holder));
    cutOffMachines.forEach(Machine::crashProcess);
    if (random.nextBoolean()) {
      holder.crashProcess();
    }
    Machine survivor = script.others.get(0);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(20_000);
    // A later grant lets a former member delete its log.
    Machine standby = script.cluster.getMachine(script.getGrant().standby().postId());
    script.cluster.executeAdminCommand(
        survivor, new AdminCommand.DrainPost(standby.toString(), true));
    script.runForMillis(10_000);

    returnHolder(holder, survivor);

    List<Machine> survivors = new ArrayList<>(script.cluster.getMachines());
    survivors.removeAll(cutOffMachines);
    assertStatementsAreShown(survivors);
  }

  /** Sensors keep reporting meanwhile, and the holder crashes while it resubmits. */
  private void returnHolder(Machine holder, Machine ingress) {
    for (String trackId : statementsByTrackId.keySet()) {
      if (random.nextInt(4) > 0) {
        submitRequest(ingress, createReport(trackId, "radar", 0, Description.NONE));
      }
    }
    int epoch = script.getGrant().epoch();
    script.cluster.network.removeAllCuts();
    holder.startProcess();
    script.cluster.scheduler.runUntil(() -> getKnownEpoch(holder) >= epoch, 1, 5_000);
    for (int count = random.nextInt(3); count > 0; count--) {
      if (random.nextBoolean()) {
        holder.disk.requestCheckpoint();
      }
      script.runForMillis(random.nextInt(10, random.nextBoolean() ? 100 : 3_000));
      holder.crashProcess();
      holder.startProcess();
    }
    script.runForMillis(20_000);
  }

  private static int getKnownEpoch(Machine machine) {
    return ScriptedCluster.getStatus(machine).shards().get(ScriptedCluster.SHARD).grant().epoch();
  }

  private void assertStatementsAreShown(List<Machine> machines) {
    Description retraction = new Description(null, Affiliation.UNKNOWN, null, null);
    statementsByTrackId.forEach(
        (trackId, statement) -> {
          if (statement == Statement.SECOND_SENSOR) {
            submitRequest(machines.get(0), createReport(trackId, "radar", 0, retraction));
          }
        });
    script.runForMillis(3_000);
    for (Machine machine : machines) {
      assertThat(statementsByTrackId.keySet())
          .filteredOn(
              trackId ->
                  !statementsByTrackId
                      .get(trackId)
                      .isShownIn(machine.getProcess().getPicture().get(trackId).attributes()))
          .map(statementsByTrackId::get)
          .as("statements that %s lacks", machine)
          .isEmpty();
    }
  }

  private Request createReport(
      String trackId, String source, long offsetMillis, Description description) {
    return new Request.Report(
        trackId,
        script.workload.createReport(trackId, offsetMillis).observation(),
        source,
        description,
        Quality.NONE);
  }

  private void submitRequest(Request request) {
    submitRequest(script.owner, request);
  }

  private void submitRequest(Machine ingress, Request request) {
    assertThat(script.awaitResult(script.cluster.submitRequests(ingress, List.of(request)).get(0)))
        .isInstanceOfAny(Result.Saved.class, Result.Superseded.class);
  }
}
