package org.trackpicture.server.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.post.PostHandle;

/**
 * Every revocation that this post knows. It submits those that its roster lacks until a quorum has
 * decided them. Thread-safe.
 *
 * <p>A revocation is <em>final</em> if any roster has had it or the authority has signed it, and
 * that set only grows. One that a token has <em>requested</em> holds at this post alone, and ends
 * if that token's own revocation becomes final first.
 */
final class RevocationHistory {
  static final long RETRY_INTERVAL_MILLIS = 1_000;
  static final int MAX_REQUEST_COUNT = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationHistory.class);

  record Request(String credential, String requester) {}

  /** What must outlast a restart and is in no roster. */
  record Stored(List<SignedRevocation> signed, List<Request> requested) {
    Stored {
      signed = List.copyOf(signed);
      requested = List.copyOf(requested);
    }
  }

  private final Predicate<SignedRevocation> signatureVerifier;
  private final Consumer<List<String>> onChanged;
  private final Set<String> finalCredentials = new LinkedHashSet<>();
  private final Map<String, SignedRevocation> signedByCredential = new LinkedHashMap<>();
  private final Set<Request> requests = new LinkedHashSet<>();
  private final Set<String> retiredPublicKeys = new HashSet<>();
  private final List<AdminCommand> missingRevocations = new ArrayList<>();
  private @Nullable Roster ownRoster;

  /** Whether a peer has a roster of the same version with other posts. */
  private boolean hasConflictingPosts;

  private volatile Map<String, String> undecidedSignatures = Map.of();
  private CompletableFuture<?> pendingCommand = CompletableFuture.completedFuture(true);

  /** {@code onChanged} gets the credentials that this post must refuse. It must not block. */
  RevocationHistory(
      Predicate<SignedRevocation> signatureVerifier, Consumer<List<String>> onChanged) {
    this.signatureVerifier = signatureVerifier;
    this.onChanged = onChanged;
  }

  synchronized void addRoster(Roster roster) {
    ownRoster = roster;
    hasConflictingPosts = false;
    recordRevocations(roster);
  }

  /**
   * Takes the revocations of a peer's roster. They are repeated only if both rosters have the same
   * posts, because the next version would otherwise remove a post from one of them.
   */
  synchronized void addConflictingRoster(Roster roster) {
    hasConflictingPosts |=
        ownRoster == null || !getPublicKeys(ownRoster).equals(getPublicKeys(roster));
    recordRevocations(roster);
  }

  /** Returns false, and changes nothing, if the revocation is new and its signature is wrong. */
  synchronized boolean addSigned(SignedRevocation revocation) {
    if (signedByCredential.containsKey(revocation.credential())) {
      return true;
    }
    if (!signatureVerifier.test(revocation)) {
      return false;
    }
    signedByCredential.put(revocation.credential(), revocation);
    finalCredentials.add(revocation.credential());
    applyChanges();
    return true;
  }

  /** Returns false, and changes nothing, if {@link #MAX_REQUEST_COUNT} requests are undecided. */
  synchronized boolean addRequest(Request request) {
    if (requests.size() >= MAX_REQUEST_COUNT) {
      return false;
    }
    requests.add(request);
    applyChanges();
    return true;
  }

  synchronized void addStored(Stored stored) {
    stored.signed().forEach(this::addSigned);
    requests.addAll(stored.requested());
    applyChanges();
  }

  synchronized Stored getStored() {
    return new Stored(List.copyOf(signedByCredential.values()), List.copyOf(requests));
  }

  synchronized List<String> getRevokedCredentials() {
    Set<String> credentials = new LinkedHashSet<>(finalCredentials);
    requests.forEach(request -> credentials.add(request.credential()));
    return List.copyOf(credentials);
  }

  /** Returns the signatures of the revocations that the roster lacks, by credential. */
  Map<String, String> getUndecidedSignatures() {
    return undecidedSignatures;
  }

  synchronized List<SignedRevocation> getUndos() {
    return signedByCredential.values().stream()
        .filter(signed -> SignedRevocation.namesHistory(signed.credential()))
        .toList();
  }

  /** Returns whether the authority has undone the roster's history, or one of its ancestors. */
  synchronized boolean isHistoryUndone() {
    return ownRoster != null
        && Stream.concat(
                Stream.of(ownRoster.history().id()),
                ownRoster.history().forks().stream().map(History.Fork::parentId))
            .map(SignedRevocation::formatHistoryName)
            .anyMatch(signedByCredential::containsKey);
  }

  /** Submits the first missing revocation, unless the previous one has no result yet. */
  synchronized void repeatRevocation(PostHandle post) {
    if (!missingRevocations.isEmpty() && !hasConflictingPosts && pendingCommand.isDone()) {
      pendingCommand = post.executeAdminCommand(missingRevocations.get(0));
    }
  }

  private static List<String> getPublicKeys(Roster roster) {
    return roster.posts().stream().map(RosterPost::publicKey).toList();
  }

  private void recordRevocations(Roster roster) {
    finalCredentials.addAll(roster.revokedCredentials());
    roster.posts().stream()
        .filter(RosterPost::retired)
        .map(RosterPost::publicKey)
        .forEach(retiredPublicKeys::add);
    applyChanges();
    if (!missingRevocations.isEmpty()) {
      LOGGER.warn(
          "roster version {} lacks the revocations {}", roster.version(), missingRevocations);
    }
  }

  private void applyChanges() {
    requests.removeIf(request -> finalCredentials.contains(request.credential()));
    for (Request request : List.copyOf(requests)) {
      if (finalCredentials.contains(request.requester())) {
        requests.remove(request);
        LOGGER.warn(
            "discarding the revocation of {}, because its requester {} is revoked",
            request.credential(),
            request.requester());
      }
    }
    if (ownRoster != null) {
      findMissingRevocations(ownRoster);
    }
    onChanged.accept(getRevokedCredentials());
  }

  private void findMissingRevocations(Roster roster) {
    missingRevocations.clear();
    Set<String> listedCredentials = Set.copyOf(roster.revokedCredentials());
    Map<String, String> signatures = new LinkedHashMap<>();
    for (String credential : finalCredentials) {
      if (!listedCredentials.contains(credential)) {
        missingRevocations.add(new AdminCommand.RevokeCredential(credential));
        SignedRevocation signed = signedByCredential.get(credential);
        if (signed != null) {
          signatures.put(credential, signed.signature());
        }
      }
    }
    // Only its signature makes an undo binding, and a roster holds none.
    getUndos().forEach(undo -> signatures.put(undo.credential(), undo.signature()));
    undecidedSignatures = Map.copyOf(signatures);
    for (Request request : requests) {
      missingRevocations.add(
          new AdminCommand.RevokeCredential(request.credential(), request.requester(), null));
    }
    for (RosterPost post : roster.posts()) {
      if (!post.retired() && retiredPublicKeys.contains(post.publicKey())) {
        missingRevocations.add(new AdminCommand.RetirePost(post.name()));
      }
    }
  }
}
