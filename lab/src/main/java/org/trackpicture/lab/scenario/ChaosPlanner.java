package org.trackpicture.lab.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LinkProfile;

/**
 * Draws a scenario's random faults from its seed. Kinds are drawn without replacement, so every
 * kind occurs before any repeats. Faults overlap, but a post has one fault at a time, and two disks
 * are never damaged close together: that could destroy both copies of a saved update.
 */
final class ChaosPlanner {
  private static final long MIN_DURATION_MILLIS = 1000;
  private static final long MAX_DURATION_MILLIS = 25_000;
  private static final long DISK_DAMAGE_SPACING_MILLIS = 40_000;
  private static final long OLD_DISK_AGE_MILLIS = 30_000;
  private static final int FLAP_COUNT = 4;

  private enum Kind {
    KILL,
    QUICK_RESTART,
    PAUSE,
    CLOCK_SKEW,
    WIPE,
    OLD_DISK,
    TORN_LOG,
    CORRUPT_CHECKPOINT,
    ISOLATE,
    FLAP,
    MINORITY_PARTITION,
    EVEN_PARTITION,
    BLACKOUT,
    CUT,
    ONE_WAY_CUT,
    SLOW_LINK,
    LOSS_BURST,
    RELOCATE,
    FAST_FLAP,
    ONLY_RADIOS,
    RECEIVE_ONLY,
    LONG_DELAY,
    /** Like the network faults, it needs root. */
    SLOW_PROCESSOR;

    boolean damagesDisk() {
      return compareTo(WIPE) >= 0 && compareTo(CORRUPT_CHECKPOINT) <= 0;
    }

    boolean splitsNetwork() {
      return compareTo(MINORITY_PARTITION) >= 0 && compareTo(BLACKOUT) <= 0;
    }
  }

  private final Scenario scenario;
  private final Random random;
  private final List<ScheduledFault> faults = new ArrayList<>();
  private final List<Kind> remainingKinds = new ArrayList<>();
  private final Map<String, Long> busyUntilMillisByPost = new HashMap<>();
  private long nextDiskDamageMillis;
  private long nextPartitionMillis;

  ChaosPlanner(Scenario scenario) {
    this.scenario = scenario;
    random = new Random(new SplittableRandom(scenario.getSeed()).nextLong());
  }

  List<ScheduledFault> planFaults() {
    long lastStartMillis =
        Math.max(scenario.durationMillis() / 2, scenario.durationMillis() - MAX_DURATION_MILLIS);
    long atMillis = 0;
    for (int index = 0; index < scenario.chaosFaultCount(); index++) {
      // One fault in four starts together with its predecessor.
      if (index == 0 || random.nextInt(4) != 0) {
        atMillis =
            (long) ((index + random.nextDouble()) * lastStartMillis / scenario.chaosFaultCount());
      }
      planFault(atMillis);
    }
    return faults;
  }

  private void planFault(long atMillis) {
    List<String> idlePosts = new ArrayList<>(scenario.lab().getPostNames());
    idlePosts.removeIf(post -> busyUntilMillisByPost.getOrDefault(post, 0L) > atMillis);
    Collections.shuffle(idlePosts, random);
    if (idlePosts.size() < 2) {
      return;
    }
    Kind kind = drawKind(atMillis);
    long durationMillis = random.nextLong(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
    addFaults(kind, idlePosts.get(0), idlePosts.get(1), atMillis, durationMillis);
    busyUntilMillisByPost.put(idlePosts.get(0), atMillis + durationMillis + 1);
    if (kind.damagesDisk()) {
      nextDiskDamageMillis = atMillis + DISK_DAMAGE_SPACING_MILLIS;
    }
    if (kind.splitsNetwork()) {
      nextPartitionMillis = atMillis + durationMillis + 1;
    }
  }

  private Kind drawKind(long atMillis) {
    Predicate<Kind> isAllowedNow =
        kind ->
            (!kind.damagesDisk() || atMillis >= nextDiskDamageMillis)
                && (!kind.splitsNetwork() || atMillis >= nextPartitionMillis);
    if (remainingKinds.stream().noneMatch(isAllowedNow)) {
      List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
      kinds.removeIf(
          kind ->
              (kind.compareTo(Kind.ISOLATE) >= 0 && !scenario.lab().hasLinks())
                  || (kind == Kind.CLOCK_SKEW && !scenario.lab().adjustableClocks()));
      Collections.shuffle(kinds, random);
      remainingKinds.addAll(kinds);
    }
    Kind kind = remainingKinds.stream().filter(isAllowedNow).findFirst().orElseThrow();
    remainingKinds.remove(kind);
    return kind;
  }

  private void addFaults(
      Kind kind, String post, String otherPost, long atMillis, long durationMillis) {
    List<String> names = new ArrayList<>(scenario.lab().getPostNames());
    Collections.shuffle(names, random);
    int linkKbps = scenario.lab().posts().get(scenario.lab().getPostIndex(post)).getLinkKbps();
    String text =
        switch (kind) {
          case KILL -> "kill " + post;
          case QUICK_RESTART -> "restart " + post;
          case PAUSE -> "pause " + post;
          case CLOCK_SKEW ->
              "skew-clock "
                  + post
                  + " "
                  + (random.nextBoolean() ? 1 : -1) * random.nextInt(10_000, 600_000);
          case WIPE -> "wipe-restart " + post;
          case OLD_DISK -> "old-disk-restart " + post;
          case TORN_LOG -> "torn-log-restart " + post;
          case CORRUPT_CHECKPOINT -> "corrupt-checkpoint-restart " + post;
          case ISOLATE, FLAP -> "isolate " + post;
          case MINORITY_PARTITION ->
              "partition "
                  + String.join(",", names.subList(0, Math.max(1, names.size() / 6)))
                  + " others";
          case EVEN_PARTITION ->
              "partition " + String.join(",", names.subList(0, names.size() / 2)) + " others";
          case BLACKOUT -> "partition " + String.join(" ", names);
          case CUT -> "cut " + post + " " + otherPost;
          case ONE_WAY_CUT -> "cut " + post + " " + otherPost + " --one-way";
          case SLOW_LINK ->
              "set-link "
                  + post
                  + " "
                  + Math.max(LinkProfile.MIN_KBPS, Math.min(256, linkKbps / 2));
          case LOSS_BURST -> "set-link " + post + " " + linkKbps + " --loss-percent 20";
          case RELOCATE -> "relocate " + post;
          case FAST_FLAP -> "flap " + post + " " + random.nextInt(500, 5001);
          case ONLY_RADIOS -> "reach-only-radios " + post;
          case RECEIVE_ONLY -> "receive-only " + post;
          case LONG_DELAY -> "degrade-link " + post + " --delay-ms 3000";
          case SLOW_PROCESSOR -> "limit-cpu " + post + " 5";
        };
    if (kind == Kind.OLD_DISK) {
      // The copy must not resume a post that an earlier fault has paused.
      long copyMillis =
          Math.max(busyUntilMillisByPost.getOrDefault(post, 0L), atMillis - OLD_DISK_AGE_MILLIS);
      faults.add(new ScheduledFault(copyMillis, Fault.parse("copy-disk " + post), null));
    }
    Fault fault = Fault.parse(text);
    int repeatCount = kind == Kind.FLAP ? FLAP_COUNT : 1;
    long stepMillis = durationMillis / (2L * repeatCount - 1);
    for (int index = 0; index < repeatCount; index++) {
      faults.add(
          new ScheduledFault(
              atMillis + 2L * index * stepMillis,
              fault,
              fault.createUndo() == null ? null : stepMillis));
    }
  }
}
