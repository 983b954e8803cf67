package org.trackpicture.core.replication.log;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;

/** Creates the classes of log replication, each with the collaborators that it uses. */
public final class LogFactory {
  private final Clock clock;
  private final Background background;
  private final RandomGenerator random;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final SourceMonitor sourceMonitor;
  private final Replica replica;

  public LogFactory(
      Clock clock,
      Background background,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      Replica replica) {
    this.clock = clock;
    this.background = background;
    this.random = random;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    this.sourceMonitor = sourceMonitor;
    this.replica = replica;
  }

  public LogReplication createLogReplication(IntSupplier relayPredictor) {
    return new LogReplication(clock, counters, links, view, this, random, replica, relayPredictor);
  }

  FollowerSession createFollowerSession(int peerId) {
    return new FollowerSession(counters, settings, links, view, this, background, peerId);
  }

  ForwarderSelector createForwarderSelector(LogRates rates) {
    return new ForwarderSelector(settings, links, view, rates);
  }

  LogFollower createLogFollower(
      List<ReplicatedLog> logs, ApplyQueue applyQueue, int candidateOffset) {
    return new LogFollower(
        clock,
        background,
        counters,
        settings,
        links,
        view,
        this,
        replica,
        logs,
        applyQueue,
        candidateOffset);
  }

  LogForwarder createLogForwarder(LogServer server, LogRates rates, IntSupplier relayPredictor) {
    return new LogForwarder(counters, settings, links, view, server, rates, relayPredictor);
  }

  LogServer createLogServer() {
    return new LogServer(clock, this);
  }

  RecordOutput createRecordOutput(int peerId) {
    return new RecordOutput(clock, counters, settings, links, view, peerId);
  }

  ReplicaAudit createReplicaAudit(List<ReplicatedLog> logs) {
    return new ReplicaAudit(counters, replica, logs);
  }

  ReplicatedLog createReplicatedLog(int shard) {
    return new ReplicatedLog(clock, counters, settings, view, replica, shard);
  }

  ShardFollower createShardFollower(ReplicatedLog log, int candidateOffset) {
    return new ShardFollower(counters, links, view, sourceMonitor, log, candidateOffset);
  }
}
