package org.trackpicture.server.config;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns exceptions into one line for a user. */
public final class ErrorMessages {
  private ErrorMessages() {}

  public static String describeError(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper =
        error instanceof CompletionException
            || error instanceof ExecutionException
            || (cause != null && cause.toString().equals(error.getMessage()));
    if (cause != null && isWrapper) {
      return describeError(cause);
    }
    String message = error.getMessage() == null ? error.toString() : error.getMessage();
    return message.strip().replaceAll("(?<!\\h)\\h*+\\R\\s*+", " ") + getMissingReason(error);
  }

  /** The message of these exceptions is only a path. */
  private static String getMissingReason(Throwable error) {
    if (error instanceof NoSuchFileException) {
      return ": no such file or directory";
    } else if (error instanceof AccessDeniedException) {
      return ": permission denied";
    } else if (error instanceof FileAlreadyExistsException) {
      return ": already exists";
    }
    return error instanceof NotDirectoryException ? ": not a directory" : "";
  }
}
