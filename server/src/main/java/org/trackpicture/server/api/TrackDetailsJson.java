package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.fanout.OutputBuffer;

/** Writes the optional JSON members of a track, which the binary stream also carries as JSON. */
final class TrackDetailsJson {
  private static final byte[] ACCURACY = encodeText(",\"accuracy_m\":");
  private static final byte[] ALTITUDE_ACCURACY = encodeText(",\"alt_accuracy_m\":");
  private static final byte[] SPEED_ACCURACY = encodeText(",\"speed_accuracy_mps\":");
  private static final byte[] COURSE_ACCURACY = encodeText(",\"course_accuracy_deg\":");
  private static final byte[] VALIDITY = encodeText(",\"valid_s\":");
  private static final byte[] PRESSURE_ALTITUDE = encodeText(",\"alt_reference\":\"pressure\"");
  private static final byte[] COT_TYPE = encodeText(",\"cot_type\":");
  private static final byte[] ALERT = encodeText(",\"alert\":true");
  private static final byte[] ALERTED_AT = encodeText(",\"alerted_at\":");
  private static final byte[] WITHDRAWN = encodeText(",\"withdrawn\":true");
  private static final byte[] AMENDED_BY = encodeText(",\"amended_by\":");
  private static final byte[] AMENDED_AT = encodeText(",\"amended_at\":");
  private static final byte[] EARLIER_AMENDMENT = encodeText(",\"earlier_amendment\":{\"field\":");
  private static final byte[] CONFLICT_SOURCE = encodeText(",\"conflict\":{\"source\":");
  private static final int ACCURACY_SCALE = 100;

  private TrackDetailsJson() {}

  /** Writes each member that applies after a comma. */
  static void writeMembers(Attributes attributes, OutputBuffer output) {
    writeQuality(attributes.quality().withValidity(attributes.getValiditySeconds()), output);
    if (!attributes.getShownCotType().isEmpty()) {
      output.putBytes(COT_TYPE).putJsonString(attributes.getShownCotType());
    }
    if (attributes.isAlert()) {
      output.putBytes(ALERT);
      output.putBytes(ALERTED_AT).putInteger(attributes.alerts().get(0).statedAtMillis());
    }
    if (attributes.isWithdrawn()) {
      output.putBytes(WITHDRAWN);
    }
    Origin amendment = attributes.getLastAmendment();
    if (amendment != null) {
      output.putBytes(AMENDED_BY).putJsonString(amendment.operator());
      output.putBytes(AMENDED_AT).putInteger(amendment.decidedAtMillis());
      writeEarlierAmendment(attributes.decisions(), amendment, output);
    }
    attributes.getShownConflicts().stream()
        .findFirst()
        .ifPresent(conflict -> writeConflict(conflict, output));
  }

  /** Names the value that {@code lastAmendment} did not set, if an operator has set it before. */
  private static void writeEarlierAmendment(
      Decisions decisions, Origin lastAmendment, OutputBuffer output) {
    boolean isAffiliation =
        decisions.affiliation() != null && !decisions.affiliationOrigin().equals(lastAmendment);
    if (isAffiliation
        || (decisions.label() != null && !decisions.labelOrigin().equals(lastAmendment))) {
      Origin origin = isAffiliation ? decisions.affiliationOrigin() : decisions.labelOrigin();
      output.putBytes(EARLIER_AMENDMENT).putJsonString(isAffiliation ? "affiliation" : "label");
      output.putBytes(AMENDED_BY).putJsonString(origin.operator());
      output.putBytes(AMENDED_AT).putInteger(origin.decidedAtMillis()).putByte('}');
    }
  }

  private static void writeQuality(Quality quality, OutputBuffer output) {
    Accuracy accuracy = quality.accuracy();
    writeAccuracy(ACCURACY, accuracy.horizontalMetres(), output);
    writeAccuracy(ALTITUDE_ACCURACY, accuracy.altitudeMetres(), output);
    writeAccuracy(SPEED_ACCURACY, accuracy.speedMetresPerSecond(), output);
    writeAccuracy(COURSE_ACCURACY, accuracy.courseDegrees(), output);
    if (quality.validitySeconds() > 0) {
      output.putBytes(VALIDITY).putInteger(quality.validitySeconds());
    }
    if (quality.isPressureAltitude()) {
      output.putBytes(PRESSURE_ALTITUDE);
    }
  }

  private static void writeAccuracy(byte[] key, double value, OutputBuffer output) {
    if (!Double.isNaN(value)) {
      output.putBytes(key).putDecimal(Math.round(value * ACCURACY_SCALE), ACCURACY_SCALE);
    }
  }

  private static void writeConflict(Conflict conflict, OutputBuffer output) {
    Description values = conflict.description();
    output.putBytes(CONFLICT_SOURCE).putJsonString(conflict.source());
    if (values.domain() != null) {
      TrackJson.writeDomain(values.domain(), output);
    }
    if (values.affiliation() != null) {
      TrackJson.writeAffiliation(values.affiliation(), output);
    }
    if (values.label() != null) {
      output.putBytes(TrackJson.LABEL).putJsonString(values.label());
    }
    if (values.cotType() != null) {
      output.putBytes(COT_TYPE).putJsonString(values.cotType());
    }
    output.putByte('}');
  }
}
