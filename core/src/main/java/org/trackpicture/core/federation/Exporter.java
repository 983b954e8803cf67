package org.trackpicture.core.federation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The stream of this cluster's own facts to one gateway of a federate. A track waits in it at most
 * once, with its newest state. Nothing about a track outside the filter is written.
 */
final class Exporter {
  /** Bounds the work of one poll, when few of the waiting tracks pass the filter. */
  private static final int MAX_TRACKS_PER_FRAME = 2_000;

  private static final int MAX_FRAME_BYTES = 16_384;

  private record Unsent(TrackState state, long changedAtMillis) {}

  /** {@code attributes} are those of the version from which {@code track} was computed. */
  private record Sent(long number, ExportedTrack track, Attributes attributes) {}

  final int subscription;
  private final LocalCluster cluster;
  private final Federate federate;
  private final int maxTrackCount;
  private final Map<String, Unsent> unsentAlerts = new LinkedHashMap<>();
  private final Map<String, Unsent> unsentChanges = new LinkedHashMap<>();
  private final Map<String, Unsent> unsentInitialStates = new LinkedHashMap<>();
  private final Map<String, Sent> sentById = new HashMap<>();
  private final Set<String> withheldIds = new HashSet<>();
  private long nextNumber;
  private long frameMillis;

  Exporter(LocalCluster cluster, Federate federate, int subscription, int maxTrackCount) {
    this.cluster = cluster;
    this.federate = federate;
    this.subscription = subscription;
    this.maxTrackCount = maxTrackCount;
    frameMillis = cluster.clock().getMonotonicMillis();
    for (int shard = 0; shard < cluster.settings().getShardCount(); shard++) {
      cluster.picture().getTracks(shard).forEach(state -> addState(state, unsentInitialStates));
    }
  }

  void onChanged(TrackState state) {
    if (!unsentInitialStates.isEmpty()) {
      unsentInitialStates.remove(state.id());
    }
    addState(state, unsentChanges);
  }

  private void addState(TrackState state, Map<String, Unsent> ordinaryQueue) {
    String id = state.id();
    TrackFilter filter = federate.filter();
    if (filter == null
        || (!sentById.containsKey(id)
            && (state.dropped() || !filter.containsPosition(state.observation())))) {
      unsentAlerts.remove(id);
      unsentChanges.remove(id);
      withheldIds.remove(id);
      return;
    }
    Map<String, Unsent> queue =
        state.attributes().isAlert() || unsentAlerts.containsKey(id) ? unsentAlerts : ordinaryQueue;
    Unsent earlier = queue == unsentAlerts ? unsentChanges.remove(id) : null;
    queue.merge(
        id,
        new Unsent(state, earlier == null ? frameMillis : earlier.changedAtMillis()),
        (waiting, next) -> new Unsent(state, waiting.changedAtMillis()));
  }

  boolean hasUnsentTracks() {
    return !unsentChanges.isEmpty() || !unsentAlerts.isEmpty() || !unsentInitialStates.isEmpty();
  }

  /** The frame exceeds {@code capacityBytes} by at most one track. */
  GatewayMessage.Frame createFrame(int capacityBytes, long pictureLagMillis, long nowMillis) {
    frameMillis = nowMillis;
    ByteWriter writer = new ByteWriter();
    int maxBytes = Math.min(capacityBytes, MAX_FRAME_BYTES);
    int trackCount = 0;
    long oldestMillis = nowMillis;
    for (Map<String, Unsent> queue : List.of(unsentAlerts, unsentChanges, unsentInitialStates)) {
      Iterator<Unsent> waiting = queue.values().iterator();
      // The initial states always get a part, so that the stream becomes complete.
      int limitBytes =
          queue == unsentChanges && !unsentInitialStates.isEmpty() ? maxBytes * 3 / 4 : maxBytes;
      while (waiting.hasNext()
          && writer.getLength() < limitBytes
          && trackCount++ < MAX_TRACKS_PER_FRAME) {
        writeTrack(waiting.next().state(), writer);
        waiting.remove();
      }
      oldestMillis =
          waiting.hasNext()
              ? Math.min(oldestMillis, waiting.next().changedAtMillis())
              : oldestMillis;
    }
    return new GatewayMessage.Frame(
        subscription,
        cluster.settings().precision(),
        unsentInitialStates.isEmpty(),
        pictureLagMillis + nowMillis - oldestMillis,
        withheldIds.size(),
        writer.toByteArray());
  }

