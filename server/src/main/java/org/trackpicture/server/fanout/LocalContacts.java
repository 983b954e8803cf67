package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.post.Refusals;

/**
 * The newest reports that this post could not save, for ids that its picture lacks. Each is a state
 * with version 0. Public methods are thread-safe; the rest belongs to the fan-out thread.
 */
public final class LocalContacts {
  public static final int CAPACITY = 2_000;

  private static final int QUEUE_CAPACITY = 200_000;

  /** The operator must still be able to see where a lost contact was. */
  private static final long STALE_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private static final long DEFAULT_ALERT_MILLIS = TimeUnit.DAYS.toMillis(1);

  /**
   * An unsaved state, and the sensor of its last report.
   *
   * @param alert the report of its active alert
   */
  public record Contact(TrackState state, String source, Request.@Nullable Report alert) {}

  private final Function<String, @Nullable TrackState> savedStateFinder;
  private final BlockingQueue<Request> unsavedRequests = new LinkedBlockingQueue<>(QUEUE_CAPACITY);
  private final Queue<Request.ManualEntry> discardedEntries = new ConcurrentLinkedQueue<>();
  private final Map<String, Contact> contactsById = new ConcurrentHashMap<>();

  /** Each source's contacts, least recently reported first. */
  private final Map<String, Set<String>> idsBySource = new HashMap<>();

  private final AtomicLong evictedCount = new AtomicLong();

  /** The times of recent deletions, so that a repeated or delayed report does not undo one. */
  private final Map<String, Long> deletionMillisById = new LruMap<>(CAPACITY);

  /** The time of the last report of each contact that an operator has dropped. */
  private final Map<String, Long> dropMillisById =
      Collections.synchronizedMap(new LruMap<>(CAPACITY));

  /**
   * Alerts that a live track has replaced. That can be an earlier one whose end has yet to arrive.
   */
  private final Map<String, Request.Report> replacedAlertsById = new LruMap<>(CAPACITY);

  private final Map<String, Request.ManualEntry> lastEntriesById = new LruMap<>(CAPACITY);
  private final Precision precision;

  LocalContacts(Precision precision, Function<String, @Nullable TrackState> savedStateFinder) {
    this.precision = precision;
    this.savedStateFinder = savedStateFinder;
  }

