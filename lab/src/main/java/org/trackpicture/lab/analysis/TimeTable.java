package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * Formats where a run's time went, as Markdown: the stages of a report, the phases of the run, and
 * what the median, the 90th-percentile and the worst post of each link class spent their time on.
 */
public final class TimeTable {
  private static final double[] RANKS = {0.5, 0.9, 1};
  private static final List<String> RANK_NAMES = List.of("median", "90%", "worst");

  private final Analysis analysis;
  private final HistoryHeader.Run run;
  private final StringBuilder text = new StringBuilder();

  private TimeTable(Analysis analysis) {
    this.analysis = analysis;
    run = analysis.history().run();
  }

  public static String formatTables(Analysis analysis) {
    TimeTable table = new TimeTable(analysis);
    table.addStages();
    table.addPhases();
    table.addPosts();
    return table.text.toString();
  }

  private void addStages() {
    addHeader(
        "Stage of a report, ms",
        "Floor, p50 / p99",
        "p50, median post",
        "p99, median post",
        "p99, 90% of posts",
        "p99, worst post");
    PropagationFloor fastFloor = new PropagationFloor(analysis.history(), false);
    Map<WritePath, Map<Integer, Histogram>> latenciesByPath = new TreeMap<>();
    for (TrackHistory track : analysis.history().tracks()) {
      for (Submission report : track.submissions()) {
        if (report.outcome() == Outcome.SAVED && report.scheduledMillis() >= run.warmupMillis()) {
          latenciesByPath
              .computeIfAbsent(
                  WritePath.classify(run, report.postIndex(), report.ownerIndex()),
                  path -> new HashMap<>())
              .computeIfAbsent(report.postIndex(), postIndex -> new Histogram(3))
              .recordValue(Math.max(0, report.getBoundedSavedMillis() - report.scheduledMillis()));
        }
      }
    }
    latenciesByPath.forEach(
        (path, latencies) ->
            addStage(
                "Submit to saved, " + path.description,
                fastFloor.getSubmitToSaved(path),
                latencies.values().stream()));
    for (boolean radio : new boolean[] {false, true}) {
      PropagationFloor floor = radio ? new PropagationFloor(analysis.history(), true) : fastFloor;
      List<ConsoleResult> consoles = selectConsoles(radio);
      addStage(
          "Saved to shown, " + describeClass(radio),
          floor.savedToShown,
          consoles.stream().map(ConsoleResult::savedToShown));
      addStage(
          "Submit to shown, " + describeClass(radio),
          floor.submitToShown,
          consoles.stream().map(ConsoleResult::submitToShown));
    }
  }

  private void addStage(String name, Histogram floor, Stream<Histogram> latenciesByPost) {
    List<Histogram> measured = latenciesByPost.filter(post -> post.getTotalCount() > 0).toList();
    if (!measured.isEmpty()) {
      addRow(
          name,
          floor.getValueAtPercentile(50) + " / " + floor.getValueAtPercentile(99),
          selectRanks(measured.stream().map(post -> post.getValueAtPercentile(50)).sorted()).get(0),
          joinCells(
              selectRanks(measured.stream().map(post -> post.getValueAtPercentile(99)).sorted())));
    }
  }

  private void addPhases() {
    addHeader("Phase, ms", "Count", "Half finished", "90% finished", "Last");
    for (boolean radio : new boolean[] {false, true}) {
      addPhase(
          "Start, " + describeClass(radio) + ": the warm-up's last second with twice the later p99",
          selectConsoles(radio).stream().map(this::findLastLateMillis));
      addPhase(
          "Convergence, " + describeClass(radio),
          selectConsoles(radio).stream()
              .flatMap(console -> console.convergences().stream())
              .map(Convergence::durationMillis));
    }
    for (Takeover takeover : analysis.takeovers()) {
      addPhase(
          "`%s`: shards that lost their %s save again"
              .formatted(takeover.fault(), takeover.ownerLost() ? "owner" : "standby"),
          takeover.shardDurationsMillis().stream());
    }
  }

  private void addPhase(String name, Stream<Integer> durationsMillis) {
    List<Integer> sorted = durationsMillis.sorted().toList();
    if (!sorted.isEmpty()) {
      addRow(name, sorted.size(), joinCells(selectRanks(sorted.stream())));
    }
  }

  private int findLastLateMillis(ConsoleResult console) {
    double laterMillis = FigureCalculator.getPercentile(console.savedToShown(), 99);
    return IntStream.range(0, Math.min(console.p99BySecond().length, run.warmupMillis() / 1000))
        .filter(second -> console.p99BySecond()[second] > 2 * laterMillis)
        .map(second -> 1000 * (second + 1))
        .max()
        .orElse(0);
  }

