package org.trackpicture.server.report;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a row of {@code export} states beside its report: how the version has changed its track.
 *
 * @param textsByName the values of {@link #NAMES} that the row has, with JSON as its text
 */
public record ExportedValues(Map<String, String> textsByName) {
  static final ExportedValues NONE = new ExportedValues(Map.of());
  static final Set<String> NAMES =
      Set.of(
          "shown_at",
          "dropped",
          "withdrawn",
          "alerts",
          "dropped_at",
          "merged_into",
          "amended",
          "reported_label");

  private static final Pattern ALERT_TYPE = Pattern.compile("\"cot_type\":\"([^\"]+)\"");

  /** Returns whether the record is a version from a post's history. */
  public boolean isVersion() {
    return textsByName.containsKey("shown_at");
  }

  public boolean isDropped() {
    return Boolean.TRUE.equals(ValueSpellings.findBoolean(textsByName.get("dropped")));
  }

  public boolean isWithdrawn() {
    return Boolean.TRUE.equals(ValueSpellings.findBoolean(textsByName.get("withdrawn")));
  }

  /** Returns whether the label is an operator's, and no sensor states one. */
  public boolean hasOnlyAmendedLabel() {
    return getText("amended").contains("\"label\"") && getText("reported_label").isEmpty();
  }

  public List<String> getAlertTypes() {
    return ALERT_TYPE.matcher(getText("alerts")).results().map(type -> type.group(1)).toList();
  }

  /** Returns the empty text for an absent value. */
  public String getText(String name) {
    return textsByName.getOrDefault(name, "");
  }
}
