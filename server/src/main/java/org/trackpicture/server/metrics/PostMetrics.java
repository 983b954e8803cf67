package org.trackpicture.server.metrics;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;

/** A post's Prometheus metrics. Thread-safe. */
public final class PostMetrics {
  private static final String PREFIX = "trackpicture_";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final PostHandle post;
  private final List<FeedCounters> feeds = new CopyOnWriteArrayList<>();
  private final Set<List<String>> registeredCounters = ConcurrentHashMap.newKeySet();
  private final Set<String> federateNames = ConcurrentHashMap.newKeySet();
  private final Counter savedCounter = createResultCounter("saved", "");
  private final Counter supersededCounter = createResultCounter("superseded", "");
  private final Counter unknownCounter = createResultCounter("unknown", "");
  private final Map<RefusalReason, Counter> refusalCounters = new EnumMap<>(RefusalReason.class);
  private final Timer submitTimer =
      Timer.builder(PREFIX + "submit_duration")
          .description("Time from the end of a request body to the results of its reports.")
          .serviceLevelObjectives(
              IntStream.of(50, 250, 750, 1250, 2000, 5000)
                  .mapToObj(Duration::ofMillis)
                  .toArray(Duration[]::new))
          .register(registry);

  public PostMetrics(PostHandle post, FanOut fanOut, AlarmMonitor alarmMonitor) {
    this.post = post;
    for (RefusalReason reason : RefusalReason.values()) {
      refusalCounters.put(
          reason, createResultCounter("refused", ReportFields.getPublicName(reason)));
    }
    for (PostStatus.State state : PostStatus.State.values()) {
      addStatusGauge(
          "state",
          "1 while the post is in the state.",
          status -> status.state() == state ? 1 : 0,
          "state",
          ReportFields.getPublicName(state));
    }
    for (Alarm.Kind kind : Alarm.Kind.values()) {
      addStatusGauge(
          "alarm",
          "1 while the alarm is raised.",
          status ->
              alarmMonitor.getAlarms(status).stream().anyMatch(alarm -> alarm.kind() == kind)
                  ? 1
                  : 0,
          "alarm",
          ReportFields.getPublicName(kind));
    }
    addStatusGauge("tracks", "Tracks in the picture.", AlarmMonitor::getTrackCount);
    addStatusGauge(
        "lag_seconds",
        "How far the picture is behind.",
        status -> status.picture().lagMillis() / 1e3);
    addStatusGauge(
        "watched_lag_seconds",
        "How far the tracks that this post's consoles watch are behind.",
        status -> status.picture().watchedLagMillis() / 1e3);
    addStatusGauge(
        "clock_skew_seconds",
        "The local clock minus cluster time.",
        status -> status.clockSkewMillis() / 1e3);
    addStatusGauge(
        "roster_version", "The version of the roster.", status -> status.roster().version());
    addStatusGauge(
        "quorum_size", "Voters that a decision needs.", status -> status.roster().getQuorumSize());
    addStatusGauge(
        "reachable_voters",
        "Voters that this post reaches, itself included, except those with a stalled disk.",
        status ->
            status.peers().stream()
                .filter(peer -> peer.reachable() && status.roster().isVoter(peer.postId()))
                .filter(peer -> !peer.storageStalled())
                .count());
    addStatusGauge(
        "bearer",
        "Index of the bearer in use; 0 is the first.",
        status -> getOwnBearers(status).current());
    addStatusGauge(
        "silent_bearers",
        "Bearers of this post on which it hears no peer.",
        status ->
            status.roster().getPost(status.postId()).getBearers().size()
                - getOwnBearers(status).heardBearers().size());
    addStatusGauge(
        "withheld_shards",
        "Shards that have not caught up since the post started.",
        status -> AlarmMonitor.getWithheldShards(status).size());
    addStatusGauge(
        "owned_shards",
        "Shards that this post owns.",
        status -> countGrants(status, grant -> grant.owner().postId() == status.postId()));
    addStatusGauge(
        "standby_shards",
        "Shards of which this post is a standby.",
        status -> countGrants(status, grant -> grant.getMemberIds().indexOf(status.postId()) > 0));
    addGauge(
        "streams",
        "Open streams of consoles and TAK clients.",
        () -> fanOut.getStatistics().streamCount());
    addGauge(
        "congested_streams",
        "Streams whose connection does not keep up.",
        () -> fanOut.getStatistics().congestedStreamCount());
    addCounter(
        "fanout_steps",
        "Track states applied to the picture.",
        () -> fanOut.getStatistics().stepCount());
    addCounter(
        "fanout_ring_overflows",
        "Track states that found the fan-out ring full and may have been compacted.",
        () -> fanOut.getStatistics().ringOverflowCount());
    addGauge(
        "stream_unsent_bytes",
        "Data that waits for the sockets of streams and listings.",
        fanOut::getUnsentByteCount);
    addGauge(
        "local_contacts",
        "Unsaved local reports of ids that the picture lacks.",
        () -> fanOut.getLocalContacts().getContacts().size());
    addCounter(
        "local_contact_evictions",
        "Local contacts that were discarded for lack of capacity.",
        fanOut.getLocalContacts()::getEvictedCount);
    new JvmMemoryMetrics().bindTo(registry);
    addProcessorMetrics();
    new UptimeMetrics().bindTo(registry);
  }

  /** Adds a feed to the status and the metrics. {@code name} must be unique within the post. */
  public FeedCounters registerFeed(String name, String protocol) {
    FeedCounters feed = new FeedCounters(name, protocol);
    feeds.add(feed);
    addGauge(
        "feed_connected",
        "1 while the feed listens or is connected.",
        () -> feed.isConnected() ? 1 : 0,
        "feed",
        name);
    return feed;
  }

