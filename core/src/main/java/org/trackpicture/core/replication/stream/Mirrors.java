package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.stream.HandshakeMessage.getStreamId;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.wire.MalformedDataException;

/** The streams of which this post is a backup, and the decision to continue one. */
final class Mirrors {
  /** A relay sends a reachable subscriber a frame every second, so the stream has then ended. */
  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  /** A transfer that the relay no longer awaits would keep this post from starting another. */
  private static final long INVITATION_TIMEOUT_MILLIS = 5_000;

  /** A relay that the subscriber misses is overdue here within this time, unless it is alive. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1_000;

  private final StreamContext context;
  private final Links links;
  private final ClusterView view;
  private final Publisher publisher;
  private final Map<Long, Mirror> mirrorsByStream = new LinkedHashMap<>();
  private final List<MirrorDonation> donations = new ArrayList<>();

  Mirrors(StreamContext context, Links links, ClusterView view, Publisher publisher) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.publisher = publisher;
  }

  void onMessage(int peerId, MirrorMessage message) {
    Mirror mirror = mirrorsByStream.get(getStreamId(message.epoch()));
    OutboundStream stream = publisher.findStream(other -> other.records.epoch == message.epoch());
    if (message instanceof MirrorMessage.Fetch) {
      if (stream != null) {
        startDonation(stream.createDonation(peerId));
      } else if (mirror != null && mirror.isReady()) {
        startDonation(mirror.createDonation(peerId, message.epoch()));
      }
    } else if (message instanceof MirrorMessage.Attach attach) {
      removeDonation(peerId, attach.epoch());
      if (stream != null) {
        stream.records.onAttach(peerId, attach.position());
      }
    } else if (message instanceof MirrorMessage.Invite invite) {
      // A replaced relay goes on until it learns of that, and a radio's link cannot carry a mirror.
      if (!publisher.hasSubscriber(invite.subscriberId())
          && !view.isRadio(view.getLocalPostId())
          && (mirror == null || invite.epoch() >= mirror.invite.epoch())) {
        onInvite(peerId, mirror, invite);
      }
    } else if (mirror != null
        && message.epoch() == mirror.invite.epoch()
        && peerId == (mirror.isReady() ? mirror.relayId : mirror.invite.donorId())) {
      try {
        applyMessage(mirror, message);
      } catch (MalformedDataException exception) {
        discardMirror(mirror);
        throw exception;
      }
    }
  }

  private void startDonation(MirrorDonation donation) {
    removeDonation(donation.backupId, donation.start.epoch());
    donations.add(donation);
    context.counters().incrementCounter("picture_mirrors_donated");
    links.sendMessage(donation.backupId, donation.start);
  }

  private void removeDonation(int backupId, long epoch) {
    donations.removeIf(
        other ->
            other.backupId == backupId && getStreamId(other.start.epoch()) == getStreamId(epoch));
  }

  /**
   * Makes this post a backup of the stream that it has just ended. The successor can be lost before
   * any other post has a mirror, or be lost already.
   */
  void keepClosedStream(@Nullable OutboundStream stream) {
    int successorId = stream == null ? SourceSelector.NONE : stream.records.findSuccessorId();
    if (stream != null && successorId != SourceSelector.NONE) {
      addMirror(stream.convertToMirror(successorId));
    }
  }

  private void addMirror(Mirror mirror) {
    mirror.lastNeededMillis = context.clock().getMonotonicMillis();
    mirror.lastInvitedMillis = mirror.lastNeededMillis;
    mirrorsByStream.put(getStreamId(mirror.invite.epoch()), mirror);
    context.sourceMonitor().addSource(mirror.relayId);
  }

  private void onInvite(int relayId, @Nullable Mirror mirror, MirrorMessage.Invite invite) {
    if (mirror != null && mirror.isReady()) {
      if (invite.epoch() > mirror.invite.epoch()) {
        mirror.removeRecordsAfter(invite.startCount());
      }
      context.sourceMonitor().addSource(relayId);
      context.sourceMonitor().removeSource(mirror.relayId);
      mirror.relayId = relayId;
      mirror.invite = invite;
      mirror.waitingResume = null;
      sendPosition(mirror, mirror.history.getEnd());
      return;
    }
    if (mirror != null && invite.equals(mirror.invite)) {
      mirror.lastInvitedMillis = context.clock().getMonotonicMillis();
    } else if (mirror != null) {
      removeMirror(mirror);
    }
    // Several donors at once would fill the downlink.
    if (mirrorsByStream.values().stream().allMatch(Mirror::isReady)
        && view.getRoster().isMember(invite.donorId())
        && invite.donorId() != view.getLocalPostId()) {
      addMirror(new Mirror(context, relayId, invite));
      context.counters().incrementCounter("picture_mirrors_started");
      links.sendMessage(invite.donorId(), new MirrorMessage.Fetch(invite.epoch()));
    }
  }

  private void applyMessage(Mirror mirror, MirrorMessage message) {
    mirror.lastNeededMillis = context.clock().getMonotonicMillis();
    if (!mirror.isReady()) {
      if (message instanceof MirrorMessage.Start start) {
        mirror.startSnapshot(start);
      } else if (message instanceof MirrorMessage.Part part) {
        mirror.addPart(part.bytes());
      }
      if (mirror.isReady()) {
        sendPosition(mirror, mirror.history.getEnd());
      }
    } else if (message instanceof MirrorMessage.Attached attached) {
      mirror.onAttached(attached.recordCount());
    } else if (message instanceof MirrorMessage.Copy copy) {
      mirror.addRecord(copy.record());
    } else if (message instanceof MirrorMessage.Filters watched) {
      mirror.filters = watched.filters();
    } else if (message instanceof MirrorMessage.Current) {
      mirror.isAnnounced = true;
      sendStatus(mirror);
    } else if (message instanceof MirrorMessage.Refusal) {
      discardMirror(mirror);
    }
  }

