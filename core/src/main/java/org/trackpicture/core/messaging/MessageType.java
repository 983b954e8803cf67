package org.trackpicture.core.messaging;

import org.trackpicture.core.link.Channel;

/** The first byte of each message. Ordinals are part of the wire format: append only. */
public enum MessageType {
  ANNOUNCEMENT(Channel.CONTROL),
  BEACON(Channel.CONTROL),
  DRAIN_REQUEST(Channel.CONTROL),
  DECISION(Channel.CONTROL),
  DECISION_DIGEST(Channel.CONTROL),
  DECISION_QUERY(Channel.CONTROL),
  PROPOSALS(Channel.CONTROL),
  VOTES(Channel.CONTROL),
  STATE_QUERY(Channel.CONTROL),
  STATE_ANSWER(Channel.CONTROL),
  SEAL_NOTICE(Channel.CONTROL),
  LOG_QUERY(Channel.CONTROL),
  LOG_SUMMARY(Channel.CONTROL),
  PROPOSAL_NOTICE(Channel.CONTROL),
  ACCEPTANCE(Channel.CONTROL),
  REPLICA_QUERY(Channel.CONTROL),
  REPLICA_ANSWER(Channel.LOG),
  TRANSFER_START(Channel.LOG),
  TRANSFER_CHUNK(Channel.LOG),
  TRANSFER_BATCH(Channel.LOG),
  TRANSFER_REJECTION(Channel.CONTROL),
  COPY_ACKNOWLEDGEMENT(Channel.LOG),
  APPEND(Channel.LOG),
  NOTICE(Channel.LOG),
  FORWARD(Channel.REQUEST),
  FORWARD_DECISIONS(Channel.CONTROL),
  FORWARD_ANSWER(Channel.REQUEST),
  UNSAVED_FACTS(Channel.REQUEST),
  INCARNATION_NOTICE(Channel.CONTROL),
  ROLE_QUERY(Channel.LOG),
  ROLE_ANSWER(Channel.LOG),
  SURVEY_QUERY(Channel.CONTROL),
  SURVEY_ANSWER(Channel.CONTROL),
  PREPARE_REQUEST(Channel.CONTROL),
  DIRECT_COPY(Channel.REQUEST),
  DIRECT_REFUSAL(Channel.REQUEST),
  HISTORY_QUERY(Channel.REQUEST),
  HISTORY_CHUNK(Channel.REQUEST),
  HISTORY_STATEMENT(Channel.CONTROL),
  REVOCATION(Channel.CONTROL),
  FEDERATE_STATUS(Channel.REQUEST),
  FORWARD_DECISIONS_ANSWER(Channel.CONTROL),

  /** A whole link message of any channel; see {@link SessionCompression}. */
  COMPRESSED(Channel.CONTROL);

  static final ClassValue<MessageType> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected MessageType computeValue(Class<?> messageClass) {
          return messageClass.getAnnotation(SentAs.class).value();
        }
      };

  final Channel channel;

  MessageType(Channel channel) {
    this.channel = channel;
  }
}
