import assert from "node:assert/strict";
import { test } from "node:test";

import { expectKnownFailure } from "./support/known-failure.js";

function expectDifferenceFromOne(json: string) {
  expectKnownFailure("an example", () => {
    assert.equal(JSON.parse(json), 1);
  });
}

void test("a known failure passes only if its assertion fails", () => {
  expectDifferenceFromOne("2");
  assert.throws(() => {
    expectDifferenceFromOne("1");
  }, /the assertion holds/);
  assert.throws(() => {
    expectDifferenceFromOne("{");
  }, SyntaxError);
});
