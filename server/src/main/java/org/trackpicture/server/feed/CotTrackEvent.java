package org.trackpicture.server.feed;

import static org.trackpicture.server.report.CotXml.appendAttribute;
import static org.trackpicture.server.report.CotXml.appendOptionalNumber;
import static org.trackpicture.server.report.CotXml.appendRequiredNumber;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.report.CotElement;
import org.trackpicture.server.report.CotXml;

/** Writes the parts of the CoT events that describe {@code track}. */
record CotTrackEvent(TrackState track, Precision precision) {
  private static final double METRES_PER_FOOT = 0.3048;
  private static final Map<String, String> EMERGENCY_NAMES_BY_TYPE =
      Map.of(
          "b-a-o-tbl", "911 Alert",
          "b-a-o-pan", "Ring The Bell",
          "b-a-o-opn", "In Contact",
          "b-a-g", "Geo-fence Breached");

  /** Splits a marking into the three attributes from which the decoder joins it. */
  private static final Pattern MARKING =
      Pattern.compile(
          "(?is)(?<access>(?:NATO |COSMIC )?(?:TOP )?\\S*) ?(?<caveat>.*?)(?: ?\\bREL TO (?<releasableTo>.+))?");

  private static final CotElement EMPTY_REMARKS =
      new CotElement("remarks", Map.of(), "", List.of());

  /** ATAK warns of such an alert until it gets a cancellation. */
  static boolean raisesWarning(@Nullable AlertKind kind) {
    return kind != null && kind != AlertKind.EVACUATION;
  }

  static void appendLink(StringBuilder xml, String uid, String relation, String type) {
    appendAttribute(xml.append("<link"), "uid", uid);
    appendAttribute(xml, "relation", relation);
    appendAttribute(xml, "type", type);
    xml.append("/>");
  }

  /** ATAK discards {@code a-u-X}. Its own marker for an unknown object is {@code a-u-G}. */
  String getType() {
    Attributes attributes = track.attributes();
    String type =
        CotAtoms.isAtom(attributes.cotType()) || attributes.isAlert()
            ? attributes.getShownCotType()
            : CotAtoms.replaceAffiliation(
                getGenericType(attributes.domain()), attributes.getShownAffiliation());
    return type.equals("a-u-X") ? "a-u-G" : type;
  }

  /** Returns the open event with the track's markings and its point. */
  StringBuilder startEvent(
      String uid, String type, long timeMillis, long startMillis, long staleMillis) {
    StringBuilder xml = CotXml.startEvent(uid, type, timeMillis, startMillis, staleMillis);
    xml.setLength(xml.length() - ">".length());
    appendMarkings(xml, Markings.fromTrack(track, precision));
    appendPoint(xml.append('>'));
    return xml.append("<detail>");
  }

  /**
   * {@code alert} is the one that the event shows. {@code notes} join its remarks, and even an
   * empty one replaces those that the client holds.
   */
  void appendDetails(StringBuilder xml, @Nullable Alert alert, List<String> notes) {
    Attributes attributes = track.attributes();
    if (!attributes.getShownLabel().isEmpty()) {
      appendAttribute(xml.append("<contact"), "callsign", attributes.getShownLabel());
      xml.append("/>");
    }
    appendGroup(xml, attributes.values());
    appendVelocity(xml);
    List<CotElement> details =
        new ArrayList<>(CotElement.parseElements(alert == null ? "" : alert.detail()));
    // With this attribute, ATAK would take the alert for its own cancellation.
    details.replaceAll(
        detail -> detail.name().equals("emergency") ? detail.withoutAttribute("cancel") : detail);
    List<String> remarks = listRemarks(alert, notes);
    if (!remarks.isEmpty()) {
      remarks.removeIf(String::isEmpty);
      addRemarks(details, String.join(" ", remarks));
    }
    details.forEach(detail -> xml.append(detail.formatXml()));
    // ATAK warns only if the event has both a link and an emergency element.
    if (alert != null && raisesWarning(alert.kind())) {
      if (findElement(details, "link") < 0) {
        appendLink(xml, track.id(), "p-p", alert.cotType());
      }
      if (findElement(details, "emergency") < 0) {
        appendEmergency(
            xml, "type", EMERGENCY_NAMES_BY_TYPE.getOrDefault(alert.cotType(), "Custom"));
      }
    }
  }

