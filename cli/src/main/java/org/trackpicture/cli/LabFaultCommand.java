package org.trackpicture.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Fault;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Injects or ends one fault in a running lab. */
@Command(
    name = "fault",
    description = "Inject or end a fault. Returns once it is in force.",
    footer = {
      "%nProcess actions:",
      "  kill | restart | wipe-restart | pause | resume POST...",
      "  copy-disk | old-disk-restart POST...",
      "  torn-log-restart | corrupt-checkpoint-restart POST...",
      "  skew-clock POST OFFSET_MS",
      "  limit-cpu POST PERCENT_OF_CORE | reset-cpu POST...",
      "Network actions (they need a scenario with links):",
      "  isolate | reach-only-radios | receive-only POST...",
      "  flap POST PERIOD_MS",
      "  partition POST,... POST,...   'others' names the remaining posts",
      "  cut POST POST [--one-way]",
      "  heal                          end every fault of the lines above",
      "  heal POST... | end-partition | end-cut POST POST",
      "  set-link POST KBPS [--delay-ms N] [--loss-percent N]",
      "  degrade-link POST [--delay-ms N] [--loss-percent N]",
      "  set-mtu POST BYTES",
      "  reset-link | relocate POST..."
    })
final class LabFaultCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Mixin LabDirectoryOption directoryOption;

  @Option(
      names = "--one-way",
      description = "cut: drop only what the first post sends to the second.")
  boolean oneWay;

  @Option(
      names = "--delay-ms",
      paramLabel = "N",
      description = "set-link, degrade-link: one-way delay to the core.")
  @Nullable String delayMillis;

  @Option(
      names = "--loss-percent",
      paramLabel = "N",
      description = "set-link, degrade-link: loss in each direction.")
  @Nullable String lossPercent;

  @Parameters(
      arity = "1..*",
      paramLabel = "ACTION ARG",
      hideParamSyntax = true,
      description = "One of the actions below.")
  List<String> words = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    String text =
        String.join(" ", words)
            + (oneWay ? " --one-way" : "")
            + (delayMillis == null ? "" : " --delay-ms " + delayMillis)
            + (lossPercent == null ? "" : " --loss-percent " + lossPercent);
    Fault fault;
    try {
      fault = Fault.parse(text);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(
          Objects.requireNonNull(spec).commandLine(), exception.getMessage());
    }
    directoryOption.openLab().applyFault(fault);
    return 0;
  }
}
