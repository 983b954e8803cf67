package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.transport.PeerDirectory;

/** The URLs that clients and consoles may use, and those of the posts that they must avoid. */
record PostDirectory(PeerDirectory peers) {
  /** Returns the known URLs of the roster's members, by name. */
  Map<String, String> getMemberUrls(Roster roster) {
    Map<String, String> urls = new TreeMap<>(peers.getUrlsByPostName());
    getRevokedNames(roster).forEach(urls::remove);
    return urls;
  }

  /** Returns a text that changes whenever a client must read the status again. */
  String getRosterTag(Roster roster) {
    return roster.version() + "." + peers.getUrlsByPostName().hashCode();
  }

  /** Adds the members of a status that tell a client which posts it may trust. */
  void addTo(ObjectNode status, Roster roster) {
    Map<String, String> urlsByPostName = peers.getUrlsByPostName();
    Map<String, String> memberUrls = getMemberUrls(roster);
    status.put("roster_version", roster.version()).put("post_urls_hash", urlsByPostName.hashCode());
    ArrayNode revokedPosts = status.putArray("revoked_posts");
    for (String name : getRevokedNames(roster)) {
      String url = urlsByPostName.get(name);
      revokedPosts
          .addObject()
          .put("name", name)
          .put("url", memberUrls.containsValue(url) ? null : url);
    }
  }

  static List<String> getRevokedNames(Roster roster) {
    return roster.posts().stream().filter(RosterPost::retired).map(RosterPost::name).toList();
  }
}
