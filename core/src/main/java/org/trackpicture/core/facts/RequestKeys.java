package org.trackpicture.core.facts;

import java.util.function.Function;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.track.RefusalDetail.Template;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/**
 * Recognizes the repetitions that the join cannot. One with an uncertain time gets a later one, so
 * only its key shows that it is one. A superseded drop leaves no fact.
 */
record RequestKeys(PendingBatch batch, Admission admission) {
  /** A shard that remembers this many keys refuses further ones, and forgets none early. */
  private static final int MAX_KEY_COUNT = 32_768;

  /** Sensors' names are refused sooner, so that they cannot block operators. */
  private static final int MAX_KEY_COUNT_FOR_NAMES = 8_192;

  /** The version in the key of a request that went to a primary, which holds only its time. */
  private static final long REDIRECTED = 0;

  /** Returns the result of the first attempt of {@code request}, or that of {@code sequence}. */
  Result sequenceOnce(Request.Dated request, long nowMillis, Function<Request, Result> sequence) {
    boolean hasKey = request.operationId() != Request.NO_OPERATION_ID;
    if (!hasKey && !(request instanceof Request.Drop)) {
      return sequence.apply(request);
    }
    MemberState memberState = batch.memberState;
    int keyCount = memberState.evictKeys(nowMillis);
    // The primary can be in this shard too, and stores its result under the operation id.
    long redirectionId = Hashes.hashText(request.operationId() + " " + request.trackId());
    long keyId =
        !hasKey
            ? Hashes.hashText(request.trackId() + request.origin())
            : memberState.getKey(redirectionId) != null ? redirectionId : request.operationId();
    StoredKey earlier = memberState.getKey(keyId);
    long timeMillis = request.origin().decidedAtMillis();
    if (earlier != null && earlier.version() != REDIRECTED) {
      return earlier.toResult();
    }
    if (earlier != null && earlier.decidedAtMillis() != timeMillis) {
      return sequence
          .apply(request.withTime(earlier.decidedAtMillis()))
          .withFirstDecidedAt(earlier.decidedAtMillis());
    }
    boolean needsKey = hasKey && request.uncertaintyMillis() != 0;
    boolean isFull =
        keyCount >= (request instanceof Request.Decision ? MAX_KEY_COUNT : MAX_KEY_COUNT_FOR_NAMES);
    long lostUntilMillis = memberState.getFloors().keyMillis();
    if (needsKey && nowMillis - lostUntilMillis < MemberState.KEY_RETENTION_MILLIS) {
      return Template.LOST_KEYS.createRefusal(RefusalReason.AMBIGUOUS_ORDER, lostUntilMillis);
    }
    if (needsKey && isFull) {
      return Template.OPERATION_LIMIT.createRefusal(
          RefusalReason.OVERLOADED, keyCount, MemberState.KEY_RETENTION_MILLIS);
    }
    Result result = sequence.apply(request);
    TrackState state = batch.log.getTrack(request.trackId());
    if (result instanceof Result.Refused refused) {
      String targetId = refused.findRedirection();
      if (needsKey && targetId != null && !targetId.isEmpty() && !admission.isLegacy()) {
        storeKey(new StoredKey(redirectionId, timeMillis, REDIRECTED, 0, 0, false, false));
      }
    } else if (state != null
        && (needsKey
            || (!isFull
                && request instanceof Request.Drop
                && result instanceof Result.Superseded))) {
      storeKey(
          new StoredKey(
              keyId,
              timeMillis,
              state.version(),
              state.epoch(),
              state.ownerId(),
              result instanceof Result.Superseded,
              result instanceof Result.Saved saved && saved.omitsPosition()));
    }
    return result;
  }

  /** A source's {@code drop} that an amendment has outranked stays superseded too. */
  Result sequenceOutrankedDrop(
      Request.Withdrawal drop, long nowMillis, Function<Request, Result> sequence) {
    long keyId =
        Hashes.hashText(drop.trackId() + drop.source() + RequestFacts.dateWithdrawal(drop));
    int keyCount = batch.memberState.evictKeys(nowMillis);
    StoredKey earlier = batch.memberState.getKey(keyId);
    if (earlier != null) {
      return earlier.toResult().withFirstDecidedAt(0);
    }
    Result result = sequence.apply(drop);
    if (result instanceof Result.Superseded first && keyCount < MAX_KEY_COUNT_FOR_NAMES) {
      storeKey(
          new StoredKey(
              keyId, nowMillis, first.version(), first.epoch(), first.ownerId(), true, false));
    }
    return result;
  }

  private void storeKey(StoredKey key) {
    batch.addRecord(key);
    batch.addBarrier();
  }
}
