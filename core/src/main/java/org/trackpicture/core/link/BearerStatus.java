package org.trackpicture.core.link;

import java.util.List;

/**
 * The state of this post's bearers, by their indexes in the roster.
 *
 * @param current the most preferred bearer that carries the traffic with any peer
 * @param heardBearers those on which a peer was heard lately
 */
public record BearerStatus(int current, List<Integer> heardBearers) {
  public static final BearerStatus PRIMARY = new BearerStatus(0, List.of(0));
}
