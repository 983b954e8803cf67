package org.trackpicture.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Codes a value as the text of its stored form, so that a recent value costs only a table index.
 */
final class RecordCoder<T> {
  private static final int MAX_CACHED_COUNT = 1_024;

  private final RangeCoder coder;
  private final TextCoder textCoder;
  private final int context;
  private final BiConsumer<T, ByteWriter> valueWriter;
  private final Function<ByteReader, T> valueReader;

  /** Lets the decoded tracks share equal values. It does not affect the coded bits. */
  private final Map<String, T> valuesByText = new HashMap<>();

  RecordCoder(
      RangeCoder coder,
      TextCoder textCoder,
      int context,
      BiConsumer<T, ByteWriter> valueWriter,
      Function<ByteReader, T> valueReader) {
    this.coder = coder;
    this.textCoder = textCoder;
    this.context = context;
    this.valueWriter = valueWriter;
    this.valueReader = valueReader;
  }

  /** A decoder ignores {@code value}. */
  T codeRecord(@Nullable T value) {
    if (coder.isEncoding()) {
      ByteWriter writer = new ByteWriter();
      valueWriter.accept(Objects.requireNonNull(value), writer);
      textCoder.codeText(new String(writer.toByteArray(), StandardCharsets.ISO_8859_1), context);
      return value;
    }
    if (valuesByText.size() >= MAX_CACHED_COUNT) {
      valuesByText.clear();
    }
    return valuesByText.computeIfAbsent(
        textCoder.codeText("", context),
        text -> valueReader.apply(new ByteReader(text.getBytes(StandardCharsets.ISO_8859_1))));
  }
}
