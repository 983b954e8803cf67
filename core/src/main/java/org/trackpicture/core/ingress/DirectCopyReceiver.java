package org.trackpicture.core.ingress;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Result;

/** Sequences each {@link DirectCopy} at most once. One that it ignores counts as lost. */
final class DirectCopyReceiver {
  /** A copy that was sequenced, and its results once they are known. */
  private static final class Outcome {
    private final long expiryMillis;
    private @Nullable List<Result> results;
    private Consumer<List<Result>> onResults = unused -> {};

    private Outcome(long expiryMillis) {
      this.expiryMillis = expiryMillis;
    }
  }

  private final Clock clock;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final Membership membership;
  private final Ownership ownership;
  private final Map<Integer, DirectCopy> lastCopiesBySender = new HashMap<>();

  /** By the relayed copy. Entries expire, so the radios' uplinks bound their number. */
  private final Map<ShardRequests, Outcome> outcomes = new LinkedHashMap<>();

  DirectCopyReceiver(
      Clock clock,
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Ownership ownership) {
    this.clock = clock;
    this.settings = settings;
    this.messenger = messenger;
    this.membership = membership;
    this.ownership = ownership;
  }

  void registerHandler() {
    messenger.registerHandler(MessageType.DIRECT_COPY, DirectCopy::readFrom, this::onCopy);
  }

  private void onCopy(int senderId, DirectCopy copy) {
    ShardRequests requests = copy.forward().requests();
    DirectCopy last = lastCopiesBySender.get(senderId);
    boolean isNew =
        last == null
            || copy.senderNumber() > last.senderNumber()
            || copy.forward().batchId() > last.forward().batchId();
    if (isNew
        && isFromSessionPeer(senderId, copy)
        && ownership.getSequencingEpoch(settings.checkShard(requests.shard())) == copy.epoch()) {
      lastCopiesBySender.put(senderId, copy);
      removeExpiredOutcomes();
      Outcome outcome = new Outcome(clock.getMonotonicMillis() + Ingress.TIMEOUT_MILLIS);
      // The relayed copy can have overtaken this one.
      ShardRequests retry =
          new ShardRequests(requests.shard(), requests.requests(), requests.tag(), true);
      outcomes.put(retry, outcome);
      ownership.submitRequests(
          retry,
          results -> {
            sendRefusal(senderId, copy, results);
            outcome.results = results;
            outcome.onResults.accept(results);
          });
    }
  }

  /**
   * Answers a relayed copy with the results of its direct copy, and returns whether there is one.
   */
  boolean tryAnswerRequests(ShardRequests requests, Consumer<List<Result>> onResults) {
    Outcome outcome = requests.mayBeSequenced() ? outcomes.remove(requests) : null;
    if (outcome == null) {
      return false;
    }
    outcome.onResults = onResults;
    if (outcome.results != null) {
      onResults.accept(outcome.results);
    }
    return true;
  }

  private void removeExpiredOutcomes() {
    Iterator<Outcome> iterator = outcomes.values().iterator();
    while (iterator.hasNext() && iterator.next().expiryMillis < clock.getMonotonicMillis()) {
      iterator.remove();
    }
  }

  private void sendRefusal(int senderId, DirectCopy copy, List<Result> results) {
    BitSet indexes = new BitSet();
    IntStream.range(0, results.size())
        .filter(index -> results.get(index) instanceof Result.Refused)
        .forEach(indexes::set);
    if (!indexes.isEmpty() && isFromSessionPeer(senderId, copy)) {
      messenger.sendToMember(senderId, new DirectCopy.Refusal(copy.forward().batchId(), indexes));
    }
  }

  /** A restarted sender reuses batch ids. */
  private boolean isFromSessionPeer(int senderId, DirectCopy copy) {
    return membership.hasSessionWith(new Incarnation(senderId, copy.senderNumber()));
  }
}
