package org.trackpicture.lab.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.TrackState;

/**
 * What each cluster must show for an id that several report. It knows only the saved requests. The
 * cluster with the index {@code i} raises only the kind of alert with that ordinal.
 */
final class SharedTrackModel {
  /** What one cluster has stated. */
  private static final class Contribution {
    boolean isReported;
    boolean hasAlert;

    /** A cancellation that another cluster made without showing the alert need not cross. */
    boolean isAlertOptional;

    /** By the kind's ordinal, whether a removal here can have ended another cluster's alert. */
    final boolean[] hasRemovedAlert = new boolean[AlertKind.values().length];

    @Nullable Affiliation amendment;
    long amendedAtMillis;

    /** A reuse elsewhere ends the amendment of a track that no local sensor reports. */
    boolean isAmendmentOptional;

    boolean awaitsReuse;
  }

  private final Contribution[] contributions;
  private final BiPredicate<Integer, Integer> areFederated;

  SharedTrackModel(int clusterCount, BiPredicate<Integer, Integer> areFederated) {
    contributions = new Contribution[clusterCount];
    Arrays.setAll(contributions, unused -> new Contribution());
    this.areFederated = areFederated;
  }

  boolean isReported(int cluster) {
    return contributions[cluster].isReported;
  }

  boolean hasAlert(int cluster) {
    return contributions[cluster].hasAlert;
  }

  void onReport(int cluster) {
    contributions[cluster].isReported = true;
    contributions[cluster].awaitsReuse = false;
  }

  void onAlert(int cluster) {
    contributions[cluster].hasAlert = true;
    contributions[cluster].isAlertOptional = false;
    for (Contribution contribution : contributions) contribution.hasRemovedAlert[cluster] = false;
  }

  /** {@code isShown} is whether {@code cluster} has shown the newest alert of {@code raiser}. */
  void onCancellation(int cluster, int raiser, boolean isShown) {
    if (cluster == raiser || isShown) contributions[raiser].hasAlert = false;
    else contributions[raiser].isAlertOptional = true;
  }

  void onAmendment(int cluster, @Nullable Affiliation affiliation, long timeMillis) {
    contributions[cluster].amendment = affiliation;
    contributions[cluster].amendedAtMillis = timeMillis;
    contributions[cluster].isAmendmentOptional = false;
  }

  void onOperatorDrop(int cluster) {
    Contribution own = contributions[cluster];
    own.isReported = false;
    own.hasAlert = false;
    own.isAmendmentOptional |= own.awaitsReuse;
    Arrays.fill(own.hasRemovedAlert, true);
  }

  void onReuse(int cluster, long timeMillis) {
    onAmendment(cluster, null, timeMillis);
    onReport(cluster);
    contributions[cluster].hasAlert = false;
    Arrays.fill(contributions[cluster].hasRemovedAlert, true);
    for (Contribution other : contributions) {
      other.isAmendmentOptional |= !other.isReported;
      other.awaitsReuse |= other != contributions[cluster];
    }
  }

  /** Returns how {@code track}, which {@code cluster} shows, breaks a rule, or null. */
  @Nullable String findDifference(int cluster, @Nullable TrackState track) {
    Contribution own = contributions[cluster];
    boolean isShown = track != null && !track.dropped();
    List<AlertKind> kinds =
        isShown
            ? track.attributes().alerts().stream().map(alert -> alert.kind()).toList()
            : List.of();
    boolean canBeShown = false;
    boolean isAmendmentKnown = !own.isAmendmentOptional;
    Contribution latest = own;
    for (int index = 0; index < contributions.length; index++) {
      Contribution stated = contributions[index];
      boolean isVisible = index == cluster || areFederated.test(cluster, index);
      AlertKind kind = AlertKind.values()[index];
      if (kinds.contains(kind) && !(isVisible && stated.hasAlert)) return "an extra " + kind;
      if (!isVisible) continue;
      if (stated.hasAlert
          && !stated.isAlertOptional
          && !own.hasRemovedAlert[index]
          && !kinds.contains(kind)) return "no " + kind;
      canBeShown |= stated.isReported || stated.hasAlert;
      isAmendmentKnown &= own.amendment != null || !stated.isAmendmentOptional;
      if (own.amendment == null && stated.amendedAtMillis > latest.amendedAtMillis) latest = stated;
    }
    if (isShown ? !canBeShown : own.isReported) return isShown ? "an extra track" : "no track";
    return isShown
            && isAmendmentKnown
            && latest.amendment != null
            && track.attributes().operatorAffiliation() != latest.amendment
        ? "no amendment to " + latest.amendment
        : null;
  }
}
