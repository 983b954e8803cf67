package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.TrackState;

/**
 * One post's part in the exchange of tracks with the roster's federates: its gateway roles, and the
 * status of each federate. {@code docs/federation.md} describes the rules.
 */
public final class Federation {
  private static final int STATUS_INTERVAL_MILLIS = 1_000;

  /** A federate is lost if no gateway has reported it for this long, which spans a failover. */
  private static final int STATUS_TIMEOUT_MILLIS = TimeBase.TAKEOVER_BOUND_MILLIS;

  /** A post whose picture is further behind leaves the role to the other gateway. */
  private static final int MAX_PICTURE_LAG_MILLIS = 2 * TimeBase.TAKEOVER_BOUND_MILLIS;

  private static final class State {
    final Interval statusInterval = new Interval();
    @Nullable Gateway gateway;
    @Nullable FederateStatus status;
    long statusMillis;
    long asOfMillis;
    int otherImporterId;
    long otherImporterMillis = Long.MIN_VALUE / 2;
  }

  private final LocalCluster cluster;
  private final ClusterView view;
  private final Messenger messenger;
  private final Map<String, State> statesByName = new TreeMap<>();
  private final Map<String, GatewayLink> linksByKey = new LinkedHashMap<>();
  private final Interval refreshInterval = new Interval();
  private List<Federate> federates = List.of();
  private UnaryOperator<String> detailFilter = detail -> detail;
  private long pictureLagMillis = -1;

  /** The rate of this post's link for which the gateways' links were created. */
  private int linkKbps;

  public Federation(LocalCluster cluster, ClusterView view, Messenger messenger) {
    this.view = view;
    this.cluster = cluster;
    this.messenger = messenger;
    messenger.registerHandler(FederateStatus.class, this::onStatus);
    cluster.picture().setChangeListener(this::onChanged);
  }

  public void setDetailFilter(UnaryOperator<String> detailFilter) {
    this.detailFilter = detailFilter;
  }

  /** Takes a datagram that the host has authenticated with {@code publicKey}. */
  public void onDatagram(String publicKey, byte[] datagram) {
    GatewayLink link = linksByKey.get(publicKey);
    if (link != null) {
      link.onDatagram(datagram);
    }
  }

  private void onChanged(TrackState state) {
    if (!linksByKey.isEmpty()) {
      linksByKey.values().forEach(link -> link.onChanged(state));
    }
  }

  private void onStatus(int senderId, FederateStatus status) {
    State state = statesByName.get(status.name());
    if (state != null) {
      long nowMillis = cluster.clock().getMonotonicMillis();
      state.otherImporterId = senderId;
      state.otherImporterMillis = nowMillis;
      recordStatus(state, status, nowMillis);
    }
  }

  private static void recordStatus(State state, FederateStatus status, long nowMillis) {
    state.status = status;
    state.statusMillis = nowMillis;
    state.asOfMillis = nowMillis - status.lagMillis();
  }

  public void runDueTasks() {
    List<Federate> rosterFederates = cluster.roster().get().federates();
    if (rosterFederates.isEmpty() && federates.isEmpty()) {
      return;
    }
    long nowMillis = cluster.clock().getMonotonicMillis();
    boolean isRefreshDue = refreshInterval.isDue(nowMillis, TimeBase.RELAY_HEARTBEAT_MILLIS);
    if (!rosterFederates.equals(federates) || (isRefreshDue && hasOtherRate())) {
      applyFederates(rosterFederates, nowMillis);
    }
    if (isRefreshDue) {
      assignRevokedFederates();
    }
    if (isRefreshDue && statesByName.values().stream().anyMatch(state -> state.gateway != null)) {
      pictureLagMillis = computePictureLagMillis();
    }
    for (State state : statesByName.values()) {
      if (state.gateway != null) {
        boolean hasOtherImporter =
            nowMillis - state.otherImporterMillis <= GatewayLink.TIMEOUT_MILLIS;
        state.gateway.runDueTasks(
            hasFasterGateway(state.gateway.federate) ? -1 : pictureLagMillis,
            hasOtherImporter ? state.otherImporterId : -1,
            nowMillis);
        if (isRefreshDue) {
          sendStatus(state, state.gateway, nowMillis);
        }
      }
    }
  }

  /** A gateway that has fallen or relocated to a radio serves only if no other can. */
  private boolean hasFasterGateway(Federate federate) {
    return view.isDegraded(cluster.postId())
        && view.getRoster().posts().stream()
            .filter(post -> federate.localGatewayNames().contains(post.name()))
            .anyMatch(post -> view.isReachable(post.id()) && !view.isDegraded(post.id()));
  }

