package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.feed.AsterixCategory.Item;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.TransponderIds;

/** One record of an ASTERIX data block, with the offset of each item that it has. */
final class AsterixRecord {
  static final int BLOCK_HEADER_BYTES = 3;
  private static final int PRESENCE_BITS_PER_BYTE = 7;
  private static final int CALLSIGN_LENGTH = 8;

  private final byte[] block;

  /** The block's header has the offset 0, so that stands for an absent item. */
  private final char[] offsets;

  private AsterixRecord(byte[] block, AsterixCategory category) {
    this.block = block;
    offsets = new char[category.getItemCount()];
  }

  /**
   * Records have no length, so one error leaves all boundaries in doubt. It throws {@link
   * InvalidReportException} for the whole block.
   */
  static List<AsterixRecord> parseBlock(byte[] block, AsterixCategory category) {
    List<AsterixRecord> records = new ArrayList<>();
    int contentEndOffset = block.length;
    while (contentEndOffset > BLOCK_HEADER_BYTES && block[contentEndOffset - 1] == 0) {
      contentEndOffset--;
    }
    // Some senders pad a block with zeros.
    for (int offset = BLOCK_HEADER_BYTES; offset < contentEndOffset; ) {
      AsterixRecord record = new AsterixRecord(block, category);
      offset = record.skipItems(category.items, offset);
      if (!record.hasItem(category.items.get(0))) {
        throw new InvalidReportException(
            "record " + (records.size() + 1) + " lacks its data source (item 010)");
      }
      records.add(record);
    }
    return records;
  }

  boolean hasItem(Item item) {
    return offsets[item.index()] != 0;
  }

  /** Bits count from the item's most significant one, from 0. An absent item has only zeros. */
  long readUnsigned(Item item, int firstBit, int bitCount) {
    if (!hasItem(item) || !hasByte(item, (firstBit + bitCount - 1) / Byte.SIZE)) {
      return 0;
    }
    long bits = 0;
    int endBit = firstBit + bitCount;
    for (int index = firstBit / Byte.SIZE; index * Byte.SIZE < endBit; index++) {
      bits = bits << Byte.SIZE | Byte.toUnsignedLong(block[offsets[item.index()] + index]);
    }
    return (bits >> Math.floorMod(-endBit, Byte.SIZE)) & ((1L << bitCount) - 1);
  }

  int readCode(Item item, int firstBit, int bitCount) {
    return (int) readUnsigned(item, firstBit, bitCount);
  }

  boolean readFlag(Item item, int bit) {
    return readUnsigned(item, bit, 1) == 1;
  }

  /** Returns the seven bits of each byte of an extended item. */
  List<Integer> readExtentCodes(Item item) {
    int offset = offsets[item.index()];
    return hasItem(item)
        ? IntStream.range(offset, skipExtents(offset, 1))
            .mapToObj(index -> getByte(index) >> 1)
            .toList()
        : List.of();
  }

  /** Returns NaN if the item is absent. */
  double readQuantity(Item item, int firstBit, int bitCount, double unit) {
    return hasItem(item) ? readUnsigned(item, firstBit, bitCount) * unit : Double.NaN;
  }

  /** Returns NaN if the item is absent. */
  double readSignedQuantity(Item item, int firstBit, int bitCount, double unit) {
    long value =
        readUnsigned(item, firstBit, bitCount) << (Long.SIZE - bitCount) >> (Long.SIZE - bitCount);
    return hasItem(item) ? value * unit : Double.NaN;
  }

  /** Reads eight characters of ICAO's 6-bit alphabet. Returns null if they are no callsign. */
  @Nullable String readCallsign(Item item, int firstBit) {
    long bits = readUnsigned(item, firstBit, 6 * CALLSIGN_LENGTH);
    char[] characters = new char[CALLSIGN_LENGTH];
    boolean isBlank = true;
    for (int index = 0; index < CALLSIGN_LENGTH; index++) {
      int code = (int) (bits >> (6 * (CALLSIGN_LENGTH - 1 - index))) & 63;
      char character = code == 0 ? ' ' : (char) (code < ' ' ? code + '@' : code);
      if (character != ' ' && !Character.isLetterOrDigit(character)) {
        return null;
      }
      isBlank &= character == ' ' || character == '0';
      characters[index] = character;
    }
    return isBlank ? null : new String(characters).strip();
  }

  /** Returns four octal digits from the item's last 12 bits, or null if it is absent. */
  @Nullable String readSquawk(Item item) {
    return hasItem(item) ? TransponderIds.formatSquawk(readCode(item, 4, 12)) : null;
  }

  private boolean hasByte(Item item, int byteIndex) {
    for (int index = 0;
        item.structure() == AsterixCategory.Structure.EXTENDED && index < byteIndex;
        index++) {
      if (!isExtended(offsets[item.index()] + index)) {
        return false;
      }
    }
    return true;
  }

  /** Records the items that the presence map at {@code mapOffset} lists, and returns their end. */
  private int skipItems(List<Item> items, int mapOffset) {
    int mapEndOffset = skipExtents(mapOffset, 1);
    int offset = mapEndOffset;
    for (int index = 0; index < (mapEndOffset - mapOffset) * PRESENCE_BITS_PER_BYTE; index++) {
      if ((block[mapOffset + index / PRESENCE_BITS_PER_BYTE]
              & (0x80 >> (index % PRESENCE_BITS_PER_BYTE)))
          != 0) {
        if (index >= items.size()
            || items.get(index).structure() == AsterixCategory.Structure.SPARE) {
          throw new InvalidReportException(
              "the presence map at byte %d lists the undefined field %d"
                  .formatted(mapOffset, index + 1));
        }
        offsets[items.get(index).index()] = (char) offset;
        offset = skipItem(items.get(index), offset);
      }
    }
    return offset;
  }

  private int skipItem(Item item, int offset) {
    int endOffset =
        switch (item.structure()) {
          case SPARE, FIXED -> offset + item.partLength();
          case EXTENDED -> skipExtents(offset, item.partLength());
          case EXTENDED_ONCE -> offset + (isExtended(offset) ? 2 : 1);
          case REPETITIVE -> offset + 1 + getByte(offset) * item.partLength();
          case EXPLICIT -> offset + Math.max(1, getByte(offset));
          case COMPOUND -> skipItems(item.subitems(), offset);
        };
    checkOffset(endOffset - 1);
    return endOffset;
  }

  private int skipExtents(int offset, int partLength) {
    int endOffset = offset + partLength;
    while (isExtended(endOffset - 1)) {
      endOffset += partLength;
    }
    return endOffset;
  }

  private boolean isExtended(int offset) {
    return (getByte(offset) & 1) != 0;
  }

  private int getByte(int offset) {
    checkOffset(offset);
    return Byte.toUnsignedInt(block[offset]);
  }

  private void checkOffset(int offset) {
    if (offset >= block.length) {
      throw new InvalidReportException("a record exceeds the block's " + block.length + " bytes");
    }
  }
}
