import assert from "node:assert/strict";
import { test } from "node:test";

import type { FinalityProof, Header } from "../src/format/chain.js";
import { Ancestry } from "../src/session/ancestry.js";
import { ProducerPool } from "../src/transport/producer-pool.js";
import { type Producer, RefusalError } from "../src/transport/producer.js";
import { FinalBlock } from "../src/verification/chain-head.js";
import { ChainVerifier } from "../src/verification/chain-verifier.js";
import { vectorGenesis } from "./support/vectors.js";

test("header queries wait for a quota while others of their batch succeed", async (context) => {
  const attemptTimeoutMs = 4000;
  let timeMs = 1;
  context.mock.method(performance, "now", () => timeMs);
  const chain = new ChainVerifier(vectorGenesis);
  const createBlock = (height: number) => {
    const header: Header = { ...chain.genesisHeader, height: String(height) };
    return new FinalBlock({ headers: [header] } as FinalityProof);
  };
  const pool = new ProducerPool(["http://127.0.0.1:1", "http://127.0.0.1:2"], { attemptTimeoutMs });
  const heights = [100, 200, 300, 400, 500];
  const pendingHeights = new Map(pool.listProducers().map((producer) => [producer, [...heights].reverse()]));
  // Each producer admits the heights in descending order, and all answers together take over twice the timeout of one.
  const fetchHeaders = (producer: Producer, height: number) => {
    const queue = pendingHeights.get(producer) ?? assert.fail();
    if (height < (queue[0] ?? 0)) return Promise.reject(new RefusalError("quota_exceeded", "quota", true));
    if (height === queue[0]) queue.shift();
    timeMs += attemptTimeoutMs / 2;
    return Promise.resolve(createBlock(height).finality);
  };
  const head = { block: createBlock(1000), generations: [] };
  const ancestry = new Ancestry(chain, pool, fetchHeaders, head, new Set(pool.listProducers()));
  const blocks = heights.map(createBlock);
  assert.deepEqual(
    await Promise.all(blocks.map((block) => ancestry.hasBlock(block))),
    heights.map(() => true),
  );
});
