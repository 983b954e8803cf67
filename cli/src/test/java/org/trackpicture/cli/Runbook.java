package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The commands of one section of docs/operations.md, which a test must run in their order. */
final class Runbook implements AutoCloseable {
  private static final Path MANUAL_FILE = Path.of("../docs/operations.md");
  private static final Pattern HEADING = Pattern.compile("(?m)^##+ (.+)$");

  /** A code span, or a line of a code block without its comment. */
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:`(?:trackpicture )?|^trackpicture )((?:admin|status)\\b[^`#\\n]*)");

  private static final Pattern PLACEHOLDER = Pattern.compile("[A-Z][A-Z_:]+(,?\\.\\.\\.)?");

  private final InstalledArchive archive;
  private final Deque<String> commands;

  Runbook(InstalledArchive archive, String heading) throws IOException {
    this.archive = archive;
    commands = new ArrayDeque<>(readCommands().get(heading));
  }

  /** Returns the commands by heading, for the sections that have any. */
  static Map<String, List<String>> readCommands() throws IOException {
    String manual = Files.readString(MANUAL_FILE);
    String[] sections = HEADING.split(manual, -1);
    Map<String, List<String>> commandsByHeading = new LinkedHashMap<>();
    Matcher heading = HEADING.matcher(manual);
    for (int index = 1; heading.find(); index++) {
      commandsByHeading.put(
          heading.group(1),
          COMMAND.matcher(sections[index]).results().map(match -> match.group(1).strip()).toList());
    }
    commandsByHeading.values().removeIf(List::isEmpty);
    return commandsByHeading;
  }

  /** Removes the next command, and returns it with {@code values} for its placeholders. */
  String takeCommand(String... values) {
    Deque<String> remainingValues = new ArrayDeque<>(List.of(values));
    String command =
        PLACEHOLDER.matcher(commands.remove()).replaceAll(match -> remainingValues.remove());
    assertThat(remainingValues).as("values that '%s' has no placeholder for", command).isEmpty();
    return command;
  }

  /** Runs the next command, which must succeed, and returns its output. */
  String runCommand(String... values) throws IOException, InterruptedException {
    return archive.runSuccessfully(takeCommand(values));
  }

  /** Repeats the next command until it succeeds, and its output contains {@code expectedText}. */
  void runUntilOutputContains(String expectedText, String... values) {
    String command = takeCommand(values);
    InstalledCluster.waitUntil(
        () -> assertThat(archive.runSuccessfully(command)).contains(expectedText));
  }

  @Override
  public void close() {
    assertThat(commands).as("commands that did not run").isEmpty();
  }
}
