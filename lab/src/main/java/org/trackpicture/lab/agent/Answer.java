package org.trackpicture.lab.agent;

import java.util.Set;
import org.trackpicture.lab.history.Outcome;

/**
 * What a sensor learned from one submission. Numbers that the result lacks are 0.
 *
 * @param reason the public name of a refusal's reason, or an empty string
 * @param primaryId the track whose version the result names if the submitted id is an alias, or an
 *     empty string
 */
public record Answer(
    Outcome outcome,
    String reason,
    boolean omitsPosition,
    long version,
    int epoch,
    int ownerIndex,
    int savedMillis,
    String primaryId) {
  static final String IMPLAUSIBLE_REASON = "implausible";

  private static final Set<String> CONTENT_REASONS =
      Set.of("invalid", "too_old", "future_timestamp", IMPLAUSIBLE_REASON);

  public static Answer createFailure(Outcome outcome) {
    return new Answer(outcome, "", false, 0, 0, 0, 0, "");
  }

  public static Answer createRefusal(String reason) {
    return new Answer(
        CONTENT_REASONS.contains(reason) ? Outcome.REJECTED : Outcome.REFUSED,
        reason,
        false,
        0,
        0,
        0,
        0,
        "");
  }
}
