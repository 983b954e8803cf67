package org.trackpicture.core.track;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The sensor that set each attribute of a track. It is empty if none is known.
 *
 * @param isShared whether a source other than the primary one has reported a position of the track
 */
public record Sources(
    String domain, String affiliation, String label, String cotType, boolean isShared) {
  public static final Sources NONE = new Sources("", "", "", "");

  /** All operators are one source, so that each can correct a track that another entered. */
  public static final String MANUAL_ENTRY = "manual entry";

  private static final int IS_SHARED = 64;

  public Sources(String domain, String affiliation, String label, String cotType) {
    this(domain, affiliation, label, cotType, false);
  }

  /**
   * Returns the source that a track counts for: the one that named its domain, or else created it.
   */
  public String getPrimarySource() {
    return domain;
  }

  /** Returns whether the named {@code source} set any attribute. */
  public boolean includesSource(String source) {
    return !source.isEmpty() && List.of(domain, affiliation, label, cotType).contains(source);
  }

  /** Writes each distinct name once, followed by a 2-bit index for each attribute. */
  public void writeTo(ByteWriter writer) {
    List<String> names = new ArrayList<>(4);
    int indexes =
        addName(domain, names)
            | addName(affiliation, names)
            | addName(label, names) << 2
            | addName(cotType, names) << 4
            | (isShared ? IS_SHARED : 0);
    writer.writeList(names, (name, output) -> output.writeString(name)).writeByte(indexes);
  }

  /** Returns the index of {@code name} in {@code names}, to which it is added if it is absent. */
  private static int addName(String name, List<String> names) {
    if (!names.contains(name)) {
      names.add(name);
    }
    return names.indexOf(name);
  }

  public static Sources readFrom(ByteReader reader) {
    List<String> names = reader.readList(input -> input.readString().intern());
    int indexes = reader.readByte();
    return new Sources(
        getName(names, 0),
        getName(names, indexes & 3),
        getName(names, (indexes >> 2) & 3),
        getName(names, (indexes & ~IS_SHARED) >> 4),
        (indexes & IS_SHARED) != 0);
  }

  private static String getName(List<String> names, int index) {
    if (index >= names.size()) {
      throw new MalformedDataException(
          "source index " + index + " is not less than " + names.size());
    }
    return names.get(index);
  }
}
