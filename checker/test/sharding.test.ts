// Shows that the check of sharded copies can fail.
import assert from "node:assert/strict";
import { test } from "node:test";
import { applyDelta, createDelta, hashMembership } from "../src/format/membership.js";
import { createRange } from "../src/support/collections.js";
import { runChecker, testCorruptions, testPermittedChanges } from "./corruptions.js";
import { FullHistory, membership, signChange, signDelta } from "./full-history.js";
import { chain } from "./test-chain.js";

const growthDelta = createDelta("0", {
  producers: [5, 6, 7, 8, 9].map((index) => ({
    index,
    member: { identity_key: `2${index}`.repeat(32), is_archive: false, failure_domain: index % 4, address: "" },
  })),
});

/** Epoch 1 has ten holders. From 7,000 ms on, only holders 0 to 7 store block 5. */
class ShardedHistory extends FullHistory {
  constructor() {
    super(signDelta(growthDelta));
    this.addAnswer({ type: "status" }, { node: "producer-1", chain_id: chain.chainId, omitted_blocks: 1 });
    this.addScan(6500, createRange(10), []).addScan(7000, [], [8, 9]);
  }

  /** The holders with these indexes have gained or lost block 5. */
  addScan(time_ms: number, gainingIndexes: number[], losingIndexes: number[]): this {
    const keys = [this.getBlockKey(5)];
    const changes = [
      ...gainingIndexes.map((index) => ({ node: `producer-${index}`, added: keys, removed: [] })),
      ...losingIndexes.map((index) => ({ node: `producer-${index}`, added: [], removed: keys })),
    ];
    this.events.push({ kind: "disk_scan", time_ms, changes });
    return this;
  }

  /** Holder 7 is under repair from 7,100 ms to 7,500 ms. */
  eraseHolder(): this {
    this.events.push({ kind: "data_loss", node: "producer-7", start_ms: 7100, end_ms: 7500 });
    const added = [1, 2, 3, 4].map((height) => this.getBlockKey(height));
    this.events.push({ kind: "disk_scan", time_ms: 7150, changes: [{ node: "producer-7", added, removed: [] }] });
    return this.addScan(7200, [], [7]);
  }

  /** Block 7 removes the holders, and is reported final at 7,100 ms. */
  removeHolders(indexes: number[]): this {
    const delta = createDelta("1", { producers: indexes.map((index) => ({ index })) });
    const next_membership_hash = hashMembership([growthDelta, delta].reduce(applyDelta, membership));
    const executions = [{ transaction: signChange(signDelta(delta), 5), outcome: "applied" as const }];
    this.appendBlock({ ...this.getBlock(5).content, executions: [] });
    this.appendBlock({ ...this.getBlock(5).content, executions, headerFields: { next_membership_hash } });
    const handovers = [{ delta, finality: this.getBlock(7).createReceipt(0).proof.finality }];
    this.addExchange("producer-2", 7100, { type: "handovers", first_epoch: 1 }, 200, { handovers });
    const added = [6, 7].map((height) => this.getBlockKey(height));
    const changes = [0, 1, 2].map((index) => ({ node: `producer-${index}`, added, removed: [] }));
    this.events.unshift({ kind: "disk_scan", time_ms: 0, changes });
    this.addScan(7200, [], []);
    return this;
  }
}

testCorruptions({
  "shard-copies": [
    [
      "one deletion too many",
      /block 5 is on 7 disks .* expected 8/,
      () => new ShardedHistory().addScan(7100, [], [7]).addScan(7200, [7], []),
    ],
    [
      "a deletion during a replacement",
      /on 6 disks .* expected 7/,
      () => new ShardedHistory().eraseHolder().addScan(7300, [], [6]),
    ],
    [
      "a holder that is ready without its shard",
      /on 7 disks at 7500 .* expected 8/,
      () => new ShardedHistory().eraseHolder().addScan(7500, [], []),
    ],
    [
      "a removal that leaves under f + 3 copies",
      /on 4 disks at 7150 .* expected 5/,
      () => new ShardedHistory().addScan(7150, [], [3]).removeHolders([5, 6, 7]).addScan(7300, [3, 8, 9], []),
    ],
    [
      "a shard that is not restored after a removal",
      /on 7 disks at 9000 .* expected 8/,
      () => new ShardedHistory().removeHolders([7]).addScan(9000, [], []),
    ],
  ],
});

testPermittedChanges([
  ["seven copies of a shard during a replacement", () => new ShardedHistory().eraseHolder().addScan(7500, [7], [])],
  [
    "seven copies of a shard directly after a removal",
    () => new ShardedHistory().removeHolders([7]).addScan(9000, [8], []),
  ],
]);

test("shard-copies counts the sharded blocks", async () => {
  const { verdicts } = await runChecker(new ShardedHistory());
  assert.equal(verdicts["shard-copies"].note, "the lowest count was 8; 1 blocks were sharded in the end");
});
