package org.trackpicture.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.lab.agent.RunClock;
import org.trackpicture.lab.load.LoadReport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The process that produces one post's reports on schedule and, at a reader post, reads the topic.
 */
final class PostClient {
  @Mixin private BenchmarkOptions options;

  @Option(names = "--post", required = true)
  private int postIndex;

  @Option(names = "--start", required = true)
  private long startMillis;

  public static void main(String[] arguments) throws Exception {
    CommandLine.populateCommand(new PostClient(), arguments).runClient();
  }

  private void runClient() throws Exception {
    RunPlan plan = RunPlan.create(options.workloadOptions.createWorkload());
    RunClock clock = new RunClock(startMillis);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<Boolean> reader =
          executor.submit(() -> postIndex < RunPlan.BROKER_COUNT || readTopic(plan, clock));
      produceReports(plan, clock);
      reader.get();
    } finally {
      executor.shutdownNow();
    }
  }

  private void produceReports(RunPlan plan, RunClock clock)
      throws IOException, InterruptedException {
    KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(
            KafkaCluster.addBootstrapServers(options.readSettings("client", "producer")),
            new StringSerializer(),
            new ByteArraySerializer());
    try (ClientLog log =
            new ClientLog(
                options.getPostDirectory(postIndex).resolve(ClientLog.PRODUCER_FILE_NAME));
        Stream<LoadReport> reports = plan.openReports()) {
      producer.partitionsFor(KafkaCluster.TOPIC);
      Iterator<LoadReport> ownReports =
          reports.filter(report -> plan.selectPost(report) == postIndex).iterator();
      while (ownReports.hasNext()) {
        LoadReport report = ownReports.next();
        clock.sleepUntil(report.submitMillis());
        ProducerRecord<String, byte[]> record =
            encodeRecord(
                report.trackId(), plan.roundObservation(report, startMillis), plan.getPrecision());
        Future<?> unused =
            producer.send(
                record,
                (metadata, failure) -> {
                  if (failure == null) {
                    log.appendEntry(
                        new ClientLog.Entry(
                            clock.getMillis(),
                            record.key(),
                            record.timestamp(),
                            metadata.partition(),
                            0));
                  }
                });
      }
      clock.sleepUntil(plan.getEndMillis());
      producer.close(Duration.ofMillis(1));
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /**
   * The record's own time stamp holds the observation's time. Label, domain and affiliation are
   * left out, which favours Kafka.
   */
  private static ProducerRecord<String, byte[]> encodeRecord(
      String trackId, Observation observation, Precision precision) {
    ByteWriter value = new ByteWriter();
    new Observation(
            0,
            observation.latitude(),
            observation.longitude(),
            observation.altitude(),
            observation.speed(),
            observation.course())
        .writeTo(value);
    byte[] bytes = value.toByteArray();
    // The first byte is the zero time.
    return new ProducerRecord<>(
        KafkaCluster.TOPIC,
        null,
        precision.toMillis(observation.time()),
        trackId,
        Arrays.copyOfRange(bytes, 1, bytes.length));
  }

  private boolean readTopic(RunPlan plan, RunClock clock) throws IOException {
    Properties settings =
        postIndex == RunPlan.RADIO_READER
            ? options.readSettings("client", "consumer", "radio-consumer")
            : options.readSettings("client", "consumer");
    try (ClientLog log =
            new ClientLog(options.getPostDirectory(postIndex).resolve(ClientLog.READER_FILE_NAME));
        KafkaConsumer<String, byte[]> consumer =
            new KafkaConsumer<>(
                KafkaCluster.addBootstrapServers(settings),
                new StringDeserializer(),
                new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, RunPlan.BROKER_COUNT)
              .mapToObj(partition -> new TopicPartition(KafkaCluster.TOPIC, partition))
              .toList());
      while (clock.getMillis() < plan.getEndMillis()) {
        for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          log.appendEntry(
              new ClientLog.Entry(
                  clock.getMillis(),
                  record.key(),
                  record.timestamp(),
                  record.partition(),
                  record.leaderEpoch().orElse(0)));
        }
      }
    }
    return true;
  }
}
