package org.trackpicture.core.track;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.OneOf;

/** A validated change that a client submits. A {@code source} names a sensor. */
@OneOf({
  Request.Naming.class,
  Request.Withdrawal.class,
  Request.ManualEntry.class,
  Request.Amendment.class,
  Request.Drop.class,
  Request.Merge.class,
  Request.MergeStep.class,
  Request.Restoration.class,
  Request.Facts.class
})
public sealed interface Request {
  /** The {@code operationId} of a request that needs no stored key. */
  long NO_OPERATION_ID = 0;

  String trackId();

  /** Returns whether this is an operator's or a source's drop. */
  default boolean isDrop() {
    return this instanceof Drop || (this instanceof Withdrawal withdrawal && withdrawal.drops());
  }

  /** Returns a hash that is equal at every post. The text of a request has all of its values. */
  default long computeHash() {
    return Hashes.hashText(toString());
  }

  /**
   * A sensor's observation.
   *
   * @param offsetMillis its time within the time unit, which orders the descriptions of one unit
   */
  record Report(
      String trackId,
      Observation observation,
      String source,
      Description description,
      Quality quality,
      int offsetMillis,
      Receipt receipt)
      implements Request {

    public Report(
        String trackId,
        Observation observation,
        String source,
        Description description,
        Quality quality) {
      this(trackId, observation, source, description, quality, 0);
    }

    public Report(
        String trackId,
        Observation observation,
        String source,
        Description description,
        Quality quality,
        int offsetMillis) {
      this(trackId, observation, source, description, quality, offsetMillis, Receipt.NONE);
    }

    /** Creates a report of an unnamed sensor that states no quality. */
    public Report(
        String trackId,
        Observation observation,
        @Nullable Domain domain,
        @Nullable Affiliation affiliation,
        @Nullable String label) {
      this(
          trackId,
          observation,
          "",
          new Description(domain, affiliation, label, null),
          Quality.NONE);
    }

    public @Nullable Domain domain() {
      return description.domain();
    }

    public @Nullable Affiliation affiliation() {
      return description.affiliation();
    }

    public @Nullable String label() {
      return description.label();
    }

    public long getTimeMillis(Precision precision) {
      return precision.toMillis(observation.time()) + offsetMillis;
    }

    public Report withTime(long timeMillis, Precision precision) {
      long time = precision.toTime(timeMillis);
      int newOffsetMillis = (int) (timeMillis - precision.toMillis(time));
      Observation dated = observation.withTime(time);
      return new Report(trackId, dated, source, description, quality, newOffsetMillis, receipt);
    }

    public Report withReceipt(Receipt newReceipt) {
      return new Report(
          trackId, observation, source, description, quality, offsetMillis, newReceipt);
    }

    public Report withQuality(Quality newQuality) {
      return new Report(
          trackId, observation, source, description, newQuality, offsetMillis, receipt);
    }

    public Report moveTo(String newTrackId, String newSource) {
      return new Report(
          newTrackId, observation, newSource, description, quality, offsetMillis, receipt);
    }

    public boolean hasFix() {
      return observation.hasFix(quality);
    }

    public boolean isAlert() {
      String type = description.cotType();
      return type != null && Attributes.isAlertType(type);
    }
  }

  /**
   * A request that a post dates in cluster time. It is harmless to repeat with the same time. Only
   * one with an idempotency key and no stated time needs an {@code operationId}, which the shard
   * stores.
   */
  sealed interface Dated extends Request {
    long operationId();

    Origin origin();

    /** Returns how much later than the time of its origin the request can have been made. */
    long uncertaintyMillis();

    Dated withOrigin(Origin newOrigin, long newUncertaintyMillis);

    /** Returns this request with the exact time {@code timeMillis}. */
    default Dated withTime(long timeMillis) {
      return withOrigin(new Origin(origin().operator(), timeMillis), 0);
    }

    /** Returns this request as one that was made for {@code aliasId}, or else for its track. */
    default Dated withAliasId(String aliasId) {
      String operator = Scope.qualifySource(origin().operator(), aliasId);
      return withOrigin(new Origin(operator, origin().decidedAtMillis()), uncertaintyMillis());
    }
  }

  /**
   * A sensor's name for an existing track. It does not change the observation.
   *
   * @param origin the source and the time
   */
  record Naming(
      String trackId, long operationId, Origin origin, long uncertaintyMillis, String label)
      implements Dated {

    /** Creates a feed's name, which was received at {@code timeMillis}. */
    public Naming(String trackId, String source, String label, long timeMillis) {
      this(trackId, NO_OPERATION_ID, new Origin(source, timeMillis), 0, label);
    }

    public String source() {
      return origin.operator();
    }

    @Override
    public Naming withOrigin(Origin newOrigin, long newUncertaintyMillis) {
      return new Naming(trackId, operationId, newOrigin, newUncertaintyMillis, label);
    }
  }

