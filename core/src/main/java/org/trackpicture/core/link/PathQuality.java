package org.trackpicture.core.link;

/** Whether the path to a monitored peer delivers messages in time while the peer is heard. */
public enum PathQuality {
  GOOD,
  /** There are first signs of failure. Ordinary loss also causes them now and then. */
  DOUBTFUL,
  /** The path cannot carry a role. The cause can be at either end. */
  FAILING
}
