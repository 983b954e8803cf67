package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.scenario.Draws;
import org.trackpicture.lab.scenario.FaultSchedule;
import org.trackpicture.lab.scenario.RoleSelector;

/** The newest known owners, standbys, relays and bearers. It records each change. Thread-safe. */
public final class RoleTable implements FaultSchedule.RoleResolver {
  private final Recorder recorder;
  private final SensorRouter router;
  private final Set<List<?>> knownGrants = new HashSet<>();
  private final Map<Integer, Event.GrantSeen> newestGrantsByShard = new HashMap<>();
  private final Map<Integer, Integer> relayIndexByPost = new HashMap<>();

  private final BitSet postsOnBackup = new BitSet();

  public RoleTable(Recorder recorder, SensorRouter router) {
    this.recorder = recorder;
    this.router = router;
  }

  /** Ignores a grant that is already known. */
  public synchronized void addGrant(Event.GrantSeen grant) {
    if (grant.epoch() > 0
        && knownGrants.add(List.of(grant.shard(), grant.epoch(), grant.listMembers()))) {
      recorder.writer.addEvent(grant);
      newestGrantsByShard.merge(
          grant.shard(), grant, (known, seen) -> seen.epoch() > known.epoch() ? seen : known);
    }
  }

  /** Ignores a {@code relayIndex} of -1. */
  public synchronized void setRelay(int postIndex, int relayIndex, int nowMillis) {
    if (relayIndex >= 0
        && !Objects.equals(relayIndexByPost.put(postIndex, relayIndex), relayIndex)) {
      recorder.writer.addEvent(
          new Event.DutyAdded(nowMillis, relayIndex, postIndex, Event.DutyAdded.RELAY));
    }
  }

  public synchronized void setBearer(int postIndex, boolean isBackup, int nowMillis) {
    if (isBackup && !postsOnBackup.get(postIndex)) {
      recorder.writer.addEvent(new Event.BackupBearerUsed(nowMillis, postIndex));
    }
    postsOnBackup.set(postIndex, isBackup);
  }

  @Override
  public synchronized List<String> resolveTarget(String target, RandomGenerator random) {
    RoleSelector selector = RoleSelector.findSelector(target).orElse(null);
    if (selector == null) {
      return List.of(target);
    }
    return findPosts(selector, selector.getPostName(target), random)
        .orElseThrow(() -> new LabException("no post has the role " + target))
        .stream()
        .map(recorder.run::getPostName)
        .toList();
  }

  private Optional<List<Integer>> findPosts(
      RoleSelector selector, String postName, RandomGenerator random) {
    Optional<Event.GrantSeen> homeGrant =
        Optional.ofNullable(newestGrantsByShard.get(recorder.run.shardHomes().indexOf(postName)));
    return switch (selector) {
      case OWNER -> homeGrant.map(grant -> List.of(grant.ownerIndex()));
      case STANDBY -> homeGrant.map(grant -> grant.standbyIndexes().subList(0, 1));
      case RELAY ->
          Optional.ofNullable(relayIndexByPost.get(recorder.getPostIndex(postName))).map(List::of);
      case MOST_ROLES -> findPostWithMostRoles().map(List::of);
      case MOST_REPORTS -> Optional.of(List.of(router.findBusiestPost()));
      case TWO_MEMBERS ->
          drawBusyGrant(random).map(grant -> Draws.drawElements(grant.listMembers(), 2, random));
    };
  }

  private Optional<Event.GrantSeen> drawBusyGrant(RandomGenerator random) {
    List<Integer> shards = recorder.rankShards();
    return shards.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(
            newestGrantsByShard.get(shards.get(random.nextInt(Math.max(1, shards.size() / 10)))));
  }

  private Optional<Integer> findPostWithMostRoles() {
    List<Integer> holders = new ArrayList<>(relayIndexByPost.values());
    newestGrantsByShard.values().forEach(grant -> holders.addAll(grant.listMembers()));
    return holders.stream()
        .distinct()
        .sorted()
        .max(Comparator.comparingInt(postIndex -> Collections.frequency(holders, postIndex)));
  }
}
