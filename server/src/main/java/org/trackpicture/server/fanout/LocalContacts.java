package org.trackpicture.server.fanout;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.FormerMarkings;
import org.trackpicture.core.facts.LocalAdmission;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.merge.AliasRequests;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.PackedCodec;
import org.trackpicture.server.fanout.ContactInputs.Priority;
import org.trackpicture.server.post.Refusals;
import org.trackpicture.server.task.TaskErrors;

/**
 * The local layer: what this post and the posts that it reaches could not save. It has no versions,
 * and never changes the picture. Public methods are thread-safe; the rest belongs to the fan-out
 * thread.
 */
public final class LocalContacts {
  /** About 250 reports a second, at the cycle of a post that lacks processor time. */
  private static final int SHEDDING_QUEUE_CAPACITY = 50;

  /** Bounds the delay that a flood of unsaved requests adds to the saved streams. */
  private static final int MAX_INPUTS_PER_CYCLE = 10_000;

  private static final int BYTES_PER_INPUT = 200;

  /** The inputs can take this fraction of the table's capacity besides. */
  private static final int INPUT_CAPACITY_DIVISOR = 4;

  private final ClusterSettings settings;
  private final Function<String, @Nullable TrackState> savedStateFinder;
  private final MarkedTracks markedTracks;
  private final ContactInputs inputs;
  private final UnsavedTable table;
  private final ContactSharing sharing;
  private final LocalAdmission admission;
  private final ContactChanges changes = new ContactChanges();
  private final Map<String, LocalContact> contactsById = new ConcurrentHashMap<>();

  /** The primary's id for each alias of a contact that has an alert. */
  private final Map<String, String> alertedIdsByAlias = new ConcurrentHashMap<>();

  private final Set<String> changedIds = new LinkedHashSet<>();
  private final AtomicLong evictedCount = new AtomicLong();
  private final AtomicLong knownCount = new AtomicLong();

  /**
   * @param savedStateFinder returns the saved state of an id, or of the track that lists it as an
   *     alias
   */
  LocalContacts(
      ClusterSettings settings,
      int maxCount,
      long capacityBytes,
      MarkedTracks markedTracks,
      Function<String, @Nullable TrackState> savedStateFinder) {
    this.settings = settings;
    this.markedTracks = markedTracks;
    this.savedStateFinder = savedStateFinder;
    inputs = new ContactInputs(capacityBytes / INPUT_CAPACITY_DIVISOR);
    table = new UnsavedTable(maxCount, capacityBytes);
    sharing = new ContactSharing(table);
    admission = new LocalAdmission(settings, capacityBytes / INPUT_CAPACITY_DIVISOR);
  }

  /**
   * Restores the contacts that {@code directory} has, and keeps them there until the close. Call it
   * after the outbox has shown its entries, or a stored retraction would take them from the peers.
   */
  public AutoCloseable openFile(Path directory) {
    ContactFile file = new ContactFile(directory);
    List<UnsavedFacts> stored = file.readFacts(settings);
    inputs.addInput(
        Priority.REQUIRED,
        0,
        context ->
            stored.stream()
                // The removal that has ended an older contact can be forgotten by now.
                .filter(
                    facts ->
                        context.nowMillis() - facts.changedAtMillis() < settings.expiryMillis())
                .forEach(
                    facts ->
                        putFacts(
                            facts.addParts(getFacts(facts.trackId(), context), context), true)));
    return file.startWriting(table);
  }

  /**
   * Queues the reports that {@code results} shows as possibly unsaved, and the removals that take
   * effect. An owner does not know a contact, so it saves a removal that can also concern one.
   */
  public void addResults(List<Request> requests, List<Result> results) {
    addResults(requests, results, false);
  }

  /** A post that {@code isShedding} keeps few ordinary reports, which cost more than saved ones. */
  void addResults(List<Request> requests, List<Result> results, boolean isShedding) {
    for (int index = 0; index < results.size(); index++) {
      Request request = requests.get(index);
      Result result = results.get(index);
      boolean isRemoval = request instanceof Request.Drop || request instanceof Request.Withdrawal;
      if (Refusals.needsRetry(result)
          ? isShownUnsaved(request)
          : isRemoval && !(result instanceof Result.Refused) && hasUnsavedFacts()) {
        if (isShedding
            && isOrdinaryReport(request)
            && inputs.getSize() >= SHEDDING_QUEUE_CAPACITY) {
          evictedCount.incrementAndGet();
        } else {
          queueRequest(request, result);
        }
      }
    }
  }

