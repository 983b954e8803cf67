package org.trackpicture.lab.analysis;

import org.trackpicture.lab.history.HistoryHeader;

/** How a report reaches its owner. */
enum WritePath {
  LOCAL("at a fast owner"),
  FORWARDED("forwarded by a fast post"),
  RADIO("at a radio");

  final String description;

  WritePath(String description) {
    this.description = description;
  }

  static WritePath classify(HistoryHeader.Run run, int ingressIndex, int ownerIndex) {
    if (run.hasRadioLink(ingressIndex)) {
      return RADIO;
    }
    return ingressIndex == ownerIndex ? LOCAL : FORWARDED;
  }
}
