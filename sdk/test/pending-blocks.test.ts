import assert from "node:assert/strict";
import { test } from "node:test";

import type { Session } from "../src/session.js";
import { waitForExecutedBlocks } from "../src/wallet/pending-blocks.js";

/** The executed heights that the responding producers report. */
type Round = [first: number, second?: number, third?: number];

/** Returns the final height at the end of the wait. It is 5 during `rounds`, and 9 afterwards. */
async function runRounds(producerCount: number, rounds: Round[]): Promise<number> {
  let index = -1;
  const session = {
    timeouts: { timeoutMs: 1000 },
    pool: {
      getProducerCount: () => producerCount,
      createRetryState: () => ({ waitBeforeRetry: () => Promise.resolve() }),
    },
    fetchRecentAccount() {
      assert.ok(++index <= rounds.length);
      const [first, second] = rounds[index] ?? [9, 9];
      return Promise.resolve({
        account: { height: index < rounds.length ? 5 : 9 },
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
