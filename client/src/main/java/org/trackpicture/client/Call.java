package org.trackpicture.client;

import java.time.Duration;
import java.util.Map;

/** One request. {@code timeout} bounds the wait for the response's head and for each read. */
record Call(
    String method, String path, Map<String, String> headers, byte[] body, Duration timeout) {
  /** A post answers every submission within 5 s. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(8);

  static final String ADMIN_PATH = "/v1/admin/";

  static Call createGet(String path, Duration timeout) {
    return new Call("GET", path, Map.of(), new byte[0], timeout);
  }

  boolean isRead() {
    return method.equals("GET");
  }

  /** Returns whether another post can take the call while the first copy is in doubt. */
  boolean isRepeatable() {
    return isRead() || !path.startsWith(ADMIN_PATH);
  }
}
