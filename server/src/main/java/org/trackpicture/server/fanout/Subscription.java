package org.trackpicture.server.fanout;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.SubscriptionRequest.Mode;

/**
 * One subscriber's position in the picture. Public methods are thread-safe; the rest belongs to the
 * fan-out thread.
 *
 * <p>A subscriber that keeps up gets every step. During a scan (the first picture, or a change of
 * filter) and while its connection is congested, changed tracks enter a dirty set instead, and each
 * is later sent as one step. Invariants for a slot that is not dirty: if it is shown, the
 * subscriber holds the picture's version; and outside a scan, it is shown exactly if its track
 * matches the filter.
 */
public final class Subscription {
  /** Unsent bytes above which live steps go to the dirty set. */
  private static final int LIVE_LIMIT_BYTES = 1024 * 1024;

  /** Unsent bytes above which scans and the dirty set wait. It is low so that data stays fresh. */
  private static final int BACKLOG_LIMIT_BYTES = 192 * 1024;

  /** Unsent bytes of all subscribers above which both limits fall to {@link #CHUNK_BYTES}. */
  private static final long TOTAL_LIMIT_BYTES = 64L << 20;

  private static final int CHUNK_BYTES = 64 * 1024;

  private final Picture picture;
  private final StreamEncoder encoder;
  private final @Nullable ContactStream contactStream;
  private final StreamSink sink;
  private final AtomicLong totalUnsentByteCount;
  private final Runnable wakeFanOut;
  private final BitSet shownSlots = new BitSet();
  private final BitSet pendingBlocks = new BitSet();
  private final DirtySet dirtySet = new DirtySet();
  private final OutputBuffer liveOutput = new OutputBuffer();
  private final AtomicInteger unsentByteCount = new AtomicInteger();
  private final Queue<String> resendIds = new ConcurrentLinkedQueue<>();
  private volatile SubscriptionRequest latestRequest;
  private volatile boolean cancelled;
  private volatile boolean waitingForSink;
  private SubscriptionRequest request;
  private @Nullable StoredTrackStream storedStream;
  private boolean syncedOnce;

  Subscription(
      SubscriptionRequest request,
      Picture picture,
      @Nullable ContactStream contactStream,
      StreamEncoder encoder,
      StreamSink sink,
      AtomicLong totalUnsentByteCount,
      Runnable wakeFanOut) {
    this.request = request;
    this.latestRequest = request;
    this.picture = picture;
    this.encoder = encoder;
    this.contactStream = contactStream;
    this.sink = sink;
    this.totalUnsentByteCount = totalUnsentByteCount;
    this.wakeFanOut = wakeFanOut;
  }

  /** Sends the removals and additions that lead to {@code filter}, then the synced message. */
  public void changeFilter(TrackFilter filter, Mode mode) {
    latestRequest =
        new SubscriptionRequest(
            filter,
            mode,
            latestRequest.unconfirmed(),
            latestRequest.includesContacts(),
            latestRequest.includesStoredTracks());
  }

  /** Sends the track's state again in the next cycle, as if the subscriber did not hold it. */
  public void resendTrack(String trackId) {
    resendIds.add(trackId);
  }

  /** Returns the live track if it passes the filter. Only the encoder may call this. */
  public @Nullable TrackState findMatchingTrack(String trackId) {
    TrackState track = picture.findState(trackId);
    return track != null && request.filter().matches(track) ? track : null;
  }

  void applyResends() {
    for (String trackId = resendIds.poll(); trackId != null; trackId = resendIds.poll()) {
      int slot = picture.findSlotById(trackId);
      if (slot >= 0) {
        dirtySet.add(slot, 0);
      }
    }
  }

  /** Stops the subscription. The owner of the connection must call this when it closes. */
  public void cancelStream() {
    cancelled = true;
  }

  /** {@code storedPicture} is null once every shard has caught up. */
  void setStoredPicture(@Nullable Picture storedPicture) {
    storedStream =
        storedPicture == null ? null : new StoredTrackStream(storedPicture, picture, encoder);
  }