  void onResume(int subscriberId, HandshakeMessage.Resume resume) {
    Mirror mirror = mirrorsByStream.get(getStreamId(resume.epoch()));
    if (mirror == null || !mirror.isReady() || mirror.invite.subscriberId() != subscriberId) {
      sendNoMirror(subscriberId, resume.epoch());
    } else if (resume.epoch() >= mirror.invite.epoch()) {
      mirror.waitingResume = resume;
      mirror.resumeExpiryMillis =
          context.clock().getMonotonicMillis() + CONFIRMATION_TIMEOUT_MILLIS;
      resumeIfConfirmed(mirror);
    }
  }

  private void resumeIfConfirmed(Mirror mirror) {
    HandshakeMessage.Resume resume = mirror.waitingResume;
    if (resume != null
        && context.clock().getMonotonicMillis() < mirror.resumeExpiryMillis
        && (resume.isForced() || links.isOverdueEitherWay(mirror.relayId))) {
      resumeStream(mirror, resume);
    }
  }

  private void resumeStream(Mirror mirror, HandshakeMessage.Resume resume) {
    mirror.waitingResume = null;
    RecordHistory history = mirror.history;
    // The subscriber has left the mirror's epoch, whose further records it cannot read.
    boolean isEpochOver = resume.epoch() != mirror.invite.epoch();
    if (isEpochOver) {
      mirror.removeRecordsAfter(resume.end().recordCount());
    }
    long lackedCount = resume.end().recordCount() - history.getEnd().recordCount();
    List<byte[]> missing = history.selectMissingRecords(resume.end(), resume.lastRecords());
    if (missing != null) {
      missing.forEach(bytes -> history.addRecord(StreamRecord.fromBytes(bytes)));
    }
    List<byte[]> extra = history.findBytesAfter(resume.end().recordCount());
    if (extra != null
        && history.containsPosition(resume.end())
        && (extra.isEmpty() || !isEpochOver)) {
      removeMirror(mirror);
      mirror.decodeRecords(0);
      publisher.resumeStream(mirror, resume, extra);
      // The subscriber can reject the new epoch, and keep its relay.
      sendPosition(mirror, null);
    } else if (lackedCount > resume.lastRecords().size()) {
      sendStatus(mirror);
    } else if (mirror.removeRecordsAfter(0)) {
      resumeStream(mirror, resume);
    } else {
      discardMirror(mirror);
    }
  }

  /** The session can have lost a donor's parts, or a status for a subscriber. */
  void onSessionReset(int peerId) {
    donations.removeIf(donation -> donation.backupId == peerId);
    for (Mirror mirror : List.copyOf(mirrorsByStream.values())) {
      if (!mirror.isReady() && mirror.invite.donorId() == peerId) {
        removeMirror(mirror);
      } else if (mirror.isAnnounced && mirror.invite.subscriberId() == peerId) {
        sendStatus(mirror);
      }
    }
  }

  void runDueTasks(long nowMillis) {
    for (Mirror mirror : List.copyOf(mirrorsByStream.values())) {
      int subscriberId = mirror.invite.subscriberId();
      if (mirror.isReady()
          && view.getRoster().isMember(subscriberId)
          && !view.isReachable(subscriberId)) {
        mirror.lastNeededMillis = nowMillis;
      }
      if (nowMillis - mirror.lastNeededMillis >= IDLE_TIMEOUT_MILLIS
          || (!mirror.isReady()
              && (links.isSuspected(mirror.invite.donorId())
                  || nowMillis - mirror.lastInvitedMillis >= INVITATION_TIMEOUT_MILLIS))) {
        discardMirror(mirror);
      } else {
        resumeIfConfirmed(mirror);
      }
    }
  }

  void sendDueParts(long nowMillis) {
    donations.removeIf(
        donation ->
            donation.snapshot.isComplete() || !view.getRoster().isMember(donation.backupId));
    donations.forEach(donation -> donation.sendDuePart(links, view, nowMillis));
  }

  private void discardMirror(Mirror mirror) {
    removeMirror(mirror);
    sendPosition(mirror, null);
    if (mirror.isAnnounced) {
      sendNoMirror(mirror.invite.subscriberId(), mirror.invite.epoch());
    }
  }

  private void removeMirror(Mirror mirror) {
    mirrorsByStream.remove(getStreamId(mirror.invite.epoch()));
    context.sourceMonitor().removeSource(mirror.relayId);
    if (!mirror.isReady()) {
      links.sendMessage(
          mirror.invite.donorId(), new MirrorMessage.Attach(mirror.invite.epoch(), null));
    }
  }

  private void sendPosition(Mirror mirror, RecordHistory.@Nullable Position position) {
    links.sendMessage(mirror.relayId, new MirrorMessage.Attach(mirror.invite.epoch(), position));
  }

  private void sendStatus(Mirror mirror) {
    links.sendMessage(
        mirror.invite.subscriberId(),
        new HandshakeMessage.MirrorStatus(mirror.invite.epoch(), mirror.history.getEnd()));
  }

  private void sendNoMirror(int subscriberId, long epoch) {
    links.sendMessage(subscriberId, new HandshakeMessage.MirrorStatus(epoch, null));
  }
}
