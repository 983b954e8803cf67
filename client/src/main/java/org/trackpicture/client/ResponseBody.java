package org.trackpicture.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A response body whose reads time out. The JDK's own stream waits forever for a post that is
 * paused or destroyed. At most two lists of buffers are held, so a slow reader slows the sender.
 */
final class ResponseBody extends InputStream implements HttpResponse.BodySubscriber<ResponseBody> {
  private record Event(List<ByteBuffer> buffers, boolean last, @Nullable Throwable failure) {}

  private final ResponseWaiter waiter;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final Deque<ByteBuffer> buffers = new ArrayDeque<>();
  private boolean ended;

  ResponseBody(ResponseWaiter waiter) {
    this.waiter = waiter;
  }

  @Override
  public CompletionStage<ResponseBody> getBody() {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription.complete(newSubscription);
    newSubscription.request(1);
  }

  @Override
  public void onNext(List<ByteBuffer> item) {
    waiter.recordData();
    events.add(new Event(item, false, null));
  }

  @Override
  public void onError(Throwable failure) {
    events.add(new Event(List.of(), true, failure));
  }

  @Override
  public void onComplete() {
    events.add(new Event(List.of(), true, null));
  }

  @Override
  public int read() throws IOException {
    ByteBuffer buffer = awaitBuffer();
    return buffer == null ? -1 : buffer.get() & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    ByteBuffer buffer = awaitBuffer();
    if (buffer == null) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  @Override
  public void close() {
    if (!ended) {
      var unused = subscription.thenAccept(Flow.Subscription::cancel);
    }
  }

  private @Nullable ByteBuffer awaitBuffer() throws IOException {
    while (true) {
      while (!buffers.isEmpty()) {
        if (buffers.getFirst().hasRemaining()) {
          return buffers.getFirst();
        }
        buffers.removeFirst();
      }
      if (ended) {
        return null;
      }
      Event event = waiter.awaitValue(events::poll);
      if (event.failure() != null) {
        throw new IOException(
            "the connection ended in the middle of the response", event.failure());
      }
      buffers.addAll(event.buffers());
      ended = event.last();
      if (!ended) {
        subscription.join().request(1);
      }
    }
  }
}
