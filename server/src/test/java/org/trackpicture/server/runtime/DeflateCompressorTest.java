package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.wire.MalformedDataException;

class DeflateCompressorTest {
  private final DeflateCompressor compressor = new DeflateCompressor();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 70_000, 1 << 20})
  void incompressibleBytesSurviveARoundTrip(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    assertThat(compressor.decompressBytes(compressor.compressBytes(bytes))).isEqualTo(bytes);
  }

  @Test
  void oversizedAndDamagedInputsAreMalformed() {
    byte[] oversized = compressor.compressBytes(new byte[(1 << 20) + 1]);
    byte[] damaged = compressor.compressBytes(new byte[100]);
    Arrays.fill(damaged, 2, damaged.length, (byte) -1);
    for (byte[] input : new byte[][] {oversized, damaged}) {
      assertThatThrownBy(() -> compressor.decompressBytes(input))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
