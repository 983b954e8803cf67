package org.trackpicture.client;

import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The request certainly had no effect, because it never reached a post. */
final class NotSentException extends IOException {
  private static final long serialVersionUID = 1L;

  NotSentException(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  static NotSentException createForRevokedPost(URI url, String postName) {
    return new NotSentException(
        url + " is post " + postName + ", which is revoked or retired; use another post", null);
  }
}
