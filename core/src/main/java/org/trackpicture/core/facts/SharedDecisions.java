package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;

/**
 * An amendment, a drop or a cancellation concerns every id that was merged with its own when it was
 * decided, and no other. The view applies those of the track's own id to each alias of that time.
 * This class copies them wherever that does not suffice.
 */
final class SharedDecisions {
  private SharedDecisions() {}

  /**
   * Makes a decision about an alias the track's own, if the two were one when it was decided. A
   * manual entry stays with its id, as a report does.
   */
  static Request resolveAlias(Request request, TrackFacts facts) {
    if (!(request instanceof Request.Decision decision) || request instanceof Request.ManualEntry) {
      return request;
    }
    Origin origin = decision.origin();
    String aliasId = Scope.getAliasId(origin.operator());
    return !aliasId.isEmpty()
            && MergeTree.getConnectedAtMillis(facts, aliasId, "") <= origin.decidedAtMillis()
        ? decision.withAliasId("")
        : request;
  }

  /** Returns the facts that a request has {@code stated} for {@code trackId}, with their copies. */
  static TrackFacts shareRequest(TrackFacts stated, String trackId, TrackFacts heldFacts) {
    if (trackId.isEmpty()) {
      return stated;
    }
    // A repetition keeps the time of its first receipt.
    TrackFacts dated =
        stated.withEvents(
            heldFacts.joinFacts(stated).events().stream()
                .filter(event -> stated.containsEvent(event.key()))
                .toList());
    TrackFacts shared = stated;
    for (String otherId : MergeTree.getIds(heldFacts)) {
      TrackFacts copies = copyDecisions(dated, trackId, otherId, heldFacts);
      shared = shared.joinFacts(copies);
      if (otherId.isEmpty() && !copies.equals(TrackFacts.NONE)) {
        break;
      }
    }
    return shared;
  }

  /**
   * Returns the claims by which the later manual entry for one id replaces what an earlier one has
   * stated for another, once {@code stated} has joined. A value takes its marking along.
   */
  static TrackFacts shareEntries(TrackFacts stated, TrackFacts heldFacts) {
    List<SourceFacts> entries =
        heldFacts.joinFacts(stated).sources().stream().filter(SourceFacts::isManual).toList();
    TrackFacts shared = stated;
    for (SourceFacts from : entries) {
      for (SourceFacts to : entries) {
        long sinceMillis =
            MergeTree.getConnectedAtMillis(heldFacts, from.scope().trackId(), to.scope().trackId());
        Predicate<Claim> replacesClaim =
            claim -> {
              Claim earlier = to.findClaim(claim.field());
              return claim.field() != Field.EXERCISE
                  && claim.statedAtMillis() >= sinceMillis
                  && earlier != null
                  && earlier.statedAtMillis() < claim.statedAtMillis();
            };
        if (from.claims().stream().anyMatch(replacesClaim)) {
          List<Claim> copies =
              from.claims().stream()
                  .filter(replacesClaim.or(claim -> claim.field() == Field.MARKING))
                  .toList();
          shared = shared.joinFacts(TrackFacts.ofSource(to.source(), 0, copies));
        }
      }
    }
    return shared;
  }

  /**
   * Gives each alias its own copy of what was decided about the ids that it is merged into. Its
   * facts can then leave the track, or move with it into another.
   */
  static TrackFacts copyToAliases(TrackFacts facts) {
    if (!MergeTree.hasAliases(facts.merges())) {
      return facts;
    }
    List<String> trackIds = MergeTree.getIds(facts);
    TrackFacts copied =
        facts.events().stream().allMatch(SharedDecisions::hasFixedEffect)
            ? facts
            : facts.joinFacts(
                MergedFacts.selectScopes(
                    new AlertOrder(facts).expireEndedAlerts(),
                    scope -> !scope.trackId().isEmpty()));
    for (String fromId : trackIds) {
      for (String toId : trackIds) {
        if (MergeTree.isInSubtree(facts, toId, fromId)) {
          copied = copied.joinFacts(copyDecisions(facts, fromId, toId, facts));
        }
      }
    }
    return copied;
  }

  /**
   * An operator's drop can cover times after a merge that has followed it, for a leading clock. The
   * view would apply it to the new alias, so that part becomes a drop of only the earlier ids.
   */
  static TrackFacts confineDrops(TrackFacts facts, long mergedAtMillis) {
    TrackFacts confined = facts;
    for (Drop drop : facts.drops()) {
      if (drop.isByOperator()
          && drop.scope().equals(Scope.OWN)
          && drop.origin().decidedAtMillis() < mergedAtMillis
          && drop.droppedAtMillis() >= mergedAtMillis) {
        TrackFacts copied = copyToAliases(confined);
        confined =
            copied
                .withDrops(copied.drops().stream().filter(other -> !other.equals(drop)).toList())
                .joinDrop(
                    new Drop(Scope.OWN, true, mergedAtMillis - 1, drop.origin())
                        .withDeferred(drop.isDeferred()))
                .joinDrop(
                    new Drop(Scope.OWN, false, drop.droppedAtMillis(), drop.origin())
                        .withDeferred(drop.isDeferred()));
      }
    }
    return confined;
  }

  /**
   * The kinds that a legacy removal without a kind ends depend on the other events of its track.
   */
  private static boolean hasFixedEffect(Event event) {
    return event.key().kind() != null || event.getReach() != Event.Reach.LEGACY;
  }

