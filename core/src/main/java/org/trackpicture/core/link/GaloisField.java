package org.trackpicture.core.link;

/** Arithmetic in GF(256) with the polynomial 0x11D. Addition is exclusive or. */
final class GaloisField {
  private static final int SIZE = 256;
  private static final byte[] PRODUCTS = new byte[SIZE * SIZE];
  private static final int[] INVERSES = new int[SIZE];

  static {
    for (int left = 1; left < SIZE; left++) {
      for (int right = 1; right < SIZE; right++) {
        // left * right = 2 * (left * (right / 2)) + left * (right % 2)
        int product = (PRODUCTS[left * SIZE + right / 2] & 0xFF) << 1;
        product ^= (product >= SIZE ? 0x11D : 0) ^ (right % 2 == 1 ? left : 0);
        PRODUCTS[left * SIZE + right] = (byte) product;
        if (product == 1) {
          INVERSES[left] = right;
        }
      }
    }
  }

  private GaloisField() {}

  static int multiplyElements(int left, int right) {
    return PRODUCTS[left * SIZE + right] & 0xFF;
  }

  static int invertElement(int value) {
    return INVERSES[value];
  }

  /** Adds {@code factor} times {@code source} to {@code target} from {@code targetOffset} on. */
  static void addMultiple(byte[] target, int targetOffset, byte[] source, int factor) {
    int rowOffset = factor * SIZE;
    for (int index = 0; index < source.length; index++) {
      target[targetOffset + index] ^= PRODUCTS[rowOffset + (source[index] & 0xFF)];
    }
  }
}
