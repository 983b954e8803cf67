package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.LocalAdmission;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.merge.AliasRequests;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.PackedCodec;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.post.Refusals;
import org.trackpicture.server.task.TaskErrors;

/**
 * The local layer: what this post and the posts that it reaches could not save. It has no versions,
 * and never changes the picture. Public methods are thread-safe; the rest belongs to the fan-out
 * thread.
 */
public final class LocalContacts {
  private static final int QUEUE_CAPACITY = 200_000;

  /** About 250 reports a second, at the cycle of a post that lacks processor time. */
  private static final int SHEDDING_QUEUE_CAPACITY = 50;

  /** Bounds the delay that a flood of unsaved requests adds to the saved streams. */
  private static final int MAX_CHANGES_PER_CYCLE = 5_000;

  private static final long ADMISSION_LIFETIME_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final ClusterSettings settings;
  private final int capacity;
  private final Function<String, @Nullable TrackState> savedStateFinder;
  private final BlockingQueue<Consumer<EncodingContext>> inputs =
      new LinkedBlockingQueue<>(QUEUE_CAPACITY);
  private final UnsavedTable table = new UnsavedTable();
  private final ContactSharing sharing = new ContactSharing(table);
  private final Map<String, LocalContact> contactsById = new ConcurrentHashMap<>();
  private final Set<String> changedIds = new LinkedHashSet<>();
  private final AtomicLong evictedCount = new AtomicLong();
  private final AtomicLong knownCount = new AtomicLong();
  private final long[] currentSinceMillisByShard;
  private LocalAdmission admission;
  private long admissionCreatedAtMillis;

  LocalContacts(
      ClusterSettings settings,
      int capacity,
      Function<String, @Nullable TrackState> savedStateFinder) {
    this.settings = settings;
    this.capacity = capacity;
    this.savedStateFinder = savedStateFinder;
    admission = new LocalAdmission(settings);
    currentSinceMillisByShard = new long[settings.getShardCount()];
    Arrays.fill(currentSinceMillisByShard, Long.MAX_VALUE);
  }

  /**
   * Queues the {@code requests} that {@code results} shows as possibly unsaved, and every removal.
   * The owner does not know a contact, so its answer to a removal says nothing about one.
   */
  public void addResults(List<Request> requests, List<Result> results) {
    addResults(requests, results, false);
  }

  /** A post that {@code isShedding} keeps few ordinary reports, which cost more than saved ones. */
  void addResults(List<Request> requests, List<Result> results, boolean isShedding) {
    for (int index = 0; index < results.size(); index++) {
      Request request = requests.get(index);
      Result result = results.get(index);
      boolean isReport =
          request instanceof Request.Report
              || request instanceof Request.ManualEntry
              || request instanceof Request.Naming;
      if (request instanceof Request.Drop
          || request instanceof Request.Withdrawal
          || (isReport && Refusals.needsRetry(result))) {
        if (isShedding && isOrdinaryReport(request) && inputs.size() >= SHEDDING_QUEUE_CAPACITY) {
          evictedCount.incrementAndGet();
        } else {
          queueInput(context -> applyRequest(request, result, context));
        }
      }
    }
  }

  /** Queues what another post has admitted and could not save. */
  public void addSharedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {
    entries.forEach(entry -> queueInput(context -> applySharedFacts(senderId, entry, context)));
  }

  /** Replaces the manual entries that the contact of {@code trackId} shows. */
  public void replaceEntries(String trackId, List<Request> entries) {
    queueInput(
        context -> {
          changeFacts(trackId, held -> held.retractManualFacts(context), context);
          sharing.onChange(trackId);
          entries.forEach(entry -> applyRequest(entry, new Result.Unknown(), context));
        });
  }

  /** Returns whether an operator has dropped the contact of {@code pending} since. */
  public boolean isDropped(String trackId, TrackFacts pending) {
    UnsavedFacts unsaved = table.findFacts(trackId);
    return unsaved != null && unsaved.dropsFacts(pending, settings);
  }

  public Collection<LocalContact> getContacts() {
    return Collections.unmodifiableCollection(contactsById.values());
  }

  public @Nullable LocalContact findContact(String trackId) {
    return contactsById.isEmpty() ? null : contactsById.get(trackId);
  }

  /** Returns the number of contacts whose id the picture lacks. */
  public long getUnknownCount() {
    return Math.max(0, contactsById.size() - knownCount.get());
  }

  /** Returns the number of contacts whose id the picture has. */
  public long getKnownCount() {
    return knownCount.get();
  }

  /** Returns how many contacts and queued requests were discarded for lack of capacity. */
  public long getEvictedCount() {
    return evictedCount.get();
  }

