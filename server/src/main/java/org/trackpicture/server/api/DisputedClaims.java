package org.trackpicture.server.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;

/**
 * The sides of a dispute that a track's conflicts omit: the source of the value that applies, and
 * the contradicting values that an amendment outranks.
 */
final class DisputedClaims {
  private final Map<String, Description> valuesBySource = new LinkedHashMap<>();

  private DisputedClaims() {}

  /** Returns one element per source. */
  static List<Conflict> listClaims(Attributes attributes) {
    if (attributes.view().conflicts().isEmpty() && attributes.operatorAffiliation() == null) {
      return List.of();
    }
    DisputedClaims claims = new DisputedClaims();
    for (Field field : Field.ALL) {
      claims.addSensorClaims(attributes, field);
    }
    claims.addFederatedAmendments(attributes);
    return claims.valuesBySource.entrySet().stream()
        .map(entry -> new Conflict(entry.getKey(), entry.getValue()))
        .toList();
  }

  private void addSensorClaims(Attributes attributes, Field field) {
    List<Conflict> conflicts =
        attributes.view().conflicts().stream()
            .filter(conflict -> conflict.description().getValue(field) != null)
            .toList();
    if (conflicts.isEmpty()) {
      return;
    }
    addValue(attributes.getClaimSource(field), field, attributes.values());
    if ((field == Field.AFFILIATION && attributes.operatorAffiliation() != null)
        || (field == Field.LABEL && attributes.operatorLabel() != null)) {
      conflicts.forEach(conflict -> addValue(conflict.source(), field, conflict.description()));
    }
  }

  private void addFederatedAmendments(Attributes attributes) {
    TrackFacts facts = attributes.facts().explicitFacts();
    for (Amendments amendments : facts.amendments()) {
      Scope scope = amendments.scope();
      Affiliation affiliation = amendments.decisions().affiliation();
      if (scope.isFederated()
          && affiliation != null
          && affiliation != attributes.getShownAffiliation()
          && !FederatedFacts.isRetracted(facts, scope)) {
        addValue(
            Scope.FEDERATE_PREFIX + scope.cluster(),
            Field.AFFILIATION,
            Description.NONE.withValue(Field.AFFILIATION, affiliation));
      }
    }
  }

  private void addValue(String source, Field field, Description values) {
    if (!source.isEmpty()) {
      valuesBySource.put(
          source,
          valuesBySource
              .getOrDefault(source, Description.NONE)
              .withValue(field, values.getValue(field)));
    }
  }
}
