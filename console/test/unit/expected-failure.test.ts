import assert from "node:assert/strict";
import { test } from "node:test";
import { expectFailure } from "../support/expected-failure";

test("an expected failure passes only if the test fails with the stated message", async () => {
  const bug = "example";
  const runMarked = (runTest: () => unknown) => expectFailure({ bug, message: "is 2" }, runTest)();
  await runMarked(() => Promise.reject(new Error("the count is 2")));
  await assert.rejects(
    runMarked(() => assert.fail("timeout")),
    /timeout/,
  );
  await assert.rejects(
    runMarked(() => undefined),
    /the test of example passes/,
  );
});
