package org.trackpicture.core.post;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Compressor;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.RecordCodec;

/**
 * Sends what this post could not save to the posts that it still reaches, while it has no quorum.
 * With a quorum it sends only retractions. A peer gets each id's newest entry, alerts first, within
 * a share of both links. Nothing here enters a log or the picture, and a receiver forwards nothing.
 */
public final class UnsavedFactsExchange {
  private static final long SEND_INTERVAL_MILLIS = 100;

  /** The rest of a link stays free for the shards that such a group can still save. */
  private static final double LINK_SHARE = 0.5;

  /** Before compression. A batch exceeds it by at most one entry. */
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  /**
   * One id's encoded facts. An empty {@code facts} ends the sharing of the id.
   *
   * @param replacesEarlier whether the sender has retracted facts, so that its earlier entries of
   *     the id no longer count
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(String trackId, boolean isUrgent, byte[] facts, boolean replacesEarlier) {}

  record Batch(List<Entry> entries) {}

  /**
   * The facts of a sensor's tracks differ mostly in their positions, so a batch compresses well.
   */
  @SuppressWarnings("ArrayRecordComponent")
  @SentAs(MessageType.UNSAVED_FACTS)
  record CompressedBatch(byte[] bytes) implements Message {}

  /** An id keeps its position in a queue when it changes, so a frequent one starves no other. */
  private static final class PeerQueue {
    private final Set<String> urgentIds = new LinkedHashSet<>();
    private final Set<String> otherIds = new LinkedHashSet<>();
    private double balanceBytes;
    private double compressionRatio = 1;

    private void addEntry(Entry entry) {
      (entry.isUrgent() ? otherIds : urgentIds).remove(entry.trackId());
      (entry.isUrgent() ? urgentIds : otherIds).add(entry.trackId());
    }

    private void removeId(String trackId) {
      urgentIds.remove(trackId);
      otherIds.remove(trackId);
    }
  }

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final Membership membership;
  private final Interval sendInterval = new Interval();

  /** The host's limit on local contacts bounds this, and each queue. */
  private final Map<String, Entry> entriesById = new HashMap<>();

  private final Map<Integer, PeerQueue> queuesByPeerId = new HashMap<>();

  private Compressor compressor = Compressor.NONE;
  private boolean hasQuorumContact;

  UnsavedFactsExchange(
      Clock clock,
      Links links,
      Messenger messenger,
      Membership membership,
      BiConsumer<Integer, List<Entry>> receiver) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.membership = membership;
    messenger.registerHandler(
        CompressedBatch.class,
        (senderId, message) -> {
          byte[] bytes = compressor.decompressBytes(message.bytes());
          receiver.accept(senderId, RecordCodec.decode(bytes, Batch.class).entries());
        });
    messenger.subscribeToSessionResets(queuesByPeerId::remove);
  }

  void setCompressor(Compressor newCompressor) {
    compressor = newCompressor;
  }

  /** Replaces the entry of its id. */
  void putEntry(Entry entry) {
    if (entry.facts().length == 0) {
      entriesById.remove(entry.trackId());
      queuesByPeerId.values().forEach(queue -> queue.removeId(entry.trackId()));
    } else {
      entriesById.put(entry.trackId(), entry);
      queuesByPeerId.values().forEach(queue -> queueEntry(entry, queue));
    }
  }

  void runDueTasks() {
    if (entriesById.isEmpty()
        || !sendInterval.isDue(clock.getMonotonicMillis(), SEND_INTERVAL_MILLIS)) {
      return;
    }
    if (hasQuorumContact != membership.hasQuorumContact()) {
      hasQuorumContact = !hasQuorumContact;
      queuesByPeerId.clear();
    }
    List<Integer> peerIds =
        membership.getPeerIds().stream().filter(membership::isReachable).toList();
    queuesByPeerId.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      // The link layer divides the peer's downlink if several posts of the group send that much.
      double rateKbps =
          LINK_SHARE
              * Math.min(
                  (double) links.getMeasuredKbps() / peerIds.size(),
                  membership.getLinkKbps(peerId));
      sendEntries(
          peerId,
          queuesByPeerId.computeIfAbsent(peerId, unused -> createQueue()),
          rateKbps / Byte.SIZE * SEND_INTERVAL_MILLIS);
    }
  }

  private PeerQueue createQueue() {
    PeerQueue queue = new PeerQueue();
    entriesById.values().forEach(entry -> queueEntry(entry, queue));
    return queue;
  }

  private void queueEntry(Entry entry, PeerQueue queue) {
    if (!hasQuorumContact || entry.replacesEarlier()) {
      queue.addEntry(entry);
    }
  }

  private void sendEntries(int peerId, PeerQueue queue, double budgetBytes) {
    queue.balanceBytes = Math.min(budgetBytes, queue.balanceBytes + budgetBytes);
    if (links.getSendCapacityBytes(peerId, Channel.REQUEST) == 0) {
      return;
    }
    double maxByteCount = Math.min(MAX_BATCH_BYTES, queue.balanceBytes * queue.compressionRatio);
    int byteCount = 0;
    List<Entry> entries = new ArrayList<>();
    for (Set<String> ids : List.of(queue.urgentIds, queue.otherIds)) {
      for (Iterator<String> iterator = ids.iterator();
          byteCount < maxByteCount && iterator.hasNext();
          iterator.remove()) {
        Entry entry = Objects.requireNonNull(entriesById.get(iterator.next()));
        entries.add(entry);
        byteCount += entry.trackId().length() + entry.facts().length;
      }
    }
    if (!entries.isEmpty()) {
      byte[] bytes = compressor.compressBytes(RecordCodec.encode(new Batch(entries)));
      queue.balanceBytes -= bytes.length;
      queue.compressionRatio = (double) byteCount / bytes.length;
      messenger.sendMessage(peerId, new CompressedBatch(bytes));
    }
  }
}
