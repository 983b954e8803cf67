package org.trackpicture.server.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.CotElement;
import org.trackpicture.server.report.CotEvent;
import org.trackpicture.server.report.CotXml;
import org.trackpicture.server.report.InvalidReportException;

/**
 * Converts between CoT's XML and the messages of TAK protocol version 1, which hold the same event.
 * Every rule about events thus exists once, for XML.
 */
public final class TakProtobuf {
  static final byte MAGIC = (byte) 0xBF;

  /** Precedes a message that is a whole datagram or connection. In a stream, its length does. */
  static final byte[] MESH_HEADER = {MAGIC, 1, MAGIC};

  private static final int EVENT_FIELD = 2;
  private static final int DETAIL_FIELD = 15;
  private static final int XML_DETAIL_FIELD = 1;
  private static final Pattern ILLEGAL_XML_CHARACTER =
      Pattern.compile("[\\x00-\\x1F\\uFFFE\\uFFFF]");

  private static final Pattern DECLARATION = Pattern.compile("\\A\\s*<\\?xml [^>]*>");
  private static final Pattern BARE_AMPERSAND = Pattern.compile("&(?!#?\\w{1,8};)");

  private enum Type {
    TEXT,
    TIME,
    NUMBER
  }

  /** An XML attribute, and the number of its protobuf field. */
  private record Attribute(int number, String name, Type type) {}

  /** An XML element. That of a detail is a message in the field {@code number} of the detail. */
  private record Element(String path, int number, List<Attribute> attributes) {
    String getName() {
      return path.substring(path.lastIndexOf('/') + 1);
    }
  }

  private static final Element EVENT =
      new Element(
          CotEvent.EVENT,
          0,
          List.of(
              new Attribute(1, "type", Type.TEXT),
              new Attribute(2, "access", Type.TEXT),
              new Attribute(4, "opex", Type.TEXT),
              new Attribute(5, "uid", Type.TEXT),
              new Attribute(6, "time", Type.TIME),
              new Attribute(7, "start", Type.TIME),
              new Attribute(8, "stale", Type.TIME),
              new Attribute(9, "how", Type.TEXT),
              new Attribute(16, "caveat", Type.TEXT),
              new Attribute(17, "releasableTo", Type.TEXT)));
  private static final Element POINT =
      new Element(
          CotEvent.POINT,
          0,
          List.of(
              new Attribute(10, "lat", Type.NUMBER),
              new Attribute(11, "lon", Type.NUMBER),
              new Attribute(12, "hae", Type.NUMBER),
              new Attribute(13, "ce", Type.NUMBER),
              new Attribute(14, "le", Type.NUMBER)));
  private static final List<Element> DETAILS =
      List.of(
          new Element(CotEvent.CONTACT, 2, List.of(new Attribute(2, "callsign", Type.TEXT))),
          new Element(
              CotEvent.GROUP,
              3,
              List.of(new Attribute(1, "name", Type.TEXT), new Attribute(2, "role", Type.TEXT))),
          new Element(
              CotEvent.TRACK,
              7,
              List.of(
                  new Attribute(1, "speed", Type.NUMBER),
                  new Attribute(2, "course", Type.NUMBER))));

  /** Writes the fields of one message. */
  private interface FieldWriter {
    void writeFields(CodedOutputStream output) throws IOException;
  }

  private TakProtobuf() {}

  public static boolean isProtobuf(ByteBuf frame) {
    return frame.isReadable() && frame.getByte(frame.readerIndex()) == MAGIC;
  }

  static boolean hasMeshHeader(ByteBuf frame) {
    return frame.readableBytes() >= MESH_HEADER.length
        && frame
            .slice(frame.readerIndex(), MESH_HEADER.length)
            .equals(Unpooled.wrappedBuffer(MESH_HEADER));
  }

