package org.trackpicture.core.facts;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.wire.Interned;

/**
 * An alert, or a source's request that can end one. Its key has no source, because one event can
 * arrive through several feeds.
 *
 * @param sources sorted by name
 * @param untilMillis the end of an alert's validity, or the latest report that a stale mark covers
 * @param isExpired whether the owner has seen the end of the alert's validity
 */
public record Event(
    Key key,
    List<@Interned String> sources,
    Receipts receipts,
    long untilMillis,
    boolean isExpired,
    Content content) {
  static final Comparator<Event> KEY_ORDER =
      Comparator.comparing(
          Event::key,
          Comparator.comparingLong(Key::statedAtMillis)
              .thenComparing(Key::type)
              .thenComparing(Key::kind, Comparator.nullsFirst(Comparator.naturalOrder()))
              .thenComparingLong(Key::contentHash)
              .thenComparing(Key::scope));

  private static final int MAX_SOURCE_COUNT = 32;
  private static final Reach[] REACHES = Reach.values();

  /** Ordinals are part of the disk and wire formats. */
  public enum Type {
    ALERT,
    CANCELLATION,
    STALE_MARK,
    DROP,
    /** Part of an operator's drop: its post showed an alert of this kind. */
    OPERATOR_DROP
  }

  /** Which alerts a removal can end. Ordinals are part of the disk and wire formats. */
  public enum Reach {
    /**
     * Stored under cluster version 7. It covers every alert of the kind that it names, else of the
     * kinds that its source has raised, else of all kinds.
     */
    LEGACY,
    /** Each alert of the kind that it names, or else the alerts of its own sources. */
    NAMED_OR_OWN_ALERTS,
    /** It is a sensor's end of track. */
    NO_ALERTS,
    /**
     * An {@link Type#OPERATOR_DROP} covers one alert of its sources, and its earlier repetitions.
     */
    SHOWN_ALERT
  }

  /**
   * What identifies an event.
   *
   * @param kind that of an alert, or the one that a cancellation or an operator's drop names
   * @param statedAtMillis by the device's clock, which can be wrong by any amount
   * @param contentHash of an alert, its type and position. Of a removal, the ordinal of its {@link
   *     Reach}, to which {@link Reach#SHOWN_ALERT} adds the stated time of that alert.
   */
  public record Key(
      Scope scope, Type type, @Nullable AlertKind kind, long statedAtMillis, long contentHash) {}

  /**
   * In cluster time.
   *
   * @param lastFeedMillis the latest receipt by a feed, or 0. An API request's retry changes
   *     nothing.
   */
  public record Receipts(long firstMillis, long lastFeedMillis) {
    long getLastMillis() {
      return Math.max(firstMillis, lastFeedMillis);
    }
  }

  /** What an alert states. {@code validitySeconds} is 0 if it states none. */
  public record Content(@Interned String cotType, String detail, int validitySeconds) {
    static final Content NONE = new Content("", "", 0);
  }

  public Event {
    if (sources.isEmpty() || (key.type() == Type.ALERT && key.kind() == null)) {
      throw new IllegalArgumentException("event " + key + " lacks a source or a kind");
    }
  }

  static Event createRemoval(Key key, String source, Receipts receipts, long untilMillis) {
    return new Event(key, List.of(source), receipts, untilMillis, false, Content.NONE);
  }

  public boolean isAlert() {
    return key.type() == Type.ALERT;
  }

  public long getStatedAtMillis() {
    return key.statedAtMillis();
  }

  /** It is {@link Reach#LEGACY} for an alert. */
  public Reach getReach() {
    return isAlert()
        ? Reach.LEGACY
        : REACHES[(int) Math.max(0, Math.min(key.contentHash, Reach.SHOWN_ALERT.ordinal()))];
  }

  /** Returns the stated time of the alert that a {@link Reach#SHOWN_ALERT} names. */
  long getShownAlertMillis() {
    return key.contentHash - Reach.SHOWN_ALERT.ordinal();
  }

  /**
   * Returns when a removal was made, in cluster time. The receipt of an API request can be that of
   * a late repetition.
   */
  long getDecidedAtMillis() {
    return getReach() != Reach.LEGACY && receipts.lastFeedMillis == 0
        ? Math.min(key.statedAtMillis, receipts.firstMillis)
        : receipts.firstMillis;
  }

  /**
   * Returns whether this alert makes the {@code earlier} one of its sources unnecessary: whatever
   * ends this one ends that one too. An API client's alerts are ordered by their stated times.
   */
  boolean repeatsAlert(Event earlier) {
    return isAlert()
        && earlier.isAlert()
        && key.kind == earlier.key.kind
        && key.statedAtMillis > earlier.key.statedAtMillis
        && untilMillis >= earlier.untilMillis
        && key.scope.equals(earlier.key.scope)
        && sources.containsAll(earlier.sources)
        && (earlier.receipts.lastFeedMillis == 0
            ? receipts.lastFeedMillis == 0
            : receipts.firstMillis >= earlier.receipts.getLastMillis());
  }

  Event joinEvent(Event other) {
    List<String> allSources =
        TrackFacts.joinLists(sources, other.sources, String::compareTo, (name, same) -> name);
    long maxUntilMillis = Math.max(untilMillis, other.untilMillis);
    return new Event(
        key,
        List.copyOf(allSources.subList(0, Math.min(allSources.size(), MAX_SOURCE_COUNT))),
        new Receipts(
            Math.min(receipts.firstMillis, other.receipts.firstMillis),
            Math.max(receipts.lastFeedMillis, other.receipts.lastFeedMillis)),
        maxUntilMillis,
        (isExpired && untilMillis == maxUntilMillis)
            || (other.isExpired && other.untilMillis == maxUntilMillis),
        new Content(
            selectGreater(content.cotType, other.content.cotType),
            selectGreater(content.detail, other.content.detail),
            Math.max(content.validitySeconds, other.content.validitySeconds)));
  }

  private static String selectGreater(String first, String second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  public Event moveEvent(UnaryOperator<Scope> moveScope, UnaryOperator<String> moveSource) {
    return new Event(
        new Key(
            moveScope.apply(key.scope), key.type, key.kind, key.statedAtMillis, key.contentHash),
        sources.stream().map(moveSource).sorted().distinct().toList(),
        receipts,
        untilMillis,
        isExpired,
        content);
  }

  /** Returns this event as if its sources had stated it for {@code trackId}. */
  Event moveToId(String trackId) {
    return moveEvent(
        scope -> new Scope(scope.cluster(), trackId),
        source -> Scope.qualifySource(source, trackId));
  }

  /** A {@link Reach#LEGACY} removal takes the two ids of one source for two sources. */
  boolean sharesSourceWith(Event removal) {
    return removal.getReach() == Reach.LEGACY
        ? !Collections.disjoint(sources, removal.sources)
        : !Collections.disjoint(getSourceNames(), removal.getSourceNames());
  }

  List<String> getSourceNames() {
    return sources.stream().map(Scope::getSourceName).toList();
  }

  /** Returns this removal without its effect on a position. */
  Event toAlertRemoval() {
    return key.type != Type.STALE_MARK
        ? this
        : withKey(
            new Key(key.scope, Type.CANCELLATION, key.kind, key.statedAtMillis, key.contentHash));
  }

  Event withContentHash(long contentHash) {
    return withKey(new Key(key.scope, key.type, key.kind, key.statedAtMillis, contentHash));
  }

  Event withoutKind() {
    return withKey(new Key(key.scope, key.type, null, key.statedAtMillis, key.contentHash));
  }

  private Event withKey(Key newKey) {
    return new Event(newKey, sources, receipts, untilMillis, isExpired, content);
  }

  Event withFirstReceipt(long timeMillis) {
    Receipts newReceipts = new Receipts(timeMillis, receipts.lastFeedMillis);
    return new Event(key, sources, newReceipts, untilMillis, isExpired, content);
  }

  public Event withUntil(long newUntilMillis, boolean newIsExpired) {
    return new Event(key, sources, receipts, newUntilMillis, newIsExpired, content);
  }

  public Event toExpired() {
    return withUntil(untilMillis, true);
  }

  public Event withDetail(String detail) {
    Content detailed = new Content(content.cotType, detail, content.validitySeconds);
    return new Event(key, sources, receipts, untilMillis, isExpired, detailed);
  }
}
