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
  HANDOFF_OFFER(Channel.CONTROL),
  HANDOFF_ACCEPTANCE(Channel.CONTROL),
  REPLICA_QUERY(Channel.CONTROL),
  REPLICA_ANSWER(Channel.LOG),
  HANDOFF_LOG(Channel.LOG),
  INSTALL(Channel.LOG),
  APPEND(Channel.LOG),
  ACKNOWLEDGEMENT(Channel.LOG),
  FORWARD(Channel.REQUEST),
  FORWARD_DECISIONS(Channel.CONTROL),
  FORWARD_ANSWER(Channel.REQUEST),
  UNSAVED_FACTS(Channel.REQUEST),
  INCARNATION_NOTICE(Channel.CONTROL),
  PROPOSED_LOG(Channel.LOG),
  ROLE_QUERY(Channel.LOG),
  ROLE_ANSWER(Channel.LOG),
  LOG_TAIL(Channel.LOG),
  BROADCAST_REQUEST(Channel.CONTROL),
  SURVEY_QUERY(Channel.CONTROL),
  SURVEY_ANSWER(Channel.CONTROL),
  PROPOSAL_REQUEST(Channel.CONTROL),
  SNAPSHOT_REJECTION(Channel.CONTROL),
  HANDOFF_REJECTION(Channel.CONTROL),
  DIRECT_COPY(Channel.REQUEST),
  DIRECT_REFUSAL(Channel.REQUEST),
  PRECOPY_CHUNK(Channel.REQUEST),
  PRECOPY_ACKNOWLEDGEMENT(Channel.CONTROL),
  HISTORY_QUERY(Channel.REQUEST),
  HISTORY_CHUNK(Channel.REQUEST),
  COVERAGE_QUERY(Channel.CONTROL),
  COVERAGE_ANSWER(Channel.CONTROL),
  HISTORY_STATEMENT(Channel.CONTROL),
  REVOCATION(Channel.CONTROL);

  final Channel channel;

  MessageType(Channel channel) {
    this.channel = channel;
  }
}
