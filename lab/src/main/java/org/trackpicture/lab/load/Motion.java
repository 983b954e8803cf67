package org.trackpicture.lab.load;

import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Domain;
import org.trackpicture.lab.load.DomainProfile.Dynamics;

/** The true position and velocity of one object, which manoeuvres within its area. */
final class Motion {
  static final double METRES_PER_DEGREE = 111_200;
  private static final double CLIMB_METRES_PER_SECOND = 8;
  private static final double FLIGHT_LEVEL_METRES = 304.8;

  private final Dynamics dynamics;
  private final Area area;
  private final RandomGenerator random;
  private double targetSpeed;
  private double remainingTurnDegrees;
  private double targetAltitude;
  private double remainingLegSeconds;

  double latitude;
  double longitude;

  /** NaN for an object on the surface. */
  double altitude;

  double speed;
  double course;

  Motion(DomainProfile profile, RandomGenerator random) {
    this.dynamics = profile.dynamics();
    this.random = random;
    area =
        switch (profile.domain()) {
          case LAND -> random.nextDouble() < 0.15 ? Area.COASTAL_LAND : Area.INLAND;
          case SEA -> random.nextDouble() < 0.1 ? Area.GULF : Area.OPEN_SEA;
          default -> Area.THEATRE;
        };
    latitude = random.nextDouble(area.south(), area.north());
    longitude = random.nextDouble(area.west(), area.east());
    altitude = profile.domain() == Domain.AIR ? drawFlightLevel() : Double.NaN;
    targetAltitude = altitude;
    course = random.nextDouble(360);
    // Start in the stationary distribution, so that the first minutes are like all later ones.
    double stopSeconds = dynamics.stopProbability() * dynamics.meanStopSeconds();
    double moveSeconds = (1 - dynamics.stopProbability()) * dynamics.meanLegSeconds();
    boolean stopped = random.nextDouble(stopSeconds + moveSeconds) < stopSeconds;
    speed = stopped ? 0 : random.nextDouble(dynamics.minSpeed(), dynamics.maxSpeed());
    startLeg(stopped);
    advanceTime(dynamics.meanLegSeconds());
  }

  void advanceTime(double seconds) {
    double remainingSeconds = seconds;
    while (remainingSeconds > 0) {
      double stepSeconds =
          Math.min(Math.min(remainingSeconds, remainingLegSeconds), isManoeuvring() ? 2 : 30);
      integrateStep(stepSeconds);
      remainingSeconds -= stepSeconds;
      remainingLegSeconds -= stepSeconds;
      if (remainingLegSeconds <= 0) {
        startLeg(random.nextDouble() < dynamics.stopProbability());
      }
    }
  }

  TrueState getState() {
    return new TrueState(latitude, longitude, altitude, speed, course);
  }

  static double getMetresPerLongitudeDegree(double latitude) {
    return METRES_PER_DEGREE * Math.cos(Math.toRadians(latitude));
  }

  private boolean isManoeuvring() {
    return remainingTurnDegrees != 0 || speed != targetSpeed;
  }

  private void integrateStep(double seconds) {
    double speedChange = limitMagnitude(targetSpeed - speed, dynamics.acceleration() * seconds);
    double turn =
        speed == 0 ? 0 : limitMagnitude(remainingTurnDegrees, dynamics.turnRate() * seconds);
    double distance = (speed + speedChange / 2) * seconds;
    double heading = Math.toRadians(course + turn / 2);
    latitude += distance * Math.cos(heading) / METRES_PER_DEGREE;
    longitude += distance * Math.sin(heading) / getMetresPerLongitudeDegree(latitude);
    altitude += limitMagnitude(targetAltitude - altitude, CLIMB_METRES_PER_SECOND * seconds);
    speed += speedChange;
    course += turn;
    remainingTurnDegrees -= turn;
    if (remainingTurnDegrees == 0 && !area.contains(latitude, longitude)) {
      double north = (area.south() + area.north()) / 2 - latitude;
      double east = (area.west() + area.east()) / 2 - longitude;
      double bearing =
          Math.toDegrees(
              Math.atan2(east * getMetresPerLongitudeDegree(latitude), north * METRES_PER_DEGREE));
      remainingTurnDegrees = Math.IEEEremainder(bearing - course, 360);
    }
  }

  private void startLeg(boolean stopped) {
    double meanSeconds = stopped ? dynamics.meanStopSeconds() : dynamics.meanLegSeconds();
    remainingLegSeconds = meanSeconds * random.nextExponential();
    if (stopped) {
      targetSpeed = 0;
      return;
    }
    double drawnSpeed = random.nextDouble(dynamics.minSpeed(), dynamics.maxSpeed());
    targetSpeed =
        speed + limitMagnitude(drawnSpeed - speed, dynamics.acceleration() * meanSeconds / 3);
    targetSpeed = Math.max(targetSpeed, dynamics.minSpeed());
    remainingTurnDegrees = random.nextGaussian() * dynamics.turnDegrees();
    if (!Double.isNaN(altitude)) {
      double nearestLevel = Math.rint(altitude / FLIGHT_LEVEL_METRES) * FLIGHT_LEVEL_METRES;
      targetAltitude = random.nextDouble() < 0.3 ? drawFlightLevel() : nearestLevel;
    }
  }

  private double drawFlightLevel() {
    return random.nextInt(2, 40) * FLIGHT_LEVEL_METRES;
  }

  private static double limitMagnitude(double value, double magnitude) {
    return Math.max(-magnitude, Math.min(magnitude, value));
  }
}
