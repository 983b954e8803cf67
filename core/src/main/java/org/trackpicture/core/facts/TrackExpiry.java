package org.trackpicture.core.facts;

import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/** Ends the tracks and alerts of one shard whose time is over, and collects old tombstones. */
final class TrackExpiry {
  /** Encoding and storing this many tombstones takes about 5 ms. */
  private static final int MAX_TRACKS_PER_CALL = 2_000;

  private final ClusterSettings settings;
  private final PendingBatch batch;
  private final VersionWriter versions;
  private long firstCheckMillis = Long.MAX_VALUE;

  TrackExpiry(ClusterSettings settings, VersionWriter versions) {
    this.settings = settings;
    batch = versions.batch;
    this.versions = versions;
  }

  /** Returns false if it may have left some tracks for the next call. */
  boolean expireTracks(long clusterTimeMillis, ExpiryTime expiryTime) {
    firstCheckMillis = Math.min(firstCheckMillis, clusterTimeMillis);
    List<TrackState> dueTracks =
        batch.log.getTracks().stream()
            .filter(state -> isDue(state, clusterTimeMillis, expiryTime))
            .limit(MAX_TRACKS_PER_CALL)
            .toList();
    for (TrackState track : dueTracks) {
      if (settings.isPrematureExpiry(track, clusterTimeMillis)) {
        versions.reverseExpiry(track, clusterTimeMillis);
      } else if (isExpiredInFuture(track, clusterTimeMillis)) {
        versions.appendVersion(
            track, track.withAttributes(track.attributes().withExpiredAt(clusterTimeMillis)));
      } else if (track.dropped()) {
        collectTombstone(track, clusterTimeMillis);
      } else if (settings.isExpired(track, expiryTime.getMillis(track))) {
        long expiredAtMillis = canPrecedeColdStart(track) ? clusterTimeMillis : 0;
        versions.appendVersion(track, track.toExpired(expiredAtMillis));
      } else {
        long timeMillis = expiryTime.getMillis(track);
        TrackFacts facts = batch.getFacts(track).expireAlerts(timeMillis);
        facts = facts.joinFacts(expireMerges(track, timeMillis));
        versions.showFacts(track, track, FactLimits.limitFacts(facts, settings));
      }
    }
    return dueTracks.size() < MAX_TRACKS_PER_CALL;
  }

  private TrackFacts expireMerges(TrackState track, long timeMillis) {
    return track.attributes().getMerges().isEmpty()
        ? TrackFacts.NONE
        : MergeRules.expireMerges(
            batch.getFacts(track), timeMillis - settings.getLifetimeMillis(track.attributes()));
  }

  private boolean isDue(TrackState state, long clusterTimeMillis, ExpiryTime expiryTime) {
    long expiryMillis = expiryTime.getMillis(state);
    if (state.dropped()) {
      // A cancellation that made no version must still meet its alert.
      return (settings.isPastRetention(state, expiryMillis)
              && (state.isDroppedWithSource()
                  || batch.getFacts(state).getLastRemovalMillis()
                      < expiryMillis - settings.expiryMillis()))
          || (isExpiredInFuture(state, clusterTimeMillis)
              && !expiryTime.equals(ExpiryTime.UNVERIFIED));
    }
    return settings.isExpired(state, expiryMillis)
        || !expireMerges(state, expiryMillis).merges().isEmpty()
        || (state.attributes().isAlert()
            && state.attributes().alerts().stream()
                .anyMatch(alert -> alert.validUntilMillis() < expiryMillis));
  }

  /** The time is limited, so that a wrong one from an earlier clock blocks no current report. */
  private void collectTombstone(TrackState tombstone, long clusterTimeMillis) {
    TrackFacts facts = batch.getFacts(tombstone);
    long endedAtMillis =
        Math.max(
            settings.precision().toMillis(tombstone.observation().time()),
            facts.getLastReportMillis());
    endedAtMillis =
        Math.min(
            Math.max(endedAtMillis, facts.getLastRemovalMillis()),
            clusterTimeMillis - settings.expiryMillis());
    batch.collectTombstone(tombstone);
    // A federate can share such a track again with an unchanged position.
    if (FederatedFacts.findUnsharingFederate(facts) == null) {
      batch.addRecord(new CollectedId(Hashes.hashText(tombstone.id()), endedAtMillis));
    }
    versions.quota.onCollected(tombstone);
  }

  private boolean canPrecedeColdStart(TrackState state) {
    return Generations.getGeneration(state.version()) > 0
        && settings.precision().toMillis(state.observation().time()) < firstCheckMillis;
  }

  /** Returns whether cluster time was set back to between the observation and its expiry. */
  private boolean isExpiredInFuture(TrackState state, long clusterTimeMillis) {
    return state.attributes().expiredAtMillis()
            > clusterTimeMillis + ClusterSettings.MAX_FUTURE_MILLIS
        && !settings.isObservedAfter(state.observation(), clusterTimeMillis);
  }
}