  /**
   * A deletion at {@code timeMillis} by the clock of {@code source}, which is empty for cluster
   * time. Its time makes it idempotent.
   *
   * @param alertKind the only kind of alert that it ends, or null for the alerts that its source
   *     has raised
   * @param exclusiveSource unless it is empty, the request applies only to a live track that
   *     belongs only to this source
   * @param shownAlerts null unless it is an operator's and names no kind. It then ends these too.
   */
  record Withdrawal(
      String trackId,
      String source,
      long timeMillis,
      Effect effect,
      @Nullable AlertKind alertKind,
      Receipt receipt,
      String exclusiveSource,
      @Nullable List<ShownAlert> shownAlerts)
      implements Request {
    /** Ordinals are part of the wire format. */
    public enum Effect {
      /** Ends an alert, or else marks the position as stale. */
      STALE_MARK,
      /** Only ends an alert. */
      CANCELLATION,
      DROP
    }

    public Withdrawal(
        String trackId,
        String source,
        long timeMillis,
        Effect effect,
        @Nullable AlertKind alertKind,
        Receipt receipt,
        String exclusiveSource) {
      this(trackId, source, timeMillis, effect, alertKind, receipt, exclusiveSource, null);
    }

    public Withdrawal(String trackId, String source, long timeMillis, boolean drops) {
      this(
          trackId,
          source,
          timeMillis,
          drops ? Effect.DROP : Effect.STALE_MARK,
          null,
          Receipt.NONE,
          "");
    }

    public Withdrawal(String trackId, long timeMillis, boolean drops) {
      this(trackId, "", timeMillis, drops);
    }

    public static Withdrawal createCancellation(
        String trackId, String source, long timeMillis, @Nullable AlertKind kind) {
      return new Withdrawal(
          trackId, source, timeMillis, Effect.CANCELLATION, kind, Receipt.NONE, "");
    }

    /** Returns an administrator's drop of a track that belongs only to {@code source}. */
    public static Withdrawal createSourceDrop(String trackId, String source, long timeMillis) {
      return new Withdrawal(trackId, "", timeMillis, Effect.DROP, null, Receipt.NONE, source);
    }

    public boolean drops() {
      return effect == Effect.DROP;
    }

    public Withdrawal withReceipt(Receipt newReceipt) {
      return new Withdrawal(
          trackId, source, timeMillis, effect, alertKind, newReceipt, exclusiveSource, shownAlerts);
    }

    /**
     * Returns this withdrawal as an operator's, to which its post adds the alerts that it shows.
     */
    public Withdrawal toOperatorRequest() {
      return alertKind == null ? withShownAlerts(List.of()) : this;
    }

    public Withdrawal withShownAlerts(@Nullable List<ShownAlert> alerts) {
      return new Withdrawal(
          trackId,
          source,
          timeMillis,
          effect,
          alertKind,
          receipt,
          exclusiveSource,
          alerts == null ? null : ShownAlert.sortAlerts(alerts));
    }

    /** Returns when it was made, in cluster time. A feed's sender can have any clock. */
    public long getDecidedAtMillis() {
      return receipt.isFromFeed() && receipt.timeMillis() != 0 ? receipt.timeMillis() : timeMillis;
    }
  }

  /** An operator's request. */
  sealed interface Decision extends Dated {}

  /** A position that an operator enters by hand. */
  record ManualEntry(long operationId, Origin origin, long uncertaintyMillis, Report report)
      implements Decision {
    @Override
    public String trackId() {
      return report.trackId();
    }

    /** The report follows the alias of the origin. */
    @Override
    public ManualEntry withOrigin(Origin newOrigin, long newUncertaintyMillis) {
      String source = Scope.qualifySource(report.source(), Scope.getAliasId(newOrigin.operator()));
      return new ManualEntry(
          operationId, newOrigin, newUncertaintyMillis, report.moveTo(trackId(), source));
    }
  }

  /**
   * If {@code setsAffiliation}, a null {@code affiliation} clears the operator's value; {@code
   * label} likewise.
   */
  record Amendment(
      String trackId,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      boolean setsAffiliation,
      @Nullable Affiliation affiliation,
      boolean setsLabel,
      @Nullable String label)
      implements Decision {
    /** Creates an amendment whose time is exact. */
    public Amendment(
        String trackId,
        long operationId,
        Origin origin,
        boolean setsAffiliation,
        @Nullable Affiliation affiliation,
        boolean setsLabel,
        @Nullable String label) {
      this(trackId, operationId, origin, 0, setsAffiliation, affiliation, setsLabel, label);
    }

    @Override
    public Amendment withOrigin(Origin newOrigin, long newUncertaintyMillis) {
      return new Amendment(
          trackId,
          operationId,
          newOrigin,
          newUncertaintyMillis,
          setsAffiliation,
          affiliation,
          setsLabel,
          label);
    }
  }

