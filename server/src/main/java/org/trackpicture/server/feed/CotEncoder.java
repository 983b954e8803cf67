package org.trackpicture.server.feed;

import static org.trackpicture.server.report.CotXml.appendAttribute;
import static org.trackpicture.server.report.CotXml.appendOptionalNumber;
import static org.trackpicture.server.report.CotXml.appendRequiredNumber;

import java.time.Instant;
import java.util.Map;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.report.CotXml;

/** Writes tracks as CoT events. It keeps no state, so all TAK clients share each update's bytes. */
final class CotEncoder implements StreamEncoder {
  private static final long CONTROL_VALIDITY_MILLIS = 20_000;
  private static final long STALE_VALIDITY_MILLIS = 1_000;
  private static final long MAX_CURRENT_LAG_MILLIS = 15_000;
  private static final double METRES_PER_FOOT = 0.3048;
  private static final String CONTROL_POINT =
      "<point lat=\"0.0\" lon=\"0.0\" hae=\"0.0\" ce=\"9999999.0\" le=\"9999999.0\"/>";
  private static final Map<String, String> EMERGENCY_NAMES_BY_TYPE =
      Map.of(
          "b-a-o-tbl", "911 Alert",
          "b-a-o-pan", "Ring The Bell",
          "b-a-o-opn", "In Contact",
          "b-a-g", "Geo-fence Breached");

  private final String flowTagName;

  CotEncoder(String clusterId) {
    flowTagName = CotDecoder.getFlowTagName(clusterId);
  }

  static String encodePong(long nowMillis) {
    return CotXml.startEvent(
            "takPong", "t-x-c-t-r", nowMillis, nowMillis, nowMillis + CONTROL_VALIDITY_MILLIS)
        + CONTROL_POINT
        + "</event>";
  }

  /**
   * Returns the {@code stale} of a delete or cancellation at {@code timeMillis}. Its validity of 20
   * to 120 s is a checksum, which identifies an echo whose relay has removed the flow tag. It is
   * never within 100 ms of a whole second, as other senders' validities are.
   */
  static long computeControlStaleMillis(String flowTagName, long timeMillis) {
    int checksum =
        Math.floorMod(Hashes.combineHashes(Hashes.hashText(flowTagName), timeMillis), 100 * 800);
    return timeMillis + CONTROL_VALIDITY_MILLIS + checksum / 800 * 1000L + 100 + checksum % 800;
  }

  private static long getStaleAtMillis(TrackState track, EncodingContext context) {
    long staleAtMillis =
        Math.max(
            context.getObservedAtMillis(track) + track.attributes().getStaleAfterMillis(),
            track.attributes().getAlertsValidUntilMillis());
    return track.attributes().isWithdrawn()
        ? Math.min(staleAtMillis, context.nowMillis())
        : staleAtMillis;
  }

