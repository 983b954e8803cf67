package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.wire.MalformedDataException;

/** The streams of which this post is the backup, and the decision to continue one. */
final class Mirrors {
  /**
   * A relay sends a reachable subscriber a frame every second, so after this time the stream has
   * ended.
   */
  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  /**
   * A relay that the subscriber misses is overdue here within this time too, unless it is alive.
   */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1_000;

  private record WaitingRequest(HandshakeMessage.Resume resume, long expiryMillis) {}

  private final Clock clock;
  private final ClusterSettings settings;
  private final Replica replica;
  private final Links links;
  private final ClusterView view;
  private final SourceMonitor sourceMonitor;
  private final BiConsumer<Mirror, HandshakeMessage.Resume> resumer;
  private final List<Mirror> mirrors = new ArrayList<>();
  private final Map<Mirror, WaitingRequest> waitingRequests = new HashMap<>();

  /**
   * {@code resumer} gets a mirror that has every record of its subscriber, and those that it lacks.
   */
  Mirrors(
      Clock clock,
      ClusterSettings settings,
      Replica replica,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      BiConsumer<Mirror, HandshakeMessage.Resume> resumer) {
    this.clock = clock;
    this.settings = settings;
    this.replica = replica;
    this.links = links;
    this.view = view;
    this.sourceMonitor = sourceMonitor;
    this.resumer = resumer;
  }

  private @Nullable Mirror findMirror(int subscriberId, Predicate<Mirror> isSelected) {
    return mirrors.stream()
        .filter(mirror -> mirror.subscriberId == subscriberId && isSelected.test(mirror))
        .findFirst()
        .orElse(null);
  }

  void onMessage(int relayId, MirrorMessage message) {
    Mirror mirror = findMirror(message.subscriberId(), other -> other.relayId == relayId);
    if (message instanceof MirrorMessage.Start start) {
      if (mirror != null) {
        removeMirror(mirror);
      }
      mirror = new Mirror(settings, replica, relayId, start);
      mirrors.add(mirror);
      sourceMonitor.addSource(relayId);
    } else if (mirror == null) {
      return;
    }
    mirror.lastNeededMillis = clock.getMonotonicMillis();
    try {
      mirror.applyMessage(message);
    } catch (MalformedDataException exception) {
      removeMirror(mirror);
      throw exception;
    }
    if (message instanceof MirrorMessage.Current) {
      sendStatus(mirror.subscriberId, mirror.epoch, mirror.history.getRecordCount());
    }
  }

  void onResume(int subscriberId, HandshakeMessage.Resume resume) {
    Mirror mirror =
        findMirror(subscriberId, other -> other.epoch == resume.epoch() && other.isReady());
    if (mirror == null) {
      if (resume.isForced()) {
        sendStatus(subscriberId, resume.epoch(), HandshakeMessage.MirrorStatus.NO_MIRROR);
      }
    } else if (resume.isForced() || links.isOverdueEitherWay(mirror.relayId)) {
      resumeStream(mirror, resume);
    } else {
      waitingRequests.put(
          mirror,
          new WaitingRequest(resume, clock.getMonotonicMillis() + CONFIRMATION_TIMEOUT_MILLIS));
    }
  }

  private void resumeStream(Mirror mirror, HandshakeMessage.Resume resume) {
    RecordHistory history = mirror.history;
    List<byte[]> missing =
        history.getRecordCount() >= resume.recordCount()
            ? List.of()
            : history.selectMissingRecords(resume.recordCount(), resume.lastRecords());
    waitingRequests.remove(mirror);
    if (missing == null) {
      sendStatus(mirror.subscriberId, mirror.epoch, history.getRecordCount());
    } else if (missing.isEmpty() && history.findRecordsAfter(resume.recordCount()) == null) {
      discardMirror(mirror);
    } else {
      removeMirror(mirror);
      missing.forEach(mirror::applyRecord);
      resumer.accept(mirror, resume);
    }
  }

  void runDueTasks(long nowMillis) {
    Roster roster = view.getRoster();
    for (Mirror mirror : List.copyOf(mirrors)) {
      WaitingRequest request = waitingRequests.get(mirror);
      if (roster.isMember(mirror.subscriberId) && !view.isReachable(mirror.subscriberId)) {
        mirror.lastNeededMillis = nowMillis;
      }
      if (nowMillis - mirror.lastNeededMillis >= IDLE_TIMEOUT_MILLIS) {
        discardMirror(mirror);
      } else if (request != null
          && nowMillis < request.expiryMillis()
          && links.isOverdueEitherWay(mirror.relayId)) {
        resumeStream(mirror, request.resume());
      }
    }
  }

  private void discardMirror(Mirror mirror) {
    removeMirror(mirror);
    sendStatus(mirror.subscriberId, mirror.epoch, HandshakeMessage.MirrorStatus.NO_MIRROR);
  }

  private void removeMirror(Mirror mirror) {
    mirrors.remove(mirror);
    waitingRequests.remove(mirror);
    sourceMonitor.removeSource(mirror.relayId);
  }

  private void sendStatus(int subscriberId, long epoch, long recordCount) {
    if (view.getRoster().isMember(subscriberId)) {
      links.sendMessage(subscriberId, new HandshakeMessage.MirrorStatus(epoch, recordCount));
    }
  }
}
