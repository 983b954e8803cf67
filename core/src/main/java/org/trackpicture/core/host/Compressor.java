package org.trackpicture.core.host;

/** The host's general-purpose compression. All posts of a cluster use the same. */
public interface Compressor {
  Compressor NONE =
      new Compressor() {
        @Override
        public byte[] compressBytes(byte[] bytes) {
          return bytes;
        }

        @Override
        public byte[] decompressBytes(byte[] compressed) {
          return compressed;
        }
      };

  byte[] compressBytes(byte[] bytes);

  /** Throws a {@code MalformedDataException} for invalid bytes and for a result of over 1 MiB. */
  byte[] decompressBytes(byte[] compressed);
}
