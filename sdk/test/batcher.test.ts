import assert from "node:assert/strict";
import { test } from "node:test";

import { Batcher } from "../src/transport/batcher.js";
import { Deadline } from "../src/transport/deadline.js";

void test("the items of expired calls take no capacity from later ones", async () => {
  const batches: number[][] = [];
  const batcher = new Batcher(
    { batchSizeMax: 2, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (inputs: number[]) => {
      batches.push(inputs);
      return Promise.resolve(inputs);
    },
  );
  const results = await Promise.allSettled(
    [0, Infinity, 0, Infinity, 0].map((timeoutMs, index) => batcher.processItem(index, new Deadline(timeoutMs))),
  );
  assert.deepEqual(batches, [[1, 3]]);
  assert.deepEqual(
    results.map(({ status }) => status),
    ["rejected", "fulfilled", "rejected", "fulfilled", "rejected"],
  );
});

void test("each turn of the event loop starts batchCountPerTurnMax batches, up to activeBatchCountMax", async () => {
  let startedCount = 0;
  const limits = { batchSizeMax: 1, activeBatchCountMax: 5, delayPerActiveBatchMs: 0, batchCountPerTurnMax: 3 };
  const batcher = new Batcher(limits, () => new Promise<never>(() => startedCount++));
  for (let index = 0; index < 10; index++) void batcher.processItem(index);
  for (const expectedCount of [3, 5, 5]) {
    await new Promise((resolve) => globalThis.setImmediate(resolve));
    assert.equal(startedCount, expectedCount);
  }
});
