package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;

/** Selects the shown value of each field among the sources' claims, and finds the conflicts. */
final class ClaimSelector {
  private record Candidate(SourceFacts source, Claim claim) {}

  private static final Comparator<Candidate> SENIORITY =
      Comparator.comparingLong(candidate -> candidate.claim().firstKnownAtMillis());

  private final TrackFacts facts;
  private final long supportTimeoutMillis;
  private final boolean includesDropped;
  private final Map<SourceFacts, Description> contradictionsBySource =
      new TreeMap<>(SourceFacts.KEY_ORDER);
  private Description values = Description.NONE;

  /** With {@code includesDropped}, the claims from before a drop count too. */
  ClaimSelector(TrackFacts facts, long supportTimeoutMillis, boolean includesDropped) {
    this.facts = facts;
    this.supportTimeoutMillis = supportTimeoutMillis;
    this.includesDropped = includesDropped;
    for (Field field : Field.ALL) {
      List<Candidate> candidates = findCandidates(field);
      if (field == Field.COT_TYPE) {
        selectType(candidates);
      } else if (!candidates.isEmpty()) {
        Object shown = candidates.get(0).claim().value();
        values = values.withValue(field, shown);
        addContradictions(candidates, value -> !value.equals(shown));
      }
    }
  }

  Description getValues() {
    return values;
  }

  /** Returns one conflict per contradicting source, the most severe first. */
  List<Conflict> getConflicts() {
    List<Conflict> conflicts = new ArrayList<>();
    contradictionsBySource.forEach(
        (source, stated) ->
            conflicts.add(new Conflict(Scope.getSourceName(source.source()), stated)));
    conflicts.sort(Conflict.SEVERITY_ORDER);
    return List.copyOf(conflicts);
  }

  /** Returns the known claims of the sources that are still active, the most senior first. */
  private List<Candidate> findCandidates(Field field) {
    List<Candidate> candidates = new ArrayList<>();
    long lastActiveMillis = 0;
    for (SourceFacts source : facts.sources()) {
      Claim claim = source.findClaim(field);
      if (claim != null
          && Field.isKnown(claim.value())
          && !(field == Field.EXERCISE && source.scope().isFederated() && hasLocalEvidence(source))
          && (includesDropped
              || claim.statedAtMillis() > facts.getDroppedAtMillis(source.scope()))) {
        candidates.add(new Candidate(source, claim));
        lastActiveMillis = Math.max(lastActiveMillis, source.getSupportMillis());
      }
    }
    if (candidates.size() > 1) {
      long minActiveMillis = lastActiveMillis - supportTimeoutMillis;
      candidates.removeIf(candidate -> candidate.source().getSupportMillis() < minActiveMillis);
      candidates.sort(SENIORITY);
    }
    return candidates;
  }

  /**
   * Returns whether a local sensor still reports the track, or has raised an alert for it. Only
   * local sources then say whether it is an exercise, so that a federate cannot hide an emergency.
   */
  private boolean hasLocalEvidence(SourceFacts federate) {
    long minReportMillis = federate.getSupportMillis() - supportTimeoutMillis;
    return facts.sources().stream()
        .filter(source -> !source.scope().isFederated())
        .filter(source -> !FederatedFacts.isManualEntry(source, facts))
        .filter(source -> source.lastReportAtMillis() > facts.getDroppedAtMillis(source.scope()))
        .anyMatch(source -> source.lastReportAtMillis() >= minReportMillis || hasAlert(source));
  }

  private boolean hasAlert(SourceFacts source) {
    return facts.events().stream()
        .anyMatch(event -> event.isAlert() && event.sources().contains(source.source()));
  }

  /** The shown type fits the shown domain, and has the letter of the shown affiliation. */
  private void selectType(List<Candidate> candidates) {
    String selected = null;
    for (Candidate candidate : candidates) {
      String type = (String) candidate.claim().value();
      if (fitsDomain(type)
          && (selected == null
              || (CotAtoms.includesPlatform(selected, type)
                  && type.length() > selected.length()))) {
        selected = type;
      }
    }
    String shown = selected;
    if (shown != null) {
      Affiliation affiliation =
          Objects.requireNonNullElse(values.affiliation(), Affiliation.UNKNOWN);
      boolean hasLetter = CotAtoms.getAffiliation(shown) == affiliation;
      String type = hasLetter ? shown : CotAtoms.replaceAffiliation(shown, affiliation);
      values = values.withValue(Field.COT_TYPE, type);
    }
    // A source that has since stated the shown domain has withdrawn its type of another domain.
    candidates.removeIf(
        candidate ->
            !fitsDomain((String) candidate.claim().value())
                && contradictionsBySource
                        .getOrDefault(candidate.source(), Description.NONE)
                        .domain()
                    == null);
    addContradictions(
        candidates, type -> shown == null || !CotAtoms.includesPlatform((String) type, shown));
  }

  private boolean fitsDomain(String type) {
    Domain domain = CotAtoms.getDomain(type);
    return domain == Domain.UNKNOWN || values.domain() == null || domain == values.domain();
  }

  private void addContradictions(List<Candidate> candidates, Predicate<Object> isContradiction) {
    for (Candidate candidate : candidates) {
      Claim claim = candidate.claim();
      if (isContradiction.test(claim.value())) {
        contradictionsBySource.merge(
            candidate.source(),
            Description.NONE.withValue(claim.field(), claim.value()),
            Description::inheritFrom);
      }
    }
  }
}
