package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.ClusterFile;

/**
 * Keeps a command from sending its token to a post that was revoked after the backup from which the
 * roster beside {@code caFile} was restored.
 *
 * @param trustedUrls the URLs of {@code --post} or {@code --url}, or none
 */
record RestoredRosterCheck(Path caFile, List<URI> trustedUrls) {
  /** Has no effect unless the roster is restored. {@code builder} must have all its settings. */
  void excludeRevokedPosts(TrackPictureClient.Builder builder, List<String> knownRevokedNames)
      throws IOException {
    Path markerFile = caFile.resolveSibling(Authority.RESTORE_MARKER_FILE_NAME);
    if (!Files.exists(markerFile)) {
      return;
    }
    ClusterFile cluster = ClusterFile.loadFile(caFile.resolveSibling(ClusterFile.FILE_NAME));
    Map<URI, String> namesByUrl = getMemberNames(cluster);
    Map<URI, List<String>> answersByUrl =
        new HashMap<>(builder.build().queryRevokedPosts(namesByUrl.keySet()));
    Roster roster = cluster.roster();
    List<String> answeringNames = answersByUrl.keySet().stream().map(namesByUrl::get).toList();
    int voterCount = roster.countVoters(id -> answeringNames.contains(roster.getPost(id).name()));
    if (voterCount < roster.getQuorumSize() && trustedUrls.isEmpty()) {
      throw createError(
          "only " + voterCount + " of its " + roster.getVoterCount() + " voters answer");
    }
    // A captured post can claim that the others are revoked.
    Set<String> distrustedNames = getRevokedNames(answersByUrl, trustedUrls);
    answersByUrl.keySet().removeIf(url -> distrustedNames.contains(namesByUrl.get(url)));
    Set<String> revokedNames = getRevokedNames(answersByUrl, answersByUrl.keySet());
    if (trustedUrls.isEmpty()
        && answersByUrl.keySet().stream().map(namesByUrl::get).allMatch(revokedNames::contains)) {
      throw createError("its posts list each other as revoked");
    }
    if (trustedUrls.isEmpty()) {
      List<URI> connectedUrls = builder.build().queryConnectedPosts(answersByUrl.keySet());
      checkConnectedMajority(
          roster, revokedNames, connectedUrls.stream().map(namesByUrl::get).toList());
    }
    builder.revokedPosts(Stream.concat(knownRevokedNames.stream(), revokedNames.stream()).toList());
    // The client records the revoked posts of this status beside caFile.
    JsonNode status = builder.build().getStatus();
    if (status.path("connected").asBoolean()
        && status.path("revoked_posts").findValuesAsText("name").containsAll(revokedNames)) {
      Files.deleteIfExists(markerFile);
    }
  }

  /** A later roster can have other voters, whose revocations only a connected post knows. */
  private static void checkConnectedMajority(
      Roster roster, Set<String> revokedNames, List<String> connectedNames) throws IOException {
    IntPredicate isUnrevoked = id -> !revokedNames.contains(roster.getPost(id).name());
    int unrevokedCount = roster.countVoters(isUnrevoked);
    int connectedCount =
        roster.countVoters(
            isUnrevoked.and(id -> connectedNames.contains(roster.getPost(id).name())));
    if (2 * connectedCount <= unrevokedCount) {
      throw createError(
          "only "
              + connectedCount
              + " of its "
              + unrevokedCount
              + " unrevoked voters are connected");
    }
  }

  private static Map<URI, String> getMemberNames(ClusterFile cluster) {
    Map<URI, String> namesByUrl = new HashMap<>();
    for (RosterPost post : cluster.roster().posts()) {
      URI url = URI.create(cluster.urlsByPostName().getOrDefault(post.name(), ""));
      if (!post.retired() && url.getHost() != null) {
        namesByUrl.put(url, post.name());
      }
    }
    return namesByUrl;
  }

  private static Set<String> getRevokedNames(
      Map<URI, List<String>> answersByUrl, Collection<URI> urls) {
    return urls.stream()
        .flatMap(url -> answersByUrl.getOrDefault(url, List.of()).stream())
        .collect(Collectors.toSet());
  }

  private static IOException createError(String cause) {
    return new IOException(
        "no token was sent, because the restored roster can lack revocations, and "
            + cause
            + "; name a post that you trust with --post or --url");
  }
}
