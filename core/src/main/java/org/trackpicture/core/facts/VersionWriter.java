package org.trackpicture.core.facts;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Gives the contents of a track their version, within the quotas, and appends them to the log. */
final class VersionWriter {
  final PendingBatch batch;
  final TrackQuota quota;
  private final ClusterSettings settings;
  final Admission admission;
  private final int ownerId;
  int epoch;

  /** The cluster time of the present request, or of the check for expired tracks. */
  long nowMillis;

  VersionWriter(
      ClusterSettings settings,
      PendingBatch batch,
      TrackQuota quota,
      Admission admission,
      int ownerId) {
    this.settings = settings;
    this.batch = batch;
    this.quota = quota;
    this.admission = admission;
    this.ownerId = ownerId;
  }

  /** Makes a version unless {@code contents} equal {@code held}, and stores {@code facts}. */
  Result writeFacts(
      @Nullable TrackState held, TrackState contents, TrackFacts facts, long clusterTimeMillis) {
    RefusalDetail.Template limit =
        held == null
            ? quota.findExceededLimit(contents, clusterTimeMillis)
            : quota.findExceededGrowthLimit(held, contents, facts);
    // An operator's amendment passes even then.
    if (limit != null
        && (held == null
            || held.dropped()
            || contents.attributes().decisions().equals(held.attributes().decisions()))) {
      if (held != null) {
        admission.positionRules.onRefused(held);
      }
      return limit.createRefusal(RefusalReason.OVERLOADED);
    }
    batch.setFacts(contents, facts);
    if (held == null) {
      quota.onCreated(contents, clusterTimeMillis);
    } else if (contents.equals(held)) {
      batch.addBarrier();
      return held.toSuperseded();
    }
    return appendVersion(held, contents);
  }

  /** Returns the {@code facts} of {@code held} with the latest position of each merged id. */
  TrackFacts storePositions(TrackState held, TrackFacts facts) {
    return facts.merges().isEmpty()
        ? facts
        : admission.idPositions.storePositions(held.id(), facts);
  }

  /** Returns the facts to store, after a request has changed {@code before} into {@code next}. */
  TrackFacts completeFacts(@Nullable TrackState held, TrackFacts before, TrackFacts next) {
    TrackFacts facts = next;
    if (held != null && MergeTree.hasAliases(facts.merges())) {
      facts = IdPositions.keepReplacedPosition(before, facts);
      MergeState contradicted = MergeChecks.findContradictedMerge(facts, settings);
      while (contradicted != null) {
        facts = MergeEndings.separateObjects(storePositions(held, facts), contradicted);
        contradicted = MergeChecks.findContradictedMerge(facts, settings);
      }
    }
    if (admission.isLegacy()) {
      facts = LegacyRules.convertFacts(held == null ? facts : LegacyRules.keepTime(facts, held));
    } else {
      facts = MergeEndings.dateEndings(before, facts, nowMillis);
      facts = FederatedFacts.addOrderMark(FormerMerges.addRecords(before, facts, settings));
    }
    return FactLimits.limitFacts(facts, settings);
  }

  /** Appends a version in which the owner has ended merges or alerts. An expired track stays so. */
  void showEnding(TrackState held, TrackFacts before, TrackFacts ended) {
    showEnding(held, before, ended, held.isExpired());
  }

  void showEnding(TrackState held, TrackFacts before, TrackFacts ended, boolean isExpired) {
    TrackFacts facts = completeFacts(held, before, ended);
    TrackState contents = TrackVersions.createContents(held.id(), held, facts, settings);
    batch.setFacts(contents, facts);
    appendVersion(held, contents.withDropped(contents.dropped() || isExpired));
  }

  /** The track shows what its tombstone has joined meanwhile. */
  void reverseExpiry(TrackState held, long clusterTimeMillis) {
    showFacts(held, settings.resolveExpiry(held, clusterTimeMillis), batch.getFacts(held));
  }

  /** Appends {@code base} with the position and the view of {@code facts}, whatever the quotas. */
  void showFacts(TrackState held, TrackState base, TrackFacts facts) {
    TrackState contents = TrackVersions.createContents(held.id(), base, facts, settings);
    batch.setFacts(contents, facts);
    appendVersion(held, contents);
  }

  Result appendVersion(@Nullable TrackState held, TrackState contents) {
    return appendVersion(held, contents, held == null ? 0 : held.version());
  }

  @SuppressWarnings("ReferenceEquality")
  Result appendVersion(@Nullable TrackState held, TrackState contents, long replacedVersion) {
    // A replica may have collected the tombstone already, and then ignores versions up to the
    // floor.
    long previousVersion =
        held == null || held.dropped()
            ? Math.max(replacedVersion, batch.log.getVersionFloor())
            : replacedVersion;
    TrackState state =
        new TrackState(
            contents.id(),
            previousVersion + 1,
            epoch,
            ownerId,
            contents.observation(),
            held == null ? contents.attributes() : recordPredecessor(held, contents),
            contents.dropped());
    if (state.dropped()) {
      admission.positionRules.onDropped(state.id());
    }
    if (held != null) {
      if (held.attributes().getMerges() != state.attributes().getMerges()) {
        admission.idPositions.retainIds(state);
      }
      quota.onUpdated(held, state);
    }
    admission.echoes.onVersion(held, state);
    batch.addState(held, state);
    return state.toSaved();
  }

  @SuppressWarnings("ReferenceEquality")
  private Attributes recordPredecessor(TrackState held, TrackState next) {
    Attributes attributes = next.attributes();
    // Any other change of a tombstone, such as an operator's drop, makes its expiry final.
    if (attributes.expiredAtMillis() == held.attributes().expiredAtMillis()) {
      attributes = attributes.withExpiredAt(0);
    }
    if (attributes == held.attributes() && attributes.earlierExpiryMillis() == 0) {
      return attributes;
    }
    long earlierMillis =
        Math.max(settings.getLastExpiryMillis(held), attributes.earlierExpiryMillis());
    return attributes.withEarlierExpiry(
        earlierMillis > settings.getExpiresAtMillis(next) ? earlierMillis : 0);
  }
}