  private int getPresentKbps() {
    int postId = cluster.postId();
    return view.isDegraded(postId)
        ? view.getLinkKbps(postId)
        : cluster.roster().get().getPost(postId).linkKbps();
  }

  private boolean hasOtherRate() {
    long presentKbps = getPresentKbps();
    return presentKbps > 2L * linkKbps || 2 * presentKbps < linkKbps;
  }

  /**
   * A changed federate gets new links, so nothing that an earlier filter selected is sent. So does
   * each one after a federate is added, whose name changes the conversion of ids, and after this
   * post's rate has changed.
   */
  private void applyFederates(List<Federate> newFederates, long nowMillis) {
    boolean renewsAll = newFederates.size() != federates.size() || hasOtherRate();
    linkKbps = renewsAll ? getPresentKbps() : linkKbps;
    federates = newFederates;
    String postName = cluster.roster().get().getPost(cluster.postId()).name();
    statesByName.keySet().retainAll(federates.stream().map(Federate::name).toList());
    linksByKey.clear();
    for (Federate federate : federates) {
      State state = statesByName.computeIfAbsent(federate.name(), unused -> new State());
      state.asOfMillis = state.status == null ? nowMillis : state.asOfMillis;
      if (renewsAll || state.gateway == null || !state.gateway.federate.equals(federate)) {
        state.gateway =
            federate.localGatewayNames().contains(postName) && !federate.isRevoked()
                ? new Gateway(cluster, federate, linkKbps, detailFilter)
                : null;
      }
      if (state.gateway != null) {
        state.gateway.links.forEach(link -> linksByKey.put(link.publicKey, link));
      }
    }
  }

  /**
   * The two fastest posts that remain remove a revoked federate's tracks, since it needs no key.
   */
  private void assignRevokedFederates() {
    for (Federate federate : federates) {
      if (federate.isRevoked()) {
        State state = Objects.requireNonNull(statesByName.get(federate.name()));
        int postId = cluster.postId();
        boolean isAssigned =
            Federate.selectGateways(
                    cluster.roster().get(),
                    post ->
                        (post.id() == postId || view.isReachable(post.id()))
                            && !view.isDegraded(post.id()))
                .stream()
                .anyMatch(post -> post.id() == postId);
        if (isAssigned != (state.gateway != null)) {
          state.gateway =
              isAssigned ? new Gateway(cluster, federate, linkKbps, detailFilter) : null;
        }
      }
    }
  }

  /** Returns -1 if this post cannot be a gateway now. */
  private long computePictureLagMillis() {
    PictureStatus picture = cluster.picture().getStatus();
    return picture.caughtUp()
            && picture.lagMillis() <= MAX_PICTURE_LAG_MILLIS
            && view.hasQuorumContact()
        ? Math.max(0, picture.lagMillis())
        : -1;
  }

  /** The other gateways get it ten times as often, because they take over when it stops. */
  private void sendStatus(State state, Gateway gateway, long nowMillis) {
    Importer importer = gateway.findImporter(nowMillis);
    if (importer == null) {
      return;
    }
    long asOfMillis = Math.max(state.asOfMillis, importer.getAsOfMillis());
    FederateStatus status = importer.getStatus(view.getLocalPostId(), nowMillis - asOfMillis);
    recordStatus(state, status, nowMillis);
    boolean isForAllPosts = state.statusInterval.isDue(nowMillis, STATUS_INTERVAL_MILLIS);
    for (RosterPost post : view.getRoster().posts()) {
      if (post.id() != view.getLocalPostId()
          && view.isReachable(post.id())
          && (isForAllPosts || gateway.federate.localGatewayNames().contains(post.name()))) {
        messenger.trySendOneWayMessage(post.id(), status);
      }
    }
  }

  /** Returns the status of each federate that is not revoked. */
  public List<FederateStatus> getStatuses() {
    long nowMillis = cluster.clock().getMonotonicMillis();
    List<FederateStatus> statuses = new ArrayList<>();
    for (Federate federate : federates) {
      State state = Objects.requireNonNull(statesByName.get(federate.name()));
      FederateStatus last = state.status;
      long ageMillis = nowMillis - state.statusMillis;
      if (!federate.isRevoked()) {
        statuses.add(
            last == null || ageMillis > STATUS_TIMEOUT_MILLIS
                ? new FederateStatus(federate.name(), -1, nowMillis - state.asOfMillis, 0, 0)
                : new FederateStatus(
                    last.name(),
                    last.gatewayId(),
                    last.lagMillis() + Math.max(0, ageMillis - STATUS_INTERVAL_MILLIS),
                    last.importedCount(),
                    last.refusedCount()));
      }
    }
    return List.copyOf(statuses);
  }
}
