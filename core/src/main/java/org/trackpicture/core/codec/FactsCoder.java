package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;

/**
 * Codes the facts that a version carries. Nearly all follow from its view, its observation and the
 * track's previous facts, so a new track with one source costs about one byte.
 */
final class FactsCoder {
  private static final int MAX_SOURCE_COUNT = 64;
  private static final int CHOICE_BITS = 3;
  private static final int COUNTER_CLASS_COUNT = 32;
  private static final int MAX_MEAN_AGE = 1 << 28;
  private static final SourceFacts NO_SOURCE = new SourceFacts(Scope.OWN, "", 0, List.of());

  private enum Part {
    IS_UNCHANGED,
    IS_CURRENT,
    IS_ONE_REPORT,
    AGE,
    SOURCE_COUNT,
    IS_PREDICTED_SOURCE,
    HAS_REPORT,
    REPORT_TIME,
    FIELD_MASK,
    IS_SHOWN_VALUE,
    IS_PREVIOUS_VALUE,
    CHOICE,
    IS_PREDICTED_TIME,
    TIME,
    IS_NEVER_KNOWN,
    REMAINDER,
    HAS_DETAIL
  }

  private final StreamState stream;
  private final ValueModel model;
  private final int[] meanAges;
  private final TextCoder uniqueTextCoder;
  private final TextCoder sharedTextCoder;
  private final MergeCoder mergeCoder;
  private final RecordCoder remainderCoder;
  private final int textContext;

  FactsCoder(
      StreamState stream, TextCoder uniqueTextCoder, TextCoder sharedTextCoder, int textContext) {
    this.stream = stream;
    model = stream.createModel();
    meanAges = stream.createLearnedArray(COUNTER_CLASS_COUNT, 0);
    this.uniqueTextCoder = uniqueTextCoder;
    this.sharedTextCoder = sharedTextCoder;
    mergeCoder = new MergeCoder(stream, uniqueTextCoder);
    remainderCoder = new RecordCoder(stream.coder, uniqueTextCoder);
    this.textContext = textContext;
  }

