package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.AisSentences.addChecksum;
import static org.trackpicture.server.feed.AisSentences.createSentences;
import static org.trackpicture.server.feed.AisSentences.encodeName;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.server.report.TimeParser;

class AisFragmentsTest {
  private final RecordingSink sink = new RecordingSink(FeedProtocol.AIS);

  @ParameterizedTest
  @CsvSource({"/127.0.0.1:500%d, true", "/127.0.0.%d:5000, false"})
  void fragmentsFromSeveralSocketsAreJoinedOnlyWithinOneHost(String sender, boolean isJoined) {
    FeedDecoder decoder = FeedProtocol.AIS.createDecoder(TimeParser.DEFAULT, "");
    String[] fragments = createSentences(encodeName(1, "ANNA"));
    for (int index = 0; index < fragments.length; index++) {
      decoder.decodeMessage(
          fragments[index], sender.formatted(index + 1), RecordingSink.NOW_MILLIS, sink);
    }
    assertThat(sink.others.contains("name mmsi:000000001 ANNA")).isEqualTo(isJoined);
  }

  @Test
  void tagBlockGroupSeparatesMessagesWithOneSequenceId() {
    String[] first = createSentences(encodeName(1, "ANNA"));
    String[] second = createSentences(encodeName(2, "BERTA"));
    for (int index = 0; index < first.length; index++) {
      sink.decodeAt(
          0,
          "\\" + addChecksum("g:" + (index + 1) + "-3-71") + "\\" + first[index],
          "\\" + addChecksum("g:" + (index + 1) + "-3-72") + "\\" + second[index]);
    }
    assertThat(sink.others)
        .contains("name mmsi:000000001 ANNA", "name mmsi:000000002 BERTA")
        .doesNotContain("incomplete");
  }

  @Test
  void tagBlockOfOnlyTheFirstFragmentDoesNotSplitAMessage() {
    String[] fragments = createSentences(encodeName(1, "ANNA"));
    fragments[0] = "\\" + addChecksum("g:1-3-71") + "\\" + fragments[0];
    sink.decodeAt(0, fragments);
    assertThat(sink.others).contains("name mmsi:000000001 ANNA");
  }

  @Test
  void lineWithManySentencesAndLongAnnotationsIsRefused() {
    String sentence = createSentences(AisSentences.encodePosition(1, 54, 18, 0, 0, 0))[0];
    sink.decodeAt(0, sentence.repeat(150) + " a".repeat(4_000));
    assertThat(sink.others).singleElement().asString().contains("150 AIS sentences");
  }
}
