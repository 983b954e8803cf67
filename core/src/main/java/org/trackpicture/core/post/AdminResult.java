package org.trackpicture.core.post;

/**
 * The outcome of an {@link AdminCommand}, with a sentence for the administrator and the audit log.
 */
public record AdminResult(boolean succeeded, String detail, boolean awaitsQuorum) {
  public AdminResult(boolean succeeded, String detail) {
    this(succeeded, detail, false);
  }

  /** Ends the detail of a command that has timed out. */
  public static final String PENDING_DETAIL =
      "the command can still take effect, and repeating it is safe";

  /** Is in the detail of a bootstrap or a restore for which too few posts were running. */
  public static final String UNANSWERED_DETAIL = "did not answer or cannot take part";
}
