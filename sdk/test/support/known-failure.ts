import assert, { AssertionError } from "node:assert/strict";

/**
 * Passes only if the synchronous `assertion` throws an `AssertionError`. `bug` describes the open bug.
 * See docs/internals/testing.md.
 */
export function expectKnownFailure(bug: string, assertion: () => void): void {
  try {
    assertion();
  } catch (error) {
    if (!(error instanceof AssertionError)) throw error;
    console.log(`expected failure: ${bug}: ${error.message.slice(0, 300)}`);
    return;
  }
  assert.fail(`the assertion holds; if this bug is fixed, remove expectKnownFailure: ${bug}`);
}
