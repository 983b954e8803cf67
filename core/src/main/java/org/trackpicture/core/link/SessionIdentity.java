package org.trackpicture.core.link;

import java.util.random.RandomGenerator;

/**
 * Decides which session a datagram belongs to. A session is a pair of random ids, one per side.
 *
 * <ul>
 *   <li>A side without a session adopts the first id that it hears, so the first datagram can carry
 *       messages.
 *   <li>A side with a session answers any other id with an offer of a fresh candidate id. It
 *       replaces its session only when the candidate comes back, which no old datagram can cause.
 *   <li>A side that has discarded a session does not adopt the same id again, because the peer
 *       would repeat messages that were delivered.
 * </ul>
 */
final class SessionIdentity {
  /** What to do with a datagram. */
  enum Verdict {
    /** It belongs to the current session. */
    CURRENT,
    /** It is the first from the peer, whose id was adopted. */
    ADOPTED,
    /** It starts a session that replaced the current one. */
    REPLACED,
    /** Discard it and send {@link #createOffer}. */
    OFFER,
    /** Discard it and send both ids, so that the peer can compare them with its own. */
    IDENTIFY,
    /** Discard it and the session: the peer has adopted this side's id into a discarded session. */
    RESTART,
    /** Discard it. */
    IGNORE
  }

  private final RandomGenerator random;
  private long localId;
  private long remoteId = SessionIds.UNKNOWN;
  private long discardedRemoteId = SessionIds.UNKNOWN;
  private long candidateId;
  private int historyTag;
  private boolean isConfirmed;
  private long currentDatagramCount;

  SessionIdentity(RandomGenerator random) {
    this.random = random;
    localId = generateId();
    candidateId = generateId();
  }

  /** Forgets the session, as a restart would. */
  void restartSession() {
    localId = generateId();
    candidateId = generateId();
    discardedRemoteId = remoteId == SessionIds.UNKNOWN ? discardedRemoteId : remoteId;
    remoteId = SessionIds.UNKNOWN;
    isConfirmed = false;
  }

  /** Returns how many datagrams have had the verdict {@code CURRENT}. */
  long getCurrentDatagramCount() {
    return currentDatagramCount;
  }

  SessionIds getIds() {
    return new SessionIds(localId, remoteId);
  }

  /** Returns whether the peer is known to hold both ids, so that a tag can replace them. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  Datagram.Offer createOffer(SessionIds received) {
    return new Datagram.Offer(new SessionIds(candidateId, received.senderId()));
  }

  /** Returns whether {@code received} opens a session other than the confirmed one. */
  boolean isOtherOpening(SessionIds received) {
    return isConfirmed
        && received.receiverId() == SessionIds.UNKNOWN
        && received.senderId() != remoteId
        && received.senderId() != discardedRemoteId;
  }

  Verdict classifyTag(int tag) {
    if (remoteId == SessionIds.UNKNOWN || tag != new SessionIds(remoteId, localId).computeTag()) {
      return Verdict.IDENTIFY;
    }
    isConfirmed = true;
    currentDatagramCount++;
    return Verdict.CURRENT;
  }

  Verdict classifyIds(SessionIds received, boolean isOffer) {
    // An offer of the id that the peer already has is older than this session.
    if (isOffer && received.senderId() == remoteId && received.receiverId() != localId) {
      return Verdict.IGNORE;
    }
    if (received.receiverId() == candidateId) {
      localId = candidateId;
      candidateId = generateId();
      remoteId = received.senderId();
      isConfirmed = !isOffer;
      return Verdict.REPLACED;
    }
    boolean namesLocalId = received.receiverId() == localId;
    if (isOffer && !namesLocalId) {
      return Verdict.IGNORE;
    }
    boolean isAddressedHere = namesLocalId || received.receiverId() == SessionIds.UNKNOWN;
    boolean isFirst = remoteId == SessionIds.UNKNOWN;
    // An offered id has carried no message yet.
    if (isFirst && !isOffer && received.senderId() == discardedRemoteId) {
      return namesLocalId ? Verdict.RESTART : Verdict.IDENTIFY;
    }
    if (!isAddressedHere || (!isFirst && received.senderId() != remoteId)) {
      return isFirst ? Verdict.IDENTIFY : Verdict.OFFER;
    }
    remoteId = received.senderId();
    isConfirmed |= namesLocalId && !isOffer;
    currentDatagramCount += isFirst ? 0 : 1;
    return isFirst ? Verdict.ADOPTED : Verdict.CURRENT;
  }

  /** See {@link SessionIds#getHistoryTag}. A session that has started must be restarted. */
  void setHistoryTag(int tag) {
    historyTag = tag;
    localId = applyHistoryTag(localId);
    candidateId = applyHistoryTag(candidateId);
  }

  private long generateId() {
    return applyHistoryTag(random.nextLong());
  }

  private long applyHistoryTag(long id) {
    return ((id >>> Integer.SIZE | 1) << Integer.SIZE) | Integer.toUnsignedLong(historyTag);
  }
}
