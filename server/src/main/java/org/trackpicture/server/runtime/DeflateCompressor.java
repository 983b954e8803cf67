package org.trackpicture.server.runtime;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.trackpicture.core.host.Compressor;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** DEFLATE of whole arrays, each preceded by its uncompressed length. */
final class DeflateCompressor implements Compressor {
  private static final int MAX_LENGTH = 1 << 20;

  @Override
  public byte[] compressBytes(byte[] bytes) {
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    deflater.setInput(bytes);
    deflater.finish();
    // Incompressible input grows by 5 bytes per block of 16 KiB.
    byte[] output = new byte[bytes.length + bytes.length / 1000 + 64];
    int length = deflater.deflate(output);
    deflater.end();
    return new ByteWriter()
        .writeUnsigned(bytes.length)
        .writeBytes(Arrays.copyOf(output, length))
        .toByteArray();
  }

  @Override
  public byte[] decompressBytes(byte[] compressed) {
    ByteReader reader = new ByteReader(compressed);
    int length = reader.readUnsignedInt();
    if (length > MAX_LENGTH) {
      throw new MalformedDataException("length " + length + " exceeds " + MAX_LENGTH);
    }
    byte[] output = new byte[length];
    Inflater inflater = new Inflater(true);
    try {
      inflater.setInput(reader.readBytes());
      if (inflater.inflate(output) != length) {
        throw new MalformedDataException("compressed data ends before length " + length);
      }
      return output;
    } catch (DataFormatException exception) {
      throw new MalformedDataException("invalid compressed data: " + exception.getMessage());
    } finally {
      inflater.end();
    }
  }
}
