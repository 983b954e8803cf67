package org.trackpicture.core.link;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;

/**
 * Attributes every wire byte to one kind, as {@code link_sent_KIND_bytes} and {@code
 * link_received_KIND_bytes}.
 */
final class TrafficCounters {
  enum Kind {
    CONTROL,
    LOG,
    REQUEST,
    PICTURE,
    /** Sent: every repeated segment. Received: segments that had already arrived. */
    RETRANSMISSION,
    REPAIR,
    ACKNOWLEDGEMENT,
    STATUS,
    /** Tests of the link rate. */
    PADDING,
    /** Datagrams of other posts for which this post is the intermediate. */
    TRANSIT,
    /** The link protocol's headers, including whole heartbeats and discarded datagrams. */
    HEADER,
    /** Ethernet, IP, UDP and encryption. */
    TRANSPORT
  }

  /** One direction. The sections of a datagram are added first; what remains of it is header. */
  static final class Direction {
    private final Map<Kind, Counters.Counter> byteCounters = new EnumMap<>(Kind.class);
    private final Map<Channel, Kind> kindsByChannel = new EnumMap<>(Channel.class);
    private final Counters.Counter datagramCounter;
    private int sectionBytes;

    private Direction(Counters counters, String prefix) {
      for (Kind kind : Kind.values()) {
        byteCounters.put(
            kind, counters.getCounter(prefix + kind.name().toLowerCase(Locale.ROOT) + "_bytes"));
      }
      for (Channel channel : Channel.values()) {
        kindsByChannel.put(channel, Kind.valueOf(channel.name()));
      }
      datagramCounter = counters.getCounter(prefix + "datagrams");
    }

    void addChunk(Channel channel, int byteCount) {
      addSection(Objects.requireNonNull(kindsByChannel.get(channel)), byteCount);
    }

    void addSection(Kind kind, int byteCount) {
      addBytes(kind, byteCount);
      sectionBytes += byteCount;
    }

    void finishDatagram(int datagramBytes) {
      addBytes(Kind.HEADER, datagramBytes - sectionBytes);
      addBytes(Kind.TRANSPORT, Network.OVERHEAD_BYTES);
      datagramCounter.add(1);
      sectionBytes = 0;
    }

    private void addBytes(Kind kind, int byteCount) {
      Objects.requireNonNull(byteCounters.get(kind)).add(byteCount);
    }
  }

  final Direction sent;
  final Direction received;
  final Counters.Counter restoredSegments;
  final Counters.Counter malformedDatagrams;
  final Counters.Counter droppedDatagrams;
  final Counters.Counter sessionResets;
  final Counters.Counter queueOverflows;
  final Counters.Counter routeChanges;
  final Counters.Counter pathChanges;
  final Counters.Counter bearerChanges;
  final Counters.Counter congestionEvents;

  TrafficCounters(Counters counters) {
    sent = new Direction(counters, "link_sent_");
    received = new Direction(counters, "link_received_");
    restoredSegments = counters.getCounter("link_restored_segments");
    malformedDatagrams = counters.getCounter("link_malformed_datagrams");
    droppedDatagrams = counters.getCounter("link_dropped_datagrams");
    sessionResets = counters.getCounter("link_session_resets");
    queueOverflows = counters.getCounter("link_queue_overflows");
    pathChanges = counters.getCounter("link_path_changes");
    bearerChanges = counters.getCounter("link_bearer_changes");
    routeChanges = counters.getCounter("link_route_changes");
    congestionEvents = counters.getCounter("link_congestion_events");
  }
}
