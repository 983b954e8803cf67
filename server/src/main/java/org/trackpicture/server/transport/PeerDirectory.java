package org.trackpicture.server.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.HostPort;

/** Where each post is and what it runs, as far as this post knows. Thread-safe. */
public final class PeerDirectory {
  /**
   * What is known of one post. It outlasts a restart.
   *
   * @param address where the post was last heard, or where an administrator has said that it is
   * @param rosterAddress the roster's address at that time; a different one is newer
   * @param retirementNotice its statement that this post is retired, unless it has sent data since
   * @param disclosedAddress the local post's roster address when both posts were last members
   */
  public record Entry(
      @Nullable String address,
      @Nullable String rosterAddress,
      @Nullable PeerProfile profile,
      @Nullable RetirementNotice retirementNotice,
      @Nullable String disclosedAddress) {
    private static final Entry EMPTY = new Entry(null, null, null);

    public Entry(
        @Nullable String address, @Nullable String rosterAddress, @Nullable PeerProfile profile) {
      this(address, rosterAddress, profile, null, null);
    }

    public Entry {
      if (address != null) {
        HostPort.parse(address);
      }
    }
  }

  /**
   * A post's statement of the posts that are retired in its roster.
   *
   * @param senderId the issuer, or the post that has forwarded the notice
   */
  public record RetirementNotice(int senderId, List<Integer> retiredPostIds) {
    public RetirementNotice {
      retiredPostIds = List.copyOf(retiredPostIds);
    }
  }

  /** The addresses and URLs that were current when this post's bundle was written. */
  public record Bundled(
      Map<String, String> addressesByPostName, Map<String, String> urlsByPostName) {}

  private final int localPostId;
  private final PeerProfile localProfile;
  private final Bundled bundled;
  private final Map<String, Entry> entriesByPostName;
  private final Map<String, Integer> otherVersionsByPostName = new TreeMap<>();
  private List<String> retiringPostNames = List.of();
  private List<String> mutuallyRetiredPostNames = List.of();
  private Roster roster;
  private boolean hasAssignment;

  /** Every HTTP response has a hash of the URLs. */
  private @Nullable Map<String, String> cachedUrls;

  /** The host in {@code localProfile} is a wildcard if the API listens on every interface. */
  public PeerDirectory(
      int localPostId,
      PeerProfile localProfile,
      Roster roster,
      Bundled bundled,
      Map<String, Entry> storedEntries) {
    this.localPostId = localPostId;
    this.localProfile = localProfile;
    this.roster = roster;
    this.bundled = bundled;
    entriesByPostName = new HashMap<>(storedEntries);
    for (RosterPost post : roster.posts()) {
      entriesByPostName.putIfAbsent(
          post.name(),
          new Entry(bundled.addressesByPostName().get(post.name()), post.address(), null));
    }
    setRetirementNotices(getRetirementNotices());
    updateLocalProfile();
  }

  /** Returns the {@code host:port} of the post's UDP socket. */
  public synchronized String getAddress(RosterPost post) {
    Entry entry = getEntry(post.name());
    return entry.address() != null && post.address().equals(entry.rosterAddress())
        ? entry.address()
        : post.address();
  }

  /** Returns the members of this post's roster in whose own roster this post is retired. */
  public synchronized List<String> getRetiringPostNames() {
    return retiringPostNames;
  }

  /** Returns {@link #getRetiringPostNames} and the retired posts that state the same. */
  public synchronized List<String> getExcludingPostNames() {
    return Stream.concat(retiringPostNames.stream(), mutuallyRetiredPostNames.stream()).toList();
  }

  synchronized void setMutuallyRetiredPostNames(List<String> postNames) {
    mutuallyRetiredPostNames = postNames;
  }

  /** Returns a mutable map by the id of each notice's issuer. */
  synchronized Map<Integer, RetirementNotice> getRetirementNotices() {
    Map<Integer, RetirementNotice> noticesByIssuerId = new HashMap<>();
    for (RosterPost post : roster.posts()) {
      RetirementNotice notice = getEntry(post.name()).retirementNotice();
      if (notice != null && roster.isMember(post.id()) && roster.isMember(notice.senderId())) {
        noticesByIssuerId.put(post.id(), notice);
      }
    }
    return noticesByIssuerId;
  }

  synchronized void setRetirementNotices(Map<Integer, RetirementNotice> noticesByIssuerId) {
    for (RosterPost post : roster.posts()) {
      Entry entry = getEntry(post.name());
      RetirementNotice notice = noticesByIssuerId.get(post.id());
      if (!Objects.equals(entry.retirementNotice(), notice)) {
        entriesByPostName.put(
            post.name(),
            new Entry(
                entry.address(),
                entry.rosterAddress(),
                entry.profile(),
                notice,
                entry.disclosedAddress()));
      }
    }
    retiringPostNames =
        noticesByIssuerId.keySet().stream()
            .sorted()
            .map(postId -> roster.getPost(postId).name())
            .toList();
  }

  /** Returns the base URL of each post's HTTP API. */
  public synchronized Map<String, String> getUrlsByPostName() {
    if (cachedUrls == null) {
      cachedUrls = Map.copyOf(computeUrls());
    }
    return cachedUrls;
  }

