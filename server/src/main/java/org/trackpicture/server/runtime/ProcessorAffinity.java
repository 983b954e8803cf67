package org.trackpicture.server.runtime;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process whose quota is less than one core on one processor. Linux applies thread
 * priorities only among the threads of a processor. On several, all ready threads spend the quota
 * equally fast, and the JIT compiler takes half of it from the protocol. journal/overload.md has
 * the measurements.
 */
final class ProcessorAffinity {
  static final long INTERVAL_MILLIS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessorAffinity.class);
  private static final String ALLOWED_PREFIX = "Cpus_allowed_list:";

  /** A processor that is idle for less than this share of the time is full. */
  private static final double MIN_IDLE_SHARE = 0.15;

  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STOLEN_COLUMN = 8;

  /** Applies a list of processors, such as {@code 0-3,8}, to all threads. */
  interface Setter {
    void setProcessors(String processorList) throws IOException;
  }

  private record Ticks(long idleCount, long totalCount) {}

  private final int postId;
  private final Path root;
  private final Setter setter;
  private final RandomGenerator random;
  private Map<Integer, Ticks> ticksByProcessor = Map.of();

  /** Null unless the process is confined. */
  private @Nullable String originalList;

  private int processor;
  private boolean hasFailed;

  /**
   * {@code postId} selects the first processor, so that posts on one machine get different ones.
   */
  ProcessorAffinity(int postId) {
    this(postId, Path.of("/"), ProcessorAffinity::runTaskset, new SplittableRandom());
  }

  ProcessorAffinity(int postId, Path root, Setter setter, RandomGenerator random) {
    this.postId = postId;
    this.root = root;
    this.setter = setter;
    this.random = random;
    hasFailed = !Files.exists(root.resolve("proc/self/cgroup"));
  }

  /** A failure only makes an overload under a quota worse. */
  void checkQuota() {
    try {
      if (!hasFailed) {
        applyQuota(ProcessorQuota.readCores(root));
      }
    } catch (IOException exception) {
      // Without a confinement nothing is left to undo, and the cause is unlikely to pass.
      hasFailed = originalList == null;
      LOGGER.debug("cannot set the processor affinity", exception);
    }
  }

  private void applyQuota(double cores) throws IOException {
    if (originalList == null && cores < 1) {
      String allowedList = readAllowedList();
      List<Integer> allowed = parseList(allowedList);
      moveToAny(List.of(allowed.get(postId % allowed.size())));
      originalList = allowedList;
    } else if (originalList != null && cores < 1) {
      leaveFullProcessor(parseList(originalList), cores);
    } else if (originalList != null) {
      setter.setProcessors(originalList);
      originalList = null;
      ticksByProcessor = Map.of();
    }
  }

  /** Other confined processes can have chosen the same processor, so only some of them move. */
  private void leaveFullProcessor(List<Integer> allowed, double cores) throws IOException {
    Map<Integer, Double> idleShares = measureIdleShares();
    if (idleShares.getOrDefault(processor, 1.0) < MIN_IDLE_SHARE && random.nextBoolean()) {
      moveToAny(
          allowed.stream()
              .filter(
                  other ->
                      idleShares.getOrDefault(other, 0.0)
                          > Math.min(cores + MIN_IDLE_SHARE, 1 - MIN_IDLE_SHARE))
              .toList());
    }
  }

  private void moveToAny(List<Integer> processors) throws IOException {
    if (!processors.isEmpty()) {
      processor = processors.get(random.nextInt(processors.size()));
      setter.setProcessors(Integer.toString(processor));
    }
  }

  /** Returns each processor's idle share since the previous call. */
  private Map<Integer, Double> measureIdleShares() throws IOException {
    Map<Integer, Ticks> previous = ticksByProcessor;
    ticksByProcessor = new HashMap<>();
    Map<Integer, Double> shares = new HashMap<>();
    for (String line : Files.readAllLines(root.resolve("proc/stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] columns = line.split(" ", -1);
        int index = Integer.parseInt(columns[0].substring("cpu".length()));
        Ticks ticks = parseTicks(columns);
        ticksByProcessor.put(index, ticks);
        Ticks earlier = previous.get(index);
        if (earlier != null && ticks.totalCount() > earlier.totalCount()) {
          shares.put(
              index,
              (double) (ticks.idleCount() - earlier.idleCount())
                  / (ticks.totalCount() - earlier.totalCount()));
        }
      }
    }
    return shares;
  }

  private static Ticks parseTicks(String[] columns) {
    long totalCount = 0;
    for (int column = 1; column <= STOLEN_COLUMN; column++) {
      totalCount += Long.parseLong(columns[column]);
    }
    return new Ticks(
        Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]), totalCount);
  }

  private String readAllowedList() throws IOException {
    for (String line : Files.readAllLines(root.resolve("proc/self/status"))) {
      if (line.startsWith(ALLOWED_PREFIX)) {
        return line.substring(ALLOWED_PREFIX.length()).strip();
      }
    }
    throw new IOException("/proc/self/status has no " + ALLOWED_PREFIX);
  }

  private static List<Integer> parseList(String processorList) {
    List<Integer> processors = new ArrayList<>();
    for (String range : processorList.split(",", -1)) {
      String[] bounds = range.split("-", -1);
      IntStream.rangeClosed(
              Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
          .forEach(processors::add);
    }
    return processors;
  }

  private static void runTaskset(String processorList) throws IOException {
    String processId = Long.toString(ProcessHandle.current().pid());
    new ProcessBuilder("taskset", "-a", "-p", "-c", processorList, processId)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }
}
