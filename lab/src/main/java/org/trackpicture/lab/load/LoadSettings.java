package org.trackpicture.lab.load;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The size and distribution of a synthetic load.
 *
 * @param trackCount tracks that are reporting at any time
 * @param reportsPerSecond mean rate over all posts, with duplicates and late reports
 * @param radioReportsPerSecond mean rate of each radio post, if there is also a satellite post; in
 *     a field load, its upper bound
 * @param radarNoiseMetres standard deviation of extra position noise on each axis
 * @param busiestPostShare in a field load, the share of the reports that the busiest post gets
 * @param renamingShare the share of reports that are followed by one with the same observation
 *     time, another label and another position
 */
public record LoadSettings(
    long seed,
    List<LoadPost> posts,
    int trackCount,
    double reportsPerSecond,
    double radioReportsPerSecond,
    double radarNoiseMetres,
    LoadMix mix,
    double busiestPostShare,
    double renamingShare) {
  public static final double DEFAULT_BUSIEST_POST_SHARE = 0.15;
  public static final int MAX_TRACK_COUNT = 4_000_000;

  public LoadSettings {
    posts = List.copyOf(posts);
    requireCondition(!posts.isEmpty(), "posts is empty");
    requireCondition(
        trackCount >= 1 && trackCount <= MAX_TRACK_COUNT,
        "trackCount " + trackCount + " is outside 1.." + MAX_TRACK_COUNT);
    requireCondition(
        reportsPerSecond > 0 && reportsPerSecond <= 50.0 * trackCount,
        "reportsPerSecond " + reportsPerSecond + " must be above 0 and at most 50 per track");
    long radioCount = posts.stream().filter(LoadPost::radio).count();
    requireCondition(
        radioReportsPerSecond >= 0
            && (radioCount == posts.size()
                || mix.isField()
                || radioCount * radioReportsPerSecond <= reportsPerSecond),
        "radioReportsPerSecond "
            + radioReportsPerSecond
            + " at "
            + radioCount
            + " radio posts is outside 0.."
            + reportsPerSecond
            + " in total");
    long ownedCount = posts.stream().mapToLong(LoadPost::ownedTrackCount).sum();
    requireCondition(
        ownedCount <= trackCount,
        "the sum " + ownedCount + " of ownedTrackCount exceeds trackCount " + trackCount);
    requireCondition(
        radarNoiseMetres >= 0 && radarNoiseMetres <= 10_000,
        "radarNoiseMetres " + radarNoiseMetres + " is outside 0..10000");
    requireCondition(
        !mix.isField() || trackCount >= FieldPlanner.MIN_TRACKS_PER_REPORT_RATE * reportsPerSecond,
        "trackCount "
            + trackCount
            + " of a field load must be at least "
            + FieldPlanner.MIN_TRACKS_PER_REPORT_RATE
            + " times reportsPerSecond "
            + reportsPerSecond);
    requireCondition(
        !mix.isField() || (ownedCount == 0 && radarNoiseMetres == 0),
        "ownedTrackCount and radarNoiseMetres do not apply to a field load");
  }

  /** Returns a load in which each radio post sends 1% of the reports, at most 200 per second. */
  public static LoadSettings create(
      long seed, List<LoadPost> posts, int trackCount, double reportsPerSecond) {
    double radioRate = Math.min(200, reportsPerSecond / Math.max(100, posts.size()));
    return new LoadSettings(
        seed, posts, trackCount, reportsPerSecond, radioRate, 0, LoadMix.BRIGADE, 0, 0);
  }

  /** Returns the brigade load: 16 satellite and 8 radio posts, 60,000 tracks, 20,000 reports/s. */
  public static LoadSettings createBrigade(long seed) {
    return new LoadSettings(
        seed, createPosts(16, 8), 60_000, 20_000, 200, 0, LoadMix.BRIGADE, 0, 0);
  }

  /**
   * Returns the division load: 72 satellite and 24 radio posts, and 10 times the brigade's rate.
   */
  public static LoadSettings createDivision(long seed) {
    return new LoadSettings(
        seed, createPosts(72, 24), 600_000, 200_000, 200, 0, LoadMix.BRIGADE, 0, 0);
  }

  /** Returns the field load: 18 fast and 6 radio posts, 60,000 tracks, 20,000 reports/s. */
  public static LoadSettings createField(long seed, LoadMix mix) {
    List<LoadPost> posts =
        createPosts(18, 6).stream().map(post -> new LoadPost(post.name(), post.radio())).toList();
    return new LoadSettings(
        seed, posts, 60_000, 20_000, 20_000, 0, mix, DEFAULT_BUSIEST_POST_SHARE, 0);
  }

  private static List<LoadPost> createPosts(int satelliteCount, int radioCount) {
    return IntStream.range(0, satelliteCount + radioCount)
        .mapToObj(
            index ->
                new LoadPost(
                    index == 0 ? "kestrel" : "post" + index,
                    index >= satelliteCount,
                    index == 0 ? 8_000 : 0,
                    false))
        .toList();
  }

  public LoadSettings withRadarNoise(double metres) {
    return new LoadSettings(
        seed,
        posts,
        trackCount,
        reportsPerSecond,
        radioReportsPerSecond,
        metres,
        mix,
        busiestPostShare,
        renamingShare);
  }

  /** Multiplies the track counts and the rates by {@code factor}. Each track keeps its rate. */
  public LoadSettings scaleBy(double factor) {
    List<LoadPost> scaledPosts =
        posts.stream()
            .map(
                post ->
                    new LoadPost(
                        post.name(),
                        post.radio(),
                        (int) (post.ownedTrackCount() * factor),
                        post.busy()))
            .toList();
    return new LoadSettings(
        seed,
        scaledPosts,
        (int) Math.max(1, Math.round(trackCount * factor)),
        reportsPerSecond * factor,
        radioReportsPerSecond * factor,
        radarNoiseMetres,
        mix,
        busiestPostShare,
        renamingShare);
  }

  private static void requireCondition(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