  /** Queues requests that the post has stored, and will submit. */
  public void addAcceptedRequests(List<Request> requests) {
    requests.forEach(request -> queueRequest(request, new Result.Unknown()));
  }

  /** Queues what another post has admitted and could not save. */
  public void addSharedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {
    for (UnsavedFactsExchange.Entry entry : entries) {
      inputs.addInput(
          entry.isUrgent() || entry.replacesEarlier() ? Priority.URGENT : Priority.ORDINARY,
          BYTES_PER_INPUT + entry.facts().length,
          context -> applySharedFacts(senderId, entry, context));
    }
  }

  /** Replaces this post's manual entries of {@code trackId}. */
  public void replaceEntries(String trackId, List<Request> entries) {
    replaceRequests(trackId, UnsavedFacts.MANUAL_ENTRIES, held -> TrackFacts.NONE, entries);
  }

  /**
   * Replaces the alerts and withdrawals of {@code trackId} that this post's feeds have received.
   */
  public void replaceFeedEvents(String trackId, List<Request> events) {
    replaceRequests(
        trackId,
        UnsavedFacts.THIS_POST,
        held -> held.selectEvents(event -> event.receipts().lastFeedMillis() == 0),
        events);
  }

  /**
   * Applies {@code removal} if it changes a contact without a saved track, or ends only unsaved
   * alerts. Completes on the fan-out thread with whether it did, or had done so before.
   */
  public CompletableFuture<Boolean> tryRemoval(Request removal) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    inputs.addInput(
        Priority.REQUIRED,
        0,
        context -> {
          boolean isApplied = applyRemoval(removal, context);
          refreshContacts(context);
          result.complete(isApplied);
        });
    return result;
  }

  /** Adds to an operator's removal the alerts that only the track's contact shows. */
  public Request addShownAlerts(Request request) {
    LocalContact contact =
        request instanceof Request.Report ? null : findContact(request.trackId());
    if (contact != null && request instanceof Request.Drop drop) {
      return drop.addShownAlerts(contact.unsavedAlerts());
    }
    if (contact != null
        && request instanceof Request.Withdrawal withdrawal
        && withdrawal.shownAlerts() != null) {
      List<ShownAlert> alerts = new ArrayList<>(withdrawal.shownAlerts());
      contact.unsavedAlerts().forEach(alert -> alerts.add(ShownAlert.fromAlert(alert)));
      return withdrawal.withShownAlerts(alerts);
    }
    return request;
  }

  /**
   * Adds to an operator's withdrawal the saved alerts that were shown when it was decided. Each
   * attempt adds them too, but not after a restart.
   */
  public Request addSavedAlerts(Request request) {
    if (!(request instanceof Request.Withdrawal withdrawal) || withdrawal.shownAlerts() == null) {
      return request;
    }
    List<ShownAlert> alerts = new ArrayList<>(withdrawal.shownAlerts());
    alerts.addAll(markedTracks.findShownAlerts(request.trackId(), withdrawal.getDecidedAtMillis()));
    return withdrawal.withShownAlerts(alerts);
  }

  public boolean hasUnsavedFacts() {
    return !table.getAllFacts().isEmpty() || inputs.getSize() > 0;
  }

  public boolean hasUnsavedDrop(String trackId) {
    UnsavedFacts unsaved = table.findFacts(trackId);
    return unsaved != null && !unsaved.facts().drops().isEmpty();
  }

  /** Returns whether a drop of its contact, here or at a peer, has ended the report or the name. */
  public boolean isDropped(Request request) {
    UnsavedFacts unsaved = table.findFacts(request.trackId());
    return unsaved != null
        && !unsaved.facts().drops().isEmpty()
        && !(request instanceof Request.Drop || request instanceof Request.Withdrawal)
        && unsaved.dropsFacts(RequestFacts.createFacts(request, settings), settings);
  }

  public Collection<LocalContact> getContacts() {
    return Collections.unmodifiableCollection(contactsById.values());
  }

  public @Nullable LocalContact findContact(String trackId) {
    return contactsById.isEmpty() ? null : contactsById.get(trackId);
  }

  /** Returns the id's contact, or else its saved track, if that shows an alert. */
  public @Nullable TrackState findAlertedTrack(String trackId) {
    LocalContact contact = findContact(alertedIdsByAlias.getOrDefault(trackId, trackId));
    TrackState track = contact != null ? contact.state() : markedTracks.findTrack(trackId);
    return track != null && track.attributes().isAlert() ? track : null;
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
    return evictedCount.get() + inputs.getDiscardedCount();
  }

  ContactChanges getChanges() {
    return changes;
  }

  /** {@code previous} can have had other aliases than {@code track}. */
  void onSavedTrack(TrackState track, @Nullable TrackState previous) {
    if (table.getAllFacts().isEmpty()) {
      return;
    }
    if (table.findFacts(track.id()) != null || findContact(track.id()) != null) {
      changedIds.add(track.id());
    }
    markAliases(track);
    if (previous != null) {
      markAliases(previous);
    }
  }

  /** Computes every contact again, because the saved picture has been replaced. */
  void markAllChanged() {
    table.getAllFacts().forEach(unsaved -> changedIds.add(unsaved.trackId()));
    changedIds.addAll(contactsById.keySet());
  }

  /** Applies the queued inputs, and records the contacts that change in {@link #getChanges}. */
  void updateContacts(EncodingContext context) {
    for (int count = Math.min(inputs.getSize(), MAX_INPUTS_PER_CYCLE); count > 0; count--) {
      Consumer<EncodingContext> input = inputs.pollInput();
      if (input != null) {
        TaskErrors.runTask(() -> input.accept(context));
      }
    }
    refreshContacts(context);
  }

  /** Returns the changes of what this post shares with its peers. */
  List<UnsavedFactsExchange.Entry> takeSharedChanges(EncodingContext context) {
    return sharing.takeChanges(context.status().state() != PostStatus.State.CONNECTED);
  }

  /** Finds the contacts that the passing of time changes. It runs once a second. */
  void checkTimes(EncodingContext context) {
    contactsById.forEach(
        (trackId, contact) -> {
          if (ContactView.needsRefresh(contact, context)) {
            changedIds.add(trackId);
          }
        });
    for (UnsavedFacts unsaved : table.getAllFacts()) {
      if (unsaved.facts().position() == null
          && !contactsById.containsKey(unsaved.trackId())
          && !unsaved.holdsRemoval(context)) {
        changedIds.add(unsaved.trackId());
      }
    }
  }

  int getShard(String trackId) {
    return settings.shardMap().getShard(trackId);
  }

  private void replaceRequests(
      String trackId, int senderId, UnaryOperator<TrackFacts> retraction, List<Request> requests) {
    inputs.addInput(
        Priority.REQUIRED,
        0,
        context -> {
          UnsavedFacts held = getFacts(trackId, context);
          putFacts(
              held.replaceFacts(senderId, retraction.apply(held.getFacts(senderId)), context)
                  .withRetraction(context),
              true);
          requests.forEach(request -> applyRequest(request, new Result.Unknown(), context));
        });
  }

  private void markAliases(TrackState track) {
    for (String aliasId : track.attributes().getMergedIds()) {
      if (table.findFacts(aliasId) != null) {
        changedIds.add(aliasId);
        changedIds.add(track.id());
      }
    }
  }

  /** Only a feed repeats a removal that has failed. */
  private static boolean isShownUnsaved(Request request) {
    return request instanceof Request.Report
        || request instanceof Request.ManualEntry
        || request instanceof Request.Naming
        || (request instanceof Request.Withdrawal withdrawal && withdrawal.receipt().isFromFeed());
  }

  private static boolean isOrdinaryReport(Request request) {
    return request instanceof Request.Report report && !report.isAlert();
  }

  private void queueRequest(Request request, Result result) {
    inputs.addInput(
        isOrdinaryReport(request) || request instanceof Request.Naming
            ? Priority.ORDINARY
            : Priority.URGENT,
        BYTES_PER_INPUT
            + (request instanceof Request.Report report
                ? 2 * report.quality().cotDetail().length()
                : 0),
        context -> applyRequest(request, result, context));
  }

  private void applyRequest(Request request, Result result, EncodingContext context) {
    ContactView view = createView(request.trackId());
    if (view.members().isEmpty() && !startsContact(request, result, view, context)) {
      return;
    }
    UnsavedFacts changed = admitRequest(request, view, context);
    if (changed != null) {
      putFacts(changed, true);
    }
  }

  /** A connected post that sheds load must not spend on a position what refusing it has saved. */
  private static boolean startsContact(
      Request request, Result result, ContactView view, EncodingContext context) {
    if (!(result instanceof Result.Refused refused)) {
      return result instanceof Result.Unknown;
    }
    return !(refused.reason() == RefusalReason.OVERLOADED
        && context.status().state() == PostStatus.State.CONNECTED
        && isOrdinaryReport(request)
        && view.isKnown());
  }

  private boolean applyRemoval(Request removal, EncodingContext context) {
    ContactView view = createView(removal.trackId());
    TrackFacts own = getFacts(removal.trackId(), context).getFacts(UnsavedFacts.THIS_POST);
    if (!view.isKnown() && own.joinFacts(RequestFacts.createFacts(removal, settings)).equals(own)) {
      return true;
    }
    LocalContact before = view.computeContact(context);
    UnsavedFacts changed = before == null ? null : admitRequest(removal, view, context);
    if (before == null || changed == null) {
      return false;
    }
    LocalContact after = view.withMember(changed).computeContact(context);
    if (after != null
        && (view.isKnown()
            ? after.unsavedAlerts().equals(before.unsavedAlerts())
            : after.state().attributes().view().equals(before.state().attributes().view()))) {
      return false;
    }
    putFacts(changed.withRetraction(context), true);
    return true;
  }

  /** Returns the facts of an id with what an owner would add for {@code stated}, or else null. */
  private @Nullable UnsavedFacts admitRequest(
      Request stated, ContactView view, EncodingContext context) {
    boolean drops =
        stated instanceof Request.Drop
            || (stated instanceof Request.Withdrawal withdrawal && withdrawal.drops());
    if (drops && view.isKnown()) {
      // The drop of a saved track has an effect only once it is saved.
      return null;
    }
    Request request = AliasRequests.moveRequest(removeClientReuse(stated), view.trackId());
    TrackFacts shownFacts = view.joinSavedFacts(context);
    TrackState shown =
        view.members().isEmpty()
            ? view.saved()
            : TrackVersions.createState(view.trackId(), shownFacts, settings);
    TrackFacts admitted =
        admission.admitRequest(request, shown, shownFacts, getAdmissionMillis(request, context));
    if (admitted == null) {
      return null;
    }
    // An operator's drop is of the whole merged track.
    String trackId = stated instanceof Request.Drop ? view.trackId() : stated.trackId();
    UnsavedFacts held = getFacts(trackId, context);
    UnsavedFacts changed =
        held.addFacts(
            stated instanceof Request.ManualEntry
                ? UnsavedFacts.MANUAL_ENTRIES
                : UnsavedFacts.THIS_POST,
            trackId.equals(view.trackId()) ? admitted : createAliasFacts(stated, admitted),
            context);
    return changed.factsBySenderId().equals(held.factsBySenderId()) ? null : changed;
  }

  /** Nobody retries a client's unsaved reuse of an id, so it ends nothing. */
  private static Request removeClientReuse(Request request) {
    return request instanceof Request.Report report
            && report.quality().startsTrack()
            && !report.receipt().isFromFeed()
        ? report.withQuality(report.quality().withoutNewTrack())
        : request;
  }

  /** Returns what {@code stated} says under its own id, with the position that was admitted. */
  private TrackFacts createAliasFacts(Request stated, TrackFacts admitted) {
    TrackFacts facts = RequestFacts.createFacts(stated, settings);
    for (SourceFacts period : FormerMarkings.getRecords(admitted)) {
      facts =
          facts.joinFacts(
              TrackFacts.NONE.withSources(
                  List.of(
                      new SourceFacts(
                          Scope.OWN, Scope.getSourceName(period.source()), 0, period.claims()))));
    }
    Position position = admitted.position();
    Position statedPosition = facts.position();
    return facts.withPosition(
        position == null || statedPosition == null
            ? null
            : position.withSource(statedPosition.source()));
  }

  /** A post that has not caught up can have a wrong clock, and cannot call a request early. */
  private long getAdmissionMillis(Request request, EncodingContext context) {
    if (context.status().state() != PostStatus.State.RECOVERING
        || !(context.isTimeUnknown() || request instanceof Request.ManualEntry)) {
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
    UnsavedFacts held = getFacts(entry.trackId(), context);
    TrackFacts facts = PackedCodec.read(new ByteReader(entry.facts()), TrackFacts.class);
    Position position = facts.position();
    // Every peer gets a retraction, also one that has never shown what is retracted.
    boolean isNeedless =
        entry.replacesEarlier()
            && held.factsBySenderId().isEmpty()
            && context.status().state() == PostStatus.State.CONNECTED;
    // A peer's wrong clock must not hide this post's later reports.
    if (isNeedless
        || (position != null
            && settings.isObservedAfter(position.observation(), context.nowMillis()))) {
      return;
    }
    UnsavedFacts changed =
        entry.replacesEarlier()
            ? held.replaceFacts(senderId, facts, context)
            : held.addFacts(senderId, facts, context);
    if (!changed.factsBySenderId().equals(held.factsBySenderId())) {
      putFacts(changed, false);
    }
  }

  private UnsavedFacts getFacts(String trackId, EncodingContext context) {
    UnsavedFacts held = table.findFacts(trackId);
    return held != null ? held : UnsavedFacts.createEmpty(trackId, context.nowMillis());
  }

  private void putFacts(UnsavedFacts unsaved, boolean isOwnChange) {
    table.putFacts(unsaved);
    changedIds.add(unsaved.trackId());
    if (isOwnChange) {
      sharing.onChange(unsaved);
    }
    for (String id = table.selectEviction(); id != null; id = table.selectEviction()) {
      removeFacts(Objects.requireNonNull(table.findFacts(id)));
      changedIds.add(id);
      evictedCount.incrementAndGet();
    }
  }

  private void removeFacts(UnsavedFacts unsaved) {
    table.removeFacts(unsaved.trackId());
    sharing.onChange(unsaved);
  }

  /** An alias whose primary the picture still lacks counts as an unknown id. */
  private ContactView createView(String statedId) {
    TrackState found = savedStateFinder.apply(statedId);
    TrackState saved = found == null || found.attributes().findPrimaryId() != null ? null : found;
    String trackId = saved == null ? statedId : saved.id();
    List<UnsavedFacts> members = new ArrayList<>(1);
    addMember(trackId, members);
    if (saved != null) {
      for (String aliasId : saved.attributes().getMergedIds()) {
        // An alias that the picture still shows has a contact of its own.
        TrackState alias = savedStateFinder.apply(aliasId);
        if (alias == null || alias.dropped() || !alias.id().equals(aliasId)) {
          addMember(aliasId, members);
        }
      }
    }
    return new ContactView(trackId, saved, members);
  }

  private void addMember(String trackId, List<UnsavedFacts> members) {
    UnsavedFacts unsaved = table.findFacts(trackId);
    if (unsaved != null) {
      members.add(unsaved);
    }
  }

  private void refreshContacts(EncodingContext context) {
    for (String trackId : changedIds) {
      TaskErrors.runTask(() -> refreshContact(trackId, context));
    }
    changedIds.clear();
  }

  private void refreshContact(String statedId, EncodingContext context) {
    ContactView view = createView(statedId);
    if (!view.trackId().equals(statedId)) {
      publishContact(statedId, null);
    }
    LocalContact contact = view.computeContact(context);
    publishContact(view.trackId(), contact);
    if (contact == null) {
      for (UnsavedFacts unsaved : view.members()) {
        if (!unsaved.holdsRemoval(context)) {
          removeFacts(unsaved);
          continue;
        }
        UnsavedFacts removals = unsaved.retainRemovals(settings);
        if (!removals.equals(unsaved)) {
          table.putFacts(removals);
          sharing.onChange(removals);
        }
      }
    }
  }

  private void publishContact(String trackId, @Nullable LocalContact contact) {
    LocalContact previous =
        contact == null ? contactsById.remove(trackId) : contactsById.put(trackId, contact);
    List<String> aliasIds = listAlertedAliases(contact);
    aliasIds.forEach(aliasId -> alertedIdsByAlias.put(aliasId, trackId));
    for (String aliasId : listAlertedAliases(previous)) {
      if (!aliasIds.contains(aliasId)) {
        alertedIdsByAlias.remove(aliasId, trackId);
      }
    }
    knownCount.addAndGet(
        (contact != null && contact.isKnown() ? 1L : 0L)
            - (previous != null && previous.isKnown() ? 1L : 0L));
    if (!Objects.equals(previous, contact)) {
      changes.addChange(trackId, contact);
    }
  }

  private static List<String> listAlertedAliases(@Nullable LocalContact contact) {
    return contact == null || contact.unsavedAlerts().isEmpty()
        ? List.of()
        : contact.state().attributes().getMergedIds();
  }
}
