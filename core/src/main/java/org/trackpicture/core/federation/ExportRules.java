package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.DisplacedPositions;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.FormerMarkings;
import org.trackpicture.core.facts.InheritedMarks;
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
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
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

  /** Returns all that is sent for {@code state}. */
  ExportedTrack selectExport(TrackState state) {
    return selectExport(state, "");
  }

  /** {@code aliasId} is the id under which the cancellations cross, or empty for the primary. */
  private ExportedTrack selectExport(TrackState state, String aliasId) {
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
    ownFacts = FormerMarkings.selectReleased(removeMarkedClaims(ownFacts), this::isListed);
    TrackView ownView = TrackView.computeView(ownFacts, settings);
    Attributes ownAttributes =
        new Attributes(
            ownView,
            attributes.quality(),
            attributes.source(),
            attributes.facts(),
            attributes.lineage(),
            false);
    // A filter on values that the federate has stated would let its imports and exports oscillate.
    if (ownFacts.withMerges(List.of()).equals(TrackFacts.NONE)
        || !passesFilter(
            state, ownFacts.sources().isEmpty() ? attributes : ownAttributes, filter)) {
      return retraction;
    }
    ownFacts = ExportedEvents.confineCancellations(ownFacts, aliasId);
    Statement statement = Statement.fromFacts(ownFacts, ownView, state.isExpired());
    if (!statement.isSupported() && state.isExpired()) {
      return retraction;
    }
    if (cancelsImportedAlert(ownFacts, facts)) {
      statement = statement.toSupported();
    }
    // An operator places what the picture shows, so an import's marks apply to that entry too.
    boolean dependsOnImports =
        statement.isLive() && ownFacts.sources().stream().allMatch(SourceFacts::isManual);
    Set<String> markings = selectMarkings(facts, ownView, dependsOnImports);
    if (markings == null) {
      return retraction;
    }
    Description values = statement.values();
    if (!markings.isEmpty() && statement.isSupported()) {
      values = values.withValue(Field.MARKING, Markings.parseMarkings(markings).formatMarkings());
    }
    if (!statement.isLive() || state.dropped()) {
      return new ExportedTrack(state.id(), statement.withValues(values), null);
    }
    if (Markings.fromAttributes(ownAttributes).isExercise()
        || (values.exercise() == null && attributes.isExercise() && hasThirdExercise(facts))) {
      values = values.withValue(Field.EXERCISE, true);
    } else if (ownAttributes.isExercise()) {
      // The federate gets no conflicts, and would take a real source's alert for an exercise.
      values = values.withValue(Field.EXERCISE, false);
    }
    return addPosition(state, ownFacts, statement.withValues(values), filter);
  }

  /**
   * Returns whether {@code aliasId} is an own id that passes the filter as {@code primary} does.
   */
  boolean canNameAlias(String aliasId, TrackState primary) {
    TrackFilter filter = federate.filter();
    return filter != null
        && primary.attributes().facts().explicitFacts().sources().stream()
            .anyMatch(source -> source.scope().equals(new Scope("", aliasId)))
        && filter.matchesValues(
            new TrackState(aliasId, 0, 0, 0, primary.observation(), primary.attributes(), false));
  }

  /** Returns the aliases of {@code state} that the federate has reported as tracks of their own. */
  List<String> findImportedAliases(TrackState state) {
    TrackFacts facts = state.attributes().facts().explicitFacts();
    if (facts.merges().isEmpty() || state.attributes().findPrimaryId() != null) {
      return List.of();
    }
    List<String> mergedIds = state.attributes().getMergedIds();
    return facts.sources().stream()
        .filter(source -> source.scope().cluster().equals(federate.name()))
        .filter(
            source ->
                source.lastReportAtMillis() != 0
                    || facts.events().stream()
                        .anyMatch(
                            event -> event.isAlert() && event.key().scope().equals(source.scope())))
        .map(source -> source.scope().trackId())
        .filter(mergedIds::contains)
        .toList();
  }

  /**
   * Returns the amendments and cancellations of {@code primary} under {@code aliasId}, because the
   * federate does not know of the merge.
   */
  ExportedTrack selectAliasExport(String aliasId, TrackState primary) {
    if (!findImportedAliases(primary).contains(aliasId)) {
      return ExportedTrack.createRetraction(aliasId);
    }
    return new ExportedTrack(
        aliasId, selectExport(primary, aliasId).statement().selectDecisions(), null);
  }

  /** Returns the markings that the statement carries, or null if the track has an unlisted one. */
  private @Nullable Set<String> selectMarkings(
      TrackFacts facts, TrackView ownView, boolean dependsOnImports) {
    Set<String> carried = new HashSet<>();
    // An operator can have learnt an amendment from an import that is now retracted.
    boolean isOnlyFromSensors =
        ownView.isLive()
            && ownView.decisions().affiliation() == null
            && ownView.decisions().label() == null;
    for (SourceFacts source : facts.sources()) {
      boolean isBehindValues =
          !source.scope().isFederated()
              || (dependsOnImports && !source.scope().cluster().equals(federate.name()));
      List<String> markings = findMarkings(source, facts);
      if (!federate.markings().containsAll(markings)
          && (isBehindValues
              || !isOnlyFromSensors
              || !FederatedFacts.isRetracted(facts, source.scope()))) {
        return null;
      }
      if (isBehindValues && isShown(source, facts, ownView)) {
        carried.addAll(markings);
      }
    }
    return carried;
  }

  /**
   * A source that has retracted its marking has released only what it has stated since. Facts of
   * cluster version 7 have no {@link FormerMarkings} that say so.
   */
  private static TrackFacts removeMarkedClaims(TrackFacts ownFacts) {
    List<SourceFacts> sources = new ArrayList<>();
    for (SourceFacts source : ownFacts.sources()) {
      Claim marking = source.findClaim(Field.MARKING);
      Predicate<Claim> isReleased =
          claim ->
              marking == null
                  || FormerMarkings.hasRecord(ownFacts, source)
                  || Field.isKnown(marking.value())
                  || claim.field() == Field.EXERCISE
                  || claim.statedAtMillis() < marking.firstKnownAtMillis()
                  || claim.statedAtMillis() >= marking.statedAtMillis();
      sources.add(
          new SourceFacts(
              source.scope(),
              source.source(),
              source.lastReportAtMillis(),
              source.claims().stream().filter(isReleased).toList()));
    }
    return ownFacts.withSources(sources);
  }

  private static boolean passesFilter(TrackState state, Attributes filtered, TrackFilter filter) {
    return Stream.concat(Stream.of(state.id()), state.attributes().getMergedIds().stream())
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
                    .filter(Statement::isCancellation)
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
    return splitMarking((String) claim.value());
  }

  private boolean isListed(String marking) {
    return federate.markings().containsAll(splitMarking(marking));
  }

  private List<String> splitMarking(String marking) {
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
   * An imported position stays here, and so does a former alias's whose marking is not known. An
   * alert needs a position to create its track, if only one without a fix.
   */
  private ExportedTrack addPosition(
      TrackState state, TrackFacts ownFacts, Statement statement, TrackFilter filter) {
    if (isOwnPosition(state)) {
      return new ExportedTrack(state.id(), statement, getPosition(state));
    }
    if (!statement.hasAlert()) {
      return new ExportedTrack(state.id(), statement, null);
    }
    Position displaced = DisplacedPositions.findPosition(ownFacts);
    if (displaced != null
        && isReleased(displaced, state.attributes().facts().explicitFacts())
        && filter.containsPosition(displaced.observation())) {
      return new ExportedTrack(state.id(), statement, displaced.withSource(""));
    }
    long time = settings.precision().toTime(statement.getAlertedAtMillis());
    Observation unknown =
        new Observation(time, 0, 0, Observation.UNKNOWN, Observation.UNKNOWN, Observation.UNKNOWN);
    return new ExportedTrack(
        state.id(), statement.toUnreported(), new Position(unknown, Quality.NONE, "", 0, false));
  }

  /**
   * Returns the result of {@link #selectExport} for a {@code state} that differs only in its
   * position, within the filter, from the one that gave {@code sent}.
   */
  ExportedTrack selectMove(TrackState state, ExportedTrack sent) {
    return !sent.statement().isLive() || !isOwnPosition(state)
        ? sent
        : new ExportedTrack(state.id(), sent.statement(), getPosition(state));
  }

  private boolean isOwnPosition(TrackState state) {
    Attributes attributes = state.attributes();
    return !Scope.isFederateSource(attributes.source())
        && isReleased(Position.fromVersion(state, true), attributes.facts().explicitFacts())
        && InheritedMarks.hasMarks(attributes.facts().explicitFacts(), attributes.source());
  }

  private boolean isReleased(Position position, TrackFacts facts) {
    return FormerMarkings.isReleased(position, facts, settings.precision(), this::isListed);
  }

  private static Position getPosition(TrackState state) {
    return Position.fromVersion(state, !state.attributes().isAlert()).withSource("");
  }
}
