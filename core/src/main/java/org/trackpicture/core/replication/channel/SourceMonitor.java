package org.trackpicture.core.replication.channel;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.link.Links;

/** Monitors a peer for as long as any log or stream has it as a source. */
public final class SourceMonitor {
  /** Time that a source gets to deliver current updates before another post is tried. */
  public static final long SOURCE_TRIAL_MILLIS = 3_000;

  private final Links links;
  private final Map<Integer, Integer> useCountsByPeer = new HashMap<>();

  public SourceMonitor(Links links) {
    this.links = links;
  }

  public void addSource(int peerId) {
    if (useCountsByPeer.merge(peerId, 1, Integer::sum) == 1) {
      links.setInterest(peerId, Links.Interest.PICTURE, true);
    }
  }

  public void removeSource(int peerId) {
    if (useCountsByPeer.merge(peerId, -1, Integer::sum) == 0) {
      links.setInterest(peerId, Links.Interest.PICTURE, false);
    }
  }
}
