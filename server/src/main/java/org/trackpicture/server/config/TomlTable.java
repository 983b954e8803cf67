package org.trackpicture.server.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to one table of a TOML file. Each error is a {@link ConfigException} that names the
 * file, the key and the value. Read every known key, then call {@link #rejectUnknownKeys}.
 */
public final class TomlTable {
  private static final TomlMapper MAPPER = new TomlMapper();
  private static final Pattern TYPOGRAPHY =
      Pattern.compile("[\\p{Z}\\p{Cf}\\p{Pi}\\p{Pf}\\u201E&&[^ ]]");

  private final Path file;
  private final String keyPrefix;
  private final JsonNode node;
  private final Set<String> knownKeys = new TreeSet<>();
  private final List<TomlTable> children = new ArrayList<>();

  private TomlTable(Path file, String keyPrefix, JsonNode node) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    this.node = node;
  }

  public static TomlTable loadFile(Path file) {
    if (Files.isDirectory(file)) {
      throw new ConfigException(file + ": is a directory; expected a TOML file");
    }
    byte[] bytes = {};
    try {
      bytes = Files.readAllBytes(file);
      return new TomlTable(file, "", MAPPER.readTree(bytes));
    } catch (JsonProcessingException exception) {
      JsonLocation location = exception.getLocation();
      String line =
          location == null
              ? ""
              : " near line "
                  + location.getLineNr()
                  + describeTypography(bytes, location.getLineNr());
      throw new ConfigException(
          file + ": invalid TOML" + line + ": " + exception.getOriginalMessage(), exception);
    } catch (IOException exception) {
      throw new ConfigException(ErrorMessages.describeError(exception), exception);
    }
  }

  /** Names a character of that line that looks like a space or a quote, and is none in TOML. */
  private static String describeTypography(byte[] bytes, int lineNumber) {
    return new String(bytes, StandardCharsets.UTF_8)
        .lines()
        .skip(Math.max(0, lineNumber - 1))
        .limit(1)
        .flatMap(line -> TYPOGRAPHY.matcher(line).results())
        .map(match -> match.group().codePointAt(0))
        .map(
            codePoint ->
                ", which has the character U+%04X (%s)"
                    .formatted(codePoint, Character.getName(codePoint)))
        .findFirst()
        .orElse("");
  }

  /** Validates values that come from elsewhere; errors name {@code source} instead of a file. */
  static TomlTable wrapValues(String source, Map<String, ?> values) {
    return new TomlTable(Path.of(source), "", MAPPER.valueToTree(values));
  }

  /** Returns {@code value} as a TOML literal, for a string, number, boolean or list of them. */
  public static String formatValue(Object value) {
    // These JSON literals are also TOML literals, except that TOML forbids a plain U+007F.
    return MAPPER.valueToTree(value).toString().replace("\177", "\\u007F");
  }

  public boolean hasKey(String key) {
    knownKeys.add(key);
    return node.has(key);
  }

  public String getString(String key) {
    return getNode(key, JsonNode::isTextual, "a string").textValue();
  }

  public String getString(String key, String defaultValue) {
    return hasKey(key) ? getString(key) : defaultValue;
  }

  /** Applies {@code parser}, which rejects a value with an {@link IllegalArgumentException}. */
  public <T> T parseString(String key, Function<String, T> parser) {
    String text = getString(key);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException exception) {
      throw createError(key, String.valueOf(exception.getMessage()));
    }
  }

  public InetSocketAddress getSocketAddress(String key) {
    return parseString(key, text -> HostPort.parse(text).resolveAddress());
  }

  public int getInt(String key, int minimum, int maximum) {
    Predicate<JsonNode> isValid =
        value ->
            value.isIntegralNumber()
                && value.canConvertToInt()
                && value.intValue() >= minimum
                && value.intValue() <= maximum;
    return getNode(key, isValid, "an integer from " + minimum + " to " + maximum).intValue();
  }

  public int getInt(String key, int minimum, int maximum, int defaultValue) {
    return hasKey(key) ? getInt(key, minimum, maximum) : defaultValue;
  }

  public double getDouble(String key, double minimum, double maximum, double defaultValue) {
    Predicate<JsonNode> isValid =
        value ->
            value.isNumber() && value.doubleValue() >= minimum && value.doubleValue() <= maximum;
    return hasKey(key)
        ? getNode(key, isValid, "a number from " + minimum + " to " + maximum).doubleValue()
        : defaultValue;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return hasKey(key)
        ? getNode(key, JsonNode::isBoolean, "true or false").booleanValue()
        : defaultValue;
  }

  /** Reads a constant of {@code defaultValue}'s type by its lower-case name. */
  public <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    if (!hasKey(key)) {
      return defaultValue;
    }
    E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    List<String> names =
        Arrays.stream(constants).map(value -> value.name().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(getString(key));
    if (index < 0) {
      throw createError(key, "expected one of " + String.join(", ", names));
    }
    return constants[index];
  }

  /** Returns an empty list for an absent key. */
  public List<String> getStrings(String key) {
    return getElements(key, JsonNode::isTextual, "an array of strings").stream()
        .map(JsonNode::textValue)
        .toList();
  }

  /** Resolves a relative path against the directory of the file. */
  public Path getPath(String key) {
    return parseString(key, text -> file.toAbsolutePath().resolveSibling(text).normalize());
  }

  /** Like {@link #getPath}, for a file that must exist and be readable. */
  public Path getReadableFile(String key) {
    Path path = getPath(key);
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      throw createError(key, path + " is not a readable file");
    }
    return path;
  }

  public @Nullable TomlTable findTable(String key) {
    return hasKey(key) ? addChild(key, getNode(key, JsonNode::isObject, "a table")) : null;
  }

  /** Returns the tables of {@code [[key]]}. Errors number them from 1. */
  public List<TomlTable> getTables(String key) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode element : getElements(key, JsonNode::isObject, "[[" + key + "]] tables")) {
      tables.add(addChild(key + "[" + (tables.size() + 1) + "]", element));
    }
    return tables;
  }

  /** Fails if this table, or one read through it, has a key that no getter requested. */
  public void rejectUnknownKeys() {
    for (Map.Entry<String, JsonNode> entry : node.properties()) {
      if (!knownKeys.contains(entry.getKey())) {
        throw createError(
            entry.getKey(), "unknown key; expected one of " + String.join(", ", knownKeys));
      }
    }
    children.forEach(TomlTable::rejectUnknownKeys);
  }

  public ConfigException createError(String key, String problem) {
    JsonNode value = node.get(key);
    String assignment =
        value == null || value.isObject() || value.path(0).isObject() ? "" : " = " + value;
    return new ConfigException(file + ": " + keyPrefix + key + assignment + ": " + problem);
  }

  private TomlTable addChild(String key, JsonNode child) {
    TomlTable table = new TomlTable(file, keyPrefix + key + ".", child);
    children.add(table);
    return table;
  }

  private List<JsonNode> getElements(String key, Predicate<JsonNode> isValid, String expected) {
    return hasKey(key)
        ? getNode(key, value -> value.isArray() && value.valueStream().allMatch(isValid), expected)
            .valueStream()
            .toList()
        : List.of();
  }

  private JsonNode getNode(String key, Predicate<JsonNode> isValid, String expected) {
    if (!hasKey(key)) {
      List<String> presentKeys = node.propertyStream().map(Map.Entry::getKey).toList();
      throw createError(
          key, "missing; expected " + expected + " (the table has " + presentKeys + ")");
    }
    JsonNode value = node.get(key);
    if (!isValid.test(value)) {
      throw createError(key, "expected " + expected);
    }
    return value;
  }
}
