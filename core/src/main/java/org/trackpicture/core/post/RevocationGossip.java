package org.trackpicture.core.post;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.messaging.SentAs;

/**
 * Passes the signed revocations that the roster lacks to every peer that is heard, once per
 * session. The host verifies and stores them, so a post passes on only what is genuine.
 */
final class RevocationGossip {
  @SentAs(MessageType.REVOCATION)
  record Notice(String credentialId, String signature) implements Message {}

  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final PostListener listener;
  private final Map<Integer, Set<String>> sentIdsByPeer = new HashMap<>();

  RevocationGossip(Links links, Messenger messenger, LocalPost localPost, PostListener listener) {
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.listener = listener;
    messenger.registerHandler(
        Notice.class,
        (senderId, notice) ->
            listener.onSignedRevocation(notice.credentialId(), notice.signature()));
    messenger.subscribeToSessionResets(sentIdsByPeer::remove);
  }

  void runDueTasks() {
    listener.getUndecidedRevocations().forEach(this::sendNotices);
  }

  private void sendNotices(String credentialId, String signature) {
    for (int peerId : localPost.getPeerIds()) {
      if (links.isHeard(peerId)
          && sentIdsByPeer.computeIfAbsent(peerId, unused -> new HashSet<>()).add(credentialId)) {
        messenger.sendMessage(peerId, new Notice(credentialId, signature));
      }
    }
  }
}
