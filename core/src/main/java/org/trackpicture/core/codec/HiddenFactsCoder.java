package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Codes the hidden facts of a whole shard against its states, which both ends hold. A source that
 * agrees with the shown values costs only two times. One instance either encodes or decodes all
 * parts, in order.
 */
public final class HiddenFactsCoder {
  /** A part ends with the track that reaches either limit. It takes about a millisecond to code. */
  private static final int MAX_TRACKS_PER_PART = 2_000;

  private static final int MAX_BITS_PER_PART = 8 * 4_096;
  private static final int MAX_SOURCE_COUNT = 1_024;
  private static final int MAX_REMAINDER_BYTES = 16 << 20;
  private static final SourceFacts NO_SOURCE = new SourceFacts(Scope.OWN, "", 0, List.of());

  private enum Part {
    HAS_FACTS,
    SOURCE_COUNT,
    CARRIED_INDEX,
    HAS_NAMED_SCOPE,
    FIELD_MASK,
    IS_SHOWN_VALUE,
    IS_CARRIED_VALUE,
    HAS_CARRIED_REMAINDER,
    REMAINDER_LENGTH,
    OBSERVATION_TIME,
    REPORT_TIME,
    STATED_TIME,
    FIRST_KNOWN_TIME
  }

  private final Precision precision;
  private final List<TrackState> states;
  private final RangeCoder coder = new RangeCoder();
  private final ValueModel model;
  private final TextCoder nameCoder;
  private final FactsCoder valueCoder;
  private int nextIndex;

  public HiddenFactsCoder(Precision precision, Collection<TrackState> shardStates) {
    this.precision = precision;
    states = new ArrayList<>(shardStates);
    states.sort(Comparator.comparing(TrackState::id, FramePlan.ID_ORDER));
    StreamState stream =
        new StreamState(StreamState.Model.FAST, precision, coder, new TrackDictionary(null), null);
    model = stream.createModel();
    nameCoder = new TextCoder(stream, false);
    valueCoder = new FactsCoder(stream, new TextCoder(stream, false), nameCoder, 0);
  }

  /** Returns whether the parts so far cover every track. */
  public boolean isComplete() {
    return nextIndex == states.size();
  }

  public byte[] encodePart(Function<String, @Nullable StoredFacts> findFacts) {
    coder.startCoding(true, new byte[MAX_BITS_PER_PART / Byte.SIZE]);
    codePart(findFacts, (trackId, facts) -> {});
    return coder.finishEncoding();
  }

  /** Throws a {@code MalformedDataException} for most parts that were coded for other states. */
  public void decodePart(byte[] part, BiConsumer<String, StoredFacts> onFacts) {
    coder.startCoding(false, part);
    codePart(trackId -> null, onFacts);
    coder.finishDecoding();
  }

  private void codePart(
      Function<String, @Nullable StoredFacts> findFacts, BiConsumer<String, StoredFacts> onFacts) {
    int endIndex = Math.min(states.size(), nextIndex + MAX_TRACKS_PER_PART);
    while (nextIndex < endIndex) {
      TrackState state = states.get(nextIndex++);
      StoredFacts hidden = findFacts.apply(state.id());
      if (selectPart(Part.HAS_FACTS, 0).codeFlag(hidden != null)) {
        StoredFacts carried = state.attributes().facts();
        onFacts.accept(state.id(), codeFacts(Objects.requireNonNullElse(hidden, carried), state));
        if (coder.codeRareFlag(coder.isEncoding() && coder.getBitCount() > MAX_BITS_PER_PART)) {
          return;
        }
      }
    }
  }

