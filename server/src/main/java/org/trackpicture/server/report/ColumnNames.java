package org.trackpicture.server.report;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.Column.Convention;

/** The names of columns and keys that mean the same in every file: a stem and an optional unit. */
final class ColumnNames {
  private static final Map<String, Column> COLUMNS_BY_NAME = new HashMap<>();
  private static final Pattern BRACKETED_SUFFIX = Pattern.compile("([^(\\[]+)[(\\[].*[)\\]]");

  private static final Pattern OBJECT_ID_NAME =
      Pattern.compile(
          "(dev|device|tracker|asset|unit|vehicle|veh|car|truck|bus|taxi|train|bike|vessel|ship|boat|buoy"
              + "|aircraft|plane|flight|drone|uav|user|driver|person|animal|tag|collar|individual|tracked"
              + "|node|entity|platform|terminal|trip|target|contact)(local)?(id|uid|uuid|identifier|no|number|serial|eui)"
              + "|device|tracker|vehicle|imei|esn|vin|(licen[cs]e|number)?plate|tid");

  // Stems are in order of preference. Those joined by a bar are spellings of one name.
  static {
    addStems(ReportField.TRACK_ID, null, "trackid");
    addStems(ReportField.TRACK_ID, null, Convention.MMSI, "mmsi");
    addStems(
        ReportField.TRACK_ID,
        null,
        Convention.AIRCRAFT_ADDRESS,
        "icao24 hex hexident icaoaddress icaohex icao");
    addStems(
        ReportField.TRACK_ID,
        null,
        "tracknumber trackno tracknum uid targetid vehicleid id deviceid");
    addStems(ReportField.OBSERVED_AT, null, Convention.API_TIME, "observedat");
    addStems(
        ReportField.OBSERVED_AT,
        null,
        "observed timestamp datetime basedatetime time unixtime unixtimestamp epoch epochtime tstamp ts msgtime now fixtime");
    addStems(ReportField.OBSERVED_AT, Unit.UTC, "utctime utc");
    addStems(ReportField.DATE, null, "date");
    addStems(ReportField.POSITION_TIME, null, "positiontime lastposupdate timeposition");
    addStems(ReportField.POSITION_AGE_S, Unit.SECOND, "seenpos");
    addStemsWithUnit(ReportField.POSITION_AGE_S, "positionage");
    addStems(ReportField.LAT, Unit.DEGREE, "lat|latitude");
    addStems(ReportField.LON, Unit.DEGREE, "lon|longitude lng long");
    addStems(
        ReportField.LAT_HEMISPHERE,
        null,
        "lathemisphere latitudehemisphere lathem latdir latdirection latitudedirection latref latituderef latns northsouth nsindicator ns");
    addStems(
        ReportField.LON_HEMISPHERE,
        null,
        "lonhemisphere longitudehemisphere lonhem londir londirection longitudedirection lonref longituderef lonew longhemisphere longhem longdir longdirection longref longew lngdir lngref eastwest ewindicator ew");
    addStems(ReportField.LAT_LON, null, "latlon latlng latlong");
    addStems(ReportField.ALT_M, null, "alt|altitude altmsl altitudemsl");
    addStems(ReportField.ALT_M, Unit.METRE, "hae");
    addStemsWithUnit(ReportField.ALT_M, "elevation elev height");
    addStems(
        ReportField.PRESSURE_ALT_M,
        null,
        "pressurealt pressurealtitude baroalt baroaltitude barometricaltitude altbaro");
    addStems(
        ReportField.GEOMETRIC_ALT_M,
        null,
        "geometricalt geometricaltitude geoalt geoaltitude altgeom gpsalt gpsaltitude");
    addStems(ReportField.SPEED_MPS, null, "speed");
    addStems(ReportField.SPEED_MPS, Unit.KNOT, Convention.AIS_SPEED, "sog");
    addStems(ReportField.SPEED_MPS, null, "speedoverground groundspeed gs spd velocity");
    addStems(ReportField.COURSE_DEG, Unit.DEGREE, "course");
    addStems(ReportField.COURSE_DEG, Unit.DEGREE, Convention.AIS_COURSE, "cog");
    addStems(
        ReportField.COURSE_DEG,
        Unit.DEGREE,
        "courseoverground truetrack groundtrack trackangle crs");
    addStemsWithUnit(ReportField.COURSE_DEG, "track");
    addStems(
        ReportField.COURSE_DEG, Unit.DEGREE, Convention.AIS_HEADING, "heading trueheading hdg");
    addStemsWithUnit(ReportField.ACCURACY_M, "accuracy horizontalaccuracy positionaccuracy");
    addStemsWithUnit(ReportField.ALT_ACCURACY_M, "altaccuracy altitudeaccuracy verticalaccuracy");
    addStemsWithUnit(ReportField.SPEED_ACCURACY_MPS, "speedaccuracy");
    addStems(ReportField.COURSE_ACCURACY_DEG, Unit.DEGREE, "courseaccuracy");
    addStemsWithUnit(ReportField.VALID_S, "valid validity");
    addStems(ReportField.ALT_REFERENCE, null, "altreference altitudereference");
    addStems(ReportField.COT_DETAIL, null, "cotdetail");
    addStems(ReportField.REPLAY_SPEED, Unit.MULTIPLE, "replayspeed");
    addStems(ReportField.UNDATED, null, "undated");
    addStems(ReportField.NEW_TRACK, null, "newtrack");
    addStems(ReportField.EXERCISE, null, "exercise isexercise simulated issimulated opex");
    addStems(ReportField.MARKING, null, "marking securitymarking securityclassification");
    addStems(ReportField.SQUAWK, null, "squawk mode3a");
    addStems(ReportField.TEAM, null, "team");
    addStems(ReportField.ROLE, null, "role");
    addStems(ReportField.DOMAIN, null, "domain battledimension");
    addStems(ReportField.AFFILIATION, null, "affiliation hostility standardidentity identity");
    addStems(ReportField.COT_TYPE, null, "cottype");
    addStems(ReportField.LABEL, null, "label vesselname shipname trackname name callsign");
    addStems(ReportField.STATION_TYPE, null, "stationtype typeofmobile");
    addStems(ReportField.ON_GROUND, null, "onground isonground");
    addStems(ReportField.HAS_FIX, null, "hasfix");
    addStems(ReportField.POSITION_SOURCE, null, "positionsource");
    addStems(ReportField.MLAT, null, "mlat");
    addStems(ReportField.TISB, null, "tisb");
    addStems(ReportField.NAC_P, null, "nacp");
    addStems(ReportField.EMITTER_CATEGORY, null, "emittercategory");
    addStems(ReportField.EMERGENCY_STATE, null, "emergencystate");
    addStems(ReportField.NAV_STATUS, null, "navstatus navigationalstatus navigationstatus navstat");
  }

