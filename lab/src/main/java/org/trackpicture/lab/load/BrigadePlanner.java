package org.trackpicture.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the tracks of a {@link LoadMix#BRIGADE} load among posts, domains and report rates. */
final class BrigadePlanner {
  private static final double HOT_TRACK_SHARE = 0.01;
  private static final double HOT_REPORT_SHARE = 0.2;
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

  /** One in this many global tracks is reported by two posts. */
  private static final int SHARED_TRACK_STRIDE = 10;

  private final LoadSettings settings;
  private final int globalCount;

  /** The posts that divide the load that the radios leave: all posts if there are only radios. */
  private final int[] satelliteIndexes;

  private final List<BrigadeTrackPlan> plans = new ArrayList<>();

  private BrigadePlanner(LoadSettings settings) {
    this.settings = settings;
    globalCount = settings.trackCount() / 3;
    boolean onlyRadios = settings.posts().stream().allMatch(LoadPost::radio);
    satelliteIndexes =
        IntStream.range(0, settings.posts().size())
            .filter(index -> onlyRadios || !settings.posts().get(index).radio())
            .toArray();
  }

  static List<BrigadeTrackPlan> planTracks(LoadSettings settings) {
    BrigadePlanner planner = new BrigadePlanner(settings);
    planner.addTracks(true, planner.globalCount);
    planner.addTracks(false, settings.trackCount() - planner.globalCount);
    return planner.plans;
  }

  private void addTracks(boolean global, int trackCount) {
    double[] shares = getPostShares(global);
    int startIndex = plans.size();
    double cumulativeShare = 0;
    for (int postIndex = 0; postIndex < shares.length; postIndex++) {
      cumulativeShare += shares[postIndex];
      int postTrackCount =
          startIndex + (int) Math.round(cumulativeShare * trackCount) - plans.size();
      for (int offset = 0; offset < postTrackCount; offset++) {
        int index = plans.size();
        plans.add(
            planTrack(
                index,
                global,
                postIndex,
                global ? index : offset + 1,
                global ? globalCount : postTrackCount));
      }
    }
  }

  /** Returns each post's fraction of the global tracks or of the home tracks. */
  private double[] getPostShares(boolean global) {
    double[] shares = new double[settings.posts().size()];
    double radioShare = settings.radioReportsPerSecond() / settings.reportsPerSecond();
    Arrays.fill(shares, radioShare);
    double remainingShare = 1 - radioShare * (shares.length - satelliteIndexes.length);
    List<Integer> unsizedIndexes = new ArrayList<>();
    for (int postIndex : satelliteIndexes) {
      int ownedCount = settings.posts().get(postIndex).ownedTrackCount();
      if (global || ownedCount <= 0) {
        unsizedIndexes.add(postIndex);
        shares[postIndex] = 0;
      } else {
        int homeCount = Math.max(0, ownedCount - globalCount / satelliteIndexes.length);
        shares[postIndex] =
            Math.min(remainingShare, (double) homeCount / (settings.trackCount() - globalCount));
        remainingShare -= shares[postIndex];
      }
    }
    int[] receiverIndexes =
        unsizedIndexes.isEmpty()
            ? satelliteIndexes
            : unsizedIndexes.stream().mapToInt(Integer::intValue).toArray();
    for (int postIndex : receiverIndexes) {
      shares[postIndex] += remainingShare / receiverIndexes.length;
    }
    return shares;
  }

  private BrigadeTrackPlan planTrack(
      int index, boolean global, int postIndex, int firstSerial, int serialStride) {
    // A low-discrepancy sequence gives every post's index range the same mix of tracks.
    double quantile = (index + 1) * GOLDEN_RATIO_FRACTION % 1;
    boolean hot = quantile < HOT_TRACK_SHARE;
    DomainProfile profile =
        hot
            ? DomainProfile.ALL.get(Math.min(2, (int) (3 * quantile / HOT_TRACK_SHARE)))
            : selectOrdinaryProfile((quantile - HOT_TRACK_SHARE) / (1 - HOT_TRACK_SHARE));
    double trackShare = hot ? HOT_TRACK_SHARE / 3 : (1 - HOT_TRACK_SHARE) * profile.trackShare();
    double reportShare = (hot ? HOT_REPORT_SHARE : 1 - HOT_REPORT_SHARE) / 3;
    double intervalMillis =
        1000 * trackShare * settings.trackCount() / (reportShare * settings.reportsPerSecond());
    int secondPostIndex =
        global && index % SHARED_TRACK_STRIDE == 0 ? selectSecondPost(index, postIndex) : postIndex;
    intervalMillis *= BrigadeTrackSource.getReportsPerObservation(secondPostIndex != postIndex);
    return new BrigadeTrackPlan(
        index,
        profile,
        hot,
        intervalMillis,
        global,
        postIndex,
        secondPostIndex,
        firstSerial,
        serialStride);
  }

  private static DomainProfile selectOrdinaryProfile(double quantile) {
    if (quantile < DomainProfile.AIR.trackShare()) {
      return DomainProfile.AIR;
    }
    return quantile < 1 - DomainProfile.SEA.trackShare() ? DomainProfile.LAND : DomainProfile.SEA;
  }

  /** Only satellite posts share tracks, so that each radio post keeps its stated rate. */
  private int selectSecondPost(int index, int postIndex) {
    int rank = Arrays.binarySearch(satelliteIndexes, postIndex);
    if (rank < 0 || satelliteIndexes.length == 1) {
      return postIndex;
    }
    int distance = 1 + index / SHARED_TRACK_STRIDE % (satelliteIndexes.length - 1);
    return satelliteIndexes[(rank + distance) % satelliteIndexes.length];
  }
}
