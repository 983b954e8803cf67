package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import java.util.Locale;
import org.trackpicture.core.codec.TextTemplate.Format;

/**
 * Codes ids or labels as a prefix and a trailing number, such as {@code kestrel/} and 4711. A
 * recent prefix costs its index in a table; a new one is coded by character.
 */
final class TextCoder {
  private static final int INDEX_BITS = 8;

  // The indexes of the two digits of a UUID that are not random.
  private static final int UUID_VERSION_INDEX = 14;
  private static final int UUID_VARIANT_INDEX = 19;

  // The offsets of the variables.
  private static final int LAST_INDEX = 0;
  private static final int LAST_DIFFERENCE_CLASS = 1;
  private static final int FIRST_NUMBER = 2;

  private final RangeCoder coder;
  private final boolean codesDifferences;
  private final boolean hasSmallModels;
  private final ValueModel templateModel;
  private final ValueModel numberModel;
  private final ValueModel characterModel;

  private final ValueTable<TextTemplate> templates;

  /** The variables above, and then the high and the low half of each template's last number. */
  private final int[] variables;

  /** {@code codesDifferences} suits sorted text: a number is coded relative to its predecessor. */
  TextCoder(StreamState stream, boolean codesDifferences) {
    this.codesDifferences = codesDifferences;
    coder = stream.coder;
    templateModel = stream.createModel();
    numberModel = stream.createModel();
    characterModel = stream.createModel();
    hasSmallModels = stream.model == StreamState.Model.SMALL;
    templates =
        new ValueTable<>(stream, 1 << INDEX_BITS, TextTemplate::writeTo, TextTemplate::readFrom);
    variables =
        stream.createLearnedArray(FIRST_NUMBER + (codesDifferences ? 2 << INDEX_BITS : 0), 0);
  }

  /** Returns the table index of the prefix that was coded last. */
  int getLastIndex() {
    return variables[LAST_INDEX];
  }

  /** As {@link #codeText}, for a text that many tracks share. */
  String codeInternedText(String text, int context) {
    String result = codeText(text, context);
    return coder.isEncoding() ? result : result.intern();
  }

  String codeText(String text, int context) {
    TextTemplate template = codeTemplate(TextTemplate.parseText(text), context);
    if (template.format() == Format.NONE) {
      return template.prefix();
    }
    if (template.format().isRandom()) {
      return codeRandomDigits(text, template);
    }
    int radix = template.format().digits.length();
    long number =
        coder.isEncoding()
            ? Long.parseLong(text, template.prefix().length(), text.length(), radix)
            : 0;
    if (codesDifferences) {
      int offset = FIRST_NUMBER + 2 * getLastIndex();
      long lastNumber =
          (long) variables[offset] << 32 | Integer.toUnsignedLong(variables[offset + 1]);
      numberModel.selectContext(
          radix, getLastIndex(), combineContexts(radix, variables[LAST_DIFFERENCE_CLASS]));
      number = lastNumber + numberModel.codeSigned(number - lastNumber);
      variables[LAST_DIFFERENCE_CLASS] = toOctave(number - lastNumber);
      variables[offset] = (int) (number >> 32);
      variables[offset + 1] = (int) number;
    } else {
      number = numberModel.selectContext(combineContexts(radix, context)).codeUnsigned(number);
    }
    if (coder.isEncoding()) {
      return text;
    }
    String digits = Long.toString(number, radix);
    return template.prefix()
        + "0".repeat(Math.max(0, template.format().pattern.length() - digits.length()))
        + (template.format() == Format.UPPER_CASE_24_BITS
            ? digits.toUpperCase(Locale.ROOT)
            : digits);
  }

  private String codeRandomDigits(String text, TextTemplate template) {
    Format format = template.format();
    StringBuilder result = new StringBuilder(template.prefix());
    for (int index = 0; index < format.pattern.length(); index++) {
      char character = format.pattern.charAt(index);
      if (character == '#') {
        int digit = coder.isEncoding() ? format.digits.indexOf(text.charAt(result.length())) : 0;
        character =
            format.digits.charAt(
                index == UUID_VERSION_INDEX || index == UUID_VARIANT_INDEX
                    ? numberModel
                        .selectContext(combineContexts(-index, format.ordinal()))
                        .codeSymbol(digit, 4)
                    : (int) coder.codeRawBits(digit, 4));
      }
      result.append(character);
    }
    return result.toString();
  }

  private TextTemplate codeTemplate(TextTemplate template, int context) {
    int index = coder.isEncoding() ? templates.findIndex(template) : -1;
    if (codesDifferences && selectField(0, context).codeFlag(index == getLastIndex())) {
      return templates.useValue(getLastIndex());
    }
    if (selectField(1, context).codeFlag(index >= 0)) {
      variables[LAST_INDEX] = selectField(2, context).codeSymbol(index, INDEX_BITS);
      return templates.useValue(getLastIndex());
    }
    int ordinal = selectField(3, context).codeSymbol(template.format().ordinal(), 3);
    Format format = Format.values()[ordinal % Format.values().length];
    TextTemplate result = new TextTemplate(codeCharacters(template.prefix()), format);
    variables[LAST_INDEX] = templates.findOrAddIndex(result);
    return result;
  }

  private ValueModel selectField(int field, int context) {
    return templateModel.selectContext(combineContexts(field, context));
  }

  /** Codes UTF-16 code units, so that any string survives. Symbol 0 ends it and 1 is an escape. */
  private String codeCharacters(String text) {
    StringBuilder result = new StringBuilder();
    int history = 0;
    while (true) {
      char character = result.length() < text.length() ? text.charAt(result.length()) : 0;
      int expectedSymbol =
          result.length() >= text.length() ? 0 : character > 1 && character < 128 ? character : 1;
      characterModel.selectContext(0);
      if (!hasSmallModels) {
        characterModel.addContexts(history & 0x7F, history & 0x3FFF);
      }
      int symbol = characterModel.codeSymbol(expectedSymbol, 7);
      if (symbol == 0) {
        return result.toString();
      }
      result.append((char) (symbol == 1 ? coder.codeRawBits(character, Character.SIZE) : symbol));
      history = history << 7 | symbol;
    }
  }
}
