package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes ids or labels as a prefix and a trailing number, such as {@code kestrel/} and 4711. A
 * recent prefix costs its index in a table; a new one is coded by character.
 */
final class TextCoder implements LearnedState {
  private static final int INDEX_BITS = 8;
  private static final int HEX_DIGIT_COUNT = 6;
  private static final int MAX_DECIMAL_DIGITS = 15;

  private enum NumberFormat {
    NONE,
    DECIMAL,
    HEX
  }

  private record Template(String prefix, NumberFormat format) {
    /** Writes UTF-16 code units, so that any string survives. */
    void writeTo(ByteWriter writer) {
      writer.writeUnsigned(prefix.length());
      prefix.chars().forEach(writer::writeUnsigned);
      writer.writeEnum(format);
    }

    static Template readFrom(ByteReader reader) {
      StringBuilder prefix = new StringBuilder();
      for (int count = reader.readUnsignedInt(); count > 0; count--) {
        prefix.append((char) reader.readUnsigned());
      }
      return new Template(prefix.toString(), reader.readEnum(NumberFormat.values()));
    }
  }

  private final RangeCoder coder;
  private final boolean codesDifferences;
  private final boolean hasSmallModels;
  private final ValueModel templateModel;
  private final ValueModel numberModel;
  private final ValueModel characterModel;

  /** In order of last use, so that the first entry is the one to replace. */
  private final Map<Template, Integer> indexByTemplate = new LinkedHashMap<>(16, 0.75f, true);

  private final List<Template> templates = new ArrayList<>();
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
    hasSmallModels = stream.hasSmallModels;
    stream.learnedStates.add(this);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(lastIndex + 1L)
        .writeUnsigned(lastDifferenceClass)
        .writeList(templates, Template::writeTo)
        .writeList(lastNumbers, (number, output) -> output.writeSigned(number))
        .writeList(indexByTemplate.values(), (index, output) -> output.writeByte(index));
  }

  @Override
  public void readFrom(ByteReader reader) {
    lastIndex = reader.readUnsignedInt() - 1;
    lastDifferenceClass = reader.readUnsignedInt();
    templates.addAll(reader.readList(Template::readFrom));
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

  String codeText(String text, int context) {
    int index = codeTemplate(parseTemplate(text), context);
    Template template = templates.get(index);
    if (template.format() == NumberFormat.NONE) {
      return template.prefix();
    }
    int radix = template.format() == NumberFormat.HEX ? 16 : 10;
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
        + "0".repeat(radix == 16 ? Math.max(0, HEX_DIGIT_COUNT - digits.length()) : 0)
        + digits;
  }

  private static Template parseTemplate(String text) {
    int start = text.length();
    while (start > 0 && isDigit(text.charAt(start - 1), 16)) {
      start--;
    }
    if (text.length() - start == HEX_DIGIT_COUNT) {
      return new Template(text.substring(0, start), NumberFormat.HEX);
    }
    start = text.length();
    while (start > 0
        && text.length() - start < MAX_DECIMAL_DIGITS
        && isDigit(text.charAt(start - 1), 10)) {
      start--;
    }
    while (start < text.length() - 1 && text.charAt(start) == '0') {
      start++;
    }
    return new Template(
        text.substring(0, start),
        start == text.length() ? NumberFormat.NONE : NumberFormat.DECIMAL);
  }

  private static boolean isDigit(char character, int radix) {
    return (character >= '0' && character <= '9')
        || (radix == 16 && character >= 'a' && character <= 'f');
  }

  private int codeTemplate(Template template, int context) {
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
      NumberFormat format =
          NumberFormat.values()[
              templateModel
                      .selectContext(combineContexts(3, context))
                      .codeSymbol(template.format().ordinal(), 2)
                  % 3];
      lastIndex = addTemplate(new Template(codeCharacters(template.prefix()), format));
    }
    indexByTemplate.put(templates.get(lastIndex), lastIndex);
    return lastIndex;
  }

  private int addTemplate(Template template) {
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
