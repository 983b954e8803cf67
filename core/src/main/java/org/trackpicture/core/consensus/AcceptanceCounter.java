package org.trackpicture.core.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.messaging.SentAs;

/**
 * Lets the members of a proposed grant and of its predecessor count its acceptances themselves.
 * They then learn the decision together with its proposer, and also if that post is lost meanwhile.
 * A radio takes no part, because it would exchange datagrams with every voter.
 */
final class AcceptanceCounter {
  /**
   * The sender's voter has durably accepted {@code request}.
   *
   * @param incarnationDigest see {@link KnownIncarnations}
   */
  @SentAs(MessageType.ACCEPTANCE)
  record Acceptance(int rosterVersion, long voterNumber, long incarnationDigest, VoteState request)
      implements Message {}

  private record Tally(
      int instance, Ballot ballot, int rosterVersion, Map<Integer, Long> numbersByVoter) {}

  private final Messenger messenger;
  private final VoterLog voterLog;
  private final LocalPost localPost;
  private final ClusterView view;
  private final Learner learner;
  private final Map<Integer, Tally> talliesByRegister = new HashMap<>();

  AcceptanceCounter(
      Messenger messenger,
      VoterLog voterLog,
      LocalPost localPost,
      ClusterView view,
      Learner learner) {
    this.messenger = messenger;
    this.voterLog = voterLog;
    this.localPost = localPost;
    this.view = view;
    this.learner = learner;
    messenger.registerHandler(Acceptance.class, this::onAcceptance);
  }

  /** Announces the {@code request} that the local voter has accepted, once that is durable. */
  void announceAcceptance(VoteState request) {
    if (request.register() == Decree.ROSTER_REGISTER) {
      return;
    }
    Acceptance acceptance =
        new Acceptance(
            localPost.getRoster().version(),
            localPost.getIncarnation().number(),
            KnownIncarnations.computeDigest(localPost),
            request);
    List<Integer> receiverIds =
        Stream.of(request.toDecree(), learner.getDecision(request.register()))
            .filter(Objects::nonNull)
            .flatMap(decree -> decree.toGrant().getMemberIds().stream())
            .distinct()
            .filter(postId -> postId != request.promised().proposer().postId())
            .filter(postId -> localPost.getRoster().isMember(postId) && !view.hasRadioEnd(postId))
            .toList();
    voterLog.runAfterSync(
        () -> receiverIds.forEach(postId -> messenger.sendToMember(postId, acceptance)));
  }

  /**
   * A voter that knows other incarnations than this post is ignored: it can know that another voter
   * has restarted, and has forgotten its vote.
   */
  private void onAcceptance(int senderId, Acceptance message) {
    VoteState request = message.request();
    Roster roster = localPost.getRoster();
    if (request.accepted() == null
        || request.instance() <= learner.getDecidedInstance(request.register())
        || message.rosterVersion() != roster.version()
        || message.incarnationDigest() != KnownIncarnations.computeDigest(localPost)) {
      return;
    }
    Tally tally = talliesByRegister.get(request.register());
    if (tally == null
        || tally.instance() != request.instance()
        || tally.rosterVersion() != roster.version()
        || !tally.ballot().equals(request.promised())) {
      tally = new Tally(request.instance(), request.promised(), roster.version(), new HashMap<>());
      talliesByRegister.put(request.register(), tally);
    }
    Map<Integer, Long> numbersByVoter = tally.numbersByVoter();
    numbersByVoter.put(senderId, message.voterNumber());
    numbersByVoter
        .entrySet()
        .removeIf(vote -> !localPost.isNewest(new Incarnation(vote.getKey(), vote.getValue())));
    if (roster.isQuorum(numbersByVoter::containsKey)) {
      learner.learnDecision(request.toDecree());
    }
  }
}
