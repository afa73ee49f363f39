import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { createTransferOperation } from "../support/wallets.js";

void test("one of two producers can neither void a final block nor confirm a lost one", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const [url] = cluster.listUrls();
  const falseHash = "ab".repeat(32);
  const lyingUrl = await startMockProducer(context, async ({ path, forward }) => {
    const response = await forward<object>(url);
    return path.startsWith("/v1/blocks/") ? { ...response, header_hash: falseHash, parent_hash: falseHash } : response;
  });
  const client = cluster.createClient({ urls: [url, lyingUrl], attemptTimeoutMs: 30_000 });
  const readOutcome = async (cursor?: string) => {
    for await (const outcome of client.streamOutcomes({ account: 10, cursor, follow: false })) return outcome;
    return assert.fail(`no outcome follows cursor ${cursor}`);
  };
  const request = { recipient: 1, minorUnits: 1n, reference: "rent" };
  const { height } = await (await cluster.createWallet(10)).pay({ ...request, idempotencyKey: "january" });
  // The proof of that block then needs two pages of headers.
  for (let nonce = 0n; nonce < 35n; nonce++)
    await cluster.sendTransactions(11, [{ nonce, operation: createTransferOperation("other") }]);

  const { cursor } = await readOutcome();
  assert.notEqual((await readOutcome(cursor)).cursor, cursor);
  await assert.rejects(readOutcome(`${height}-1-${falseHash.slice(0, 16)}`), { code: "cursor_invalid" });

  // An abort during the first page of headers ends the proof before the second.
  const controller = new AbortController();
  const paths = new Set<string>();
  const startObservedProducer = (target: string) =>
    startMockProducer(context, ({ path, forward }) => {
      if (path.startsWith("/v1/blocks/") && path !== `/v1/blocks/${cursorHeight}`) controller.abort();
      paths.add(path);
      return forward(target);
    });
  const cursorHeight = parseInt(cursor, 10);
  const urls = await Promise.all([url, lyingUrl].map(startObservedProducer));
  const stream = cluster
    .createClient({ urls, attemptTimeoutMs: 30_000 })
    .streamOutcomes({ account: 10, cursor, follow: false, signal: controller.signal });
  assert.equal((await stream.next()).done, true);
  assert.ok(controller.signal.aborted);
  assert.ok(!paths.has(`/v1/blocks/${cursorHeight + 1}`), "the proof continued after the abort");

  const wallet = await cluster.createWallet(10, client);
  // A wallet that assumes a restore claims another window.
  assert.equal((await wallet.pay({ ...request, idempotencyKey: "february" })).transaction.nonce, "1");
});
