package org.trackpicture.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Divides a field load among its posts, in proportion to a power of each post's rank. */
final class ZipfShares {
  private static final double MAX_EXPONENT = 4;
  private static final int BISECTION_COUNT = 40;

  private ZipfShares() {}

  /**
   * Returns each post's share. The seed decides the ranks; busy posts come first and radios last.
   * The shares are even where even shares already exceed the busiest post's.
   */
  static double[] drawShares(LoadSettings settings, Random random) {
    List<LoadPost> posts = settings.posts();
    List<Integer> indexesByRank =
        new ArrayList<>(IntStream.range(0, posts.size()).boxed().toList());
    Collections.shuffle(indexesByRank, random);
    indexesByRank.sort(
        Comparator.comparing(
            posts::get, Comparator.comparing(LoadPost::radio).thenComparing(post -> !post.busy())));
    double lowExponent = 0;
    double highExponent = MAX_EXPONENT;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double exponent = (lowExponent + highExponent) / 2;
      if (computeShares(settings, indexesByRank, exponent)[indexesByRank.get(0)]
          < settings.busiestPostShare()) {
        lowExponent = exponent;
      } else {
        highExponent = exponent;
      }
    }
    return computeShares(settings, indexesByRank, lowExponent);
  }

  /** What exceeds a radio's upper bound goes to the posts of higher rank. */
  private static double[] computeShares(
      LoadSettings settings, List<Integer> indexesByRank, double exponent) {
    double[] weights =
        IntStream.rangeClosed(1, indexesByRank.size())
            .mapToDouble(rank -> Math.pow(rank, -exponent))
            .toArray();
    boolean onlyRadios = settings.posts().stream().allMatch(LoadPost::radio);
    double maxRadioShare =
        onlyRadios ? 1 : settings.radioReportsPerSecond() / settings.reportsPerSecond();
    double[] shares = new double[weights.length];
    double remainingWeight = Arrays.stream(weights).sum();
    double remainingShare = 1;
    for (int rank = weights.length - 1; rank >= 0; rank--) {
      int postIndex = indexesByRank.get(rank);
      shares[postIndex] =
          Math.min(
              remainingShare * weights[rank] / remainingWeight,
              settings.posts().get(postIndex).radio() ? maxRadioShare : 1);
      remainingShare -= shares[postIndex];
      remainingWeight -= weights[rank];
    }
    return shares;
  }
}
