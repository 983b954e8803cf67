package org.trackpicture.core.replication.stream;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackState;

/**
 * Limits the new text in one frame. A {@link SizeEstimate} knows only earlier frames, and a state
 * with a new text can be hundreds of times as large as theirs.
 */
final class TextBudget {
  /** Exceeds the usual compression, so that frames with a correct estimate stay full. */
  private static final long CHARACTERS_PER_BYTE = 4;

  private final TrackEncoder encoder;
  private long remainingCharacterCount;

  TextBudget(TrackEncoder encoder, int budgetBytes) {
    this.encoder = encoder;
    remainingCharacterCount = CHARACTERS_PER_BYTE * budgetBytes;
  }

  /**
   * Charges {@code state}, whose slot is {@code slot} or -1. Returns false if the frame is full.
   */
  @SuppressWarnings("ReferenceEquality") // Reading the attributes would miss the cache.
  boolean tryAddState(TrackState state, int slot) {
    if (remainingCharacterCount < 0) {
      return false;
    }
    TrackState previous =
        slot < 0 || slot >= encoder.getSlotCount() ? null : encoder.getLastEncoded(slot);
    Attributes held = previous == null ? Attributes.NONE : previous.attributes();
    if (held == state.attributes()) {
      return true;
    }
    addText(state.attributes().label(), held.label());
    addText(state.attributes().operatorLabel(), held.operatorLabel());
    for (Alert alert : state.attributes().alerts()) {
      addText(alert.detail(), held.isAlert() ? held.alerts().get(0).detail() : null);
    }
    return true;
  }

  private void addText(@Nullable String text, @Nullable String heldText) {
    remainingCharacterCount -= text == null || text.equals(heldText) ? 0 : text.length();
  }
}
