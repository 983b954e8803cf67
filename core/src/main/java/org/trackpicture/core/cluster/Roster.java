package org.trackpicture.core.cluster;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The cluster's membership. A quorum decides each version after the first.
 *
 * @param posts every post that was ever a member; a post's id is its index
 * @param revokedCredentials identifiers of revoked tokens and certificates; opaque to protocol code
 */
public record Roster(int version, List<RosterPost> posts, List<String> revokedCredentials) {
  public Roster {
    posts = List.copyOf(posts);
    revokedCredentials = List.copyOf(revokedCredentials);
  }

  public RosterPost getPost(int postId) {
    return posts.get(postId);
  }

  public @Nullable RosterPost findPost(String name) {
    return posts.stream().filter(post -> post.name().equals(name)).findFirst().orElse(null);
  }

  public boolean isMember(int postId) {
    return postId >= 0 && postId < posts.size() && !posts.get(postId).retired();
  }

  public boolean isVoter(int postId) {
    return isMember(postId) && posts.get(postId).voter();
  }

  public int countVoters(IntPredicate isCounted) {
    int voterCount = 0;
    for (int postId = 0; postId < posts.size(); postId++) {
      if (isVoter(postId) && isCounted.test(postId)) {
        voterCount++;
      }
    }
    return voterCount;
  }

  public int getVoterCount() {
    return countVoters(postId -> true);
  }

  public int getQuorumSize() {
    return getVoterCount() / 2 + 1;
  }

  /** Returns whether the posts that are configured as radios can decide without any other. */
  public boolean hasRadioQuorum() {
    return countVoters(postId -> Announcements.isRadioRate(getPost(postId).linkKbps()))
        >= getQuorumSize();
  }

  /**
   * Returns whether this roster lacks a post, a retirement or a revocation of {@code earlier}, so
   * that it is no successor of it. A forced roster can lack them, so eras are not compared.
   */
  public boolean revertsChangeOf(Roster earlier) {
    return Eras.getEra(version) == Eras.getEra(earlier.version)
        && !(Set.copyOf(revokedCredentials).containsAll(earlier.revokedCredentials)
            && earlier.posts.stream().allMatch(this::retainsPost));
  }

  private boolean retainsPost(RosterPost earlierPost) {
    return earlierPost.id() < posts.size()
        && getPost(earlierPost.id()).publicKey().equals(earlierPost.publicKey())
        && !(earlierPost.retired() && isMember(earlierPost.id()));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(version).writeList(posts, RosterPost::writeTo);
    writer.writeList(revokedCredentials, (value, output) -> output.writeString(value));
  }

  public static Roster readFrom(ByteReader reader) {
    return new Roster(
        reader.readUnsignedInt(),
        reader.readList(RosterPost::readFrom),
        reader.readList(ByteReader::readString));
  }
}
