package org.trackpicture.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private enum Color {
    RED,
    GREEN
  }

  private record Old(int count, String name) {}

  private record New(
      int count, String name, List<Old> children, Old child, @Nullable Integer limit) {}

  record Compact(int value) {
    void writeTo(ByteWriter writer) {
      writer.writeByte(value);
    }

    static Compact readFrom(ByteReader reader) {
      return new Compact(reader.readByte());
    }
  }

  record Positive(int value) {
    Positive {
      if (value == 0) {
        throw new IllegalArgumentException("value is 0");
      }
    }
  }

  private record EveryType(
      boolean flag,
      @Signed int offset,
      long digest,
      double ratio,
      Color color,
      UUID id,
      BitSet bits,
      byte[] bytes,
      byte @Nullable [] optionalBytes,
      @Signed long[] numbers,
      List<@Signed Integer> offsets,
      Set<String> names,
      Map<Integer, List<Old>> childrenById,
      @Nullable List<Old> optionalList,
      @Nullable Old optionalChild,
      Compact compact) {}

  private static final EveryType FULL =
      new EveryType(
          true,
          Integer.MIN_VALUE,
          -1,
          0.25,
          Color.GREEN,
          new UUID(-3, 4),
          BitSet.valueOf(new long[] {5, 9}),
          new byte[] {1, 0},
          null,
          new long[] {0, Long.MIN_VALUE},
          List.of(-1, 0),
          Set.of("", "Kestrel \u00e9"),
          Map.of(0, List.of(new Old(0, ""), new Old(7, "x"))),
          List.of(),
          new Old(0, ""),
          new Compact(0));

  @Test
  void everySupportedTypeSurvivesEncoding() {
    assertThat(RecordCodec.decode(RecordCodec.encode(FULL), EveryType.class))
        .usingRecursiveComparison()
        .isEqualTo(FULL);
  }

  @Test
  void fieldsHaveTheWireFormatOfProtocolBuffers() {
    assertThat(HexFormat.of().formatHex(RecordCodec.encode(new Old(150, "ab"))))
        .isEqualTo("089601" + "12026162");
  }

  @Test
  void readerSkipsAppendedFields() {
    New value = new New(3, "a", List.of(new Old(1, "b")), new Old(2, "c"), 0);
    assertThat(RecordCodec.decode(RecordCodec.encode(value), Old.class)).isEqualTo(new Old(3, "a"));
  }

  @Test
  void appendedFieldsHaveDefaultsThatChangeNoByte() {
    byte[] bytes = RecordCodec.encode(new Old(3, "a"));
    New decoded = RecordCodec.decode(bytes, New.class);
    assertThat(decoded).isEqualTo(new New(3, "a", List.of(), new Old(0, ""), null));
    assertThat(RecordCodec.encode(decoded)).isEqualTo(bytes);
  }

  @Test
  void negativeUnsignedIntIsMalformed() {
    byte[] bytes = RecordCodec.encode(new Old(-1, ""));
    assertThatThrownBy(() -> RecordCodec.decode(bytes, Old.class))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("int -1 is outside 0..2147483647");
  }

  @Test
  void valueThatTheConstructorRejectsIsMalformed() {
    assertThatThrownBy(() -> RecordCodec.decode(new byte[0], Positive.class))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("invalid Positive", "value is 0");
  }

  @Test
  void corruptBytesThrowOnlyMalformedDataException() {
    Random random = new Random(1);
    int malformedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] bytes = RecordCodec.encode(FULL);
      for (int changeIndex = random.nextInt(3); changeIndex >= 0; changeIndex--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        RecordCodec.decode(bytes, EveryType.class);
      } catch (MalformedDataException exception) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isBetween(1, 19_999);
  }
}
