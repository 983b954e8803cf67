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
      } else if (track.dropped() && !endsMerge(track, expiryTime.getMillis(track))) {
        collectTombstone(track, clusterTimeMillis);
      } else if (track.isExpired() && hasAliases(track)) {
        releaseAliases(track);
      } else if (!track.dropped() && settings.isExpired(track, expiryTime.getMillis(track))) {
        expireTrack(track, clusterTimeMillis);
      } else {
        long timeMillis = expiryTime.getMillis(track);
        TrackFacts facts = versions.storePositions(track, batch.getFacts(track));
        versions.showEnding(
            track,
            facts,
            MergeEndings.expireMerges(track, facts.expireAlerts(timeMillis), timeMillis, settings));
      }
    }
    return dueTracks.size() < MAX_TRACKS_PER_CALL;
  }

  /** A reversible expiry keeps the merges, until a request arrives. */
  private void expireTrack(TrackState track, long clusterTimeMillis) {
    if (canPrecedeColdStart(track)) {
      versions.appendVersion(track, track.toExpired(clusterTimeMillis));
    } else if (hasAliases(track)) {
      releaseAliases(track);
    } else {
      versions.appendVersion(track, track.toExpired(0));
    }
  }

  /**
   * The aliases of an expired track fetch their facts. One with a longer validity is shown again.
   */
  void releaseAliases(TrackState track) {
    TrackFacts facts = versions.storePositions(track, batch.getFacts(track));
    versions.showEnding(track, facts, MergeEndings.releaseId(facts, ""), true);
  }

  /**
   * An alias, and a track that is being separated, do not have the present facts of their aliases.
   */
  static boolean hasAliases(TrackState track) {
    return MergeTree.hasAliases(track.attributes().getMerges()) && holdsAliasFacts(track);
  }

  private static boolean holdsAliasFacts(TrackState track) {
    return track.attributes().findPrimaryId() == null
        && !MergedFacts.isSeparating(track.attributes().facts().explicitFacts())
        && track.attributes().getMerges().stream()
            .anyMatch(merge -> !merge.aliasId().isEmpty() && merge.holdsFacts());
  }

  private boolean endsMerge(TrackState track, long timeMillis) {
    if (track.attributes().getMerges().isEmpty()
        || track.attributes().expiredAtMillis() != 0
        || !holdsAliasFacts(track)) {
      return false;
    }
    if (track.isExpired() && hasAliases(track)) {
      return true;
    }
    TrackFacts logged = batch.getFacts(track);
    if (!MergeEndings.hasIdleAlias(logged, timeMillis - settings.expiryMillis())) {
      return false;
    }
    TrackFacts facts = versions.admission.idPositions.peekPositions(track.id(), logged);
    return !MergeEndings.expireMerges(track, facts, timeMillis, settings).equals(facts);
  }

  private boolean isDue(TrackState state, long clusterTimeMillis, ExpiryTime expiryTime) {
    long expiryMillis = expiryTime.getMillis(state);
    if (endsMerge(state, expiryMillis)) {
      return true;
    }
    if (state.dropped()) {
      // A cancellation that made no version must still meet its alert.
      return (settings.isPastRetention(state, expiryMillis)
              && (state.attributes().expiredAtMillis() != 0 || !hasAliases(state))
              && (state.isDroppedWithSource()
                  || batch.getFacts(state).getLastRemovalMillis()
                      < expiryMillis - settings.expiryMillis()))
          || (isExpiredInFuture(state, clusterTimeMillis)
              && !expiryTime.equals(ExpiryTime.UNVERIFIED));
    }
    return settings.isExpired(state, expiryMillis)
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
    versions.admission.idPositions.removeTrack(tombstone.id());
    batch.addRecord(new CollectedId(Hashes.hashText(tombstone.id()), endedAtMillis));
    CollectedEndings.createEntries(tombstone.id(), facts).forEach(batch::addRecord);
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
