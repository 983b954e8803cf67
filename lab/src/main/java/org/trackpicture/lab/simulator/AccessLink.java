package org.trackpicture.lab.simulator;

import java.util.random.RandomGenerator;
import org.trackpicture.core.host.Network;

/** One direction of a post's link: a rate limit with a drop-tail queue, then delay and loss. */
final class AccessLink {
  private static final long MAX_QUEUE_MICROS = 500_000;

  /** Faults on top of the link class. Datagrams overtake each other within {@code jitterMillis}. */
  record Impairment(double lossProbability, double duplicationProbability, int jitterMillis) {
    static final Impairment NONE = new Impairment(0, 0, 0);
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private LinkClass linkClass;
  private Impairment impairment = Impairment.NONE;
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

  /** Returns the bytes that passed the rate limit, headers included. */
  long getTransmittedBytes() {
    return transmittedBytes;
  }

  /** Schedules {@code onArrival} once for each copy of the datagram that reaches the other end. */
  void transmitPacket(int payloadBytes, Runnable onArrival) {
    long startMicros = Math.max(idleAtMicros, scheduler.getMicros());
    if (startMicros - scheduler.getMicros() > MAX_QUEUE_MICROS) return;
    int wireBytes = payloadBytes + Network.OVERHEAD_BYTES;
    idleAtMicros = startMicros + wireBytes * 8000L / linkClass.kbps;
    transmittedBytes += wireBytes;
    if (random.nextDouble() < linkClass.lossProbability + impairment.lossProbability) return;
    int copyCount = random.nextDouble() < impairment.duplicationProbability ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delayMillis = (long) linkClass.delayMillis + random.nextInt(impairment.jitterMillis + 1);
      scheduler.scheduleAtMicros(idleAtMicros + delayMillis * 1000, onArrival);
    }
  }
}
