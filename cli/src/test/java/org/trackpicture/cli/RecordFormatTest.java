package org.trackpicture.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.facts.LegacyRules;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.OneOf;
import org.trackpicture.core.wire.PackedCodec;

/**
 * The codecs take a field's number from its component's position, and a constant's from its
 * ordinal, so a reordering compiles and then misreads the data and the messages of a release.
 *
 * <p>Each run writes the current formats to {@code target/record-formats.txt}. A release copies
 * that file over {@link #RELEASED_FILE}.
 */
class RecordFormatTest {
  private static final Path RELEASED_FILE = Path.of("src/test/resources/record-formats.txt");
  private static final String PACKED_PREFIX = "packed record ";
  private static final Set<String> PACKED_CODECS = Set.of("PackedCodec", "RecordCoder");
  private static final Set<String> TAGGED_CODECS =
      Set.of("RecordCodec", "Messenger", "MessageTable", "Message");

  /**
   * Maps the end of a packed record to its released form. {@link LegacyRules} leaves each appended
   * component at its default, which takes no byte, until the cluster version is raised.
   */
  private static final Map<String, String> GATED_ENDINGS =
      Map.of(
          "isDeferred; @Nullable ImportedMerges importedMerges; long formerStartMillis;",
              "isDeferred;",
          "decisions; List<MergeLink> links;", "decisions;",
          "primaryPosition; @Nullable Position aliasPosition;", "primaryPosition;",
          "shownKinds; List<ShownAlert> shownAlerts;", "shownAlerts;",
          "exclusiveSource; @Nullable List<ShownAlert> shownAlerts;", "exclusiveSource;");

  private final Map<String, String> formatsByName = new TreeMap<>();

  @Test
  void releasedFormatsOnlyGrowAtTheirEnd() throws IOException {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.trackpicture.core", "org.trackpicture.server");
    findEncodedTypes(classes, PACKED_CODECS).forEach(type -> addFormat(type, true));
    findEncodedTypes(classes, TAGGED_CODECS).forEach(type -> addFormat(type, false));
    List<String> currentLines = List.copyOf(formatsByName.values());
    Files.write(Path.of("target/record-formats.txt"), currentLines, UTF_8);

    assertThat(Files.readAllLines(RELEASED_FILE, UTF_8))
        .isNotEmpty()
        .filteredOn(
            released ->
                currentLines.stream()
                    .noneMatch(line -> isCompatible(released, removeGatedEnding(line))))
        .as("released formats that have changed")
        .isEmpty();
  }

  /** The expected bytes were written by release 0.4.0. */
  @Test
  void requestsOfClusterVersion7HaveTheReleasedBytes() {
    List<ShownAlert> alerts = List.of(new ShownAlert(AlertKind.EMERGENCY, "radar", 500));
    Request drop = new Request.Drop("a", 7, new Origin("kim", 1_000), 0, Set.of(), alerts);
    Request withdrawal = new Request.Withdrawal("a", "kim", 1_000, false).withShownAlerts(alerts);

    assertThat(Stream.of(drop, withdrawal).map(LegacyRules::convertRequest))
        .map(request -> ByteWriter.encode(writer -> PackedCodec.write((Record) request, writer)))
        .map(HexFormat.of()::formatHex)
        .containsExactly("170161070301036b696dd40f0100", "070161036b696dd40f");
  }

  /** The expected bytes were written by release 0.4.0. */
  @Test
  void mergeWithoutAliasPositionHasTheReleasedBytes() {
    Position position =
        new Position(new Observation(10, 540, 180, 0, 0, 0), Quality.NONE, "radar", 0, true);
    MergeState merge =
        new MergeState(
            "b", "", 1_000, MergeState.Phase.MERGED, new Origin("kim", 1_000), false, position);

    assertThat(ByteWriter.encode(writer -> PackedCodec.write(merge, writer)))
        .asHexString()
        .isEqualToIgnoringCase(
            "5d0162d40f010301036b696d041714b808e8020202020000000000000105726164617201");
  }