  void onSavedTrack(TrackState track) {
    if (table.getAllFacts().isEmpty()) {
      return;
    }
    long enteredAtMillis = track.attributes().lineage().enteredAtMillis();
    for (MergeState merge : track.attributes().getMerges()) {
      if (enteredAtMillis != 0 && merge.aliasId().isEmpty() && !merge.isActive()) {
        queueInput(context -> retractEntry(merge.primaryId(), enteredAtMillis, context));
      }
    }
    if (table.findFacts(track.id()) != null) {
      changedIds.add(track.id());
      for (MergeState merge : track.attributes().getMerges()) {
        String aliasId = merge.aliasId();
        if (!aliasId.isEmpty()
            && !merge.isActive()
            && !track.attributes().getMergedIds().contains(aliasId)) {
          queueInput(context -> returnAliasFacts(track.id(), aliasId, context));
        }
      }
    }
  }

  /** A manual entry for an alias was shown at its primary, but is saved after their separation. */
  private void retractEntry(String primaryId, long enteredAtMillis, EncodingContext context) {
    UnsavedFacts unsaved = table.findFacts(primaryId);
    Position position = unsaved == null ? null : unsaved.facts().position();
    if (position != null && position.enteredAtMillis() == enteredAtMillis) {
      changeFacts(primaryId, held -> held.retractManualFacts(context), context);
      sharing.onChange(primaryId);
    }
  }

  /** Only the saved track of a separated alias can cover the facts that were stated for it. */
  private void returnAliasFacts(String primaryId, String aliasId, EncodingContext context) {
    UnsavedFacts unsaved = table.findFacts(primaryId);
    if (unsaved == null) {
      return;
    }
    unsaved
        .factsBySenderId()
        .forEach(
            (senderId, facts) -> {
              TrackFacts moved =
                  MergedFacts.moveFacts(
                      MergedFacts.selectFacts(facts, aliasId::equals), primaryId, aliasId);
              TrackFacts kept = MergedFacts.selectFacts(facts, id -> !id.equals(aliasId));
              changeFacts(aliasId, held -> held.addFacts(senderId, moved, context), context);
              changeFacts(primaryId, held -> held.replaceFacts(senderId, kept, context), context);
            });
  }

  /** Applies the queued inputs, and returns the ids whose contacts have changed or ended. */
  List<String> updateContacts(EncodingContext context) {
    int maxChangedCount = changedIds.size() + MAX_CHANGES_PER_CYCLE;
    for (int count = inputs.size(); count > 0 && changedIds.size() < maxChangedCount; count--) {
      TaskErrors.runTask(() -> inputs.remove().accept(context));
    }
    List<String> updatedIds = new ArrayList<>();
    for (String trackId : changedIds) {
      if (refreshContact(trackId, context)) {
        updatedIds.add(trackId);
      }
    }
    changedIds.clear();
    return updatedIds;
  }

  /** Returns the changes of what this post shares with its peers. */
  List<UnsavedFactsExchange.Entry> takeSharedChanges(EncodingContext context) {
    return sharing.takeChanges(context.status().state() != PostStatus.State.CONNECTED);
  }

  /** Finds the contacts that the passing of time changes. It runs once a second. */
  void checkTimes(EncodingContext context) {
    PostStatus status = context.status();
    for (int shard = 0; shard < currentSinceMillisByShard.length; shard++) {
      boolean isCurrent =
          status.state() == PostStatus.State.CONNECTED
              && status.shards().get(shard).ownerAlive()
              && status.picture().shards().get(shard).lagMillis() <= AlarmMonitor.MAX_LAG_MILLIS;
      currentSinceMillisByShard[shard] =
          isCurrent
              ? Math.min(currentSinceMillisByShard[shard], context.nowMillis())
              : Long.MAX_VALUE;
    }
    for (UnsavedFacts unsaved : table.getAllFacts()) {
      String trackId = unsaved.trackId();
      if (unsaved.needsRefresh(
          contactsById.get(trackId), getCurrentSinceMillis(trackId), context)) {
        changedIds.add(trackId);
      }
    }
    if (Math.abs(context.nowMillis() - admissionCreatedAtMillis) > ADMISSION_LIFETIME_MILLIS) {
      admission = new LocalAdmission(settings);
      admissionCreatedAtMillis = context.nowMillis();
    }
  }

  private void queueInput(Consumer<EncodingContext> input) {
    if (!inputs.offer(input)) {
      evictedCount.incrementAndGet();
    }
  }

  private void applyRequest(Request submitted, Result result, EncodingContext context) {
    TrackState saved = savedStateFinder.apply(submitted.trackId());
    Request request = saved == null ? submitted : AliasRequests.moveRequest(submitted, saved.id());
    UnsavedFacts held = table.findFacts(request.trackId());
    if (held == null
        ? !startsContact(request, result, saved, context)
        : !changesContact(request, saved)) {
      return;
    }
    TrackFacts shownFacts =
        held != null
            ? held.joinSavedFacts(saved, context)
            : saved == null ? TrackFacts.NONE : TrackFacts.deriveFacts(saved, settings);
    TrackState shown =
        held == null ? saved : TrackVersions.createState(request.trackId(), shownFacts, settings);
    TrackFacts admitted =
        admission.admitRequest(
            request instanceof Request.Drop drop && shown != null
                ? drop.addShownAlerts(shown.attributes().alerts())
                : request,
            shown,
            shownFacts,
            getAdmissionMillis(request, context));
    if (admitted != null) {
      addOwnFacts(request.trackId(), admitted, context);
    }
  }