  /** Returns null for a message without an event, or throws {@link InvalidReportException}. */
  static @Nullable String convertToXml(ByteBuf frame) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(frame.nioBuffer());
      input.skipRawBytes(hasMeshHeader(frame) ? MESH_HEADER.length : 1);
      if (!hasMeshHeader(frame)
          && input.readRawVarint32() != frame.readableBytes() - input.getTotalBytesRead()) {
        throw new InvalidReportException(
            "the TAK message has neither the header of version 1 nor its stated length");
      }
      Map<Integer, Object> message = readFields(input);
      return message.containsKey(EVENT_FIELD)
          ? formatEvent(readMessage(message, EVENT_FIELD))
          : null;
    } catch (IOException exception) {
      throw new InvalidReportException(
          "the TAK message is not valid protobuf: " + exception.getMessage());
    }
  }

  /** Returns the stream frame of an event that this program has written. */
  static byte[] convertToFrame(String xml) {
    CotEvent event = new CotEvent(xml.substring(xml.indexOf("<event")));
    byte[] eventBytes =
        writeMessage(
            output -> {
              writeAttributes(event, EVENT, output);
              writeAttributes(event, POINT, output);
              output.writeByteArray(
                  DETAIL_FIELD, writeMessage(fields -> writeDetail(event, fields)));
            });
    byte[] message = writeMessage(output -> output.writeByteArray(EVENT_FIELD, eventBytes));
    return writeMessage(
        output -> {
          output.write(MAGIC);
          output.writeByteArrayNoTag(message);
        });
  }

  private static String formatEvent(Map<Integer, Object> event) throws IOException {
    Map<Integer, Object> detail = readMessage(event, DETAIL_FIELD);
    StringBuilder xml = new StringBuilder(512);
    appendStartTag(xml, EVENT, event).append('>');
    // An element of the XML text has precedence over a typed one, so it comes first.
    appendStartTag(xml, POINT, event)
        .append("/><detail>")
        .append(repairDetail(getBytes(detail, XML_DETAIL_FIELD).toStringUtf8()));
    for (Element element : DETAILS) {
      if (detail.containsKey(element.number())) {
        appendStartTag(xml, element, readMessage(detail, element.number())).append("/>");
      }
    }
    return xml.append("</detail></event>").toString();
  }

  /** Senders build this text by hand, and a fault in it would cost the event's position. */
  private static String repairDetail(String xml) {
    return BARE_AMPERSAND.matcher(DECLARATION.matcher(xml).replaceFirst("")).replaceAll("&amp;");
  }

  /** Protobuf omits a number that is 0. An empty text and the time 0 are absent attributes. */
  private static StringBuilder appendStartTag(
      StringBuilder xml, Element element, Map<Integer, Object> fields) {
    xml.append('<').append(element.getName());
    for (Attribute attribute : element.attributes()) {
      Object value = fields.get(attribute.number());
      if (attribute.type() == Type.NUMBER) {
        CotXml.appendAttribute(
            xml, attribute.name(), value instanceof Double number ? number.toString() : "0");
      } else if (value instanceof Long millis && millis != 0) {
        CotXml.appendTime(xml, attribute.name(), millis);
      } else if (value instanceof ByteString text && !text.isEmpty()) {
        // XML can carry a line feed, which makes only that value invalid.
        CotXml.appendAttribute(
            xml,
            attribute.name(),
            ILLEGAL_XML_CHARACTER.matcher(text.toStringUtf8()).replaceAll("\n"));
      }
    }
    return xml;
  }

  private static ByteString getBytes(Map<Integer, Object> fields, int number) {
    return fields.get(number) instanceof ByteString bytes ? bytes : ByteString.EMPTY;
  }

  private static Map<Integer, Object> readMessage(Map<Integer, Object> fields, int number)
      throws IOException {
    return readFields(getBytes(fields, number).newCodedInput());
  }

  private static Map<Integer, Object> readFields(CodedInputStream input) throws IOException {
    Map<Integer, Object> fields = new HashMap<>();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      switch (WireFormat.getTagWireType(tag)) {
        case WireFormat.WIRETYPE_VARINT -> fields.put(number, input.readUInt64());
        case WireFormat.WIRETYPE_FIXED64 -> fields.put(number, input.readDouble());
        case WireFormat.WIRETYPE_LENGTH_DELIMITED -> fields.put(number, input.readBytes());
        default -> input.skipField(tag);
      }
    }
    return fields;
  }

  /**
   * An element is typed only if its message has a field for each of its attributes, and no other.
   */
  private static void writeDetail(CotEvent event, CodedOutputStream output) throws IOException {
    List<CotElement> remainder = new ArrayList<>(event.readDetails());
    for (Element element : DETAILS) {
      Set<String> names = event.getAttributeNames(element.path());
      if (names.size() == element.attributes().size()
          && element.attributes().stream()
              .allMatch(attribute -> names.contains(attribute.name()))) {
        output.writeByteArray(
            element.number(), writeMessage(fields -> writeAttributes(event, element, fields)));
        remainder.removeIf(detail -> detail.name().equals(element.getName()));
      }
    }
    if (!remainder.isEmpty()) {
      output.writeString(
          XML_DETAIL_FIELD,
          remainder.stream().map(CotElement::formatXml).collect(Collectors.joining()));
    }
  }

  private static void writeAttributes(CotEvent event, Element element, CodedOutputStream output)
      throws IOException {
    for (Attribute attribute : element.attributes()) {
      String text = event.findAttribute(element.path(), attribute.name());
      if (text != null) {
        switch (attribute.type()) {
          case TEXT -> output.writeString(attribute.number(), text);
          case TIME -> output.writeUInt64(attribute.number(), event.parseTime(attribute.name()));
          case NUMBER -> output.writeDouble(attribute.number(), Double.parseDouble(text));
        }
      }
    }
  }

  private static byte[] writeMessage(FieldWriter writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, /* bufferSize= */ 128);
    try {
      writer.writeFields(output);
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }
}
