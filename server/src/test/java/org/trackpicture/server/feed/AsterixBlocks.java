package org.trackpicture.server.feed;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.TreeMap;

/** Encodes ASTERIX records from the hexadecimal bytes of their items, by field reference number. */
final class AsterixBlocks {
  /** The time of day of {@link RecordingSink#NOW_MILLIS}. */
  static final int NOW_SECONDS = 8 * 3_600;

  private AsterixBlocks() {}

  static byte[] createBlock(int category, String... records) {
    String content = String.join("", records);
    return HexFormat.of()
        .parseHex("%02x%04x%s".formatted(category, 3 + content.length() / 2, content));
  }

  /** A later entry of {@code items}, such as {@code 4=0a0b}, replaces an earlier one. */
  static String encodeRecord(String items) {
    TreeMap<Integer, String> itemsByNumber = new TreeMap<>();
    for (String entry : items.strip().split(" +", -1)) {
      itemsByNumber.put(Integer.parseInt(entry.split("=", -1)[0]), entry.split("=", -1)[1]);
    }
    itemsByNumber.values().removeIf(String::isEmpty);
    byte[] presenceMap = new byte[(itemsByNumber.lastKey() + 6) / 7];
    Arrays.fill(presenceMap, 0, presenceMap.length - 1, (byte) 1);
    for (int number : itemsByNumber.keySet()) {
      presenceMap[(number - 1) / 7] |= (byte) (0x80 >> ((number - 1) % 7));
    }
    return HexFormat.of().formatHex(presenceMap) + String.join("", itemsByNumber.values());
  }

  /** Returns CAT062 for track 7 of the system 25:12, at 54 N 18 W and FL 100, moving south-west. */
  static byte[] createSystemTrack(int secondOfDay, String furtherItems) {
    return createBlock(
        62,
        encodeRecord(
            "1=190c 4=%06x 5=%08x%08x 7=fed0fe6c 9=0280 12=0007 13=00 17=0190 %s"
                .formatted(
                    secondOfDay * 128,
                    Math.round(54.0 * (1 << 25) / 180.0),
                    (int) Math.round(-18.0 * (1 << 25) / 180.0),
                    furtherItems)));
  }

  /** Returns CAT048 for track 7 of the radar 25:12, 100 NM to its east and at FL 350. */
  static byte[] createRadarTarget(String furtherItems) {
    return createBlock(
        48,
        encodeRecord(
            "1=190c 2=%06x 3=a0 4=64004000 5=0280 6=0578 11=0007 13=08008000 %s"
                .formatted(NOW_SECONDS * 128, furtherItems)));
  }

  /** Returns CAT034 that places the radar 25:12 at 45 N 22.5 E, 100 m high. */
  static byte[] createNorthMarker() {
    return createBlock(34, encodeRecord("1=190c 2=01 6=9400200a00 11=0064200000100000"));
  }

  /** Returns CAT021 for the aircraft 4b1908 at 45 N 22.5 W. */
  static byte[] createAdsbReport(String furtherItems) {
    return createBlock(
        21,
        encodeRecord(
            "1=190c 2=00 3=0007 6=200000f00000 11=4b1908 12=%06x 17=0112 21=0190 26=0800c000 29=10c234820820 %s"
                .formatted(NOW_SECONDS * 128, furtherItems)));
  }
}
