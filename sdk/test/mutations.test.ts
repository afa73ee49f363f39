import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { mutations } from "./support/mutations.js";

test("each mutation applies exactly once, and names a test file", () => {
  for (const [name, { module, original, testFile }] of mutations) {
    const source = readFileSync(new URL(`../src/${module}.js`, import.meta.url), "utf8");
    assert.equal(source.split(original).length, 2, name);
    assert.ok(existsSync(new URL(`${testFile}.test.js`, import.meta.url)), name);
  }
});
