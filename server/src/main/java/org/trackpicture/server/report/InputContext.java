package org.trackpicture.server.report;

/** The options and the state that all records of one input share. */
record InputContext(
    TimeParser timeParser,
    ColumnMapping mapping,
    NumberParser numberParser,
    IgnoredNames ignoredNames,
    OptionalValues optionalValues) {
  InputContext(TimeParser timeParser, ColumnMapping mapping, OptionalValues optionalValues) {
    this(timeParser, mapping, new NumberParser(), new IgnoredNames(), optionalValues);
  }
}
