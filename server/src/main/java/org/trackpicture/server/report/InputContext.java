package org.trackpicture.server.report;

/** The options and the state that all records of one input share. */
record InputContext(
    TimeParser timeParser,
    ColumnMapping mapping,
    NumberParser numberParser,
    IgnoredNames ignoredNames) {
  InputContext(TimeParser timeParser, ColumnMapping mapping) {
    this(timeParser, mapping, new NumberParser(), new IgnoredNames());
  }
}
