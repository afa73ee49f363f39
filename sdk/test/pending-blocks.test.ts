import assert from "node:assert/strict";
import { test } from "node:test";

import type { Session } from "../src/session.js";
import { waitForExecutedBlocks } from "../src/wallet/pending-blocks.js";
import { expectKnownFailure } from "./support/known-failure.js";

/** The executed heights that the responding producers report. */
type Round = [first: number, second?: number, third?: number];

/** Returns the final height at the end of the wait. It is 5 during `rounds`, and then 9, with `laterTimestampMs`. */
async function runRounds(producerCount: number, rounds: Round[], laterTimestampMs = 0): Promise<number> {
  let index = -1;
  const session = {
    timeouts: { timeoutMs: 1000 },
    pool: {
      getProducerCount: () => producerCount,
      createRetryState: () => ({ waitBeforeRetry: () => Promise.resolve() }),
    },
    fetchRecentAccount() {
      assert.ok(++index <= rounds.length, "the wait continues");
      const [first, second] = rounds[index] ?? [9, Math.max(9, rounds.at(-1)?.[1] ?? 0)];
      return Promise.resolve({
        account: {
          height: index < rounds.length ? 5 : 9,
          proof: { finality: { headers: [{ timestamp_ms: laterTimestampMs }] } },
        },
        pendingStates: [{ height: first }, { height: second ?? first }],
        producers: ["first", second === undefined ? "first" : "second"],
      });
    },
    fetchExecutedHeight: () => Promise.resolve(rounds[index]?.[2]),
  };
  return (await waitForExecutedBlocks(session as unknown as Session, 1)).height;
}

const cases: [name: string, producerCount: number, rounds: Round[], expectedHeight: number][] = [
  ["continues if the third response is missing at first", 3, [[5, 9]], 9],
  [
    "continues if the third response is missing later",
    3,
    [
      [5, 9, 9],
      [5, 9],
    ],
    9,
  ],
  ["continues if the second response is missing later", 3, [[9, 9], [5]], 9],
  [
    "continues if one of two producers retracts its claim",
    2,
    [
      [9, 9],
      [5, 9],
    ],
    9,
  ],
  ["continues if one of two producers denies the claim at first", 2, [[5, 9]], 9],
  ["ends if two producers refute a claim", 3, [[5, 9, 5]], 5],
  [
    "ends if two producers report a dropped block",
    3,
    [
      [9, 9],
      [5, 5],
    ],
    5,
  ],
  ["ends if the only producer reports a dropped block", 1, [[9], [5]], 5],
];

for (const [name, producerCount, rounds, expectedHeight] of cases) {
  test(`the wait for executed blocks ${name}`, async () => {
    assert.equal(await runRounds(producerCount, rounds), expectedHeight);
  });
}

test("the wait for one of two producers' claim continues past a final block that precedes the call", async () => {
  await assert.rejects(runRounds(2, [[5, 12]], Date.now() - 1), /the wait continues/);
  const result = await runRounds(2, [[5, 12]], Date.now() + 30_000).catch((error: unknown) => (error as Error).message);
  expectKnownFailure("a timestamp ahead of the client's clock ends the wait", () => {
    assert.equal(result, "the wait continues");
  });
});
