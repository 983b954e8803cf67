package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;

/** Turns a run's sequence of faults into each post's outages. */
public final class FaultTimeline {
  private final HistoryHeader.Run run;
  private final List<Outage> outages = new ArrayList<>();

  FaultTimeline(HistoryHeader.Run run, List<Event.FaultApplied> faults) {
    this.run = run;
    faults.forEach(this::applyFault);
  }

  public List<Outage> getOutages() {
    return outages;
  }

  Stream<Outage> getOutages(int postIndex) {
    return outages.stream().filter(outage -> outage.postIndex() == postIndex);
  }

  /** Returns whether a fault that never ended excuses the post from having the final picture. */
  boolean endsDisconnected(int postIndex) {
    return getOutages(postIndex)
        .anyMatch(
            outage ->
                outage.endMillis() == Outage.NEVER
                    && outage.kind().interruptsPicture()
                    && outage.kind() != Outage.Kind.LINK_CHANGED);
  }

  /** Returns whether a partition never ended, so that not all saved updates could spread. */
  boolean endsPartitioned() {
    return outages.stream()
        .anyMatch(
            outage ->
                outage.endMillis() == Outage.NEVER && outage.kind() == Outage.Kind.PARTITIONED);
  }

  private void applyFault(Event.FaultApplied event) {
    Fault fault = Fault.parse(event.fault()).resolvePosts(run.lab());
    List<Integer> posts = fault.getPosts().stream().map(run.lab()::getPostIndex).toList();
    switch (fault.action()) {
      case KILL -> openOutages(posts, Outage.Kind.STOPPED, event);
      case PAUSE -> openOutages(posts, Outage.Kind.PAUSED, event);
      case RESUME -> closeOutages(posts, Outage.Kind.PAUSED, event.atMillis());
      case ISOLATE -> openOutages(posts, Outage.Kind.ISOLATED, event);
      case JAM, END_JAM ->
          posts.forEach(post -> applyJam(post, fault.action() == Fault.Action.JAM, event));
      case FLAP, REACH_ONLY_RADIOS, RECEIVE_ONLY ->
          openOutages(posts, Outage.Kind.PARTLY_CONNECTED, event);
      case LIMIT_CPU -> openOutages(posts, Outage.Kind.THROTTLED, event);
      case RESET_CPU -> closeOutages(posts, Outage.Kind.THROTTLED, event.atMillis());
      case PARTITION, END_PARTITION -> {
        closeOutages(List.of(), Outage.Kind.PARTITIONED, event.atMillis());
        openOutages(posts, Outage.Kind.PARTITIONED, event);
      }
      case CUT -> openOutages(posts, Outage.Kind.PATH_CUT, event);
      case END_CUT -> closeOutages(posts, Outage.Kind.PATH_CUT, event.atMillis());
      case HEAL ->
          (posts.isEmpty()
                  ? List.of(
                      Outage.Kind.ISOLATED,
                      Outage.Kind.PARTLY_CONNECTED,
                      Outage.Kind.PARTITIONED,
                      Outage.Kind.PATH_CUT)
                  : List.of(Outage.Kind.ISOLATED, Outage.Kind.PARTLY_CONNECTED))
              .forEach(kind -> closeOutages(posts, kind, event.atMillis()));
      case SET_LINK, DEGRADE_LINK -> openOutages(posts, Outage.Kind.LINK_CHANGED, event);
      case SET_MTU -> openOutages(posts, Outage.Kind.MTU_REDUCED, event);
      case RESET_LINK -> {
        closeOutages(posts, Outage.Kind.LINK_CHANGED, event.atMillis());
        closeOutages(posts, Outage.Kind.MTU_REDUCED, event.atMillis());
      }
      case SKEW_CLOCK -> {
        closeOutages(posts, Outage.Kind.CLOCK_SKEWED, event.atMillis());
        openOutages(fault.amount() == 0 ? List.of() : posts, Outage.Kind.CLOCK_SKEWED, event);
      }
      case FINALIZE_UPGRADE -> {}
      case RELOCATE -> addBriefOutages(posts, Outage.Kind.RELOCATED, event, false);
      case COPY_DISK -> addBriefOutages(posts, Outage.Kind.PAUSED, event, false);
      default -> {
        closeOutages(posts, Outage.Kind.THROTTLED, event.atMillis());
        closeOutages(posts, Outage.Kind.PAUSED, event.atMillis());
        addBriefOutages(
            posts, Outage.Kind.STOPPED, event, fault.action() == Fault.Action.WIPE_RESTART);
      }
    }
  }

  /** A post with a backup bearer stays connected, on another link. */
  private void applyJam(int post, boolean isJammed, Event.FaultApplied event) {
    Outage.Kind kind =
        run.lab().posts().get(post).backupLink() == null
            ? Outage.Kind.ISOLATED
            : Outage.Kind.LINK_CHANGED;
    if (isJammed) {
      openOutages(List.of(post), kind, event);
    } else {
      closeOutages(List.of(post), kind, event.atMillis());
    }
  }

  private void openOutages(List<Integer> posts, Outage.Kind kind, Event.FaultApplied event) {
    for (int postIndex : posts) {
      if (getOutages(postIndex)
          .noneMatch(outage -> outage.kind() == kind && outage.endMillis() == Outage.NEVER)) {
        outages.add(
            new Outage(
                postIndex,
                kind,
                event.atMillis(),
                event.inForceMillis(),
                Outage.NEVER,
                event.fault(),
                false));
      }
    }
  }

  /** The outage ends when the injection does. It continues an open outage of the same kind. */
  private void addBriefOutages(
      List<Integer> posts, Outage.Kind kind, Event.FaultApplied event, boolean emptyDisk) {
    openOutages(posts, kind, event);
    closeOutages(posts, kind, event.inForceMillis(), emptyDisk);
  }

  private void closeOutages(List<Integer> posts, Outage.Kind kind, int endMillis) {
    closeOutages(posts, kind, endMillis, false);
  }

  /** Empty {@code posts} selects every post. */
  private void closeOutages(
      List<Integer> posts, Outage.Kind kind, int endMillis, boolean emptyDisk) {
    outages.replaceAll(
        outage ->
            outage.kind() == kind
                    && outage.endMillis() == Outage.NEVER
                    && (posts.isEmpty() || posts.contains(outage.postIndex()))
                ? new Outage(
                    outage.postIndex(),
                    kind,
                    outage.startMillis(),
                    outage.inForceMillis(),
                    endMillis,
                    outage.fault(),
                    emptyDisk)
                : outage);
  }
}