  @ParameterizedTest
  @CsvSource({
    "record A: int x;, record A: int x; long y;, true",
    "record A: int x;, record A: long y; int x;, false",
    "record A: int x;, record A: long x;, false",
    "enum A: X; Y;, enum A: X;, false",
    "packed record A: int x;, packed record A: int x; long y;, false"
  })
  void permitsOnlyAppendingToTaggedFormat(String released, String current, boolean expected) {
    assertThat(isCompatible(released, current)).isEqualTo(expected);
  }

  private static String removeGatedEnding(String line) {
    return GATED_ENDINGS.entrySet().stream()
        .filter(ending -> line.endsWith(ending.getKey()))
        .map(ending -> line.replace(ending.getKey(), ending.getValue()))
        .findAny()
        .orElse(line);
  }

  private static boolean isCompatible(String released, String current) {
    return released.startsWith(PACKED_PREFIX)
        ? current.equals(released)
        : current.startsWith(released);
  }

  /** Returns the class literals of the codecs' users, and the enumerations of message types. */
  private static Stream<Class<?>> findEncodedTypes(JavaClasses classes, Set<String> codecNames) {
    return classes.stream()
        .filter(
            user ->
                user.getDirectDependenciesFromSelf().stream()
                    .anyMatch(use -> codecNames.contains(use.getTargetClass().getSimpleName())))
        .flatMap(
            user ->
                Stream.concat(
                    Stream.of(user).filter(type -> type.getSimpleName().endsWith("Type")),
                    user.getReferencedClassObjects().stream().map(literal -> literal.getValue())))
        .map(JavaClass::reflect);
  }

  private void addFormat(Class<?> type, boolean isPacked) {
    String name = getName(type);
    if (!type.getName().startsWith("org.trackpicture") || formatsByName.containsKey(name)) {
      return;
    }
    if (type.isAnnotationPresent(OneOf.class)) {
      addLine(
          "union ",
          name,
          Arrays.stream(type.getAnnotation(OneOf.class).value())
              .map(member -> describeClass(member, isPacked)));
    } else if (type.isEnum()) {
      addLine(
          "enum ",
          name,
          Arrays.stream(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name()));
    } else if (type.isRecord()) {
      addLine(
          isPacked ? PACKED_PREFIX : "record ",
          name,
          Arrays.stream(type.getRecordComponents())
              .map(
                  component ->
                      describeType(component.getAnnotatedType(), isPacked)
                          + " "
                          + component.getName()));
    }
  }

  private void addLine(String kind, String name, Stream<String> members) {
    // The entry ends the recursion of a type that contains itself.
    formatsByName.put(name, "");
    String text = members.map(member -> " " + member + ";").collect(Collectors.joining());
    formatsByName.put(name, kind + name + ":" + text);
  }

  private String describeType(AnnotatedType type, boolean isPacked) {
    String annotations =
        Arrays.stream(type.getAnnotations())
            .map(
                annotation ->
                    "@"
                        + annotation.annotationType().getSimpleName()
                        + (annotation instanceof OneOf union
                            ? Arrays.stream(union.value())
                                .map(member -> describeClass(member, isPacked))
                                .toList()
                            : "")
                        + " ")
            .collect(Collectors.joining());
    if (type instanceof AnnotatedParameterizedType generic) {
      return annotations
          + getName((Class<?>) ((ParameterizedType) type.getType()).getRawType())
          + Arrays.stream(generic.getAnnotatedActualTypeArguments())
              .map(argument -> describeType(argument, isPacked))
              .collect(Collectors.joining(", ", "<", ">"));
    }
    return annotations
        + (type instanceof AnnotatedArrayType array
            ? describeType(array.getAnnotatedGenericComponentType(), isPacked) + "[]"
            : describeClass((Class<?>) type.getType(), isPacked));
  }

  private String describeClass(Class<?> type, boolean isPacked) {
    addFormat(type, isPacked);
    return getName(type);
  }

  /** Omits the package, which is no part of a format. */
  private static String getName(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1);
  }
}