  void appendEmergency(StringBuilder xml, String attributeName, String value) {
    appendAttribute(xml.append("<emergency"), attributeName, value);
    xml.append('>')
        .append(CotXml.escapeText(track.attributes().getShownLabel()))
        .append("</emergency>");
  }

  /** ATAK displays no attribute of an event, and keeps a remark until another replaces it. */
  private List<String> listRemarks(@Nullable Alert alert, List<String> notes) {
    Markings markings = Markings.fromTrack(track, precision);
    List<String> remarks = new ArrayList<>();
    if (!markings.markings().isEmpty()) {
      remarks.add("[" + markings.formatMarkings() + "]");
    }
    if (markings.isExercise()) {
      remarks.add("EXERCISE.");
    }
    if (alert != null && alert.isOrderUncertain()) {
      remarks.add(
          "The alert of "
              + Instant.ofEpochMilli(alert.statedAtMillis())
              + " is uncertain: it may have been cancelled.");
    }
    if (MergeChecks.hasUncertainMerge(track.attributes().facts().explicitFacts())) {
      remarks.add("Merged by motion: it can be several objects.");
    }
    remarks.addAll(notes);
    Observation observation = track.observation();
    // It can differ from hae by hundreds of metres, and CoT has no field for it.
    if (track.attributes().quality().isPressureAltitude()
        && observation.altitude() != Observation.UNKNOWN) {
      remarks.add(
          "Pressure altitude "
              + Math.round(precision.toMetres(observation.altitude()) / METRES_PER_FOOT)
              + " ft at "
              + Instant.ofEpochMilli(precision.toMillis(observation.time())));
    }
    return remarks;
  }

  /** A client shows one element of remarks, so {@code text} precedes the sender's own. */
  private static void addRemarks(List<CotElement> details, String text) {
    int index = findElement(details, EMPTY_REMARKS.name());
    if (index < 0) {
      details.add(0, EMPTY_REMARKS.withText(text));
    } else {
      CotElement remarks = details.get(index);
      details.set(index, remarks.withText((text + " " + remarks.text()).strip()));
    }
  }

  private static int findElement(List<CotElement> details, String name) {
    return details.stream().map(CotElement::name).toList().indexOf(name);
  }

  /** One of several markings cannot release the track, so all but {@code access} is the caveat. */
  private static void appendMarkings(StringBuilder xml, Markings markings) {
    if (markings.isExercise()) {
      appendAttribute(xml, "opex", "e");
    }
    String text = markings.formatMarkings();
    Matcher parts = text.isEmpty() ? null : MARKING.matcher(text);
    if (parts != null && parts.matches()) {
      boolean isSingle = markings.markings().size() == 1;
      appendText(xml, "access", parts.group("access"));
      appendText(
          xml,
          "caveat",
          isSingle ? parts.group("caveat") : text.substring(parts.end("access")).strip());
      appendText(xml, "releasableTo", isSingle ? parts.group("releasableTo") : null);
    }
  }

  private static void appendText(StringBuilder xml, String name, @Nullable String text) {
    if (text != null && !text.isEmpty()) {
      appendAttribute(xml, name, text);
    }
  }

  private static void appendGroup(StringBuilder xml, Description values) {
    if (values.team() != null) {
      appendAttribute(xml.append("<__group"), "name", values.team());
      if (values.role() != null) {
        appendAttribute(xml, "role", values.role());
      }
      xml.append("/>");
    }
  }

  private void appendPoint(StringBuilder xml) {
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

  private void appendVelocity(StringBuilder xml) {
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

  private static String getGenericType(Domain domain) {
    return switch (domain) {
      case AIR -> "a-u-A";
      case LAND -> "a-u-G";
      case SEA -> "a-u-S";
      case UNKNOWN -> "a-u-X";
    };
  }
}
