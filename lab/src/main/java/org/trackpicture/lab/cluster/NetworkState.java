package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The network faults in force, by post index. It is stored between {@code lab} commands. */
final class NetworkState {
  /** Frames from {@code source} to {@code destination} are dropped. */
  record BlockedPath(int source, int destination) {}

  final List<LinkProfile> links = new ArrayList<>();
  final Set<Integer> isolatedPosts = new TreeSet<>();
  final Set<Integer> relocatedPosts = new TreeSet<>();
  final Set<BlockedPath> partitionPaths = new LinkedHashSet<>();
  final Set<BlockedPath> cutPaths = new LinkedHashSet<>();

  static NetworkState create(LabSpec spec) {
    NetworkState state = new NetworkState();
    spec.posts().stream().map(LabPost::link).filter(Objects::nonNull).forEach(state.links::add);
    return state;
  }

  void applyFault(Fault fault, LabSpec spec) {
    List<Integer> posts = fault.getPosts().stream().map(spec::getPostIndex).toList();
    switch (fault.action()) {
      case ISOLATE -> isolatedPosts.addAll(posts);
      case PARTITION -> {
        partitionPaths.clear();
        partitionPaths.addAll(getPathsBetweenGroups(fault, spec));
      }
      case END_PARTITION -> partitionPaths.clear();
      case CUT -> cutPaths.addAll(getPathsBetweenGroups(fault, spec));
      case END_CUT -> cutPaths.removeAll(getPathsBetweenGroups(fault, spec));
      case HEAL -> healLinks(posts);
      case SET_LINK -> posts.forEach(post -> links.set(post, changeLink(links.get(post), fault)));
      case RESET_LINK ->
          posts.forEach(
              post -> links.set(post, Objects.requireNonNull(spec.posts().get(post).link())));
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
      isolatedPosts.clear();
      partitionPaths.clear();
      cutPaths.clear();
    }
    posts.forEach(isolatedPosts::remove);
  }

  private static LinkProfile changeLink(LinkProfile link, Fault fault) {
    return new LinkProfile(
        (int) fault.amount(),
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
