package org.trackpicture.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.load.FieldTrackPlan.Feed;
import org.trackpicture.lab.load.FieldTrackPlan.IdStyle;

/** Draws the sensors and tracks of a field load from its seed. Every post has the same mix. */
final class FieldPlanner {
  /** The radars alone need 2.5 tracks per report a second. */
  static final double MIN_TRACKS_PER_REPORT_RATE = 2.7;

  /** The share of all reports that are duplicates or late. */
  static final double REDUNDANT_REPORT_SHARE = 0.1;

  private static final double RADAR_REPORT_SHARE = 0.45;
  private static final double HIGH_RATE_REPORT_SHARE = 0.3;
  private static final double TRANSPONDER_REPORT_SHARE = 0.15;
  private static final int RADARS_PER_POST = 4;
  private static final double MIN_SCAN_MILLIS = 1000;
  private static final double MAX_SCAN_MILLIS = 10_000;
  private static final double SCAN_JITTER_FRACTION = 0.01;
  private static final double BURST_PROBABILITY = 1.0 / 3;
  private static final double HIGH_RATE_JITTER_FRACTION = 0.1;

  /**
   * One transponder track in five is an aircraft's, which reports ten times as often as a vessel.
   */
  private static final int VESSELS_PER_AIRCRAFT = 4;

  private static final double VESSEL_INTERVAL_FACTOR = 10;

  private static final double SHORT_LIVED_RADAR_TRACK_SHARE = 0.1;
  private static final double TWO_POST_TRACK_SHARE = 0.2;
  private static final double UUID_SHARE = 0.2;

  /** The churn's range holds at this rate, and changes in proportion to the rate. */
  private static final double REFERENCE_REPORTS_PER_SECOND = 20_000;

  private final LoadSettings settings;
  private final Random random;
  private final double[] postShares;
  private final List<List<FieldSensor>> radarsByPost;
  private final double shortLifetimeMillis;
  private final List<FieldTrackPlan> plans = new ArrayList<>();
  private int postStartIndex;
  private int postEndIndex;

  /** Carried from post to post, since one high-rate track can exceed a small post's share. */
  private double unplannedHighRatePerSecond;

  private FieldPlanner(LoadSettings settings) {
    this.settings = settings;
    random = new Random(Hashes.mixBits(settings.seed()));
    postShares = ZipfShares.drawShares(settings, random);
    radarsByPost = settings.posts().stream().map(post -> drawRadars()).toList();
    double churnPerSecond = random.nextDouble(100, 150);
    double radarTrackCount =
        RADAR_REPORT_SHARE
            * REFERENCE_REPORTS_PER_SECOND
            * (MIN_SCAN_MILLIS + MAX_SCAN_MILLIS)
            / 2000;
    shortLifetimeMillis = 1000 * SHORT_LIVED_RADAR_TRACK_SHARE * radarTrackCount / churnPerSecond;
  }

  static List<FieldTrackPlan> planTracks(LoadSettings settings) {
    FieldPlanner planner = new FieldPlanner(settings);
    double cumulativeShare = 0;
    for (int postIndex = 0; postIndex < planner.postShares.length; postIndex++) {
      cumulativeShare += planner.postShares[postIndex];
      planner.addPostTracks(postIndex, (int) Math.round(cumulativeShare * settings.trackCount()));
    }
    return planner.plans;
  }

  private void addPostTracks(int postIndex, int endIndex) {
    postStartIndex = plans.size();
    postEndIndex = endIndex;
    double reportsPerSecond = postShares[postIndex] * settings.reportsPerSecond();
    addHighRateTracks(postIndex, HIGH_RATE_REPORT_SHARE * reportsPerSecond);
    addRadarTracks(postIndex, RADAR_REPORT_SHARE * reportsPerSecond);
    addTransponderTracks(postIndex, TRANSPONDER_REPORT_SHARE * reportsPerSecond);
  }

  /**
   * Scans come in pairs around the middle of their range, so every seed has as many radar tracks.
   */
  private List<FieldSensor> drawRadars() {
    List<FieldSensor> radars = new ArrayList<>();
    while (radars.size() < RADARS_PER_POST) {
      double scanMillis = random.nextDouble(MIN_SCAN_MILLIS, MAX_SCAN_MILLIS);
      radars.add(drawRadar(scanMillis));
      radars.add(drawRadar(MIN_SCAN_MILLIS + MAX_SCAN_MILLIS - scanMillis));
    }
    return radars;
  }

