package org.trackpicture.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs the streams of Protocol Buffers on byte arrays. */
final class CodedStreams {
  private static final int BUFFER_BYTES = 64;

  interface StreamAction<T> {
    void run(T stream) throws IOException;
  }

  private CodedStreams() {}

  static byte[] encode(StreamAction<CodedOutputStream> writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    try {
      writer.run(output);
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  /** Runs {@code reader} until it has consumed {@code bytes}. */
  static void decodeRepeatedly(byte[] bytes, StreamAction<CodedInputStream> reader) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      while (!input.isAtEnd()) {
        reader.run(input);
      }
    } catch (IOException exception) {
      throw new MalformedDataException("invalid tagged fields: " + exception.getMessage());
    }
  }
}
