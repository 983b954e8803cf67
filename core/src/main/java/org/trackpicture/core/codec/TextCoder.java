package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.trackpicture.core.codec.TextTemplate.Format;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes ids or labels as a prefix and a trailing number, such as {@code kestrel/} and 4711. A
 * recent prefix costs its index in a table; a new one is coded by character.
 */
final class TextCoder implements LearnedState {
  private static final int INDEX_BITS = 8;

  // The indexes of the two digits of a UUID that are not random.
  private static final int UUID_VERSION_INDEX = 14;
  private static final int UUID_VARIANT_INDEX = 19;

  private final RangeCoder coder;
  private final boolean codesDifferences;
  private final boolean hasSmallModels;
  private final ValueModel templateModel;
  private final ValueModel numberModel;
  private final ValueModel characterModel;

  /** In order of last use, so that the first entry is the one to replace. */
  private final Map<TextTemplate, Integer> indexByTemplate = new LinkedHashMap<>(16, 0.75f, true);

  private final List<TextTemplate> templates = new ArrayList<>();
  private final List<Long> lastNumbers = new ArrayList<>();
  private int lastIndex = -1;
  private int lastDifferenceClass;

  /** {@code codesDifferences} suits sorted text: a number is coded relative to its predecessor. */
  TextCoder(StreamState stream, boolean codesDifferences) {
    this.codesDifferences = codesDifferences;
    coder = stream.coder;
    templateModel = stream.createModel();
    numberModel = stream.createModel();
    characterModel = stream.createModel();
    hasSmallModels = stream.model == StreamState.Model.SMALL;
    stream.learnedStates.add(this);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(lastIndex + 1L)
        .writeUnsigned(lastDifferenceClass)
        .writeList(templates, TextTemplate::writeTo)
        .writeList(lastNumbers, (number, output) -> output.writeSigned(number))
        .writeList(indexByTemplate.values(), (index, output) -> output.writeByte(index));
  }

  @Override
  public void readFrom(ByteReader reader) {
    lastIndex = reader.readUnsignedInt() - 1;
    lastDifferenceClass = reader.readUnsignedInt();
    templates.addAll(reader.readList(TextTemplate::readFrom));
    lastNumbers.addAll(reader.readList(ByteReader::readSigned));
    reader.readList(ByteReader::readByte).stream()
        .filter(index -> index < templates.size())
        .forEach(index -> indexByTemplate.put(templates.get(index), index));
    if (lastIndex >= templates.size()
        || lastNumbers.size() != templates.size()
        || indexByTemplate.size() != templates.size()) {
      throw new MalformedDataException(
          "the table of " + templates.size() + " prefixes is inconsistent");
    }
  }

  /** Returns the table index of the prefix that was coded last. */
  int getLastIndex() {
    return lastIndex;
  }

  /** As {@link #codeText}, for a text that many tracks share. */
  String codeInternedText(String text, int context) {
    String result = codeText(text, context);
    return coder.isEncoding() ? result : result.intern();
  }

  String codeText(String text, int context) {
    int index = codeTemplate(TextTemplate.parseText(text), context);
    TextTemplate template = templates.get(index);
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
      long difference =
          numberModel
              .selectContext(radix, index, combineContexts(radix, lastDifferenceClass))
              .codeSigned(number - lastNumbers.get(index));
      lastDifferenceClass = toOctave(difference);
      number = lastNumbers.get(index) + difference;
      lastNumbers.set(index, number);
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

  private int codeTemplate(TextTemplate template, int context) {
    int index = coder.isEncoding() ? indexByTemplate.getOrDefault(template, -1) : -1;
    if (lastIndex >= 0
        && codesDifferences
        && templateModel.selectContext(combineContexts(0, context)).codeFlag(index == lastIndex)) {
      return lastIndex;
    }
    if (templateModel.selectContext(combineContexts(1, context)).codeFlag(index >= 0)) {
      lastIndex =
          templateModel.selectContext(combineContexts(2, context)).codeSymbol(index, INDEX_BITS);
      if (lastIndex >= templates.size()) {
        throw new MalformedDataException(
            "prefix index " + lastIndex + " is not less than " + templates.size());
      }
    } else {
      Format format =
          Format.values()[
              templateModel
                      .selectContext(combineContexts(3, context))
                      .codeSymbol(template.format().ordinal(), 3)
                  % Format.values().length];
      lastIndex = addTemplate(new TextTemplate(codeCharacters(template.prefix()), format));
    }
    indexByTemplate.put(templates.get(lastIndex), lastIndex);
    return lastIndex;
  }

  private int addTemplate(TextTemplate template) {
    if (templates.size() < 1 << INDEX_BITS) {
      templates.add(template);
      lastNumbers.add(0L);
      return templates.size() - 1;
    }
    Iterator<Integer> indexes = indexByTemplate.values().iterator();
    int index = indexes.next();
    indexes.remove();
    templates.set(index, template);
    lastNumbers.set(index, 0L);
    return index;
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