  private void writeTrack(TrackState state, ByteWriter writer) {
    Sent sent = sentById.get(state.id());
    Statement statement = computeStatement(state, sent);
    withheldIds.remove(state.id());
    if (sent == null && !statement.isSupported()) {
      return;
    }
    if (sent == null
        && sentById.size() >= maxTrackCount * (state.attributes().isAlert() ? 2L : 1L)) {
      withheldIds.add(state.id());
      return;
    }
    ExportedTrack track =
        new ExportedTrack(
            state.id(),
            statement,
            statement.isSupported() ? findPosition(state, statement, sent) : null);
    long number = sent == null ? nextNumber++ : sent.number();
    if (sent == null || !track.equals(sent.track())) {
      track.writeTo(sent == null ? null : sent.track(), writer.writeUnsigned(number));
      cluster.counters().incrementCounter("federation_exported_updates");
    }
    if (statement.isSupported()) {
      sentById.put(state.id(), new Sent(number, track, state.attributes()));
    } else {
      sentById.remove(state.id());
    }
  }

  private Statement computeStatement(TrackState state, @Nullable Sent sent) {
    Attributes attributes = state.attributes();
    TrackFilter filter = Objects.requireNonNull(federate.filter());
    if (state.isExpired() || !filter.containsPosition(state.observation())) {
      return Statement.RETRACTION;
    }
    if (sent != null
        && !state.dropped()
        && attributes.withQuality(sent.attributes().quality()).equals(sent.attributes())) {
      return sent.track().statement();
    }
    TrackFacts facts = TrackFacts.deriveFacts(state, cluster.settings());
    TrackFacts ownFacts = FederatedFacts.selectOwnFacts(facts, federate.name());
    if (ownFacts.withMerges(List.of()).equals(TrackFacts.NONE) || !hasPermittedMarkings(facts)) {
      return Statement.RETRACTION;
    }
    // A filter on values that the federate has stated would let its imports and exports oscillate.
    TrackView ownView = TrackView.computeView(ownFacts, cluster.settings());
    Attributes filtered =
        ownFacts.sources().isEmpty()
            ? attributes
            : new Attributes(
                ownView, attributes.quality(), "", attributes.facts(), attributes.lineage(), false);
    if (Stream.concat(Stream.of(state.id()), attributes.getMergedIds().stream())
        .map(id -> new TrackState(id, 0, 0, 0, state.observation(), filtered, false))
        .noneMatch(filter::matchesValues)) {
      return Statement.RETRACTION;
    }
    Statement statement =
        Statement.fromFacts(
            FederatedFacts.selectOwnFacts(MergedFacts.flattenEvents(facts), federate.name()),
            ownView);
    return state.dropped() ? statement.toUnsupported() : statement;
  }

  private boolean hasPermittedMarkings(TrackFacts facts) {
    return facts.sources().stream()
        .map(source -> source.findClaim(Field.MARKING))
        .filter(claim -> claim != null && Field.isKnown(claim.value()))
        .allMatch(claim -> federate.markings().contains((String) claim.value()));
  }

  /**
   * An imported position crosses once with an own alert, without which a third cluster has no
   * track.
   */
  private @Nullable Position findPosition(
      TrackState state, Statement statement, @Nullable Sent sent) {
    Attributes attributes = state.attributes();
    String origin = Scope.ofSource(attributes.source()).cluster();
    if (!origin.isEmpty() && (!statement.hasAlert() || origin.equals(federate.name()))) {
      return null;
    }
    return !origin.isEmpty() && sent != null && sent.track().position() != null
        ? sent.track().position()
        : Position.fromVersion(state, !attributes.isAlert()).withSource("");
  }
}
