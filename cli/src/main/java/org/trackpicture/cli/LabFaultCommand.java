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
      "%nProcess actions (a restart does not wait for readiness):",
      "  kill | restart POST...              SIGKILL; the same, then a start",
      "  pause | resume POST...              SIGSTOP; SIGCONT",
      "  wipe-restart POST...                restart with an empty disk",
      "  copy-disk POST...                   copy the disk",
      "  old-disk-restart POST...            restart from that copy",
      "  torn-log-restart POST...            overwrite the end of the newest log",
      "  corrupt-checkpoint-restart POST...  damage the newest checkpoint",
      "  upgrade-restart POST...             SIGTERM, then start the --next-build",
      "  downgrade-restart POST...           SIGTERM, then start the initial build",
      "  finalize-upgrade                    run that command at the first post",
      "  skew-clock POST OFFSET_MS           set the wall clock's offset",
      "  limit-cpu POST PERCENT_OF_CORE      limit the running process",
      "  reset-cpu POST...                   remove that limit",
      "Network actions (they need a scenario with links):",
      "  isolate POST...                     drop all of its frames",
      "  jam | end-jam POST...               drop the frames of its first bearer",
      "  flap POST PERIOD_MS                 the same, for half of each period",
      "  reach-only-radios POST...           cut it from every satellite post",
      "  receive-only POST...                drop the frames that it sends",
      "  partition POST,... POST,...         replace the last partition; a post on no",
      "                                      side reaches all; 'others' names the rest",
      "  cut POST POST [--one-way]           drop frames between two posts",
      "  heal                                end every network fault above",
      "  heal POST... | end-partition | end-cut POST POST   end only that fault",
      "  set-link POST KBPS [--delay-ms N] [--loss-percent N]   omitted values stay",
      "  degrade-link POST [--delay-ms N] [--loss-percent N]",
      "  set-mtu POST BYTES                  drop larger IP packets, without ICMP",
      "  reset-link POST...                  return to the scenario's link and MTU",
      "  relocate POST...                    switch between its two IP addresses"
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
