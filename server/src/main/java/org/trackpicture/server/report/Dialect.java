package org.trackpicture.server.report;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Domain;
import org.trackpicture.server.report.Column.Convention;

/**
 * What the publisher of an AIS or ADS-B export documents and the file does not state: units, the
 * time zone and placeholder values. The first dialect that matches a record's names applies.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum Dialect {
  DANISH_MARITIME_AUTHORITY(Convention.MMSI, "callsign=ignore", "typeofmobile"),
  MARINE_CADASTRE(Convention.MMSI, "callsign=ignore,status=nav_status", "basedatetime"),
  /** An AIS feed labels a vessel with its name, never with its radio call sign. */
  AIS(Convention.MMSI, "callsign=ignore,speedoverground=sog,status=nav_status"),
  OPENSKY(
      Convention.AIRCRAFT_ADDRESS,
      "velocity=velocity_mps,track=track_deg,baroaltitude=baroaltitude_m,geoaltitude=geoaltitude_m,category=emitter_category",
      "icao24",
      "velocity"),
  /** The Python library "traffic" converts OpenSky's data to aviation units. */
  TRAFFIC_LIBRARY(
      Convention.AIRCRAFT_ADDRESS,
      "groundspeed=groundspeed_kt,track=track_deg,altitude=baroaltitude_ft,geoaltitude=geoaltitude_ft,lastposition=position_time",
      "icao24",
      "groundspeed",
      "verticalrate"),
  /** The aircraft.json of dump1090-mutability, whose successors renamed altitude and speed. */
  DUMP1090(
      Convention.AIRCRAFT_ADDRESS,
      Dialect.READSB_MAPPING + ",altitude=baroaltitude_ft,speed=speed_kt",
      "hex",
      "seen"),
  READSB(Convention.AIRCRAFT_ADDRESS, Dialect.READSB_MAPPING, "hex"),
  ADSB(Convention.AIRCRAFT_ADDRESS, "track=track_deg,emergency=emergency_state"),
  /** The file has one flight and no address. */
  FLIGHTRADAR24(
      null,
      "callsign=track_id,position=lat_lon,altitude=pressure_alt_ft,speed=speed_kt,direction=course_deg",
      "timestamp",
      "utc",
      "callsign",
      "position"),
  /** The GPS tracking server, whose id numbers the rows. */
  TRACCAR(
      Convention.NONE,
      "id=ignore,altitude=alt_m,speed=speed_kt,accuracy=accuracy_m,valid=has_fix",
      "deviceid",
      "fixtime",
      "protocol"),
  GENERIC(Convention.NONE, "");

  private static final String READSB_MAPPING =
      "gs=gs_kt,track=track_deg,altbaro=alt_baro_ft,altgeom=alt_geom_ft,flight=trackname,type=position_source,category=emitter_category,emergency=emergency_state";

  private static final Set<Double> AIS_SPEED_PLACEHOLDERS =
      Set.of(102.2, 102.3, 102.4, 1022.0, 1023.0);

  final ColumnMapping mapping;
  private final @Nullable Convention idConvention;
  private final List<String> signature;

  Dialect(@Nullable Convention idConvention, String mapping, String... signature) {
    this.idConvention = idConvention;
    this.mapping = ColumnMapping.parseText(mapping);
    this.signature = List.of(signature);
  }

  /**
   * {@code idConvention} is that of the id column among {@code names}, or null if there is none.
   */
  static Dialect detectDialect(List<String> names, @Nullable Convention idConvention) {
    List<String> normalizedNames = names.stream().map(ColumnNames::normalizeName).toList();
    return Arrays.stream(values())
        .filter(dialect -> dialect.idConvention == idConvention)
        .filter(dialect -> normalizedNames.containsAll(dialect.signature))
        .findFirst()
        .orElse(GENERIC);
  }

  /** Returns whether {@code name} selects a dialect, or has a meaning in one. */
  static boolean usesName(String name) {
    String normalized = ColumnNames.normalizeName(name);
    return Arrays.stream(values())
        .anyMatch(
            dialect ->
                dialect.signature.contains(normalized) || dialect.mapping.containsName(name));
  }

  /** Returns a meaning that {@code name} has in some dialect, or null. */
  static @Nullable Column findAnyColumn(String name) {
    return Arrays.stream(values())
        .map(dialect -> dialect.mapping.findColumn(name))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the records come from AIS or ADS-B. */
  boolean isTransponder() {
    return idConvention != Convention.NONE;
  }

  /** An AIS feed makes no track of a base station either. */
  static boolean isBaseStation(@Nullable String stationType) {
    return stationType != null && ColumnNames.normalizeName(stationType).equals("basestation");
  }

  TimeParser adaptTimeParser(TimeParser parser) {
    return switch (this) {
      case DANISH_MARITIME_AUTHORITY ->
          new TimeParser(
              ZoneOffset.UTC,
              Objects.requireNonNullElse(parser.dateOrder(), TimeParser.DateOrder.DMY));
      case MARINE_CADASTRE, OPENSKY -> new TimeParser(ZoneOffset.UTC, parser.dateOrder());
      default -> parser;
    };
  }

  /** Returns the id that a live feed gives the same object. */
  String parseTrackId(String text) {
    if (idConvention == Convention.MMSI) {
      return TransponderIds.parseMmsi(text.strip());
    }
    return idConvention == Convention.AIRCRAFT_ADDRESS
        ? TransponderIds.parseAircraftAddress(text.strip())
        : text;
  }

  @Nullable Domain getDomain(String trackId, @Nullable String stationType) {
    if (idConvention == Convention.MMSI) {
      return "SAR Airborne".equalsIgnoreCase(stationType)
              || TransponderIds.isRescueAircraft(trackId)
          ? Domain.AIR
          : Domain.SEA;
    }
    return isTransponder() ? Domain.AIR : null;
  }

  /** Removes a transponder's padding. Returns null for a name that was not received or decoded. */
  @Nullable String getLabel(@Nullable String text, String trackId) {
    if (!isTransponder() || text == null) {
      return this == FLIGHTRADAR24 ? trackId : text;
    }
    String stripped = text.replace('\u00A0', ' ').strip();
    String label =
        idConvention == Convention.MMSI
            ? stripped.split("@", 2)[0].strip()
            : TransponderIds.parseCallsign(stripped);
    return NumberParser.isPlaceholder(label) || TransponderIds.isPlaceholderName(label)
        ? null
        : label;
  }

  /** Returns whether the record is a valid message that has no position. NaN is an empty value. */
  boolean lacksPosition(double latitude, double longitude) {
    return (isTransponder() && Double.isNaN(latitude) && Double.isNaN(longitude))
        || (isTransponder() && latitude == 0 && longitude == 0)
        || (idConvention == Convention.MMSI && (latitude == 91 || longitude == 181));
  }

  /** Returns {@code value} in the column's unit, or NaN if it is a placeholder. */
  double correctValue(Column column, double value) {
    Convention convention = column.convention();
    double corrected = value;
    if (this == MARINE_CADASTRE && value < 0) {
      // Its files from 2015 on hold AIS's unsigned 12-bit course and 10-bit speed as signed.
      if (convention == Convention.AIS_COURSE) {
        corrected = (Math.rint(value * 10) + 4096) / 10;
      } else if (convention == Convention.AIS_SPEED) {
        corrected = (Math.rint(value * 10) + 1024) / 10;
      }
    }
    boolean isAis = idConvention == Convention.MMSI;
    boolean isPlaceholder =
        corrected == convention.unavailableValue
            || (isAis && column.field() == ReportField.COURSE_DEG && corrected >= 360)
            // An aircraft reports whole knots, AISHub writes 102.4, and 1022 steps mean "or
            // faster".
            || (isAis
                && column.field() == ReportField.SPEED_MPS
                && column.unit() == Unit.KNOT
                && AIS_SPEED_PLACEHOLDERS.contains(corrected))
            || (isAis
                && column.field() == ReportField.ALT_M
                && (corrected == 4094 || corrected == 4095))
            // Zero means on the ground, at any elevation.
            || (this == FLIGHTRADAR24
                && column.field() == ReportField.PRESSURE_ALT_M
                && value == 0);
    return isPlaceholder ? Double.NaN : corrected;
  }
}
