package org.trackpicture.core.track;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.FormerMarkings;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;

/**
 * What every output of a track carries. A track combines several sources' values, so the senior
 * claim alone can be lower than the marking of the shown position or label.
 *
 * @param markings the distinct security markings, the most restrictive first
 */
public record Markings(List<String> markings, boolean isExercise) {
  /** The limit for a text of {@link #formatMarkings} that is an input again. */
  public static final int MAX_JOINED_BYTES = 512;

  private static final Markings NONE = new Markings(List.of(), false);
  private static final String SEPARATOR = " + ";

  /** In descending order. The empty text stands for a marking without a known classification. */
  private static final List<String> LEVELS =
      List.of("TOP SECRET", "SECRET", "CONFIDENTIAL", "RESTRICTED", "", "UNCLAS");

  /** Returns the markings of an output. A value keeps the marking under which it was stated. */
  public static Markings fromTrack(TrackState track, Precision precision) {
    Markings current = fromAttributes(track.attributes());
    List<String> formerMarkings = FormerMarkings.listApplying(track, precision);
    if (formerMarkings.isEmpty()) {
      return current;
    }
    Set<String> stated = new HashSet<>(current.markings);
    stated.addAll(formerMarkings);
    return new Markings(sortMarkings(stated), current.isExercise);
  }

  /** Returns only the markings that the sources state now. */
  public static Markings fromAttributes(Attributes attributes) {
    Set<String> stated = addMarking(Set.of(), attributes.values().marking());
    List<Conflict> conflicts = attributes.view().conflicts();
    for (int index = 0; index < conflicts.size(); index++) {
      stated = addMarking(stated, conflicts.get(index).description().marking());
    }
    // A lapsed claim is no conflict, but the label that its source stated can still be shown.
    TrackFacts facts = attributes.facts().explicitFacts();
    for (int index = 0; index < facts.sources().size(); index++) {
      SourceFacts source = facts.sources().get(index);
      Claim claim = source.findClaim(Field.MARKING);
      if (claim != null
          && Field.isKnown(claim.value())
          && facts.countsClaim(source.scope(), claim.statedAtMillis())) {
        stated = addMarking(stated, (String) claim.value());
      }
    }
    SourceFacts endedMover = findEndedMover(attributes);
    if (endedMover != null
        && endedMover.findValue(Field.MARKING) instanceof String marking
        && !marking.isEmpty()) {
      stated = addMarking(stated, marking);
    }
    boolean isExercise = isExercise(attributes, endedMover);
    return stated.isEmpty() && !isExercise ? NONE : new Markings(sortMarkings(stated), isExercise);
  }

  /** Returns all markings as one text, or an empty one. */
  public String formatMarkings() {
    return markings.isEmpty() ? "" : String.join(SEPARATOR, markings);
  }

  /**
   * Returns the markings of {@code texts}, each of which {@link #formatMarkings} can have joined.
   */
  public static Markings parseMarkings(Set<String> texts) {
    return new Markings(
        sortMarkings(texts.stream().flatMap(Markings::splitMarking).collect(Collectors.toSet())),
        false);
  }

  private static Set<String> addMarking(Set<String> stated, @Nullable String marking) {
    if (marking == null || stated.contains(marking)) {
      return stated;
    }
    Set<String> extended = new HashSet<>(stated);
    extended.add(marking);
    return extended;
  }

  /** An output that has been read back states the joined text as one marking. */
  private static List<String> sortMarkings(Set<String> stated) {
    return stated.isEmpty() || (stated.size() == 1 && !stated.iterator().next().contains(SEPARATOR))
        ? List.copyOf(stated)
        : stated.stream()
            .flatMap(Markings::splitMarking)
            .distinct()
            .sorted(
                Comparator.comparingInt(Markings::getLevelIndex)
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
  }

  public static Stream<String> splitMarking(String marking) {
    return Arrays.stream(marking.split(" \\+ ", -1));
  }

  private static int getLevelIndex(String marking) {
    String text = marking.toUpperCase(Locale.ROOT);
    return LEVELS.indexOf(
        LEVELS.stream()
            .filter(level -> !level.isEmpty() && text.contains(level))
            .findFirst()
            .orElse(""));
  }

  /** A simulated position is marked as such, but never disguises a real source's alert. */
  private static boolean isExercise(Attributes attributes, @Nullable SourceFacts endedMover) {
    boolean hasExerciseConflict = false;
    boolean hasSimulatedPosition =
        endedMover != null && Objects.equals(endedMover.findValue(Field.EXERCISE), true);
    List<Conflict> conflicts = attributes.view().conflicts();
    for (int index = 0; index < conflicts.size(); index++) {
      if (Objects.equals(conflicts.get(index).description().exercise(), true)) {
        hasExerciseConflict = true;
        hasSimulatedPosition |= conflicts.get(index).source().equals(attributes.getSourceName());
      }
    }
    if (!attributes.isAlert()) {
      return attributes.isExercise() || hasSimulatedPosition;
    }
    TrackFacts facts = attributes.facts().explicitFacts();
    return (attributes.isExercise() || hasExerciseConflict)
        && TrackView.findLiveAlerts(facts).stream()
            .allMatch(alert -> statesExercise(alert.source(), facts, attributes));
  }

  /** An operator's entry that does not say so has the value of its track. */
  private static boolean statesExercise(
      String sourceName, TrackFacts facts, Attributes attributes) {
    List<Object> values =
        facts.sources().stream()
            .filter(source -> isSourceOf(source, sourceName))
            .map(source -> source.findValue(Field.EXERCISE))
            .filter(Objects::nonNull)
            .toList();
    return values.isEmpty()
        ? sourceName.endsWith(TrackFacts.MANUAL_ENTRY) && attributes.isExercise()
        : !values.contains(false);
  }

  /** An imported alert names its federate, a slash and the source at its origin. */
  private static boolean isSourceOf(SourceFacts source, String alertSourceName) {
    String name = Scope.getSourceName(source.source());
    return alertSourceName.equals(name)
        || (source.scope().isFederated() && alertSourceName.startsWith(name + "/"));
  }

  /** Returns the source of the position if its id has ended since, as a reused alias's has. */
  private static @Nullable SourceFacts findEndedMover(Attributes attributes) {
    TrackFacts facts = attributes.facts().explicitFacts();
    SourceFacts mover = facts.merges().isEmpty() ? null : facts.findSource(attributes.source());
    return mover != null && mover.getLastActiveMillis() <= facts.getDroppedAtMillis(mover.scope())
        ? mover
        : null;
  }
}
