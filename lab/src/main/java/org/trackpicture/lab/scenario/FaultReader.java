package org.trackpicture.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.server.config.TomlTable;

/** Reads a scenario's {@code [[faults]]} tables, and draws their values and random posts. */
record FaultReader(LabSpec lab, long runMillis, RandomGenerator random) {
  private static final Map<String, Predicate<LabPost>> FILTERS_BY_GROUP =
      Map.of(
          "all:posts", post -> true,
          "all:satellite", post -> !post.hasRadioLink(),
          "all:radio", LabPost::hasRadioLink);
  private static final Pattern RANDOM_POSTS = Pattern.compile("any:([1-9][0-9]{0,2})");
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,9})\\.\\.([0-9]{1,9})");
  private static final long MIN_REPETITION_MILLIS = 1000;

  /** A repeated fault starts again, with new draws, whenever it ends. */
  List<ScheduledFault> readFaults(TomlTable table) {
    boolean repeats = table.getBoolean("repeat", false);
    List<ScheduledFault> faults = new ArrayList<>();
    long atMillis = table.hasKey("at_s") ? drawMillis(table, "at_s", runMillis / 1000.0) : 0;
    do {
      ScheduledFault fault = readFault(table, atMillis);
      faults.add(fault);
      long durationMillis = fault.durationMillis() == null ? 0 : fault.durationMillis();
      if (repeats && durationMillis < MIN_REPETITION_MILLIS) {
        throw table.createError("repeat", "needs a duration_s of at least 1");
      }
      atMillis += durationMillis;
    } while (repeats && atMillis < runMillis);
    return faults;
  }

  private ScheduledFault readFault(TomlTable table, long atMillis) {
    Fault fault = table.parseString("action", this::drawFault);
    checkPosts(table, fault);
    Long durationMillis = drawOptionalMillis(table, "duration_s");
    if (durationMillis != null && fault.createUndo() == null) {
      throw table.createError("duration_s", fault.action().getKeyword() + " has no duration");
    }
    Long staggerMillis = drawOptionalMillis(table, "stagger_s");
    if (staggerMillis != null && fault.groups().size() != 1) {
      throw table.createError("stagger_s", fault.action().getKeyword() + " has no list of posts");
    }
    return new ScheduledFault(
        atMillis,
        fault,
        durationMillis,
        staggerMillis,
        table.hasKey("undo")
            ? table.parseString("undo", keyword -> Fault.parse(keyword + " POST").action())
            : null);
  }

  /** Draws one of the alternatives that {@code |} separates, its numbers and its posts. */
  private Fault drawFault(String text) {
    List<String> alternatives = Pattern.compile("\\|").splitAsStream(text).toList();
    String alternative =
        alternatives.size() > 1 ? Draws.drawElements(alternatives, 1, random).get(0) : text;
    return Fault.parse(drawRanges(alternative)).mapPosts(this::expandGroup);
  }

  /** Replaces each {@code MIN..MAX} in {@code text} by a number of that range. */
  private String drawRanges(String text) {
    return RANGE
        .matcher(text)
        .replaceAll(
            range ->
                Integer.toString(
                    Draws.drawInteger(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(2)),
                        random)));
  }

  private List<String> expandGroup(String target) {
    Matcher randomPosts = RANDOM_POSTS.matcher(target);
    if (randomPosts.matches()) {
      return Draws.drawElements(lab.getPostNames(), Integer.parseInt(randomPosts.group(1)), random);
    }
    Predicate<LabPost> filter = FILTERS_BY_GROUP.get(target);
    return filter == null
        ? List.of(target)
        : lab.posts().stream().filter(filter).map(LabPost::name).toList();
  }

  private void checkPosts(TomlTable table, Fault fault) {
    try {
      for (String target : fault.getPosts()) {
        RoleSelector.findSelector(target)
            .filter(RoleSelector::hasPostName)
            .ifPresent(selector -> lab.getPostIndex(selector.getPostName(target)));
      }
      fault
          .mapPosts(
              target -> RoleSelector.findSelector(target).isPresent() ? List.of() : List.of(target))
          .resolvePosts(lab);
    } catch (LabException exception) {
      throw table.createError("action", String.valueOf(exception.getMessage()));
    }
  }

  private @Nullable Long drawOptionalMillis(TomlTable table, String key) {
    return table.hasKey(key) ? drawMillis(table, key, ScenarioReader.MAX_SECONDS) : null;
  }

  /** Draws a time from {@code key} to the same key with the prefix {@code max_}. */
  private long drawMillis(TomlTable table, String key, double limitSeconds) {
    double seconds = table.getDouble(key, 0, limitSeconds, 0);
    double maxSeconds = table.getDouble("max_" + key, seconds, limitSeconds, seconds);
    return Math.round(
        1000 * (maxSeconds > seconds ? random.nextDouble(seconds, maxSeconds) : seconds));
  }
}
