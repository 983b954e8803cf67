package org.trackpicture.core.cluster;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.Signed;

/**
 * Tells a process that the sender knows a higher incarnation {@code number} of its post.
 *
 * @param contactAgeMillis a lower bound of the uptime of that incarnation's process, or {@link
 *     #NOT_RUNNING}
 */
@SentAs(MessageType.INCARNATION_NOTICE)
record IncarnationNotice(long number, @Signed long contactAgeMillis) implements Message {
  /** The sender has not heard the incarnation in the last seconds. */
  static final long NOT_RUNNING = -1;
}
