package org.trackpicture.core.post;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/** Tells the receiver to start or cancel its drain. */
@SentAs(MessageType.DRAIN_REQUEST)
record DrainRequest(boolean draining) implements Message {}
