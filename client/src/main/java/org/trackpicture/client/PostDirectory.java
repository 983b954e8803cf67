package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the posts: their URLs, which are revoked, and which one it uses. A
 * revocation is never forgotten, because a post's name is never reused. Thread-safe.
 */
final class PostDirectory {
  private final List<URI> urls;
  private final Map<String, URI> urlsByName;
  private final boolean discoversPosts;
  private final @Nullable RevocationFile revocationFile;
  private Set<String> revokedNames;
  private URI currentUrl;

  PostDirectory(
      List<URI> urls,
      Map<String, URI> urlsByName,
      Collection<String> revokedNames,
      boolean discoversPosts,
      @Nullable RevocationFile revocationFile) {
    this.urls = new ArrayList<>(urls.stream().distinct().toList());
    this.urlsByName = new HashMap<>(urlsByName);
    this.revokedNames = Set.copyOf(revokedNames);
    this.discoversPosts = discoversPosts;
    this.revocationFile = revocationFile;
    currentUrl = urls.get(0);
  }

  synchronized Set<String> getRevokedNames() {
    if (revocationFile != null) {
      revocationFile.getNames().forEach(this::distrustPost);
    }
    return revokedNames;
  }

  /** Returns the URL to use. It belongs to a revoked post only if every URL does. */
  synchronized URI getCurrentUrl() {
    if (findRevokedName(currentUrl) != null) {
      leavePost(currentUrl);
    }
    return currentUrl;
  }

  /** Returns the usable URLs other than {@code url}, starting with the one after it. */
  synchronized List<URI> getAlternatives(URI url) {
    List<URI> alternatives = new ArrayList<>(urls);
    Collections.rotate(alternatives, -urls.indexOf(url));
    alternatives.removeIf(other -> other.equals(url) || findRevokedName(other) != null);
    return alternatives;
  }

  /** Moves to the next post, unless another thread has already left {@code failedUrl}. */
  synchronized void leavePost(URI failedUrl) {
    getAlternatives(failedUrl).stream().findFirst().ifPresent(next -> changePost(failedUrl, next));
  }

  /** Moves to {@code nextUrl}, unless another thread has already left {@code failedUrl}. */
  synchronized void changePost(URI failedUrl, URI nextUrl) {
    if (currentUrl.equals(failedUrl)) {
      currentUrl = nextUrl;
    }
  }

  /** Returns the revoked post at {@code url}, or null if there is none or a member replaced it. */
  synchronized @Nullable String findRevokedName(URI url) {
    if (getRevokedNames().stream().noneMatch(name -> isSameServer(url, urlsByName.get(name)))) {
      return null;
    }
    List<String> names =
        urlsByName.keySet().stream()
            .filter(name -> isSameServer(url, urlsByName.get(name)))
            .toList();
    return revokedNames.containsAll(names) ? names.get(0) : null;
  }

  /** Stops this client from using a post whose revocation the cluster has yet to decide. */
  synchronized void distrustPost(String name) {
    Set<String> names = new HashSet<>(revokedNames);
    if (names.add(name)) {
      revokedNames = Set.copyOf(names);
    }
  }

  synchronized void recordRevocation(String name) {
    distrustPost(name);
    if (revocationFile != null) {
      revocationFile.addName(name);
    }
  }

  /** Records that the revoked post {@code name} has answered at {@code url}. */
  synchronized void recordRevokedUrl(String name, URI url) {
    urlsByName.put(name, url);
  }

  /** Learns from the document of {@code GET /v1/status} or from a stream's status message. */
  synchronized void applyStatus(JsonNode status) {
    for (JsonNode post : status.path("revoked_posts")) {
      String name = post.path("name").asText();
      recordRevocation(name);
      if (post.hasNonNull("url")) {
        urlsByName.put(name, URI.create(post.path("url").asText()));
      }
    }
    for (JsonNode post : status.path("posts")) {
      String name = post.path("name").asText();
      if (post.hasNonNull("url") && !revokedNames.contains(name)) {
        setPostUrl(name, URI.create(post.path("url").asText()));
      }
    }
  }

  private void setPostUrl(String name, URI url) {
    URI previousUrl = urlsByName.put(name, url);
    if (url.getHost() != null && (discoversPosts || isListed(previousUrl)) && !isListed(url)) {
      urls.add(url);
    }
  }

  private boolean isListed(@Nullable URI url) {
    return urls.stream().anyMatch(listed -> isSameServer(listed, url));
  }

  private static boolean isSameServer(URI url, @Nullable URI other) {
    return other != null
        && url.getPort() == other.getPort()
        && url.getHost().equalsIgnoreCase(other.getHost());
  }
}
