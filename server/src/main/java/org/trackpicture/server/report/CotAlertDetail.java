package org.trackpicture.server.report;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * The children of an alert's {@code detail} that travel with its track. They are written anew from
 * names and escaped values, so that no input can break the framing of a client's stream.
 *
 * @param isComplete false if an element was omitted because of {@link #MAX_BYTE_COUNT}
 */
public record CotAlertDetail(String xml, boolean isComplete) {
  /** The detail crosses radio links. */
  static final int MAX_BYTE_COUNT = 1_024;

  /** Bounds the work of fitting an essential element into the limit. */
  private static final int MAX_OMITTED_ATTRIBUTE_COUNT = 16;

  private static final Set<String> ESSENTIAL_NAMES = Set.of("emergency", "link", "_medevac_");

  /** The encoder writes the first four itself. The others steer storage and routing. */
  private static final Set<String> OMITTED_NAMES =
      Set.of("contact", "track", "__group", "_flow-tags_", "archive", "marti");

  private record Element(
      String name, Map<String, String> attributes, String text, List<Element> children) {
    String formatXml(boolean includesChildren) {
      StringBuilder content = new StringBuilder(CotXml.escapeText(text));
      if (includesChildren) {
        children.forEach(child -> content.append(child.formatXml(true)));
      }
      StringBuilder xml = new StringBuilder("<").append(name);
      attributes.forEach((key, value) -> CotXml.appendAttribute(xml, key, value));
      return xml + (content.isEmpty() ? "/>" : ">" + content + "</" + name + ">");
    }

    Element withoutLongestAttribute() {
      Map<String, String> remaining = new LinkedHashMap<>(attributes);
      remaining
          .values()
          .remove(Collections.max(attributes.values(), Comparator.comparingInt(String::length)));
      return new Element(name, remaining, text, children);
    }

    int getPriority() {
      return ESSENTIAL_NAMES.contains(name) ? 0 : name.equals("remarks") ? 1 : 2;
    }
  }

  /** Returns {@code elements} written anew, or throws {@link InvalidReportException}. */
  static String normalizeElements(String elements) {
    String xml = "<event><detail>" + elements + "</detail></event>";
    if (elements.contains("</event")) {
      throw new InvalidReportException("cot_detail", elements, "closes an event element");
    }
    CotAlertDetail detail;
    try {
      detail = new CotEvent(xml).readAlertDetail();
    } catch (InvalidReportException exception) {
      throw new InvalidReportException(
          "cot_detail", elements, "is invalid: its " + exception.getMessage());
    }
    if (!detail.isComplete()) {
      throw new InvalidReportException(
          "cot_detail", elements, "exceeds the limit of " + MAX_BYTE_COUNT + " bytes");
    }
    return detail.xml();
  }

  /** Returns a federate's {@code elements} written anew, or none if they are invalid. */
  public static String filterElements(String elements) {
    try {
      return elements.isEmpty() ? elements : normalizeElements(elements);
    } catch (InvalidReportException exception) {
      return "";
    }
  }

  /** Reads an event whose depth has been checked. */
  static CotAlertDetail readFrom(XMLStreamReader reader) throws XMLStreamException {
    reader.nextTag();
    List<Element> elements =
        readElement(reader).children().stream()
            .filter(child -> child.name().equals("detail"))
            .flatMap(detail -> detail.children().stream())
            .filter(element -> !OMITTED_NAMES.contains(element.name()))
            .sorted(Comparator.comparingInt(Element::getPriority))
            .toList();
    String xml = "";
    boolean isComplete = true;
    for (Element element : elements) {
      String extended = xml + element.formatXml(true);
      if (exceedsLimit(extended)) {
        isComplete = false;
        extended = xml + element.formatXml(false);
      }
      Element reduced = element;
      while (exceedsLimit(extended)
          && reduced.getPriority() == 0
          && !reduced.attributes().isEmpty()
          && element.attributes().size() - reduced.attributes().size()
              < MAX_OMITTED_ATTRIBUTE_COUNT) {
        reduced = reduced.withoutLongestAttribute();
        extended = xml + reduced.formatXml(false);
      }
      xml = exceedsLimit(extended) ? xml : extended;
    }
    return new CotAlertDetail(xml, isComplete);
  }

  private static boolean exceedsLimit(String xml) {
    return xml.getBytes(StandardCharsets.UTF_8).length > MAX_BYTE_COUNT;
  }

  private static Element readElement(XMLStreamReader reader) throws XMLStreamException {
    String name = reader.getLocalName();
    Map<String, String> attributes = new LinkedHashMap<>();
    CotEvent.copyAttributes(reader, attributes);
    StringBuilder text = new StringBuilder();
    List<Element> children = new ArrayList<>();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        children.add(readElement(reader));
      } else if (reader.isCharacters() || reader.getEventType() == XMLStreamConstants.CDATA) {
        text.append(reader.getText());
      }
    }
    // Receivers split a stream at this element's end tag.
    children.removeIf(child -> child.name().equals("event"));
    return new Element(name, attributes, text.toString().strip(), children);
  }
}
