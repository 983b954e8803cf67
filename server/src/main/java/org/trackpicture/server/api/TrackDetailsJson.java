package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import java.util.List;
import java.util.Objects;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.report.ReportFields;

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
  private static final byte[] ALERTS = encodeText(",\"alerts\":[");
  private static final byte[] KIND = encodeText("{\"kind\":");
  private static final byte[] ORDER_UNCERTAIN = encodeText(",\"order_uncertain\":true");
  private static final byte[] UNSAVED = encodeText(",\"unsaved\":true");
  private static final byte[] CONFLICT = encodeText(",\"conflict\":");
  private static final byte[] CONFLICTS = encodeText(",\"conflicts\":[");
  private static final byte[] CLAIMS = encodeText(",\"claims\":[");
  private static final byte[] OMITTED_STATEMENT_COUNT = encodeText(",\"omitted_statement_count\":");
  private static final byte[] CONFLICT_START = encodeText("{\"source\":");
  private static final byte[] SOURCE = encodeText(",\"source\":");
  private static final byte[] ORIGIN = encodeText(",\"origin\":");
  private static final byte[] UNSHARED_BY = encodeText(",\"unshared_by\":");
  private static final byte[] UNDATED = encodeText(",\"undated\":true");
  private static final byte[] REPORTED_AFFILIATION = encodeText(",\"reported_affiliation\":");
  private static final byte[] REPORTED_LABEL = encodeText(",\"reported_label\":");
  private static final byte[] STEPPED_BACK_AT = encodeText(",\"stepped_back_at\":");
  private static final byte[] REVIVED_AT = encodeText(",\"revived_at\":");
  private static final byte[] MERGE_UNCERTAIN = encodeText(",\"merge_uncertain\":true");
  private static final byte[] MERGED_IDS = encodeText(",\"merged_ids\":[");
  static final byte[] MERGED_INTO = encodeText(",\"merged_into\":");
  static final byte[] DROPPED_AT = encodeText(",\"dropped_at\":");
  private static final byte[][] FIELD_KEYS =
      Field.ALL.stream()
          .map(field -> encodeText(",\"" + ReportFields.getPublicName(field) + "\":"))
          .toArray(byte[][]::new);

  /** The fields that no amendment or alert overrides. */
  private static final List<Field> PLAIN_FIELDS =
      Field.ALL.subList(Field.MARKING.ordinal() + 1, Field.ALL.size());

  private static final int ACCURACY_SCALE = 100;

  private TrackDetailsJson() {}

  /**
   * Writes each member that applies after a comma.
   *
   * @param unsavedAlerts those of a local contact that its saved track lacks
   * @param maxStatementCount the limit for each of the conflicts, the claims and the markings, of
   *     which the most restrictive remain
   */
  static void writeMembers(
      TrackState track,
      Precision precision,
      List<Alert> unsavedAlerts,
      int maxStatementCount,
      OutputBuffer output) {
    Attributes attributes = track.attributes();
    writeQuality(attributes.quality(), attributes.getValiditySeconds(), output);
    writeText(COT_TYPE, attributes.getShownCotType(), output);
    Markings markings = Markings.fromTrack(track, precision);
    if (markings.isExercise()) {
      writeField(Field.EXERCISE, true, output);
    }
    int omittedMarkingCount = Math.max(0, markings.markings().size() - maxStatementCount);
    if (omittedMarkingCount > 0) {
      markings = new Markings(markings.markings().subList(0, maxStatementCount), false);
    }
    writeText(FIELD_KEYS[Field.MARKING.ordinal()], markings.formatMarkings(), output);
    for (int index = 0; index < PLAIN_FIELDS.size(); index++) {
      Object value = attributes.values().getValue(PLAIN_FIELDS.get(index));
      if (value != null) {
        writeField(PLAIN_FIELDS.get(index), value, output);
      }
    }
    writeAlerts(attributes.alerts(), unsavedAlerts, output);
    if (attributes.isWithdrawn()) {
      output.putBytes(WITHDRAWN);
    }
    writeAmendments(attributes, output);
    int omittedCount = omittedMarkingCount + writeConflicts(attributes, maxStatementCount, output);
    if (omittedCount > 0) {
      output.putBytes(OMITTED_STATEMENT_COUNT).putInteger(omittedCount);
    }
    writeTime(DROPPED_AT, attributes.getDroppedAtMillis(), output);
    writeTime(REVIVED_AT, attributes.revivedAtMillis(), output);
    writeTime(STEPPED_BACK_AT, attributes.getSteppedBackAtMillis(), output);
    writeText(SOURCE, attributes.getSourceName(), output);
    List<String> mergedIds = attributes.getMergedIds();
    if (!mergedIds.isEmpty()) {
      output.putBytes(MERGED_IDS);
      mergedIds.forEach(id -> output.putJsonString(id).putByte(','));
      output.setByte(output.getLength() - 1, ']');
      if (MergeChecks.hasUncertainMerge(attributes.facts().explicitFacts())) {
        output.putBytes(MERGE_UNCERTAIN);
      }
    }
    writeText(MERGED_INTO, getPrimaryId(attributes), output);
    writeText(ORIGIN, Scope.ofSource(attributes.source()).cluster(), output);
    writeUnsharingFederate(attributes, output);
  }

  /**
   * Returns the track into which this cluster or the track's origin has merged it, or an empty
   * text.
   */
  static String getPrimaryId(Attributes attributes) {
    return attributes.view().isLive() || findUnsharingFederate(attributes).isEmpty()
        ? Objects.requireNonNullElse(attributes.findPrimaryId(), "")
        : attributes.getImportedPrimaryId();
  }

  static void writeUnsharingFederate(Attributes attributes, OutputBuffer output) {
    writeText(UNSHARED_BY, findUnsharingFederate(attributes), output);
  }

  /** Returns an empty text unless a federate has stopped sharing the track or a live alert. */
  static String findUnsharingFederate(Attributes attributes) {
    return attributes.findPrimaryId() != null
        ? ""
        : Objects.requireNonNullElse(
            FederatedFacts.findUnsharingFederate(attributes.facts().explicitFacts()), "");
  }

  private static void writeAlerts(
      List<Alert> alerts, List<Alert> unsavedAlerts, OutputBuffer output) {
    if (alerts.isEmpty()) {
      return;
    }
    writeTime(ALERTED_AT, alerts.get(0).statedAtMillis(), output.putBytes(ALERT));
    output.putBytes(ALERTS);
    for (Alert alert : alerts) {
      output.putBytes(KIND).putJsonString(ReportFields.getPublicName(alert.kind()));
      writeTime(ALERTED_AT, alert.statedAtMillis(), output);
      writeText(COT_TYPE, alert.cotType(), output);
      writeText(SOURCE, alert.source(), output);
      if (alert.isOrderUncertain()) {
        output.putBytes(ORDER_UNCERTAIN);
      }
      if (unsavedAlerts.contains(alert)) {
        output.putBytes(UNSAVED);
      }
      output.putByte('}').putByte(',');
    }
    output.setByte(output.getLength() - 1, ']');
  }

  private static void writeAmendments(Attributes attributes, OutputBuffer output) {
    Origin amendment = attributes.getLastAmendment();
    if (amendment != null) {
      output.putBytes(AMENDED_BY).putJsonString(amendment.operator());
      output.putBytes(AMENDED_AT).putInteger(amendment.decidedAtMillis());
      writeEarlierAmendment(attributes.decisions(), amendment, output);
    }
    if (attributes.operatorAffiliation() != null) {
      writeText(REPORTED_AFFILIATION, ReportFields.getPublicName(attributes.affiliation()), output);
    }
    if (attributes.operatorLabel() != null) {
      writeText(REPORTED_LABEL, attributes.label(), output);
    }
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

  private static void writeQuality(Quality quality, int validitySeconds, OutputBuffer output) {
    Accuracy accuracy = quality.accuracy();
    writeAccuracy(ACCURACY, accuracy.horizontalMetres(), output);
    writeAccuracy(ALTITUDE_ACCURACY, accuracy.altitudeMetres(), output);
    writeAccuracy(SPEED_ACCURACY, accuracy.speedMetresPerSecond(), output);
    writeAccuracy(COURSE_ACCURACY, accuracy.courseDegrees(), output);
    if (validitySeconds > 0) {
      output.putBytes(VALIDITY).putInteger(validitySeconds);
    }
    if (quality.isPressureAltitude()) {
      output.putBytes(PRESSURE_ALTITUDE);
    }
    if (quality.isUndated()) {
      output.putBytes(UNDATED);
    }
  }

  private static void writeAccuracy(byte[] key, double value, OutputBuffer output) {
    if (!Double.isNaN(value)) {
      output.putBytes(key).putDecimal(Math.round(value * ACCURACY_SCALE), ACCURACY_SCALE);
    }
  }

  /** Returns the number of omitted conflicts and claims. */
  private static int writeConflicts(Attributes attributes, int maxCount, OutputBuffer output) {
    List<Conflict> conflicts = attributes.getShownConflicts();
    if (!conflicts.isEmpty()) {
      writeConflict(conflicts.get(0), output.putBytes(CONFLICT));
    }
    return writeStatements(CONFLICTS, conflicts, maxCount, output)
        + writeStatements(CLAIMS, DisputedClaims.listClaims(attributes), maxCount, output);
  }

  /** Returns how many of {@code statements} exceed {@code maxCount}. */
  private static int writeStatements(
      byte[] key, List<Conflict> statements, int maxCount, OutputBuffer output) {
    if (statements.isEmpty()) {
      return 0;
    }
    int count = Math.min(maxCount, statements.size());
    output.putBytes(key);
    for (Conflict statement : statements.subList(0, count)) {
      writeConflict(statement, output);
      output.putByte(',');
    }
    output.setByte(output.getLength() - 1, ']');
    return statements.size() - count;
  }

  private static void writeConflict(Conflict conflict, OutputBuffer output) {
    output.putBytes(CONFLICT_START).putJsonString(conflict.source());
    for (Field field : Field.ALL) {
      Object value = conflict.description().getValue(field);
      if (value != null) {
        writeField(field, value, output);
      }
    }
    output.putByte('}');
  }

  private static void writeField(Field field, Object value, OutputBuffer output) {
    output.putBytes(FIELD_KEYS[field.ordinal()]);
    if (value instanceof Boolean) {
      output.putBytes(encodeText(value.toString()));
    } else {
      output.putJsonString(
          value instanceof Enum<?> choice ? ReportFields.getPublicName(choice) : value.toString());
    }
  }

  static void writeText(byte[] key, String text, OutputBuffer output) {
    if (!text.isEmpty()) {
      output.putBytes(key).putJsonString(text);
    }
  }

  private static void writeTime(byte[] key, long timeMillis, OutputBuffer output) {
    if (timeMillis != 0) {
      output.putBytes(key).putInteger(timeMillis);
    }
  }
}
