import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Hedger } from "../src/transport/hedger.js";
import { ProducerPool } from "../src/transport/producer-pool.js";
import { RefusalError } from "../src/transport/producer.js";

/** The tests replace the requests, so nothing connects to these URLs. */
function createPool() {
  return new ProducerPool(
    [1, 2, 3, 4].map((index) => `https://producer-${index}.invalid`),
    { attemptTimeoutMs: 4000 },
  );
}

void test("late batches are hedged, and new ones leave the late producer", async () => {
  const pool = createPool();
  const hedger = new Hedger(pool);
  for (let fault = 0; fault < 2; fault++) {
    const paused = pool.getProducer();
    const batches = Array.from({ length: 8 }, () =>
      hedger.sendBatch((producer) =>
        producer === paused ? new Promise<never>(() => undefined) : Promise.resolve([1]),
      ),
    );
    for (const answer of await Promise.all(batches)) assert.equal(answer.producer, pool.getProducer());
    assert.notEqual(pool.getProducer(), paused);
  }
});

async function countAttemptsInBacklog(hedger: Hedger, batchCount: number) {
  let attemptCount = 0;
  const send = () => {
    attemptCount++;
    return sleep(1500, [1]);
  };
  await Promise.all(Array.from({ length: batchCount }, () => hedger.sendBatch(send)));
  return attemptCount;
}

void test("hedges stay within the budget while every producer is late", async () => {
  assert.equal(await countAttemptsInBacklog(new Hedger(createPool()), 100), 108);
});

void test("nothing is hedged after a refusal as overloaded", async () => {
  const hedger = new Hedger(createPool());
  await hedger.sendBatch(() => Promise.resolve([new RefusalError("overloaded", "the lane is full", true)]));
  assert.equal(await countAttemptsInBacklog(hedger, 100), 100);
});
