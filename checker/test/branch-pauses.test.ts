import assert from "node:assert/strict";
import { test } from "node:test";
import { copyPauses } from "../src/checker/branch-pauses.js";
import type { Header } from "../src/format/api.js";

const createHeaders = (timestamps: number[]) =>
  new Map(timestamps.map((timestamp, index) => [index + 1, { timestamp_ms: String(timestamp) } as Header]));

test("a branch has the pauses of its surviving blocks, and none of a block that replaced its own", () => {
  const pausedMsByHeight = new Map([0, 7, 900].map((pausedMs, index) => [index + 2, pausedMs]));
  const branch = { headersByHeight: createHeaders([10, 20, 30, 40]), pausedMsByHeight: new Map<number, number>() };
  copyPauses({ headersByHeight: createHeaders([10, 20, 30, 1000]), pausedMsByHeight }, branch);
  assert.deepEqual(Object.fromEntries(branch.pausedMsByHeight), { 2: 0, 3: 7, 4: 7 });
});
