package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Lineage;
import org.trackpicture.core.track.Quality;

/** Codes the attributes of a new track, or those of a known track after a change. */
final class AttributeCoder {
  private static final Domain[] DOMAINS = Domain.values();
  private static final Affiliation[] AFFILIATIONS = Affiliation.values();

  // The bits of the mask of changed parts, and of the flags that are set.
  private static final int COT_TYPE_CHANGED = 1;
  private static final int SOURCE_CHANGED = 2;
  private static final int QUALITY_CHANGED = 4;
  private static final int DECISIONS_CHANGED = 8;
  private static final int HAS_ENDED = 16;
  private static final int IS_UNCONFIRMED = 32;
  private static final int IS_WITHDRAWN = 64;
  private static final int HAS_RARE_CHANGES = 128;
  private static final int MASK_BITS = 8;

  // The bits of the second mask, which follows only if it is not 0.
  private static final int OTHER_VALUES_CHANGED = 1;
  private static final int CONFLICTS_CHANGED = 2;
  private static final int ALERTS_CHANGED = 4;
  private static final int LINEAGE_CHANGED = 8;
  private static final int RARE_MASK_BITS = 4;

  /** The fields that have no model of their own. */
  private static final List<Field> OTHER_FIELDS =
      Field.ALL.subList(Field.COT_TYPE.ordinal() + 1, Field.ALL.size());

  private enum Part {
    DOMAIN,
    AFFILIATION,
    SAME_LABEL,
    CHANGES,
    QUALITY,
    RARE_CHANGES,
    SAME_VALUE,
    HAS_VALUE,
    LINEAGE
  }

  private final ValueModel model;
  private final AccuracyCoder accuracyCoder;
  private final TextCoder labelCoder;
  private final TextCoder sharedTextCoder;
  private final FactsCoder factsCoder;
  private final RangeCoder coder;
  private final RecordCoder sharedRecordCoder;
  private final RecordCoder recordCoder;

  AttributeCoder(StreamState stream, AccuracyCoder accuracyCoder) {
    this.accuracyCoder = accuracyCoder;
    model = stream.createModel();
    labelCoder = new TextCoder(stream, false);
    // Labels and decisions are mostly unique, and would evict the values that many tracks share.
    sharedTextCoder = new TextCoder(stream, false);
    coder = stream.coder;
    sharedRecordCoder = new RecordCoder(coder, sharedTextCoder);
    recordCoder = new RecordCoder(coder, labelCoder);
    factsCoder = new FactsCoder(stream, labelCoder, sharedTextCoder, DOMAINS.length + 3);
  }

  /**
   * Codes all but the facts, for which a decoder returns those of {@code previous}. {@code idClass}
   * identifies the prefix of a new track's id, which often implies its domain.
   */
  Attributes codeAttributes(Attributes attributes, Attributes previous, int idClass) {
    int previousDomain = previous.domain().ordinal();
    int domain =
        selectPart(Part.DOMAIN, idClass * 4 + previousDomain)
            .codeSymbol(attributes.domain().ordinal(), 2);
    int affiliation =
        selectPart(Part.AFFILIATION, combineContexts(domain, previous.affiliation().ordinal()))
            .codeSymbol(attributes.affiliation().ordinal(), 3);
    checkLimit("affiliation ordinal", affiliation, AFFILIATIONS.length - 1);
    boolean sameLabel =
        selectPart(Part.SAME_LABEL, combineContexts(domain, previousDomain))
            .codeFlag(attributes.label().equals(previous.label()));
    String label = sameLabel ? previous.label() : labelCoder.codeText(attributes.label(), domain);
    int rareChanges = getRareChangeMask(attributes, previous);
    int mask =
        selectPart(Part.CHANGES, combineContexts(domain, previousDomain))
            .codeSymbol(
                getChangeMask(attributes, previous) | (rareChanges == 0 ? 0 : HAS_RARE_CHANGES),
                MASK_BITS);
    int rareMask =
        (mask & HAS_RARE_CHANGES) == 0
            ? 0
            : selectPart(Part.RARE_CHANGES, 0).codeSymbol(rareChanges, RARE_MASK_BITS);
    Description values =
        new Description(
                DOMAINS[domain],
                AFFILIATIONS[affiliation],
                label,
                (mask & COT_TYPE_CHANGED) == 0
                    ? previous.cotType()
                    : sharedTextCoder.codeText(attributes.cotType(), domain))
            .removeUnknownValues();
    boolean hasOtherValues =
        (rareMask & OTHER_VALUES_CHANGED) != 0
            || previous.values().getFieldMask() >= OTHER_FIELDS.get(0).getBit();
    for (Field field : hasOtherValues ? OTHER_FIELDS : List.<Field>of()) {
      Object held = previous.values().getValue(field);
      values =
          values.withValue(
              field,
              (rareMask & OTHER_VALUES_CHANGED) == 0
                  ? held
                  : codeOtherValue(field, attributes.values().getValue(field), held));
    }
    TrackView view =
        new TrackView(
            (mask & HAS_ENDED) == 0,
            (mask & IS_WITHDRAWN) != 0,
            values,
            (rareMask & CONFLICTS_CHANGED) == 0
                ? previous.view().conflicts()
                : recordCoder.codeList(
                    attributes.view().conflicts(), Conflict.class, DOMAINS.length + 1),
            (mask & DECISIONS_CHANGED) == 0
                ? previous.decisions()
                : recordCoder.codeRecord(attributes.decisions(), Decisions.class, DOMAINS.length),
            (rareMask & ALERTS_CHANGED) == 0 ? previous.alerts() : codeAlerts(attributes.alerts()));
    return new Attributes(
        view,
        (mask & QUALITY_CHANGED) == 0
            ? previous.quality()
            : codeQuality(attributes.quality(), previous.quality(), domain, idClass),
        (mask & SOURCE_CHANGED) == 0
            ? previous.source()
            : sharedTextCoder.codeInternedText(attributes.source(), DOMAINS.length),
        previous.facts(),
        (rareMask & LINEAGE_CHANGED) == 0
            ? previous.lineage()
            : codeLineage(attributes.lineage(), previous.lineage()),
        (mask & IS_UNCONFIRMED) != 0);
  }

