package org.trackpicture.core.ingress;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Request;

/**
 * Start-time fair queuing: ranks waiting work so that each client gets an equal share of a
 * congested resource, and one that needs less than its share does not wait. One client's work keeps
 * its order.
 */
public final class FairOrder {
  /** Operators' decisions precede all other work. */
  public static final long DECISION_RANK = -1;

  /** A federate's tracks follow all other work. */
  private static final long IMPORT_RANK = Long.MAX_VALUE;

  private final Map<String, Long> nextRanksByClient = new HashMap<>();
  private long servedRank;

  public static boolean areDecisions(List<Request> requests) {
    return requests.stream().allMatch(Request.Decision.class::isInstance);
  }

  /** Returns the rank of {@code requests}. Lower ranks are served first. */
  public long assignRank(String clientId, List<Request> requests) {
    if (areDecisions(requests)) {
      return DECISION_RANK;
    }
    if (Scope.isFederateSource(clientId)) {
      return IMPORT_RANK;
    }
    long rank = Math.max(servedRank, nextRanksByClient.getOrDefault(clientId, 0L));
    nextRanksByClient.put(clientId, rank + requests.size());
    return rank;
  }

  public void onServed(long rank) {
    servedRank = rank == IMPORT_RANK ? servedRank : Math.max(servedRank, rank);
  }

  /** Forgets the clients. Call it when no work waits. */
  public void onIdle() {
    nextRanksByClient.clear();
  }
}