  private static TrackFacts copyDecisions(
      TrackFacts facts, String fromId, String toId, TrackFacts merged) {
    if (fromId.equals(toId)) {
      return TrackFacts.NONE;
    }
    long sinceMillis = MergeTree.getConnectedAtMillis(merged, fromId, toId);
    Scope from = new Scope("", fromId);
    Scope to = new Scope("", toId);
    TrackFacts copies =
        TrackFacts.NONE.withAmendments(
            Amendments.fromDecisions(to, findDecisions(facts, fromId).selectSince(sinceMillis)));
    for (Drop drop : facts.drops()) {
      if (drop.scope().equals(from)
          && drop.isByOperator()
          && facts.isInForce(drop)
          && drop.origin().decidedAtMillis() >= sinceMillis) {
        copies = copies.joinDrop(drop.withDeferred(false).moveDrop(scope -> to));
      }
    }
    for (Event event : facts.events()) {
      if (event.key().scope().equals(from)
          && !event.isAlert()
          && hasFixedEffect(event)
          && event.getReach() != Event.Reach.NO_ALERTS
          && event.getDecidedAtMillis() >= sinceMillis) {
        copies = copies.joinEvent(event.toAlertRemoval().moveToId(toId));
      }
    }
    return copies;
  }

  static Decisions findDecisions(TrackFacts facts, String trackId) {
    return facts.amendments().stream()
        .filter(amendments -> amendments.scope().equals(new Scope("", trackId)))
        .map(Amendments::decisions)
        .findAny()
        .orElse(Decisions.NONE);
  }

  /** Returns the latest values of {@code trackIds}, each of which has its copies. */
  static Decisions selectValues(TrackFacts facts, List<String> trackIds) {
    return trackIds.stream()
        .map(id -> findDecisions(facts, id).removeClearings())
        .reduce(Decisions.NONE, Decisions::mergeAmendments);
  }

  /** Returns the federates' values for {@code trackIds} that no local decision outranks. */
  static Decisions selectFederatedValues(TrackFacts facts, List<String> trackIds) {
    Decisions local = Decisions.NONE;
    List<Amendments> federated = new ArrayList<>();
    for (Amendments amendments : facts.amendments()) {
      Scope scope = amendments.scope();
      if (trackIds.contains(scope.trackId()) && !scope.isFederated()) {
        local = local.mergeAmendments(amendments.decisions());
      } else if (trackIds.contains(scope.trackId()) && !FederatedFacts.isRetracted(facts, scope)) {
        federated.add(amendments);
      }
    }
    Decisions shown = FederatedFacts.combineAmendments(local, federated, facts).removeClearings();
    return shown
        .withOrigins(
            local.affiliation() == null ? shown.affiliationOrigin() : Origin.NONE,
            local.label() == null ? shown.labelOrigin() : Origin.NONE)
        .selectSince(1);
  }

  /**
   * Gives each of {@code trackIds} the values of {@code shown} that they would not show together.
   */
  static TrackFacts inheritValues(TrackFacts facts, List<String> trackIds, Decisions shown) {
    Decisions held =
        selectValues(facts, trackIds).inheritFrom(selectFederatedValues(facts, trackIds));
    TrackFacts result = facts;
    for (String trackId : trackIds) {
      Decisions own = findDecisions(facts, trackId);
      Decisions inherited =
          shown.withOrigins(
              held.affiliation() == shown.affiliation()
                  ? Origin.NONE
                  : selectOrigin(shown.affiliationOrigin(), own.affiliationOrigin()),
              Objects.equals(held.label(), shown.label())
                  ? Origin.NONE
                  : selectOrigin(shown.labelOrigin(), own.labelOrigin()));
      result =
          result.joinFacts(
              TrackFacts.NONE.withAmendments(
                  Amendments.fromDecisions(new Scope("", trackId), inherited.selectSince(1))));
    }
    return result;
  }

  /** An inherited value must outrank a clearing of its heir, which did not concern it. */
  private static Origin selectOrigin(Origin inherited, Origin own) {
    return inherited.isAfter(own)
        ? inherited
        : new Origin(inherited.operator(), own.decidedAtMillis() + 1);
  }

  /**
   * Removes the operator from each clearing that would hide the value of an id which was merged
   * later. It then has the form of an owner's clearing, which the view applies only to its own id.
   */
  static TrackFacts confineClearings(TrackFacts facts) {
    if (facts.amendments().size() < 2 || !MergeTree.hasAliases(facts.merges())) {
      return facts;
    }
    TrackFacts copied =
        facts.withAmendments(
            copyToAliases(facts.withEvents(List.of()).withDrops(List.of())).amendments());
    Decisions values = selectValues(copied, MergeTree.getIds(facts));
    List<Amendments> confined =
        copied.amendments().stream()
            .map(
                amendments ->
                    amendments.scope().isFederated()
                        ? amendments
                        : new Amendments(
                            amendments.scope(), confineClearing(amendments.decisions(), values)))
            .toList();
    return confined.equals(copied.amendments()) ? facts : facts.withAmendments(confined);
  }

  private static Decisions confineClearing(Decisions own, Decisions values) {
    return own.withOrigins(
        own.affiliation() == null && values.affiliation() != null
            ? new Origin("", own.affiliationOrigin().decidedAtMillis())
            : own.affiliationOrigin(),
        own.label() == null && values.label() != null
            ? new Origin("", own.labelOrigin().decidedAtMillis())
            : own.labelOrigin());
  }
}
