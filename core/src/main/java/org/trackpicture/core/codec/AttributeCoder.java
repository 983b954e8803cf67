package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;

import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;

/** Codes the attributes of a new track, or those of a known track after a change. */
final class AttributeCoder {
  private static final Domain[] DOMAINS = Domain.values();
  private static final Affiliation[] AFFILIATIONS = Affiliation.values();

  private enum Field {
    DOMAIN,
    AFFILIATION,
    SAME_LABEL,
    HAS_OPERATOR_AFFILIATION,
    OPERATOR_AFFILIATION,
    HAS_OPERATOR_LABEL
  }

  private final ValueModel model;
  private final TextCoder labelCoder;

  AttributeCoder(StreamState stream) {
    model = stream.createModel();
    labelCoder = new TextCoder(stream, false);
  }

  /** {@code idClass} identifies the prefix of a new track's id, which often implies its domain. */
  Attributes codeAttributes(Attributes attributes, Attributes previous, int idClass) {
    int previousDomain = previous.domain().ordinal();
    int domain =
        selectField(Field.DOMAIN, idClass * 4 + previousDomain)
            .codeSymbol(attributes.domain().ordinal(), 2);
    int affiliation =
        selectField(Field.AFFILIATION, combineContexts(domain, previous.affiliation().ordinal()))
            .codeSymbol(attributes.affiliation().ordinal(), 2);
    boolean sameLabel =
        selectField(Field.SAME_LABEL, combineContexts(domain, previousDomain))
            .codeFlag(attributes.label().equals(previous.label()));
    String label = sameLabel ? previous.label() : labelCoder.codeText(attributes.label(), domain);
    Affiliation operatorAffiliation = null;
    if (selectField(Field.HAS_OPERATOR_AFFILIATION, previousDomain)
        .codeFlag(attributes.operatorAffiliation() != null)) {
      operatorAffiliation =
          AFFILIATIONS[
              selectField(Field.OPERATOR_AFFILIATION, 0)
                  .codeSymbol(attributes.getShownAffiliation().ordinal(), 2)];
    }
    String operatorLabel = null;
    if (selectField(Field.HAS_OPERATOR_LABEL, previousDomain)
        .codeFlag(attributes.operatorLabel() != null)) {
      operatorLabel = labelCoder.codeText(attributes.getShownLabel(), DOMAINS.length);
    }
    return new Attributes(
        DOMAINS[domain], AFFILIATIONS[affiliation], label, operatorAffiliation, operatorLabel);
  }

  private ValueModel selectField(Field field, int context) {
    return model.selectContext(combineContexts(context, field.ordinal()));
  }
}
