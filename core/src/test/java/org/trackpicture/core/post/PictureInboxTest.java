package org.trackpicture.core.post;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.ManualClock;

class PictureInboxTest {
  private final List<Integer> deliveredNumbers = new ArrayList<>();
  private final Counters counters = new Counters();
  private final ManualClock clock = new ManualClock();
  private long millisPerMessage;
  private final PictureInbox inbox =
      new PictureInbox(
          clock,
          counters,
          (peerId, message) -> {
            deliveredNumbers.add((int) message[0]);
            clock.advanceMillis(millisPerMessage);
          });

  @Test
  void slowMessagesContinueInOrderInTheNextTimeSlice() {
    millisPerMessage = PictureInbox.TIME_SLICE_MILLIS / 2;
    for (byte number = 1; number <= 3; number++) {
      inbox.addMessage(number % 2, new byte[] {number});
    }
    assertThat(deliveredNumbers).isEmpty();
    inbox.deliverMessages();
    assertThat(deliveredNumbers).containsExactly(1, 2);
    inbox.deliverMessages();
    assertThat(deliveredNumbers).containsExactly(1, 2, 3);
  }

  @Test
  void overdueMessagesAreDeliveredBeforeAnotherIsAdded() {
    inbox.addMessage(0, new byte[] {1});
    clock.advanceMillis(PictureInbox.MAX_WAIT_MILLIS);
    inbox.addMessage(0, new byte[] {2});
    assertThat(deliveredNumbers).isEmpty();
    clock.advanceMillis(1);
    inbox.addMessage(0, new byte[] {3});
    assertThat(deliveredNumbers).containsExactly(1);
  }

  @Test
  void overdueBurstTakesOneTimeSlicePerAddedMessage() {
    millisPerMessage = PictureInbox.TIME_SLICE_MILLIS;
    for (byte number = 1; number <= 100; number++) {
      inbox.addMessage(0, new byte[] {number});
    }
    clock.advanceMillis(PictureInbox.MAX_WAIT_MILLIS + 1);
    inbox.addMessage(0, new byte[] {101});
    assertThat(deliveredNumbers).containsExactly(1);
    inbox.addMessage(0, new byte[] {102});
    assertThat(deliveredNumbers).containsExactly(1, 2);
    assertThat(counters.getSnapshot()).containsEntry("picture_overdue_messages", 2L);
  }

  @Test
  void sessionResetDiscardsOnlyThatPeersEarlierMessages() {
    inbox.addMessage(0, new byte[] {1});
    inbox.addMessage(1, new byte[] {2});
    inbox.removePeer(0);
    inbox.addMessage(0, new byte[] {3});
    inbox.deliverMessages();
    assertThat(deliveredNumbers).containsExactly(2, 3);
  }
}
