package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Domain;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.metrics.Alarm;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.OutboxEntry;
import org.trackpicture.server.report.ReportFields;

/** Builds the JSON of {@code /v1/status} and of a stream's {@code status} message. */
final class StatusDocument {
  private final ApiSettings apiSettings;
  private final ClusterSettings clusterSettings;
  private final AlarmMonitor alarmMonitor;
  private final PostMetrics metrics;
  private final FanOut fanOut;
  private final Outbox outbox;

  StatusDocument(
      ApiSettings apiSettings,
      ClusterSettings clusterSettings,
      AlarmMonitor alarmMonitor,
      PostMetrics metrics,
      FanOut fanOut,
      Outbox outbox) {
    this.apiSettings = apiSettings;
    this.clusterSettings = clusterSettings;
    this.alarmMonitor = alarmMonitor;
    this.metrics = metrics;
    this.fanOut = fanOut;
    this.outbox = outbox;
  }

  ObjectNode buildStreamStatus(PostStatus status) {
    ObjectNode message = JsonNodeFactory.instance.objectNode().put("type", "status");
    addSummary(status, message);
    return message;
  }

  ObjectNode buildStatus(PostStatus status, Credential caller) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    addSummary(status, document);
    document
        .put("track_count", AlarmMonitor.getTrackCount(status))
        .put("clock_skew_ms", status.clockSkewMillis())
        .put("process_started_at", ManagementFactory.getRuntimeMXBean().getStartTime())
        .put("storage_stalled", status.storageStalled())
        .put("expiry_ms", clusterSettings.expiryMillis())
        .put("quorum_size", status.roster().getQuorumSize())
        .put("next_post_id", status.roster().posts().size())
        .put("precision", ReportFields.getPublicName(clusterSettings.precision()))
        .put("stream_count", fanOut.getStatistics().streamCount())
        .put("base_map_url", apiSettings.baseMapFile() == null ? null : BaseMapEndpoint.PATH)
        .put("demo", apiSettings.demoControl() != null)
        .put("credential", caller.id())
        .put("role", caller.role().getPublicName());
    ObjectNode staleAfter = document.putObject("stale_after_ms");
    for (Domain domain : Domain.values()) {
      staleAfter.put(ReportFields.getPublicName(domain), domain.getStaleAfterMillis());
    }
    addPosts(status, document);
    ArrayNode shards = document.putArray("shards");
    for (int shard = 0; shard < status.shards().size(); shard++) {
      addShard(status, shard, shards.addObject());
    }
    FederateJson.addStatuses(status, clusterSettings.precision(), document.putArray("federates"));
    ArrayNode feeds = document.putArray("feeds");
    metrics.getFeeds().forEach(feed -> addFeed(feed, feeds.addObject()));
    return document;
  }

  private void addSummary(PostStatus status, ObjectNode target) {
    target
        .put("post", findPostName(status, status.postId()))
        .put("state", ReportFields.getPublicName(status.state()))
        .put("connected", status.state() == PostStatus.State.CONNECTED)
        .put("history_id", status.getDataHistory().formatId())
        .put("cluster_version", status.roster().clusterVersion())
        .put("state_since", status.stateSinceMillis())
        .put("time", status.clusterTimeMillis())
        .put("lag_ms", status.picture().lagMillis())
        .put("watched_lag_ms", status.picture().watchedLagMillis())
        .put("local_contact_count", fanOut.getLocalContacts().getUnknownCount())
        .put("local_known_count", fanOut.getLocalContacts().getKnownCount());
    List<OutboxEntry> entries = outbox.getEntries();
    long pendingCount = entries.stream().filter(entry -> entry.status().needsAttempt()).count();
    target
        .put("outbox_count", pendingCount)
        .put("outbox_refused_count", entries.size() - pendingCount);
    status.peers().stream()
        .filter(peer -> peer.postId() == status.postId())
        .forEach(self -> target.put("bearer", findBearerName(status, self)));
    new PostDirectory(apiSettings.peers()).addTo(target, status.roster());
    AlarmMonitor.getWithheldShards(status).forEach(target.putArray("withheld_shards")::add);
    AlarmMonitor.getUnreachableShards(status).forEach(target.putArray("unreachable_shards")::add);
    ArrayNode alarms = target.putArray("alarms");
    for (Alarm alarm : alarmMonitor.getAlarms(status)) {
      ObjectNode entry =
          alarms
              .addObject()
              .put("alarm", ReportFields.getPublicName(alarm.kind()))
              .put("detail", alarm.detail());
      alarm.posts().forEach(entry.putArray("posts")::add);
      alarm.shards().forEach(entry.putArray("shards")::add);
      entry.put("track_count", alarm.trackCount());
    }
  }

  private void addPosts(PostStatus status, ObjectNode document) {
    Map<Integer, ObjectNode> entriesById = new LinkedHashMap<>();
    for (PostStatus.Peer peer : status.peers()) {
      entriesById.put(peer.postId(), addBearers(status, peer, buildPost(status, peer)));
    }
    for (PostStatus.Shard shard : status.shards()) {
      Grant grant = shard.grant();
      if (grant != null) {
        ObjectNode owner = entriesById.get(grant.owner().postId());
        addCount(owner, "owned_shard_count", 1);
        addCount(
            owner, "owned_track_count", status.picture().shards().get(grant.shard()).trackCount());
        grant
            .standbys()
            .forEach(
                standby -> addCount(entriesById.get(standby.postId()), "standby_shard_count", 1));
      }
    }
    document.putArray("posts").addAll(entriesById.values());
    ObjectNode self = entriesById.remove(status.postId());
    document.putArray("peers").addAll(entriesById.values());
    for (String key : List.of("url", "link_class", "link_kbps", "relay")) {
      document.set(key, self == null ? null : self.get(key));
    }
  }

  private ObjectNode buildPost(PostStatus status, PostStatus.Peer peer) {
    RosterPost member = status.roster().getPost(peer.postId());
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", member.id())
        .put("name", member.name())
        .put("self", member.id() == status.postId())
        .put("url", apiSettings.peers().getUrlsByPostName().get(member.name()))
        .put("address", apiSettings.peers().getAddress(member))
        .put("build", apiSettings.peers().findBuild(member.name()))
        .put("protocol_version", apiSettings.peers().findProtocolVersion(member.name()))
        .put("reachable", peer.reachable())
        .put("lost_at", peer.lostAtMillis() == 0 ? null : Long.valueOf(peer.lostAtMillis()))
        .put("ready", peer.ready())
        .put("draining", peer.draining())
        .put("voter", member.voter())
        .put("link_class", peer.radio() ? "radio" : "satellite")
        .put("link_kbps", peer.linkKbps())
        .put("relay", findPostName(status, peer.relayId()))
        .put("round_trip_ms", peer.roundTripMillis())
        .put("lag_ms", peer.lagMillis())
        .put("failure_domain", member.failureDomain())
        .put("site", member.site().isEmpty() ? null : member.site())
        .put("owned_track_count", 0)
        .put("owned_shard_count", 0)
        .put("standby_shard_count", 0);
  }

  private static ObjectNode addBearers(PostStatus status, PostStatus.Peer peer, ObjectNode entry) {
    RosterPost member = status.roster().getPost(peer.postId());
    ArrayNode bearers = entry.put("bearer", findBearerName(status, peer)).putArray("bearers");
    for (Bearer bearer : member.getBearers()) {
      boolean isHeard = peer.bearers().heardBearers().contains(bearers.size());
      ObjectNode element =
          bearers.addObject().put("name", bearer.name()).put("link_kbps", bearer.linkKbps());
      if (peer.postId() == status.postId()) {
        element.put("up", isHeard);
      }
    }
    BearerPair path = peer.bearers().path();
    if (path != null && peer.postId() != status.postId()) {
      entry
          .putObject("path")
          .put("local", status.roster().getPost(status.postId()).findBearerName(path.local()))
          .put("remote", member.findBearerName(path.remote()));
    }
    return entry;
  }

  private static @Nullable String findBearerName(PostStatus status, PostStatus.Peer peer) {
    return status.roster().getPost(peer.postId()).findBearerName(peer.bearers().current());
  }

  private void addShard(PostStatus status, int shard, ObjectNode entry) {
    PostStatus.Shard ownership = status.shards().get(shard);
    PictureStatus.Shard replica = status.picture().shards().get(shard);
    Grant grant = ownership.grant();
    entry
        .put("shard", shard)
        .put("epoch", grant == null ? 0 : grant.epoch())
        .put("owner", grant == null ? null : findPostName(status, grant.owner().postId()))
        .put("standby", grant == null ? null : findPostName(status, grant.standby().postId()))
        .put("track_count", replica.withheld() ? 0 : replica.trackCount())
        .put("home", clusterSettings.shardMap().getHomeName(shard))
        .put("generation", grant == null ? 0 : grant.generation())
        .put("reason", grant == null ? null : ReportFields.getPublicName(grant.reason()))
        .put("granted_at", ownership.grantedAtMillis())
        .put("owner_alive", ownership.ownerAlive())
        .put("standby_alive", ownership.standbyAlive())
        .put("stopped", ownership.stopped())
        .put("withheld", replica.withheld())
        .put("lag_ms", replica.lagMillis());
    ArrayNode standbys = entry.putArray("standbys");
    if (grant != null) {
      grant.standbys().forEach(standby -> standbys.add(findPostName(status, standby.postId())));
    }
    PostStatus.OwnerChange change = ownership.ownerChange();
    if (change != null) {
      entry
          .putObject("owner_change")
          .put("previous_owner", findPostName(status, change.previousOwnerId()))
          .put("reason", ReportFields.getPublicName(change.reason()))
          .put("time", change.timeMillis());
    }
  }

  private static void addFeed(FeedCounters feed, ObjectNode entry) {
    entry
        .put("name", feed.getName())
        .put("protocol", feed.getProtocol())
        .put("connected", feed.isConnected());
    ObjectNode counters = entry.putObject("counters");
    feed.getCountsByEvent().forEach((event, count) -> counters.put(event, count.sum()));
    ObjectNode refused = entry.putObject("refused");
    feed.getRefusalsByReason().forEach((reason, count) -> refused.put(reason, count.sum()));
  }

  private static void addCount(@Nullable ObjectNode entry, String key, int amount) {
    if (entry != null) {
      entry.put(key, entry.path(key).asInt() + amount);
    }
  }

  private static @Nullable String findPostName(PostStatus status, int postId) {
    return postId < 0 ? null : AlarmMonitor.getPostName(status.roster(), postId);
  }
}
