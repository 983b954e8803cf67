package org.trackpicture.server.duplicates;

/** An estimated displacement, with the variance of each axis in square metres. */
record Offset(double northMetres, double eastMetres, double variance) {
  Offset reverseOffset() {
    return new Offset(-northMetres, -eastMetres, variance);
  }

  /** Returns the squared distance from {@code other}, in standard deviations of both. */
  double computeCost(Offset other) {
    double north = northMetres - other.northMetres;
    double east = eastMetres - other.eastMetres;
    return (north * north + east * east) / (variance + other.variance);
  }
}