  private void addPosts() {
    List<ConsoleResult> consoles = new ArrayList<>();
    List<String> titles = new ArrayList<>(List.of("Posts by their saved-to-shown p99"));
    for (boolean radio : new boolean[] {false, true}) {
      List<ConsoleResult> ranked =
          selectRanks(
              selectConsoles(radio).stream()
                  .sorted(
                      Comparator.comparingLong(
                          console -> console.savedToShown().getValueAtPercentile(99))));
      for (int rank = 0; rank < ranked.size(); rank++) {
        titles.add(describeClass(radio) + ", " + RANK_NAMES.get(rank));
      }
      consoles.addAll(ranked);
    }
    addHeader(titles.toArray(String[]::new));
    Map<String, Function<ConsoleResult, Object>> rows = new LinkedHashMap<>();
    rows.put("Name", console -> run.getPostName(console.console().postIndex()));
    rows.put("Saved to shown p99, ms", console -> console.savedToShown().getValueAtPercentile(99));
    rows.put("Seconds with a p99 over 2 s", this::countLateSeconds);
    rows.put(
        "Slowest 1%: until sent / resent / saved / shown, ms",
        console -> console.slowestStages().formatStages());
    rows.put("Groups that it was in; radios that it relayed", this::describeRoles);
    rows.put("Whole process, % of a core", formatShare(post -> getUsage(post).getCpuCores()));
    rows.put(
        "Protocol thread computes, %",
        formatShare(post -> getUsage(post).getTimeShare(Event.ThreadTimes::runMillis)));
    rows.put(
        "Protocol thread waits for a processor, %",
        formatShare(post -> getUsage(post).getTimeShare(Event.ThreadTimes::runQueueMillis)));
    rows.put(
        "Protocol thread waits for input or a timer, %",
        formatShare(
            post ->
                1
                    - getUsage(post)
                        .getTimeShare(times -> times.runMillis() + times.runQueueMillis())));
    rows.put(
        "The host withholds the machine's processors, %",
        formatShare(post -> getUsage(post).getTimeShare(Event.ThreadTimes::stolenMillis)));
    rows.put("The log waits for a sync, %", formatShare(this::measureSyncShare));
    rows.put(
        "Uplink is busy, %",
        formatShare(post -> getUsage(post).getMeanKbps(PostUsage.Step::sentBytes) / getKbps(post)));
    rows.put(
        "Downlink is busy, %",
        formatShare(
            post -> getUsage(post).getMeanKbps(PostUsage.Step::receivedBytes) / getKbps(post)));
    rows.forEach((name, cell) -> addRow(name, joinCells(consoles.stream().map(cell).toList())));
  }

  private long countLateSeconds(ConsoleResult console) {
    return Arrays.stream(console.p99BySecond())
        .skip(run.warmupMillis() / 1000)
        .filter(p99Millis -> p99Millis > Limits.SHOWN_MILLIS)
        .count();
  }

  /** Counts over the whole run, so a role that the post lost again is included. */
  private String describeRoles(ConsoleResult console) {
    int postIndex = console.console().postIndex();
    return analysis.history().getEvents(Event.GrantSeen.class).stream()
            .filter(grant -> grant.listMembers().contains(postIndex))
            .map(Event.GrantSeen::shard)
            .distinct()
            .count()
        + "; "
        + analysis.history().getEvents(Event.DutyAdded.class).stream()
            .filter(
                duty -> duty.postIndex() == postIndex && duty.duty().equals(Event.DutyAdded.RELAY))
            .map(Event.DutyAdded::servedPostIndex)
            .distinct()
            .count();
  }

  /** The counter starts again with each process, so an interval in which it falls is omitted. */
  private double measureSyncShare(int postIndex) {
    List<Event.SyncSample> samples =
        analysis.history().getEvents(Event.SyncSample.class).stream()
            .filter(sample -> sample.postIndex() == postIndex)
            .filter(sample -> sample.atMillis() >= run.warmupMillis())
            .toList();
    double syncMillis = 0;
    double elapsedMillis = 0;
    for (int index = 1; index < samples.size(); index++) {
      long increaseMillis = samples.get(index).syncMillis() - samples.get(index - 1).syncMillis();
      if (increaseMillis >= 0) {
        syncMillis += (double) increaseMillis;
        elapsedMillis += samples.get(index).atMillis() - samples.get(index - 1).atMillis();
      }
    }
    return syncMillis / elapsedMillis;
  }

  /** Returns one console per post: an unfiltered one, or else a filtered one. */
  private List<ConsoleResult> selectConsoles(boolean radio) {
    return List.copyOf(
        analysis.consoles().stream()
            .filter(result -> run.hasRadioLink(result.console().postIndex()) == radio)
            .collect(
                Collectors.toMap(
                    result -> result.console().postIndex(),
                    result -> result,
                    (first, second) -> first.console().hasFilter() ? second : first))
            .values());
  }

  private PostUsage getUsage(int postIndex) {
    return analysis.usageByPost().get(postIndex);
  }

  private int getKbps(int postIndex) {
    return run.lab().posts().get(postIndex).getLinkKbps();
  }

  private static Function<ConsoleResult, Object> formatShare(IntToDoubleFunction shareByPost) {
    return console -> {
      double share = shareByPost.applyAsDouble(console.console().postIndex());
      return Double.isFinite(share) ? String.format(Locale.ROOT, "%.1f", 100 * share) : "";
    };
  }

  /** Returns the elements at {@link #RANKS}, or none if {@code sorted} is empty. */
  private static <T> List<T> selectRanks(Stream<T> sorted) {
    List<T> values = sorted.toList();
    return Arrays.stream(RANKS)
        .filter(rank -> !values.isEmpty())
        .mapToObj(rank -> values.get((int) Math.ceil(rank * values.size()) - 1))
        .toList();
  }

  private static String describeClass(boolean radio) {
    return radio ? "radios" : "fast posts";
  }

  private static String joinCells(List<?> cells) {
    return cells.stream().map(String::valueOf).collect(Collectors.joining(" | "));
  }

  private void addHeader(String... titles) {
    text.append(text.isEmpty() ? "" : "\n");
    addRow((Object[]) titles);
    text.append("| --- ".repeat(titles.length)).append("|\n");
  }

  private void addRow(Object... cells) {
    text.append("| ").append(joinCells(List.of(cells))).append(" |\n");
  }
}
