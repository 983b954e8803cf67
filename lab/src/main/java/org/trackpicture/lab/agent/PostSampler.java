package org.trackpicture.lab.agent;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.Event;

/**
 * Reads the resource use of one post on this machine from {@code /proc}.
 *
 * @param pidFile starts with the post's process id; it is read again for each sample
 * @param interfaceName the post's link, in the post's network namespace; null for none
 */
public record PostSampler(int postIndex, Path pidFile, @Nullable String interfaceName) {
  private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s*([0-9]+) kB");
  private static final int SENT_BYTES_COLUMN = 9;
  private static final int STOLEN_TICKS_COLUMN = 8;
  private static final int MILLIS_PER_TICK = 10;

  /** Returns nothing while the post is not running. */
  public Optional<Event.PostSample> readSample(int nowMillis) {
    try {
      long processId = Long.parseLong(Files.readString(pidFile).strip().split(" ", 2)[0]);
      Path processDirectory = Path.of("/proc", Long.toString(processId));
      Matcher residentSize =
          RESIDENT_SIZE.matcher(Files.readString(processDirectory.resolve("status")));
      Optional<Duration> cpuTime =
          ProcessHandle.of(processId).flatMap(process -> process.info().totalCpuDuration());
      if (!residentSize.find() || cpuTime.isEmpty()) {
        return Optional.empty();
      }
      String[] counters =
          Files.readAllLines(processDirectory.resolve("net/dev")).stream()
              .map(line -> line.strip().split("[: ]+", -1))
              .filter(columns -> columns[0].equals(interfaceName))
              .findFirst()
              .orElse(null);
      return Optional.of(
          new Event.PostSample(
              nowMillis,
              postIndex,
              processId,
              cpuTime.get().toMillis(),
              Long.parseLong(residentSize.group(1)),
              counters == null ? 0 : Long.parseLong(counters[1]),
              counters == null ? 0 : Long.parseLong(counters[SENT_BYTES_COLUMN]),
              readProtocolTimes(processDirectory)));
    } catch (IOException | NumberFormatException postIsNotRunning) {
      return Optional.empty();
    }
  }

  /** Returns null if the protocol thread has not started, or a thread ends during the search. */
  private static Event.@Nullable ThreadTimes readProtocolTimes(Path processDirectory) {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(processDirectory.resolve("task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).equals("protocol\n")) {
          String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
          List<String> processorLines =
              Files.readAllLines(Path.of("/proc/stat")).stream()
                  .filter(line -> line.startsWith("cpu"))
                  .toList();
          long stolenTicks =
              Long.parseLong(processorLines.get(0).split(" +", -1)[STOLEN_TICKS_COLUMN]);
          return new Event.ThreadTimes(
              TimeUnit.NANOSECONDS.toMillis(Long.parseLong(nanos[0])),
              TimeUnit.NANOSECONDS.toMillis(Long.parseLong(nanos[1])),
              MILLIS_PER_TICK * stolenTicks / (processorLines.size() - 1));
        }
      }
      return null;
    } catch (IOException | DirectoryIteratorException threadHasEnded) {
      return null;
    }
  }
}
