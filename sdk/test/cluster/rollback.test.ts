import assert from "node:assert/strict";
import { cpSync, readdirSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import type { FinalOutcome, Wallet } from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { startFaultyUrls, startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createTransferOperation, getResultCode, readStream } from "../support/wallets.js";

const createRequest = (idempotencyKey: string) => ({ idempotencyKey, recipient: 1, minorUnits: 1n });

// The first test runs while the chain is lower than the lost one.
void describe("after a rollback of every disk, which no generation declares", () => {
  const cluster = new Cluster();
  /** They have seen lost blocks. */
  const wallets: Wallet[] = [];
  const cleanups: (() => void)[] = [];
  const reports: string[] = [];
  let ignoresKnownBlock = false;
  let lostPayment: FinalOutcome;
  let lostCursor: string;
  let lostStatus: BatchResponse;

  const imageDirectory = join(cluster.rootDirectory, "image");

  async function modifyStoppedCluster(modify: () => void) {
    await cluster.runCommand("cluster", "down");
    modify();
    await cluster.runCommand("cluster", "up");
  }

  function saveImages() {
    for (const name of ["data", "keys"])
      cpSync(join(cluster.directory, name), join(imageDirectory, name), { recursive: true });
  }

  /** As on a block device, each validator's marker keeps its inode, so no node can tell the rollback from a power loss. */
  function restoreImages() {
    for (const { name } of cluster.listNodes("validator")) {
      const findMarker = (root: string) => {
        const directory = join(root, "data", name, "voting-sequence");
        return join(directory, readdirSync(directory)[0] ?? assert.fail());
      };
      renameSync(findMarker(cluster.directory), findMarker(imageDirectory));
    }
    for (const name of ["data", "keys"]) {
      rmSync(join(cluster.directory, name), { recursive: true });
      renameSync(join(imageDirectory, name), join(cluster.directory, name));
    }
    cluster.removeStartIdCopies();
  }

  before(async () => {
    await cluster.start();
    await modifyStoppedCluster(saveImages);
    await cluster.advanceChain((await cluster.createClient().getRegistry()).height + 30);
    const url = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, ({ path, body, forward }) => {
      if (path === "/v1/conflicts") reports.push(body);
      return forward(cluster.listUrls()[0], ignoresKnownBlock ? path.replace(/.known_block=.*/, "") : path);
    });
    for (const account of [10, 11, 13, 12]) {
      const wallet = await cluster.createWallet(account, cluster.createClient({ urls: [url] }));
      lostPayment = await wallet.pay(createRequest("lost"));
      wallets.push(wallet);
    }
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("lost") }]);
    lostStatus = await cluster.fetchJson("/v1/transactions/status", { transactions: [{ sender: 3, nonce: "0" }] });
    lostCursor = (await readStream(cluster.createClient(), { account: 12 }))[0]?.cursor ?? assert.fail();
    await modifyStoppedCluster(restoreImages);
  });
  after(async () => {
    for (const cleanup of cleanups) cleanup();
    await cluster.stop();
  });

  test("a wallet pays nothing while the chain is lower, and reports the evidence", async () => {
    const wallet = wallets[0] ?? assert.fail();
    for (const idempotencyKey of ["first", "second"])
      assert.equal(await getResultCode(wallet.pay(createRequest(idempotencyKey))), "chain_mismatch");
    await waitUntil(() => reports.length === 1);
    const newWallet = await cluster.createWallet(10);
    await assertPaidTotal(newWallet, 0n);
  });

  test("a wallet stops at the receipt of a producer that ignores its known block", async () => {
    ignoresKnownBlock = true;
    assert.equal(await getResultCode(wallets[2]?.pay(createRequest("first")) ?? assert.fail()), "chain_mismatch");
    ignoresKnownBlock = false;
    await waitUntil(() => reports.length === 2);
  });

  test("a wallet pays nothing once the chain is higher", async () => {
    await cluster.advanceChain(lostPayment.height + 5);
    const [, payingWallet = assert.fail(), , readingWallet = assert.fail()] = wallets;
    assert.equal(await getResultCode(payingWallet.pay(createRequest("first"))), "chain_mismatch");
    await assert.rejects(readingWallet.getAccount(), { code: "chain_mismatch", lastCommonHeight: undefined });
    await waitUntil(() => reports.length === 4);
    assert.deepEqual(JSON.parse(reports[3] ?? ""), { finality: lostPayment.receipt.proof.finality });
    await assertPaidTotal(await cluster.createWallet(11), 0n);
  });

  test("a new client confirms neither a lost cursor nor a lost receipt", async () => {
    const client = cluster.createClient();
    await assert.rejects(readStream(client, { account: 12, cursor: lostCursor }), { code: "cursor_invalid" });
    await assert.rejects(client.confirmReceipt(lostPayment.receipt), {
      code: "receipt_lost",
      lastCommonHeight: undefined,
    });
  });

  test("once the loss is declared, one of three URLs cannot replay a lost receipt", async (context) => {
    await cluster.runCommand("cluster", "recover", "--declare-loss");
    await cluster.waitForProducers();
    let replayCount = 0;
    const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
      urlCount: 3,
      isAffected: ({ path }) => /^\/v1\/(transactions|headers)/.test(path),
      respond: ({ path }) => (
        replayCount++,
        path.startsWith("/v1/headers") ? lostStatus.proofs[0]?.finality : lostStatus
      ),
    });
    const client = cluster.createClient({ urls });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
    assert.ok(replayCount > 0);
    await assert.rejects(client.confirmReceipt(lostPayment.receipt), { code: "receipt_lost", lastCommonHeight: 0 });
  });

  test("nor can the only URL whose headers do not lead from it to the generation", async (context) => {
    const { finality } = lostStatus.proofs[0] ?? assert.fail();
    const url = await startMockProducer(context, ({ path, forward }) => {
      if (path.startsWith(`/v1/headers?from_height=${finality.headers[0]?.height}&`)) return finality;
      return path.startsWith("/v1/transactions") ? lostStatus : forward(cluster.listUrls()[0]);
    });
    const client = cluster.createClient({ urls: [url], timeoutMs: 3000 });
    await assert.rejects(client.getStatus({ sender: 3, nonce: 0n }), { code: "timeout", message: /restore has lost/ });
  });
});
