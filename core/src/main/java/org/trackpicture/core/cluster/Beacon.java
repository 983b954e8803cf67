package org.trackpicture.core.cluster;

import java.util.BitSet;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/**
 * A post's view of reachability, sent to its neighbours on each change.
 *
 * @param monitoring whether the sender itself requests the receiver as a neighbour
 * @param oneHop the neighbours that the sender hears
 * @param twoHops {@code oneHop} and the posts that those hear
 * @param hearsRelay whether the sender is a radio that has just heard its relay
 */
@SentAs(MessageType.BEACON)
record Beacon(boolean monitoring, BitSet oneHop, BitSet twoHops, boolean hearsRelay)
    implements Message {}
