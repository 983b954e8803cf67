package org.trackpicture.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the outcome of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    assertFailure(invocation, expected.bug(), expected.message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void assertFailure(Invocation<Void> invocation, String bug, String expectedMessage)
      throws Throwable {
    if (expectedMessage.isBlank()) {
      throw new IllegalArgumentException("@ExpectedFailure of " + bug + " has a blank message");
    }
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains(expectedMessage)) {
          return;
        }
      }
      throw failure;
    }
    throw new AssertionError(
        "the bug " + bug + " no longer shows; remove @ExpectedFailure and its known issue");
  }
}
