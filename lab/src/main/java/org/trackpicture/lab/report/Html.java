package org.trackpicture.lab.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds HTML fragments from plain text. */
final class Html {
  private Html() {}

  static String escapeText(@Nullable Object value) {
    return value == null
        ? ""
        : value
            .toString()
            .replace("&", "&amp;")
            .replace("<", "&lt;")
            .replace(">", "&gt;")
            .replace("\"", "&quot;");
  }

  /** Returns nothing if there are no {@code rows}. */
  static String formatTable(
      String title, List<String> columns, List<? extends List<? extends @Nullable Object>> rows) {
    if (rows.isEmpty()) {
      return "";
    }
    StringBuilder html = new StringBuilder("<h2>" + escapeText(title) + "</h2>\n<table>\n<tr>");
    columns.forEach(column -> html.append("<th>").append(escapeText(column)).append("</th>"));
    for (List<? extends @Nullable Object> row : rows) {
      html.append("</tr>\n<tr>");
      for (Object cell : row) {
        html.append(cell instanceof Number ? "<td class=\"number\">" : "<td>")
            .append(escapeText(cell))
            .append("</td>");
      }
    }
    return html.append("</tr>\n</table>\n").toString();
  }
}
