package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.RecordCodec;

/**
 * The cluster's membership. A quorum decides each version after the first.
 *
 * @param posts every post that was ever a member; a post's id is its index
 * @param revokedCredentials identifiers of revoked tokens and certificates; opaque to protocol code
 */
public record Roster(
    int version,
    List<RosterPost> posts,
    List<String> revokedCredentials,
    History history,
    int clusterVersion,
    List<Federate> federates) {
  /** Precedes the tagged fields. Data formats 1 to 3 start with the version, which is never 0. */
  private static final int TAGGED_MARKER = 0;

  public Roster {
    posts = List.copyOf(posts);
    revokedCredentials = List.copyOf(revokedCredentials);
  }

  /** Creates a roster without federates. */
  public Roster(
      int version,
      List<RosterPost> posts,
      List<String> revokedCredentials,
      History history,
      int clusterVersion) {
    this(version, posts, revokedCredentials, history, clusterVersion, List.of());
  }

  /** Creates a roster of a new cluster, which has no history id yet. */
  public Roster(int version, List<RosterPost> posts, List<String> revokedCredentials) {
    this(version, posts, revokedCredentials, History.NONE, ClusterVersions.NEWEST);
  }

  public Roster withMembers(
      int newVersion, List<RosterPost> newPosts, List<String> newRevokedCredentials) {
    return new Roster(
        newVersion, newPosts, newRevokedCredentials, history, clusterVersion, federates);
  }

  /** Returns the next roster, or this one if it has {@code federate} already. */
  public Roster withFederate(Federate federate) {
    Map<String, Federate> federatesByName = new TreeMap<>();
    federates.forEach(held -> federatesByName.put(held.name(), held));
    boolean isKnown = federate.equals(federatesByName.put(federate.name(), federate));
    return isKnown ? this : createSuccessor(clusterVersion, List.copyOf(federatesByName.values()));
  }

  /** Returns the next roster, which has this one's members. */
  public Roster createSuccessor(int newClusterVersion, List<Federate> newFederates) {
    return new Roster(
        version + 1, posts, revokedCredentials, history, newClusterVersion, newFederates);
  }

  /** Returns this roster, with its version, and with no export to the named federates. */
  public Roster withoutExports(List<String> federateNames) {
    return new Roster(
        version,
        posts,
        revokedCredentials,
        history,
        clusterVersion,
        federates.stream()
            .map(
                federate ->
                    federateNames.contains(federate.name()) ? federate.withoutExport() : federate)
            .toList());
  }

  public @Nullable Federate findFederate(String name) {
    return federates.stream()
        .filter(federate -> federate.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the first roster of {@code newHistory}, which has this one's members. */
  public Roster withHistory(History newHistory) {
    int firstVersion = newHistory.firstRosterVersion();
    return new Roster(
        firstVersion, posts, revokedCredentials, newHistory, clusterVersion, federates);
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

  /** Returns whether both ids are members with the same site. */
  public boolean shareSite(int firstId, int secondId) {
    return isMember(firstId)
        && isMember(secondId)
        && !getPost(firstId).site().isEmpty()
        && getPost(firstId).site().equals(getPost(secondId).site());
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

  /** Returns whether the voters that {@code isCounted} accepts are a quorum. */
  public boolean isQuorum(IntPredicate isCounted) {
    return countVoters(isCounted) >= getQuorumSize();
  }

  /** Returns the ids of the members that {@code filter} accepts. */
  public BitSet selectMembers(IntPredicate filter) {
    BitSet postIds = new BitSet();
    IntStream.range(0, posts.size()).filter(this::isMember).filter(filter).forEach(postIds::set);
    return postIds;
  }

  /** Returns whether the posts that are configured as radios can decide without any other. */
  public boolean hasRadioQuorum() {
    return isQuorum(postId -> Announcements.isRadioRate(getPost(postId).linkKbps()));
  }

  /** Like {@link #hasRadioQuorum}, but also counts the posts that can fall back on a radio. */
  public boolean hasRadioQuorumWithBackups() {
    return isQuorum(
        postId ->
            getPost(postId).getBearers().stream()
                .anyMatch(bearer -> Announcements.isRadioRate(bearer.linkKbps())));
  }

  /** Returns whether this roster has a higher version, or is {@code other} after its bootstrap. */
  public boolean supersedes(Roster other) {
    return version > other.version
        || (version == other.version && other.history.isNone() && !history.isNone());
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
    RecordCodec.write(this, writer.writeByte(TAGGED_MARKER));
  }

  public static Roster readFrom(ByteReader reader) {
    if (reader.peekByte() == TAGGED_MARKER) {
      reader.readByte();
      return RecordCodec.read(reader, Roster.class);
    }

    return new Roster(
        reader.readUnsignedInt(),
        reader.readList(RosterPost::readFormat3),
        reader.readList(ByteReader::readString),
        History.NONE,
        ClusterVersions.FIRST);
  }
}
