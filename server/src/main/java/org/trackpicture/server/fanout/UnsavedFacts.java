package org.trackpicture.server.fanout;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.FactLimits;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * The admitted facts of one id that a post could not save, and the rules by which they are shown.
 *
 * @param facts the join of {@code factsBySenderId}
 * @param factsBySenderId what each post has admitted itself, so that it can retract it
 * @param sinceMillis when this post first held any
 * @param hasRetraction whether this post has retracted facts that its peers may hold
 */
record UnsavedFacts(
    String trackId,
    TrackFacts facts,
    Map<Integer, TrackFacts> factsBySenderId,
    long sinceMillis,
    long changedAtMillis,
    boolean hasRetraction) {
  static final int THIS_POST = -1;

  /** The operator must still be able to see where a lost contact was. */
  private static final long STALE_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** A feed's retry, a sensor's next report or the outbox saves a position within this time. */
  private static final long DETACHMENT_DELAY_MILLIS = 10_000;

  static boolean isLive(@Nullable TrackState saved) {
    return saved != null && !saved.dropped();
  }

  /** Returns the state of an id before its first facts. */
  static UnsavedFacts createEmpty(String trackId, EncodingContext context) {
    return new UnsavedFacts(trackId, TrackFacts.NONE, Map.of(), context.nowMillis(), 0, false);
  }

  /** Returns this instance if {@code added} has nothing new from {@code senderId}. */
  UnsavedFacts addFacts(int senderId, TrackFacts added, EncodingContext context) {
    TrackFacts held = factsBySenderId.getOrDefault(senderId, TrackFacts.NONE);
    return replaceFacts(senderId, held.joinFacts(added), context);
  }

  /** Returns this instance if {@code replacement} is what {@code senderId} has sent so far. */
  UnsavedFacts replaceFacts(int senderId, TrackFacts replacement, EncodingContext context) {
    TrackFacts limited = FactLimits.limitFacts(replacement, context.settings());
    if (limited.equals(factsBySenderId.getOrDefault(senderId, TrackFacts.NONE))) {
      return this;
    }
    Map<Integer, TrackFacts> parts = new HashMap<>(factsBySenderId);
    parts.put(senderId, limited);
    TrackFacts joined =
        FactLimits.limitFacts(
            parts.values().stream().reduce(TrackFacts::joinFacts).orElseThrow(),
            context.settings());
    return new UnsavedFacts(
        trackId,
        joined,
        Map.copyOf(parts),
        sinceMillis,
        joined.equals(facts) ? changedAtMillis : context.nowMillis(),
        hasRetraction);
  }

  /** Returns these facts without those of this post's manual entries. */
  UnsavedFacts retractManualFacts(EncodingContext context) {
    TrackFacts own = factsBySenderId.getOrDefault(THIS_POST, TrackFacts.NONE);
    Position position = own.position();
    TrackFacts remaining =
        own.withPosition(position != null && position.enteredAtMillis() != 0 ? null : position)
            .withSources(
                own.sources().stream()
                    .filter(source -> !source.source().equals(TrackFacts.MANUAL_ENTRY))
                    .toList())
            .withEvents(
                own.events().stream()
                    .filter(event -> !event.sources().contains(TrackFacts.MANUAL_ENTRY))
                    .toList());
    return new UnsavedFacts(trackId, facts, factsBySenderId, sinceMillis, changedAtMillis, true)
        .replaceFacts(THIS_POST, remaining, context);
  }

  /** Returns the source against whose share of the capacity the id counts. */
  String getSource() {
    return facts.position() == null ? "" : facts.position().source();
  }

  boolean hasAlert() {
    return facts.events().stream().anyMatch(Event::isAlert);
  }

  /** Returns whether an operator's drop of the contact ends all that {@code pending} reports. */
  boolean dropsFacts(TrackFacts pending, ClusterSettings settings) {
    TrackFacts drops =
        TrackFacts.NONE
            .withDrops(facts.drops().stream().filter(Drop::isByOperator).toList())
            .withEvents(
                facts.events().stream()
                    .filter(event -> event.key().type() == Event.Type.OPERATOR_DROP)
                    .toList());
    return !drops.drops().isEmpty()
        && pending.getDroppedAtMillis(Scope.OWN) == 0
        && !TrackView.computeView(pending.joinFacts(drops), settings).isLive();
  }

  /**
   * Returns the join with the facts of {@code saved}. A request that was not saved never removes a
   * saved track or alert from view.
   */
  TrackFacts joinSavedFacts(@Nullable TrackState saved, EncodingContext context) {
    TrackFacts unsaved = facts.events().isEmpty() ? facts : facts.expireAlerts(context.nowMillis());
    if (saved == null) {
      return unsaved;
    }
    TrackFacts savedFacts = TrackFacts.deriveFacts(saved, context.settings());
    unsaved = hasLaterPosition(saved) ? unsaved : unsaved.withPosition(null);
    if (saved.isExpired()) {
      // An owner ends the earlier reports of an id that returns after its expiry.
      Drop expiry = new Drop(Scope.OWN, false, savedFacts.getLastActiveMillis(), Origin.NONE);
      savedFacts = savedFacts.joinFacts(TrackFacts.NONE.withDrops(List.of(expiry)));
    }
    if (saved.dropped()) {
      return savedFacts.joinFacts(unsaved);
    }
    if (unsaved.getLastRemovalMillis() != 0) {
      unsaved =
          unsaved
              .withDrops(
                  unsaved.drops().stream()
                      .filter(drop -> drop.origin().equals(Origin.NONE))
                      .toList())
              .withEvents(
                  unsaved.events().stream()
                      .filter(
                          event ->
                              event.isAlert()
                                  || (event.key().type() != Event.Type.DROP
                                      && !endsSavedAlert(event, saved, context)))
                      .toList());
    }
    return savedFacts.joinFacts(unsaved);
  }

  /**
   * Returns null if the facts add nothing to {@code saved}, or have expired.
   *
   * @param currentSinceMillis since when the post has been current in the id's shard, or {@link
   *     Long#MAX_VALUE}
   */
  @Nullable LocalContact computeContact(
      @Nullable TrackState saved, long currentSinceMillis, EncodingContext context) {
    TrackState state =
        TrackVersions.createState(trackId, joinSavedFacts(saved, context), context.settings());
    if (state == null || state.dropped()) {
      return null;
    }
    List<Alert> unsavedAlerts =
        state.attributes().alerts().stream().filter(alert -> !showsAlert(saved, alert)).toList();
    boolean isDetached = isLive(saved) && isOverdue(currentSinceMillis, context);
    boolean changesView = isLive(saved) && !isDetached && !showsSameValues(saved, state);
    LocalContact contact =
        new LocalContact(state, isLive(saved), isDetached, sinceMillis, unsavedAlerts);
    return (hasLaterPosition(saved) || !unsavedAlerts.isEmpty() || changesView)
            && !isExpired(contact, context)
        ? contact
        : null;
  }

  /**
   * Returns whether the passing of time can have changed {@code contact}, which these facts gave.
   */
  boolean needsRefresh(
      @Nullable LocalContact contact, long currentSinceMillis, EncodingContext context) {
    return contact == null
        ? !holdsRemoval(context)
        : !contact.unsavedAlerts().isEmpty()
            || isExpired(contact, context)
            || contact.isDetached()
                != (contact.isKnown() && isOverdue(currentSinceMillis, context));
  }

  /**
   * Such facts are kept without a contact, so that a delayed report or a retry does not undo them,
   * and so that each peer learns of a retraction.
   */
  boolean holdsRemoval(EncodingContext context) {
    return (hasRetraction || facts.getLastRemovalMillis() != 0)
        && context.nowMillis() - changedAtMillis < context.settings().expiryMillis();
  }

  private boolean isOverdue(long currentSinceMillis, EncodingContext context) {
    return context.nowMillis() - DETACHMENT_DELAY_MILLIS
        >= Math.max(currentSinceMillis, changedAtMillis);
  }

  /**
   * A known contact outlasts its staleness during an outage, or its symbol would step back. So does
   * a manual entry, which nobody repeats.
   */
  private boolean isExpired(LocalContact contact, EncodingContext context) {
    TrackState state = contact.state();
    ClusterSettings settings = context.settings();
    if (!contact.unsavedAlerts().isEmpty()) {
      return contact.isDetached()
          && context.nowMillis() - changedAtMillis > settings.expiryMillis();
    }
    if (contact.isKnown() || state.attributes().lineage().enteredAtMillis() != 0) {
      return contact.isDetached()
          ? context.isStale(state)
          : settings.isExpired(state, context.nowMillis());
    }
    // The stored time can be the wrong one, so a contact must have expired by the wall clock too.
    return context.getAgeMillis(state)
            > state.attributes().getStaleAfterMillis() + STALE_RETENTION_MILLIS
        && (!context.isTimeUnknown()
            || settings.isExpired(state, context.nowMillis() + context.status().clockSkewMillis()));
  }

  /** An owner can round a position, so its time alone shows whether it is saved. */
  private boolean hasLaterPosition(@Nullable TrackState saved) {
    Position position = facts.position();
    if (position == null || saved == null) {
      return position != null;
    }
    long interval = position.observation().time() - saved.observation().time();
    return position.hasFix()
        && (interval > 0
            || (interval == 0
                && position.enteredAtMillis() > saved.attributes().lineage().enteredAtMillis()));
  }

  private static boolean endsSavedAlert(Event removal, TrackState saved, EncodingContext context) {
    TrackFacts joined =
        TrackFacts.deriveFacts(saved, context.settings())
            .joinFacts(TrackFacts.NONE.withEvents(List.of(removal)));
    return !TrackView.computeView(joined, context.settings())
        .alerts()
        .equals(saved.attributes().alerts());
  }

  private static boolean showsAlert(@Nullable TrackState saved, Alert alert) {
    return saved != null
        && saved.attributes().alerts().stream()
            .anyMatch(
                other ->
                    other.kind() == alert.kind()
                        && other.statedAtMillis() == alert.statedAtMillis());
  }

  private static boolean showsSameValues(@Nullable TrackState saved, TrackState state) {
    return saved != null
        && saved.attributes().values().equals(state.attributes().values())
        && saved.attributes().getShownConflicts().equals(state.attributes().getShownConflicts())
        && saved.attributes().isWithdrawn() == state.attributes().isWithdrawn();
  }
}
