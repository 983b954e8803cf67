package org.trackpicture.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Codes a value as the text of its stored form, so that a recent value costs only a table index. A
 * decoder ignores the values that it is given.
 */
record RecordCoder(RangeCoder coder, TextCoder textCoder) {
  <T extends Record> T codeRecord(T value, Class<T> type, int context) {
    return codeValue(value, PackedCodec::write, reader -> PackedCodec.read(reader, type), context);
  }

  <T extends Record> List<T> codeList(List<T> values, Class<T> type, int context) {
    return codeValue(
        values,
        (list, writer) -> writer.writeList(list, PackedCodec::write),
        reader -> List.copyOf(reader.readList(input -> PackedCodec.read(input, type))),
        context);
  }

  <T> T codeValue(
      T value,
      BiConsumer<T, ByteWriter> valueWriter,
      Function<ByteReader, T> valueReader,
      int context) {
    if (coder.isEncoding()) {
      byte[] bytes = ByteWriter.encode(writer -> valueWriter.accept(value, writer));
      textCoder.codeText(new String(bytes, StandardCharsets.ISO_8859_1), context);
      return value;
    }
    return valueReader.apply(
        new ByteReader(textCoder.codeText("", context).getBytes(StandardCharsets.ISO_8859_1)));
  }
}
