package org.trackpicture.lab.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Seeded random choices. */
public final class Draws {
  private Draws() {}

  /** Returns {@code count} different elements in random order. */
  public static <T> List<T> drawElements(List<T> elements, int count, RandomGenerator random) {
    if (count > elements.size()) {
      throw new IllegalArgumentException("cannot draw " + count + " of " + elements);
    }
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(random.nextLong()));
    return shuffled.subList(0, count);
  }

  /** Both bounds are inclusive. */
  static int drawInteger(int minimum, int maximum, RandomGenerator random) {
    if (maximum < minimum) {
      throw new IllegalArgumentException("the range " + minimum + ".." + maximum + " is empty");
    }
    return random.nextInt(minimum, maximum + 1);
  }
}
