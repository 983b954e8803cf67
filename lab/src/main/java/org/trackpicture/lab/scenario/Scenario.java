package org.trackpicture.lab.scenario;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.load.LoadSettings;

/**
 * The contents of a scenario file.
 *
 * @param coresPerPost the limit on each post's processor time, which is no fault; infinite for none
 * @param durationMillis length of the load after the warm-up
 * @param historySampling the history holds one in this many tracks
 * @param chaosFaultCount number of seeded random faults that are added to {@code faults}
 * @param targets upper bounds by {@code result.json} key
 * @param scale the factor that {@link #scaleBy} applied to the load
 */
public record Scenario(
    String name,
    LabSpec lab,
    double coresPerPost,
    LoadSettings load,
    long warmupMillis,
    long durationMillis,
    int historySampling,
    List<ConsoleGroup> consoles,
    List<ScheduledFault> faults,
    int chaosFaultCount,
    Map<String, Double> targets,
    double scale) {

  /** Throws an exception that names the file, key and value of an error. */
  public static Scenario loadFile(Path file) {
    return loadFile(file, null);
  }

  /** A {@code seed} that is not null replaces the file's. It draws every value that has a range. */
  public static Scenario loadFile(Path file, @Nullable Long seed) {
    return new ScenarioReader(file, seed).readScenario();
  }

  public long getSeed() {
    return load.seed();
  }

  public long getLoadMillis() {
    return warmupMillis + durationMillis;
  }

  /** Returns the listed and the random faults in order of time. */
  public List<ScheduledFault> createSchedule() {
    return Stream.concat(faults.stream(), new ChaosPlanner(this).planFaults().stream())
        .sorted(Comparator.comparingLong(ScheduledFault::atMillis))
        .toList();
  }

  /** Multiplies the track counts and report rates. Posts, links and consoles stay. */
  public Scenario scaleBy(double factor) {
    return new Scenario(
        name,
        lab,
        coresPerPost,
        load.scaleBy(factor),
        warmupMillis,
        durationMillis,
        historySampling,
        consoles,
        faults,
        chaosFaultCount,
        targets,
        scale * factor);
  }

  /** Removes the listed and the random faults. */
  public Scenario withoutFaults() {
    return new Scenario(
        name,
        lab,
        coresPerPost,
        load,
        warmupMillis,
        durationMillis,
        historySampling,
        consoles,
        List.of(),
        0,
        targets,
        scale);
  }

  /** A shorter duration compresses the fault schedule in proportion. */
  public Scenario withTimes(long newWarmupMillis, long newDurationMillis) {
    double factor = (double) newDurationMillis / durationMillis;
    List<ScheduledFault> scaledFaults =
        faults.stream().map(fault -> fault.scaleBy(Math.min(1, factor))).toList();
    return new Scenario(
        name,
        lab,
        coresPerPost,
        load,
        newWarmupMillis,
        newDurationMillis,
        historySampling,
        consoles,
        scaledFaults,
        (int) Math.ceil(chaosFaultCount * factor),
        targets,
        scale);
  }
}