  private FieldSensor drawRadar(double scanMillis) {
    return new FieldSensor(
        new Noise(drawTenths(10, 45), drawTenths(1, 3), drawTenths(1, 6)),
        scanMillis,
        SCAN_JITTER_FRACTION,
        random.nextDouble() < BURST_PROBABILITY
            ? random.nextInt(FieldSensor.BURST_INTERVAL_MILLIS)
            : FieldSensor.NO_BURSTS);
  }

  private double drawTenths(int minimum, int maximum) {
    return random.nextInt(10 * minimum, 10 * maximum + 1) / 10.0;
  }

  private void addHighRateTracks(int postIndex, double reportsPerSecond) {
    unplannedHighRatePerSecond += reportsPerSecond;
    while (unplannedHighRatePerSecond > 0 && plans.size() < postEndIndex) {
      double hertz = random.nextDouble(10, 20);
      unplannedHighRatePerSecond -= hertz;
      DomainProfile profile = drawProfile();
      FieldSensor sensor =
          new FieldSensor(
              profile.sensor().getNoise(false, 0),
              1000 / hertz,
              HIGH_RATE_JITTER_FRACTION,
              FieldSensor.NO_BURSTS);
      addTrack(profile, postIndex, unused -> sensor, IdStyle.HOME, false);
    }
  }

  private void addRadarTracks(int postIndex, double reportsPerSecond) {
    for (int radarIndex : IntStream.range(0, RADARS_PER_POST).toArray()) {
      IntFunction<FieldSensor> radarByPost = index -> radarsByPost.get(index).get(radarIndex);
      long trackCount =
          Math.round(
              reportsPerSecond
                  / RADARS_PER_POST
                  * radarByPost.apply(postIndex).intervalMillis()
                  / 1000);
      for (int count = 0; count < trackCount && plans.size() < postEndIndex; count++) {
        addTrack(
            drawProfile(),
            postIndex,
            radarByPost,
            IdStyle.HOME,
            random.nextDouble() < SHORT_LIVED_RADAR_TRACK_SHARE);
      }
    }
  }

  /**
   * The post's remaining tracks are like ADS-B and AIS; their intervals follow from their count.
   */
  private void addTransponderTracks(int postIndex, double reportsPerSecond) {
    int trackCount = postEndIndex - plans.size();
    int aircraftCount = trackCount / (VESSELS_PER_AIRCRAFT + 1);
    double aircraftIntervalMillis =
        1000
            * (aircraftCount + (trackCount - aircraftCount) / VESSEL_INTERVAL_FACTOR)
            / reportsPerSecond;
    for (int count = 0; count < trackCount; count++) {
      boolean isAircraft = count < aircraftCount;
      DomainProfile profile = isAircraft ? DomainProfile.AIR : DomainProfile.SEA;
      FieldSensor sensor =
          new FieldSensor(
              profile.sensor().getNoise(false, 0),
              aircraftIntervalMillis * (isAircraft ? 1 : VESSEL_INTERVAL_FACTOR),
              profile.sensor().jitterFraction(),
              FieldSensor.NO_BURSTS);
      addTrack(profile, postIndex, unused -> sensor, IdStyle.GLOBAL, false);
    }
  }

  private void addTrack(
      DomainProfile profile,
      int postIndex,
      IntFunction<FieldSensor> sensorByPost,
      IdStyle usualIdStyle,
      boolean isShortLived) {
    int secondPostIndex =
        random.nextDouble() < TWO_POST_TRACK_SHARE ? drawOtherPost(postIndex) : postIndex;
    IdStyle idStyle =
        !isShortLived && random.nextDouble() < UUID_SHARE ? IdStyle.UUID : usualIdStyle;
    plans.add(
        new FieldTrackPlan(
            plans.size(),
            profile,
            new Feed(sensorByPost.apply(postIndex), postIndex),
            new Feed(sensorByPost.apply(secondPostIndex), secondPostIndex),
            isShortLived ? shortLifetimeMillis : Double.POSITIVE_INFINITY,
            idStyle,
            idStyle == IdStyle.HOME ? plans.size() - postStartIndex + 1 : plans.size(),
            postEndIndex - postStartIndex));
  }

  /** Draws in proportion to the shares, so that a post gains about as many reports as it loses. */
  private int drawOtherPost(int postIndex) {
    double remainingShare = random.nextDouble() * (1 - postShares[postIndex]);
    for (int index = 0; index < postShares.length; index++) {
      remainingShare -= index == postIndex ? 0 : postShares[index];
      if (remainingShare < 0) {
        return index;
      }
    }
    return postIndex;
  }

  private DomainProfile drawProfile() {
    double quantile = random.nextDouble();
    if (quantile < 0.5) {
      return DomainProfile.AIR;
    }
    return quantile < 0.8 ? DomainProfile.LAND : DomainProfile.SEA;
  }
}
