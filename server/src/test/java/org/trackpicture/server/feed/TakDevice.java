package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.report.CotEvent;

/**
 * A model of ATAK. An event replaces the marker of its uid, a forced delete removes it, and only a
 * cancellation ends a warning. It keeps both through a disconnection.
 */
final class TakDevice {
  private static final Pattern EVENT = Pattern.compile("(?s)<event .*?</event>");

  private final Map<String, String> typesByUid = new TreeMap<>();
  private final Set<String> warningUids = new TreeSet<>();
  private int connectionNumber;

  /** While it is incomplete, the post takes its writes for unsent, and compacts the next ones. */
  private volatile Promise<Boolean> readPromise =
      ImmediateEventExecutor.INSTANCE.<Boolean>newPromise().setSuccess(true);

  /** Returns a new connection, and discards what the earlier ones still deliver. */
  synchronized StreamSink openConnection() {
    int number = ++connectionNumber;
    return new StreamSink() {
      @Override
      public Future<?> sendData(ByteBuf data) {
        applyEvents(number, data.toString(StandardCharsets.UTF_8));
        data.release();
        return readPromise;
      }

      @Override
      public void finishStream(boolean failed) {}
    };
  }

  void pauseReading() {
    readPromise = ImmediateEventExecutor.INSTANCE.newPromise();
  }

  void resumeReading() {
    readPromise.setSuccess(true);
  }

  synchronized void closeConnection() {
    connectionNumber++;
  }

  synchronized Map<String, String> getTypesByUid() {
    return new TreeMap<>(typesByUid);
  }

  synchronized Set<String> getWarningUids() {
    return new TreeSet<>(warningUids);
  }

  private synchronized void applyEvents(int number, String xml) {
    if (number == connectionNumber) {
      EVENT.matcher(xml).results().forEach(match -> applyEvent(new CotEvent(match.group())));
    }
  }

  private void applyEvent(CotEvent event) {
    String uid = event.getAttribute(CotEvent.EVENT, "uid");
    String type = event.getAttribute(CotEvent.EVENT, "type");
    if (type.equals(CotDecoder.CANCELLATION_TYPE)) {
      warningUids.remove(uid);
      typesByUid.remove(uid);
    } else if (!type.equals(CotDecoder.DELETE_TYPE)) {
      typesByUid.put(uid, type);
      if (event.hasElement(CotEvent.EMERGENCY) && event.hasElement(CotEvent.LINK)) {
        warningUids.add(uid);
      }
    } else if (event.hasElement(CotEvent.FORCE_DELETE)) {
      typesByUid.remove(event.getAttribute(CotEvent.LINK, "uid"));
    }
  }
}