  /** A stream's versions and removals do not continue from stored tracks. */
  boolean showsOutdatedStoredTracks(PostStatus status) {
    return storedStream != null && !encoder.needsMissedDrops() && storedStream.isOutdated(status);
  }

  boolean isCancelled() {
    return cancelled;
  }

  SubscriptionRequest getRequest() {
    return request;
  }

  Picture getPicture() {
    return picture;
  }

  boolean isShown(int slot) {
    return shownSlots.get(slot);
  }

  boolean isCongested() {
    return exceedsLimit(BACKLOG_LIMIT_BYTES);
  }

  /** Starts a scan if {@link #changeFilter} was called, and returns whether it was. */
  @SuppressWarnings("ReferenceEquality") // An equal request must also be answered with synced.
  boolean applyFilterChange() {
    SubscriptionRequest latest = latestRequest;
    if (latest == request) {
      return false;
    }
    request = latest;
    startScan();
    return true;
  }

  /** Tracks in later blocks than the picture has now are sent as changes. */
  void startScan() {
    pendingBlocks.set(0, picture.getSlotCount() / SharedScan.BLOCK_SLOTS + 1);
    if (storedStream != null) {
      storedStream.startScan();
    }
  }

  boolean isScanning() {
    return !cancelled && !pendingBlocks.isEmpty();
  }

