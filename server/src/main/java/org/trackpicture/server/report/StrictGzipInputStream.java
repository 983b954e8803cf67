package org.trackpicture.server.report;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Reads all members of a gzip file. {@link GZIPInputStream} ends without an error at a later
 * member's invalid header, and also after a member if a pipe has no further byte available yet.
 */
public final class StrictGzipInputStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final CountingInput source;

  /** The offset in {@link #source} at which the inflater's input ends. */
  private long inputEndOffset;

  public StrictGzipInputStream(InputStream input) throws IOException {
    this(new CountingInput(input));
  }

  private StrictGzipInputStream(CountingInput source) throws IOException {
    super(source);
    this.source = source;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    inputEndOffset = source.byteCount;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = super.read(bytes, offset, length);
    if (byteCount < 0) {
      source.transferTo(OutputStream.nullOutputStream());
      long memberEndOffset = inputEndOffset - inf.getRemaining() + TRAILER_BYTES;
      if (source.contentEndOffset > memberEndOffset) {
        throw new ZipException(
            "the gzip file is cut short or damaged after byte %d, so records can be missing"
                .formatted(memberEndOffset));
      }
    }
    return byteCount;
  }

  private static final class CountingInput extends InputStream {
    private final InputStream input;
    private long byteCount;

    /** The offset after the last byte that is not padding: a zero or a line break. */
    private long contentEndOffset;

    CountingInput(InputStream input) {
      this.input = input;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int readCount = input.read(bytes, offset, length);
      for (int index = readCount - 1; index >= 0; index--) {
        byte value = bytes[offset + index];
        if (value != 0 && value != '\r' && value != '\n') {
          contentEndOffset = byteCount + index + 1;
          break;
        }
      }
      byteCount += Math.max(0, readCount);
      return readCount;
    }

    /** {@link GZIPInputStream} looks for a further member only if this is positive. */
    @Override
    public int available() {
      return 1;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
