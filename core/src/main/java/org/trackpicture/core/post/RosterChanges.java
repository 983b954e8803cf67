package org.trackpicture.core.post;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/** The roster that an administrator's command leads to. */
final class RosterChanges {
  private static final int MIN_MEMBER_COUNT = 2;
  private static final int MAX_FEDERATE_COUNT = 64;

  private RosterChanges() {}

  /**
   * Returns the next roster, or {@code roster} itself if it already has the command's effect.
   *
   * @throws IllegalArgumentException if the command is not valid for {@code roster}
   */
  static Roster applyCommand(Roster roster, AdminCommand command) {
    if (command instanceof AdminCommand.SetFederate change) {
      checkFederate(roster, change.federate());
      return roster.withFederate(change.federate());
    }
    if (command instanceof AdminCommand.RevokeFederate revoke) {
      Federate federate = roster.findFederate(revoke.name());
      if (federate == null) {
        throw new IllegalArgumentException("federate " + revoke.name() + " is not in the roster");
      }
      return roster.withFederate(federate.toRevoked());
    }
    List<RosterPost> posts = new ArrayList<>(roster.posts());
    List<String> revokedCredentials = new ArrayList<>(roster.revokedCredentials());
    if (command instanceof AdminCommand.AddPost add
        && !posts.contains(add.post())
        && !(add.post().voter() && posts.contains(add.post().toPendingVoter()))) {
      if (roster.findPost(add.post().name()) != null) {
        throw new IllegalArgumentException("post name " + add.post().name() + " is already used");
      }
      if (add.post().id() != posts.size()) {
        throw new IllegalArgumentException(
            "post id " + add.post().id() + " is not the next id " + posts.size());
      }
      posts.add(deferSecondVoter(roster, add.post()));
    } else if (command instanceof AdminCommand.RetirePost retire) {
      RosterPost post = getPost(roster, retire.postName());
      posts.set(post.id(), post.toRetired());
      // A sole survivor must be able to replace an added post that never runs.
      if (!post.pendingVoter()
          && !post.retired()
          && posts.stream().filter(member -> !member.retired()).count() < MIN_MEMBER_COUNT) {
        throw new IllegalArgumentException(
            "retiring " + post.name() + " would leave fewer than " + MIN_MEMBER_COUNT + " posts");
      }
    } else if (command instanceof AdminCommand.SetAddress change) {
      RosterPost post = getPost(roster, change.postName());
      posts.set(post.id(), post.withAddress(change.address()));
    } else if (command instanceof AdminCommand.SetBearer change) {
      RosterPost post = getPost(roster, change.postName());
      posts.set(post.id(), post.withBearers(post.network(), changeBearers(post, change)));
    } else if (command instanceof AdminCommand.RevokeCredential revoke
        && !revokedCredentials.contains(revoke.credentialId())) {
      if (revokedCredentials.contains(revoke.requesterId())) {
        throw new IllegalArgumentException(
            "credential " + revoke.requesterId() + " is revoked itself");
      }
      revokedCredentials.add(revoke.credentialId());
    }
    return posts.equals(roster.posts()) && revokedCredentials.equals(roster.revokedCredentials())
        ? roster
        : roster.withMembers(roster.version() + 1, posts, revokedCredentials);
  }

  /**
   * Returns the post that becomes the second voter once it runs. It is promoted only while every
   * quorum includes the sole voter, from which it has merged its state.
   */
  static Optional<RosterPost> findPendingVoter(Roster roster) {
    return roster.getVoterCount() == 1
        ? roster.posts().stream().filter(RosterPost::pendingVoter).findFirst()
        : Optional.empty();
  }

  static Roster promotePost(Roster roster, RosterPost post) {
    List<RosterPost> posts = new ArrayList<>(roster.posts());
    posts.set(post.id(), post.toVoter());
    return roster.withMembers(roster.version() + 1, posts, roster.revokedCredentials());
  }

  /** A post cannot run before it is added, and two voters have no quorum without each other. */
  private static RosterPost deferSecondVoter(Roster roster, RosterPost post) {
    if (!post.voter() || roster.getVoterCount() > 1) {
      return post;
    }
    Optional<RosterPost> pendingVoter = findPendingVoter(roster);
    if (pendingVoter.isPresent()) {
      throw new IllegalArgumentException(
          "start or retire post " + pendingVoter.get().name() + " before you add another voter");
    }
    return post.toPendingVoter();
  }

  private static void checkFederate(Roster roster, Federate federate) {
    for (String postName : federate.localGatewayNames()) {
      if (getPost(roster, postName).retired()) {
        throw new IllegalArgumentException("gateway " + postName + " is retired");
      }
    }
    List<Federate> others =
        roster.federates().stream().filter(other -> !other.name().equals(federate.name())).toList();
    if (others.size() >= MAX_FEDERATE_COUNT) {
      throw new IllegalArgumentException(
          "the roster has reached its limit of " + MAX_FEDERATE_COUNT + " federates");
    }
    Set<String> usedKeys = new HashSet<>();
    roster.posts().forEach(post -> usedKeys.add(post.publicKey()));
    others.forEach(other -> other.gateways().forEach(gateway -> usedKeys.add(gateway.publicKey())));
    for (Federate.Gateway gateway : federate.gateways()) {
      if (!usedKeys.add(gateway.publicKey())) {
        throw new IllegalArgumentException(
            "the key of gateway %s belongs to a post of this cluster or to another gateway"
                .formatted(gateway.name()));
      }
    }
  }

  private static List<Bearer> changeBearers(RosterPost post, AdminCommand.SetBearer change) {
    Map<String, Bearer> bearersByName = new LinkedHashMap<>();
    post.backupBearers().forEach(bearer -> bearersByName.put(bearer.name(), bearer));
    bearersByName.compute(change.name(), (name, previous) -> change.bearer());
    return List.copyOf(bearersByName.values());
  }

  static RosterPost getPost(Roster roster, String postName) {
    RosterPost post = roster.findPost(postName);
    if (post == null) {
      throw new IllegalArgumentException("post " + postName + " is not in the roster");
    }
    return post;
  }
}
