package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.trackpicture.lab.history.Event;

/**
 * A change of a shard's group, or of a radio's relay, after the warm-up.
 *
 * @param steady whether no fault was in force within the minute before it
 */
public record RoleMove(int atMillis, boolean steady, String description) {
  private static final int FAULT_AFTERMATH_MILLIS = 60_000;

  static List<RoleMove> findMoves(CheckContext context) {
    Map<String, String> holdersByRole = new HashMap<>();
    List<RoleMove> moves = new ArrayList<>();
    for (Event event : context.history().events()) {
      String role;
      String holders;
      if (event instanceof Event.GrantSeen grant) {
        role = "shard " + grant.shard();
        holders = context.getRun().formatMembers(grant);
      } else if (event instanceof Event.DutyAdded duty
          && duty.duty().equals(Event.DutyAdded.RELAY)) {
        role = "the relay of " + context.getPostName(duty.servedPostIndex());
        holders = context.getPostName(duty.postIndex());
      } else {
        continue;
      }
      String previousHolders = holdersByRole.put(role, holders);
      int atMillis = event.atMillis();
      if (previousHolders != null
          && !previousHolders.equals(holders)
          && atMillis >= context.getRun().warmupMillis()
          && atMillis < context.getRun().getLoadEndMillis()) {
        moves.add(
            new RoleMove(
                atMillis,
                context.faults().getOutages().stream()
                    .noneMatch(
                        outage -> outage.overlaps(atMillis - FAULT_AFTERMATH_MILLIS, atMillis)),
                role + " went from " + previousHolders + " to " + holders));
      }
    }
    return moves;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%.1f s: %s", atMillis / 1000.0, description);
  }
}
