package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.SessionIdentity.Verdict;

final class SessionIdentityTest {
  private final SessionIdentity sender = new SessionIdentity(new SplittableRandom(1));
  private final SessionIdentity receiver = new SessionIdentity(new SplittableRandom(2));

  @Test
  void discardedSessionIsNotAdoptedAgainAndBothSidesReplaceIt() {
    assertThat(receiver.classifyIds(sender.getIds(), false)).isEqualTo(Verdict.ADOPTED);
    receiver.restartSession();

    assertThat(receiver.classifyIds(sender.getIds(), false)).isEqualTo(Verdict.IDENTIFY);
    assertThat(sender.classifyIds(receiver.getIds(), false)).isEqualTo(Verdict.ADOPTED);
    assertThat(receiver.classifyIds(sender.getIds(), false)).isEqualTo(Verdict.RESTART);
    receiver.restartSession();

    assertThat(sender.classifyIds(receiver.getIds(), false)).isEqualTo(Verdict.OFFER);
    assertThat(receiver.classifyIds(sender.createOffer(receiver.getIds()).ids(), true))
        .isEqualTo(Verdict.ADOPTED);
    assertThat(sender.classifyIds(receiver.getIds(), false)).isEqualTo(Verdict.REPLACED);
  }
}
