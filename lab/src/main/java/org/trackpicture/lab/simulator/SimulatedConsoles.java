package org.trackpicture.lab.simulator;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.agent.ConsoleFilter;
import org.trackpicture.lab.agent.ConsolePlanner;
import org.trackpicture.lab.agent.Recorder;
import org.trackpicture.lab.history.ConsoleLog;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.IdentityCodes;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.ViolationKind;

/**
 * The consoles of a simulated scenario. All set their post's watched filters, and the measured ones
 * record each update at the moment at which their post shows it.
 */
final class SimulatedConsoles implements Invariant {
  /** A measured console, which keeps its picture when its post restarts. */
  private record Console(
      HistoryHeader.ConsoleInfo info,
      TrackFilter filter,
      ConsoleLog log,
      LongArrayList versions,
      BitSet presentTracks) {}

  private final Recorder recorder;
  private final IntSupplier clock;
  private final List<ConsolePlanner.Plan> plans;
  private final Map<Integer, List<Console>> consolesByPost;
  private final Map<Integer, SimulatedProcess> unsyncedProcesses = new HashMap<>();

  SimulatedConsoles(Recorder recorder, IntSupplier clock, List<ConsolePlanner.Plan> plans) {
    this.recorder = recorder;
    this.clock = clock;
    this.plans = plans;
    consolesByPost =
        plans.stream()
            .filter(plan -> plan.info().measured())
            .map(
                plan ->
                    new Console(
                        plan.info(),
                        toTrackFilter(plan.filter()),
                        recorder.writer.createConsoleLog(plan.info().index()),
                        new LongArrayList(),
                        new BitSet()))
            .collect(Collectors.groupingBy(console -> console.info().postIndex()));
  }

  @Override
  public void onStarted(SimulatedProcess process) {
    unsyncedProcesses.put(process.machine.postId, process);
    process
        .getPost()
        .setWatchedFilters(
            plans.stream()
                .filter(
                    plan ->
                        plan.info().postIndex() == process.machine.postId && plan.info().priority())
                .map(plan -> toTrackFilter(plan.filter()))
                .distinct()
                .toList());
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    int trackIndex = recorder.getHistoryIndex(track.id());
    int postIndex = process.machine.postId;
    if (trackIndex < 0) {
      if (!track.dropped() && consolesByPost.containsKey(postIndex))
        recorder.onUnsampledUpdate(
            postIndex,
            track.id(),
            recorder.run.lab().precision().toMillis(track.observation().time()),
            clock.getAsInt());
      return;
    }
    long valueHash = Hashes.combineHashes(track.version(), track.dropped() ? 0 : track.hashCode());
    if (recorder.claimValue(trackIndex, track.version(), valueHash))
      recorder.writer.addUpdate(trackIndex, describeUpdate(track, postIndex));
    for (Console console : getConsoles(postIndex)) showTrack(console, trackIndex, track);
  }

  void showStatus(PostStatus status) {
    boolean warned =
        status.state() != PostStatus.State.CONNECTED
            || status.picture().shards().stream().anyMatch(shard -> shard.withheld())
            || status.shards().stream().anyMatch(PostStatus.Shard::stopped);
    SimulatedProcess startedProcess = warned ? null : unsyncedProcesses.remove(status.postId());
    if (startedProcess != null) removeOmittedTracks(startedProcess);
    for (Console console : getConsoles(status.postId())) {
      boolean isWatched = console.info().hasFilter() && console.info().priority();
      recorder.writer.addEvent(
          new Event.StatusShown(
              clock.getAsInt(),
              console.info().index(),
              isWatched ? status.picture().watchedLagMillis() : status.picture().lagMillis(),
              warned));
    }
  }

  /**
   * A console learns of a drop during its post's outage only because the new stream omits the
   * track.
   */
  private void removeOmittedTracks(SimulatedProcess process) {
    BitSet knownTracks = new BitSet();
    process.getPicture().keySet().stream()
        .mapToInt(recorder::getHistoryIndex)
        .filter(trackIndex -> trackIndex >= 0)
        .forEach(knownTracks::set);
    for (Console console : getConsoles(process.machine.postId)) {
      console.presentTracks().stream()
          .filter(trackIndex -> !knownTracks.get(trackIndex))
          .forEach(trackIndex -> console.log().addRemoval(trackIndex, 0, clock.getAsInt()));
      console.presentTracks().and(knownTracks);
    }
  }

  void flushLogs() {
    consolesByPost
        .values()
        .forEach(consoles -> consoles.forEach(console -> console.log().flushLog()));
  }

  private List<Console> getConsoles(int postIndex) {
    return consolesByPost.getOrDefault(postIndex, List.of());
  }

  private void showTrack(Console console, int trackIndex, TrackState track) {
    while (console.versions().size() <= trackIndex) console.versions().addLong(0);
    long lastVersion = console.versions().getLong(trackIndex);
    boolean matches = console.filter().matches(track);
    if (matches && track.version() < lastVersion) {
      recorder.writer.addViolation(
          clock.getAsInt(),
          ViolationKind.VERSION_WENT_BACK,
          () ->
              console.info().describe(recorder.run)
                  + " had shown version "
                  + lastVersion
                  + ", then got "
                  + track);
    }
    if (track.version() <= lastVersion || (!matches && !console.presentTracks().get(trackIndex)))
      return;
    if (matches)
      console.log().addUpdate(trackIndex, lastVersion, track.version(), clock.getAsInt());
    else console.log().addRemoval(trackIndex, track.version(), clock.getAsInt());
    console.versions().setLong(trackIndex, track.version());
    console.presentTracks().set(trackIndex, matches);
  }

  private ShownUpdate describeUpdate(TrackState track, int postIndex) {
    if (track.dropped())
      return ShownUpdate.createDrop(track.version(), postIndex, clock.getAsInt());
    long observedAtMillis = recorder.run.lab().precision().toMillis(track.observation().time());
    return new ShownUpdate(
        track.version(),
        false,
        (int) (observedAtMillis - recorder.run.startMillis()),
        track.observation(),
        IdentityCodes.encodeIdentity(
            track.attributes().domain().ordinal(),
            track.attributes().getShownAffiliation().ordinal(),
            track.attributes().getShownLabel()),
        track.attributes().hashCode(),
        track.epoch(),
        track.ownerId(),
        postIndex,
        clock.getAsInt());
  }

  private TrackFilter toTrackFilter(ConsoleFilter filter) {
    return toTrackFilter(filter, recorder.run.lab().precision());
  }

  static TrackFilter toTrackFilter(ConsoleFilter filter, Precision precision) {
    if (filter.equals(ConsoleFilter.ALL)) return TrackFilter.ALL;
    int factor = precision.positionUnitsPerDegree / ConsoleFilter.UNITS_PER_DEGREE;
    return new TrackFilter(
        filter.west() * factor,
        filter.south() * factor,
        filter.east() * factor,
        filter.north() * factor,
        filter.domain() < 0 ? TrackFilter.ALL.domainMask() : 1 << filter.domain(),
        TrackFilter.ALL.affiliationMask(),
        "");
  }
}
