package org.trackpicture.client;

import java.net.URI;
import java.net.http.HttpHeaders;

/** A post's successful answer. */
record Response<T>(Head head, T body) {
  /** {@code receivedMillis} is a time of the {@link MonotonicClock}. */
  record Head(URI post, HttpHeaders headers, long receivedMillis) {}
}
