package org.trackpicture.lab.simulator;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.TrackState;

/**
 * For a {@link FederatedWorkload}: no track outside the filter or with another marking crosses a
 * link, no fact returns to its cluster or passes through a third one, and no dropped track returns.
 */
final class OnlyExportedTracksCross implements Invariant {
  private final String clusterName;

  OnlyExportedTracksCross(String clusterName) {
    this.clusterName = clusterName;
  }

  /** The simulated link is not encrypted, and a stream has each id as text. */
  static void checkDatagram(byte[] datagram) {
    String text = new String(datagram, StandardCharsets.ISO_8859_1);
    if (text.contains("secret") || text.contains(FederatedWorkload.REMOTE)) {
      throw new Violation("OnlyExportedTracksCross", "a datagram to a federate holds " + text);
    }
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    String id = track.id();
    String source = track.attributes().source();
    if (Scope.isFederateSource(source)
        && !FederatedWorkload.FILTER.containsPosition(track.observation())) {
      throw createViolation(process + " shows " + track + ", which is outside the exported area");
    }
    if (id.startsWith(clusterName + ":")
        || id.replace("pool:", "").chars().filter(character -> character == ':').count() > 1
        || (Scope.isFederateSource(source)
            && !id.startsWith(FederatedWorkload.GLOBAL)
            && !id.startsWith(Scope.ofSource(source).cluster() + ":"))) {
      throw createViolation(process + " shows " + track + ", which has returned or was passed on");
    }
    if (id.contains(":" + FederatedWorkload.ENDED)
        && previous != null
        && !previous.attributes().decisions().dropOrigin().operator().isEmpty()
        && !track.dropped()) {
      throw createViolation(process + " shows " + track + " after its drop " + previous);
    }
  }
}
