package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A mutated message never throws, and always leads to a report, a refusal or a counted event. */
class FeedFuzzTest {
  private static final long SEED = 20_270_108;
  private static final int MUTATION_COUNT = 20_000;
  private static final String ALPHABET = "0123456789,.*-+<>/'\"&;:\\!~eENaH \u0000\uD800é";

  @Test
  void fuzzSbs() {
    mutateMessages(
        FeedProtocol.SBS,
        SbsDecoderTest.createPosition("4B1908", "2027/01/15,08:00:00.000"),
        text -> text);
  }

  @Test
  void fuzzCot() {
    mutateMessages(
        FeedProtocol.COT,
        CotDecoderTest.createEvent(
            "u", "a-f-G", "<contact callsign='a'/><track speed='1' course='2'/>"),
        text -> text);
  }

  @Test
  void fuzzCotAlert() {
    mutateMessages(
        FeedProtocol.COT,
        CotDecoderTest.createEvent(
            "u", "b-a-o-tbl", "<emergency type='911 Alert'>A &amp; B<a b='c'/></emergency>"),
        text -> text);
  }

  @Test
  void fuzzAis() {
    String sentence =
        AisSentences.createSentences(AisSentences.encodePosition(7, 54, 18, 0, 0, 0))[0];
    mutateMessages(
        FeedProtocol.AIS,
        sentence.substring(1, sentence.indexOf('*')),
        text -> "!" + AisSentences.addChecksum(text));
  }

  private static void mutateMessages(
      FeedProtocol protocol, String message, UnaryOperator<String> completeMessage) {
    SplittableRandom random = new SplittableRandom(SEED);
    RecordingSink sink = new RecordingSink(protocol);
    for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
      StringBuilder text = new StringBuilder(message);
      for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
        int index = random.nextInt(text.length());
        text.replace(
            index,
            index + random.nextInt(3),
            String.valueOf(ALPHABET.charAt(random.nextInt(ALPHABET.length())))
                .repeat(random.nextInt(3)));
      }
      int callCount = sink.reports.size() + sink.others.size();
      sink.decodeAt(iteration, completeMessage.apply(text.toString()));
      assertThat(sink.reports.size() + sink.others.size())
          .as("seed %d, message %s", SEED, text)
          .isGreaterThan(callCount);
    }
    assertThat(sink.reports).isNotEmpty();
  }
}
