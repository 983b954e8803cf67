package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;

/** One bearer of this post, with the peers whose traffic it paces. */
final class LocalBearer {
  final int index;
  final int configuredKbps;
  final AccessLink accessLink;
  final UplinkScheduler scheduler;
  final List<Peer> peers = new ArrayList<>();
  final SilenceMeter silence = new SilenceMeter();

  /** On the clock of the {@link FailureDetector}. */
  long lastArrivalMillis = Long.MIN_VALUE / 2;

  LocalBearer(int index, int configuredKbps, AccessLink accessLink) {
    this.index = index;
    this.configuredKbps = configuredKbps;
    this.accessLink = accessLink;
    scheduler = new UplinkScheduler(accessLink);
  }
}
