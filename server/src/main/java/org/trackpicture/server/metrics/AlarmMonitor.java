package org.trackpicture.server.metrics;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.server.access.CertificateValidity;

/** Derives the alarms from a post's status. Thread-safe. */
public final class AlarmMonitor {
  public static final long MAX_LAG_MILLIS = 2_000;

  /** A gateway failover takes less. */
  private static final long MAX_FEDERATE_LAG_MILLIS = 10_000;

  private static final long MAX_SKEW_MILLIS = 2_000;
  private static final String DIGEST_MISMATCH_COUNTER = "picture_digest_mismatches";
  private static final long DIGEST_ALARM_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final Supplier<Map<String, Integer>> otherVersionsByPostName;
  private final Supplier<List<String>> retiringPostNames;
  private final List<CertificateValidity> certificates;
  private long digestMismatchCount;
  private long digestAlarmEndMillis;

  /**
   * Creates the monitor of one post.
   *
   * @param otherVersionsByPostName the running posts whose protocol version is not this post's
   * @param retiringPostNames the posts that state that this post is retired
   */
  public AlarmMonitor(
      Supplier<Map<String, Integer>> otherVersionsByPostName,
      Supplier<List<String>> retiringPostNames,
      List<CertificateValidity> certificates) {
    this.otherVersionsByPostName = otherVersionsByPostName;
    this.retiringPostNames = retiringPostNames;
    this.certificates = certificates;
  }

  public static List<Integer> getWithheldShards(PostStatus status) {
    List<PictureStatus.Shard> shards = status.picture().shards();
    return IntStream.range(0, shards.size())
        .filter(shard -> shards.get(shard).withheld())
        .boxed()
        .toList();
  }

  /** Returns the shards without a live member, which {@link PictureStatus#lagMillis} omits. */
  public static List<Integer> getUnreachableShards(PostStatus status) {
    return IntStream.range(0, status.shards().size())
        .filter(
            index -> {
              PostStatus.Shard shard = status.shards().get(index);
              return shard.grant() == null || !(shard.ownerAlive() || shard.standbyAlive());
            })
        .boxed()
        .toList();
  }

  /** A track can arrive before the roster that names its owner; the name is then the id. */
  public static String getPostName(Roster roster, int postId) {
    return postId < roster.posts().size() ? roster.getPost(postId).name() : "#" + postId;
  }

  public static int getTrackCount(PostStatus status) {
    return status.picture().shards().stream()
        .filter(shard -> !shard.withheld())
        .mapToInt(PictureStatus.Shard::trackCount)
        .sum();
  }

  public List<Alarm> getAlarms(PostStatus status) {
    List<Alarm> alarms = new ArrayList<>();
    List<String> self = List.of(getPostName(status.roster(), status.postId()));
    BiConsumer<Alarm.Kind, String> raise =
        (kind, detail) ->
            alarms.add(new Alarm(kind, self.get(0) + " " + detail, self, List.of(), 0));
    List<String> retiringNames = retiringPostNames.get();
    if (!retiringNames.isEmpty()) {
      raise.accept(
          Alarm.Kind.RETIRED,
          "is no longer in the roster of "
              + String.join(", ", retiringNames)
              + ", and does not share their picture");
    }
    if (status.state() == PostStatus.State.RECOVERING) {
      raise.accept(
          Alarm.Kind.RECOVERING,
          "has not caught up since it started"
              + describeStalledDisks(status)
              + describeAwaitedCommand(status));
    } else {
      if (status.state() == PostStatus.State.CUT_OFF) {
        raise.accept(
            Alarm.Kind.CUT_OFF,
            "has no contact with a quorum of "
                + status.roster().getQuorumSize()
                + " posts, or gets no updates from them"
                + describeAwaitedCommand(status));
      }
      if (status.picture().lagMillis() > MAX_LAG_MILLIS) {
        raise.accept(
            Alarm.Kind.LAGGING,
            "shows a picture that is up to " + status.picture().lagMillis() + " ms behind");
      }
      addShardAlarms(status, alarms);
      if (status.state() == PostStatus.State.CONNECTED) {
        status.federates().forEach(federate -> addFederateAlarm(federate, alarms));
      }
    }
    addProtocolAlarm(self.get(0), alarms);
    addHistoryAlarm(status, self.get(0), alarms);
    PostStatus.DiskRecovery recovery = status.diskRecovery();
    if (recovery != null) {
      String detail =
          recovery.shards().size()
              + " shards have resumed from disks after all their members restarted; "
              + self.get(0)
              + " had their updates until "
              + Instant.ofEpochMilli(recovery.lastSavedMillis()).truncatedTo(ChronoUnit.SECONDS)
              + ". If they saved later ones, the disks are old copies: run `admin restore`";
      alarms.add(new Alarm(Alarm.Kind.RESUMED_FROM_DISKS, detail, List.of(), recovery.shards(), 0));
    }
    for (CertificateValidity certificate : certificates) {
      certificate
          .findProblem(Instant.ofEpochMilli(status.clusterTimeMillis()))
          .ifPresent(
              problem ->
                  raise.accept(
                      Alarm.Kind.CERTIFICATE_EXPIRING,
                      "uses the certificate "
                          + certificate.file().getFileName()
                          + ", which "
                          + problem));
    }
    if (Math.abs(status.clockSkewMillis()) > MAX_SKEW_MILLIS) {
      raise.accept(
          Alarm.Kind.CLOCK_SKEW,
          "has a clock that is " + status.clockSkewMillis() + " ms from cluster time");
    }
    if (status.storageStalled()) {
      raise.accept(Alarm.Kind.STORAGE_STALLED, "cannot complete writes to its disk");
    }
    status
        .throttledSources()
        .forEach(
            throttled ->
                raise.accept(
                    Alarm.Kind.SOURCE_THROTTLED,
                    "refuses new tracks of source "
                        + throttled.source()
                        + ": "
                        + throttled.detail()));
    boolean hasRecentMismatch = hasRecentDigestMismatch(status);
    if (!status.conflictingPeerIds().isEmpty()) {
      raise.accept(
          Alarm.Kind.DIGEST_MISMATCH,
          "has other owners for the same epochs than "
              + status.conflictingPeerIds().stream()
                  .map(peerId -> getPostName(status.roster(), peerId))
                  .collect(Collectors.joining(", "))
              + ", so the picture is split");
    } else if (hasRecentMismatch) {
      raise.accept(
          Alarm.Kind.DIGEST_MISMATCH, "found that its replica differed from another post's");
    }
    return alarms;
  }

