package org.trackpicture.core.track;

import org.trackpicture.core.wire.Interned;

/**
 * An alert that a track shows.
 *
 * @param detail its CoT detail elements, or empty
 * @param statedAtMillis by the clock of its device
 * @param validitySeconds its stated validity while no report has followed it, and otherwise 0
 * @param isOrderUncertain whether a cancellation or a drop may have followed it
 */
public record Alert(
    AlertKind kind,
    String cotType,
    String detail,
    @Interned String source,
    long statedAtMillis,
    long validUntilMillis,
    int validitySeconds,
    boolean isOrderUncertain) {
  public Alert withDetail(String newDetail) {
    return new Alert(
        kind,
        cotType,
        newDetail,
        source,
        statedAtMillis,
        validUntilMillis,
        validitySeconds,
        isOrderUncertain);
  }
}
