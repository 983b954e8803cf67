package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;

import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.Sources;
import org.trackpicture.core.track.Support;
import org.trackpicture.core.wire.MalformedDataException;

/** Codes the attributes of a new track, or those of a known track after a change. */
final class AttributeCoder {
  private static final Domain[] DOMAINS = Domain.values();
  private static final Affiliation[] AFFILIATIONS = Affiliation.values();

  // The bits of the mask of changed parts, and of the flags that are set.
  private static final int COT_TYPE_CHANGED = 1;
  private static final int SOURCES_CHANGED = 2;
  private static final int QUALITY_CHANGED = 4;
  private static final int DECISIONS_CHANGED = 8;
  private static final int CONFLICT_CHANGED = 16;
  private static final int HAS_CONFLICT = 32;
  private static final int IS_WITHDRAWN = 64;
  private static final int HAS_RARE_CHANGES = 128;
  private static final int MASK_BITS = 8;

  // The bits of the second mask, which follows only if it is not 0.
  private static final int TIMES_CHANGED = 1;
  private static final int ALERT_CHANGED = 2;
  private static final int SUPPORT_CHANGED = 4;
  private static final int EARLIER_EXPIRY_CHANGED = 8;
  private static final int EXPIRED_AT_CHANGED = 16;
  private static final int RARE_MASK_BITS = 5;

  private enum Field {
    DOMAIN,
    AFFILIATION,
    SAME_LABEL,
    CHANGES,
    QUALITY,
    RARE_CHANGES,
    EARLIER_EXPIRY,
    EXPIRED_AT
  }

  private final ValueModel model;
  private final AccuracyCoder accuracyCoder;
  private final TextCoder labelCoder;
  private final TextCoder sharedTextCoder;
  private final RecordCoder<Sources> sourcesCoder;
  private final RecordCoder<Quality> wholeQualityCoder;
  private final RecordCoder<Decisions> decisionsCoder;
  private final RecordCoder<Conflict> conflictCoder;
  private final RecordCoder<RequestTimes> timesCoder;
  private final RecordCoder<Alert> alertCoder;
  private final RecordCoder<Support> supportCoder;

  AttributeCoder(StreamState stream, AccuracyCoder accuracyCoder) {
    this.accuracyCoder = accuracyCoder;
    model = stream.createModel();
    labelCoder = new TextCoder(stream, false);
    // Labels and decisions are mostly unique, and would evict the values that many tracks share.
    sharedTextCoder = new TextCoder(stream, false);
    RangeCoder coder = stream.coder;
    int context = DOMAINS.length;
    sourcesCoder =
        new RecordCoder<>(coder, sharedTextCoder, context, Sources::writeTo, Sources::readFrom);
    wholeQualityCoder =
        new RecordCoder<>(coder, sharedTextCoder, context + 1, Quality::writeTo, Quality::readFrom);
    decisionsCoder =
        new RecordCoder<>(coder, labelCoder, context, Decisions::writeTo, Decisions::readFrom);
    conflictCoder =
        new RecordCoder<>(coder, labelCoder, context + 1, Conflict::writeTo, Conflict::readFrom);
    timesCoder =
        new RecordCoder<>(
            coder, labelCoder, context + 2, RequestTimes::writeTo, RequestTimes::readFrom);
    alertCoder = new RecordCoder<>(coder, labelCoder, context + 3, Alert::writeTo, Alert::readFrom);
    supportCoder =
        new RecordCoder<>(coder, labelCoder, context + 4, Support::writeTo, Support::readFrom);
  }

