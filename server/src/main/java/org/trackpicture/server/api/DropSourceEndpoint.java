package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;

/** Drops the tracks of one source, a part per request. */
final class DropSourceEndpoint {
  /** About a second of a satellite link's share for requests. */
  private static final int MAX_TRACK_COUNT = 10_000;

  /** A request that follows the previous one for its source within this time continues it. */
  private static final long PROGRESS_TIMEOUT_MILLIS = 60_000;

  private static final int MAX_PROGRESS_COUNT = 4;

  /** {@code keptIds} have another source, which only their owners can know. */
  private record Progress(Set<String> keptIds, long endMillis) {}

  private final Map<String, Progress> progressBySource =
      Collections.synchronizedMap(new LruMap<>(MAX_PROGRESS_COUNT));
  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;

  /** {@code omission} says why the source can have other tracks than {@code trackIds}. */
  private record Selection(List<String> trackIds, @Nullable String omission) {}

  DropSourceEndpoint(PostHandle post, FanOut fanOut, AuditLog auditLog) {
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
  }

  Route getRoute() {
    return new Route(
        HttpMethod.POST,
        "/v1/admin/drop-source",
        Permission.ADMINISTER,
        exchange -> {
          String source =
              JsonBodies.getText(
                  JsonBodies.parseObject(exchange.getBody(), List.of("source")), "source");
          if (source.isEmpty()) {
            throw ProblemException.createBadRequest("source is empty");
          }
          PostStatus status = post.getStatus();
          exchange.continueWhenDone(
              fanOut
                  .findTrackIds(source)
                  .thenCombine(
                      fanOut.findTrackIds(""),
                      (trackIds, unattributedIds) ->
                          new Selection(trackIds, findOmission(status, unattributedIds.size()))),
              selection -> dropTracks(exchange, source, selection));
        });
  }

  private static @Nullable String findOmission(PostStatus status, int unattributedCount) {
    if (status.state() != PostStatus.State.CONNECTED) {
      return "this post is " + ReportFields.getPublicName(status.state());
    }
    List<Integer> shards =
        IntStream.range(0, status.shards().size())
            .filter(
                shard ->
                    status.shards().get(shard).stopped()
                        || status.picture().shards().get(shard).withheld())
            .boxed()
            .toList();
    if (!shards.isEmpty()) {
      return "the shards " + shards + " are not current at this post";
    }
    if (status.picture().lagMillis() > AlarmMonitor.MAX_LAG_MILLIS) {
      return "this post's picture is " + status.picture().lagMillis() + " ms behind";
    }
    return unattributedCount == 0
        ? null
        : unattributedCount
            + " tracks that version 0.1.0 stored name no source; drop them by id, or let them expire";
  }

  /** Returns a modifiable set of those {@code trackIds} whose drop was recently superseded. */
  private Set<String> findKeptIds(String source, List<String> trackIds) {
    Progress progress = progressBySource.get(source);
    Set<String> keptIds = new HashSet<>();
    if (progress != null && post.getMonotonicMillis() < progress.endMillis()) {
      trackIds.stream().filter(progress.keptIds()::contains).forEach(keptIds::add);
    }
    return keptIds;
  }

  private void dropTracks(Exchange exchange, String source, Selection selection) {
    Set<String> keptIds = findKeptIds(source, selection.trackIds());
    List<String> trackIds =
        selection.trackIds().stream().filter(id -> !keptIds.contains(id)).toList();
    long nowMillis = post.getClusterTimeMillis();
    List<Request> requests =
        trackIds.stream()
            .limit(MAX_TRACK_COUNT)
            .<Request>map(id -> Request.Withdrawal.createSourceDrop(id, source, nowMillis))
            .toList();
    String remoteAddress = exchange.getRemoteAddress();
    exchange.continueWhenDone(
        new RequestTimer(post)
            .submitAuditedRequests(exchange, auditLog, "drop-source", source, requests),
        results -> {
          long droppedCount = results.stream().filter(Result.Saved.class::isInstance).count();
          // The owner supersedes the drop of a track that has changed since this post's picture.
          IntStream.range(0, results.size())
              .filter(index -> results.get(index) instanceof Result.Superseded)
              .forEach(index -> keptIds.add(trackIds.get(index)));
          long remainingCount = selection.trackIds().size() - droppedCount - keptIds.size();
          long endMillis = post.getMonotonicMillis() + PROGRESS_TIMEOUT_MILLIS;
          progressBySource.put(
              source, new Progress(remainingCount == 0 ? Set.of() : keptIds, endMillis));
          auditLog.appendEntry(
              exchange.getCredential(),
              remoteAddress,
              "drop-source",
              source,
              "dropped " + droppedCount + " of " + trackIds.size() + " tracks");
          if (remainingCount == 0 && selection.omission() != null) {
            throw new ProblemException(
                HttpResponseStatus.CONFLICT,
                "the request dropped "
                    + droppedCount
                    + " tracks, but others can remain: "
                    + selection.omission());
          }
          exchange.sendJson(
              JsonNodeFactory.instance
                  .objectNode()
                  .put("dropped_count", droppedCount)
                  .put("remaining_count", remainingCount));
        });
  }
}
