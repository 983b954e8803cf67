package org.trackpicture.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The versions of the WebSocket stream's records. */
enum Subprotocol {
  V1("trackpicture.v1"),
  /** Adds a track's details. */
  V2("trackpicture.v2"),
  /** Adds the time and the cause of a drop. */
  V3("trackpicture.v3");

  /** A browser offers its token as a subprotocol with this prefix. */
  static final String TOKEN_PREFIX = "bearer.";

  final String publicName;

  Subprotocol(String publicName) {
    this.publicName = publicName;
  }

  /** Several header lines are equal to one with all their values (RFC 6455, 11.3.4). */
  static List<String> getOfferedNames(HttpHeaders headers) {
    return headers.getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL).stream()
        .flatMap(value -> Stream.of(value.split(",")))
        .map(String::strip)
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /**
   * Returns the highest offered version, or version 1 if the client names no format. The error
   * quotes no name, which can be a token.
   */
  static Subprotocol selectVersion(HttpHeaders headers) {
    List<String> names = getOfferedNames(headers);
    if (names.stream().allMatch(name -> name.startsWith(TOKEN_PREFIX))) {
      return V1;
    }
    return Stream.of(values())
        .filter(version -> names.contains(version.publicName))
        .max(Comparator.naturalOrder())
        .orElseThrow(
            () ->
                ProblemException.createBadRequest(
                    "Sec-WebSocket-Protocol has none of "
                        + Stream.of(values()).map(version -> version.publicName).toList()));
  }
}
