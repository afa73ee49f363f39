import assert from "node:assert/strict";
import { renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { type FinalOutcome, LostBlockError } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";

const account = 5;

void describe("a restore of an older backup, and then of a newer one", () => {
  const cluster = new Cluster();
  /** Both are of the lost generation: the first is below the second restore's lock, and the last above it. */
  let firstPayment: FinalOutcome, lastPayment: FinalOutcome;
  let nextCursor: string;

  function renameBackups(oldPrefix: string, newPrefix: string): void {
    for (const { name } of cluster.listNodes("producer")) {
      const newPath = join(cluster.rootDirectory, `${newPrefix}-${name}`);
      rmSync(newPath, { recursive: true, force: true });
      renameSync(join(cluster.rootDirectory, `${oldPrefix}-${name}`), newPath);
    }
  }

  async function sendPayment(idempotencyKey: string): Promise<FinalOutcome> {
    return (await cluster.createWallet(account)).pay({ idempotencyKey, recipient: 6, minorUnits: 1n });
  }

  before(async () => {
    await cluster.start();
    await cluster.createBackups();
    renameBackups("backup", "older");
    await cluster.advanceChain((await sendPayment("original")).height + 60);
    await cluster.createBackups();
    const { height: newerHeight } = await sendPayment("after the newer backup");
    renameBackups("backup", "newer");

    renameBackups("older", "backup");
    await cluster.restoreBackups();
    firstPayment = await sendPayment("first");
    await cluster.advanceChain(newerHeight);
    lastPayment = await sendPayment("last");
    await cluster.waitForProducers();
    ({ next_cursor: nextCursor } = await cluster.fetchJson<{ next_cursor: string }>(`/v1/outcomes?account=${account}`));

    renameBackups("newer", "backup");
    await cluster.restoreBackups();
    await cluster.waitForProducers();
    const client = cluster.createClient();
    assert.equal((await client.getStatus({ sender: account, idempotencyKey: "first" })).status, "unknown");
    assert.ok(Number((await client.getRegistry()).generations[0]?.lock_height) > firstPayment.height);
  });
  after(() => cluster.stop());

  test("gives a lost receipt no common height that covers a lost payment", async () => {
    const error = await cluster
      .createClient()
      .confirmReceipt(lastPayment.receipt)
      .catch((thrown: unknown) => thrown);
    assert.ok(error instanceof LostBlockError);
    const height = error.lastCommonHeight ?? 0;
    assert.ok(height < firstPayment.height, `lastCommonHeight is ${height}, expected below ${firstPayment.height}`);
  });

  test("gives a lost next_cursor no common height that covers a lost payment", async () => {
    const response = await fetch(`${cluster.listUrls()[0]}/v1/outcomes?account=${account}&cursor=${nextCursor}`);
    assert.equal(response.status, 400);
    const { last_common_height: height = 0 } = (await response.json()) as { last_common_height?: number };
    assert.ok(height < firstPayment.height, `last_common_height is ${height}, expected below ${firstPayment.height}`);
  });
});
