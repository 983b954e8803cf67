package org.trackpicture.server.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.server.post.PostHandle;

/**
 * Repeats the revocations that an earlier roster of this process had and the newest one lacks. A
 * post that was off during a downgrade can return with such a roster. Thread-safe.
 */
final class RevocationHistory {
  static final long RETRY_INTERVAL_MILLIS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationHistory.class);

  private final Set<String> revokedCredentials = new LinkedHashSet<>();
  private final Set<String> retiredPublicKeys = new HashSet<>();
  private final List<AdminCommand> missingRevocations = new ArrayList<>();
  private CompletableFuture<?> pendingCommand = CompletableFuture.completedFuture(true);

  synchronized void addRoster(Roster roster) {
    revokedCredentials.addAll(roster.revokedCredentials());
    missingRevocations.clear();
    Set<String> listedCredentials = Set.copyOf(roster.revokedCredentials());
    revokedCredentials.stream()
        .filter(id -> !listedCredentials.contains(id))
        .map(AdminCommand.RevokeCredential::new)
        .forEach(missingRevocations::add);
    for (RosterPost post : roster.posts()) {
      if (post.retired()) {
        retiredPublicKeys.add(post.publicKey());
      } else if (retiredPublicKeys.contains(post.publicKey())) {
        missingRevocations.add(new AdminCommand.RetirePost(post.name()));
      }
    }
    if (!missingRevocations.isEmpty()) {
      LOGGER.warn(
          "roster version {} lacks earlier revocations; repeating {}",
          roster.version(),
          missingRevocations);
    }
  }

  synchronized List<String> getRevokedCredentials() {
    return List.copyOf(revokedCredentials);
  }

  /** Submits the first missing revocation, unless the previous one has no result yet. */
  synchronized void repeatRevocation(PostHandle post) {
    if (!missingRevocations.isEmpty() && pendingCommand.isDone()) {
      pendingCommand = post.executeAdminCommand(missingRevocations.get(0));
    }
  }
}
