import assert from "node:assert/strict";

export interface ExpectedFailure {
  /** The SLUG of journal/bug-SLUG.md. */
  bug: string;
  /** A part of the failure's message. */
  message: string;
}

/** Returns a test function that passes only while `runTest` fails with `message`. */
export function expectFailure(
  { bug, message }: ExpectedFailure,
  runTest: () => unknown,
): () => Promise<void> {
  return async () => {
    try {
      await runTest();
    } catch (error) {
      if (error instanceof Error && error.message.includes(message)) return;
      throw error;
    }
    assert.fail(`the test of ${bug} passes: remove its expectFailure and its known issue`);
  };
}
