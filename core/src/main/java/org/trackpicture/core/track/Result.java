package org.trackpicture.core.track;

import java.util.List;

/** The answer to one {@link Request}. */
public sealed interface Result {
  /**
   * The update is on the owner's and the standby's disks.
   *
   * @param omitsPosition whether only the description of a report was applied
   */
  record Saved(long version, int epoch, int ownerId, long savedAtMillis, boolean omitsPosition)
      implements Result {
    public Saved(long version, int epoch, int ownerId, long savedAtMillis) {
      this(version, epoch, ownerId, savedAtMillis, false);
    }

    public Saved withTime(long newSavedAtMillis) {
      return new Saved(version, epoch, ownerId, newSavedAtMillis, omitsPosition);
    }

    public Saved withoutPosition() {
      return new Saved(version, epoch, ownerId, savedAtMillis, true);
    }
  }

  /**
   * The saved {@code version} holds the same or a later observation, or already has this effect.
   */
  record Superseded(long version, int epoch, int ownerId) implements Result {}

  /** No copy of the request was or will be sequenced. */
  record Refused(RefusalReason reason, RefusalDetail explanation) implements Result {
    public Refused(RefusalReason reason, String detail) {
      this(reason, new RefusalDetail(RefusalDetail.Template.TEXT, List.of(), detail));
    }

    public String detail() {
      return explanation.formatText();
    }
  }

  /** Contact was lost after the request was sent on. Sending it again is safe. */
  record Unknown() implements Result {}
}
