package org.trackpicture.lab.agent;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.load.LoadReport;

/** The reports of one {@code POST /v1/reports}: it encodes them, and records their results. */
final class ReportBatch {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .rootValueSeparator("\n")
          .build();

  /** The fields of one result line. */
  private static final class Result {
    @Nullable String trackId;
    String status = "";
    String reason = "";
    String primaryId = "";
    boolean omitsPosition;
    long version;
    int epoch;
    int ownerIndex;
    int savedMillis;

    Answer toAnswer() throws IOException {
      return switch (status) {
        case "saved" ->
            new Answer(
                Outcome.SAVED,
                "",
                omitsPosition,
                version,
                epoch,
                ownerIndex,
                savedMillis,
                primaryId);
        case "superseded" ->
            new Answer(Outcome.SUPERSEDED, "", false, version, epoch, ownerIndex, 0, primaryId);
        case "refused" -> Answer.createRefusal(reason);
        case "unknown" -> Answer.createFailure(Outcome.UNKNOWN);
        default -> throw new IOException("its status is '" + status + "'");
      };
    }
  }

  private final Sensors.Batch batch;
  private final Recorder recorder;
  private final RunClock clock;
  private int sentMillis;

  ReportBatch(Sensors.Batch batch, Recorder recorder, RunClock clock) {
    this.batch = batch;
    this.recorder = recorder;
    this.clock = clock;
  }

  int getSensorIndex() {
    return batch.getSensorIndex();
  }

  void addAll(ReportBatch other) {
    batch.addAll(other.batch);
  }

  void returnUnsent() {
    batch.returnUnsent();
  }

  /** Notes the time of sending, and returns the request's body. */
  byte[] startRequest() {
    sentMillis = clock.getMillis();
    List<LoadReport> reports = batch.getReports();
    ByteArrayOutputStream body = new ByteArrayOutputStream(256 * reports.size());
    try (JsonGenerator json = JSON.createGenerator(body)) {
      for (LoadReport report : reports) {
        writeReport(report, json);
      }
      json.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return body.toByteArray();
  }

  void recordResults(byte[] body) {
    List<LoadReport> reports = batch.getReports();
    List<Answer> answers = new ArrayList<>(reports.size());
    try (JsonParser json = JSON.createParser(body)) {
      for (LoadReport report : reports) {
        Result result = readResult(json);
        Answer answer = result.toAnswer();
        if (answer.outcome() != Outcome.REJECTED && !report.trackId().equals(result.trackId)) {
          throw new IOException("it names " + result.trackId + ", expected " + report.trackId());
        }
        answers.add(answer);
      }
    } catch (IOException exception) {
      String detail =
          "result "
              + answers.size()
              + " of "
              + reports.size()
              + " from "
              + recorder.run.getPostName(batch.postIndex)
              + ": "
              + exception.getMessage();
      recorder.writer.addViolation(
          clock.getMillis(), ViolationKind.MALFORMED_RESPONSE, () -> detail);
      answers.addAll(
          Collections.nCopies(
              reports.size() - answers.size(), Answer.createFailure(Outcome.UNKNOWN)));
    }
    batch.recordAnswers(sentMillis, answers);
  }

  void recordFailure(Outcome outcome) {
    batch.recordFailure(sentMillis, outcome);
  }

  private void writeReport(LoadReport report, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("track_id", report.trackId());
    json.writeNumberField("observed_at", recorder.run.startMillis() + report.observedMillis());
    writeKnownNumber("lat", report.latitudeDegrees(), json);
    writeKnownNumber("lon", report.longitudeDegrees(), json);
    writeKnownNumber("alt_m", report.altitudeMetres(), json);
    writeKnownNumber("speed_mps", report.speedMetresPerSecond(), json);
    writeKnownNumber("course_deg", report.courseDegrees(), json);
    writeKnownNumber("accuracy_m", report.accuracy().horizontalMetres(), json);
    writeKnownNumber("alt_accuracy_m", report.accuracy().altitudeMetres(), json);
    writeKnownNumber("speed_accuracy_mps", report.accuracy().speedMetresPerSecond(), json);
    writeKnownNumber("course_accuracy_deg", report.accuracy().courseDegrees(), json);
    json.writeStringField("domain", report.domain().name().toLowerCase(Locale.ROOT));
    json.writeStringField("affiliation", report.affiliation().name().toLowerCase(Locale.ROOT));
    if (!report.label().isEmpty()) {
      json.writeStringField("label", report.label());
    }
    if (!report.icaoAddress().isEmpty()) {
      json.writeStringField("icao_address", report.icaoAddress());
    }
    json.writeEndObject();
  }

  private static void writeKnownNumber(String name, double value, JsonGenerator json)
      throws IOException {
    if (!Double.isNaN(value)) {
      json.writeNumberField(name, value);
    }
  }

  private Result readResult(JsonParser json) throws IOException {
    if (json.nextToken() != JsonToken.START_OBJECT) {
      throw new IOException("it is missing");
    }
    Result result = new Result();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      switch (name) {
        case "track_id" -> result.trackId = json.getValueAsString();
        case "status" -> result.status = json.getText();
        case "reason" -> result.reason = json.getText();
        case "position_applied" -> result.omitsPosition = !json.getBooleanValue();
        case "merged_into" -> result.primaryId = json.getText();
        case "version" -> result.version = json.getLongValue();
        case "epoch" -> result.epoch = json.getIntValue();
        case "owner" -> result.ownerIndex = recorder.getPostIndex(json.getText());
        case "saved_at" ->
            result.savedMillis = (int) (json.getLongValue() - recorder.run.startMillis());
        default -> json.skipChildren();
      }
    }
    return result;
  }
}
