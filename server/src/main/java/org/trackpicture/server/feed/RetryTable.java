package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.FactLimits;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.post.Refusals;

/**
 * What a feed has yet to save: the join of each source's failed requests about each track. Facts
 * join in any order, so a retry may overtake a new request or follow it.
 */
final class RetryTable {
  /** Several sources can report each track. */
  static final int MAX_ENTRY_COUNT = 200_000;

  /** No other request can use this further capacity. */
  private static final int RESERVED_ALERT_COUNT = 100_000;

  /** A sender learns the fate of its last request of each kind. */
  private enum Kind {
    REPORT,
    ALERT,
    NAME,
    WITHDRAWAL,
    DROP
  }

  /** Requests join only within their group. */
  private enum Group {
    /** A later position would replace the one that tells the owner that the id is reused. */
    TRACK_START,
    /** Its refusal would discard valid requests. */
    FUTURE,
    OTHER
  }

  private record Key(String trackId, String source, Group group) {}

  private record Listener(Consumer<Result> consumer, Result lastResult) {}

  /** One attempt, whose result must be passed to {@link #onResult}. */
  record Retry(Entry entry, String clientId, Request request) {}

  /** The unsaved requests of one key. */
  static final class Entry {
    private final Key key;
    private final String clientId;
    private final Map<Kind, Listener> listenersByKind = new EnumMap<>(Kind.class);
    private TrackFacts facts = TrackFacts.NONE;

    /** The only request, which is smaller than its facts, or else those facts. */
    private Request request;

    private boolean canBeEcho = true;
    private boolean isInFlight;

    private Entry(Key key, String clientId, Request request) {
      this.key = key;
      this.clientId = clientId;
      this.request = request;
    }
  }

  private final ClusterSettings settings;
  private final Map<Key, Entry> entriesByKey = new LinkedHashMap<>();
  private final Map<String, Integer> entryCountsByTrackId = new HashMap<>();

  RetryTable(ClusterSettings settings) {
    this.settings = settings;
  }

  /** A name is invalid until its track exists, which a pending report can bring about. */
  boolean needsRetry(Request request, Result result) {
    return Refusals.needsRetry(result)
        || (request instanceof Request.Naming
            && isInvalid(result)
            && entryCountsByTrackId.containsKey(request.trackId()));
  }

  /**
   * Adds {@code request}, which failed with {@code result}. Returns false if the table is full.
   * Otherwise {@code listener} gets the final result, or {@code result} once a later request of its
   * kind has joined.
   */
  boolean addRequest(
      String clientId, Request request, Result result, Consumer<Result> listener, long nowMillis) {
    TrackFacts facts = RequestFacts.createFacts(request, settings);
    Kind kind = getKind(request);
    boolean startsTrack =
        request instanceof Request.Report report && report.quality().startsTrack();
    Key key =
        new Key(
            request.trackId(),
            getSource(request),
            isFuture(facts, nowMillis)
                ? Group.FUTURE
                : startsTrack ? Group.TRACK_START : Group.OTHER);
    if (key.group() == Group.TRACK_START) {
      // They describe the object that had the id before.
      discardEntry(entriesByKey.get(key));
      discardEntry(entriesByKey.get(new Key(key.trackId(), key.source(), Group.OTHER)));
    }
    Entry entry = entriesByKey.get(key);
    if (entry == null) {
      if (entriesByKey.size()
          >= MAX_ENTRY_COUNT + (kind == Kind.ALERT ? RESERVED_ALERT_COUNT : 0)) {
        return false;
      }
      entry = new Entry(key, clientId, request);
      entriesByKey.put(key, entry);
      entryCountsByTrackId.merge(key.trackId(), 1, Integer::sum);
    }
    entry.canBeEcho &=
        request instanceof Request.Report report
            && report.receipt().channel() == Receipt.Channel.COT
            && report.offsetMillis() == 0;
    TrackFacts joined = FactLimits.limitFacts(entry.facts.joinFacts(facts), settings);
    if (!entry.listenersByKind.isEmpty() && !joined.equals(entry.facts)) {
      entry.request = new Request.Facts(key.trackId(), joined, entry.canBeEcho);
    }
    entry.facts = joined;
    Listener replaced = entry.listenersByKind.put(kind, new Listener(listener, result));
    if (replaced != null) {
      replaced.consumer().accept(replaced.lastResult());
    }
    return true;
  }

  /**
   * Returns an attempt for each entry that has none in flight, those that can create a track first.
   * The owner never gets the drop of a local contact, so what {@code isDropped} accepts is
   * discarded.
   */
  List<Retry> takeRetries(BiPredicate<String, TrackFacts> isDropped) {
    List<Retry> retries = new ArrayList<>();
    for (Entry entry : List.copyOf(entriesByKey.values())) {
      if (entry.isInFlight) {
        continue;
      }
      if (isDropped.test(entry.key.trackId(), entry.facts)) {
        discardEntry(entry);
      } else {
        entry.isInFlight = true;
        retries.add(new Retry(entry, entry.clientId, entry.request));
      }
    }
    retries.sort(Comparator.comparing(retry -> retry.entry().facts.position() == null));
    return retries;
  }

  @SuppressWarnings("ReferenceEquality")
  void onResult(Retry retry, Result result) {
    Entry entry = retry.entry();
    entry.isInFlight = false;
    if (!Refusals.needsRetry(result) && entry.request == retry.request()) {
      removeEntry(entry, listener -> result);
    } else if (result instanceof Result.Unknown) {
      entry.listenersByKind.replaceAll(
          (kind, listener) -> new Listener(listener.consumer(), result));
    }
  }

  private void discardEntry(@Nullable Entry entry) {
    if (entry != null) {
      removeEntry(entry, Listener::lastResult);
    }
  }

  /** Does nothing for an entry that was discarded during its attempt. */
  private void removeEntry(Entry entry, Function<Listener, Result> getResult) {
    if (entriesByKey.remove(entry.key, entry)) {
      entryCountsByTrackId.computeIfPresent(
          entry.key.trackId(), (id, count) -> count == 1 ? null : count - 1);
      entry
          .listenersByKind
          .values()
          .forEach(listener -> listener.consumer().accept(getResult.apply(listener)));
    }
  }

  private boolean isFuture(TrackFacts facts, long nowMillis) {
    Position position = facts.position();
    return (position != null && settings.isObservedAfter(position.observation(), nowMillis))
        || Math.max(facts.getLastActiveMillis(), facts.getLastRemovalMillis())
            > nowMillis + ClusterSettings.MAX_FUTURE_MILLIS;
  }

  private static boolean isInvalid(Result result) {
    return result instanceof Result.Refused refused && refused.reason() == RefusalReason.INVALID;
  }

  private static Kind getKind(Request request) {
    if (request instanceof Request.Report report) {
      return report.isAlert() ? Kind.ALERT : Kind.REPORT;
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return withdrawal.drops() ? Kind.DROP : Kind.WITHDRAWAL;
    }
    return Kind.NAME;
  }

  private static String getSource(Request request) {
    if (request instanceof Request.Report report) {
      return report.source();
    }
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.source()
        : ((Request.Naming) request).source();
  }
}
