package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.ScriptedPost;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.ScriptedLinks;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.PictureListener;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/** One shard on five {@link ScriptedPost}s. A message and a sync each take one step. */
public final class ScriptedShard {
  private static final long STEP_MILLIS = 10;
  private static final long TIMEOUT_MILLIS = 30_000;

  public final class Member implements PictureListener {
    public final int id;
    final ScriptedLinks links;
    public final Ownership ownership;
    boolean draining;
    public final ScriptedPost post;
    private final Consensus consensus;
    private final Dissemination dissemination;

    private Member(int id, int standbyCount) {
      this.id = id;
      post = new ScriptedPost(id, standbyCount);
      links = post.links;
      consensus = post.createConsensus(this::onDecision, decree -> {});
      History history = History.createBootstrapped(new UUID(1, 2), 1, List.of(id));
      consensus.adoptRoster(post.localPost.getRoster().withHistory(history), /* isFounder= */ true);
      dissemination =
          new Dissemination(
              post.clock,
              Background.INLINE,
              post.random,
              post.counters,
              post.settings,
              post.membership,
              links,
              this,
              request -> {},
              List.of());
      ownership =
          new OwnershipFactory(
                  post.clock,
                  Background.INLINE,
                  post.counters,
                  post.settings,
                  links,
                  post.messenger,
                  post.recordLog,
                  post.localPost,
                  post.membership,
                  consensus,
                  dissemination)
              .createOwnership(post.grants, request -> {});
    }

    boolean hasSealed() {
      return getCount("sealed_epochs") > 0;
    }

    long getCount(String counterName) {
      return post.counters.getSnapshot().getOrDefault(counterName, 0L);
    }

    public Observation createObservation() {
      return new Observation(
          post.settings.precision().toTime(post.membership.getClusterTimeMillis()), 0, 0, 0, 0, 0);
    }

    @Override
    public void onTrack(TrackState track) {}

    @Override
    public void onStoredPicture(List<TrackState> tracks) {}

    private void onDecision(Decree decision) {
      if (decision.register() != Decree.ROSTER_REGISTER) {
        learnGrant(decision.toGrant());
      }
    }

    void learnGrant(Grant grant) {
      grantsByEpoch.put(grant.epoch(), grant);
      post.grants.putGrant(grant, 0);
      ownership.onGrant(grant);
    }

    private void runDueTasks() {
      post.clock.advanceMillis(STEP_MILLIS);
      post.syncDisk();
      post.membership.getSelfAssessment().refreshAssessment(post.clock.getMonotonicMillis());
      post.membership.refreshMembers(
          new Announcement(
              post.localPost.getIncarnation().number(),
              post.localPost.isActive(),
              true,
              draining,
              false,
              false,
              links.getMeasuredKbps(),
              -1,
              0,
              1_000,
              post.membership.getOwnMeasurements(false),
              ClusterVersions.NEWEST,
              0,
              0));
      ownership.runDueTasks();
      consensus.runDueTasks();
      post.messenger.dispatchLocalMessages();
      post.messenger.flushMessages();
      dissemination.runDueTasks();
    }

    private void deliverMessages() {
      for (var sent = links.sentMessages.poll(); sent != null; sent = links.sentMessages.poll()) {
        if (links.isOverdue(sent.peerId())) {
          continue;
        }
        Member receiver = members.get(sent.peerId());
        if (sent.channel() != Channel.PICTURE) {
          receiver.post.messenger.dispatchMessages(id, sent.bytes());
        } else if (deliversPicture) {
          receiver.dissemination.onMessage(id, sent.bytes());
        }
      }
    }
  }

  final List<Member> members;

  /** The owner and the first standby of the first epoch. */
  public final Member owner;

  public final Member standby;
  final List<Member> others = new ArrayList<>();
  private final NavigableMap<Integer, Grant> grantsByEpoch = new TreeMap<>();

  private final boolean deliversPicture;

  public ScriptedShard(boolean deliversPicture) {
    this(deliversPicture, 1);
  }

  ScriptedShard(boolean deliversPicture, int standbyCount) {
    members =
        IntStream.range(0, ScriptedPost.POST_COUNT)
            .mapToObj(id -> new Member(id, standbyCount))
            .toList();
    this.deliversPicture = deliversPicture;
    runForMillis(10_000);
    owner = members.get(getGrant().owner().postId());
    standby = members.get(getGrant().standby().postId());
    members.stream()
        .filter(member -> !getGrant().getMemberIds().contains(member.id))
        .forEach(others::add);
  }

  /** Returns the newest grant that any post has learned. */
  Grant getGrant() {
    return grantsByEpoch.lastEntry().getValue();
  }

  void cutPaths(Member member, List<Member> peers) {
    for (Member peer : peers) {
      if (!peer.equals(member)) {
        member.links.silencePeer(peer.id);
        peer.links.silencePeer(member.id);
      }
    }
  }

  void isolateMember(Member member) {
    cutPaths(member, members);
  }

  public void runForMillis(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      runStep();
    }
  }

  void runUntil(BooleanSupplier condition) {
    for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis += STEP_MILLIS) {
      assertThat(elapsedMillis).isLessThan(TIMEOUT_MILLIS);
      runStep();
    }
  }

  void runSlowStep(long pauseMillis) {
    members.forEach(member -> member.post.clock.advanceMillis(pauseMillis));
    runStep();
  }

  void runStep() {
    members.forEach(Member::deliverMessages);
    members.forEach(Member::runDueTasks);
  }
}