  static void addFederateAlarm(FederateStatus federate, List<Alarm> alarms) {
    String subject = "federate " + federate.name();
    if (!federate.isConnected()) {
      alarms.add(
          new Alarm(
              Alarm.Kind.FEDERATE_LOST,
              subject + " is not connected, so its tracks are not updated",
              List.of(),
              List.of(),
              0));
    } else if (federate.lagMillis() > MAX_FEDERATE_LAG_MILLIS) {
      alarms.add(
          new Alarm(
              Alarm.Kind.FEDERATE_LAGGING,
              "the tracks of "
                  + subject
                  + " are up to "
                  + federate.lagMillis() / 1000
                  + " s behind",
              List.of(),
              List.of(),
              federate.importedCount()));
    } else if (federate.refusedCount() > 0) {
      alarms.add(
          new Alarm(
              Alarm.Kind.FEDERATE_LAGGING,
              federate.refusedCount()
                  + " tracks of "
                  + subject
                  + " exceed the quota or are refused",
              List.of(),
              List.of(),
              federate.refusedCount()));
    }
  }

  private synchronized boolean hasRecentDigestMismatch(PostStatus status) {
    long count = status.counters().getOrDefault(DIGEST_MISMATCH_COUNTER, 0L);
    if (count > digestMismatchCount) {
      digestMismatchCount = count;
      digestAlarmEndMillis = status.clusterTimeMillis() + DIGEST_ALARM_MILLIS;
    }
    return status.clusterTimeMillis() < digestAlarmEndMillis;
  }

  /** Returns a suffix that names the command for which the post waits, or "". */
  public static String describeAwaitedCommand(PostStatus status) {
    return switch (status.history().awaitedCommand()) {
      case NONE -> "";
      case BOOTSTRAP ->
          "; it has no data and hears no post that has any, so if the cluster is new, run `admin bootstrap`";
      case RESTORE ->
          "; too many voters have old or empty disks, so unless their current ones return, run `admin restore`";
      case SET_ASIDE_DATA ->
          "; its data is no part of the quorum's history, so to join them, run `admin set-aside-data "
              + getPostName(status.roster(), status.postId())
              + "`, or `admin restore` to keep that data";
    };
  }

  private static void addHistoryAlarm(PostStatus status, String localName, List<Alarm> alarms) {
    List<String> names =
        status.history().foreignPeerIds().stream()
            .map(peerId -> getPostName(status.roster(), peerId))
            .toList();
    if (!names.isEmpty()) {
      String detail =
          localName
              + " exchanges nothing with posts whose data is of another history: "
              + String.join(", ", names)
              + describeAwaitedCommand(status);
      alarms.add(new Alarm(Alarm.Kind.HISTORY_MISMATCH, detail, names, List.of(), 0));
    }
  }

