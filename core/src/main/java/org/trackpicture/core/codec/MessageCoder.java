package org.trackpicture.core.codec;

/**
 * Compresses a sequence of short messages that resemble each other. It predicts each byte as the
 * one that last followed the same preceding bytes, so a decoder must get every message of its
 * encoder, in order. An instance either encodes or decodes, and takes 7 kB.
 */
public final class MessageCoder {
  /** The contexts of the predictions, as masks of the preceding bytes. The first is tried first. */
  private static final long[] CONTEXT_MASKS = {0xFFFF_FFFF_FFL, 0xFFFF, 0xFF};

  private static final int TABLE_BITS = 11;
  private static final long HASH_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  /** Two bits for each of the last two bytes tell which prediction was right, if any. */
  private static final int OUTCOME_COUNT = 16;

  private final RangeCoder coder = new RangeCoder();
  private final byte[][] predictions = new byte[CONTEXT_MASKS.length][1 << TABLE_BITS];
  private final int[] hitWeights = new int[2 * CONTEXT_MASKS.length * OUTCOME_COUNT];
  private final int[] literalWeights = new int[1 << Byte.SIZE];

  public byte[] encodeMessage(byte[] message) {
    coder.startCoding(true, new byte[message.length]);
    codeBytes(message);
    return coder.finishEncoding();
  }

  /** {@code length} is that of the message before its encoding. */
  public byte[] decodeMessage(byte[] input, int length) {
    byte[] message = new byte[length];
    coder.startCoding(false, input);
    codeBytes(message);
    coder.finishDecoding();
    return message;
  }

  private void codeBytes(byte[] bytes) {
    long context = 0;
    int outcomes = 0;
    byte[] guesses = new byte[CONTEXT_MASKS.length];
    for (int index = 0; index < bytes.length; index++) {
      for (int rank = 0; rank < guesses.length; rank++) {
        guesses[rank] = predictions[rank][hashContext(context, rank)];
      }
      int hitRank = codeHitRank(bytes[index], guesses, outcomes);
      bytes[index] = hitRank < guesses.length ? guesses[hitRank] : codeLiteral(bytes[index]);
      for (int rank = 0; rank < guesses.length; rank++) {
        predictions[rank][hashContext(context, rank)] = bytes[index];
      }
      context = (context << Byte.SIZE) | (bytes[index] & 0xFF);
      outcomes = ((outcomes << 2) | hitRank) % OUTCOME_COUNT;
    }
  }

  private static int hashContext(long context, int rank) {
    return (int) (((context & CONTEXT_MASKS[rank]) * HASH_FACTOR) >>> (Long.SIZE - TABLE_BITS));
  }

  /** Codes the index of the first of {@code guesses} that is {@code value}, or their number. */
  private int codeHitRank(byte value, byte[] guesses, int outcomes) {
    for (int rank = 0; rank < guesses.length; rank++) {
      boolean isRefuted =
          rank > 0 && (guesses[rank] == guesses[0] || guesses[rank] == guesses[rank - 1]);
      int isSeconded = Quantizers.toBit(guesses[rank] == guesses[(rank + 1) % guesses.length]);
      int weightIndex = (2 * rank + isSeconded) * OUTCOME_COUNT + outcomes;
      int isHit = Quantizers.toBit(guesses[rank] == value);
      if (!isRefuted && Logistic.codeBit(coder, hitWeights, weightIndex, isHit) != 0) {
        return rank;
      }
    }
    return guesses.length;
  }

  private byte codeLiteral(byte value) {
    int node = 1;
    for (int shift = Byte.SIZE - 1; shift >= 0; shift--) {
      node = 2 * node + Logistic.codeBit(coder, literalWeights, node, (value >> shift) & 1);
    }
    return (byte) node;
  }
}