  /**
   * An operator's drop. It ends only the {@code shownAlerts} of the operator's post.
   *
   * @param shownKinds their form under cluster version 7, which ends each earlier alert of a kind
   */
  record Drop(
      String trackId,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      Set<AlertKind> shownKinds,
      List<ShownAlert> shownAlerts)
      implements Decision {
    /** Both are sorted, so that the text of the request is equal at every post. */
    public Drop {
      shownKinds = Collections.unmodifiableSet(new TreeSet<>(shownKinds));
      shownAlerts = ShownAlert.sortAlerts(shownAlerts);
    }

    public Drop(
        String trackId,
        long operationId,
        Origin origin,
        long uncertaintyMillis,
        Set<AlertKind> shownKinds) {
      this(trackId, operationId, origin, uncertaintyMillis, shownKinds, List.of());
    }

    public Drop(String trackId, long operationId, Origin origin, long uncertaintyMillis) {
      this(trackId, operationId, origin, uncertaintyMillis, Set.of());
    }

    /** Creates a drop whose time is exact. */
    public Drop(String trackId, long operationId, Origin origin) {
      this(trackId, operationId, origin, 0);
    }

    public Drop addShownAlerts(List<Alert> alerts) {
      return withShownAlerts(
          Stream.concat(shownAlerts.stream(), alerts.stream().map(ShownAlert::fromAlert)).toList());
    }

    public Drop withShownAlerts(List<ShownAlert> alerts) {
      return new Drop(trackId, operationId, origin, uncertaintyMillis, shownKinds, alerts);
    }

    @Override
    public Drop withOrigin(Origin newOrigin, long newUncertaintyMillis) {
      return new Drop(
          trackId, operationId, newOrigin, newUncertaintyMillis, shownKinds, shownAlerts);
    }
  }

  /**
   * Merges two tracks, of which {@code trackId} becomes the one with the greater id. With an empty
   * {@code otherId} it separates that alias again.
   *
   * @param origin without an operator for an automatic merge
   * @param aliasFacts in a separation, what the operator's post showed for the alias
   */
  record Merge(
      String trackId,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      String otherId,
      TrackFacts aliasFacts)
      implements Decision {
    public Merge {
      if (trackId.compareTo(otherId) < 0) {
        String aliasId = otherId;
        otherId = trackId;
        trackId = aliasId;
      }
    }

    public Merge(
        String trackId, long operationId, Origin origin, long uncertaintyMillis, String otherId) {
      this(trackId, operationId, origin, uncertaintyMillis, otherId, TrackFacts.NONE);
    }

    public static Merge createAutomatic(String trackId, String otherId, long clusterTimeMillis) {
      return new Merge(trackId, NO_OPERATION_ID, new Origin("", clusterTimeMillis), 0, otherId);
    }

    public boolean isAutomatic() {
      return origin.operator().isEmpty();
    }

    public boolean separates() {
      return otherId.isEmpty();
    }

    @Override
    public Merge withOrigin(Origin newOrigin, long newUncertaintyMillis) {
      return new Merge(trackId, operationId, newOrigin, newUncertaintyMillis, otherId, aliasFacts);
    }
  }

  /** Advances a track's copy of {@code merge}, with the {@code facts} that move in that phase. */
  record MergeStep(String trackId, MergeState merge, TrackFacts facts) implements Request {
    public TrackFacts getAllFacts() {
      return facts.joinMerge(merge);
    }
  }

  /**
   * A post's state of an earlier generation, which holds something that the present one lacks.
   *
   * @param isSpurious whether a digest has instead shown the state to be false, so that the owner
   *     must replace it at a higher version
   * @param facts all facts of the state, or null if the post has only those that it carries
   */
  record Restoration(TrackState state, boolean isSpurious, @Nullable TrackFacts facts)
      implements Request {
    public Restoration(TrackState state, boolean isSpurious) {
      this(state, isSpurious, null);
    }

    public Restoration(TrackState state) {
      this(state, false);
    }

    @Override
    public String trackId() {
      return state.id();
    }
  }

  /**
   * Facts that were collected elsewhere. The owner admits their position as it does a report's.
   *
   * @param canBeEcho whether each is from a CoT report that could be an echo
   */
  record Facts(String trackId, TrackFacts facts, boolean canBeEcho) implements Request {
    public Facts(String trackId, TrackFacts facts) {
      this(trackId, facts, false);
    }
  }
}