  /**
   * {@code coded} are the version's other attributes. A decoder ignores {@code stored}.
   *
   * @param counterClass the magnitude of a first state's version counter, or -1 for an update
   */
  StoredFacts codeFacts(
      StoredFacts stored,
      StoredFacts previous,
      Attributes coded,
      long observationTime,
      int counterClass) {
    boolean isFirst = counterClass >= 0;
    int context = Quantizers.toBit(isFirst);
    if (selectPart(Part.IS_UNCHANGED, context).codeFlag(stored.equals(previous))) {
      return previous;
    }
    long time = codeObservationTime(stored.observationTime(), observationTime, counterClass);
    // Most facts are one report of the shown values, which can have stated an unknown affiliation.
    Description shown = coded.values();
    for (int variant = 0; variant < (shown.affiliation() == null ? 2 : 1); variant++) {
      Description stated =
          variant == 0 ? shown : shown.withValue(Field.AFFILIATION, Affiliation.UNKNOWN);
      StoredFacts predicted =
          new StoredFacts(
              TrackFacts.NONE, time, coded.source(), stated, stream.precision.toMillis(time));
      int reportContext = 4 * context + variant + 2 * Quantizers.toBit(shown.affiliation() == null);
      if (selectPart(Part.IS_ONE_REPORT, reportContext).codeFlag(stored.equals(predicted))) {
        return predicted;
      }
    }
    TrackFacts facts = stored.facts();
    List<SourceFacts> actualSources = facts.sources();
    List<SourceFacts> previousSources = isFirst ? List.of() : previous.facts().sources();
    int count =
        selectPart(Part.SOURCE_COUNT, previousSources.size()).codeCount(actualSources.size());
    checkLimit("source count", count, MAX_SOURCE_COUNT);
    List<SourceFacts> sources = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      SourceFacts predicted =
          count > 1 && index < previousSources.size() ? previousSources.get(index) : null;
      SourceFacts actual = index < actualSources.size() ? actualSources.get(index) : NO_SOURCE;
      SourceFacts key = codeKey(actual, predicted == null ? coded.source() : predicted.source());
      SourceFacts held = isFirst ? null : previous.facts().findSource(key.source());
      SourceFacts base = Objects.requireNonNullElse(held, NO_SOURCE);
      sources.add(codeSource(actual, key, base, shown, stream.precision.toMillis(time), context));
    }
    return StoredFacts.of(
        codeRemainder(facts, previous.facts(), coded.decisions()).withSources(List.copyOf(sources)),
        time);
  }

  /** Most tracks keep their first facts, and a sensor creates many tracks at about one time. */
  private long codeObservationTime(long time, long latestTime, int counterClass) {
    if (selectPart(Part.IS_CURRENT, counterClass).codeFlag(time == latestTime)) {
      return latestTime;
    }
    if (counterClass < 0) {
      return latestTime - selectPart(Part.AGE, -1).codeSigned(latestTime - time);
    }
    int index = Math.min(counterClass, meanAges.length - 1);
    long predictedTime = stream.frameTime - meanAges[index];
    long result =
        predictedTime + selectPart(Part.AGE, counterClass).codeSigned(time - predictedTime);
    meanAges[index] =
        Quantizers.updateMean(
            meanAges[index],
            Quantizers.limitMagnitude(stream.frameTime - result, MAX_MEAN_AGE),
            meanAges[index] == 0 ? 0 : 4);
    return result;
  }

  private SourceFacts codeKey(SourceFacts actual, String predictedSource) {
    boolean isOwn = actual.scope().equals(Scope.OWN);
    if (selectPart(Part.IS_PREDICTED_SOURCE, 0)
        .codeFlag(isOwn && actual.source().equals(predictedSource))) {
      return new SourceFacts(Scope.OWN, predictedSource, 0, List.of());
    }
    Scope scope =
        selectPart(Part.IS_PREDICTED_SOURCE, 1).codeFlag(isOwn)
            ? Scope.OWN
            : new Scope(
                codeSharedText(actual.scope().cluster()),
                uniqueTextCoder.codeText(actual.scope().trackId(), -1));
    return new SourceFacts(scope, codeSharedText(actual.source()), 0, List.of());
  }

  private SourceFacts codeSource(
      SourceFacts actual,
      SourceFacts key,
      SourceFacts base,
      Description shown,
      long positionMillis,
      int context) {
    long reportMillis =
        selectPart(Part.HAS_REPORT, 0).codeFlag(actual.lastReportAtMillis() != 0)
            ? positionMillis
                + selectPart(Part.REPORT_TIME, context)
                    .codeSigned(actual.lastReportAtMillis() - positionMillis)
            : 0;
    int shownMask = shown.getFieldMask();
    int actualMask = actual.claims().stream().mapToInt(claim -> claim.field().getBit()).sum();
    int mask = shownMask ^ selectPart(Part.FIELD_MASK, shownMask).codeCount(actualMask ^ shownMask);
    long lastStatedMillis = reportMillis == 0 ? positionMillis : reportMillis;
    long lastKnownMillis = Claim.NEVER;
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      if ((mask & field.getBit()) != 0) {
        Claim claim =
            Objects.requireNonNullElse(actual.findClaim(field), new Claim(field, "", 0, 0));
        Claim earlier = base.findClaim(field);
        Object value = codeClaimedValue(claim, shown.getValue(field), earlier);
        lastStatedMillis =
            codeTime(claim.statedAtMillis(), lastStatedMillis, 2 * field.ordinal() + context);
        long knownMillis = Claim.NEVER;
        if (!selectPart(Part.IS_NEVER_KNOWN, Quantizers.toBit(Field.isKnown(value)))
            .codeFlag(claim.firstKnownAtMillis() == Claim.NEVER)) {
          long predictedMillis =
              earlier != null && earlier.firstKnownAtMillis() != Claim.NEVER
                  ? earlier.firstKnownAtMillis()
                  : context == 1 ? Math.min(lastKnownMillis, lastStatedMillis) : lastStatedMillis;
          knownMillis =
              codeTime(
                  claim.firstKnownAtMillis(), predictedMillis, -1 - 2 * field.ordinal() - context);
          lastKnownMillis = knownMillis;
        }
        claims.add(new Claim(field, value, lastStatedMillis, knownMillis));
      }
    }
    return new SourceFacts(key.scope(), key.source(), reportMillis, List.copyOf(claims));
  }

  private Object codeClaimedValue(Claim claim, @Nullable Object shown, @Nullable Claim earlier) {
    if (shown != null
        && selectPart(Part.IS_SHOWN_VALUE, claim.field().ordinal())
            .codeFlag(claim.value().equals(shown))) {
      return shown;
    }
    if (earlier != null
        && selectPart(Part.IS_PREVIOUS_VALUE, 0).codeFlag(claim.value().equals(earlier.value()))) {
      return earlier.value();
    }
    return codeValue(claim.field(), claim.value());
  }

  Object codeValue(Field field, @Nullable Object value) {
    if (field.getChoices().isEmpty()) {
      return uniqueTextCoder.codeText(
          value instanceof String text ? text : "", -1 - field.ordinal());
    }
    int index = value == null ? 0 : Math.max(0, field.getChoices().indexOf(value));
    return field.getChoice(selectPart(Part.CHOICE, field.ordinal()).codeSymbol(index, CHOICE_BITS));
  }

  private long codeTime(long timeMillis, long predictedMillis, int context) {
    return selectPart(Part.IS_PREDICTED_TIME, context).codeFlag(timeMillis == predictedMillis)
        ? predictedMillis
        : predictedMillis
            + selectPart(Part.TIME, Quantizers.toBit(context < 0))
                .codeSigned(timeMillis - predictedMillis);
  }

  /** Codes the amendments, drops and events. An operator's request adds nothing to the view's. */
  private TrackFacts codeRemainder(TrackFacts facts, TrackFacts previous, Decisions decisions) {
    Origin dropOrigin = decisions.dropOrigin();
    TrackFacts predicted =
        new TrackFacts(
            null,
            List.of(),
            Amendments.fromDecisions(decisions),
            dropOrigin.equals(Origin.NONE)
                ? previous.drops()
                : List.of(new Drop(Scope.OWN, true, dropOrigin.decidedAtMillis(), dropOrigin)),
            previous.events(),
            mergeCoder.codeMerges(
                facts.merges(), previous.merges(), stream.precision.toMillis(stream.frameTime)));
    TrackFacts actual = facts.withSources(List.of());
    if (selectPart(Part.REMAINDER, 0).codeFlag(actual.equals(predicted))) {
      return predicted;
    }
    TrackFacts coded =
        remainderCoder.codeRecord(
            actual.withEvents(actual.events().stream().map(event -> event.withDetail("")).toList()),
            TrackFacts.class,
            textContext);
    List<Event> events = new ArrayList<>();
    for (Event event : coded.events()) {
      String detail =
          stream.coder.isEncoding() ? actual.events().get(events.size()).content().detail() : "";
      events.add(event.withDetail(codeDetail(detail)));
    }
    return coded.withEvents(List.copyOf(events));
  }

  /** An alert's detail is long, and each repetition and its event have the same one. */
  String codeDetail(String detail) {
    return selectPart(Part.HAS_DETAIL, 0).codeFlag(!detail.isEmpty()) ? codeSharedText(detail) : "";
  }

  private String codeSharedText(String text) {
    return sharedTextCoder.codeInternedText(text, -1);
  }

  private ValueModel selectPart(Part part, int context) {
    return model.selectContext(Quantizers.combineContexts(context, part.ordinal()));
  }
}
