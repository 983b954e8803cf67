package org.trackpicture.server.report;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.jspecify.annotations.Nullable;

/** The attributes of the elements of one CoT event that the product reads. */
public final class CotEvent {
  public static final String EVENT = "/event";
  public static final String POINT = "/event/point";
  public static final String CONTACT = "/event/detail/contact";
  public static final String TRACK = "/event/detail/track";
  public static final String GROUP = "/event/detail/__group";
  public static final String LINK = "/event/detail/link";
  public static final String EMERGENCY = "/event/detail/emergency";
  public static final String FORCE_DELETE = "/event/detail/__forcedelete";
  public static final String DESTINATION = "/event/detail/marti/dest";
  public static final String PROTOCOL_REQUEST = "/event/detail/TakControl/TakRequest";
  public static final String FLOW_TAGS = "/event/detail/_flow-tags_";

  private static final int MAX_DEPTH = 32;

  /** No path that is read is this long. A longer one would be copied for each of its children. */
  private static final int MAX_PATH_LENGTH = 64;

  private static final Set<String> READ_PATHS =
      Set.of(
          EVENT,
          POINT,
          CONTACT,
          TRACK,
          GROUP,
          LINK,
          EMERGENCY,
          FORCE_DELETE,
          DESTINATION,
          PROTOCOL_REQUEST,
          FLOW_TAGS);
  private static final XMLInputFactory FACTORY = createFactory();

  private final String xml;
  private final Map<String, Map<String, String>> attributesByPath = new HashMap<>();

  /** Parses {@code xml}, which starts at the event element, so that it can have no DTD. */
  public CotEvent(String xml) {
    this.xml = xml;
    try {
      XMLStreamReader reader = FACTORY.createXMLStreamReader(new StringReader(xml));
      readElements(reader);
      reader.close();
    } catch (XMLStreamException exception) {
      throw createSyntaxError(exception);
    }
  }

  /** Adds the current element's attributes by local name. The first of each name wins. */
  static void copyAttributes(XMLStreamReader reader, Map<String, String> attributes) {
    for (int index = 0; index < reader.getAttributeCount(); index++) {
      attributes.putIfAbsent(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
    }
  }

  public CotAlertDetail readAlertDetail() {
    return CotAlertDetail.fromElements(readDetails());
  }

  /** Parses the event again, so that other events do not pay for a tree. */
  public List<CotElement> readDetails() {
    try {
      XMLStreamReader reader = FACTORY.createXMLStreamReader(new StringReader(xml));
      reader.nextTag();
      CotElement event = CotElement.readElement(reader);
      reader.close();
      return event.children().stream()
          .filter(child -> child.name().equals("detail"))
          .flatMap(detail -> detail.children().stream())
          .toList();
    } catch (XMLStreamException exception) {
      throw createSyntaxError(exception);
    }
  }

  public boolean hasElement(String path) {
    return attributesByPath.containsKey(path);
  }

  public Set<String> getAttributeNames(String path) {
    return attributesByPath.getOrDefault(path, Map.of()).keySet();
  }

  public @Nullable String findAttribute(String path, String name) {
    return attributesByPath.getOrDefault(path, Map.of()).get(name);
  }

  public String getAttribute(String path, String name) {
    String value = findAttribute(path, name);
    if (value == null) {
      throw new InvalidReportException(path + "/@" + name + " is missing");
    }
    return value;
  }

  /** Returns the Unix milliseconds of the event's attribute {@code name}. */
  public long parseTime(String name) {
    String text = getAttribute(EVENT, name);
    try {
      return TimeParser.DEFAULT.parseMillis(text);
    } catch (InvalidReportException exception) {
      throw new InvalidReportException(name, text, "is not an RFC 3339 time with a zone");
    }
  }

  private void readElements(XMLStreamReader reader) throws XMLStreamException {
    Deque<String> paths = new ArrayDeque<>(List.of(""));
    do {
      int token = reader.next();
      if (token == XMLStreamConstants.END_ELEMENT) {
        paths.pop();
      } else if (token == XMLStreamConstants.START_ELEMENT) {
        if (paths.size() > MAX_DEPTH) {
          throw new InvalidReportException(
              "event is nested deeper than the limit of " + MAX_DEPTH + " elements");
        }
        String path = paths.getFirst() + "/" + reader.getLocalName();
        paths.push(path.substring(0, Math.min(path.length(), MAX_PATH_LENGTH)));
        if (READ_PATHS.contains(path)) {
          copyAttributes(reader, attributesByPath.computeIfAbsent(path, unused -> new HashMap<>()));
        }
      }
    } while (paths.size() > 1);
  }

  private static InvalidReportException createSyntaxError(XMLStreamException exception) {
    return new InvalidReportException(
        "event is not well-formed XML: "
            + String.valueOf(exception.getMessage()).replaceAll("\\p{Cntrl}+", " "));
  }

  private static XMLInputFactory createFactory() {
    XMLInputFactory factory = new InputFactoryImpl();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // Lazy parsing reports an error in text as an unchecked exception.
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    return factory;
  }
}
