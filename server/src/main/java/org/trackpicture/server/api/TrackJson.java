package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import java.util.Arrays;
import java.util.List;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.report.ReportFields;

/** Writes a track's JSON members straight from its integer units. */
final class TrackJson {
  static final byte[] TRACK_ID = encodeText("\"track_id\":");
  static final byte[] VERSION = encodeText(",\"version\":");
  static final byte[] EPOCH = encodeText(",\"epoch\":");
  static final byte[] OWNER = encodeText(",\"owner\":");
  private static final byte[] OBSERVED_AT = encodeText(",\"observed_at\":");
  private static final byte[] LATITUDE = encodeText(",\"lat\":");
  private static final byte[] LONGITUDE = encodeText(",\"lon\":");
  private static final byte[] ALTITUDE = encodeText(",\"alt_m\":");
  private static final byte[] SPEED = encodeText(",\"speed_mps\":");
  private static final byte[] COURSE = encodeText(",\"course_deg\":");
  private static final byte[] LABEL = encodeText(",\"label\":");
  private static final byte[] AGE = encodeText(",\"age_ms\":");
  private static final byte[] STALE = encodeText(",\"stale\":true");
  private static final byte[] FRESH = encodeText(",\"stale\":false");
  private static final byte[] UNCONFIRMED = encodeText(",\"unconfirmed\":true");
  private static final byte[] AMENDED_AFFILIATION = encodeText(",\"amended\":[\"affiliation\"]");
  private static final byte[] AMENDED_LABEL = encodeText(",\"amended\":[\"label\"]");
  private static final byte[] AMENDED_BOTH = encodeText(",\"amended\":[\"affiliation\",\"label\"]");
  private static final byte[][] DOMAINS = encodeMembers("domain", Domain.values());
  private static final byte[][] AFFILIATIONS = encodeMembers("affiliation", Affiliation.values());
  private static final byte[] UNSAVED_SINCE = encodeText(",\"unsaved_since\":");
  private static final byte[] KNOWN = encodeText(",\"known\":true");
  private static final byte[] FEATURE_START = encodeText("{\"type\":\"Feature\",\"id\":");
  private static final byte[] GEOMETRY_START =
      encodeText(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
  private static final byte[] PROPERTIES_START = encodeText(",\"properties\":");
  private static final byte[] NO_GEOMETRY = encodeText(",\"geometry\":null");
  private static final byte[] NO_FIX = encodeText(",\"no_fix\":true");
  private static final int CENTIMETRES_PER_METRE = 100;

  /** Writes one track as a JSON value. */
  interface Writer {
    void writeTrack(TrackState track, EncodingContext context, OutputBuffer output);
  }

  private TrackJson() {}

  static void writeObject(TrackState track, EncodingContext context, OutputBuffer output) {
    writeMembers(track, context, output.putByte('{'));
    output.putByte('}');
  }

  /** Writes a GeoJSON feature. */
  static void writeFeature(TrackState track, EncodingContext context, OutputBuffer output) {
    int unitsPerDegree = context.settings().precision().positionUnitsPerDegree;
    output.putBytes(FEATURE_START).putJsonString(track.id());
    if (hasFix(track)) {
      output.putBytes(GEOMETRY_START);
      output.putDecimal(track.observation().longitude(), unitsPerDegree).putByte(',');
      output.putDecimal(track.observation().latitude(), unitsPerDegree).putByte(']').putByte('}');
    } else {
      output.putBytes(NO_GEOMETRY);
    }
    writeObject(track, context, output.putBytes(PROPERTIES_START));
    output.putByte('}');
  }

  /** Writes a local contact's members without the enclosing braces. */
  static void writeContactMembers(
      LocalContact contact, EncodingContext context, OutputBuffer output) {
    writeValues(contact.state(), contact.unsavedAlerts(), context, output);
    writeAge(contact.state(), context, output);
    output.putBytes(UNSAVED_SINCE).putInteger(contact.unsavedSinceMillis());
    if (contact.isKnown()) {
      output.putBytes(KNOWN);
    }
  }

  /** Writes the members without the enclosing braces. */
  static void writeMembers(TrackState track, EncodingContext context, OutputBuffer output) {
    writeValues(track, List.of(), context, output);
    output.putBytes(VERSION).putInteger(track.version()).putBytes(EPOCH).putInteger(track.epoch());
    output
        .putBytes(OWNER)
        .putJsonString(AlarmMonitor.getPostName(context.status().roster(), track.ownerId()));
    writeAge(track, context, output);
    if (context.isUnconfirmed(track)) {
      output.putBytes(UNCONFIRMED);
    }
  }

  private static void writeValues(
      TrackState track, List<Alert> unsavedAlerts, EncodingContext context, OutputBuffer output) {
    output.putBytes(TRACK_ID).putJsonString(track.id());
    output.putBytes(OBSERVED_AT).putInteger(context.getObservedAtMillis(track));
    writeMotion(track.observation(), context.settings().precision(), output);
    if (!hasFix(track)) {
      output.putBytes(NO_FIX);
    }
    writeAttributes(track.attributes(), output);
    TrackDetailsJson.writeMembers(
        track, context.settings().precision(), unsavedAlerts, Integer.MAX_VALUE, output);
  }

  /** A track that only an alert without a fix has created is at 0, 0. */
  private static boolean hasFix(TrackState track) {
    return track.observation().hasFix(track.attributes().quality())
        || track.attributes().facts().facts().getLastReportMillis() != 0;
  }

  private static void writeAge(TrackState track, EncodingContext context, OutputBuffer output) {
    output.putBytes(AGE).putInteger(context.getAgeMillis(track));
    output.putBytes(context.isStale(track) ? STALE : FRESH);
  }

  private static void writeMotion(
      Observation observation, Precision precision, OutputBuffer output) {
    output.putBytes(LATITUDE).putDecimal(observation.latitude(), precision.positionUnitsPerDegree);
    output
        .putBytes(LONGITUDE)
        .putDecimal(observation.longitude(), precision.positionUnitsPerDegree);
    if (observation.altitude() != Observation.UNKNOWN) {
      output
          .putBytes(ALTITUDE)
          .putDecimal(
              (long) observation.altitude() * precision.centimetresPerAltitudeUnit,
              CENTIMETRES_PER_METRE);
    }
    if (observation.speed() != Observation.UNKNOWN) {
      output.putBytes(SPEED).putDecimal(observation.speed(), precision.speedUnitsPerMetrePerSecond);
    }
    if (observation.course() != Observation.UNKNOWN) {
      output.putBytes(COURSE).putDecimal(observation.course(), precision.courseUnitsPerDegree);
    }
  }

  private static void writeAttributes(Attributes attributes, OutputBuffer output) {
    output.putBytes(DOMAINS[attributes.domain().ordinal()]);
    output.putBytes(AFFILIATIONS[attributes.getShownAffiliation().ordinal()]);
    if (!attributes.getShownLabel().isEmpty()) {
      output.putBytes(LABEL).putJsonString(attributes.getShownLabel());
    }
    if (attributes.operatorAffiliation() != null) {
      output.putBytes(attributes.operatorLabel() != null ? AMENDED_BOTH : AMENDED_AFFILIATION);
    } else if (attributes.operatorLabel() != null) {
      output.putBytes(AMENDED_LABEL);
    }
  }

  private static byte[][] encodeMembers(String key, Enum<?>[] values) {
    return Arrays.stream(values)
        .map(value -> encodeText(",\"" + key + "\":\"" + ReportFields.getPublicName(value) + "\""))
        .toArray(byte[][]::new);
  }
}
