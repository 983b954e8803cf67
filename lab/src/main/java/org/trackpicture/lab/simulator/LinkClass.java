package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.LinkProfile;

/**
 * A post's access link: its rate each way, and its delay and loss between the post and the core.
 */
final class LinkClass {
  static final LinkClass LAN = new LinkClass("LAN", 100_000, 1, 0);
  static final LinkClass SATELLITE = new LinkClass("SATELLITE", 10_000, 150, 0.005);
  static final LinkClass RADIO = new LinkClass("RADIO", 256, 25, 0.02);
  static final LinkClass LONG_SATELLITE = new LinkClass("LONG_SATELLITE", 10_000, 300, 0.005);
  static final LinkClass LONG_SATELLITE_AT_256_KBPS =
      new LinkClass("LONG_SATELLITE_AT_256_KBPS", 256, 300, 0.005);
  static final LinkClass LONG_SATELLITE_AT_1500_KBPS =
      new LinkClass("LONG_SATELLITE_AT_1500_KBPS", 1_500, 300, 0.005);

  static final List<LinkClass> REFERENCE = List.of(LAN, SATELLITE, RADIO);

  final int kbps;
  final int delayMillis;
  final double lossProbability;
  private final String name;

  LinkClass(String name, int kbps, int delayMillis, double lossProbability) {
    this.name = name;
    this.kbps = kbps;
    this.delayMillis = delayMillis;
    this.lossProbability = lossProbability;
  }

  LinkClass(LinkProfile profile) {
    this(profile.toString(), profile.kbps(), profile.delayMillis(), profile.lossPercent() / 100);
  }

  /** Returns the constant with that {@code name}. */
  static LinkClass valueOf(String name) {
    return Stream.of(
            LAN,
            SATELLITE,
            RADIO,
            LONG_SATELLITE,
            LONG_SATELLITE_AT_256_KBPS,
            LONG_SATELLITE_AT_1500_KBPS)
        .filter(linkClass -> linkClass.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no link class has the name " + name));
  }

  @Override
  public String toString() {
    return name;
  }
}
