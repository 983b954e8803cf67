package org.trackpicture.core.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;

class NamedAlertTest extends SequencedTrack {
  @Test
  void nameKeepsAnAlertOfATrackWithAConflictOfTypes() {
    submitRequest(
        createReport(1, "radar", new Description(null, null, null, "a-f-G-E-V"), Quality.NONE));
    submitRequest(createAlert(2, SENSOR));
    submitRequest(
        createReport(3, SENSOR, new Description(null, null, null, "a-f-G-U-C"), Quality.NONE));
    submitRequest(createName(4, "BRAVO2"));
    assertTrue(getAttributes().isAlert());
    assertEquals("BRAVO2", getAttributes().label());
  }
}
