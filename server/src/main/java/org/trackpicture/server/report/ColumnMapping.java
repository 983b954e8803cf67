package org.trackpicture.server.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Renames CSV columns or JSON keys. Letter case, spaces and punctuation in a name do not count. */
public final class ColumnMapping {
  public static final ColumnMapping NONE = new ColumnMapping(Map.of());

  private static final String IGNORE = "ignore";

  /** A null {@code column} ignores the name. */
  private record Rule(String name, @Nullable Column column) {}

  private final Map<String, Rule> rulesByName;

  private ColumnMapping(Map<String, Rule> rulesByName) {
    this.rulesByName = rulesByName;
  }

  /** Parses "Spd=speed_kt,notes=ignore", or throws {@link InvalidReportException}. */
  public static ColumnMapping parseText(String text) {
    Map<String, Rule> rulesByName = new LinkedHashMap<>();
    for (String entry : text.isBlank() ? new String[0] : text.split(",", -1)) {
      Rule rule = parseRule(entry);
      if (rulesByName.put(toKey(rule.name()), rule) != null) {
        throw new InvalidReportException("columns entry", entry, "maps its column a second time");
      }
    }
    return new ColumnMapping(rulesByName);
  }

  /** Returns the end of an error message, for HTTP and for the command line. */
  static String describeOption(String name, String target) {
    return "set columns (--columns) to '"
        + InvalidReportException.abbreviateValue(name).replace(",", "")
        + "="
        + target
        + "'";
  }

  boolean isEmpty() {
    return rulesByName.isEmpty();
  }

  boolean containsName(String name) {
    return rulesByName.containsKey(toKey(name));
  }

  /** Returns null if {@code name} is not mapped, or is mapped to be ignored. */
  @Nullable Column findColumn(String name) {
    Rule rule = rulesByName.get(toKey(name));
    return rule == null ? null : rule.column();
  }

  /** Returns the names that are mapped to a field and are not among {@code names}. */
  List<String> findAbsentNames(List<String> names) {
    List<String> keys = names.stream().map(ColumnMapping::toKey).toList();
    return rulesByName.values().stream()
        .filter(rule -> rule.column() != null && !keys.contains(toKey(rule.name())))
        .map(Rule::name)
        .toList();
  }

  /** A name such as "#" has no letter or digit, and so stays as it is. */
  private static String toKey(String name) {
    String normalized = ColumnNames.normalizeName(name);
    return normalized.isEmpty() ? name : normalized;
  }

  private static Rule parseRule(String entry) {
    int equalsIndex = entry.lastIndexOf('=');
    if (equalsIndex <= 0) {
      throw new InvalidReportException("columns entry", entry, "is not COLUMN=FIELD");
    }
    String target = entry.substring(equalsIndex + 1).strip();
    Column column = ColumnNames.findColumn(target);
    if (column == null ? !target.equalsIgnoreCase(IGNORE) : column.lacksUnit()) {
      throw new InvalidReportException(
          "columns entry",
          entry,
          "does not end with a field and its unit; write COLUMN=FIELD, with a FIELD such as track_id, time_s, lat, alt_ft, speed_kt or ignore");
    }
    return new Rule(entry.substring(0, equalsIndex).strip(), column);
  }
}
