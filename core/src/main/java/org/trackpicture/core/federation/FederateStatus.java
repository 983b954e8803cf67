package org.trackpicture.core.federation;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.Signed;

/**
 * The state of the imports from one federate. The importing gateway tells it to the other posts.
 *
 * @param gatewayId the post that imports, or -1 if the federate is lost
 * @param lagMillis how far the saved imports are behind the federate's saved tracks
 * @param importedCount the tracks that the federate supports
 * @param refusedCount those that exceed the quota, or whose last update was refused
 */
@SentAs(MessageType.FEDERATE_STATUS)
public record FederateStatus(
    String name, @Signed int gatewayId, long lagMillis, int importedCount, int refusedCount)
    implements Message {
  public boolean isConnected() {
    return gatewayId >= 0;
  }
}
