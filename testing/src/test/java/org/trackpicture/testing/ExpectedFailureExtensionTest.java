package org.trackpicture.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.testing.ExpectedFailureExtension.assertFailure;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;

class ExpectedFailureExtensionTest {
  @Test
  @ExpectedFailure(bug = "example", message = "the stall")
  void theAnnotationRegistersTheExtension() {
    assertThat(6).as("the stall").isLessThan(5);
  }

  @Test
  void acceptsTheMessageOfACause() {
    Throwable failure = new IllegalStateException("seed 1", new AssertionError("a stall of 6 s"));
    assertThatCode(() -> assertFailure(createFailingTest(failure), "example", "stall"))
        .doesNotThrowAnyException();
  }

  @Test
  void rethrowsAnotherFailure() {
    Throwable failure = new AssertionError("a lost update");
    assertThatThrownBy(() -> assertFailure(createFailingTest(failure), "example", "stall"))
        .isSameAs(failure);
  }

  @Test
  void failsOnceTheTestPasses() {
    assertThatThrownBy(() -> assertFailure(() -> null, "example", "stall"))
        .hasMessageContaining("the bug example no longer shows");
  }

  @Test
  void refusesAMessageThatMatchesEveryFailure() {
    assertThatThrownBy(() -> assertFailure(createFailingTest(new AssertionError()), "example", ""))
        .hasMessageContaining("blank message");
  }

  private static Invocation<Void> createFailingTest(Throwable failure) {
    return () -> {
      throw failure;
    };
  }
}
