import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { listCosignatures } from "../../src/format/operation.js";
import {
  type Client,
  createSigner,
  type OutcomeEntry,
  readDevelopmentKey,
  type StreamedOutcome,
  type StreamOptions,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { type MockRequest, startMockProducer } from "../support/mock-producer.js";
import { MemoryStore } from "../support/wallets.js";

async function readStream(client: Client, options: StreamOptions): Promise<StreamedOutcome[]> {
  const outcomes = [];
  for await (const outcome of client.streamOutcomes({ follow: false, ...options })) outcomes.push(outcome);
  return outcomes;
}

void describe("verified streams and negative answers", () => {
  const cluster = new Cluster();
  const account = 5;
  let emptyAccountReport: unknown;

  before(async () => {
    await cluster.start();
    await cluster.runCommand(
      "registry",
      "apply",
      "--add-issuer=USD:1",
      "--add-compliance-authority=1",
      "--add-registrar=5",
    );
    await cluster.waitForProducers();
    emptyAccountReport = await (await fetch(`${cluster.listUrls()[0]}/v1/accounts/1`)).json();
    const wallet = await cluster.createWallet(1);
    const cosigners = [{ account, signer: await readDevelopmentKey(cluster.walletSeedPath, account) }];
    const createLegs = (minorUnits: bigint) => [{ sender: account, recipient: 1, minorUnits }];
    await wallet.payAtomically({ idempotencyKey: "credit", legs: [{ sender: 1, recipient: account, minorUnits: 1n }] });
    await wallet.payAtomically({ idempotencyKey: "debit", legs: createLegs(1n), cosigners });
    await wallet.payAtomically({ idempotencyKey: "excessive", legs: createLegs(2n ** 60n), cosigners });
    const forgers = [{ account, signer: createSigner(Buffer.alloc(32)) }];
    await wallet.payAtomically({ idempotencyKey: "forged", legs: createLegs(1n), cosigners: forgers });
    await wallet.issue({ idempotencyKey: "issue", account, minorUnits: 1n });
    await wallet.redeem({ idempotencyKey: "redeem", account, minorUnits: 1n, cosigners });
    await wallet.freeze({ idempotencyKey: "freeze", account });
    await cluster.waitForProducers();
  });
  after(() => cluster.stop());

  /** Of its two producers, the one that gets the first request answers every request with `lie`. */
  async function createDeceivedClient(context: TestContext, lie: (request: MockRequest) => unknown): Promise<Client> {
    let liarIndex: number | undefined;
    const startProducer = (index: number) =>
      startMockProducer(context, (request) =>
        (liarIndex ??= index) === index ? lie(request) : request.forward(cluster.listUrls()[0]),
      );
    return cluster.createClient({ urls: await Promise.all([0, 1].map(startProducer)) });
  }

  const modifyEntries = (modify: (entry: OutcomeEntry) => void) => async (request: MockRequest) => {
    const page = await request.forward<{ outcomes: OutcomeEntry[] }>(cluster.listUrls()[0]);
    page.outcomes.forEach(modify);
    return page;
  };

  test("an account's stream has each kind of outcome that another wallet can add to it", async () => {
    const outcomes = await readStream(cluster.createClient(), { account });
    assert.deepEqual(
      outcomes.map(({ operation, outcome }) => `${operation.kind} ${outcome}`),
      [
        "change_registry applied",
        "atomic_transfer applied",
        "atomic_transfer applied",
        "atomic_transfer insufficient_funds",
        "atomic_transfer wrong_cosigner_key",
        "issue applied",
        "redeem applied",
        "set_frozen applied",
      ],
    );
  });

  test("streams and statements pass failed openings whose currency is not ASCII", async () => {
    const owner_key = Buffer.from(createSigner(Buffer.alloc(32)).publicKey).toString("hex");
    const rows = ["€", "fffefd"].map((currency, index) => ({
      nonce: BigInt(index),
      operation: { kind: "open_account" as const, owner_key, currency },
    }));
    await cluster.sendTransactions(7, rows);
    const client = cluster.createClient({ urls: cluster.listUrls().slice(0, 1) });
    const currencies = (await readStream(client, {})).flatMap(({ operation }) =>
      operation.kind === "open_account" ? operation.currency : [],
    );
    assert.deepEqual(currencies.sort(), ["e282ac", "fffefd"]);
    for await (const { entries } of client.readStatement(7)) assert.equal(entries.length, 2);
  });

  test("a forged cosigner is not streamed", async (context) => {
    const lie = modifyEntries(({ operation }) => {
      for (const cosignature of listCosignatures(operation)) cosignature.account_id = 777;
    });
    const outcomes = await readStream(await createDeceivedClient(context, lie), { account: 1 });
    const cosignatures = outcomes.flatMap(({ operation }) => listCosignatures(operation));
    assert.deepEqual(
      cosignatures.map(({ account_id }) => account_id),
      Array(4).fill(account),
    );
  });

  test("a time that differs from the header's timestamp needs a second producer", async (context) => {
    const lie = modifyEntries((entry) => (entry.time_ms = 1000));
    const [forged] = await readStream(await createDeceivedClient(context, lie), { account: 1 });
    assert.equal(forged?.time_ms, Number(forged?.receipt?.proof.finality.headers[0]?.timestamp_ms));
    const urls = [await startMockProducer(context, lie), await startMockProducer(context, lie)];
    assert.equal((await readStream(cluster.createClient({ urls }), { account: 1 }))[0]?.time_ms, 1000);
  });

  test("time bounds need a second producer too", async (context) => {
    const lie = modifyEntries((entry) => Object.assign(entry, { earliest_time_ms: 1000, latest_time_ms: 2000 }));
    const [forged = assert.fail()] = await readStream(await createDeceivedClient(context, lie), { account: 1 });
    assert.ok((forged.latest_time_ms ?? forged.time_ms) >= forged.time_ms);
  });

  for (const follow of [false, true]) {
    test(`one producer's false cursor neither silences nor ends a stream with follow: ${String(follow)}`, async (context) => {
      const controller = new AbortController();
      let lieCount = 0;
      const client = await createDeceivedClient(context, () => {
        if (++lieCount === 10) controller.abort();
        return { outcomes: [], next_cursor: "999999999999-0", finalized_height: 1 };
      });
      assert.equal((await client.streamOutcomes({ account: 1, follow, signal: controller.signal }).next()).done, false);
    });
  }

  test("one producer's denial does not make a final transaction unknown", async (context) => {
    const client = await createDeceivedClient(context, () => ({
      results: [{ status: "unknown", resubmit: true }],
      proofs: [],
    }));
    assert.equal((await client.getStatus({ sender: 1, nonce: 0n })).status, "final");
  });

  test("one producer's old account proof does not hide a paid key from a new store", async (context) => {
    const client = await createDeceivedClient(context, ({ path }) =>
      path.startsWith("/v1/accounts")
        ? emptyAccountReport
        : { results: [{ status: "unknown", resubmit: true }], proofs: [] },
    );
    const wallet = await cluster.createWallet(1, client, { store: new MemoryStore() });
    assert.equal((await wallet.getStatus("issue"))?.status, "final");
  });
});
