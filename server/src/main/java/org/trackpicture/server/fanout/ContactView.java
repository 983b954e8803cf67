package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * The rules by which unsaved facts are shown with a saved track.
 *
 * @param trackId the id under which the picture shows the track
 * @param members the unsaved facts of that id and of its aliases
 */
record ContactView(String trackId, @Nullable TrackState saved, List<UnsavedFacts> members) {
  /** The operator must still be able to see where a lost contact was. */
  private static final long STALE_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** A connected post saves what it has accepted within this time. */
  private static final long SAVING_DELAY_MILLIS = 10_000;

  boolean isKnown() {
    return saved != null && !saved.dropped();
  }

  /** Returns this view with {@code changed} in place of the facts of its id. */
  ContactView withMember(UnsavedFacts changed) {
    List<UnsavedFacts> newMembers = new ArrayList<>(members);
    newMembers.removeIf(member -> member.trackId().equals(changed.trackId()));
    newMembers.add(changed);
    return new ContactView(trackId, saved, newMembers);
  }

  /**
   * Returns the join with the facts of the saved track. A request that was not saved never removes
   * a saved track or alert from view.
   */
  TrackFacts joinSavedFacts(EncodingContext context) {
    return joinSavedFacts(joinMembers(context), context);
  }

  /** Returns null if the facts add nothing to the saved track, or have expired. */
  @Nullable LocalContact computeContact(EncodingContext context) {
    if (members.isEmpty()) {
      return null;
    }
    TrackFacts unsaved = joinMembers(context);
    TrackState state =
        TrackVersions.createState(trackId, joinSavedFacts(unsaved, context), context.settings());
    if (state == null || state.dropped()) {
      return null;
    }
    LocalContact contact =
        new LocalContact(
            state,
            isKnown(),
            unsaved.position() != null,
            members.stream().mapToLong(UnsavedFacts::sinceMillis).min().orElseThrow(),
            state.attributes().alerts().stream().filter(alert -> !showsAlert(alert)).toList());
    if (!contact.unsavedAlerts().isEmpty()) {
      return contact;
    }
    if (contact.hasUnsavedPosition()) {
      return isExpired(contact, context) ? null : contact;
    }
    // An unsaved identity alone would mark a track that its sensors keep moving for good.
    long changedAtMillis =
        members.stream().mapToLong(UnsavedFacts::changedAtMillis).max().orElseThrow();
    return isKnown() && !showsSameValues(state) && !hasCaughtUp(changedAtMillis, context)
        ? contact
        : null;
  }

  /** Returns whether the passing of time can have changed {@code contact}. */
  static boolean needsRefresh(LocalContact contact, EncodingContext context) {
    if (contact.isKnown() && isInFuture(contact.state().observation(), context)) {
      return true;
    }
    if (!contact.unsavedAlerts().isEmpty()) {
      return contact.unsavedAlerts().stream()
          .anyMatch(alert -> alert.validUntilMillis() < context.nowMillis());
    }
    return contact.hasUnsavedPosition() ? isExpired(contact, context) : hasCaughtUp(0, context);
  }

  /** The result has a position only if that is later than the saved one. */
  private TrackFacts joinMembers(EncodingContext context) {
    TrackFacts joined = TrackFacts.NONE;
    for (UnsavedFacts member : members) {
      joined =
          joined.joinFacts(
              member.trackId().equals(trackId)
                  ? member.facts()
                  : MergedFacts.moveFacts(member.facts(), member.trackId(), trackId));
    }
    joined = joined.events().isEmpty() ? joined : joined.expireAlerts(context.nowMillis());
    return isLaterPosition(joined.position(), context) ? joined : joined.withPosition(null);
  }

  private TrackFacts joinSavedFacts(TrackFacts unsaved, EncodingContext context) {
    if (saved == null) {
      return unsaved;
    }
    TrackFacts savedFacts = TrackFacts.deriveFacts(saved, context.settings());
    if (saved.isExpired()) {
      // An owner ends the earlier reports of an id that returns after its expiry.
      Drop expiry = new Drop(Scope.OWN, false, savedFacts.getLastActiveMillis(), Origin.NONE);
      return savedFacts.joinDrop(expiry).joinFacts(unsaved);
    }
    if (saved.dropped() || unsaved.getLastRemovalMillis() == 0) {
      return savedFacts.joinFacts(unsaved);
    }
    return savedFacts.joinFacts(
        unsaved
            .withDrops(
                unsaved.drops().stream().filter(drop -> drop.origin().equals(Origin.NONE)).toList())
            .selectEvents(
                event ->
                    event.isAlert()
                        || (event.key().type() != Event.Type.DROP
                            && !endsAlert(event, savedFacts, context.settings()))));
  }

  private static boolean hasCaughtUp(long changedAtMillis, EncodingContext context) {
    PostStatus status = context.status();
    return status.state() == PostStatus.State.CONNECTED
        && context.nowMillis() - Math.max(status.stateSinceMillis(), changedAtMillis)
            >= SAVING_DELAY_MILLIS;
  }

  /** Only a post that has started with a wrong clock admits such a position. */
  private static boolean isInFuture(Observation observation, EncodingContext context) {
    return context.status().state() != PostStatus.State.RECOVERING
        && context.settings().isObservedAfter(observation, context.nowMillis());
  }

  /**
   * A known contact lasts as long as its track would, and during an outage as long as the saved one
   * does, or its symbol would step back. Nobody repeats a manual entry.
   */
  private static boolean isExpired(LocalContact contact, EncodingContext context) {
    TrackState state = contact.state();
    ClusterSettings settings = context.settings();
    // A post that has just started can have a clock that is ahead.
    if (context.status().state() == PostStatus.State.RECOVERING
        && context.nowMillis() - context.status().stateSinceMillis() < STALE_RETENTION_MILLIS) {
      return false;
    }
    if (contact.isKnown() || state.attributes().lineage().enteredAtMillis() != 0) {
      return settings.isExpired(state, context.nowMillis())
          && (!contact.isKnown() || hasCaughtUp(0, context));
    }
    // The stored time can be the wrong one, so a contact must have expired by the wall clock too.
    return context.getAgeMillis(state)
            > state.attributes().getStaleAfterMillis() + STALE_RETENTION_MILLIS
        && (!context.isTimeUnknown()
            || settings.isExpired(state, context.nowMillis() + context.status().clockSkewMillis()));
  }

  /** An owner can round a position, so its time alone shows whether it is saved. */
  private boolean isLaterPosition(@Nullable Position position, EncodingContext context) {
    if (position == null || saved == null) {
      return position != null;
    }
    long interval = position.observation().time() - saved.observation().time();
    return position.hasFix()
        && !isInFuture(position.observation(), context)
        && (interval > 0
            || (interval == 0
                && position.enteredAtMillis() > saved.attributes().lineage().enteredAtMillis()));
  }

  private static boolean endsAlert(Event removal, TrackFacts facts, ClusterSettings settings) {
    return !TrackView.computeView(facts.joinEvent(removal), settings)
        .alerts()
        .equals(TrackView.computeView(facts, settings).alerts());
  }

  private boolean showsAlert(Alert alert) {
    return saved != null
        && saved.attributes().alerts().stream()
            .anyMatch(
                other ->
                    other.kind() == alert.kind()
                        && other.statedAtMillis() == alert.statedAtMillis());
  }

  private boolean showsSameValues(TrackState state) {
    return saved != null
        && saved.attributes().values().equals(state.attributes().values())
        && saved.attributes().getShownConflicts().equals(state.attributes().getShownConflicts())
        && saved.attributes().isWithdrawn() == state.attributes().isWithdrawn();
  }
}
