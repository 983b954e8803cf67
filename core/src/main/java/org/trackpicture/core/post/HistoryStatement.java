package org.trackpicture.core.post;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/**
 * The only message between posts of different histories. It travels outside any session.
 *
 * @param historyId the history of the sender's data
 * @param isBlank whether the sender's disk holds no grant, vote or track
 * @param hasRosterHistory whether the sender's roster has an id, which a blank disk's can have too
 * @param reachableVoterCount the voters of the sender's history that it reaches, itself included
 * @param minNextEra the first era that is above every number that the sender has known
 * @param promisedId the new history that the sender will adopt from any post that has it
 * @param isOffer whether the sender is founding {@code promisedId}, and requests a promise
 */
@SentAs(MessageType.HISTORY_STATEMENT)
record HistoryStatement(
    boolean isReply,
    UUID historyId,
    UUID baseId,
    boolean isBlank,
    boolean hasRosterHistory,
    int rosterVersion,
    int voterCount,
    int reachableVoterCount,
    long progress,
    int minNextEra,
    @Nullable UUID promisedId,
    boolean isOffer)
    implements Message {}
