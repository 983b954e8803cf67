package org.trackpicture.lab.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.fanout.SubscriptionRequest;

/**
 * A client with a TAK client's subscription, which shows each id's contact or else its track, and
 * records each symbol that moves to an earlier observation.
 */
final class SymbolRecorder implements StreamEncoder, StreamSink {
  private final Map<String, Long> trackTimesById = new HashMap<>();
  private final Map<String, Long> contactTimesById = new HashMap<>();
  private final Map<String, Long> symbolTimesById = new HashMap<>();
  private final List<String> backwardSteps = new ArrayList<>();
  private CompletableFuture<Boolean> synced = new CompletableFuture<>();

  /** Returns once the client has the first picture. It keeps its earlier symbols until then. */
  void connectTo(FanOut fanOut) {
    CompletableFuture<Boolean> nextSynced = new CompletableFuture<>();
    synchronized (this) {
      trackTimesById.clear();
      contactTimesById.clear();
      synced = nextSynced;
    }
    fanOut.openSubscription(
        new SubscriptionRequest(
            TrackFilter.ALL, SubscriptionRequest.Mode.STREAM, false, true, true),
        this,
        this);
    nextSynced.join();
  }

  synchronized List<String> getBackwardSteps() {
    return List.copyOf(backwardSteps);
  }

  @Override
  public boolean needsMissedDrops() {
    return true;
  }

  /** An update that this method admits would be encoded once for all subscribers. */
  @Override
  public synchronized boolean admitUpdate(Step step, EncodingContext context) {
    trackTimesById.put(step.track().id(), step.track().observation().time());
    showSymbol(step.track().id());
    return false;
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {}

  @Override
  public synchronized void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    trackTimesById.remove(step.track().id());
    showSymbol(step.track().id());
  }

  @Override
  public void encodeMissedDrop(Step step, EncodingContext context, OutputBuffer output) {
    encodeRemoval(step, context, output);
  }

  @Override
  public synchronized void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    contactTimesById.put(contact.state().id(), contact.state().observation().time());
    showSymbol(contact.state().id());
  }

  @Override
  public synchronized void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    contactTimesById.remove(trackId);
    showSymbol(trackId);
  }

  @Override
  public synchronized void encodeContactsSynced(EncodingContext context, OutputBuffer output) {
    synced.complete(true);
    List.copyOf(symbolTimesById.keySet()).forEach(this::showSymbol);
  }

  @Override
  public Future<?> sendData(ByteBuf data) {
    data.release();
    return ImmediateEventExecutor.INSTANCE.newSucceededFuture(true);
  }

  @Override
  public synchronized void finishStream(boolean failed) {
    backwardSteps.add("the stream has ended");
  }

  private void showSymbol(String trackId) {
    if (synced.isDone()) {
      Long time = contactTimesById.getOrDefault(trackId, trackTimesById.get(trackId));
      Long previous =
          time == null ? symbolTimesById.remove(trackId) : symbolTimesById.put(trackId, time);
      if (time != null && previous != null && time < previous) {
        backwardSteps.add(trackId + " from time " + previous + " to " + time);
      }
    }
  }
}
