package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Checks responses against the OpenAPI document. A property that it does not list is an error. */
final class OpenApiChecker {
  static final JsonNode DOCUMENT = loadDocument();

  private OpenApiChecker() {}

  /** Returns the schema of a response, or a missing node if the document does not have one. */
  static JsonNode findSchema(String method, String path, int statusCode, String mediaType) {
    if (statusCode >= 400) {
      return DOCUMENT.at("/components/responses/Problem/content").path(mediaType).path("schema");
    }
    String template =
        path.replaceFirst("\\?.*", "")
            .replaceFirst("^(/v1/(tracks|names|merges|withdrawals|outbox|history)/).+", "$1{id}");
    return DOCUMENT
        .path("paths")
        .path(template)
        .path(method.toLowerCase(Locale.ROOT))
        .at("/responses/200/content")
        .path(mediaType)
        .path("schema");
  }

  static List<String> findErrors(JsonNode value, JsonNode schema) {
    if (schema.has("$ref")) {
      return findErrors(value, DOCUMENT.at(schema.get("$ref").asText().substring(1)));
    }
    if (schema.has("allOf")) {
      return findErrors(value, mergeSchemas(schema));
    }
    if (schema.has("oneOf")) {
      return schema
          .get("oneOf")
          .valueStream()
          .map(option -> findErrors(value, option))
          .min(Comparator.comparing(List::size))
          .orElseThrow();
    }
    String type =
        value.isIntegralNumber()
            ? "integer|number"
            : value.getNodeType().name().toLowerCase(Locale.ROOT);
    if (schema.isMissingNode()
        || (schema.has("type")
            && !Pattern.compile(type).matcher(schema.get("type").toString()).find())
        || (schema.has("enum") && schema.get("enum").valueStream().noneMatch(value::equals))) {
      return List.of(value + " does not match " + schema);
    }
    List<String> errors = new ArrayList<>();
    if (schema.has("type") && value.isArray()) {
      value.forEach(element -> errors.addAll(findErrors(element, schema.path("items"))));
    } else if (schema.has("type")) {
      schema
          .path("required")
          .valueStream()
          .filter(key -> !value.has(key.asText()))
          .forEach(key -> errors.add(key + " is missing"));
      value.forEachEntry(
          (key, member) -> {
            JsonNode property = schema.path("properties").path(key);
            findErrors(
                    member,
                    property.isMissingNode() ? schema.path("additionalProperties") : property)
                .forEach(error -> errors.add(key + ": " + error));
          });
    }
    return errors;
  }

  /** Returns one object schema with the properties of {@code schema} and of those it extends. */
  private static JsonNode mergeSchemas(JsonNode schema) {
    ObjectNode merged = schema.deepCopy();
    merged.remove("allOf");
    for (JsonNode reference : schema.path("allOf")) {
      JsonNode base = mergeSchemas(DOCUMENT.at(reference.get("$ref").asText().substring(1)));
      base.path("properties").forEachEntry(merged.withObjectProperty("properties")::putIfAbsent);
      base.path("required").forEach(merged.withArrayProperty("required")::add);
    }
    return merged;
  }

  private static JsonNode loadDocument() {
    try (InputStream input = OpenApiChecker.class.getResourceAsStream("/openapi.json")) {
      return new ObjectMapper().readTree(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
