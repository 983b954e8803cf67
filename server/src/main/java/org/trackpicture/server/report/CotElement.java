package org.trackpicture.server.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * An element of an event's {@code detail}. It is written from names and escaped values, so that no
 * input can break the framing of a client's stream.
 */
public record CotElement(
    String name, Map<String, String> attributes, String text, List<CotElement> children) {
  /** Parses consecutive elements, or throws {@link InvalidReportException}. */
  public static List<CotElement> parseElements(String xml) {
    return xml.isEmpty()
        ? List.of()
        : new CotEvent("<event><detail>" + xml + "</detail></event>").readDetails();
  }

  /** Reads the element that {@code reader} is at, whose depth has been checked. */
  static CotElement readElement(XMLStreamReader reader) throws XMLStreamException {
    String name = reader.getLocalName();
    Map<String, String> attributes = new LinkedHashMap<>();
    CotEvent.copyAttributes(reader, attributes);
    StringBuilder text = new StringBuilder();
    List<CotElement> children = new ArrayList<>();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        children.add(readElement(reader));
      } else if (reader.isCharacters() || reader.getEventType() == XMLStreamConstants.CDATA) {
        text.append(reader.getText());
      }
    }
    // Receivers split a stream at this element's end tag.
    children.removeIf(child -> child.name().equals("event"));
    return new CotElement(name, attributes, text.toString().strip(), children);
  }

  public String formatXml() {
    StringBuilder content = new StringBuilder(CotXml.escapeText(text));
    children.forEach(child -> content.append(child.formatXml()));
    StringBuilder xml = new StringBuilder("<").append(name);
    attributes.forEach((key, value) -> CotXml.appendAttribute(xml, key, value));
    return xml + (content.isEmpty() ? "/>" : ">" + content + "</" + name + ">");
  }

  public CotElement withText(String newText) {
    return new CotElement(name, attributes, newText, children);
  }

  public CotElement withoutAttribute(String attributeName) {
    Map<String, String> remaining = new LinkedHashMap<>(attributes);
    remaining.remove(attributeName);
    return new CotElement(name, remaining, text, children);
  }

  CotElement withoutChildren() {
    return new CotElement(name, attributes, text, List.of());
  }
}
