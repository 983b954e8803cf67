package org.trackpicture.core.replication;

import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.wire.ByteReader;

/** Tells a starting post how far the shards that this post publishes are saved. */
final class Confirmer {
  /** Asks for a {@link Confirmation} once the receiver is installed in {@code epoch} or later. */
  record Request(int shard, int epoch) implements PictureMessage {
    @Override
    public byte[] toByteArray() {
      return PictureMessage.startMessage(Type.CONFIRMATION_REQUEST)
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .toByteArray();
    }

    static Request readFrom(ByteReader reader, int shardCount) {
      return new Request(PictureMessage.readShard(reader, shardCount), reader.readUnsignedInt());
    }
  }

  /** The last saved {@code index} of the installed standby of {@code epoch}. */
  record Confirmation(int shard, int epoch, long index) implements PictureMessage {
    @Override
    public byte[] toByteArray() {
      return PictureMessage.startMessage(Type.CONFIRMATION)
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .writeUnsigned(index)
          .toByteArray();
    }

    static Confirmation readFrom(ByteReader reader, int shardCount) {
      return new Confirmation(
          PictureMessage.readShard(reader, shardCount),
          reader.readUnsignedInt(),
          reader.readUnsigned());
    }
  }

  private final Links links;
  private final ClusterView view;
  private final Replica replica;

  /** Per peer, the unanswered requests by shard. */
  private final Map<Integer, Map<Integer, Request>> requestsByPeer = new TreeMap<>();

  Confirmer(Links links, ClusterView view, Replica replica) {
    this.links = links;
    this.view = view;
    this.replica = replica;
  }

  void onRequest(int peerId, Request request) {
    requestsByPeer.computeIfAbsent(peerId, unused -> new TreeMap<>()).put(request.shard(), request);
    answerRequests();
  }

  /** Answers each request whose shard this post publishes in an epoch that is not superseded. */
  void answerRequests() {
    requestsByPeer.forEach(
        (peerId, requests) -> requests.values().removeIf(request -> tryConfirm(peerId, request)));
    requestsByPeer.values().removeIf(Map::isEmpty);
  }

  void removePeer(int peerId) {
    requestsByPeer.remove(peerId);
  }

  private boolean tryConfirm(int peerId, Request request) {
    ShardReplica shard = replica.getShard(request.shard());
    Grant grant = view.getGrant(request.shard());
    if (shard.getPublishingEpoch()
        < Math.max(Math.max(1, request.epoch()), grant == null ? 0 : grant.epoch())) {
      return false;
    }
    links.sendMessage(
        peerId,
        new Confirmation(request.shard(), shard.getPublishingEpoch(), shard.getWatermark()));
    return true;
  }
}