  /** A connected post that sheds load must not spend on a position what refusing it has saved. */
  private static boolean startsContact(
      Request request, Result result, @Nullable TrackState saved, EncodingContext context) {
    if (!(result instanceof Result.Refused refused)) {
      return result instanceof Result.Unknown && changesContact(request, saved);
    }
    boolean isShed =
        refused.reason() == RefusalReason.OVERLOADED
            && context.status().state() == PostStatus.State.CONNECTED
            && isOrdinaryReport(request);
    return !(isShed && UnsavedFacts.isLive(saved)) && changesContact(request, saved);
  }

  private static boolean isOrdinaryReport(Request request) {
    return request instanceof Request.Report report && !report.isAlert();
  }

  /** The drop of a saved track has an effect only once it is saved. */
  private static boolean changesContact(Request request, @Nullable TrackState saved) {
    boolean drops =
        request instanceof Request.Drop
            || (request instanceof Request.Withdrawal withdrawal && withdrawal.drops());
    return !(drops && UnsavedFacts.isLive(saved));
  }

  /** A post that knows only a lower bound of cluster time cannot call a request early. */
  private long getAdmissionMillis(Request request, EncodingContext context) {
    if (!context.isTimeUnknown()) {
      return context.nowMillis();
    }
    TrackFacts facts = RequestFacts.createFacts(request, settings);
    Position position = facts.position();
    return Math.max(
        Math.max(
            context.nowMillis() + context.status().clockSkewMillis(), facts.getLastRemovalMillis()),
        position == null
            ? 0
            : Math.max(
                position.enteredAtMillis(),
                settings.precision().toMillis(position.observation().time())));
  }

  private void applySharedFacts(
      int senderId, UnsavedFactsExchange.Entry entry, EncodingContext context) {
    TrackFacts facts = PackedCodec.read(new ByteReader(entry.facts()), TrackFacts.class);
    Position position = facts.position();
    // A peer's wrong clock must not hide this post's later reports.
    if (position == null
        || !settings.isObservedAfter(position.observation(), context.nowMillis())) {
      changeFacts(
          entry.trackId(),
          held ->
              entry.replacesEarlier()
                  ? held.replaceFacts(senderId, facts, context)
                  : held.addFacts(senderId, facts, context),
          context);
    }
  }

  private void addOwnFacts(String trackId, TrackFacts facts, EncodingContext context) {
    if (changeFacts(
        trackId, held -> held.addFacts(UnsavedFacts.THIS_POST, facts, context), context)) {
      sharing.onChange(trackId);
    }
  }

  /** Returns whether {@code change} returned another instance. */
  @SuppressWarnings("ReferenceEquality")
  private boolean changeFacts(
      String trackId, UnaryOperator<UnsavedFacts> change, EncodingContext context) {
    UnsavedFacts held = table.findFacts(trackId);
    UnsavedFacts base = held != null ? held : UnsavedFacts.createEmpty(trackId, context);
    UnsavedFacts joined = change.apply(base);
    if (joined == base) {
      return false;
    }
    if (held == null && table.getAllFacts().size() >= capacity) {
      String evictedId = table.selectEviction();
      removeFacts(evictedId);
      changedIds.add(evictedId);
      evictedCount.incrementAndGet();
    }
    table.putFacts(joined);
    changedIds.add(trackId);
    return true;
  }

  private void removeFacts(String trackId) {
    table.removeFacts(trackId);
    sharing.onChange(trackId);
  }

  /** Returns whether the contact of {@code trackId} has changed. */
  private boolean refreshContact(String trackId, EncodingContext context) {
    UnsavedFacts unsaved = table.findFacts(trackId);
    LocalContact contact =
        unsaved == null
            ? null
            : unsaved.computeContact(
                savedStateFinder.apply(trackId), getCurrentSinceMillis(trackId), context);
    if (unsaved != null && contact == null && !unsaved.holdsRemoval(context)) {
      removeFacts(trackId);
    }
    LocalContact previous =
        contact == null ? contactsById.remove(trackId) : contactsById.put(trackId, contact);
    knownCount.addAndGet(
        (contact != null && contact.isKnown() ? 1L : 0L)
            - (previous != null && previous.isKnown() ? 1L : 0L));
    return !Objects.equals(previous, contact);
  }

  private long getCurrentSinceMillis(String trackId) {
    return currentSinceMillisByShard[getShard(trackId)];
  }

  int getShard(String trackId) {
    return settings.shardMap().getShard(trackId);
  }
}
