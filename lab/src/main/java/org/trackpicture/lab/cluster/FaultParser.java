package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Fault.Action;
import org.trackpicture.lab.cluster.Fault.Syntax;

/** Parses the text of one {@link Fault}. */
final class FaultParser {

  private final List<String> words;
  private final Action action;

  FaultParser(String text) {
    words = new ArrayList<>(Pattern.compile("\\s+|=").splitAsStream(text.strip()).toList());
    String keyword = words.remove(0);
    action =
        Arrays.stream(Action.values())
            .filter(value -> value.getKeyword().equals(keyword))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "unknown action '"
                            + keyword
                            + "'; expected one of "
                            + Arrays.stream(Action.values())
                                .map(Action::getKeyword)
                                .collect(Collectors.joining(", "))));
  }

  Fault parseFault() {
    Syntax syntax = action.syntax;
    boolean oneWay = syntax == Syntax.PAIR && words.remove("--one-way");
    Double delayMillis = removeLinkOption("--delay-ms", LinkProfile.MAX_DELAY_MILLIS);
    Double lossPercent = removeLinkOption("--loss-percent", 100);
    for (String word : words) {
      if (word.startsWith("--")) {
        throw createError("unknown option " + word);
      }
    }
    if (words.size() < syntax.minArgumentCount || words.size() > syntax.maxArgumentCount) {
      throw createError("got " + words.size() + " arguments");
    }
    double amount =
        syntax.amount == null
            ? 0
            : parseNumber(
                syntax.amount.name(),
                words.remove(1),
                syntax.amount.minimum(),
                syntax.amount.maximum());
    List<List<String>> groups = words.stream().map(word -> List.of(word.split(",", -1))).toList();
    if (syntax != Syntax.SIDES && syntax != Syntax.PAIR) {
      groups = List.of(groups.stream().flatMap(List::stream).toList());
    }
    return new Fault(
        action,
        groups,
        oneWay,
        Math.round(amount),
        delayMillis == null ? null : delayMillis.intValue(),
        lossPercent);
  }

  private @Nullable Double removeLinkOption(String name, long maximum) {
    int index = words.indexOf(name);
    if (index < 0 || (action.syntax != Syntax.LINK && action.syntax != Syntax.QUALITY)) {
      return null;
    }
    words.remove(index);
    return parseNumber(name, index < words.size() ? words.remove(index) : "", 0, maximum);
  }

  private double parseNumber(String name, String text, long minimum, long maximum) {
    double value = text.matches("[-+]?[0-9]+(\\.[0-9]+)?") ? Double.parseDouble(text) : Double.NaN;
    if (Double.isNaN(value) || value < minimum || value > maximum) {
      throw createError(
          name + " '" + text + "' is not a number from " + minimum + " to " + maximum);
    }
    return value;
  }

  private IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException(
        (problem + "; usage: " + action.getKeyword() + " " + action.syntax.usage).strip());
  }
}