  public List<FeedCounters> getFeeds() {
    return List.copyOf(feeds);
  }

  /** {@code tags} alternates keys and values. */
  public void addGauge(String name, String help, Supplier<Number> value, String... tags) {
    registerGauge(PREFIX + name, help, value, tags);
  }

  /** Exports a monotonic count, unless one with this name and these tags exists. */
  public void addCounter(String name, String help, DoubleSupplier value, String... tags) {
    if (registeredCounters.add(Stream.concat(Stream.of(name), Stream.of(tags)).toList())) {
      // Micrometer holds the state object weakly, so the function holds the supplier.
      FunctionCounter.builder(PREFIX + name, this, unused -> value.getAsDouble())
          .description(help)
          .tags(tags)
          .register(registry);
    }
  }

  public void countResponse(int statusCode) {
    Counter.builder(PREFIX + "http_responses")
        .description("HTTP responses, by status code.")
        .tag("code", Integer.toString(statusCode))
        .register(registry)
        .increment();
  }

  /** Counts the result of one report that was submitted over HTTP. */
  public void countResult(Result result) {
    Counter counter =
        result instanceof Result.Refused refused
            ? Objects.requireNonNull(refusalCounters.get(refused.reason()))
            : result instanceof Result.Saved
                ? savedCounter
                : result instanceof Result.Superseded ? supersededCounter : unknownCounter;
    counter.increment();
  }

  public void recordSubmitDuration(long durationNanos) {
    submitTimer.record(durationNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns all metrics in the Prometheus text format. */
  public String scrapeMetrics() {
    for (String name : post.getStatus().counters().keySet()) {
      // Prometheus expects base units.
      double unitsPerValue = name.endsWith("_microseconds") ? 1e6 : 1;
      addCounter(
          name.replace("_microseconds", "_seconds"),
          ProtocolCounterHelp.getHelp(name),
          () -> post.getStatus().counters().getOrDefault(name, 0L) / unitsPerValue);
    }
    post.getStatus().federates().stream()
        .map(FederateStatus::name)
        .filter(federateNames::add)
        .forEach(this::addFederateGauges);
    for (FeedCounters feed : feeds) {
      feed.getCountsByEvent()
          .forEach(
              (event, count) ->
                  addCounter(
                      "feed_events",
                      "A feed's messages and connection events, by kind.",
                      count::sum,
                      "feed",
                      feed.getName(),
                      "event",
                      event));
      feed.getRefusalsByReason()
          .forEach(
              (reason, count) ->
                  addCounter(
                      "feed_refusals",
                      "Refusals of a feed's messages, by reason; each retry counts.",
                      count::sum,
                      "feed",
                      feed.getName(),
                      "reason",
                      reason));
    }
    return registry.scrape();
  }

  private void addFederateGauges(String name) {
    addFederateGauge(
        name,
        "connected",
        "1 while a gateway imports from the federate.",
        federate -> federate.isConnected() ? 1 : 0);
    addFederateGauge(
        name,
        "lag_seconds",
        "How far the federate's tracks are behind.",
        federate -> federate.lagMillis() / 1e3);
    addFederateGauge(
        name,
        "tracks",
        "Tracks that the federate exports to this cluster.",
        FederateStatus::importedCount);
    addFederateGauge(
        name,
        "refused_tracks",
        "Tracks of the federate that exceed its quota, or whose last update was refused.",
        FederateStatus::refusedCount);
  }

  /** The value for a revoked federate is NaN. */
  private void addFederateGauge(
      String federateName, String name, String help, Function<FederateStatus, Number> value) {
    addStatusGauge(
        "federate_" + name,
        help,
        status ->
            status.federates().stream()
                .filter(federate -> federate.name().equals(federateName))
                .findFirst()
                .map(value)
                .orElse(Double.NaN),
        "federate",
        federateName);
  }

  /** Micrometer's own binder uses names that break the Prometheus conventions. */
  private void addProcessorMetrics() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    FunctionCounter.builder("process_cpu_seconds", this, unused -> system.getProcessCpuTime() / 1e9)
        .description("Processor time of the process.")
        .register(registry);
    registerGauge(
        "process_cpu_usage",
        "The process's recent share of the machine's processor time.",
        system::getProcessCpuLoad);
    registerGauge(
        "system_cpu_usage",
        "The recently used share of the machine's processor time.",
        system::getCpuLoad);
    registerGauge(
        "system_load_average_1m",
        "The machine's load average over one minute.",
        system::getSystemLoadAverage);
    registerGauge(
        "system_cpus", "Processors that the process can use.", system::getAvailableProcessors);
  }

  private void registerGauge(String name, String help, Supplier<Number> value, String... tags) {
    Gauge.builder(name, value).description(help).tags(tags).register(registry);
  }

  private Counter createResultCounter(String status, String reason) {
    return Counter.builder(PREFIX + "report_results")
        .description("Results of the reports that were submitted over HTTP.")
        .tags("status", status, "reason", reason)
        .register(registry);
  }

  private void addStatusGauge(
      String name, String help, Function<PostStatus, Number> value, String... tags) {
    addGauge(name, help, () -> value.apply(post.getStatus()), tags);
  }

  private static PostStatus.BearerUse getOwnBearers(PostStatus status) {
    return status.peers().stream()
        .filter(peer -> peer.postId() == status.postId())
        .map(PostStatus.Peer::bearers)
        .findFirst()
        .orElse(PostStatus.BearerUse.PRIMARY);
  }

  private static long countGrants(PostStatus status, Predicate<Grant> isCounted) {
    return status.shards().stream()
        .map(PostStatus.Shard::grant)
        .filter(Objects::nonNull)
        .filter(isCounted)
        .count();
  }
}
