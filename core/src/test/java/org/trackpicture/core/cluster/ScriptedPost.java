package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.DiscardingStorage;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.ScriptedLinks;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The services of one of five voters with one shard. A test delivers its messages and syncs. */
public final class ScriptedPost {
  public static final int POST_COUNT = 5;

  public final ManualClock clock = new ManualClock();
  public final ScriptedLinks links = new ScriptedLinks(clock);
  public final GrantTable grants;
  public final Counters counters = new Counters();
  public final ClusterSettings settings;
  public final SplittableRandom random;
  public final LocalPost localPost;
  public final Messenger messenger;
  public final RecordLog recordLog;
  public final Membership membership;
  private final DiscardingStorage storage = new DiscardingStorage();

  public ScriptedPost(int postId) {
    this(postId, 1);
  }

  public ScriptedPost(int postId, int standbyCount) {
    this(postId, standbyCount, new ShardMap(List.of(), 1, 1));
  }

  ScriptedPost(int postId, int standbyCount, ShardMap shardMap) {
    settings = new ClusterSettings(Precision.STANDARD, shardMap, 1_800_000, 1_000, standbyCount);
    grants = new GrantTable(shardMap.getShardCount());
    random = new SplittableRandom(postId);
    List<RosterPost> posts =
        IntStream.range(0, POST_COUNT)
            .mapToObj(
                id ->
                    new RosterPost(id, "p" + id, "", "", 10_000, true, "p" + id, List.of(), false))
            .toList();
    localPost = new LocalPost(postId, new Roster(1, posts, List.of()), 0, random);
    messenger = new Messenger(postId, id -> true, links, counters);
    recordLog = new RecordLog(storage, Background.INLINE, clock, counters);
    membership = new Membership(clock, settings, links, messenger, localPost, grants);
  }

  public void receiveMessage(int senderId, Message message) {
    ByteWriter writer = new ByteWriter().writeEnum(message.getType());
    message.writeTo(writer);
    messenger.dispatchMessages(senderId, writer.toByteArray());
  }

  public void syncDisk() {
    recordLog.onSynced(storage.getSequence());
  }

  /**
   * Removes all sent messages. Those to {@code peerId}, which it returns, must have {@code type}.
   */
  public <T> List<T> takeMessages(int peerId, MessageType type, Function<ByteReader, T> decoder) {
    List<T> messages = new ArrayList<>();
    Messenger receiver = new Messenger(peerId, id -> true, links, new Counters());
    receiver.registerHandler(type, decoder, (senderId, message) -> messages.add(message));
    messenger.flushMessages();
    links.sentMessages.stream()
        .filter(sent -> sent.peerId() == peerId)
        .forEach(sent -> receiver.dispatchMessages(localPost.getPostId(), sent.bytes()));
    links.sentMessages.clear();
    return messages;
  }

  public Consensus createConsensus(
      Consumer<Decree> decisionListener, Consumer<Decree> acceptanceListener) {
    return new Consensus(
        clock,
        random,
        counters,
        settings,
        links,
        messenger,
        recordLog,
        localPost,
        membership,
        grants,
        decisionListener,
        acceptanceListener);
  }
}
