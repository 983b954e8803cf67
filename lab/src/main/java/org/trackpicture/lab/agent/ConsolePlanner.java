package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.scenario.ConsoleGroup;
import org.trackpicture.lab.scenario.Scenario;

/** Chooses each console's post and filter. Every agent of a run computes the same plan. */
public final class ConsolePlanner {
  private static final int MAX_SAMPLE_SIZE = 5000;
  private static final int MAX_SCANNED_REPORT_COUNT = 5_000_000;
  private static final long SCANNED_MILLIS = 60_000;
  private static final int REFERENCE_CONSOLE_INDEX = -1;

  /** One console, and the share of the tracks that its filter was drawn to match. */
  public record Plan(HistoryHeader.ConsoleInfo info, ConsoleFilter filter, double share) {}

  private final Random random;
  private final List<LoadReport> sample;
  private final List<Plan> plans = new ArrayList<>();
  private final Map<Integer, ConsoleFilter> sharedFiltersByPost = new HashMap<>();

  private ConsolePlanner(long seed, Iterator<LoadReport> reports) {
    random = new Random(seed);
    Map<String, LoadReport> reportsByTrack = new LinkedHashMap<>();
    for (int count = 0; count < MAX_SCANNED_REPORT_COUNT && reports.hasNext(); count++) {
      LoadReport report = reports.next();
      if (report.submitMillis() > SCANNED_MILLIS && !reportsByTrack.isEmpty()) {
        break;
      }
      if (Math.abs(report.latitudeDegrees()) <= 90 && Math.abs(report.longitudeDegrees()) <= 180) {
        reportsByTrack.put(report.trackId(), report);
      }
    }
    List<LoadReport> tracks = new ArrayList<>(reportsByTrack.values());
    Collections.shuffle(tracks, random);
    sample = List.copyOf(tracks.subList(0, Math.min(tracks.size(), MAX_SAMPLE_SIZE)));
  }

  /**
   * Filters are fitted to the first of {@code reports}. Without a measured console, each post gets
   * one.
   */
  static List<Plan> planConsoles(Scenario scenario, Iterator<LoadReport> reports) {
    ConsolePlanner planner = new ConsolePlanner(scenario.getSeed(), reports);
    scenario.consoles().forEach(planner::addGroup);
    if (planner.plans.stream().noneMatch(plan -> plan.info().measured())) {
      List<Integer> postIndexes =
          IntStream.range(0, scenario.lab().posts().size()).boxed().toList();
      planner.addGroup(
          new ConsoleGroup(
              postIndexes.size(),
              postIndexes,
              ConsoleGroup.Behavior.NORMAL,
              1,
              1,
              false,
              true,
              true));
    }
    return planner.plans;
  }

  /**
   * Returns an unfiltered console without priority for each post that has only filtered ones in
   * {@code plans}. A {@code leave} record has no position, so only an unfiltered stream shows
   * whether a track that a console lacks is outside its filter.
   */
  static List<Plan> planReferenceConsoles(List<Plan> plans) {
    Set<Integer> postIndexes = new TreeSet<>();
    plans.forEach(plan -> postIndexes.add(plan.info().postIndex()));
    plans.stream()
        .filter(plan -> !plan.info().hasFilter())
        .forEach(plan -> postIndexes.remove(plan.info().postIndex()));
    return postIndexes.stream()
        .map(
            postIndex ->
                new HistoryHeader.ConsoleInfo(
                    REFERENCE_CONSOLE_INDEX,
                    postIndex,
                    ConsoleGroup.Behavior.NORMAL,
                    "",
                    false,
                    false))
        .map(info -> new Plan(info, ConsoleFilter.ALL, 1))
        .toList();
  }

  private void addGroup(ConsoleGroup group) {
    for (int count = 0; count < group.count(); count++) {
      int postIndex = group.postIndexes().get(plans.size() % group.postIndexes().size());
      double share = group.minShare() + random.nextDouble() * (group.maxShare() - group.minShare());
      ConsoleFilter filter =
          group.sharedFilter()
              ? sharedFiltersByPost.computeIfAbsent(postIndex, key -> drawFilter(share))
              : drawFilter(share);
      plans.add(
          new Plan(
              new HistoryHeader.ConsoleInfo(
                  plans.size(),
                  postIndex,
                  group.behavior(),
                  filter.formatQuery(),
                  group.priority(),
                  group.measured()),
              filter,
              share));
    }
  }

  /** Grows a square around a random track. Half of the filters also select that track's domain. */
  private ConsoleFilter drawFilter(double share) {
    if (share >= 1 || sample.isEmpty()) {
      return ConsoleFilter.ALL;
    }
    LoadReport centre = sample.get(random.nextInt(sample.size()));
    int matchCount = (int) Math.max(1, Math.round(share * sample.size()));
    List<LoadReport> sameDomain =
        sample.stream().filter(report -> report.domain() == centre.domain()).toList();
    boolean selectsDomain = random.nextBoolean() && sameDomain.size() >= matchCount;
    double radius =
        (selectsDomain ? sameDomain : sample)
            .stream()
                .mapToDouble(
                    report ->
                        Math.max(
                            Math.abs(report.latitudeDegrees() - centre.latitudeDegrees()),
                            Math.abs(report.longitudeDegrees() - centre.longitudeDegrees())))
                .sorted()
                .toArray()[matchCount - 1];
    return new ConsoleFilter(
        toBound(centre.longitudeDegrees() - radius, 180),
        toBound(centre.latitudeDegrees() - radius, 90),
        toBound(centre.longitudeDegrees() + radius, 180),
        toBound(centre.latitudeDegrees() + radius, 90),
        selectsDomain ? centre.domain().ordinal() : -1);
  }

  private static int toBound(double degrees, int limitDegrees) {
    return (int)
        Math.round(
            Math.max(-limitDegrees, Math.min(limitDegrees, degrees))
                * ConsoleFilter.UNITS_PER_DEGREE);
  }
}
