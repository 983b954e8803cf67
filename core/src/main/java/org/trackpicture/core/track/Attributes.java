package org.trackpicture.core.track;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.wire.Interned;

/**
 * Everything about a version of a track except its observation. Ordinary updates share one
 * instance.
 *
 * @param source the reporting source, or empty if it is not known
 * @param facts those at the last change of the view
 * @param isUnconfirmed whether a forced recovery can have lost a later position
 */
public record Attributes(
    TrackView view,
    Quality quality,
    @Interned String source,
    StoredFacts facts,
    Lineage lineage,
    boolean isUnconfirmed) {
  public static final Attributes NONE = new Attributes(Description.NONE, Decisions.NONE);

  public Attributes {
    quality = quality.getSharedInstance();
    facts = facts.shareValues(view.values());
  }

  /** Creates the attributes of a live track whose sources and times are not known. */
  public Attributes(
      Domain domain,
      Affiliation affiliation,
      String label,
      @Nullable Affiliation operatorAffiliation,
      @Nullable String operatorLabel) {
    this(
        new Description(domain, affiliation, label, null).removeUnknownValues(),
        new Decisions(operatorAffiliation, Origin.NONE, operatorLabel, Origin.NONE, Origin.NONE));
  }

  private Attributes(Description values, Decisions decisions) {
    this(
        new TrackView(true, false, values, List.of(), decisions, List.of()),
        Quality.NONE,
        "",
        StoredFacts.fromUndatedValues(values, decisions),
        Lineage.NONE,
        false);
  }

  /** Returns the sensors' values, with null for an unknown one. */
  public Description values() {
    return view.values();
  }

  /** Returns the reporting source as clients know it. */
  public String getSourceName() {
    return Scope.getSourceName(source);
  }

  public Domain domain() {
    return Objects.requireNonNullElse(values().domain(), Domain.UNKNOWN);
  }

  public Affiliation affiliation() {
    return Objects.requireNonNullElse(values().affiliation(), Affiliation.UNKNOWN);
  }

  public String label() {
    return Objects.requireNonNullElse(values().label(), "");
  }

  /** Returns the track's own CoT type, which is never that of an alert. */
  public String cotType() {
    return Objects.requireNonNullElse(values().cotType(), "");
  }

  public Decisions decisions() {
    return view.decisions();
  }

  public List<Alert> alerts() {
    return view.alerts();
  }

  public boolean isWithdrawn() {
    return view.isWithdrawn();
  }

  public long revivedAtMillis() {
    return lineage.revivedAtMillis();
  }

  public long earlierExpiryMillis() {
    return lineage.earlierExpiryMillis();
  }

  public long expiredAtMillis() {
    return lineage.expiredAtMillis();
  }

  public @Nullable Affiliation operatorAffiliation() {
    return decisions().affiliation();
  }

  public @Nullable String operatorLabel() {
    return decisions().label();
  }

  public Affiliation getShownAffiliation() {
    return Objects.requireNonNullElse(operatorAffiliation(), affiliation());
  }

  public String getShownLabel() {
    return Objects.requireNonNullElse(operatorLabel(), label());
  }

  /** Returns the most severe alert's type, or else the track's with an operator's affiliation. */
  public String getShownCotType() {
    if (isAlert()) {
      return alerts().get(0).cotType();
    }
    return getShownAffiliation() == affiliation()
        ? cotType()
        : CotAtoms.replaceAffiliation(cotType(), getShownAffiliation());
  }

  /** Returns the stated validity of the position or of a later alert, or 0. */
  public int getValiditySeconds() {
    int seconds = quality.validitySeconds();
    for (int index = 0; index < alerts().size(); index++) {
      seconds = Math.max(seconds, alerts().get(index).validitySeconds());
    }
    return seconds;
  }

  public long getStaleAfterMillis() {
    int seconds = getValiditySeconds();
    return seconds > 0 ? seconds * 1000L : domain().getStaleAfterMillis();
  }

  /** Returns who last set or cleared an operator's value, if that is known. */
  public @Nullable Origin getLastAmendment() {
    Origin origin = decisions().getLastAmendment();
    return origin.operator().isEmpty() ? null : origin;
  }

  /** Returns the conflicts, the most severe first, without the values that an operator has set. */
  public List<Conflict> getShownConflicts() {
    if (view.conflicts().isEmpty()) {
      return List.of();
    }
    return view.conflicts().stream()
        .map(
            conflict ->
                new Conflict(conflict.source(), removeAmendedValues(conflict.description())))
        .filter(conflict -> !conflict.description().equals(Description.NONE))
        .sorted(Conflict.SEVERITY_ORDER)
        .toList();
  }

  private Description removeAmendedValues(Description values) {
    return values
        .withValue(Field.AFFILIATION, operatorAffiliation() == null ? values.affiliation() : null)
        .withValue(Field.LABEL, operatorLabel() == null ? values.label() : null);
  }

  /** Returns the source that first claimed the shown value of {@code field}, or an empty text. */
  public String getClaimSource(Field field) {
    Object shown = values().getValue(field);
    String senior = "";
    long firstKnownAtMillis = Claim.NEVER;
    for (SourceFacts candidate : facts.facts().sources()) {
      Claim claim = candidate.findClaim(field);
      if (claim != null
          && claim.firstKnownAtMillis() < firstKnownAtMillis
          && (claim.statedAtMillis() > getDroppedAtMillis() || !view.isLive())
          && (field == Field.COT_TYPE
              ? CotAtoms.includesPlatform(cotType(), (String) claim.value())
              : claim.value().equals(shown))) {
        senior = Scope.getSourceName(candidate.source());
        firstKnownAtMillis = claim.firstKnownAtMillis();
      }
    }
    return senior;
  }

  /** Returns false if this version shows that an operator or another source has a part in it. */
  public boolean belongsOnlyTo(String onlySource) {
    return Scope.getSourceName(source).equals(onlySource)
        && facts.facts().belongsOnlyTo(onlySource);
  }

  public boolean isExercise() {
    return Objects.equals(values().exercise(), true);
  }

  public boolean isAlert() {
    return !alerts().isEmpty();
  }

  /** Returns true for an emergency, a geofence breach and a casualty evacuation request. */
  public static boolean isAlertType(String cotType) {
    return AlertKind.fromCotType(cotType) != null;
  }

  /** Returns the cluster time after which every shown alert has expired, or 0. */
  public long getAlertsValidUntilMillis() {
    long timeMillis = 0;
    for (int index = 0; index < alerts().size(); index++) {
      timeMillis = Math.max(timeMillis, alerts().get(index).validUntilMillis());
    }
    return timeMillis;
  }

  /**
   * Returns the newest alerts and removals, among them the last alert of each kind that has ended.
   */
  public List<Event> getEvents() {
    return facts.explicitFacts().events();
  }

  /** Returns the alert with the latest stated time, even if it has ended. */
  public @Nullable Event getLastAlertEvent() {
    Event last = null;
    for (Event event : getEvents()) {
      last = event.isAlert() ? event : last;
    }
    return last;
  }

  /** Returns the time of the latest drop that this version knows, or 0. */
  public long getDroppedAtMillis() {
    return facts.explicitFacts().getDroppedAtMillis(Scope.OWN);
  }

  public List<MergeState> getMerges() {
    return facts.explicitFacts().merges();
  }

  /** Returns the sorted ids of this track's aliases. */
  public List<String> getMergedIds() {
    return MergedFacts.getMergedIds(facts.explicitFacts());
  }

  /** Returns the id into which this one is merged, or null unless this is an alias's tombstone. */
  public @Nullable String findPrimaryId() {
    return MergedFacts.findPrimaryId(facts.explicitFacts());
  }

  /** Returns the import into which the origin has merged this retracted one, or an empty text. */
  public String getImportedPrimaryId() {
    return ImportedMerges.getPrimaryId(facts.explicitFacts());
  }

  /** Returns when the origin of an import has last returned it to an earlier position, or 0. */
  public long getSteppedBackAtMillis() {
    return ImportedMerges.getSteppedBackAtMillis(facts.explicitFacts());
  }

  public Accuracy getAccuracy() {
    return quality.accuracy();
  }

  public Attributes withAccuracy(Accuracy accuracy) {
    return withQuality(quality.withAccuracy(accuracy));
  }

  /** Returns this instance if nothing changes, so that a track's versions share it. */
  public Attributes withQuality(Quality newQuality) {
    return newQuality.equals(quality)
        ? this
        : new Attributes(view, newQuality, source, facts, lineage, isUnconfirmed);
  }

  public Attributes withFacts(StoredFacts newFacts) {
    return new Attributes(view, quality, source, newFacts, lineage, isUnconfirmed);
  }

  public Attributes withLineage(Lineage newLineage) {
    return new Attributes(view, quality, source, facts, newLineage, isUnconfirmed);
  }

  public Attributes withUnconfirmed() {
    return new Attributes(view, quality, source, facts, lineage, true);
  }

  public Attributes withEarlierExpiry(long expiryMillis) {
    return withExpiries(expiryMillis, expiredAtMillis());
  }

  public Attributes withExpiredAt(long clusterTimeMillis) {
    return withExpiries(earlierExpiryMillis(), clusterTimeMillis);
  }

  private Attributes withExpiries(long earlierMillis, long expiredMillis) {
    return earlierMillis == earlierExpiryMillis() && expiredMillis == expiredAtMillis()
        ? this
        : withLineage(
            new Lineage(
                lineage.enteredAtMillis(), revivedAtMillis(), earlierMillis, expiredMillis));
  }
}
