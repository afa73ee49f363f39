import assert from "node:assert/strict";

import { Cluster, createPayments } from "../test/support/cluster.js";
import { measure } from "./measure.js";

async function countItems(items: AsyncIterable<unknown>): Promise<number> {
  let count = 0;
  for await (const item of items) count += Number(item !== undefined);
  return count;
}

export async function benchmarkPayments(): Promise<void> {
  const cluster = new Cluster();
  await cluster.start();
  try {
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(1, client);
    await measure("first balance", 1, () => wallet.getAccount());
    await measure("sequential payments", 20, async () => {
      for (const request of createPayments(20, 2, "sequential")) await wallet.pay(request);
    });
    await measure("concurrent payments", 1000, () =>
      Promise.all(createPayments(1000, 2, "concurrent").map((request) => wallet.pay(request))),
    );
    for (const [name, count, recipient] of [
      ["batch", 15_000, 3],
      ["repeated batch", 15_000, 3],
      ["large batch", 100_000, 4],
    ] as const) {
      await measure(name, count, async () => {
        const results = await wallet.payBatch(createPayments(count, recipient, `to-${recipient}`));
        assert.ok(results.every((result) => result.status === "final" && result.outcome === "applied"));
      });
    }
    for (const verify of [true, false]) {
      await measure(verify ? "verified stream" : "unverified stream", 15_000, async () => {
        assert.equal(await countItems(client.streamOutcomes({ account: 3, follow: false, verify })), 15_000);
      });
    }
    const { height } = await wallet.getAccount();
    await cluster.runCommand("bench", "--rate", "500", "--seconds", "40");
    await measure("verified stream of small blocks", 20_000, async () => {
      assert.ok(
        (await countItems(cluster.createClient().streamOutcomes({ fromHeight: height + 1, follow: false }))) > 19_000,
      );
    });
    for (const verify of [true, false]) {
      await measure(verify ? "verified statement" : "unverified statement", 100_000, async () => {
        assert.equal(await countItems(client.readStatement(4, { toHeight: height, verify })), 100);
      });
    }
  } finally {
    await cluster.stop();
  }
}
