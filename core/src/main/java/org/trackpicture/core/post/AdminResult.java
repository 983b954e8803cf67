package org.trackpicture.core.post;

import java.util.Optional;

/**
 * The outcome of an {@link AdminCommand}, with a sentence for the administrator and the audit log.
 */
public record AdminResult(boolean succeeded, String detail, boolean awaitsQuorum) {
  public AdminResult(boolean succeeded, String detail) {
    this(succeeded, detail, false);
  }

  /** Returns the exception by which a command that has had no effect fails. */
  static IllegalArgumentException createRefusal(String cause) {
    return new IllegalArgumentException(cause + "; nothing was changed");
  }

  static Optional<AdminResult> createSuccess(String detail) {
    return Optional.of(new AdminResult(true, detail));
  }

  /** Ends the detail of a command that has timed out. */
  public static final String PENDING_DETAIL =
      "the command can still take effect, and repeating it is safe";

  /** Is in the detail of a bootstrap or a restore for which too few posts were running. */
  public static final String UNANSWERED_DETAIL = "did not answer or cannot take part";
}
