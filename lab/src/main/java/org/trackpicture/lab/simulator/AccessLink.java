package org.trackpicture.lab.simulator;

import java.util.random.RandomGenerator;
import org.trackpicture.core.host.Network;
import org.trackpicture.lab.cluster.LinkProfile;

/** One direction of a post's link: a rate limit with a drop-tail queue, then delay and loss. */
final class AccessLink {
  private static final long MAX_QUEUE_MICROS = 500_000;
  private static final int ETHERNET_HEADER_BYTES = 14;

  /** Faults on top of the link class. Datagrams overtake each other within {@code jitterMillis}. */
  record Impairment(double lossProbability, double duplicationProbability, int jitterMillis) {
    static final Impairment NONE = new Impairment(0, 0, 0);
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private LinkClass linkClass;
  private Impairment impairment = Impairment.NONE;
  private int mtuBytes = LinkProfile.MTU_BYTES;
  private long flapStartMicros;
  private long flapPeriodMicros;
  private long idleAtMicros;
  private long transmittedBytes;

  AccessLink(Scheduler scheduler, RandomGenerator random, LinkClass linkClass) {
    this.scheduler = scheduler;
    this.random = random;
    this.linkClass = linkClass;
  }

  void setLinkClass(LinkClass linkClass) {
    this.linkClass = linkClass;
  }

  void setImpairment(Impairment impairment) {
    this.impairment = impairment;
  }

  /** Makes the link drop larger IP packets silently. */
  void setMtuBytes(int mtuBytes) {
    this.mtuBytes = mtuBytes;
  }

  /** From now on the link is down for the first half of each period. A period of 0 ends that. */
  void setFlapPeriodMillis(int periodMillis) {
    if (flapPeriodMicros != periodMillis * 1000L) {
      flapPeriodMicros = periodMillis * 1000L;
      flapStartMicros = scheduler.getMicros();
    }
  }

  /** Returns the bytes that passed the rate limit, headers included. */
  long getTransmittedBytes() {
    return transmittedBytes;
  }

  /** Schedules {@code onArrival} once for each copy of the datagram that reaches the other end. */
  void transmitPacket(int payloadBytes, Runnable onArrival) {
    long startMicros = Math.max(idleAtMicros, scheduler.getMicros());
    if (startMicros - scheduler.getMicros() > MAX_QUEUE_MICROS) return;
    int wireBytes = payloadBytes + Network.OVERHEAD_BYTES;
    if (wireBytes - ETHERNET_HEADER_BYTES > mtuBytes || isDown()) return;
    idleAtMicros = startMicros + wireBytes * 8000L / linkClass.kbps;
    transmittedBytes += wireBytes;
    if (random.nextDouble() < linkClass.lossProbability + impairment.lossProbability) return;
    int copyCount = random.nextDouble() < impairment.duplicationProbability ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delayMillis = (long) linkClass.delayMillis + random.nextInt(impairment.jitterMillis + 1);
      scheduler.scheduleAtMicros(idleAtMicros + delayMillis * 1000, onArrival);
    }
  }

  private boolean isDown() {
    return flapPeriodMicros > 0
        && (scheduler.getMicros() - flapStartMicros) % flapPeriodMicros < flapPeriodMicros / 2;
  }
}
