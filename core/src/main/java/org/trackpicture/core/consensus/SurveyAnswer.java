package org.trackpicture.core.consensus;

import java.util.BitSet;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/**
 * One post's answer in a round of the {@link RosterSurvey}.
 *
 * @param reservedEra the highest era that the post has reserved for any forced roster
 * @param isReservedForRound whether this round holds that reservation
 * @param minNextEra see {@link RosterSurvey#getMinNextEra}
 * @param hasLostQuorum whether the post has reached no quorum that can vote for several seconds
 * @param reachableIds the posts that it has reached in that time
 */
@SentAs(MessageType.SURVEY_ANSWER)
public record SurveyAnswer(
    long roundId,
    int reservedEra,
    boolean isReservedForRound,
    int minNextEra,
    boolean hasLostQuorum,
    BitSet reachableIds,
    DiskIdentity disk)
    implements Message {}
