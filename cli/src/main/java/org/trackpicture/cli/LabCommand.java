package org.trackpicture.cli;

import picocli.CommandLine.Command;

/** Runs clusters on one machine under emulated links and faults. */
@Command(
    name = "lab",
    description = "Run a test cluster on this machine, inject faults, and check the promises.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LabUpCommand.class,
      LabFaultCommand.class,
      LabDownCommand.class,
      LabRunCommand.class,
      LabAgentCommand.class,
      LabServeCommand.class,
      LabMergeCommand.class,
      ApiBenchmarkCommand.class,
      LabSimulateCommand.class,
      LabSimulateScenarioCommand.class,
      LabSimulateScaleCommand.class,
      LabSimulateLagCommand.class
    })
final class LabCommand {}