  /**
   * ATAK takes {@code stale - start} as the validity from the time of receipt, so the interval is
   * only what remains of the track's freshness. {@code time} is the observation's.
   */
  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    Attributes attributes = track.attributes();
    Precision precision = context.settings().precision();
    // ATAK removes the marker of a cancelled uid, so the update follows the cancellation.
    if (mayHoldEmergency(step) && !isEmergency(track) && !defersCancellation(step, context)) {
      encodeCancellation(track, context, output);
    }
    long staleAtMillis = getStaleAtMillis(track, context);
    StringBuilder xml =
        CotXml.startEvent(
            track.id(),
            getType(attributes),
            context.getObservedAtMillis(track),
            Math.min(context.nowMillis(), staleAtMillis - STALE_VALIDITY_MILLIS),
            staleAtMillis);
    appendPoint(xml, track, precision);
    xml.append("<detail>");
    if (!attributes.getShownLabel().isEmpty()) {
      appendAttribute(xml.append("<contact"), "callsign", attributes.getShownLabel());
      xml.append("/>");
    }
    appendVelocity(xml, track, precision);
    appendPressureAltitude(xml, track, precision);
    if (attributes.isAlert()) {
      appendAlertDetail(xml, track);
      appendFlowTag(xml, context);
    }
    finishEvent(xml, output);
    if (attributes.isWithdrawn() && step.previousVersion() != 0) {
      encodeDeleteEvent(track, false, context, output);
    }
  }

  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    encodeDelete(step.track(), true, context, output);
  }

  /** A delete that {@code isForced} removes the client's marker. Any other marks it stale. */
  void encodeDelete(
      TrackState track, boolean isForced, EncodingContext context, OutputBuffer output) {
    if (hasHadEmergency(track)) {
      encodeCancellation(track, context, output);
    }
    encodeDeleteEvent(track, isForced, context, output);
  }

  private void encodeDeleteEvent(
      TrackState track, boolean isForced, EncodingContext context, OutputBuffer output) {
    StringBuilder xml =
        startControlEvent(
            track.id() + "-delete-" + track.version(), CotDecoder.DELETE_TYPE, context.nowMillis());
    xml.append(CONTROL_POINT).append("<detail>");
    appendLink(xml, track.id(), "none", getType(track.attributes()));
    finishControlEvent(xml.append(isForced ? "<__forcedelete/>" : ""), context, output);
  }

  /** Only this event ends ATAK's warning. A delete removes just the marker. */
  private void encodeCancellation(TrackState track, EncodingContext context, OutputBuffer output) {
    StringBuilder xml =
        startControlEvent(track.id(), CotDecoder.CANCELLATION_TYPE, context.nowMillis());
    appendPoint(xml, track, context.settings().precision());
    appendEmergency(xml.append("<detail>"), track, "cancel", "true");
    finishControlEvent(xml, context, output);
  }

  private StringBuilder startControlEvent(String uid, String type, long nowMillis) {
    return CotXml.startEvent(
        uid, type, nowMillis, nowMillis, computeControlStaleMillis(flowTagName, nowMillis));
  }

  private void finishControlEvent(StringBuilder xml, EncodingContext context, OutputBuffer output) {
    appendFlowTag(xml, context);
    finishEvent(xml, output);
  }

  private void appendFlowTag(StringBuilder xml, EncodingContext context) {
    CotXml.appendTime(xml.append("<_flow-tags_"), flowTagName, context.nowMillis());
    xml.append("/>");
  }

  private static void finishEvent(StringBuilder xml, OutputBuffer output) {
    output.putBytes(OutputBuffer.encodeText(xml.append("</detail></event>").toString()));
  }

  private static void appendPoint(StringBuilder xml, TrackState track, Precision precision) {
    Observation observation = track.observation();
    Quality quality = track.attributes().quality();
    double height =
        quality.isPressureAltitude() ? Double.NaN : precision.toMetres(observation.altitude());
    xml.append("<point");
    appendRequiredNumber(xml, "lat", precision.toDegrees(observation.latitude()));
    appendRequiredNumber(xml, "lon", precision.toDegrees(observation.longitude()));
    appendRequiredNumber(xml, "hae", height);
    appendRequiredNumber(xml, "ce", quality.accuracy().horizontalMetres());
    appendRequiredNumber(
        xml, "le", Double.isNaN(height) ? Double.NaN : quality.accuracy().altitudeMetres());
    xml.append("/>");
  }

  private static void appendVelocity(StringBuilder xml, TrackState track, Precision precision) {
    Observation observation = track.observation();
    if (observation.speed() == Observation.UNKNOWN && observation.course() == Observation.UNKNOWN) {
      return;
    }
    Accuracy accuracy = track.attributes().quality().accuracy();
    xml.append("<track");
    appendOptionalNumber(xml, "speed", precision.toMetresPerSecond(observation.speed()));
    appendOptionalNumber(xml, "course", precision.toCourseDegrees(observation.course()));
    appendOptionalNumber(xml, "eSpeed", accuracy.speedMetresPerSecond());
    appendOptionalNumber(xml, "eCourse", accuracy.courseDegrees());
    xml.append("/>");
  }

  /**
   * Pressure altitude can differ from {@code hae} by hundreds of metres, and CoT has no field for
   * it. The remark is dated, because ATAK keeps it until another replaces it.
   */
  private static void appendPressureAltitude(
      StringBuilder xml, TrackState track, Precision precision) {
    Observation observation = track.observation();
    if (track.attributes().quality().isPressureAltitude()
        && observation.altitude() != Observation.UNKNOWN) {
      xml.append("<remarks>Pressure altitude ")
          .append(Math.round(precision.toMetres(observation.altitude()) / METRES_PER_FOOT))
          .append(" ft at ")
          .append(Instant.ofEpochMilli(precision.toMillis(observation.time())))
          .append("</remarks>");
    }
  }

  /** ATAK warns of an emergency only if the event has both a link and an emergency element. */
  private static void appendAlertDetail(StringBuilder xml, TrackState track) {
    Alert alert = track.attributes().alerts().get(0);
    String type = alert.cotType();
    String detail = alert.detail();
    xml.append(detail);
    if (isEmergency(track) && !detail.contains("<link ")) {
      appendLink(xml, track.id(), "p-p", type);
    }
    if (isEmergency(track) && !detail.contains("<emergency ")) {
      appendEmergency(xml, track, "type", EMERGENCY_NAMES_BY_TYPE.getOrDefault(type, "Custom"));
    }
  }

  private static void appendEmergency(
      StringBuilder xml, TrackState track, String attributeName, String value) {
    appendAttribute(xml.append("<emergency"), attributeName, value);
    xml.append('>')
        .append(CotXml.escapeText(track.attributes().getShownLabel()))
        .append("</emergency>");
  }

  private static void appendLink(StringBuilder xml, String uid, String relation, String type) {
    appendAttribute(xml.append("<link"), "uid", uid);
    appendAttribute(xml, "relation", relation);
    appendAttribute(xml, "type", type);
    xml.append("/>");
  }

  /** ATAK discards {@code a-u-X}. Its own marker for an unknown object is {@code a-u-G}. */
  private static String getType(Attributes attributes) {
    String type =
        CotAtoms.isAtom(attributes.cotType()) || attributes.isAlert()
            ? attributes.getShownCotType()
            : CotAtoms.replaceAffiliation(
                getGenericType(attributes.domain()), attributes.getShownAffiliation());
    return type.equals("a-u-X") ? "a-u-G" : type;
  }

  private static String getGenericType(Domain domain) {
    return switch (domain) {
      case AIR -> "a-u-A";
      case LAND -> "a-u-G";
      case SEA -> "a-u-S";
      case UNKNOWN -> "a-u-X";
    };
  }

  /** Returns whether the post is connected, and not far behind in the shard of {@code trackId}. */
  static boolean isCurrent(String trackId, EncodingContext context) {
    int shard = context.settings().shardMap().getShard(trackId);
    return context.status().state() == PostStatus.State.CONNECTED
        && context.status().picture().shards().get(shard).lagMillis() <= MAX_CURRENT_LAG_MILLIS;
  }

  /** A new client can hold a later alert from a post that is more current than this one. */
  static boolean defersCancellation(Step step, EncodingContext context) {
    return step.previousVersion() == 0
        && mayHoldEmergency(step)
        && !isCurrent(step.track().id(), context);
  }

  /** A client whose previous state is no longer known can hold any earlier alert. */
  private static boolean mayHoldEmergency(Step step) {
    TrackState previous = step.previous();
    return previous == null
        ? hasHadEmergency(step.track())
        : !previous.dropped() && isEmergency(previous);
  }

  /** An evacuation request replaces the marker of an earlier emergency, but not its warning. */
  private static boolean hasHadEmergency(TrackState track) {
    return track.attributes().getEvents().stream()
        .anyMatch(event -> event.isAlert() && event.key().kind() != AlertKind.EVACUATION);
  }

  private static boolean isEmergency(TrackState track) {
    return track.attributes().isAlert() && track.attributes().getShownCotType().startsWith("b-a-");
  }
}
