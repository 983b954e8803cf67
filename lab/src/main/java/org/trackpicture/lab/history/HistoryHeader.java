package org.trackpicture.lab.history;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.scenario.ConsoleGroup;

/**
 * Describes one agent's history. Every time in a history is in ms since {@code startMillis}.
 *
 * @param run what all agents of one run have in common
 * @param recordingStartMillis positive if the agent started after the run
 * @param processorCount processors of the agent's machine
 */
public record HistoryHeader(
    int formatVersion,
    Run run,
    int recordingStartMillis,
    int processorCount,
    List<ConsoleInfo> consoles) {
  public static final int FORMAT_VERSION = 4;

  /**
   * One run of a scenario.
   *
   * @param traceFile name of the replayed trace, or null for synthetic load
   * @param sampling the history holds one in this many tracks
   * @param shardHomes each shard's home post, or an empty string for a pool shard
   * @param objectCount the objects of a multi-sensor load, or 0 for another load
   */
  public record Run(
      String scenario,
      long seed,
      double scale,
      @Nullable String traceFile,
      long startMillis,
      int warmupMillis,
      int durationMillis,
      int sampling,
      LabSpec lab,
      List<String> shardHomes,
      Map<String, Double> targets,
      int objectCount) {
    public int getLoadEndMillis() {
      return warmupMillis + durationMillis;
    }

    public String getPostName(int postIndex) {
      return postIndex < 0 ? "(none)" : lab.posts().get(postIndex).name();
    }

    public String formatMembers(Event.GrantSeen grant) {
      return grant.listMembers().stream().map(this::getPostName).collect(Collectors.joining("/"));
    }

    public boolean hasRadioLink(int postIndex) {
      return lab.posts().get(postIndex).hasRadioLink();
    }

    public ShardMap createShardMap() {
      List<String> homeNames =
          shardHomes.stream().filter(name -> !name.isEmpty()).distinct().toList();
      int poolShardCount = Collections.frequency(shardHomes, "");
      return new ShardMap(
          homeNames,
          (shardHomes.size() - poolShardCount) / Math.max(1, homeNames.size()),
          poolShardCount);
    }
  }

  /**
   * One recording console.
   *
   * @param index unique in the scenario
   * @param filter the stream's query parameters; empty for the whole picture
   */
  public record ConsoleInfo(
      int index,
      int postIndex,
      ConsoleGroup.Behavior behavior,
      String filter,
      boolean priority,
      boolean measured) {
    public boolean hasFilter() {
      return !filter.isEmpty();
    }

    public String describe(Run run) {
      return "console " + index + " at " + run.getPostName(postIndex);
    }
  }
}
