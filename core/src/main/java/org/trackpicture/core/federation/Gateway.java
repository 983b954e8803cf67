package org.trackpicture.core.federation;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;

/**
 * This post's role as a gateway to one federate. It exports to each gateway that asks for it, and
 * imports through one link unless another post does. Two importers at once only cost capacity.
 */
final class Gateway {
  final Federate federate;
  final List<GatewayLink> links;
  private final LocalCluster cluster;
  private final UnaryOperator<String> detailFilter;
  private final Interval auditInterval = new Interval();
  private @Nullable Importer revokedImporter;
  private @Nullable GatewayLink importingLink;
  private int subscriptionCount;
  private long nextSubscriptionMillis;
  private long lastRunMillis;

  Gateway(
      LocalCluster cluster, Federate federate, int localKbps, UnaryOperator<String> detailFilter) {
    this.cluster = cluster;
    this.federate = federate;
    this.detailFilter = detailFilter;
    links =
        federate.gateways().stream()
            .map(remote -> new GatewayLink(cluster, federate, localKbps, remote))
            .toList();
  }

  /**
   * @param pictureLagMillis negative if this post can neither export nor import
   * @param otherImporterId another post that imports from the federate, or -1
   */
  void runDueTasks(long pictureLagMillis, int otherImporterId, long nowMillis) {
    // Another post can have imported later states than those that have waited for this one.
    boolean wasPaused = nowMillis - lastRunMillis > GatewayLink.TIMEOUT_MILLIS;
    lastRunMillis = nowMillis;
    Importer importer =
        pictureLagMillis < 0 || wasPaused ? null : selectImporter(otherImporterId, nowMillis);
    if (importer != null) {
      if (auditInterval.isDue(nowMillis, TimeBase.REFRESH_INTERVAL_MILLIS)
          && (federate.isRevoked() || findImporter(nowMillis) != null)) {
        importer.auditNextShard(nowMillis);
      }
      importer.submitTracks(nowMillis);
    } else if (importingLink != null) {
      importingLink.setImporter(null);
      importingLink = null;
    }
    links.forEach(link -> link.runDueTasks(pictureLagMillis, nowMillis));
  }

  private @Nullable Importer selectImporter(int otherImporterId, long nowMillis) {
    if (federate.isRevoked()) {
      revokedImporter =
          revokedImporter != null
              ? revokedImporter
              : new Importer(cluster, federate, 0, detailFilter);
      return revokedImporter;
    }
    Importer current = findImporter(nowMillis);
    if (otherImporterId >= 0) {
      return otherImporterId < cluster.postId() ? null : current;
    }
    GatewayLink usable =
        current != null || nowMillis < nextSubscriptionMillis
            ? null
            : links.stream().filter(link -> link.isUsable(nowMillis)).findFirst().orElse(null);
    if (usable != null) {
      links.forEach(link -> link.setImporter(null));
      importingLink = usable;
      usable.setImporter(new Importer(cluster, federate, ++subscriptionCount, detailFilter));
      nextSubscriptionMillis = nowMillis + GatewayLink.TIMEOUT_MILLIS;
    }
    // A stream outlasts an outage of all links, and then continues with the newest states.
    return importingLink == null ? null : importingLink.getImporter();
  }

  /** Returns the importer if its link is usable. */
  @Nullable Importer findImporter(long nowMillis) {
    return importingLink != null && importingLink.isUsable(nowMillis)
        ? importingLink.getImporter()
        : null;
  }
}
