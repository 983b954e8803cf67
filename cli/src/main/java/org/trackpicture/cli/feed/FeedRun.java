package org.trackpicture.cli.feed;

import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.report.MalformedInputException;
import org.trackpicture.server.report.StrictGzipInputStream;

/** One run of {@code feed}: reads its inputs, shows progress, and prints the summary. */
public final class FeedRun {
  /** The files that macOS and Windows add to a directory or its archive. */
  private static final Pattern METADATA_ENTRY =
      Pattern.compile("(^|/)(__MACOSX/|\\._|(\\.DS_Store|Thumbs\\.db|desktop\\.ini)$)");

  private static final String STANDARD_INPUT = "-";

  /** Windows writes the names of a ZIP's entries in this charset, unless it marks them as UTF-8. */
  private static final Charset ZIP_NAME_CHARSET = Charset.forName("IBM437");

  private final FeedSummary summary = new FeedSummary();
  private final OrderedSubmitter submitter;
  private final List<InputSink> sinks = new ArrayList<>();
  private final Map<String, InputSink.FirstUse> firstUsesByTrack = new ConcurrentHashMap<>();

  /** Bytes of files, or milliseconds of synthetic load. */
  private final AtomicLong completedWork = new AtomicLong();

  public FeedRun(TrackPictureClient client, long retryMillis) {
    submitter = new OrderedSubmitter(client, summary, retryMillis);
  }

  /**
   * Returns whether every request succeeded.
   *
   * @param replaySpeed if positive, the files are shifted to the present and run side by side
   */
  public boolean submitFiles(
      List<Path> files, FeedFileReader reader, String idPrefix, double replaySpeed)
      throws IOException, InterruptedException {
    long totalBytes = 0;
    List<Callable<Boolean>> tasks = new ArrayList<>();
    List<ReplayClock> clocks =
        replaySpeed > 0 ? findRecordings(files, reader, idPrefix).createClocks(replaySpeed) : null;
    summary.setReplay(clocks != null);
    for (Path file : files) {
      totalBytes += file.toString().equals(STANDARD_INPUT) ? 0 : Files.size(file);
      String name = String.valueOf(file.getFileName());
      InputSink sink =
          new InputSink(
              name,
              expandPrefix(idPrefix, file),
              clocks == null ? null : clocks.get(sinks.size()),
              // A pipe can be a live source, which reading ahead would delay without limit.
              Files.isRegularFile(file) ? RecordSorter.DEFAULT_CAPACITY / files.size() : 0,
              submitter,
              summary,
              firstUsesByTrack);
      sinks.add(sink);
      tasks.add(
          () -> {
            readFile(file, reader, sink);
            sink.finishInput();
            return true;
          });
    }
    return runTasks(tasks, replaySpeed > 0 ? files.size() : 1, totalBytes);
  }

  /** Returns whether every report succeeded. */
  public boolean submitSyntheticLoad(LoadSettings load, long durationMillis)
      throws IOException, InterruptedException {
    ReportGenerator generator = new ReportGenerator(load);
    long startMillis = System.currentTimeMillis();
    Callable<Boolean> task =
        () -> {
          while (generator.peekSubmitMillis() < durationMillis) {
            completedWork.set(generator.peekSubmitMillis());
            InputSink.waitUntil(startMillis + generator.peekSubmitMillis());
            submitter.submitReport(ClientReports.convertReport(generator.next(), startMillis));
          }
          return true;
        };
    return runTasks(List.of(task), 1, durationMillis);
  }

  private static String expandPrefix(String idPrefix, Path file) {
    return idPrefix.replace(
        "{file}", String.valueOf(file.getFileName()).replaceFirst("(?<=.)\\..*", ""));
  }

