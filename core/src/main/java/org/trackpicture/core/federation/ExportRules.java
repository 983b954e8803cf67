package org.trackpicture.core.federation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Decides what leaves this cluster for {@code federate}. */
record ExportRules(Federate federate, ClusterSettings settings) {
  /** Returns false if {@link #selectExport} cannot support {@code state}. It reads no facts. */
  boolean canExport(TrackState state) {
    TrackFilter filter = federate.filter();
    return filter != null
        && filter.containsPosition(state.observation())
        && (!state.dropped()
            || !state.attributes().facts().explicitFacts().amendments().isEmpty()
            || !state.attributes().getEvents().isEmpty());
  }

  /** Returns whether {@code state} is an own track in the filter, without reading its facts. */
  boolean isLikelyExport(TrackState state) {
    TrackFilter filter = federate.filter();
    Object marking = state.attributes().values().getValue(Field.MARKING);
    return filter != null
        && !state.dropped()
        && filter.matchesValues(state)
        && !Scope.isFederateSource(state.attributes().source())
        && (marking == null || federate.markings().contains((String) marking));
  }

  /** Returns all that is sent for {@code state}. {@code sent} is the stream's previous result. */
  ExportedTrack selectExport(TrackState state, @Nullable ExportedTrack sent) {
    ExportedTrack retraction = ExportedTrack.createRetraction(state.id());
    TrackFilter filter = federate.filter();
    Attributes attributes = state.attributes();
    if (filter == null
        || !filter.containsPosition(state.observation())
        || attributes.findPrimaryId() != null) {
      return retraction;
    }
    TrackFacts facts = TrackFacts.deriveFacts(state, settings);
    TrackFacts ownFacts =
        FederatedFacts.selectOwnFacts(ExportedEvents.markEndedAlerts(facts), federate.name());
    TrackView ownView = TrackView.computeView(ownFacts, settings);
    if (ownFacts.withMerges(List.of()).equals(TrackFacts.NONE)
        || !passesFilter(state, ownFacts, ownView, filter)) {
      return retraction;
    }
    Statement statement = Statement.fromFacts(ownFacts, ownView, state.isExpired());
    if (!statement.isSupported() && state.isExpired()) {
      return retraction;
    }
    if (cancelsImportedAlert(ownFacts, facts)) {
      statement = statement.toSupported();
    }
    Position position = findPosition(state, facts, statement, sent);
    // An operator places what the picture shows, so an import's marks apply to that entry too.
    boolean dependsOnImports =
        statement.isLive()
            && ((position != null && Scope.isFederateSource(attributes.source()))
                || ownFacts.sources().stream()
                    .allMatch(source -> source.source().equals(TrackFacts.MANUAL_ENTRY)));
    Set<String> ownMarkings = new HashSet<>();
    for (SourceFacts source : facts.sources()) {
      boolean isBehindValues =
          !source.scope().isFederated()
              || (dependsOnImports && !source.scope().cluster().equals(federate.name()));
      List<String> markings = findMarkings(source, facts);
      if (!federate.markings().containsAll(markings)
          && (isBehindValues || !FederatedFacts.isRetracted(facts, source.scope()))) {
        return retraction;
      }
      if (isBehindValues && isShown(source, facts, ownView)) {
        ownMarkings.addAll(markings);
      }
    }
    if (statement.isLive()) {
      Description values = statement.values();
      if (!ownMarkings.isEmpty()) {
        values =
            values.withValue(Field.MARKING, Markings.parseMarkings(ownMarkings).formatMarkings());
      }
      if (values.exercise() == null && attributes.isExercise() && hasThirdExercise(facts)) {
        values = values.withValue(Field.EXERCISE, true);
      }
      statement = statement.withValues(values);
    }
    return new ExportedTrack(state.id(), statement, position);
  }

