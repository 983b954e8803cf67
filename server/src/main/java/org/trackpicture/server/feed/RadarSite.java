package org.trackpicture.server.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;

/** A radar's position on the WGS 84 ellipsoid, in degrees and metres. */
public record RadarSite(double latitude, double longitude, double heightMetres) {
  private static final double SEMI_MAJOR_AXIS_METRES = 6_378_137;
  private static final double ECCENTRICITY_SQUARED = 6.694_379_990_14e-3;
  private static final double MEAN_RADIUS_METRES = 6_371_000;
  private static final int LATITUDE_ITERATION_COUNT = 2;
  private static final Pattern ENTRY =
      Pattern.compile(
          "(\\d{1,3}):(\\d{1,3})=(%1$s),(%1$s)(?:,(%1$s))?".formatted("-?\\d{1,5}(?:\\.\\d+)?"));

  /** A position in degrees. */
  record Point(double latitude, double longitude) {}

  /**
   * Parses entries such as {@code 25:12=45.74,16.07,120}, and returns the sites by {@code SAC:SIC}.
   * Throws {@link InvalidReportException}.
   */
  public static Map<String, RadarSite> parseTable(List<String> entries) {
    Map<String, RadarSite> sites = new HashMap<>();
    for (String entry : entries) {
      Matcher matcher = ENTRY.matcher(entry.replace(" ", ""));
      if (!matcher.matches()) {
        throw new InvalidReportException(
            "radar", entry, "is not SAC:SIC=LAT,LON or SAC:SIC=LAT,LON,HEIGHT_M");
      }
      RadarSite site =
          new RadarSite(
              ReportFields.checkRange("lat", Double.parseDouble(matcher.group(3)), -90, 90),
              ReportFields.checkRange("lon", Double.parseDouble(matcher.group(4)), -180, 180),
              matcher.group(5) == null ? 0 : Double.parseDouble(matcher.group(5)));
      int areaCode =
          (int) ReportFields.checkRange("SAC", Integer.parseInt(matcher.group(1)), 0, 255);
      int sensorCode =
          (int) ReportFields.checkRange("SIC", Integer.parseInt(matcher.group(2)), 0, 255);
      if (sites.put(areaCode + ":" + sensorCode, site) != null) {
        throw new InvalidReportException("radar", entry, "repeats an earlier entry's SAC:SIC");
      }
    }
    return Map.copyOf(sites);
  }

  /** Locates a target from its slant range. One of unknown height is taken to be at the radar's. */
  Point locateTarget(double rangeMetres, double azimuthDegrees, double altitudeMetres) {
    double radarRadius = MEAN_RADIUS_METRES + heightMetres;
    double targetRadius =
        Double.isNaN(altitudeMetres) ? radarRadius : MEAN_RADIUS_METRES + altitudeMetres;
    // By the law of cosines in the triangle of the earth's centre, the radar and the target.
    double rawUp =
        (targetRadius * targetRadius - radarRadius * radarRadius - rangeMetres * rangeMetres)
            / (2 * radarRadius);
    double up = Math.max(-rangeMetres, Math.min(rangeMetres, rawUp));
    double horizontal = Math.sqrt(rangeMetres * rangeMetres - up * up);
    double azimuth = Math.toRadians(azimuthDegrees);
    return convertOffset(horizontal * Math.sin(azimuth), horizontal * Math.cos(azimuth), up);
  }

  /** Converts through earth-centred axes, of which x lies in the radar's meridian. */
  private Point convertOffset(double east, double north, double up) {
    double sine = Math.sin(Math.toRadians(latitude));
    double cosine = Math.cos(Math.toRadians(latitude));
    double normalRadius = getNormalRadius(sine);
    double x = (normalRadius + heightMetres + up) * cosine - north * sine;
    double z =
        (normalRadius * (1 - ECCENTRICITY_SQUARED) + heightMetres + up) * sine + north * cosine;
    double axisDistance = Math.sqrt(x * x + east * east);
    double normalZ = z / (1 - ECCENTRICITY_SQUARED);
    for (int iteration = 0; iteration < LATITUDE_ITERATION_COUNT; iteration++) {
      double targetSine = normalZ / Math.sqrt(normalZ * normalZ + axisDistance * axisDistance);
      normalZ = z + ECCENTRICITY_SQUARED * getNormalRadius(targetSine) * targetSine;
    }
    return new Point(
        Math.toDegrees(Math.atan2(normalZ, axisDistance)),
        Math.IEEEremainder(longitude + Math.toDegrees(Math.atan2(east, x)), 360));
  }

  private static double getNormalRadius(double latitudeSine) {
    return SEMI_MAJOR_AXIS_METRES
        / Math.sqrt(1 - ECCENTRICITY_SQUARED * latitudeSine * latitudeSine);
  }
}
