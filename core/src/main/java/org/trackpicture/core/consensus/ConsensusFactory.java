package org.trackpicture.core.consensus;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/** Creates the classes of consensus, each with the collaborators that it uses. */
public final class ConsensusFactory {
  private final Clock clock;
  private final RandomGenerator random;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final LocalPost localPost;
  private final Membership membership;
  private final VoterLog voterLog;

  public ConsensusFactory(
      Clock clock,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership) {
    this.clock = clock;
    this.random = random;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.localPost = localPost;
    this.membership = membership;
    voterLog = new VoterLog(clock, recordLog);
  }

  VoterLog getVoterLog() {
    return voterLog;
  }

  public Consensus createConsensus(
      GrantTable grants, Consumer<Decree> decisionListener, Consumer<Decree> acceptanceListener) {
    return new Consensus(
        clock, settings, localPost, this, membership, grants, decisionListener, acceptanceListener);
  }

  DecisionRouter createDecisionRouter() {
    return new DecisionRouter(messenger, localPost, membership);
  }

  Learner createLearner(Consumer<Decree> decisionListener) {
    return new Learner(clock, settings, messenger, recordLog, localPost, decisionListener);
  }

  AcceptanceCounter createAcceptanceCounter(Learner learner) {
    return new AcceptanceCounter(messenger, voterLog, localPost, membership, learner);
  }

  Proposer createProposer(Learner learner, DecisionRouter router) {
    return new Proposer(clock, random, links, messenger, localPost, membership, learner, router);
  }

  RosterSurvey createRosterSurvey(Learner learner, Voter voter) {
    return new RosterSurvey(
        clock, random, settings, messenger, recordLog, voterLog, membership, learner, voter);
  }

  StateMerge createStateMerge(Learner learner, Voter voter, Runnable activationListener) {
    return new StateMerge(
        clock,
        links,
        messenger,
        recordLog,
        voterLog,
        localPost,
        membership,
        learner,
        voter,
        activationListener);
  }

  Voter createVoter(Learner learner, Consumer<Decree> acceptanceListener) {
    return new Voter(
        counters, messenger, recordLog, voterLog, localPost, learner, acceptanceListener);
  }
}
