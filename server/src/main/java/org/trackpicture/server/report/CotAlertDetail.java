package org.trackpicture.server.report;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The children of an alert's {@code detail} that travel with its track.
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

  static CotAlertDetail fromElements(List<CotElement> details) {
    List<CotElement> elements =
        details.stream()
            .filter(element -> !OMITTED_NAMES.contains(element.name()))
            .sorted(Comparator.comparingInt(CotAlertDetail::getPriority))
            .toList();
    String xml = "";
    boolean isComplete = true;
    for (CotElement element : elements) {
      String extended = xml + element.formatXml();
      CotElement reduced = element.withoutChildren();
      if (exceedsLimit(extended)) {
        isComplete = false;
        extended = xml + reduced.formatXml();
      }
      while (exceedsLimit(extended)
          && getPriority(reduced) == 0
          && !reduced.attributes().isEmpty()
          && element.attributes().size() - reduced.attributes().size()
              < MAX_OMITTED_ATTRIBUTE_COUNT) {
        reduced = reduced.withoutAttribute(findLongestAttribute(reduced));
        extended = xml + reduced.formatXml();
      }
      xml = exceedsLimit(extended) ? xml : extended;
    }
    return new CotAlertDetail(xml, isComplete);
  }

  private static String findLongestAttribute(CotElement element) {
    return Collections.max(
            element.attributes().entrySet(),
            Comparator.comparingInt(attribute -> attribute.getValue().length()))
        .getKey();
  }

  private static int getPriority(CotElement element) {
    return ESSENTIAL_NAMES.contains(element.name()) ? 0 : element.name().equals("remarks") ? 1 : 2;
  }

  private static boolean exceedsLimit(String xml) {
    return xml.getBytes(StandardCharsets.UTF_8).length > MAX_BYTE_COUNT;
  }
}