  private Map<String, String> computeUrls() {
    Map<String, String> urls = new TreeMap<>(bundled.urlsByPostName());
    for (RosterPost post : roster.posts()) {
      PeerProfile profile = getEntry(post.name()).profile();
      if (profile != null) {
        urls.put(post.name(), profile.formatUrl(getHost(post)));
      }
    }
    return urls;
  }

  /** Returns null for a post that was never heard, or that has another protocol version. */
  public synchronized @Nullable String findBuild(String postName) {
    PeerProfile profile = getEntry(postName).profile();
    return profile == null || otherVersionsByPostName.containsKey(postName)
        ? null
        : profile.build();
  }

  public synchronized @Nullable Integer findProtocolVersion(String postName) {
    PeerProfile profile = getEntry(postName).profile();
    Integer otherVersion = otherVersionsByPostName.get(postName);
    if (otherVersion != null || profile == null) {
      return otherVersion;
    }
    return profile.protocolVersion();
  }

  /** Returns the running posts whose cluster version prevents a session with this one. */
  public synchronized Map<String, Integer> getOtherVersionsByPostName() {
    return new TreeMap<>(otherVersionsByPostName);
  }

  /** Makes the transport look for {@code post} at {@code address}. */
  public synchronized void assignAddress(RosterPost post, HostPort address) {
    recordAddress(post.id(), address);
    hasAssignment = true;
  }

  public synchronized Map<String, Entry> getEntries() {
    return new TreeMap<>(entriesByPostName);
  }

  int getLocalPostId() {
    return localPostId;
  }

  public synchronized Roster getRoster() {
    return roster;
  }

  synchronized void setRoster(Roster newRoster) {
    roster = newRoster;
    cachedUrls = null;
    roster.posts().stream()
        .filter(RosterPost::retired)
        .forEach(post -> otherVersionsByPostName.remove(post.name()));
    updateLocalProfile();
    recordDisclosedAddress();
  }

  /** Returns whether {@code post} was a member while this post had its present roster address. */
  synchronized boolean knowsLocalAddress(RosterPost post) {
    return roster.getPost(localPostId).address().equals(getEntry(post.name()).disclosedAddress());
  }

  private void recordDisclosedAddress() {
    for (RosterPost post : roster.posts()) {
      if (!post.retired() && roster.isMember(localPostId)) {
        Entry entry = getEntry(post.name());
        entriesByPostName.put(
            post.name(),
            new Entry(
                entry.address(),
                entry.rosterAddress(),
                entry.profile(),
                entry.retirementNotice(),
                roster.getPost(localPostId).address()));
      }
    }
  }

  /** Returns whether an address was assigned since the previous call. */
  synchronized boolean takeAssignment() {
    boolean hadAssignment = hasAssignment;
    hasAssignment = false;
    return hadAssignment;
  }

  /** Returns the addresses at which to look for {@code post}, the likeliest first. */
  synchronized List<HostPort> getCandidates(RosterPost post) {
    return Stream.of(
            getAddress(post),
            getEntry(post.name()).address(),
            bundled.addressesByPostName().get(post.name()),
            post.address())
        .filter(Objects::nonNull)
        .distinct()
        .map(HostPort::parse)
        .toList();
  }

  synchronized PeerProfile getLocalProfile() {
    return Objects.requireNonNull(getEntry(roster.getPost(localPostId).name()).profile());
  }

  synchronized void recordAddress(int postId, HostPort address) {
    cachedUrls = null;
    RosterPost post = roster.getPost(postId);
    Entry previous = getEntry(post.name());
    Entry entry =
        new Entry(
            address.toString(),
            post.address(),
            previous.profile(),
            previous.retirementNotice(),
            previous.disclosedAddress());
    if (!entry.equals(entriesByPostName.put(post.name(), entry)) && postId == localPostId) {
      updateLocalProfile();
    }
  }

  synchronized void recordProfile(int postId, PeerProfile profile) {
    cachedUrls = null;
    String name = roster.getPost(postId).name();
    Entry entry = getEntry(name);
    entriesByPostName.put(
        name,
        new Entry(
            entry.address(),
            entry.rosterAddress(),
            profile,
            entry.retirementNotice(),
            entry.disclosedAddress()));
  }

  /** Returns whether the post's version has changed. */
  synchronized boolean recordUnsupportedVersion(int postId, @Nullable Integer version) {
    String name = roster.getPost(postId).name();
    Integer previous =
        version == null
            ? otherVersionsByPostName.remove(name)
            : otherVersionsByPostName.put(name, version);
    return !Objects.equals(version, previous);
  }

  /** While this machine has its roster address, the source address of its packets is no move. */
  private void updateLocalProfile() {
    if (roster.isMember(localPostId)) {
      HostPort rosterAddress = HostPort.parse(roster.getPost(localPostId).address());
      recordProfile(
          localPostId,
          rosterAddress.isOfThisMachine()
              ? localProfile.withDefaultHost(rosterAddress.host())
              : localProfile);
    }
  }

  /** A host name follows a post that moves, and its certificate has that name. */
  private String getHost(RosterPost post) {
    HostPort rosterAddress = HostPort.parse(post.address());
    return (rosterAddress.isLiteral() ? HostPort.parse(getAddress(post)) : rosterAddress).host();
  }

  private Entry getEntry(String postName) {
    return entriesByPostName.getOrDefault(postName, Entry.EMPTY);
  }
}
