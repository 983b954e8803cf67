package org.trackpicture.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs. It passes while it fails with {@link
 * #message}, and fails if it has any other outcome.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The NAME of {@code journal/bug-NAME.md}, which the README's known issues must link. */
  String bug();

  /** A part of the message of the expected exception, or of one of its causes. */
  String message();
}