  /**
   * Queues the {@code requests} that {@code results} shows as possibly unsaved, and every deletion.
   * The owner does not know a contact, so its answer to a deletion says nothing about one.
   */
  public void addResults(List<Request> requests, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      boolean unsaved = Refusals.needsRetry(results.get(index));
      Request request = requests.get(index);
      boolean isDeletion = request instanceof Request.Drop || request instanceof Request.Withdrawal;
      if ((unsaved || isDeletion) && !unsavedRequests.offer(request)) {
        evictedCount.incrementAndGet();
      }
    }
  }

  /** Removes the contact of a manual entry that will never be submitted again. */
  public void discardEntry(Request.ManualEntry entry) {
    discardedEntries.add(entry);
  }

  /**
   * Returns whether {@code request} is a report of a contact that an operator has dropped since.
   */
  public boolean isDropped(Request request) {
    return request instanceof Request.Report report
        && getOrderMillis(report) <= dropMillisById.getOrDefault(report.trackId(), Long.MIN_VALUE);
  }

  public Collection<Contact> getContacts() {
    return Collections.unmodifiableCollection(contactsById.values());
  }

  /** Returns how many contacts and queued reports were discarded for lack of capacity. */
  public long getEvictedCount() {
    return evictedCount.get();
  }

  void applyQueuedReports(EncodingContext context) {
    List<Request.ManualEntry> entries =
        Stream.generate(discardedEntries::poll).takeWhile(Objects::nonNull).toList();
    List<Request> requests = new ArrayList<>();
    unsavedRequests.drainTo(requests);
    for (Request request : requests) {
      if (request instanceof Request.Report report) {
        applyReport(report, 0, context);
      } else if (request instanceof Request.ManualEntry entry) {
        applyEntry(entry, context);
      } else if (request instanceof Request.Withdrawal withdrawal) {
        applyDeletion(withdrawal.trackId(), withdrawal.timeMillis(), withdrawal.drops(), context);
      } else if (request instanceof Request.Drop drop) {
        applyDrop(drop, context);
      }
    }
    for (Request.ManualEntry entry : entries) {
      Contact contact = contactsById.get(entry.trackId());
      if (contact != null && contact.state().observation().equals(entry.report().observation())) {
        removeContact(contact);
      }
    }
  }

  private void applyDrop(Request.Drop drop, EncodingContext context) {
    String trackId = drop.trackId();
    Contact contact = contactsById.get(trackId);
    applyDeletion(trackId, drop.origin().decidedAtMillis(), true, context);
    if (contact != null && !contactsById.containsKey(trackId)) {
      dropMillisById.put(trackId, getLastReportMillis(contact));
    }
  }

  private long getLastReportMillis(Contact contact) {
    Request.Report alert = contact.alert();
    return Math.max(
        precision.toMillis(contact.state().observation().time()),
        alert == null ? 0 : alert.getTimeMillis(precision));
  }

  /** Only alerts are ordered within a time unit. */
  private long getOrderMillis(Request.Report report) {
    return precision.toMillis(report.observation().time())
        + (report.isAlert() ? report.offsetMillis() : 0);
  }

  /**
   * Removes the contact if the deletion {@code drops} it or cancels its alert, or marks it stale.
   */
  private void applyDeletion(
      String trackId, long timeMillis, boolean drops, EncodingContext context) {
    deletionMillisById.merge(trackId, Math.min(timeMillis, context.nowMillis()), Math::max);
    Contact held = contactsById.get(trackId);
    if (held == null
        || ((drops || held.alert() == null)
            && context.settings().isObservedAfter(held.state().observation(), timeMillis))) {
      return;
    }
    TrackState state = held.state();
    Request.Report alert = held.alert();
    if (!drops
        && alert != null
        && alert.getTimeMillis(context.settings().precision()) > timeMillis) {
      return;
    }
    if (drops || alert != null) {
      deletionMillisById.merge(trackId, getLastReportMillis(held), Math::max);
      removeContact(held);
    } else {
      contactsById.put(
          trackId,
          new Contact(
              joinRequest(
                  state,
                  new Request.Withdrawal(
                      trackId,
                      held.source(),
                      Math.max(timeMillis, getLastReportMillis(held) + precision.millisPerTimeUnit),
                      false),
                  state.observation(),
                  context),
              held.source(),
              null));
    }
  }

  /** Removes the contact that the saved state {@code track} replaces, even if that is older. */
  void onSavedTrack(TrackState track) {
    Request.Report replacedAlert = track.dropped() ? replacedAlertsById.remove(track.id()) : null;
    if (replacedAlert != null && !unsavedRequests.offer(replacedAlert)) {
      evictedCount.incrementAndGet();
    }
    Contact contact = contactsById.isEmpty() ? null : contactsById.get(track.id());
    if (contact == null) {
      return;
    }
    // The end of an earlier alert with the same id must not hide an emergency.
    Request.Report alert = contact.alert();
    if (alert == null || !followsTombstone(alert, track)) {
      removeContact(contact);
    }
    if (alert != null && !track.dropped()) {
      replacedAlertsById.put(track.id(), alert);
    }
  }

  private boolean followsTombstone(Request.Report report, TrackState saved) {
    Attributes attributes = saved.attributes();
    Event alert = attributes.getLastAlertEvent();
    long timeMillis = report.getTimeMillis(precision);
    long toleranceMillis = report.isAlert() ? ClusterSettings.MAX_FUTURE_MILLIS : 0;
    return saved.dropped()
        && report.observation().time() > saved.observation().time()
        && (alert == null || timeMillis > alert.getStatedAtMillis())
        && timeMillis + toleranceMillis >= attributes.facts().facts().getLastRemovalMillis()
        && attributes.getEvents().stream()
            .noneMatch(
                event ->
                    event.sources().contains(report.source())
                        && timeMillis < event.getStatedAtMillis());
  }

  void removeExpiredContacts(EncodingContext context) {
    contactsById.values().stream()
        .filter(contact -> isExpired(contact, context))
        .toList()
        .forEach(this::removeContact);
  }

  private void applyEntry(Request.ManualEntry entry, EncodingContext context) {
    Request.ManualEntry last = lastEntriesById.get(entry.trackId());
    boolean isLater = last == null || entry.origin().isAfter(last.origin());
    if (isLater) {
      lastEntriesById.put(entry.trackId(), entry);
    }
    boolean isCorrection =
        last != null
            && isLater
            && last.report().observation().time() == entry.report().observation().time()
            && !last.report().equals(entry.report());
    applyReport(entry.report(), isCorrection ? entry.origin().decidedAtMillis() : 0, context);
  }

  /** {@code correctedAtMillis} is the time of an entry that corrects the previous one, or 0. */
  private void applyReport(Request.Report report, long correctedAtMillis, EncodingContext context) {
    Contact held = contactsById.get(report.trackId());
    TrackState saved = savedStateFinder.apply(report.trackId());
    long time = report.observation().time();
    Request.Report heldAlert = held == null ? null : held.alert();
    boolean isNewest =
        held == null || held.state().observation().time() < time + (correctedAtMillis == 0 ? 0 : 1);
    if ((!isNewest && !(report.isAlert() && heldAlert == null))
        || (saved != null && !followsTombstone(report, saved))
        || Math.max(correctedAtMillis, getOrderMillis(report))
            <= deletionMillisById.getOrDefault(report.trackId(), Long.MIN_VALUE)) {
      return;
    }
    Request.Report alert = report.isAlert() ? report : heldAlert;
    Observation observation =
        (held == null || (isNewest && (report.hasFix() || !report.isAlert())))
            ? report.observation()
            : held.state().observation();
    TrackState state =
        joinRequest(
            held == null ? null : held.state(),
            correctedAtMillis == 0
                ? report
                : new Request.ManualEntry(0, new Origin("", correctedAtMillis), 0, report),
            observation,
            context);
    Contact contact = new Contact(state, report.source(), alert);
    // The owner refuses a future report, which would also hide the contact's correct reports.
    if (isExpired(contact, context)
        || (context.settings().isObservedAfter(state.observation(), context.nowMillis())
            && !context.isTimeUnknown())) {
      return;
    }
    if (held != null) {
      removeFromSource(held);
    } else if (contactsById.size() == CAPACITY) {
      evictContact();
    }
    contactsById.put(state.id(), contact);
    idsBySource.computeIfAbsent(report.source(), unused -> new LinkedHashSet<>()).add(state.id());
  }

  private static TrackState joinRequest(
      @Nullable TrackState held,
      Request request,
      Observation observation,
      EncodingContext context) {
    ClusterSettings settings = context.settings();
    TrackFacts facts = RequestFacts.createFacts(request, settings);
    facts = held == null ? facts : facts.joinFacts(TrackFacts.deriveFacts(held, settings));
    return Objects.requireNonNull(TrackVersions.createState(request.trackId(), facts, settings))
        .withObservation(0, observation);
  }

  /**
   * Takes from the source with the most contacts, so that one sensor cannot displace another. It
   * takes an alert only if that source has nothing else.
   */
  private void evictContact() {
    Set<String> ids =
        Collections.max(
            idsBySource.values(),
            Comparator.<Set<String>>comparingInt(Set::size)
                .thenComparing(tiedIds -> selectEviction(tiedIds).alert() == null));
    removeContact(selectEviction(ids));
    evictedCount.incrementAndGet();
  }

  private Contact selectEviction(Set<String> ids) {
    return ids.stream()
        .map(id -> Objects.requireNonNull(contactsById.get(id)))
        .filter(contact -> contact.alert() == null)
        .findFirst()
        .orElseGet(() -> Objects.requireNonNull(contactsById.get(ids.iterator().next())));
  }

  private void removeContact(Contact contact) {
    contactsById.remove(contact.state().id());
    removeFromSource(contact);
  }

  private void removeFromSource(Contact contact) {
    Set<String> ids = Objects.requireNonNull(idsBySource.get(contact.source()));
    ids.remove(contact.state().id());
    if (ids.isEmpty()) {
      idsBySource.remove(contact.source());
    }
  }

  private static boolean isExpired(Contact contact, EncodingContext context) {
    TrackState state = contact.state();
    // The stored time can be the wrong one, so a contact must have expired by the wall clock too.
    if (context.isTimeUnknown()
        && !context
            .settings()
            .isExpired(state, context.nowMillis() + context.status().clockSkewMillis())) {
      return false;
    }
    long validityMillis = state.attributes().getStaleAfterMillis();
    if (contact.alert() != null) {
      int alertSeconds = contact.alert().quality().validitySeconds();
      validityMillis =
          Math.max(
              validityMillis, alertSeconds == 0 ? DEFAULT_ALERT_MILLIS : alertSeconds * 1_000L);
    }
    return context.getAgeMillis(state) > validityMillis + STALE_RETENTION_MILLIS;
  }
}
