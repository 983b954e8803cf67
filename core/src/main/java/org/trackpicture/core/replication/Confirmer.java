package org.trackpicture.core.replication;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.MessageTable;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;

/**
 * Tells a starting post how far each shard is saved. The shard's standby knows that. A radio that
 * does not hear it anyway asks its relay, which asks the standby in turn.
 */
final class Confirmer {
  /** A request or its answer. */
  interface Message extends PictureMessage.OfShard {
    MessageTable<Message> TABLE =
        new MessageTable<Message>().add(0, Request.class).add(1, Confirmation.class);

    @Override
    default byte[] toByteArray() {
      return TABLE.encodeMessage(this);
    }
  }

  /**
   * Asks for a {@link Confirmation} once a standby is installed in {@code epoch} or later.
   *
   * @param id rises with each request of the sender
   * @param isToRelay whether the receiver passes the request on unless it is that standby
   */
  record Request(int shard, int epoch, int id, boolean isToRelay) implements Message {}

  /** The last saved {@code index} of the installed standby of {@code epoch}. */
  record Confirmation(int shard, int epoch, long index, int requestId) implements Message {}

  private static final class OpenRequest {
    final Request request;

    /** An answer to an earlier request of this post can predate the start of the requester. */
    final int minForwardedId;

    int askedPostId = -1;
    int askedEpoch;

    /** The epoch in which this post has taken {@code noticeIndex}, or 0. */
    int noticeEpoch;

    long noticeIndex;

    OpenRequest(Request request, int minForwardedId) {
      this.request = request;
      this.minForwardedId = minForwardedId;
    }
  }

  private final Links links;
  private final ClusterView view;
  private final Replica replica;
  private final IntToLongFunction ownNoticeIndexByShard;
  private final Consumer<Confirmation> localRequester;

  /** Per post, this one included, the unanswered requests by shard. */
  private final Map<Integer, Map<Integer, OpenRequest>> requestsByPost = new TreeMap<>();

  private int nextRequestId;

  Confirmer(
      Links links,
      ClusterView view,
      Replica replica,
      IntToLongFunction ownNoticeIndexByShard,
      Consumer<Confirmation> localRequester) {
    this.links = links;
    this.view = view;
    this.replica = replica;
    this.ownNoticeIndexByShard = ownNoticeIndexByShard;
    this.localRequester = localRequester;
  }

  /** Obtains a confirmation of {@code shard} in {@code epoch} or later for this post. */
  void requestConfirmation(int shard, int epoch) {
    onRequest(view.getLocalPostId(), new Request(shard, epoch, 0, true));
  }

  void onMessage(int senderId, Message message) {
    if (message instanceof Request request) {
      onRequest(senderId, request);
    } else {
      onConfirmation((Confirmation) message);
    }
  }

  private void onRequest(int postId, Request request) {
    OpenRequest open = new OpenRequest(request, nextRequestId);
    if (!tryConfirm(postId, open)) {
      requestsByPost.computeIfAbsent(postId, unused -> new TreeMap<>()).put(request.shard(), open);
    }
  }

  private void onConfirmation(Confirmation confirmation) {
    requestsByPost.forEach(
        (postId, requests) -> {
          OpenRequest open = requests.get(confirmation.shard());
          if (open != null
              && confirmation.requestId() >= open.minForwardedId
              && confirmation.epoch() >= open.request.epoch()) {
            requests.remove(confirmation.shard());
            sendConfirmation(postId, open.request, confirmation.epoch(), confirmation.index());
          }
        });
  }

  /** Answers the requests that this post can, and passes on those that it must. */
  void serveRequests() {
    requestsByPost.forEach(
        (postId, requests) -> {
          requests.values().removeIf(open -> tryConfirm(postId, open));
          requests.values().stream()
              .filter(open -> open.request.isToRelay())
              .forEach(this::forwardRequest);
        });
    requestsByPost.values().removeIf(Map::isEmpty);
  }

  void onSessionReset(int peerId) {
    requestsByPost.remove(peerId);
    requestsByPost.values().stream()
        .flatMap(requests -> requests.values().stream())
        .filter(open -> open.askedPostId == peerId)
        .forEach(open -> open.askedPostId = -1);
  }

  private void forwardRequest(OpenRequest open) {
    Grant grant = view.getGrant(open.request.shard());
    if (grant == null
        || grant.epoch() < open.request.epoch()
        || grant.standby().postId() == view.getLocalPostId()
        || !view.isAlive(grant.standby())) {
      return;
    }
    int relayId = view.getRelayId(view.getLocalPostId());
    int standbyId = grant.standby().postId();
    boolean asksStandby =
        links.isHeard(standbyId) || (relayId < 0 && !view.requiresRelayTo(standbyId));
    int postId = asksStandby ? standbyId : relayId;
    if (postId >= 0 && (postId != open.askedPostId || grant.epoch() > open.askedEpoch)) {
      open.askedPostId = postId;
      open.askedEpoch = grant.epoch();
      links.sendMessage(
          postId, new Request(grant.shard(), grant.epoch(), nextRequestId++, postId == relayId));
    }
  }

  /**
   * Answers if this post publishes the shard in an epoch that is not superseded. Others can learn a
   * commit first, so the answer waits until all that this post had given notice of is saved.
   */
  private boolean tryConfirm(int postId, OpenRequest open) {
    Request request = open.request;
    ShardReplica shard = replica.getShard(request.shard());
    Grant grant = view.getGrant(request.shard());
    if (shard.getPublishingEpoch()
        < Math.max(Math.max(1, request.epoch()), grant == null ? 0 : grant.epoch())) {
      return false;
    }
    if (open.noticeEpoch != shard.getPublishingEpoch()) {
      open.noticeEpoch = shard.getPublishingEpoch();
      open.noticeIndex = ownNoticeIndexByShard.applyAsLong(request.shard());
    }
    if (shard.getWatermark() < open.noticeIndex) {
      return false;
    }
    sendConfirmation(postId, request, shard.getPublishingEpoch(), shard.getWatermark());
    return true;
  }

  private void sendConfirmation(int postId, Request request, int epoch, long index) {
    Confirmation confirmation = new Confirmation(request.shard(), epoch, index, request.id());
    if (postId == view.getLocalPostId()) {
      localRequester.accept(confirmation);
    } else {
      links.sendMessage(postId, confirmation);
    }
  }
}
