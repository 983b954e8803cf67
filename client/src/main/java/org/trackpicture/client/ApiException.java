package org.trackpicture.client;

import java.io.IOException;

/** A post answered with an error. The message is the {@code detail} of its problem document. */
public final class ApiException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int statusCode;
  private final transient Response.Head head;

  ApiException(int statusCode, Response.Head head, String message) {
    super(message);
    this.statusCode = statusCode;
    this.head = head;
  }

  Response.Head getHead() {
    return head;
  }

  public int getStatusCode() {
    return statusCode;
  }

  /** Returns whether every post would refuse the same request, so that a retry is useless. */
  public boolean isPermanent() {
    return statusCode < 500 && statusCode != 429;
  }

  /** Returns whether the post refused the request before it could have any effect. */
  boolean hadNoEffect() {
    return statusCode < 500 || statusCode == 503 || statusCode == 507;
  }
}
