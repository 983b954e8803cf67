package org.trackpicture.server.feed;

import java.util.EnumSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a tag in XML text, except where it is quoted in a CDATA section, a comment or a processing
 * instruction. It continues where it stopped when the text has grown, and accepts malformed text.
 */
final class MarkupScanner {
  private enum Section {
    CDATA("<![CDATA[", "]]>"),
    COMMENT("<!--", "-->"),
    PROCESSING_INSTRUCTION("<?", "?>");

    final String opener;
    final String terminator;

    Section(String opener, String terminator) {
      this.opener = opener;
      this.terminator = terminator;
    }
  }

  private static final Section[] SECTIONS = Section.values();

  private final String tag;
  private final EnumSet<Section> recognizedSections = EnumSet.allOf(Section.class);
  private int index;
  private @Nullable Section openSection;
  private int sectionStartIndex;
  private boolean hasQuotedTag;

  MarkupScanner(String tag) {
    this.tag = tag;
  }

  /** Returns the index of the next tag, or -1 if {@code text} has no further one yet. */
  int findTag(CharSequence text) {
    for (int length = text.length(); index < length; index++) {
      char character = text.charAt(index);
      if (character == '>' && openSection != null) {
        int startIndex = index + 1 - openSection.terminator.length();
        if (startIndex >= sectionStartIndex + openSection.opener.length()
            && startsWith(text, startIndex, openSection.terminator)) {
          openSection = null;
          hasQuotedTag = false;
        }
      } else if (character == '<') {
        if (length - index < Section.CDATA.opener.length() && !hasTagEnd(text)) {
          return -1;
        }
        if (startsWith(text, index, tag)) {
          if (openSection == null) {
            return index++;
          }
          hasQuotedTag = true;
        } else if (openSection == null) {
          openSection = findOpener(text);
          sectionStartIndex = index;
        }
      }
    }
    return -1;
  }

  /** Returns whether the text so far ends in a section that holds the tag. */
  boolean hasQuotedTag() {
    return hasQuotedTag;
  }

  /** Takes the open section for one that was cut off, and scans its text again as markup. */
  void abandonSection() {
    // The text has no terminator for any later opener of this kind either.
    recognizedSections.remove(Objects.requireNonNull(openSection));
    index = sectionStartIndex;
    openSection = null;
    hasQuotedTag = false;
  }

  private @Nullable Section findOpener(CharSequence text) {
    for (Section section : SECTIONS) {
      if (startsWith(text, index, section.opener) && recognizedSections.contains(section)) {
        return section;
      }
    }
    return null;
  }

  private boolean hasTagEnd(CharSequence text) {
    return text.subSequence(index, text.length()).chars().anyMatch(character -> character == '>');
  }

  private static boolean startsWith(CharSequence text, int startIndex, String prefix) {
    boolean matches = startIndex + prefix.length() <= text.length();
    for (int offset = prefix.length() - 1; matches && offset >= 0; offset--) {
      matches = text.charAt(startIndex + offset) == prefix.charAt(offset);
    }
    return matches;
  }
}
