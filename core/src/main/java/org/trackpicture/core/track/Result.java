package org.trackpicture.core.track;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.OneOf;

/** The answer to one {@link Request}. */
@OneOf({Result.Saved.class, Result.Superseded.class, Result.Refused.class, Result.Unknown.class})
public sealed interface Result {
  /** Returns the time of the first attempt if the request has repeated its key, or 0. */
  default long firstDecidedAtMillis() {
    return 0;
  }

  /**
   * Returns the track that has taken a request for its alias and has the version, or an empty text.
   */
  default String primaryId() {
    return "";
  }

  default Result withPrimaryId(String trackId) {
    return this;
  }

  default Result withFirstDecidedAt(long timeMillis) {
    return this;
  }

  /**
   * The update is on the owner's and the standby's disks.
   *
   * @param omitsPosition whether only the description of a report was applied, or a drop has left
   *     the track live
   * @param firstDecidedAtMillis the time of the first attempt if this one repeats its key, or 0
   */
  record Saved(
      long version,
      int epoch,
      int ownerId,
      long savedAtMillis,
      boolean omitsPosition,
      long firstDecidedAtMillis,
      String primaryId)
      implements Result {

    public Saved(long version, int epoch, int ownerId, long savedAtMillis) {
      this(version, epoch, ownerId, savedAtMillis, false, 0, "");
    }

    public Saved withTime(long newSavedAtMillis) {
      return new Saved(
          version, epoch, ownerId, newSavedAtMillis, omitsPosition, firstDecidedAtMillis, "");
    }

    @Override
    public Saved withPrimaryId(String trackId) {
      return new Saved(
          version, epoch, ownerId, savedAtMillis, omitsPosition, firstDecidedAtMillis, trackId);
    }

    @Override
    public Saved withFirstDecidedAt(long timeMillis) {
      return new Saved(
          version, epoch, ownerId, savedAtMillis, omitsPosition, timeMillis, primaryId);
    }

    public Saved withoutPosition() {
      return new Saved(version, epoch, ownerId, savedAtMillis, true, firstDecidedAtMillis, "");
    }
  }

  /**
   * The request has changed nothing that the saved {@code version} shows.
   *
   * @param firstDecidedAtMillis as in {@link Saved}
   */
  record Superseded(
      long version, int epoch, int ownerId, long firstDecidedAtMillis, String primaryId)
      implements Result {

    public Superseded(long version, int epoch, int ownerId) {
      this(version, epoch, ownerId, 0, "");
    }

    @Override
    public Superseded withPrimaryId(String trackId) {
      return new Superseded(version, epoch, ownerId, firstDecidedAtMillis, trackId);
    }

    @Override
    public Superseded withFirstDecidedAt(long timeMillis) {
      return new Superseded(version, epoch, ownerId, timeMillis, primaryId);
    }
  }

  /** No copy of the request was or will be sequenced. */
  record Refused(RefusalReason reason, RefusalDetail explanation) implements Result {
    public Refused(RefusalReason reason, String detail) {
      this(reason, new RefusalDetail(RefusalDetail.Template.TEXT, List.of(), detail));
    }

    /** Returns the text of a {@link RefusalDetail.Template#REDIRECTION}, or null. */
    public @Nullable String findRedirection() {
      return explanation.template() == RefusalDetail.Template.REDIRECTION
              || explanation.template() == RefusalDetail.Template.DATED_REDIRECTION
          ? explanation.text()
          : null;
    }

    @Override
    public long firstDecidedAtMillis() {
      return explanation.template() == RefusalDetail.Template.DATED_REDIRECTION
          ? explanation.values().get(0)
          : 0;
    }

    @Override
    public Refused withFirstDecidedAt(long timeMillis) {
      return findRedirection() == null
          ? this
          : new Refused(
              reason,
              new RefusalDetail(
                  RefusalDetail.Template.DATED_REDIRECTION,
                  List.of(timeMillis),
                  explanation.text()));
    }

    public String detail() {
      return explanation.formatText();
    }
  }

  /** Contact was lost after the request was sent on. Sending it again is safe. */
  record Unknown() implements Result {}

  /**
   * A removal has ended only what was unsaved, and its post submits it later. That post's API gives
   * this result, which is never sent to another post.
   */
  record Local() implements Result {}
}
