package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the system's programs, such as {@code ip} and {@code tc}. */
final class SystemCommand {
  private static final List<String> ADMIN_DIRECTORIES = List.of("/usr/sbin", "/sbin");

  private SystemCommand() {}

  /** Searches {@code PATH}, then the directories that a normal user's {@code PATH} omits. */
  static Optional<Path> findProgram(String name) {
    Stream<String> directories =
        Pattern.compile(":").splitAsStream(System.getenv().getOrDefault("PATH", ""));
    return Stream.concat(directories, ADMIN_DIRECTORIES.stream())
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Runs {@code commandLine}, which is split at spaces, and returns its output. */
  static String runCommand(String commandLine) {
    return runCommand(commandLine, "");
  }

  static String runCommand(String commandLine, String input) {
    return runCommand(List.of(commandLine.split(" ", -1)), input);
  }

  /** Throws a {@link LabException} with the output if the exit status is not 0. */
  static String runCommand(List<String> words, String input) {
    String commandLine = String.join(" ", words);
    ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
    try {
      Process process = builder.start();
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(StandardCharsets.UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new LabException("'" + commandLine + "' failed: " + output.strip());
      }
      return output;
    } catch (IOException exception) {
      throw new LabException(
          "cannot run '" + commandLine + "': " + exception.getMessage(), exception);
    }
  }
}
