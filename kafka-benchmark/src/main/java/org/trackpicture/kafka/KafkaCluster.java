package org.trackpicture.kafka;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.trackpicture.lab.agent.PostSampler;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.FileTrees;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabLinks;
import org.trackpicture.lab.cluster.LabSpec;

/** Kafka's brokers and clients as processes on a lab's links. */
final class KafkaCluster implements AutoCloseable {
  static final String TOPIC = "tracks";
  static final String CONTROLLER_FILE_NAME = "first-controller";
  private static final int BROKER_PORT = 9092;
  private static final int CONTROLLER_PORT = 9093;
  private static final long PROCESS_TIMEOUT_SECONDS = 180;

  private record Child(int postIndex, Process process, Path logFile) {}

  private final BenchmarkOptions options;
  private final List<String> arguments;
  private final LabLinks links;
  private final List<Child> brokers = new ArrayList<>();
  private final List<Child> clients = new ArrayList<>();

  /** {@code arguments} are those that gave {@code options}. */
  KafkaCluster(BenchmarkOptions options, List<String> arguments, LabSpec spec) throws IOException {
    this.options = options;
    this.arguments = arguments;
    FileTrees.deleteTree(options.getKafkaDirectory());
    links = new LabLinks(Files.createDirectories(options.getKafkaDirectory()), spec);
  }

  static Properties addBootstrapServers(Properties settings) {
    settings.setProperty(
        "bootstrap.servers", joinBrokers(index -> LabLinks.getAddress(index) + ":" + BROKER_PORT));
    return settings;
  }

  /** Returns once the topic exists. */
  void startBrokers() throws IOException, InterruptedException {
    String clusterId = Uuid.randomUuid().toString();
    List<Child> formatters = new ArrayList<>();
    for (int postIndex = 0; postIndex < RunPlan.POST_COUNT; postIndex++) {
      Files.createDirectories(options.getPostDirectory(postIndex));
      tuneTcp(postIndex);
      if (postIndex < RunPlan.BROKER_COUNT) {
        writeBrokerSettings(postIndex);
        formatters.add(
            startJava(
                postIndex,
                "kafka.tools.StorageTool",
                List.of(
                    "format",
                    "--cluster-id",
                    clusterId,
                    "--config",
                    getSettingsFile(postIndex).toString())));
      }
    }
    for (Child formatter : formatters) {
      awaitSuccess(formatter);
      brokers.add(
          startJava(
              formatter.postIndex(),
              "kafka.Kafka",
              List.of(getSettingsFile(formatter.postIndex()).toString())));
    }
    awaitSuccess(startJava(RunPlan.KILLED_POST, TopicCreator.class.getName(), arguments));
  }

  void startClients(long startMillis) throws IOException {
    for (int postIndex = 0; postIndex < RunPlan.POST_COUNT; postIndex++) {
      List<String> clientArguments =
          new ArrayList<>(List.of("--post=" + postIndex, "--start=" + startMillis));
      clientArguments.addAll(arguments);
      clients.add(startJava(postIndex, PostClient.class.getName(), clientArguments));
    }
  }

  void applyNetworkFault(Fault fault) {
    links.applyFault(fault);
  }

  void killPost(int postIndex) {
    brokers.get(postIndex).process().destroyForcibly();
    clients.get(postIndex).process().destroyForcibly();
  }

  /** Returns the bytes that the post's link has received. */
  long readReceivedBytes(int postIndex) throws IOException {
    Path pidFile =
        Files.writeString(
            options.getPostDirectory(postIndex).resolve("pid"),
            Long.toString(clients.get(postIndex).process().pid()));
    return new PostSampler(postIndex, pidFile, LabLinks.INTERFACE_NAME)
        .readSample(0)
        .orElseThrow(
            () ->
                new LabException(
                    "a Kafka client has exited; see " + clients.get(postIndex).logFile()))
        .receivedBytes();
  }

  void awaitSurvivingClients() throws InterruptedException {
    for (Child client : clients) {
      if (client.postIndex() != RunPlan.KILLED_POST) {
        awaitSuccess(client);
      }
    }
  }

  @Override
  public void close() {
    try {
      links.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A kernel that lacks a setting keeps its default, with a warning. */
  private void tuneTcp(int postIndex) throws IOException {
    Properties settings = options.readSettings("tcp");
    for (String name : settings.stringPropertyNames()) {
      try {
        links.runProgram(
            postIndex, "tee /proc/sys/net/ipv4/tcp_" + name, settings.getProperty(name));
      } catch (LabException unsupported) {
        System.err.println("warning: " + unsupported.getMessage());
      }
    }
  }

  private Path getSettingsFile(int postIndex) {
    return options.getPostDirectory(postIndex).resolve("broker.properties");
  }

  private void writeBrokerSettings(int postIndex) throws IOException {
    String address = LabLinks.getAddress(postIndex);
    Properties settings = options.readSettings("broker");
    settings.setProperty("node.id", Integer.toString(postIndex));
    settings.setProperty(
        "listeners",
        "PLAINTEXT://"
            + address
            + ":"
            + BROKER_PORT
            + ",CONTROLLER://"
            + address
            + ":"
            + CONTROLLER_PORT);
    settings.setProperty(
        "controller.quorum.voters",
        joinBrokers(index -> index + "@" + LabLinks.getAddress(index) + ":" + CONTROLLER_PORT));
    settings.setProperty(
        "log.dirs", options.getPostDirectory(postIndex).resolve("data").toString());
    try (OutputStream output = Files.newOutputStream(getSettingsFile(postIndex))) {
      settings.store(output, null);
    }
  }

  private static String joinBrokers(IntFunction<String> formatBroker) {
    return IntStream.range(0, RunPlan.BROKER_COUNT)
        .mapToObj(formatBroker)
        .collect(Collectors.joining(","));
  }

  /** Like a post, each process has its own session, and so its own share of a busy machine. */
  private Child startJava(int postIndex, String mainClass, List<String> mainArguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(links.getCommandPrefix(postIndex));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:ActiveProcessorCount=4",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass));
    command.addAll(mainArguments);
    Path logFile = options.getPostDirectory(postIndex).resolve(mainClass + ".log");
    return new Child(
        postIndex,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start(),
        logFile);
  }

  private static void awaitSuccess(Child child) throws InterruptedException {
    if (!child.process().waitFor(PROCESS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        || child.process().exitValue() != 0) {
      throw new LabException(
          "a Kafka process failed, or did not end within "
              + PROCESS_TIMEOUT_SECONDS
              + " s; see "
              + child.logFile());
    }
  }
}