  private StoredFacts codeFacts(StoredFacts hidden, TrackState state) {
    StoredFacts stored = state.attributes().facts();
    TrackFacts carried = stored.facts();
    TrackFacts actual = hidden.facts();
    long time =
        stored.observationTime()
            + codeDifference(
                hidden.observationTime() - stored.observationTime(),
                Quantizers.combineContexts(0, Part.OBSERVATION_TIME.ordinal()));
    int count =
        selectPart(Part.SOURCE_COUNT, carried.sources().size()).codeCount(actual.sources().size());
    checkLimit("source count", count, MAX_SOURCE_COUNT);
    List<SourceFacts> sources = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      SourceFacts source = coder.isEncoding() ? actual.sources().get(index) : NO_SOURCE;
      int context = index == 0 ? 0 : sources.get(index - 1).source().hashCode();
      SourceFacts base = codeKey(source, carried.sources(), context);
      sources.add(codeSource(source, base, state, precision.toMillis(time)));
    }
    TrackFacts remainder = carried.withSources(List.of());
    if (!selectPart(Part.HAS_CARRIED_REMAINDER, 0)
        .codeFlag(actual.withSources(List.of()).equals(remainder))) {
      remainder = codeRecord(actual.withSources(List.of()), TrackFacts.class);
    }
    return StoredFacts.of(remainder.withSources(List.copyOf(sources)), time);
  }

  /** Returns the carried facts of the same source, or facts that hold only its name and scope. */
  private SourceFacts codeKey(SourceFacts actual, List<SourceFacts> carried, int context) {
    int index = carried.size() - 1;
    while (index >= 0
        && !(carried.get(index).source().equals(actual.source())
            && carried.get(index).scope().equals(actual.scope()))) {
      index--;
    }
    int firstCarriedHash = carried.isEmpty() ? 0 : carried.get(0).source().hashCode();
    int code = selectPart(Part.CARRIED_INDEX, 31 * context + firstCarriedHash).codeCount(index + 1);
    if (checkLimit("carried source index", code, carried.size()) > 0) {
      return carried.get(code - 1);
    }
    String name = nameCoder.codeInternedText(actual.source(), 31 * context + firstCarriedHash);
    Scope scope = Scope.ofSource(name);
    if (!selectPart(Part.HAS_NAMED_SCOPE, 0).codeFlag(actual.scope().equals(scope))) {
      scope = codeRecord(actual.scope(), Scope.class);
    }
    return new SourceFacts(scope, name, 0, List.of());
  }

  /** {@code storedMillis} is the time of the position when the hidden facts were stored. */
  private SourceFacts codeSource(
      SourceFacts actual, SourceFacts base, TrackState state, long storedMillis) {
    boolean isReporting = base.source().equals(state.attributes().source());
    int context = 2 * base.source().hashCode() + Quantizers.toBit(isReporting);
    long reportMillis =
        codeTime(
            actual.lastReportAtMillis(),
            storedMillis,
            precision.toMillis(state.observation().time()),
            Part.REPORT_TIME,
            context);
    int shownMask = state.attributes().values().getFieldMask();
    int actualMask = 0;
    for (Claim claim : actual.claims()) {
      actualMask |= claim.field().getBit();
    }
    int mask = shownMask ^ selectPart(Part.FIELD_MASK, context).codeCount(actualMask ^ shownMask);
    long firstKnownMillis = reportMillis;
    List<Claim> claims = new ArrayList<>(Integer.bitCount(mask));
    for (Field field : Field.ALL) {
      if ((mask & field.getBit()) == 0) {
        continue;
      }
      Claim claim = Objects.requireNonNullElse(actual.findClaim(field), new Claim(field, "", 0, 0));
      Claim carried = base.findClaim(field);
      int fieldContext = Quantizers.combineContexts(context, field.ordinal());
      Object value = codeValue(claim, state.attributes().values().getValue(field), carried);
      long statedMillis =
          codeTime(
              claim.statedAtMillis(), reportMillis, reportMillis, Part.STATED_TIME, fieldContext);
      long knownMillis =
          codeTime(
              claim.firstKnownAtMillis(),
              carried != null
                  ? carried.firstKnownAtMillis()
                  : Field.isKnown(value) ? firstKnownMillis : Claim.NEVER,
              storedMillis,
              Part.FIRST_KNOWN_TIME,
              2 * fieldContext + Quantizers.toBit(carried != null));
      firstKnownMillis = knownMillis == Claim.NEVER ? firstKnownMillis : knownMillis;
      claims.add(new Claim(field, value, statedMillis, knownMillis));
    }
    return new SourceFacts(base.scope(), base.source(), reportMillis, List.copyOf(claims));
  }

  private Object codeValue(Claim claim, @Nullable Object shown, @Nullable Claim carried) {
    int context = claim.field().ordinal();
    if (shown != null
        && selectPart(Part.IS_SHOWN_VALUE, context).codeFlag(claim.value().equals(shown))) {
      return shown;
    }
    return carried != null
            && selectPart(Part.IS_CARRIED_VALUE, context)
                .codeFlag(claim.value().equals(carried.value()))
        ? carried.value()
        : valueCoder.codeValue(claim.field(), claim.value());
  }

  /** Codes a time that is often {@code predictedMillis}, and else near {@code referenceMillis}. */
  private long codeTime(
      long timeMillis, long predictedMillis, long referenceMillis, Part part, int sourceContext) {
    int context = Quantizers.combineContexts(sourceContext, part.ordinal());
    if (selectTimePart(context, 0).codeFlag(timeMillis == predictedMillis)) {
      return predictedMillis;
    }
    long differenceMillis = timeMillis - referenceMillis;
    long unitMillis = precision.toMillis(1);
    long stepMillis =
        selectTimePart(context, 1).codeFlag(differenceMillis % unitMillis == 0) ? unitMillis : 1;
    return referenceMillis + stepMillis * codeDifference(differenceMillis / stepMillis, context);
  }

  /** The model learns each small value, because two sensors' scans often have a fixed offset. */
  private long codeDifference(long difference, int context) {
    long highPart = selectTimePart(context, 2).codeSigned(difference >> Byte.SIZE);
    int highClass = 7 + (int) Math.max(-4, Math.min(4, highPart));
    return highPart << Byte.SIZE
        | selectTimePart(context, highClass).codeSymbol((int) difference & 0xFF, Byte.SIZE);
  }

  private <T extends Record> T codeRecord(T value, Class<T> type) {
    byte[] input = ByteWriter.encode(writer -> PackedCodec.write(value, writer));
    int length = selectPart(Part.REMAINDER_LENGTH, 0).codeCount(input.length);
    byte[] bytes = new byte[checkLimit("record length", length, MAX_REMAINDER_BYTES)];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) coder.codeRawBits(coder.isEncoding() ? input[index] : 0, Byte.SIZE);
    }
    return coder.isEncoding() ? value : PackedCodec.read(new ByteReader(bytes), type);
  }

  private ValueModel selectPart(Part part, int context) {
    return model.selectField(part, context);
  }

  private ValueModel selectTimePart(int context, int step) {
    return model.selectContext(Quantizers.combineContexts(context, Part.values().length + step));
  }
}
