package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;

/** The latest value that operators have set or cleared for each field that they can amend. */
public record Amendments(Scope scope, Decisions decisions) {
  static final Comparator<Amendments> KEY_ORDER = Comparator.comparing(Amendments::scope);

  /** Returns the facts that imply the amendments of {@code decisions}. */
  public static List<Amendments> fromDecisions(Decisions decisions) {
    return fromDecisions(Scope.OWN, decisions);
  }

  static List<Amendments> fromDecisions(Scope scope, Decisions decisions) {
    Decisions amended = decisions.withDropOrigin(Origin.NONE);
    return amended.equals(Decisions.NONE) ? List.of() : List.of(new Amendments(scope, amended));
  }

  Amendments joinAmendments(Amendments other) {
    return new Amendments(scope, decisions.mergeAmendments(other.decisions));
  }
}