  private ColumnNames() {}

  /** Returns null for a name that is no report field. */
  static @Nullable Column findColumn(String name) {
    Column column = COLUMNS_BY_NAME.get(normalizeName(name));
    if (column != null) {
      return column;
    }
    Matcher matcher = BRACKETED_SUFFIX.matcher(name);
    Column stem = matcher.matches() ? COLUMNS_BY_NAME.get(normalizeName(matcher.group(1))) : null;
    return stem == null ? null : stem.withUnit(null).withRank(stem.rank() + 1);
  }

  /**
   * Returns whether {@code name} usually holds the id of what moves, and not of a record or a
   * sensor.
   */
  static boolean canIdentifyObject(String name) {
    return OBJECT_ID_NAME.matcher(normalizeName(name)).matches();
  }

  /** Returns whether {@code name} holds an aircraft's address even if it is not the track's id. */
  static boolean isIcaoAddress(String name) {
    return Set.of("icaoaddress", "icao24", "icaohex", "hexident").contains(normalizeName(name));
  }

  /** Removes letter case, spaces and punctuation, so that "Speed (m/s)" becomes "speedms". */
  static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      char character = Character.toLowerCase(name.charAt(index));
      if (character == '°' || character == 'º') {
        normalized.append("deg");
      } else if (character == '\u00B5' || character == '\u03BC') {
        normalized.append('u');
      } else if (Character.isLetterOrDigit(character)) {
        normalized.append(character);
      }
    }
    return normalized.toString();
  }

  private static void addStems(ReportField field, @Nullable Unit impliedUnit, String stems) {
    addStems(field, impliedUnit, Convention.NONE, stems);
  }

  private static void addStems(
      ReportField field, @Nullable Unit impliedUnit, Convention convention, String stems) {
    for (String spellings : stems.split(" ", -1)) {
      Column column = new Column(field, impliedUnit, 2 * COLUMNS_BY_NAME.size(), convention);
      for (String stem : spellings.split("\\|", -1)) {
        COLUMNS_BY_NAME.put(stem, column);
        addUnitSuffixes(stem, column);
      }
    }
  }

  /** Adds stems that can mean something else when they stand alone, such as "track". */
  private static void addStemsWithUnit(ReportField field, String stems) {
    for (String stem : stems.split(" ", -1)) {
      addUnitSuffixes(stem, new Column(field, null, 2 * COLUMNS_BY_NAME.size(), Convention.NONE));
    }
  }

  /** The API's own unit ranks before the other units of the same stem. */
  private static void addUnitSuffixes(String stem, Column column) {
    for (Unit unit : Unit.values()) {
      if (unit.quantity == column.field().quantity) {
        Column stated = column.withUnit(unit).withRank(column.rank() + (unit.factor == 1 ? 0 : 1));
        unit.getSpellings().forEach(spelling -> COLUMNS_BY_NAME.put(stem + spelling, stated));
      }
    }
  }
}