  /**
   * Completes {@code coded}, the result of {@link #codeAttributes}, with the facts of {@code
   * attributes}.
   */
  Attributes codeFacts(
      Attributes attributes, Attributes coded, long observationTime, int counterClass) {
    return coded.withFacts(
        factsCoder.codeFacts(
            attributes.facts(), coded.facts(), coded, observationTime, counterClass));
  }

  private @Nullable Object codeOtherValue(
      Field field, @Nullable Object value, @Nullable Object previous) {
    if (selectPart(Part.SAME_VALUE, field.ordinal()).codeFlag(Objects.equals(value, previous))) {
      return previous;
    }
    return selectPart(Part.HAS_VALUE, 0).codeFlag(value != null)
        ? factsCoder.codeValue(field, value)
        : null;
  }

  private List<Alert> codeAlerts(List<Alert> alerts) {
    List<Alert> coded = new ArrayList<>();
    List<Alert> shortAlerts = alerts.stream().map(shown -> shown.withDetail("")).toList();
    for (Alert alert : recordCoder.codeList(shortAlerts, Alert.class, DOMAINS.length + 2)) {
      coded.add(
          alert.withDetail(
              factsCoder.codeDetail(coder.isEncoding() ? alerts.get(coded.size()).detail() : "")));
    }
    return List.copyOf(coded);
  }

  private Lineage codeLineage(Lineage lineage, Lineage previous) {
    return new Lineage(
        codeTime(0, lineage.enteredAtMillis(), previous.enteredAtMillis()),
        codeTime(1, lineage.revivedAtMillis(), previous.revivedAtMillis()),
        codeTime(2, lineage.earlierExpiryMillis(), previous.earlierExpiryMillis()),
        codeTime(3, lineage.expiredAtMillis(), previous.expiredAtMillis()));
  }

  private long codeTime(int context, long timeMillis, long previousMillis) {
    return previousMillis
        + selectPart(Part.LINEAGE, context).codeSigned(timeMillis - previousMillis);
  }

  private static int getRareChangeMask(Attributes attributes, Attributes previous) {
    Description values = attributes.values();
    int statedMask = values.getFieldMask() | previous.values().getFieldMask();
    boolean hasSameValues =
        statedMask < OTHER_FIELDS.get(0).getBit()
            || OTHER_FIELDS.stream()
                .allMatch(
                    field ->
                        Objects.equals(values.getValue(field), previous.values().getValue(field)));
    return (hasSameValues ? 0 : OTHER_VALUES_CHANGED)
        | (attributes.view().conflicts().equals(previous.view().conflicts())
            ? 0
            : CONFLICTS_CHANGED)
        | (attributes.alerts().equals(previous.alerts()) ? 0 : ALERTS_CHANGED)
        | (attributes.lineage().equals(previous.lineage()) ? 0 : LINEAGE_CHANGED);
  }

  private static int getChangeMask(Attributes attributes, Attributes previous) {
    return (attributes.cotType().equals(previous.cotType()) ? 0 : COT_TYPE_CHANGED)
        | (attributes.source().equals(previous.source()) ? 0 : SOURCE_CHANGED)
        | (attributes.quality().equals(previous.quality()) ? 0 : QUALITY_CHANGED)
        | (attributes.decisions().equals(previous.decisions()) ? 0 : DECISIONS_CHANGED)
        | (attributes.view().isLive() ? 0 : HAS_ENDED)
        | (attributes.isUnconfirmed() ? IS_UNCONFIRMED : 0)
        | (attributes.isWithdrawn() ? IS_WITHDRAWN : 0);
  }

  private Quality codeQuality(Quality quality, Quality previous, int domain, int idClass) {
    if (selectPart(Part.QUALITY, 0)
        .codeFlag(!quality.equals(quality.toStoredForm()) || !quality.cotDetail().isEmpty())) {
      return codeWholeQuality(quality);
    }
    Accuracy accuracy =
        accuracyCoder.codeAccuracy(quality.accuracy(), previous.accuracy(), domain, idClass);
    // A track's first validity is often that of other tracks; a later one is near its previous one.
    if (previous.equals(Quality.NONE)) {
      return codeWholeQuality(quality.withAccuracy(Accuracy.NONE)).withAccuracy(accuracy);
    }
    long validityChange = (long) quality.validitySeconds() - previous.validitySeconds();
    return new Quality(
        accuracy,
        previous.validitySeconds() + (int) selectPart(Part.QUALITY, 1).codeSigned(validityChange),
        selectPart(Part.QUALITY, 2).codeFlag(quality.isPressureAltitude()),
        selectPart(Part.QUALITY, 3).codeFlag(quality.isUndated()),
        "");
  }

  private Quality codeWholeQuality(Quality quality) {
    return sharedRecordCoder.codeValue(
        quality, Quality::writeTo, Quality::readFrom, DOMAINS.length + 1);
  }

  private ValueModel selectPart(Part part, int context) {
    return model.selectContext(combineContexts(context, part.ordinal()));
  }
}