  /** Returns the first block from {@code block} on, cyclically, that the current scan lacks. */
  int findPendingBlock(int block) {
    int pendingBlock = pendingBlocks.nextSetBit(block);
    return pendingBlock >= 0 ? pendingBlock : pendingBlocks.nextSetBit(0);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean awaitsBlock(Picture scannedPicture, int block) {
    return scannedPicture == picture && pendingBlocks.get(block) && !isCongested();
  }

  /** Returns whether the connection can take a backlog. If not, it will wake the fan-out thread. */
  boolean pollWritable() {
    // The flag is set before the check, so that a write that completes in between wakes the thread.
    waitingForSink = true;
    if (isCongested()) {
      return false;
    }
    waitingForSink = false;
    return true;
  }

  /** Encodes the steps that concern the subscriber. {@link #flushSteps} must follow. */
  void sendSteps(StepBatch batch, EncodingContext context) {
    if (request.mode() == Mode.SNAPSHOT || request.unconfirmed()) {
      return;
    }
    if (storedStream != null
        && !encoder.needsMissedDrops()
        && storedStream.isReplacedBy(batch.getSteps())) {
      flushSteps();
      finishStream(false);
      return;
    }
    forEachDrop(
        batch,
        step -> {
          if (step.previous() == null) {
            markDirty(step);
          }
        });
    if (hasBacklog() || exceedsLimit(LIVE_LIMIT_BYTES)) {
      markDirty(batch);
      return;
    }
    StepBatch.EncodedSteps encodedSteps = batch.getEncodedSteps(encoder.getSharedEncoder());
    batch.forEachMatch(
        request.filter(),
        (index, shown, matches) -> {
          if (shown && matches) {
            if (encoder.admitUpdate(batch.getStep(index), context)) {
              encodedSteps.copyUpdate(index, context, liveOutput);
            }
          } else {
            Step step = batch.getStep(index);
            shownSlots.set(step.slot(), matches);
            if (matches) {
              encodeUpdate(new Step(step.slot(), step.track(), 0, null), context, liveOutput);
            } else {
              encoder.encodeRemoval(step, context, liveOutput);
            }
          }
        });
    if (liveOutput.getLength() >= CHUNK_BYTES) {
      flushSteps();
    }
  }

  void flushSteps() {
    flushOutput(liveOutput);
  }

  /** Brings the subscriber to the picture's state of the block that {@code scan} has loaded. */
  void sendBlock(SharedScan scan, EncodingContext context, OutputBuffer output) {
    int startSlot = scan.getBlock() * SharedScan.BLOCK_SLOTS;
    shownSlots.get(startSlot, startSlot + SharedScan.BLOCK_SLOTS).stream()
        .forEach(offset -> reconcileSlot(startSlot + offset, context, output));
    StepBatch states = scan.getStates();
    StepBatch.EncodedSteps encodedStates = states.getEncodedSteps(encoder.getSharedEncoder());
    states.forEachMatch(
        request.filter(),
        (index, previousMatches, matches) -> {
          int slot = states.getStep(index).slot();
          if (dirtySet.contains(slot)) {
            reconcileSlot(slot, context, output);
          } else if (!shownSlots.get(slot)) {
            shownSlots.set(slot);
            if (encoder.admitUpdate(states.getStep(index), context)) {
              encodedStates.copyUpdate(index, context, output);
            }
          }
        });
    forEachDrop(states, step -> encodeMissedDrop(step, context, output));
    // The last block stays pending until the stored tracks are sent too.
    if (storedStream == null
        || pendingBlocks.cardinality() > 1
        || storedStream.encodeTracks(
            request.filter(), output.getLength() + CHUNK_BYTES, context, output)) {
      pendingBlocks.clear(scan.getBlock());
    }
    if (pendingBlocks.isEmpty()) {
      encoder.encodeSynced(context, output);
      if (contactStream != null) {
        contactStream.startScan();
      }
      if (!syncedOnce) {
        syncedOnce = true;
        // The status of a post that has caught up does not describe its stored picture.
        if (!request.unconfirmed() || context.status().state() == PostStatus.State.RECOVERING) {
          encoder.encodeStatus(dirtySet.getSize(), context, output);
        }
      }
    }
    flushOutput(output);
    if (request.mode() == Mode.SNAPSHOT && syncedOnce) {
      finishStream(false);
    }
  }

  /** Sends one chunk of the dirty set. Returns false if there was nothing to do. */
  boolean sendDirtyTracks(EncodingContext context, OutputBuffer output) {
    if (isScanning() || dirtySet.getSize() == 0 || !pollWritable()) {
      return false;
    }
    while (dirtySet.getSize() > 0 && output.getLength() < CHUNK_BYTES) {
      reconcileSlot(dirtySet.selectNextSlot(), context, output);
    }
    flushOutput(output);
    return true;
  }

  @Nullable ContactStream getContactStream() {
    return contactStream;
  }

  /** Sends the changed local contacts, as far as the connection takes them. */
  void sendContacts(EncodingContext context, OutputBuffer output) {
    boolean hasMore = contactStream != null && !isScanning();
    while (hasMore && contactStream != null && !exceedsLimit(LIVE_LIMIT_BYTES)) {
      hasMore =
          contactStream.encodeChanges(
              request.filter(),
              trackId -> sendSavedTrack(trackId, context, output),
              CHUNK_BYTES,
              context,
              output);
      flushOutput(output);
    }
  }

  /** A contact's end must follow the saved state that covers it. */
  private @Nullable TrackState sendSavedTrack(
      String trackId, EncodingContext context, OutputBuffer output) {
    int slot = picture.findSlotById(trackId);
    if (slot >= 0 && dirtySet.contains(slot)) {
      reconcileSlot(slot, context, output);
    }
    if (slot < 0) {
      return storedStream == null ? null : storedStream.findShownTrack(trackId);
    }
    return shownSlots.get(slot) ? picture.getTrack(slot) : null;
  }

  void sendStatus(EncodingContext context, OutputBuffer output) {
    if (syncedOnce && !exceedsLimit(LIVE_LIMIT_BYTES)) {
      encoder.encodeStatus(dirtySet.getSize(), context, output);
      // After an outage, every subscriber's encoder can ask for every track at once.
      applyResends();
      flushOutput(output);
    }
  }

  void finishStream(boolean failed) {
    cancelled = true;
    sink.finishStream(failed);
  }

  private boolean exceedsLimit(int limitBytes) {
    return unsentByteCount.get()
        >= (totalUnsentByteCount.get() < TOTAL_LIMIT_BYTES ? limitBytes : CHUNK_BYTES);
  }

  private boolean hasBacklog() {
    return isScanning() || dirtySet.getSize() > 0;
  }

  private void markDirty(StepBatch batch) {
    if (!isScanning()) {
      batch.forEachMatch(
          request.filter(), (index, shown, matches) -> markDirty(batch.getStep(index)));
      return;
    }
    // The pending blocks are still shown according to an earlier filter.
    for (int index = 0; index < batch.getSize(); index++) {
      Step step = batch.getStep(index);
      if (shownSlots.get(step.slot())
          || (!pendingBlocks.get(step.slot() / SharedScan.BLOCK_SLOTS)
              && request.filter().matches(step.track()))) {
        markDirty(step);
      }
    }
  }

  private void markDirty(Step step) {
    dirtySet.add(step.slot(), shownSlots.get(step.slot()) ? step.previousVersion() : 0);
  }

  /** Encodes the step, if any, that brings the subscriber to the picture's state of the slot. */
  private void reconcileSlot(int slot, EncodingContext context, OutputBuffer output) {
    TrackState track = picture.getTrack(slot);
    boolean shown = shownSlots.get(slot);
    long heldVersion =
        dirtySet.contains(slot)
            ? dirtySet.remove(slot)
            : shown && track != null ? track.version() : 0;
    if (track == null) {
      return;
    }
    if (request.filter().matches(track)) {
      if (heldVersion != track.version()) {
        shownSlots.set(slot);
        encodeUpdate(new Step(slot, track, heldVersion, null), context, output);
      }
    } else if (shown) {
      shownSlots.clear(slot);
      encoder.encodeRemoval(new Step(slot, track, heldVersion, null), context, output);
    } else if (encoder.needsMissedDrops()) {
      encodeMissedDrop(new Step(slot, track, 0, null), context, output);
    }
  }

  private void forEachDrop(StepBatch batch, Consumer<Step> consumer) {
    if (!encoder.needsMissedDrops()) {
      return;
    }
    for (int index = 0; index < batch.getSize(); index++) {
      Step step = batch.getStep(index);
      TrackState track = step.track();
      // An alert passed every filter, so its end removes a track that is outside this one.
      if (track.dropped()
          || ((EncodingContext.hadAlert(track) || (step.previous() == null && mayHaveMatched(step)))
              && !request.filter().matches(track))) {
        consumer.accept(step);
      }
    }
  }

  private void encodeMissedDrop(Step step, EncodingContext context, OutputBuffer output) {
    TrackState tombstone = step.track();
    if (context.canStillBeShown(tombstone)
        && (request.filter().matchesValues(tombstone)
            || EncodingContext.hadAlert(tombstone)
            || mayHaveMatched(step))) {
      encoder.encodeMissedDrop(step, context, output);
    }
  }

  private boolean mayHaveMatched(Step step) {
    return picture.mayHaveMatched(step, request.filter(), System.nanoTime());
  }

  private void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    if (encoder.admitUpdate(step, context)) {
      encoder.encodeUpdate(step, context, output);
    }
  }

  private void flushOutput(OutputBuffer output) {
    int byteCount = output.getLength();
    if (byteCount > 0) {
      ByteBuf data = output.copyToByteBuf();
      output.clear();
      unsentByteCount.addAndGet(byteCount);
      totalUnsentByteCount.addAndGet(byteCount);
      var unused = sink.sendData(data).addListener(future -> onSent(byteCount));
    }
  }

  private void onSent(int byteCount) {
    unsentByteCount.addAndGet(-byteCount);
    totalUnsentByteCount.addAndGet(-byteCount);
    if (!isCongested() && waitingForSink) {
      waitingForSink = false;
      wakeFanOut.run();
    }
  }
}
