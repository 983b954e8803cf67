package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The network faults in force, by post index. It is stored between {@code lab} commands. */
public final class NetworkState {
  /** Frames from {@code source} to {@code destination} are dropped. */
  record BlockedPath(int source, int destination) {}

  final List<LinkProfile> links = new ArrayList<>();
  final Map<Integer, LinkProfile> backupLinksByPost = new TreeMap<>();
  final Set<Integer> jammedPosts = new TreeSet<>();
  final Set<Integer> isolatedPosts = new TreeSet<>();
  final Set<Integer> relocatedPosts = new TreeSet<>();
  final Set<BlockedPath> partitionPaths = new LinkedHashSet<>();
  final Set<BlockedPath> cutPaths = new LinkedHashSet<>();
  final Set<Integer> radioPosts = new TreeSet<>();
  final Set<Integer> postsReachingOnlyRadios = new TreeSet<>();
  final Set<Integer> receiveOnlyPosts = new TreeSet<>();
  final Map<Integer, Integer> flapPeriodMillisByPost = new TreeMap<>();
  final Map<Integer, Integer> mtuBytesByPost = new TreeMap<>();

  public static NetworkState create(LabSpec spec) {
    NetworkState state = new NetworkState();
    spec.posts().stream().map(LabPost::link).filter(Objects::nonNull).forEach(state.links::add);
    IntStream.range(0, spec.posts().size())
        .filter(post -> spec.posts().get(post).hasRadioLink())
        .forEach(state.radioPosts::add);
    for (int post = 0; post < spec.posts().size(); post++) {
      LinkProfile backupLink = spec.posts().get(post).backupLink();
      if (backupLink != null) {
        state.backupLinksByPost.put(post, backupLink);
      }
    }
    return state;
  }

  /** Returns the profile of each link by its number; see {@link NetworkLease#getBackupNumber}. */
  Map<Integer, LinkProfile> getLinksByNumber() {
    Map<Integer, LinkProfile> linksByNumber = new TreeMap<>();
    IntStream.range(0, links.size()).forEach(post -> linksByNumber.put(post, links.get(post)));
    backupLinksByPost.forEach(
        (post, link) -> linksByNumber.put(NetworkLease.getBackupNumber(post), link));
    return linksByNumber;
  }

  /** Returns whether the post's first bearer drops every frame. */
  public boolean isJammed(int post) {
    return jammedPosts.contains(post);
  }

  public LinkProfile getLink(int post) {
    return links.get(post);
  }

  public int getMtuBytes(int post) {
    return mtuBytesByPost.getOrDefault(post, LinkProfile.MTU_BYTES);
  }

  /** Returns 0 unless the link is down for the first half of each period. */
  public int getFlapPeriodMillis(int post) {
    return flapPeriodMillisByPost.getOrDefault(post, 0);
  }

  /** Returns whether every frame from {@code source} to {@code destination} is dropped. */
  public boolean blocksPath(int source, int destination) {
    BlockedPath path = new BlockedPath(source, destination);
    return isolatedPosts.contains(source)
        || isolatedPosts.contains(destination)
        || receiveOnlyPosts.contains(source)
        || (postsReachingOnlyRadios.contains(source) && !radioPosts.contains(destination))
        || (postsReachingOnlyRadios.contains(destination) && !radioPosts.contains(source))
        || partitionPaths.contains(path)
        || cutPaths.contains(path);
  }

  public void applyFault(Fault fault, LabSpec spec) {
    List<Integer> posts = fault.getPosts().stream().map(spec::getPostIndex).toList();
    switch (fault.action()) {
      case ISOLATE -> isolatedPosts.addAll(posts);
      case JAM -> jammedPosts.addAll(posts);
      case END_JAM -> jammedPosts.removeAll(posts);
      case FLAP -> posts.forEach(post -> flapPeriodMillisByPost.put(post, (int) fault.amount()));
      case REACH_ONLY_RADIOS -> postsReachingOnlyRadios.addAll(posts);
      case RECEIVE_ONLY -> receiveOnlyPosts.addAll(posts);
      case PARTITION -> {
        partitionPaths.clear();
        partitionPaths.addAll(getPathsBetweenGroups(fault, spec));
      }
      case END_PARTITION -> partitionPaths.clear();
      case CUT -> cutPaths.addAll(getPathsBetweenGroups(fault, spec));
      case END_CUT -> cutPaths.removeAll(getPathsBetweenGroups(fault, spec));
      case HEAL -> healLinks(posts);
      case SET_LINK, DEGRADE_LINK ->
          posts.forEach(post -> links.set(post, changeLink(links.get(post), fault)));
      case SET_MTU -> posts.forEach(post -> mtuBytesByPost.put(post, (int) fault.amount()));
      case RESET_LINK -> {
        posts.forEach(
            post -> links.set(post, Objects.requireNonNull(spec.posts().get(post).link())));
        posts.forEach(mtuBytesByPost::remove);
      }
      case RELOCATE ->
          posts.stream()
              .filter(post -> !relocatedPosts.remove(post))
              .toList()
              .forEach(relocatedPosts::add);
      default -> throw new IllegalArgumentException(fault + " is not a network fault");
    }
  }

  private void healLinks(List<Integer> posts) {
    if (posts.isEmpty()) {
      partitionPaths.clear();
      cutPaths.clear();
    }
    for (Set<Integer> faultyPosts :
        List.of(
            isolatedPosts,
            jammedPosts,
            postsReachingOnlyRadios,
            receiveOnlyPosts,
            flapPeriodMillisByPost.keySet())) {
      faultyPosts.removeIf(post -> posts.isEmpty() || posts.contains(post));
    }
  }

  private static LinkProfile changeLink(LinkProfile link, Fault fault) {
    return new LinkProfile(
        fault.action() == Fault.Action.SET_LINK ? (int) fault.amount() : link.kbps(),
        Objects.requireNonNullElse(fault.delayMillis(), link.delayMillis()),
        Objects.requireNonNullElse(fault.lossPercent(), link.lossPercent()));
  }

  private static Set<BlockedPath> getPathsBetweenGroups(Fault fault, LabSpec spec) {
    Set<BlockedPath> paths = new LinkedHashSet<>();
    for (List<String> sources : fault.oneWay() ? fault.groups().subList(0, 1) : fault.groups()) {
      for (String destination : fault.getPosts()) {
        if (!sources.contains(destination)) {
          sources.forEach(
              source ->
                  paths.add(
                      new BlockedPath(spec.getPostIndex(source), spec.getPostIndex(destination))));
        }
      }
    }
    return paths;
  }
}