  /**
   * A filter on values that the federate has stated would let its imports and exports oscillate.
   */
  private static boolean passesFilter(
      TrackState state, TrackFacts ownFacts, TrackView ownView, TrackFilter filter) {
    Attributes attributes = state.attributes();
    Attributes filtered =
        ownFacts.sources().isEmpty()
            ? attributes
            : new Attributes(
                ownView, attributes.quality(), "", attributes.facts(), attributes.lineage(), false);
    return Stream.concat(Stream.of(state.id()), attributes.getMergedIds().stream())
        .map(id -> new TrackState(id, 0, 0, 0, state.observation(), filtered, false))
        .anyMatch(filter::matchesValues);
  }

  /** A cancellation crosses even if this cluster states nothing else about the track. */
  private static boolean cancelsImportedAlert(TrackFacts ownFacts, TrackFacts facts) {
    return facts.events().stream()
        .filter(alert -> alert.isAlert() && alert.key().scope().isFederated())
        .anyMatch(
            alert ->
                ownFacts.events().stream()
                    .filter(
                        event -> !event.isAlert() && event.key().type() != Event.Type.OPERATOR_DROP)
                    .anyMatch(event -> event.key().kind() == alert.key().kind()));
  }

  /** Returns the markings that {@code source} claims for the track's present object. */
  private List<String> findMarkings(SourceFacts source, TrackFacts facts) {
    Claim claim = source.findClaim(Field.MARKING);
    if (claim == null
        || !Field.isKnown(claim.value())
        || claim.statedAtMillis() <= FederatedFacts.getObjectStartMillis(facts, source.scope())) {
      return List.of();
    }
    String marking = (String) claim.value();
    List<String> parts = Markings.parseMarkings(Set.of(marking)).markings();
    return parts.isEmpty() || federate.markings().contains(marking) ? List.of(marking) : parts;
  }

  /** A dropped claim marks nothing, unless the view shows it for lack of any other. */
  private static boolean isShown(SourceFacts source, TrackFacts facts, TrackView ownView) {
    Claim claim = source.findClaim(Field.MARKING);
    return claim != null
        && (claim.statedAtMillis() > facts.getDroppedAtMillis(source.scope())
            || source.scope().isFederated()
            || Stream.concat(
                    Stream.of(ownView.values()),
                    ownView.conflicts().stream().map(Conflict::description))
                .anyMatch(values -> claim.value().equals(values.marking())));
  }

  /** The federate's own claim does not return to it, or the two would sustain it for ever. */
  private boolean hasThirdExercise(TrackFacts facts) {
    return facts.sources().stream()
        .filter(source -> !source.scope().cluster().equals(federate.name()))
        .map(source -> source.findClaim(Field.EXERCISE))
        .anyMatch(claim -> claim != null && claim.value().equals(true));
  }

  /**
   * The position of a separated alias stays here, because its marking has left with it. An imported
   * one crosses once with a live own alert, without which a third cluster has no track.
   */
  private @Nullable Position findPosition(
      TrackState state, TrackFacts facts, Statement statement, @Nullable ExportedTrack sent) {
    String source = state.attributes().source();
    if (state.dropped() || !statement.isLive() || !FederatedFacts.isOfTrack(facts, source)) {
      return null;
    }
    String origin = Scope.ofSource(source).cluster();
    if (origin.isEmpty()) {
      return getPosition(state);
    }
    if (!statement.hasAlert() || origin.equals(federate.name())) {
      return null;
    }
    return sent != null && sent.position() != null ? sent.position() : getPosition(state);
  }

  /**
   * Returns the result of {@link #selectExport} for a {@code state} that differs only in its
   * position from the one that gave {@code sent}.
   */
  ExportedTrack selectMove(TrackState state, ExportedTrack sent) {
    if (!canExport(state)) {
      return selectExport(state, sent);
    }
    return sent.position() == null || Scope.isFederateSource(state.attributes().source())
        ? sent
        : new ExportedTrack(state.id(), sent.statement(), getPosition(state));
  }

  private static Position getPosition(TrackState state) {
    return Position.fromVersion(state, !state.attributes().isAlert()).withSource("");
  }
}
