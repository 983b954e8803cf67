package org.trackpicture.lab.simulator;

import static org.trackpicture.lab.simulator.BenchmarkReplica.SOURCE_ID;
import static org.trackpicture.lab.simulator.BenchmarkReplica.SUBSCRIBER_ID;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadMix;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;

/**
 * Measures saved-to-shown time against offered load on one stream, in simulated time. Arguments:
 * link class, precision, reports per second, and optionally the radar noise in metres. System
 * properties: {@code seed}; {@code mix}, a {@link LoadMix}; {@code watched}, the fraction of tracks
 * inside a console's filter; and {@code pause_ms}, a time for which the source sends nothing, as in
 * a change of relay.
 */
public final class StreamLagBenchmark {
  private static final long WARM_UP_MILLIS = 70_000;
  private static final long FILTER_START_MILLIS = 20_000;
  private static final long PAUSE_MILLIS = Long.getLong("pause_ms", 0);
  private static final long DURATION_MILLIS = 60_000;
  private static final int POLL_INTERVAL_MILLIS = 4;

  /** One hop between satellite posts, with the wait for a frame. */
  private static final long HOP_MILLIS = 335;

  /** What a radio receives besides the picture: results and log acknowledgements. */
  private static final int OTHER_BYTES_PER_100_MILLIS = 90;

  private static final class Track {
    final ArrayDeque<Long> unshownSavedMillis = new ArrayDeque<>();
    TrackState newest;
  }

  private final Scheduler scheduler = new Scheduler();
  private final Map<String, Track> tracksById = new HashMap<>();
  private final Histogram lagMillis = new Histogram(3);
  private final BenchmarkReplica[] posts = new BenchmarkReplica[2];
  private final List<AccessLink> downlinks = new ArrayList<>();
  private final LinkClass linkClass;
  private final ClusterSettings settings;
  private final List<LogWriter> writers = new ArrayList<>();
  private final long[] shardIndexes;
  private final Histogram watchedLagMillis = new Histogram(3);
  private List<TrackFilter> filters = List.of();
  private long shownStepCount;

  private StreamLagBenchmark(LinkClass linkClass, Precision precision, LoadSettings load) {
    this.linkClass = linkClass;
    settings =
        new ClusterSettings(
            precision,
            new ShardMap(load.posts().stream().map(LoadPost::name).toList(), 2, 32),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            100_000);
    shardIndexes = new long[settings.shardMap().getShardCount()];
    List<LinkClass> linkClasses = List.of(LinkClass.SATELLITE, linkClass);
    Roster roster = ClusterLayout.of(linkClasses, settings.expiryMillis()).createRoster();
    SplittableRandom random = new SplittableRandom(load.seed());
    for (int postId : new int[] {SOURCE_ID, SUBSCRIBER_ID}) {
      AccessLink uplink = new AccessLink(scheduler, random.split(), linkClasses.get(postId));
      downlinks.add(new AccessLink(scheduler, random.split(), linkClasses.get(postId)));
      Network network =
          (peerId, datagram) ->
              uplink.transmitPacket(
                  datagram.length,
                  () ->
                      downlinks
                          .get(peerId)
                          .transmitPacket(
                              datagram.length,
                              () -> posts[peerId].links.onDatagram(postId, datagram)));
      posts[postId] =
          new BenchmarkReplica(
              postId,
              scheduler,
              roster,
              settings,
              network,
              postId == SUBSCRIBER_ID ? this::onShown : track -> {});
    }
    for (int shard = 0; shard < shardIndexes.length; shard++) {
      posts[SOURCE_ID].dissemination.installShard(shard, 1, 0, 0, List.of());
      writers.add(new LogWriter(settings.precision(), new LogPosition(1, 0), 0, List.of()));
    }
  }

  public static void main(String[] arguments) {
    int reportsPerSecond = Integer.parseInt(arguments[2]);
    long seed = Long.getLong("seed", 1);
    LoadMix mix = LoadMix.valueOf(System.getProperty("mix", "brigade").toUpperCase(Locale.ROOT));
    LoadSettings load =
        mix != LoadMix.BRIGADE
            ? LoadSettings.createField(seed, mix)
            : LoadSettings.create(
                    seed,
                    LoadSettings.createBrigade(1).posts().stream()
                        .map(post -> new LoadPost(post.name(), post.radio()))
                        .toList(),
                    Math.min(60_000, 3 * reportsPerSecond),
                    reportsPerSecond)
                .withRadarNoise(arguments.length > 3 ? Double.parseDouble(arguments[3]) : 0);
    StreamLagBenchmark benchmark =
        new StreamLagBenchmark(
            LinkClass.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
            Precision.valueOf(arguments[1].toUpperCase(Locale.ROOT)),
            load);
    System.out.println(
        String.join(" ", arguments) + ": " + benchmark.measureLag(new ReportGenerator(load)));
  }

