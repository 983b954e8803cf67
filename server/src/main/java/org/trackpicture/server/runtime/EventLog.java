package org.trackpicture.server.runtime;

import java.util.BitSet;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.metrics.AlarmMonitor;

/** Logs the protocol thread's events. {@link PostMain} makes logging non-blocking. */
final class EventLog {
  private static final Logger LOGGER = LoggerFactory.getLogger("Post");

  private Roster roster;
  private @Nullable PostStatus previousStatus;

  EventLog(Roster roster) {
    this.roster = roster;
  }

  void logRoster(Roster newRoster) {
    roster = newRoster;
    writeLine(
        "roster version "
            + roster.version()
            + ": "
            + roster.getVoterCount()
            + " voters, quorum "
            + roster.getQuorumSize()
            + (roster.history().isNone() ? "" : ", history " + roster.history().formatId()));
  }

  void logGrant(Grant grant) {
    if (grant.isFence()) {
      writeLine("shard " + grant.shard() + " epoch " + grant.epoch() + ": no owner (new history)");
      return;
    }
    writeLine(
        "shard "
            + grant.shard()
            + " epoch "
            + grant.epoch()
            + ": owner "
            + getPostName(grant.owner().postId())
            + ", standby "
            + grant.standbys().stream()
                .map(standby -> getPostName(standby.postId()))
                .collect(Collectors.joining(" and "))
            + " ("
            + formatName(grant.reason())
            + ")");
  }

  void logStall(long durationMillis) {
    writeLine("one iteration of the protocol thread took " + durationMillis + " ms");
  }

  /** Logs what differs from the previous snapshot. */
  void logStatusChanges(PostStatus status) {
    PostStatus previous = previousStatus;
    previousStatus = status;
    if (previous == null || previous.state() != status.state()) {
      writeLine("state is " + formatName(status.state()));
    }
    HistoryStatus.Command command = status.history().awaitedCommand();
    if (command != HistoryStatus.Command.NONE
        && (previous == null || previous.history().awaitedCommand() != command)) {
      writeLine("the post waits" + AlarmMonitor.describeAwaitedCommand(status));
    }
    if (previous == null) {
      return;
    }
    if (previous.storageStalled() != status.storageStalled()) {
      writeLine(status.storageStalled() ? "storage is stalled" : "storage completes writes again");
    }
    int relayId = status.picture().relayId();
    if (previous.picture().relayId() != relayId) {
      writeLine("relay is " + (relayId < 0 ? "none" : getPostName(relayId)));
    }
    BitSet reachable = getReachablePeers(status);
    BitSet changed = getReachablePeers(previous);
    changed.xor(reachable);
    changed.stream()
        .forEach(
            postId ->
                writeLine(
                    "post "
                        + getPostName(postId)
                        + (reachable.get(postId) ? " is reachable" : " is unreachable")));
  }

  private static BitSet getReachablePeers(PostStatus status) {
    BitSet reachable = new BitSet();
    status.peers().forEach(peer -> reachable.set(peer.postId(), peer.reachable()));
    reachable.clear(status.postId());
    return reachable;
  }

  private String getPostName(int postId) {
    return postId < roster.posts().size() ? roster.getPost(postId).name() : "#" + postId;
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static void writeLine(String line) {
    LOGGER.info(line);
  }
}
