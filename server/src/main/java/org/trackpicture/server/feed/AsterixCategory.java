package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The user application profiles of the ASTERIX categories that are read: the order and the length
 * of their data items. Later editions only append items, except for CAT021 before edition 2.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum AsterixCategory {
  ADS_B(
      21,
      "010:2 040:x 161:2 015:1 071:3 130:6 131:8 072:3 150:2 151:2 080:3 073:3 074:4 075:3"
          + " 076:4 140:2 090:x 210:1 070:2 230:2 145:2 152:2 200:1 155:2 157:2 160:4 165:2 077:3"
          + " 170:6 020:1 220:2,2,2,1 146:2 148:2 110:x,r15 016:1"
          + " 008:1 271:o 132:1 250:r8 260:7 400:1 295:1"
          + ",1".repeat(22)
          + " - - - - - RE SP"),
  RADAR_SERVICE(
      34,
      "010:2 000:1 030:3 020:1 041:2 050:1,-,-,1,1,2 060:1,-,-,1,1,1 070:r2 100:8 110:1 120:8 090:2 RE SP"),
  RADAR_TARGET(
      48,
      "010:2 140:3 020:x 040:4 070:2 090:2 130:1,1,1,1,1,1,1 220:3 240:6 250:r8 161:2 042:4 200:4 170:x"
          + " 210:4 030:x 080:2 100:4 110:2 120:2,r6 230:2 260:7 055:1 050:2 065:1 060:2 SP RE"),
  SYSTEM_TRACK(
      62,
      "010:2 - 015:1 070:3 105:8 100:6 185:4 210:2 060:2 245:7"
          + " 380:3,6,2,2,2,2,2,x,r15,2,2,7,2,2,2,2,2,2,1,8,1,6,2,1,r8,2,2,2"
          + " 040:2 080:x 290:1,1,1,1,2,1,1,1,1,1 200:1 295:1"
          + ",1".repeat(30)
          + " 136:2 130:2 135:2 220:2 390:2,7,4,1,4,1,4,4,3,2,2,r4,6,1,7,7,2,7"
          + " 270:x 300:1 110:1,4,6,2,2,1,1 120:2 510:x3 500:4,2,4,1,1,2,2,1 340:2,4,2,2,2,1"
          + " - - - - - RE SP");

  enum Structure {
    SPARE,
    FIXED,
    /** Parts of equal length follow for as long as the last bit of one is set. */
    EXTENDED,
    /** A second byte follows if the last bit of the first is set. Its own last bit is data. */
    EXTENDED_ONCE,
    /** A count precedes parts of equal length. */
    REPETITIVE,
    /** The first byte is the length. */
    EXPLICIT,
    /** A presence map precedes the subitems. */
    COMPOUND
  }

  /**
   * A data item or a subitem.
   *
   * @param index its index in a record's table of offsets
   */
  record Item(int index, Structure structure, int partLength, List<Item> subitems) {}

  private static final AsterixCategory[] CATEGORIES = values();

  final int number;
  final List<Item> items;
  private final Map<String, Item> itemsByName = new HashMap<>();

  /**
   * In {@code profile}, x marks an extended item, o one that is extended once, r a repetitive one,
   * and commas a compound one.
   */
  AsterixCategory(int number, String profile) {
    this.number = number;
    items =
        Arrays.stream(profile.split(" "))
            .map(entry -> addItem(entry.split(":", 2)[0], entry.substring(entry.indexOf(':') + 1)))
            .toList();
  }

  static @Nullable AsterixCategory findCategory(int number) {
    for (AsterixCategory category : CATEGORIES) {
      if (category.number == number) {
        return category;
      }
    }
    return null;
  }

  /**
   * {@code name} is an item's number, such as 380, or that and a subitem's from 1, such as 380/2.
   */
  Item getItem(String name) {
    return Objects.requireNonNull(itemsByName.get(name), name);
  }

  int getItemCount() {
    return itemsByName.size();
  }

  private Item addItem(String name, String format) {
    if (format.equals("-")) {
      return new Item(-1, Structure.SPARE, 0, List.of());
    }
    List<Item> subitems = new ArrayList<>();
    for (String subformat : format.contains(",") ? format.split(",", -1) : new String[0]) {
      subitems.add(addItem(name + "/" + (subitems.size() + 1), subformat));
    }
    Structure structure =
        !subitems.isEmpty()
            ? Structure.COMPOUND
            : switch (format.charAt(0)) {
              case 'x' -> Structure.EXTENDED;
              case 'o' -> Structure.EXTENDED_ONCE;
              case 'r' -> Structure.REPETITIVE;
              case 'R', 'S' -> Structure.EXPLICIT;
              default -> Structure.FIXED;
            };
    String digits = subitems.isEmpty() ? format.replaceAll("\\D", "") : "";
    Item item =
        new Item(
            itemsByName.size(),
            structure,
            digits.isEmpty() ? 1 : Integer.parseInt(digits),
            subitems);
    itemsByName.put(name, item);
    return item;
  }
}