  private String measureLag(ReportGenerator generator) {
    runUntil(FILTER_START_MILLIS, generator);
    watchSouthernTracks(Double.parseDouble(System.getProperty("watched", "0")));
    runUntil(WARM_UP_MILLIS, generator);
    watchedLagMillis.reset();
    lagMillis.reset();
    shownStepCount = 0;
    long startBytes = downlinks.get(SUBSCRIBER_ID).getTransmittedBytes();
    runUntil(WARM_UP_MILLIS + DURATION_MILLIS, generator);
    long bitCount = (downlinks.get(SUBSCRIBER_ID).getTransmittedBytes() - startBytes) * Byte.SIZE;
    return String.format(
        Locale.ROOT,
        "p50 %d ms, p99 %d ms, max %d ms, watched p99 %d ms, %.1f wire bits per state, compacted %.3f, %d kbit/s",
        lagMillis.getValueAtPercentile(50),
        lagMillis.getValueAtPercentile(99),
        lagMillis.getMaxValue(),
        watchedLagMillis.getValueAtPercentile(99),
        (double) bitCount / shownStepCount,
        1 - (double) shownStepCount / lagMillis.getTotalCount(),
        bitCount / DURATION_MILLIS);
  }

  private void watchSouthernTracks(double fraction) {
    int north =
        tracksById.values().stream()
            .mapToInt(track -> track.newest.observation().latitude())
            .sorted()
            .skip((long) (fraction * (tracksById.size() - 1)))
            .findFirst()
            .orElseThrow();
    TrackFilter all = TrackFilter.ALL;
    filters =
        fraction == 0
            ? List.of()
            : List.of(
                new TrackFilter(
                    all.west(),
                    all.south(),
                    all.east(),
                    north,
                    all.domainMask(),
                    all.affiliationMask(),
                    ""));
    posts[SUBSCRIBER_ID].dissemination.setWatchedFilters(filters);
  }

  private void runUntil(long endMillis, ReportGenerator generator) {
    long startWallMillis = scheduler.getTrueWallMillis() - scheduler.getMillis();
    while (scheduler.getMillis() < endMillis) {
      while (generator.peekSubmitMillis() <= scheduler.getMillis()) {
        LoadReport report = generator.next();
        // A report of a global track is forwarded to its owner first.
        long hopCount = report.trackId().contains("/") ? 2 : 3;
        scheduler.scheduleAfterMillis(
            hopCount * HOP_MILLIS,
            () -> publishReport(report.toRequest(settings.precision(), startWallMillis)));
      }
      if (linkClass == LinkClass.RADIO && scheduler.getMillis() % 100 == 0) {
        posts[SOURCE_ID].links.sendMessage(
            SUBSCRIBER_ID, Channel.REQUEST, new byte[OTHER_BYTES_PER_100_MILLIS]);
      }
      if (scheduler.getMillis() < WARM_UP_MILLIS
          || scheduler.getMillis() >= WARM_UP_MILLIS + PAUSE_MILLIS) {
        posts[SOURCE_ID].dissemination.runDueTasks();
      }
      posts[SOURCE_ID].links.runDueTasks();
      posts[SUBSCRIBER_ID].runDueTasks();
      scheduler.runForMillis(POLL_INTERVAL_MILLIS);
    }
  }

  private void publishReport(Request.Report report) {
    Track track = tracksById.computeIfAbsent(report.trackId(), unused -> new Track());
    TrackState previous = track.newest;
    if (previous != null && report.observation().time() <= previous.observation().time()) {
      return;
    }
    int shard = settings.shardMap().getShard(report.trackId());
    Attributes attributes =
        previous != null
            ? previous.attributes()
            : new Attributes(report.domain(), report.affiliation(), report.label(), null, null);
    track.newest =
        new TrackState(
            report.trackId(),
            previous == null ? 1 : previous.version() + 1,
            1,
            shard / 2,
            report.observation(),
            attributes,
            false);
    // A radio's source is its relay, which is one hop from the standby.
    track.unshownSavedMillis.add(
        scheduler.getMillis() - (linkClass == LinkClass.RADIO ? HOP_MILLIS : 0));
    List<LogEntry> entries =
        writers.get(shard).encodeBatch(++shardIndexes[shard], 0, List.of(track.newest));
    LogReplication logs = posts[SOURCE_ID].dissemination.getLogs();
    logs.addEntries(shard, entries);
    logs.commitEntries(shard, entries.get(0).end());
  }

  private void onShown(TrackState shown) {
    Track track = tracksById.get(shown.id());
    shownStepCount++;
    while (track.unshownSavedMillis.size() > track.newest.version() - shown.version()) {
      long delayMillis = scheduler.getMillis() - track.unshownSavedMillis.remove();
      lagMillis.recordValue(delayMillis);
      if (TrackFilter.matchesAny(filters, shown)) {
        watchedLagMillis.recordValue(delayMillis);
      }
    }
  }
}
