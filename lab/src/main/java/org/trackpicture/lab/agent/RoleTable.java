package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.scenario.RoleSelector;

/** The newest known owners, standbys and relays. It records each change. Thread-safe. */
public final class RoleTable {
  private final Recorder recorder;
  private final SensorRouter router;
  private final Set<List<Integer>> knownGrants = new HashSet<>();
  private final Map<Integer, Event.GrantSeen> newestGrantsByShard = new HashMap<>();
  private final Map<Integer, Integer> relayIndexByPost = new HashMap<>();

  public RoleTable(Recorder recorder, SensorRouter router) {
    this.recorder = recorder;
    this.router = router;
  }

  /** Ignores a grant that is already known. */
  public synchronized void addGrant(Event.GrantSeen grant) {
    if (grant.epoch() > 0
        && knownGrants.add(
            List.of(grant.shard(), grant.epoch(), grant.ownerIndex(), grant.standbyIndex()))) {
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

  /** Returns the post that now has the role that {@code target} selects, or else {@code target}. */
  public synchronized String resolveTarget(String target) {
    return RoleSelector.findSelector(target)
        .map(
            selector ->
                findPost(selector, selector.getPostName(target))
                    .orElseThrow(() -> new LabException("no post has the role " + target)))
        .map(recorder.run::getPostName)
        .orElse(target);
  }

  private Optional<Integer> findPost(RoleSelector selector, String postName) {
    Optional<Event.GrantSeen> grant =
        Optional.ofNullable(newestGrantsByShard.get(recorder.run.shardHomes().indexOf(postName)));
    return switch (selector) {
      case OWNER -> grant.map(Event.GrantSeen::ownerIndex);
      case STANDBY -> grant.map(Event.GrantSeen::standbyIndex);
      case RELAY -> Optional.ofNullable(relayIndexByPost.get(recorder.getPostIndex(postName)));
      case MOST_ROLES -> findPostWithMostRoles();
      case MOST_REPORTS -> Optional.of(router.findBusiestPost());
    };
  }

  private Optional<Integer> findPostWithMostRoles() {
    List<Integer> holders = new ArrayList<>(relayIndexByPost.values());
    newestGrantsByShard
        .values()
        .forEach(grant -> holders.addAll(List.of(grant.ownerIndex(), grant.standbyIndex())));
    return holders.stream()
        .distinct()
        .sorted()
        .max(Comparator.comparingInt(postIndex -> Collections.frequency(holders, postIndex)));
  }
}
