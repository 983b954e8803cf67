package org.trackpicture.cli;

import java.io.PrintWriter;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.runtime.PostServer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code trackpicture} command. Exit status: 0 on success, 1 on failure, 2 on wrong usage. */
@Command(
    name = "trackpicture",
    description = "A shared track picture for command posts on unreliable links.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      InitCommand.class,
      PostCommand.class,
      StatusCommand.class,
      WatchCommand.class,
      ExportCommand.class,
      FeedCommand.class,
      AdminCommands.class,
      LabCommand.class,
      CodecBenchmarkCommand.class,
      CompletionCommand.class,
    })
public final class Main {
  private static final String DEBUG_VARIABLE = "TRACKPICTURE_DEBUG";

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    PrintWriter output = command.getErr();
    output.println(name + ": " + ErrorMessages.describeError(error));
    if (String.valueOf(error.getMessage()).startsWith("Missing required subcommand")) {
      command.usage(output);
    } else {
      UnmatchedArgumentException.printSuggestions(error, output);
      output.println("Run '" + name + " --help' for usage.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult parseResult) {
    command
        .getErr()
        .println(
            command.getCommandSpec().qualifiedName() + ": " + ErrorMessages.describeError(error));
    if (System.getenv(DEBUG_VARIABLE) != null) {
      error.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Reads the version from the JAR's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"trackpicture " + PostServer.getBuild()};
    }
  }
}
