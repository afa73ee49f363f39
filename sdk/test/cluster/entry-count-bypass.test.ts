import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { type Client, LedgerError, type OutcomeEntry, type StreamedOutcome } from "../../src/index.js";
import type { BatchResponse, StatementSummary } from "../../src/transport/responses.js";
import { Cluster } from "../support/cluster.js";
import { type MockRequest, startMockProducer } from "../support/mock-producer.js";
import { readStream } from "../support/wallets.js";

const account = 5;

/** Returns whether `read` has returned under `expectedCount` entries without an error. */
async function isOmissionUndetected(read: Promise<unknown[]>, expectedCount: number): Promise<boolean> {
  try {
    return (await read).length < expectedCount;
  } catch (error) {
    if (error instanceof LedgerError) return false;
    throw error;
  }
}

async function readAllEntries(client: Client) {
  const entries = [];
  for await (const page of client.readStatement(account, {})) entries.push(...page.entries);
  return entries;
}

void describe("the only URL of an account that has an entry count", () => {
  const cluster = new Cluster();
  /** An uncounted credit, `enable_entry_count`, a credit, and a debit that cancels it out. */
  let outcomes: StreamedOutcome[];

  before(async () => {
    await cluster.start();
    const [payer, wallet] = [await cluster.createWallet(4), await cluster.createWallet(account)];
    await payer.pay({ idempotencyKey: "uncounted", recipient: account, minorUnits: 1n });
    await wallet.enableEntryCount({ idempotencyKey: "count" });
    await payer.pay({ idempotencyKey: "credit", recipient: account, minorUnits: 1n });
    await cluster.advanceChain((await wallet.pay({ idempotencyKey: "debit", recipient: 4, minorUnits: 1n })).height);
    await cluster.waitForProducers();
    outcomes = await readStream(cluster.createClient(), { account });
    assert.equal(outcomes.length, 4);
  });
  after(() => cluster.stop());

  /** The URL omits the outcomes from `firstOmittedIndex` on. `respond` answers the other requests, unless it returns undefined. */
  async function createClient(
    context: TestContext,
    firstOmittedIndex: number,
    respond: (request: MockRequest) => unknown = () => undefined,
  ): Promise<Client> {
    const [realUrl] = cluster.listUrls();
    const omittedHeight = outcomes[firstOmittedIndex]?.height ?? assert.fail();
    const url = await startMockProducer(context, async (request) => {
      if (!request.path.startsWith("/v1/outcomes")) return (await respond(request)) ?? request.forward(realUrl);
      const page = await request.forward<{ outcomes: OutcomeEntry[]; receipts?: BatchResponse }>(realUrl);
      page.outcomes = page.outcomes.filter(({ height }) => height < omittedHeight);
      // Each outcome has its own block, and so its own proof.
      page.receipts?.results.splice(page.outcomes.length);
      page.receipts?.proofs.splice(page.outcomes.length);
      return page;
    });
    return cluster.createClient({ urls: [url], timeoutMs: 5000 });
  }

  test("cannot hide a debit from a stream by refusing the account's proof", async (context) => {
    const options = { account, cursor: outcomes[1]?.cursor };
    await assert.rejects(readStream(await createClient(context, 3), options), { code: "history_incomplete" });
    const client = await createClient(context, 3, ({ path }) =>
      path === `/v1/accounts/${account}` ? { status: 403, code: "forbidden", detail: "", retryable: false } : undefined,
    );
    const isUndetected = await isOmissionUndetected(readStream(client, options), 2);
    assert.equal(isUndetected, false);
  });

  test("cannot hide a debit from a whole statement by ending it below the latest block", async (context) => {
    await assert.rejects(readAllEntries(await createClient(context, 3)), { code: "history_incomplete" });
    const client = await createClient(context, 3, async ({ path, forward }) => {
      if (!path.startsWith(`/v1/accounts/${account}/statement`)) return undefined;
      const summary = await forward<StatementSummary>(cluster.listUrls()[0]);
      const closingBalance = String(BigInt(summary.closing_balance) + 1n);
      return { ...summary, to_height: outcomes[3]?.height, closing_balance: closingBalance };
    });
    const isUndetected = await isOmissionUndetected(readAllEntries(client), 4);
    assert.equal(isUndetected, false);
  });

  test("cannot hide entries after a cursor of a stream that began at a later height", async (context) => {
    const [first] = await readStream(cluster.createClient(), { account, fromHeight: outcomes[1]?.height });
    const stream = readStream(await createClient(context, 2), { account, cursor: first?.cursor });
    await assert.rejects(stream, { code: "history_incomplete", message: /entry count/ });
  });

  test("cannot hide entries from a stream that is resumed with follow: false", async (context) => {
    const firstRun = await readStream(cluster.createClient(), { account, cursor: outcomes[0]?.cursor });
    const options = { account, cursor: firstRun[0]?.cursor };
    const isUndetected = await isOmissionUndetected(readStream(await createClient(context, 2), options), 2);
    assert.equal(isUndetected, false);
  });
});
