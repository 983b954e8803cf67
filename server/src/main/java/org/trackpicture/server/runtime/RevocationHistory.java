package org.trackpicture.server.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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
  private @Nullable Roster ownRoster;
  private CompletableFuture<?> pendingCommand = CompletableFuture.completedFuture(true);

  synchronized void addRoster(Roster roster) {
    ownRoster = roster;
    recordRevocations(roster);
    findMissingRevocations(roster);
  }

  /**
   * Takes the revocations of a peer's roster. They are repeated only if both rosters have the same
   * posts, because the next version would otherwise remove a post from one of them.
   */
  synchronized void addConflictingRoster(Roster roster) {
    recordRevocations(roster);
    if (ownRoster != null && getPublicKeys(ownRoster).equals(getPublicKeys(roster))) {
      findMissingRevocations(ownRoster);
    }
  }

  private static List<String> getPublicKeys(Roster roster) {
    return roster.posts().stream().map(RosterPost::publicKey).toList();
  }

  private void recordRevocations(Roster roster) {
    revokedCredentials.addAll(roster.revokedCredentials());
    roster.posts().stream()
        .filter(RosterPost::retired)
        .map(RosterPost::publicKey)
        .forEach(retiredPublicKeys::add);
  }

  private void findMissingRevocations(Roster roster) {
    missingRevocations.clear();
    Set<String> listedCredentials = Set.copyOf(roster.revokedCredentials());
    revokedCredentials.stream()
        .filter(id -> !listedCredentials.contains(id))
        .map(AdminCommand.RevokeCredential::new)
        .forEach(missingRevocations::add);
    for (RosterPost post : roster.posts()) {
      if (!post.retired() && retiredPublicKeys.contains(post.publicKey())) {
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
