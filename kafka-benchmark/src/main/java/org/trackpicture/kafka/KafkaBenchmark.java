package org.trackpicture.kafka;

import static org.trackpicture.kafka.KafkaAnalysis.formatValue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.trackpicture.lab.agent.RunClock;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.run.ScenarioRunner;
import org.trackpicture.server.config.ErrorMessages;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "kafka-benchmark/run",
    mixinStandardHelpOptions = true,
    description =
        "Run one scenario through Apache Kafka and through trackpicture, and print both systems' figures. Exits 1 if trackpicture violates a promise.")
public final class KafkaBenchmark implements Callable<Integer> {
  /** Time for the clients' JVMs to start and connect. */
  private static final long CLIENT_START_MILLIS = 15_000;

  @Mixin private BenchmarkOptions options;
  @Spec private CommandSpec commandSpec;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new KafkaBenchmark())
            .setExecutionExceptionHandler(
                (exception, commandLine, parseResult) -> {
                  System.err.println("kafka-benchmark: " + ErrorMessages.describeError(exception));
                  return 2;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunPlan plan = RunPlan.create(options.workloadOptions.createWorkload());
    KafkaAnalysis kafka = new KafkaAnalysis(options, plan, runKafka(plan));
    RunResult product =
        options.isKafkaOnly
            ? null
            : new ScenarioRunner(
                    plan.workload(),
                    options.outputDirectory.resolve("trackpicture"),
                    System.out::println)
                .runScenario(LabBuilds.THIS_BUILD);
    StringBuilder text =
        new StringBuilder(
            String.format(Locale.ROOT, "%.0f reports/s%n", plan.workload().reportsPerSecond()));
    text.append(formatRow("", "Kafka", "trackpicture", "ratio"));
    kafka.figures.forEach(
        (figure, value) -> {
          double productValue = product == null ? Double.NaN : product.getFigure(figure);
          text.append(
              formatRow(
                  figure.getKey(),
                  formatValue(value),
                  formatValue(productValue),
                  Double.isFinite(value / productValue) ? formatValue(value / productValue) : "-"));
        });
    kafka.notes.forEach(note -> text.append(note).append('\n'));
    boolean hasViolations = product != null && product.hasViolations();
    text.append(
        hasViolations ? "trackpicture violated a promise; see trackpicture/report.html.\n" : "");
    Files.writeString(options.outputDirectory.resolve("comparison.txt"), text);
    System.out.print(text);
    return hasViolations ? 1 : 0;
  }

  private KafkaAnalysis.Measurements runKafka(RunPlan plan)
      throws IOException, InterruptedException {
    LabSpec spec = plan.workload().scenario().lab();
    KafkaCluster cluster =
        new KafkaCluster(options, commandSpec.commandLine().getParseResult().originalArgs(), spec);
    Thread stopHook = new Thread(cluster::close);
    Runtime.getRuntime().addShutdownHook(stopHook);
    try (cluster) {
      System.out.println("Starting " + RunPlan.BROKER_COUNT + " Kafka brokers");
      cluster.startBrokers();
      // A whole second, so that times are rounded as in any other run.
      long startMillis = (System.currentTimeMillis() + CLIENT_START_MILLIS) / 1000 * 1000;
      RunClock clock = new RunClock(startMillis);
      cluster.startClients(startMillis);
      System.out.println("Loading Kafka for " + plan.getLoadMillis() / 1000 + " s");
      clock.sleepUntil(plan.getWarmupMillis());
      long satelliteBytes = cluster.readReceivedBytes(RunPlan.SATELLITE_READER);
      long radioBytes = cluster.readReceivedBytes(RunPlan.RADIO_READER);
      List<String> radioPost = List.of(spec.posts().get(RunPlan.RADIO_READER).name());
      clock.sleepUntil(plan.isolateMillis());
      cluster.applyNetworkFault(Fault.create(Fault.Action.ISOLATE, radioPost));
      clock.sleepUntil(plan.healMillis());
      cluster.applyNetworkFault(Fault.create(Fault.Action.HEAL, radioPost));
      int healMillis = clock.getMillis();
      clock.sleepUntil(plan.killMillis());
      cluster.killPost(RunPlan.KILLED_POST);
      int killMillis = clock.getMillis();
      clock.sleepUntil(plan.getLoadMillis());
      KafkaAnalysis.Measurements measurements =
          new KafkaAnalysis.Measurements(
              startMillis,
              healMillis,
              killMillis,
              cluster.readReceivedBytes(RunPlan.SATELLITE_READER) - satelliteBytes,
              cluster.readReceivedBytes(RunPlan.RADIO_READER) - radioBytes);
      cluster.awaitSurvivingClients();
      return measurements;
    } finally {
      Lab.removeHook(stopHook);
    }
  }

  private static String formatRow(String name, String kafka, String product, String ratio) {
    return String.format("%-34s %12s %12s %8s%n", name, kafka, product, ratio);
  }
}