  private void addProtocolAlarm(String localName, List<Alarm> alarms) {
    Map<String, Integer> versions = otherVersionsByPostName.get();
    if (!versions.isEmpty()) {
      String detail =
          localName
              + " cannot connect to posts with another protocol version: "
              + versions.entrySet().stream()
                  .map(entry -> entry.getKey() + " has version " + entry.getValue())
                  .collect(Collectors.joining(", "));
      alarms.add(
          new Alarm(
              Alarm.Kind.PROTOCOL_MISMATCH, detail, List.copyOf(versions.keySet()), List.of(), 0));
    }
  }

  /** A member that has restarted is reachable, but no longer has its role. */
  static String describeLostMembers(PostStatus status, Set<String> postNames) {
    List<String> restartedNames =
        status.peers().stream()
            .filter(PostStatus.Peer::reachable)
            .map(peer -> getPostName(status.roster(), peer.postId()))
            .filter(postNames::contains)
            .sorted()
            .toList();
    List<String> unreachableNames =
        postNames.stream().filter(name -> !restartedNames.contains(name)).toList();
    List<String> clauses = new ArrayList<>();
    if (!unreachableNames.isEmpty()) {
      clauses.add(formatClause(unreachableNames, "is unreachable", "are unreachable"));
    }
    if (!restartedNames.isEmpty()) {
      clauses.add(formatClause(restartedNames, "has restarted", "have restarted"));
    }
    return String.join(", and ", clauses);
  }

  /** A post with a stalled disk takes no role. Returns an alarm's suffix, or "". */
  private static String describeStalledDisks(PostStatus status) {
    List<String> names =
        status.peers().stream()
            .filter(peer -> peer.reachable() && peer.storageStalled())
            .map(peer -> getPostName(status.roster(), peer.postId()))
            .sorted()
            .toList();
    return names.isEmpty()
        ? ""
        : "; " + formatClause(names, "has a full or stalled disk", "have full or stalled disks");
  }

  private static String formatClause(List<String> names, String singular, String plural) {
    return String.join(names.size() == 2 ? " and " : ", ", names)
        + " "
        + (names.size() == 1 ? singular : plural);
  }

  private static void addShardAlarms(PostStatus status, List<Alarm> alarms) {
    Map<Set<String>, List<Integer>> shardsByPosts = new LinkedHashMap<>();
    for (int index = 0; index < status.shards().size(); index++) {
      PostStatus.Shard shard = status.shards().get(index);
      Grant grant = shard.grant();
      if (shard.stopped()) {
        Set<String> posts = new TreeSet<>();
        if (grant != null) {
          posts.add(getPostName(status.roster(), grant.owner().postId()));
        }
        if (grant != null && !shard.standbyAlive()) {
          grant
              .standbys()
              .forEach(standby -> posts.add(getPostName(status.roster(), standby.postId())));
        }
        shardsByPosts.computeIfAbsent(posts, unused -> new ArrayList<>()).add(index);
      }
    }
    if (status.state() == PostStatus.State.CUT_OFF && shardsByPosts.size() > 1) {
      // Nearly every pair is unreachable from here, so one alarm stands for all of them.
      shardsByPosts =
          Map.of(
              shardsByPosts.keySet().stream()
                  .flatMap(Set::stream)
                  .collect(Collectors.toCollection(TreeSet::new)),
              shardsByPosts.values().stream().flatMap(List::stream).sorted().toList());
    }
    shardsByPosts.forEach(
        (posts, shards) -> {
          int trackCount =
              shards.stream()
                  .mapToInt(shard -> status.picture().shards().get(shard).trackCount())
                  .sum();
          String cause =
              posts.isEmpty()
                  ? "the recovery after force-roster or restore is not complete"
                  : describeLostMembers(status, posts);
          String detail =
              cause
                  + ": "
                  + trackCount
                  + " tracks in "
                  + shards.size()
                  + " shards have no owner, and no standby that can take over"
                  + describeStalledDisks(status);
          alarms.add(
              new Alarm(
                  Alarm.Kind.PAIR_UNREACHABLE, detail, List.copyOf(posts), shards, trackCount));
        });
    List<Integer> withheld = getWithheldShards(status);
    if (!withheld.isEmpty()) {
      String detail =
          "the tracks of shards "
              + withheld
              + " are not shown: they have not caught up since the post started";
      alarms.add(new Alarm(Alarm.Kind.SHARDS_WITHHELD, detail, List.of(), withheld, 0));
    }
  }
}
