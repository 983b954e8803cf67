package org.trackpicture.lab.load;

import java.util.random.RandomGenerator;

/**
 * One sensor of a multi-sensor load. It states its noise, but not its constant bias.
 *
 * @param statesVelocity whether its reports have a speed and a course
 */
public record Radar(
    int index,
    double latitude,
    double longitude,
    Noise noise,
    double northBiasMetres,
    double eastBiasMetres,
    int scanMillis,
    boolean statesVelocity) {

  static Radar drawRadar(int index, RandomGenerator random) {
    double biasMetres = random.nextDouble(50, 400);
    double biasRadians = random.nextDouble(2 * Math.PI);
    return new Radar(
        index,
        random.nextDouble(Area.THEATRE.south(), Area.THEATRE.north()),
        random.nextDouble(Area.THEATRE.west(), Area.THEATRE.east()),
        new Noise(random.nextInt(15, 201), random.nextInt(10, 31) / 10.0, random.nextInt(1, 7)),
        biasMetres * Math.cos(biasRadians),
        biasMetres * Math.sin(biasRadians),
        random.nextInt(1_000, SensorField.MAX_SCAN_MILLIS + 1),
        index % 4 != 0);
  }
}
