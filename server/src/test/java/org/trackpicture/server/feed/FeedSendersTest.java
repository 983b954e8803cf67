package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.FRIEND;
import static org.trackpicture.core.track.Affiliation.HOSTILE;
import static org.trackpicture.core.track.Affiliation.UNKNOWN;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;

class FeedSendersTest {
  private static final InetSocketAddress FIRST = createAddress("10.0.0.1", 1);
  private static final InetSocketAddress SECOND = createAddress("10.0.0.1", 2);
  private static final InetSocketAddress THIRD = createAddress("10.0.0.1", 3);

  private FeedSenders senders =
      new FeedSenders("cot", "kestrel", false, FeedSenders.Scope.CONNECTION);
  private long nowMillis;

  @Test
  void hostsAndConcurrentConnectionsDifferAndAReconnectionKeepsItsName() {
    assertThat(resolveSource(createAddress("127.0.0.1", 1), HOSTILE)).isEqualTo("cot@kestrel");
    assertThat(resolveSource(FIRST, HOSTILE)).isEqualTo("cot@10.0.0.1");
    assertThat(resolveSource(SECOND, FRIEND)).isEqualTo("cot@10.0.0.1#2");
    senders.onDisconnect(FIRST);
    assertThat(resolveSource(SECOND, FRIEND)).isEqualTo("cot@10.0.0.1#2");
    assertThat(resolveSource(THIRD, HOSTILE)).isEqualTo("cot@10.0.0.1");
  }

  @Test
  void onlyTheSocketThatIdentifiedATrackCanMakeItUnknown() {
    String name = resolveSource(FIRST, HOSTILE);
    senders.onDisconnect(FIRST);
    assertThat(resolveSource(SECOND, UNKNOWN)).isNotEqualTo(name);
    assertThat(resolveSource(THIRD, HOSTILE)).isEqualTo(name);
    assertThat(resolveSource(THIRD, UNKNOWN)).isEqualTo(name);
  }

  @Test
  void twoSensorsKeepTheirNamesWhenTheyReconnectInTheOtherOrder() {
    String firstName = resolveSource(FIRST, HOSTILE);
    String secondName = resolveSource(SECOND, FRIEND);
    senders.onDisconnect(FIRST);
    senders.onDisconnect(SECOND);
    assertThat(resolveSource(THIRD, FRIEND)).isEqualTo(secondName);
    assertThat(resolveSource(createAddress("10.0.0.1", 4), HOSTILE)).isEqualTo(firstName);
  }

  @Test
  void connectionWithOtherTracksChangesNoName() {
    senders.onMessage(FIRST, nowMillis);
    senders.resolveSource(FIRST, "other", Description.NONE);
    assertThat(resolveSource(SECOND, HOSTILE)).isEqualTo("cot@10.0.0.1");
  }

  @Test
  void udpSocketReservesItsNameFromItsSecondDatagramUntilItIsIdle() {
    senders = new FeedSenders("cot", "kestrel", true, FeedSenders.Scope.CONNECTION);
    assertThat(resolveSource(FIRST, HOSTILE)).isEqualTo("cot@10.0.0.1");
    assertThat(resolveSource(SECOND, HOSTILE)).isEqualTo("cot@10.0.0.1");
    assertThat(resolveSource(FIRST, HOSTILE)).isEqualTo("cot@10.0.0.1");
    assertThat(resolveSource(SECOND, FRIEND)).isEqualTo("cot@10.0.0.1#2");
    nowMillis += 60_000;
    assertThat(resolveSource(THIRD, HOSTILE)).isEqualTo("cot@10.0.0.1");
  }

  /** One program that reconnects or has two sockets sends the same as two programs do. */
  @Test
  void hostScopeMakesAllSocketsOfAHostOneSource() {
    senders = new FeedSenders("cot", "kestrel", false, FeedSenders.Scope.HOST);
    String name = resolveSource(FIRST, HOSTILE);
    assertThat(resolveSource(SECOND, FRIEND)).isEqualTo(name);
    senders.onDisconnect(SECOND);
    assertThat(resolveSource(THIRD, UNKNOWN)).isEqualTo(name);
  }

  @Test
  void twoProgramsThatConnectInTurnAreTwoSources() {
    String firstName = resolveSource(FIRST, HOSTILE);
    senders.onDisconnect(FIRST);
    assertThat(resolveSource(SECOND, FRIEND))
        .as("source of the second program")
        .isNotEqualTo(firstName);
  }

  private String resolveSource(InetSocketAddress sender, Affiliation affiliation) {
    senders.onMessage(sender, nowMillis);
    return senders.resolveSource(sender, "track", new Description(null, affiliation, null, null));
  }

  private static InetSocketAddress createAddress(String host, int port) {
    return new InetSocketAddress(NetUtil.createInetAddressFromIpAddressString(host), port);
  }
}
