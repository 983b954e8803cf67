package org.trackpicture.server.fanout;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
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

  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int CHUNK_SLOTS = 16 * 1024;
  private static final int NOT_SCANNING = -1;

  private final Picture picture;
  private final StreamEncoder encoder;
  private final StreamSink sink;
  private final Runnable wakeFanOut;
  private final BitSet shownSlots = new BitSet();
  private final DirtySet dirtySet = new DirtySet();
  private final OutputBuffer liveOutput = new OutputBuffer();
  private final AtomicInteger unsentByteCount = new AtomicInteger();
  private volatile SubscriptionRequest latestRequest;
  private volatile boolean cancelled;
  private volatile boolean waitingForSink;
  private SubscriptionRequest request;
  private int scanSlot;
  private boolean syncedOnce;

  Subscription(
      SubscriptionRequest request,
      Picture picture,
      StreamEncoder encoder,
      StreamSink sink,
      Runnable wakeFanOut) {
    this.request = request;
    this.latestRequest = request;
    this.picture = picture;
    this.encoder = encoder;
    this.sink = sink;
    this.wakeFanOut = wakeFanOut;
  }

  /** Sends the removals and additions that lead to {@code filter}, then the synced message. */
  public void changeFilter(TrackFilter filter, Mode mode) {
    latestRequest = new SubscriptionRequest(filter, mode, latestRequest.unconfirmed());
  }

  /** Stops the subscription. The owner of the connection must call this when it closes. */
  public void cancelStream() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  SubscriptionRequest getRequest() {
    return request;
  }

  boolean isShown(int slot) {
    return shownSlots.get(slot);
  }

  boolean isCongested() {
    return unsentByteCount.get() >= BACKLOG_LIMIT_BYTES;
  }

  /** Starts a scan if {@link #changeFilter} was called, and returns whether it was. */
  @SuppressWarnings("ReferenceEquality") // An equal request must also be answered with synced.
  boolean applyFilterChange() {
    SubscriptionRequest latest = latestRequest;
    if (latest == request) {
      return false;
    }
    request = latest;
    scanSlot = 0;
    return true;
  }

  /** Encodes the steps that concern the subscriber. {@link #flushSteps} must follow. */
  void sendSteps(StepBatch batch, EncodingContext context) {
    if (request.mode() == Mode.SNAPSHOT || request.unconfirmed()) {
      return;
    }
    if (hasBacklog() || unsentByteCount.get() >= LIVE_LIMIT_BYTES) {
      markDirty(batch);
      return;
    }
    StepBatch.EncodedSteps encodedSteps = batch.getEncodedSteps(encoder);
    batch.forEachMatch(
        request.filter(),
        (index, shown, matches) -> {
          if (shown && matches) {
            encodedSteps.copyUpdate(index, context, liveOutput);
          } else {
            Step step = batch.getStep(index);
            shownSlots.set(step.slot(), matches);
            if (matches) {
              encoder.encodeUpdate(
                  new Step(step.slot(), step.track(), 0, null), context, liveOutput);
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

  /** Sends one chunk of the scan or of the dirty set. Returns false if there was nothing to do. */
  boolean sendBacklog(EncodingContext context, OutputBuffer output) {
    if (!hasBacklog()) {
      return false;
    }
    // The flag is set before the check, so that a write that completes in between wakes the thread.
    waitingForSink = true;
    if (isCongested()) {
      return false;
    }
    waitingForSink = false;
    if (scanSlot != NOT_SCANNING) {
      continueScan(context, output);
    }
    while (scanSlot == NOT_SCANNING && dirtySet.getSize() > 0 && output.getLength() < CHUNK_BYTES) {
      reconcileSlot(dirtySet.selectNextSlot(), context, output);
    }
    flushOutput(output);
    if (request.mode() == Mode.SNAPSHOT && syncedOnce) {
      finishStream(false);
    }
    return true;
  }

  void sendStatus(EncodingContext context, OutputBuffer output) {
    if (syncedOnce && unsentByteCount.get() < LIVE_LIMIT_BYTES) {
      encoder.encodeStatus(dirtySet.getSize(), context, output);
      flushOutput(output);
    }
  }

  void finishStream(boolean failed) {
    cancelled = true;
    sink.finishStream(failed);
  }

  private boolean hasBacklog() {
    return scanSlot != NOT_SCANNING || dirtySet.getSize() > 0;
  }

  private void markDirty(StepBatch batch) {
    if (scanSlot == NOT_SCANNING) {
      batch.forEachMatch(
          request.filter(), (index, shown, matches) -> markDirty(batch.getStep(index)));
      return;
    }
    // The slots from scanSlot on are still shown according to an earlier filter.
    for (int index = 0; index < batch.getSize(); index++) {
      Step step = batch.getStep(index);
      if (shownSlots.get(step.slot())
          || (step.slot() < scanSlot && request.filter().matches(step.track()))) {
        markDirty(step);
      }
    }
  }

  private void markDirty(Step step) {
    dirtySet.add(step.slot(), shownSlots.get(step.slot()) ? step.previousVersion() : 0);
  }

  private void continueScan(EncodingContext context, OutputBuffer output) {
    int endSlot = Math.min(picture.getSlotCount(), scanSlot + CHUNK_SLOTS);
    while (scanSlot < endSlot && output.getLength() < CHUNK_BYTES) {
      reconcileSlot(scanSlot++, context, output);
    }
    if (scanSlot == picture.getSlotCount()) {
      scanSlot = NOT_SCANNING;
      encoder.encodeSynced(context, output);
      if (!syncedOnce) {
        syncedOnce = true;
        encoder.encodeStatus(dirtySet.getSize(), context, output);
      }
    }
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
        encoder.encodeUpdate(new Step(slot, track, heldVersion, null), context, output);
      }
    } else if (shown) {
      shownSlots.clear(slot);
      encoder.encodeRemoval(new Step(slot, track, heldVersion, null), context, output);
    }
  }

  private void flushOutput(OutputBuffer output) {
    int byteCount = output.getLength();
    if (byteCount > 0) {
      ByteBuf data = output.copyToByteBuf();
      output.clear();
      unsentByteCount.addAndGet(byteCount);
      var unused = sink.sendData(data).addListener(future -> onSent(byteCount));
    }
  }

  private void onSent(int byteCount) {
    if (unsentByteCount.addAndGet(-byteCount) < BACKLOG_LIMIT_BYTES && waitingForSink) {
      waitingForSink = false;
      wakeFanOut.run();
    }
  }
}
