package org.trackpicture.server.feed;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of AIS messages. Sequence ids are reused quickly, and fragments get lost. */
final class AisReassembler {
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PARTIAL_COUNT = 1_000;

  /** A live feed's {@code source} is HOST:PORT. */
  private record Key(String source, String channel, String sequenceId, String groupId) {
    /**
     * Some senders open a socket for each datagram, and some tag only a message's first fragment.
     */
    boolean canContinue(Key previous) {
      return channel.equals(previous.channel)
          && sequenceId.equals(previous.sequenceId)
          && (groupId.isEmpty() || groupId.equals(previous.groupId))
          && getHost().equals(previous.getHost());
    }

    private String getHost() {
      return source.contains(":") ? source.substring(0, source.lastIndexOf(':')) : source;
    }
  }

  private record Partial(NmeaSentence joined, long receivedAtMillis) {
    boolean precedesFragment(NmeaSentence sentence) {
      return joined.fragmentNumber() + 1 == sentence.fragmentNumber()
          && joined.fragmentCount() == sentence.fragmentCount();
    }
  }

  private final Map<Key, Partial> partials = new LinkedHashMap<>();

  /** Returns the whole message as one sentence once {@code sentence} completes it. */
  @Nullable NmeaSentence addSentence(
      NmeaSentence sentence, String source, long receivedAtMillis, FeedSink sink) {
    discardPartials(
        partial ->
            receivedAtMillis - partial.receivedAtMillis() > TIMEOUT_MILLIS
                || partials.size() >= MAX_PARTIAL_COUNT,
        sink);
    if (sentence.fragmentCount() == 1) {
      return sentence;
    }
    Key key = new Key(source, sentence.channel(), sentence.sequenceId(), sentence.getGroupId());
    Partial partial = partials.remove(findPreviousKey(key, sentence));
    NmeaSentence joined = sentence;
    if (partial != null && partial.precedesFragment(sentence)) {
      joined =
          new NmeaSentence(
              sentence.fragmentCount(),
              sentence.fragmentNumber(),
              key.sequenceId(),
              key.channel(),
              partial.joined().payload() + sentence.payload(),
              sentence.fillBitCount(),
              partial.joined().annotations() + "\n" + sentence.annotations());
    } else if (partial != null || sentence.fragmentNumber() != 1) {
      sink.onEvent("incomplete");
      if (sentence.fragmentNumber() != 1) {
        return null;
      }
    }
    if (joined.fragmentNumber() == joined.fragmentCount()) {
      return joined;
    }
    partials.put(key, new Partial(joined, receivedAtMillis));
    sink.onEvent("fragment");
    return null;
  }

  /** Returns {@code key}, unless exactly one partial message under another key fits instead. */
  private Key findPreviousKey(Key key, NmeaSentence sentence) {
    if (sentence.fragmentNumber() == 1 || partials.containsKey(key)) {
      return key;
    }
    List<Key> candidates =
        partials.entrySet().stream()
            .filter(
                entry ->
                    key.canContinue(entry.getKey()) && entry.getValue().precedesFragment(sentence))
            .map(Map.Entry::getKey)
            .toList();
    return candidates.size() == 1 ? candidates.get(0) : key;
  }

  /** Discards the oldest partial messages for as long as {@code isDiscarded} holds. */
  private void discardPartials(Predicate<Partial> isDiscarded, FeedSink sink) {
    Iterator<Partial> oldestFirst = partials.values().iterator();
    while (oldestFirst.hasNext() && isDiscarded.test(oldestFirst.next())) {
      oldestFirst.remove();
      sink.onEvent("incomplete");
    }
  }

  void discardAll(FeedSink sink) {
    discardPartials(partial -> true, sink);
  }
}
