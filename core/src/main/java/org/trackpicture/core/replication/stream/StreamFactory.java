package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;

/** Creates the classes of the compacted streams, each with the collaborators that it uses. */
public final class StreamFactory {
  private final Clock clock;
  private final RandomGenerator random;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final SourceMonitor sourceMonitor;
  private final Replica replica;

  public StreamFactory(
      Clock clock,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      Replica replica) {
    this.clock = clock;
    this.random = random;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    this.sourceMonitor = sourceMonitor;
    this.replica = replica;
  }

  public CompactedStreams createCompactedStreams() {
    return new CompactedStreams(settings, this, replica);
  }

  BackupRequester createBackupRequester(InboundStream stream) {
    return new BackupRequester(links, replica, stream);
  }

  FrameSender createFrameSender(
      Map<Integer, Subscription> subscriptions, RecordSender records, UnsentChanges unsent) {
    return new FrameSender(counters, links, view, this, replica, subscriptions, records, unsent);
  }

  InboundStream createInboundStream(
      int sourceId, long epoch, RecordHistory history, RecordApplier applier) {
    return new InboundStream(
        clock, counters, links, this, replica, sourceId, epoch, history, applier);
  }

  InventorySender createInventorySender(int sourceId) {
    return new InventorySender(clock, counters, links, view, replica, sourceId);
  }

  Mirrors createMirrors(BiConsumer<Mirror, HandshakeMessage.Resume> resumer) {
    return new Mirrors(clock, settings, replica, links, view, sourceMonitor, resumer);
  }

  PositionAnnouncer createPositionAnnouncer(
      Map<Integer, Subscription> subscriptions, boolean isWatchedOnly) {
    return new PositionAnnouncer(clock, view, replica, subscriptions, isWatchedOnly);
  }

  Publisher createPublisher() {
    return new Publisher(clock, view, this);
  }

  RelaySelector createRelaySelector() {
    return new RelaySelector(clock, counters, links, view);
  }

  SourceSelector createSourceSelector() {
    return new SourceSelector(clock, links, view, random, replica);
  }

  Subscriber createSubscriber() {
    return new Subscriber(counters, links, view, sourceMonitor, this, random, replica);
  }

  InboundStream openInboundStream(int sourceId, long epoch) {
    links.sendMessage(sourceId, new HandshakeMessage.Open(epoch));
    return createInboundStream(
        sourceId,
        epoch,
        new RecordHistory(0),
        new RecordApplier(clock, counters, settings, view, replica));
  }

  OutboundStream openOutboundStream(int peerId, long epoch) {
    return createOutboundStream(
        peerId,
        new HandshakeMessage.Started(epoch, 0, List.of()),
        new TrackEncoder(settings.precision(), settings.shardMap(), null),
        new SlotShards(settings.shardMap()));
  }

  /** Continues the stream of {@code mirror} in its next epoch. */
  OutboundStream resumeOutboundStream(Mirror mirror, HandshakeMessage.Resume resume) {
    HandshakeMessage.Started started = mirror.createAnswer(resume);
    StreamDecoder decoder = mirror.getDecoder();
    OutboundStream stream =
        createOutboundStream(
            mirror.subscriberId,
            started,
            decoder.decoder().convertToEncoder(),
            decoder.slotShards());
    stream.restoreMirror(mirror, resume);
    return stream;
  }

  private OutboundStream createOutboundStream(
      int peerId, HandshakeMessage.Started started, TrackEncoder encoder, SlotShards slotShards) {
    RecordSender records = new RecordSender(counters, settings, links, view, peerId, started);
    return new OutboundStream(
        clock, counters, settings, links, view, this, replica, records, encoder, slotShards);
  }
}
