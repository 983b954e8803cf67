package org.trackpicture.lab.simulator;

/** A broken invariant. It ends the simulation. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;
  final String invariantName;
  final String detail;

  Violation(String invariantName, String detail) {
    super(invariantName + ": " + detail);
    this.invariantName = invariantName;
    this.detail = detail;
  }
}