  /** {@code idClass} identifies the prefix of a new track's id, which often implies its domain. */
  Attributes codeAttributes(Attributes attributes, Attributes previous, int idClass) {
    int previousDomain = previous.domain().ordinal();
    int domain =
        selectField(Field.DOMAIN, idClass * 4 + previousDomain)
            .codeSymbol(attributes.domain().ordinal(), 2);
    int affiliation =
        selectField(Field.AFFILIATION, combineContexts(domain, previous.affiliation().ordinal()))
            .codeSymbol(attributes.affiliation().ordinal(), 3);
    if (affiliation >= AFFILIATIONS.length) {
      throw new MalformedDataException("ordinal " + affiliation + " is not an Affiliation");
    }
    boolean sameLabel =
        selectField(Field.SAME_LABEL, combineContexts(domain, previousDomain))
            .codeFlag(attributes.label().equals(previous.label()));
    String label = sameLabel ? previous.label() : labelCoder.codeText(attributes.label(), domain);
    int mask =
        selectField(Field.CHANGES, combineContexts(domain, previousDomain))
            .codeSymbol(getChangeMask(attributes, previous), MASK_BITS);
    int rareMask =
        (mask & HAS_RARE_CHANGES) == 0
            ? 0
            : selectField(Field.RARE_CHANGES, 0)
                .codeSymbol(getRareChangeMask(attributes, previous), RARE_MASK_BITS);
    Conflict conflict = (mask & HAS_CONFLICT) == 0 ? null : previous.conflict();
    return new Attributes(
        DOMAINS[domain],
        AFFILIATIONS[affiliation],
        label,
        (mask & COT_TYPE_CHANGED) == 0
            ? previous.cotType()
            : sharedTextCoder.codeText(attributes.cotType(), domain),
        (mask & SOURCES_CHANGED) == 0
            ? previous.sources()
            : sourcesCoder.codeRecord(attributes.sources()),
        (mask & CONFLICT_CHANGED) == 0 ? conflict : conflictCoder.codeRecord(attributes.conflict()),
        (mask & DECISIONS_CHANGED) == 0
            ? previous.decisions()
            : decisionsCoder.codeRecord(attributes.decisions()),
        (mask & QUALITY_CHANGED) == 0
            ? previous.quality()
            : codeQuality(attributes.quality(), previous.quality(), domain, idClass),
        (mask & IS_WITHDRAWN) != 0,
        (rareMask & TIMES_CHANGED) == 0
            ? previous.times()
            : timesCoder.codeRecord(attributes.times()),
        (rareMask & ALERT_CHANGED) == 0
            ? previous.alert()
            : alertCoder.codeRecord(attributes.alert()),
        (rareMask & SUPPORT_CHANGED) == 0
            ? previous.support()
            : supportCoder.codeRecord(attributes.support()),
        previous.earlierExpiryMillis()
            + ((rareMask & EARLIER_EXPIRY_CHANGED) == 0
                ? 0
                : selectField(Field.EARLIER_EXPIRY, 0)
                    .codeSigned(attributes.earlierExpiryMillis() - previous.earlierExpiryMillis())),
        previous.expiredAtMillis()
            + ((rareMask & EXPIRED_AT_CHANGED) == 0
                ? 0
                : selectField(Field.EXPIRED_AT, 0)
                    .codeSigned(attributes.expiredAtMillis() - previous.expiredAtMillis())));
  }

  private static int getRareChangeMask(Attributes attributes, Attributes previous) {
    return (attributes.times().equals(previous.times()) ? 0 : TIMES_CHANGED)
        | (attributes.alert().equals(previous.alert()) ? 0 : ALERT_CHANGED)
        | (attributes.support().equals(previous.support()) ? 0 : SUPPORT_CHANGED)
        | (attributes.expiredAtMillis() == previous.expiredAtMillis() ? 0 : EXPIRED_AT_CHANGED)
        | (attributes.earlierExpiryMillis() == previous.earlierExpiryMillis()
            ? 0
            : EARLIER_EXPIRY_CHANGED);
  }

  private static int getChangeMask(Attributes attributes, Attributes previous) {
    Conflict conflict = attributes.conflict();
    return (attributes.cotType().equals(previous.cotType()) ? 0 : COT_TYPE_CHANGED)
        | (attributes.sources().equals(previous.sources()) ? 0 : SOURCES_CHANGED)
        | (attributes.quality().equals(previous.quality()) ? 0 : QUALITY_CHANGED)
        | (attributes.decisions().equals(previous.decisions()) ? 0 : DECISIONS_CHANGED)
        | (conflict == null || conflict.equals(previous.conflict()) ? 0 : CONFLICT_CHANGED)
        | (conflict == null ? 0 : HAS_CONFLICT)
        | (attributes.isWithdrawn() ? IS_WITHDRAWN : 0)
        | (getRareChangeMask(attributes, previous) == 0 ? 0 : HAS_RARE_CHANGES);
  }

  private Quality codeQuality(Quality quality, Quality previous, int domain, int idClass) {
    if (selectField(Field.QUALITY, 0)
        .codeFlag(!quality.equals(quality.toStoredForm()) || !quality.cotDetail().isEmpty())) {
      return wholeQualityCoder.codeRecord(quality);
    }
    Accuracy accuracy =
        accuracyCoder.codeAccuracy(quality.accuracy(), previous.accuracy(), domain, idClass);
    // A track's first validity is often that of other tracks; a later one is near its previous one.
    if (previous.equals(Quality.NONE)) {
      return wholeQualityCoder
          .codeRecord(quality.withAccuracy(Accuracy.NONE))
          .withAccuracy(accuracy);
    }
    return new Quality(
        accuracy,
        (int) codeDifference(1, quality.validitySeconds(), previous.validitySeconds()),
        selectField(Field.QUALITY, 2).codeFlag(quality.isPressureAltitude()),
        selectField(Field.QUALITY, 3).codeFlag(quality.isUndated()),
        "");
  }

  private long codeDifference(int context, long value, long previous) {
    return previous + selectField(Field.QUALITY, context).codeSigned(value - previous);
  }

  private ValueModel selectField(Field field, int context) {
    return model.selectContext(combineContexts(context, field.ordinal()));
  }
}