  private Recordings findRecordings(List<Path> files, FeedFileReader reader, String idPrefix)
      throws IOException {
    Recordings recordings = new Recordings(files.size());
    for (int index = 0; index < files.size(); index++) {
      Path file = files.get(index);
      try {
        if (files.size() > 1 && Files.isRegularFile(file)) {
          readFile(
              file,
              reader,
              recordings.createSampler(
                  index, expandPrefix(idPrefix, file), RecordSorter.DEFAULT_CAPACITY));
        }
      } catch (Recordings.SampleCompleteException expected) {
        // InputSink detects a common track in the rest of the file.
      }
    }
    completedWork.set(0);
    return recordings;
  }

  private void readFile(Path file, FeedFileReader reader, FileSink sink) throws IOException {
    try (InputStream input =
        countBytes(
            file.toString().equals(STANDARD_INPUT)
                ? System.in
                : new FileInputStream(file.toFile()))) {
      String name = file.toString().toLowerCase(Locale.ROOT);
      if (name.endsWith(".zip")) {
        readArchive(new ZipInputStream(input, ZIP_NAME_CHARSET), reader, sink);
        checkArchiveEnd(file);
      } else {
        reader.readInput(name.endsWith(".gz") ? new StrictGzipInputStream(input) : input, sink);
      }
    } catch (IOException exception) {
      throw new IOException(file + ": " + ErrorMessages.describeError(exception), exception);
    }
  }

  /** A stream of entries ends without an error if the file is cut between two of them. */
  private static void checkArchiveEnd(Path file) throws IOException {
    try {
      if (Files.isRegularFile(file)) {
        new ZipFile(file.toFile(), ZIP_NAME_CHARSET).close();
      }
    } catch (ZipException | EOFException exception) {
      throw new IOException("the archive is cut short or damaged, so entries can be missing");
    }
  }

  /** Reads the files of an archive as one recording. */
  private static void readArchive(ZipInputStream archive, FeedFileReader reader, FileSink sink)
      throws IOException {
    ZipEntry entry = archive.getNextEntry();
    if (entry == null) {
      throw new IOException("the file is not a ZIP archive, or is empty");
    }
    for (; entry != null; entry = archive.getNextEntry()) {
      try {
        if (!entry.isDirectory() && !METADATA_ENTRY.matcher(entry.getName()).find()) {
          reader.readInput(archive, sink);
        }
      } catch (MalformedInputException exception) {
        throw new IOException(entry.getName() + ": " + exception.getMessage(), exception);
      }
    }
  }

  private boolean runTasks(List<Callable<Boolean>> tasks, int threadCount, long totalWork)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    CompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
    int remainingCount = tasks.stream().map(completions::submit).toList().size();
    try {
      while (remainingCount > 0) {
        Future<Boolean> completed =
            completions.poll(ProgressBar.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        remainingCount -= completed != null && completed.get() ? 1 : 0;
        sinks.forEach(InputSink::flushLiveReports);
        printProgress(totalWork);
      }
    } catch (ExecutionException exception) {
      Throwable cause =
          exception.getCause() instanceof UncheckedIOException unchecked
              ? unchecked.getCause()
              : exception.getCause();
      throw new IOException(cause == null ? exception.getMessage() : cause.getMessage(), cause);
    } finally {
      threads.shutdownNow();
      finishRun();
    }
    if (summary.getResultCount() == 0) {
      throw new IOException("the input holds no report");
    }
    return !summary.hasFailures();
  }

  private void finishRun() throws IOException, InterruptedException {
    try {
      submitter.finishSubmission();
    } finally {
      ProgressBar.eraseProgress();
      summary.printSummary(System.out);
    }
  }

  static void printNotice(String text) {
    ProgressBar.eraseProgress();
    System.err.println(text);
  }

  private void printProgress(long totalWork) {
    double fraction = totalWork == 0 ? 0 : Math.min(1, (double) completedWork.get() / totalWork);
    ProgressBar.printProgress(fraction, summary.getResultCount(), "results");
  }

  private InputStream countBytes(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int byteCount = super.read(bytes, offset, length);
        completedWork.addAndGet(Math.max(0, byteCount));
        return byteCount;
      }
    };
  }
}
