package org.trackpicture.lab.load;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Hashes;

/**
 * An endless, seeded, open-loop stream of sensor reports in order of submit time. Memory grows with
 * the track count, not with time. Generators for disjoint sets of posts together give exactly the
 * reports of one generator for all posts. Not thread-safe.
 */
public final class ReportGenerator implements Iterator<LoadReport> {
  private static final int WHEEL_MILLIS = 1 << 14;

  private final IntPredicate postFilter;
  private final @Nullable TrackSource[] wheel = new TrackSource[WHEEL_MILLIS];
  private final ArrayDeque<LoadReport> dueReports = new ArrayDeque<>();
  private final PriorityQueue<LoadReport> delayedReports =
      new PriorityQueue<>(Comparator.comparingLong(LoadReport::submitMillis));
  private final Consumer<LoadReport> sink = this::enqueueReport;
  private final boolean hasTracks;
  private final double renamingShare;
  private long nowMillis = -1;

  public ReportGenerator(LoadSettings settings) {
    this(settings, postIndex -> true);
  }

  /** Creates a generator of the reports whose post index passes {@code postFilter}. */
  public ReportGenerator(LoadSettings settings, IntPredicate postFilter) {
    this.postFilter = postFilter;
    renamingShare = settings.renamingShare();
    List<TrackSource> sources = createSources(settings, postFilter).toList();
    sources.forEach(this::scheduleSource);
    hasTracks = !sources.isEmpty();
  }

  /** Returns false only if the selected posts have no track. */
  @Override
  public boolean hasNext() {
    return hasTracks;
  }

  @Override
  public LoadReport next() {
    fillDueReports();
    return dueReports.remove();
  }

  /** Returns the submit time of the next report, or {@link Long#MAX_VALUE} if there is none. */
  public long peekSubmitMillis() {
    fillDueReports();
    return hasTracks ? nowMillis : Long.MAX_VALUE;
  }

  private static Stream<TrackSource> createSources(LoadSettings settings, IntPredicate postFilter) {
    if (settings.mix() == LoadMix.MULTI_SENSOR) {
      return createSightingSources(settings, postFilter);
    }
    if (settings.mix().isField()) {
      return FieldPlanner.planTracks(settings).stream()
          .filter(
              plan ->
                  postFilter.test(plan.first().postIndex())
                      || postFilter.test(plan.second().postIndex()))
          .map(plan -> new FieldTrackSource(settings, plan, 0));
    }
    return BrigadePlanner.planTracks(settings).stream()
        .filter(
            plan -> postFilter.test(plan.postIndex()) || postFilter.test(plan.secondPostIndex()))
        .map(plan -> new BrigadeTrackSource(settings, plan, 0, 0));
  }

  /** The sensors are spread over the posts without a radio link, if there are any. */
  private static Stream<TrackSource> createSightingSources(
      LoadSettings settings, IntPredicate postFilter) {
    boolean hasOnlyRadios = settings.posts().stream().allMatch(LoadPost::radio);
    int[] postIndexes =
        IntStream.range(0, settings.posts().size())
            .filter(index -> hasOnlyRadios || !settings.posts().get(index).radio())
            .toArray();
    return SensorField.planObjects(settings.seed(), settings.trackCount()).stream()
        .mapMulti(
            (object, sources) -> {
              for (SensedObject.Sighting sighting : object.sightings()) {
                int postIndex = postIndexes[sighting.radar().index() % postIndexes.length];
                if (postFilter.test(postIndex)) {
                  sources.accept(new SightingSource(settings.seed(), object, sighting, postIndex));
                }
              }
            });
  }

  private void fillDueReports() {
    while (hasTracks && dueReports.isEmpty()) {
      nowMillis++;
      int bucketIndex = (int) (nowMillis % WHEEL_MILLIS);
      TrackSource source = wheel[bucketIndex];
      wheel[bucketIndex] = null;
      while (source != null) {
        TrackSource following = source.nextInBucket;
        scheduleSource(
            source.getObservationMillis() <= nowMillis ? source.emitReports(sink) : source);
        source = following;
      }
      while (!delayedReports.isEmpty() && delayedReports.element().submitMillis() <= nowMillis) {
        addDueReport(delayedReports.remove());
      }
    }
  }

  private void scheduleSource(TrackSource source) {
    int bucketIndex = (int) (source.getObservationMillis() % WHEEL_MILLIS);
    source.nextInBucket = wheel[bucketIndex];
    wheel[bucketIndex] = source;
  }

  private void enqueueReport(LoadReport report) {
    if (!postFilter.test(report.postIndex())) {
      return;
    }
    if (report.submitMillis() == nowMillis) {
      addDueReport(report);
    } else {
      delayedReports.add(report);
    }
  }

  private void addDueReport(LoadReport report) {
    dueReports.add(report);
    long hash = Hashes.combineHashes(report.trackId().hashCode(), report.observedMillis());
    if ((hash >>> 11) * 0x1p-53 < renamingShare) {
      dueReports.add(report.createRenamingReport());
    }
  }
}
