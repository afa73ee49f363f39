import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { FinalityProof } from "../../src/format/chain.js";
import { listCosignatures } from "../../src/format/operation.js";
import {
  type Client,
  createSigner,
  derivePaymentId,
  type OutcomeEntry,
  type StatementPage,
  type StatementRange,
} from "../../src/index.js";
import { Cluster, openingBalance } from "../support/cluster.js";
import { type MockRequest, startFaultyUrls, startMockProducer, withholdResponse } from "../support/mock-producer.js";
import { createTransferOperation, getResultCode, readStream } from "../support/wallets.js";

void describe("verified streams and negative answers", () => {
  const cluster = new Cluster();
  const account = 5;
  const oldResponses = new Map<string, unknown>();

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
    for (const path of ["/v1/registry", "/v1/accounts/1"]) oldResponses.set(path, await cluster.fetchJson(path));
    const payments = [{ account_id: 1, key: "issue" }];
    oldResponses.set("/v1/payments/status", await cluster.fetchJson("/v1/payments/status?proof=true", { payments }));
    await cluster.sendTransactions(8, [{ nonce: 0n, operation: createTransferOperation("nonce") }]);
    const wallet = await cluster.createWallet(1);
    const createCosigners = async (idempotencyKey: string) => [await cluster.createCosigner(account, idempotencyKey)];
    const createLegs = (minorUnits: bigint) => [{ sender: account, recipient: 1, minorUnits }];
    await wallet.payAtomically({ idempotencyKey: "credit", legs: [{ sender: 1, recipient: account, minorUnits: 1n }] });
    await wallet.payAtomically({
      idempotencyKey: "debit",
      legs: createLegs(1n),
      cosigners: await createCosigners("debit"),
    });
    await wallet.payAtomically({
      idempotencyKey: "excessive",
      legs: createLegs(2n ** 60n),
      cosigners: await createCosigners("excessive"),
    });
    const forgers = [{ account, idempotencyKey: "forged", signer: createSigner(Buffer.alloc(32)) }];
    await wallet.payAtomically({ idempotencyKey: "forged", legs: createLegs(1n), cosigners: forgers });
    await wallet.issue({ idempotencyKey: "issue", account, minorUnits: 1n });
    await wallet.redeem({
      idempotencyKey: "redeem",
      account,
      minorUnits: 1n,
      cosigners: await createCosigners("redeem"),
    });
    await wallet.freeze({ idempotencyKey: "freeze", account });
    await cluster.waitForProducers();
  });
  after(() => cluster.stop());

  /** Of its two producers, one answers each request for `pathPrefix` with `respond`. */
  async function createDeceivedClient(
    context: TestContext,
    respond: (request: MockRequest) => unknown,
    pathPrefix = "/v1/outcomes",
  ): Promise<Client> {
    const isAffected = ({ path }: MockRequest) => path.startsWith(pathPrefix);
    return cluster.createClient({
      urls: await startFaultyUrls(context, cluster.listUrls()[0], { isAffected, respond }),
    });
  }

  const modifyEntries = (modify: (entry: OutcomeEntry) => void) => async (request: MockRequest) => {
    const page = await request.forward<{ outcomes?: OutcomeEntry[] }>(cluster.listUrls()[0]);
    page.outcomes?.forEach(modify);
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
        return { outcomes: [], next_cursor: "999999999999-0", blocks: [], finalized_height: 1 };
      });
      assert.equal((await client.streamOutcomes({ account: 1, follow, signal: controller.signal }).next()).done, false);
    });
  }

  test("one producer's denial does not make a final transaction unknown", async (context) => {
    const client = await createDeceivedClient(
      context,
      () => ({
        results: [{ status: "unknown", resubmit: true }],
        proofs: [],
      }),
      "/v1/transactions/status",
    );
    assert.equal((await client.getStatus({ sender: 8, nonce: 0n })).status, "final");
  });

  test("one producer's old or foreign proofs do not hide a paid key", async (context) => {
    const replayState = ({ path }: MockRequest) => oldResponses.get(path.split("?")[0] ?? "");
    const id = derivePaymentId(cluster.createClient().chainId, 1, "issue");
    const proveOtherAccount = () =>
      cluster.fetchJson("/v1/payments/status?proof=true", { payments: [{ account_id: 2, id }] });
    const omitReceipt = async ({ forward }: MockRequest) => ({
      ...(await forward<object>(cluster.listUrls()[0])),
      results: [{ status: "unknown", resubmit: true, id_proof_index: 0 }],
    });
    const clients = [
      await createDeceivedClient(context, replayState, "/"),
      ...(await Promise.all(
        [replayState, proveOtherAccount, omitReceipt].map((lie) => createDeceivedClient(context, lie, "/v1/payments")),
      )),
    ];
    for (const client of clients)
      assert.equal(await getResultCode(client.getStatus({ sender: 1, idempotencyKey: "issue" })), "applied");
  });

  test("a statement has every posting of an entry, and the balances of its range", async () => {
    const legs = [
      { sender: 21, recipient: 20, amount: "1000.00" },
      { sender: 20, recipient: 22, amount: "998.50" },
    ];
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(20, client);
    const { height } = await wallet.payAtomically({
      idempotencyKey: "a",
      legs,
      cosigners: [await cluster.createCosigner(21, "a")],
    });
    const readPage = async (range: StatementRange) =>
      (await client.readStatement(20, range).next()).value as StatementPage;
    const { entries, closed, next_cursor: nextCursor } = await readPage({});
    assert.deepEqual([closed, nextCursor, entries.map(({ change }) => change)], [false, undefined, ["150"]]);
    assert.deepEqual(
      entries[0]?.entry.postings?.map(({ amount, currency }) => `${amount} ${currency}`),
      ["100000 USD", "99850 USD"],
    );
    const today = new Date(entries[0].entry.time_ms).toISOString().slice(0, 10);
    const ranges = [
      { toHeight: height - 1 },
      { beforeTime: today },
      { throughDate: today },
      { fromHeight: height + 1 },
      { fromTime: "2999-01-01" },
    ];
    const summaries = (await Promise.all(ranges.map(readPage))).map((page) => [
      page.entries.length,
      BigInt(page.closing_balance) - openingBalance,
    ]);
    assert.deepEqual(summaries, [
      [0, 0n],
      [0, 0n],
      [1, 150n],
      [0, 150n],
      [0, 150n],
    ]);
  });

  test("a stream waits for an account's opening, and ends at an abort", async () => {
    const controller = new AbortController();
    const stream = cluster.createClient().streamOutcomes({ account: 1000, signal: controller.signal });
    const firstOutcome = stream.next();
    const ownerKey = createSigner(Buffer.alloc(32, 1)).publicKey;
    await (await cluster.createWallet(0)).openAccount({ idempotencyKey: "open", ownerKey, currency: "USD" });
    assert.equal(((await firstOutcome).value as OutcomeEntry).opened_account, 1000);
    const end = stream.next();
    controller.abort();
    assert.equal((await end).done, true);
  });

  test("a stream passes a block whose time is above 2^53", async (context) => {
    const urls = [
      await startMockProducer(
        context,
        modifyEntries((entry) => (entry.time_ms = 2 ** 64)),
      ),
    ];
    assert.equal((await readStream(cluster.createClient({ urls }), { account, verify: false }))[0]?.time_ms, 2 ** 64);
  });

  test("streams, statements and statuses shrink their pages until a response arrives in time", async (context) => {
    const url = await startMockProducer(context, ({ path, body, forward }) => {
      const rowCount = body.match(/"(nonce|id)"/g)?.length ?? Number(/limit=(\d+)/.exec(path)?.[1]);
      return rowCount > 700 ? withholdResponse() : forward(cluster.listUrls()[0]);
    });
    const createClient = () => cluster.createClient({ urls: [url], attemptTimeoutMs: 2000 });
    const keys = Array.from({ length: 1000 }, (_, index) => index);
    const [stream, statement, nonceStatuses, keyStatuses] = await Promise.all([
      readStream(createClient(), { account }),
      createClient().readStatement(account).next(),
      createClient().getStatuses(keys.map((nonce) => ({ sender: 1, nonce: BigInt(nonce) }))),
      createClient().getStatuses(keys.map((key) => ({ sender: 1, idempotencyKey: `key-${key}` }))),
    ]);
    assert.deepEqual([stream.length, statement.done, nonceStatuses.length, keyStatuses.length], [8, false, 1000, 1000]);
  });

  test("one of two producers can neither void a cursor's block nor confirm another", async (context) => {
    const falseHash = "ab".repeat(32);
    const forgeHeader = async ({ forward }: MockRequest) => {
      const finality = await forward<FinalityProof>(cluster.listUrls()[0]);
      return { ...finality, headers: finality.headers.map((header) => ({ ...header, state_root: falseHash })) };
    };
    const [first = assert.fail(), ...others] = await readStream(cluster.createClient(), { account });
    const readFrom = async (cursor: string) =>
      readStream(await createDeceivedClient(context, forgeHeader, "/v1/headers"), { account, cursor });
    assert.equal((await readFrom(first.cursor)).length, others.length);
    await assert.rejects(readFrom(`${first.height}-1-${falseHash.slice(0, 16)}`), { code: "cursor_invalid" });
  });
});
