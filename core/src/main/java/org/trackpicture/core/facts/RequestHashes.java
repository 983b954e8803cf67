package org.trackpicture.core.facts;

import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/** Recognizes the version that an earlier copy of a request has made. */
public final class RequestHashes {
  private RequestHashes() {}

  /** Returns a hash that is equal at every post. The text of a request has all of its values. */
  public static long hashRequest(Request request) {
    return Hashes.hashText(request.toString());
  }

  /** Returns whether the live {@code state} can have its position from {@code report}. */
  public static boolean hasPositionOf(
      TrackState state, Request.Report report, Precision precision) {
    return !state.dropped()
        && state.attributes().source().equals(report.source())
        && AccuracyRounding.canRoundTo(report, state.observation(), precision);
  }
}
