import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, describe, test, type TestContext } from "node:test";

import {
  type Client,
  createSigner,
  findReservation,
  type OutcomeEntry,
  type StatementPage,
  type StatementRange,
  type StreamedOutcome,
} from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";
import { Cluster, createPayments, openingBalance } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import {
  createProblem,
  type MockRequest,
  startFaultyUrls,
  startMockProducer,
  withholdResponse,
} from "../support/mock-producer.js";
import { createTransferOperation, formatPosition, readStream, unknownRecipient } from "../support/wallets.js";

const account = 5;
const creditCount = 30;

interface PageJson {
  outcomes?: OutcomeEntry[];
  receipts?: BatchResponse;
  opening_balance?: string;
  closing_balance?: string;
}

function removeUnusedProofs(receipts: BatchResponse): void {
  const usedIndexes = [...new Set(receipts.results.map((row) => row.proof_index))];
  receipts.proofs = receipts.proofs.filter((_, index) => usedIndexes.includes(index));
  for (const row of receipts.results) row.proof_index = usedIndexes.indexOf(row.proof_index);
}

interface Fault {
  hidesInBalances?: boolean;
  pathPrefix?: string;
  /** Adds two URLs that answer this to each request for history. */
  respondAtOthers?: () => unknown;
  /** Adds a second URL that omits the same entries. */
  hasAccomplice?: boolean;
}

/** One URL omits the entries at `positions`. */
async function createOmittingClient(
  context: TestContext,
  cluster: Cluster,
  urlCount: number,
  positions: string[],
  fault: Fault = {},
) {
  const respond = async ({ forward }: MockRequest) => {
    const page = await forward<PageJson>(cluster.listUrls()[0]);
    const isKept = (_: unknown, index: number) =>
      !positions.includes(formatPosition(page.outcomes?.[index] ?? assert.fail()));
    if (page.receipts !== undefined) page.receipts.results = page.receipts.results.filter(isKept);
    page.outcomes &&= page.outcomes.filter(isKept);
    if (page.receipts !== undefined) removeUnusedProofs(page.receipts);
    if (fault.hidesInBalances) page.opening_balance &&= String(BigInt(page.opening_balance) + BigInt(positions.length));
    return page;
  };
  const isAffected = ({ path }: MockRequest) => path.startsWith(fault.pathPrefix ?? "/v1/outcomes");
  const urls = await startFaultyUrls(context, cluster.listUrls()[0], { urlCount, isAffected, respond });
  if (fault.hasAccomplice)
    urls.push(...(await startFaultyUrls(context, cluster.listUrls()[0], { urlCount: 1, isAffected, respond })));
  const { respondAtOthers } = fault;
  for (let count = 0; count < 2 && respondAtOthers !== undefined; count++) {
    const respondWithoutHistory = ({ path, forward }: MockRequest) =>
      path.startsWith("/v1/outcomes") ? respondAtOthers() : forward(cluster.listUrls()[0]);
    urls.push(await startMockProducer(context, respondWithoutHistory));
  }
  return cluster.createClient({
    urls,
    attemptTimeoutMs: respondAtOthers && 1500,
    timeoutMs: urlCount === 1 && !fault.hasAccomplice ? 5000 : 60_000,
  });
}

async function readEntries(client: Client, range: StatementRange = {}) {
  const entries = [];
  for await (const page of client.readStatement(account, range)) entries.push(...page.entries);
  return entries;
}

async function readLastPage(client: Client, range: StatementRange = {}): Promise<StatementPage> {
  let lastPage;
  for await (const page of client.readStatement(account, range)) lastPage = page;
  return lastPage ?? assert.fail();
}

void describe("a producer that omits entries", () => {
  const cluster = new Cluster();
  let ledger: StreamedOutcome[];
  /** Of the account: the credits, a debit that cancels the last one out, and a failure. */
  let expected: StreamedOutcome[];

  before(async () => {
    await cluster.start();
    const [payer, wallet] = [await cluster.createWallet(4), await cluster.createWallet(account)];
    const credits = createPayments(creditCount, account);
    for (const [start, end] of [
      [0, 10],
      [10, 11],
      [11, creditCount],
    ])
      await payer.payBatch(credits.slice(start, end));
    await wallet.pay({ idempotencyKey: "debit", recipient: 4, minorUnits: 1n });
    await wallet.pay({ idempotencyKey: "failure", recipient: unknownRecipient, minorUnits: 1n });
    await payer.pay({ idempotencyKey: "other", recipient: 6, minorUnits: 1n });
    ledger = await readStream(cluster.createClient(), {});
    expected = await readStream(cluster.createClient(), { account });
    assert.deepEqual([expected.length, ledger.length], [creditCount + 2, creditCount + 3]);
  });
  after(() => cluster.stop());

  /** One URL omits the account's entries at `indexes`. With `hidesInBalances`, it adds their sum to the opening balance. */
  async function createClient(context: TestContext, urlCount: number, indexes: number[], fault: Fault = {}) {
    const positions = indexes.map((index) => formatPosition(expected[index] ?? assert.fail()));
    return createOmittingClient(context, cluster, urlCount, positions, fault);
  }

  const omissions = {
    "the first credit": [0],
    "a credit among others": [20],
    "a whole block": [10],
    "a credit and a debit that cancel out": [creditCount - 1, creditCount],
    "the last entry, a failure": [creditCount + 1],
    "every entry": Array.from({ length: creditCount + 2 }, (_, index) => index),
  };

  void describe("with long timeouts", { concurrency: true }, () => {
    for (const [description, indexes] of Object.entries(omissions)) {
      for (const urlCount of [2, 5]) {
        test(`as one of ${urlCount} URLs does not hide ${description}`, async (context) => {
          const create = () => createClient(context, urlCount, indexes);
          const listCursors = (outcomes: StreamedOutcome[]) => outcomes.map(({ cursor }) => cursor);
          assert.deepEqual(listCursors(await readStream(await create(), { account })), listCursors(expected));
          assert.deepEqual(listCursors(await readStream(await create(), {})), listCursors(ledger));
          const entries = await readEntries(await create(), { pageSize: 7 });
          assert.deepEqual(
            entries.map(({ entry }) => formatPosition(entry)),
            expected.map(formatPosition),
          );
          assert.equal(entries.at(-1)?.balance, String(openingBalance + BigInt(creditCount - 1)));
        });
      }
    }
  });

  // One at a time: all clients verify on one thread, so the CPU time of other tests would count against short timeouts.
  for (const [description, indexes] of Object.entries(omissions)) {
    test(`as the only URL fails a stream of the whole ledger without ${description}`, async (context) => {
      const yielded: string[] = [];
      const readLedger = async () => {
        for await (const { cursor } of (await createClient(context, 1, indexes)).streamOutcomes({ follow: false }))
          yielded.push(cursor);
      };
      await assert.rejects(readLedger, { code: "timeout", message: /a page without outcome|an empty page/ });
      assert.deepEqual(
        yielded,
        ledger.slice(0, yielded.length).map(({ cursor }) => cursor),
      );
    });
  }

  test("as the only URL fails a stream and a statement that lack a credit, before their last page", async (context) => {
    const client = await createClient(context, 1, [20]);
    for (const verify of [true, false]) {
      await assert.rejects(client.streamOutcomes({ account, verify }).next(), { code: "history_incomplete" });
      await assert.rejects(client.readStatement(account, { verify }).next(), { code: "history_incomplete" });
    }
  });

  test("does not hide a credit in the opening balance of a resumed stream, or from two other URLs", async (context) => {
    const fault = { hidesInBalances: true, pathPrefix: "/" };
    const stream = (await createClient(context, 1, [20], fault)).streamOutcomes({
      account,
      cursor: expected[3]?.cursor,
    });
    await assert.rejects(stream.next(), { code: "history_incomplete" });
    const entries = await readEntries(await createClient(context, 3, [20], fault));
    assert.deepEqual([entries.length, entries[0]?.balance], [expected.length, String(openingBalance + 1n)]);
    assert.equal((await readStream(await createClient(context, 2, [20], fault), { account })).length, expected.length);
    await assert.rejects(readEntries(await createClient(context, 2, [20], fault)), { code: "answer_unconfirmed" });
  });

  const cancellingPair = omissions["a credit and a debit that cancel out"];

  test("as the only URL does not hide entries of an account that cancel out", async (context) => {
    for (const indexes of [cancellingPair, omissions["the last entry, a failure"]]) {
      const client = await createClient(context, 1, indexes, { pathPrefix: "/" });
      const error = { code: "history_incomplete", message: /one of its ids/ };
      await assert.rejects(readStream(client, { account }), error);
      await assert.rejects(readEntries(client), error);
    }
  });

  test("as the only URL does not disable a stream's checks by refusing the account's proof", async (context) => {
    for (const code of ["forbidden", "unknown_account"]) {
      const url = await startMockProducer(context, ({ path, forward }) =>
        path.startsWith("/v1/accounts")
          ? { status: 403, code, detail: "refused", retryable: false }
          : forward(cluster.listUrls()[0]),
      );
      await assert.rejects(readStream(cluster.createClient({ urls: [url] }), { account }), { code });
    }
  });

  test("as the only URL does not hide entries that cancel out from a resumed stream", async (context) => {
    const client = await createClient(context, 1, cancellingPair);
    const { length } = await readStream(client, { account, cursor: expected[0]?.cursor });
    expectKnownFailure("only the whole history determines the root of an account's ids", () => {
      assert.equal(length, expected.length - 1);
    });
  });

  test("does not hide entries that cancel out if a second URL agrees", async (context) => {
    const client = await createClient(context, 1, cancellingPair, { hasAccomplice: true, pathPrefix: "/" });
    await assert.rejects(readEntries(client), { code: "history_incomplete" });
    const { length } = await readEntries(client, { fromHeight: (expected[10] ?? assert.fail()).height });
    expectKnownFailure("two producers that agree confirm a period of an account without an entry count", () => {
      assert.equal(length, expected.length - 10);
    });
  });

  const outages = {
    "are silent": withholdResponse,
    "reset each connection": () => assert.fail("connection reset"),
    "have no quota": () => createProblem("quota_exceeded"),
    "have pruned the range": () => createProblem("pruned"),
  };
  for (const [description, respondAtOthers] of Object.entries(outages)) {
    test(`does not hide entries that cancel out, or a failure, while the other URLs ${description}`, async (context) => {
      const indexes = [creditCount - 1, creditCount, creditCount + 1];
      const client = await createClient(context, 1, indexes, { respondAtOthers });
      const error = { code: "answer_unconfirmed", message: /add the URL of another producer or archive/ };
      await assert.rejects(client.streamOutcomes({ account }).next(), error);
      await assert.rejects(client.readStatement(account).next(), error);
    });
  }

  test("as the only configured URL gets an account's entries marked as unconfirmed", async (context) => {
    const listCompleteness = async (client: Client, verify = true) => [
      ...new Set((await readStream(client, { account, verify })).map(({ completeness }) => completeness)),
      (await readLastPage(client, { verify })).completeness,
      ...new Set((await readStream(client, { verify })).map(({ completeness }) => completeness)),
    ];
    const client = await createClient(context, 1, cancellingPair);
    const { cursor, height: fromHeight } = expected[10] ?? assert.fail();
    assert.equal((await readLastPage(client, { fromHeight })).completeness, "unconfirmed");
    const outcomes = await readStream(client, { account, cursor });
    assert.ok(outcomes.every(({ completeness }) => completeness === "unconfirmed"));
    assert.deepEqual(await listCompleteness(await createClient(context, 1, [])), [
      "unconfirmed",
      "unconfirmed",
      "proven",
    ]);
    assert.deepEqual(await listCompleteness(cluster.createClient()), ["confirmed", "confirmed", "proven"]);
    assert.deepEqual(await listCompleteness(cluster.createClient(), false), Array(3).fill("unconfirmed"));
  });
});

void describe("an account that has an entry count", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("lets the only URL hide no entry", async (context) => {
    const [payer, wallet] = [await cluster.createWallet(4), await cluster.createWallet(account)];
    await payer.pay({ idempotencyKey: "uncounted", recipient: account, minorUnits: 1n });
    await wallet.enableEntryCount({ idempotencyKey: "count" });
    const opening = await wallet.getAccount();
    await payer.pay({ idempotencyKey: "credit", recipient: account, minorUnits: 1n });
    await wallet.pay({ idempotencyKey: "debit", recipient: 4, minorUnits: 1n });
    await wallet.pay({ idempotencyKey: "failure", recipient: unknownRecipient, minorUnits: 1n });
    const between = [opening, await wallet.getAccount()] as const;
    assert.deepEqual(
      between.map(({ entryCount }) => entryCount),
      [1n, 4n],
    );
    const outcomes = await readStream(cluster.createClient(), { account });
    const cursor = outcomes[1]?.cursor;
    assert.equal((await readStream(cluster.createClient(), { account, cursor })).length, 3);
    assert.equal((await readEntries(cluster.createClient(), { between })).length, 3);
    assert.equal((await readEntries(cluster.createClient())).length, 5);
    await assert.rejects(readEntries(cluster.createClient(), { between, fromHeight: 1 }), { code: "option_invalid" });

    const forked = structuredClone(opening);
    for (const header of forked.proof.finality.headers) header.state_root = "00".repeat(32);
    await assert.rejects(readEntries(cluster.createClient(), { between: [forked, between[1]] }), {
      code: "receipt_lost",
    });

    for (const omitted of [outcomes.slice(2, 4), outcomes.slice(4), outcomes.slice(1)]) {
      const client = await createOmittingClient(context, cluster, 1, omitted.map(formatPosition));
      const error = { code: "history_incomplete", message: /entry count/ };
      await assert.rejects(readStream(client, { account }), error);
      await assert.rejects(readStream(client, { account, cursor }), error);
      await assert.rejects(readEntries(client), error);
      await assert.rejects(readEntries(client, { between }), error);
    }

    // The count replaces the second producer.
    const respondAtOthers = () => createProblem("pruned");
    const archiveClient = await createOmittingClient(context, cluster, 1, [], { respondAtOthers });
    assert.equal((await readLastPage(archiveClient, { between })).completeness, "proven");
    assert.equal((await readStream(archiveClient, { account, cursor })).at(-1)?.completeness, "proven");
    const omittingArchive = await createOmittingClient(context, cluster, 1, outcomes.slice(4).map(formatPosition), {
      respondAtOthers,
    });
    await assert.rejects(readEntries(omittingArchive, { between }), { code: "history_incomplete" });

    // The only URL must prove a past range, which has just the credit, by the entries before and after it.
    const credit = outcomes[2] ?? assert.fail();
    const range = { fromHeight: credit.height, toHeight: credit.height };
    const page = await readLastPage(await createOmittingClient(context, cluster, 1, []), range);
    assert.deepEqual(
      [page.completeness, page.entries.length, page.opening_balance],
      ["proven", 1, String(opening.balanceMinorUnits)],
    );
    const fault = { hidesInBalances: true, pathPrefix: "/" };
    const hidingClient = await createOmittingClient(context, cluster, 1, [formatPosition(credit)], fault);
    await assert.rejects(readEntries(hidingClient, range), { code: "history_incomplete", message: /entry count/ });
    const shiftingUrl = await startMockProducer(context, async ({ forward }) => {
      const json = await forward<PageJson>(cluster.listUrls()[0]);
      for (const name of ["opening_balance", "closing_balance"] as const)
        json[name] &&= String(BigInt(json[name]) + 7n);
      return json;
    });
    await assert.rejects(readEntries(cluster.createClient({ urls: [shiftingUrl] }), range), {
      code: "history_incomplete",
    });
  });
});

test("the only URL hides no entry that used a nonce or an id of the account", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const [other, wallet] = [await cluster.createWallet(4), await cluster.createWallet(account)];
  const selfLeg = { sender: account, recipient: account, minorUnits: 1n };
  // Keys that end with a letter have one slot each, so the trie has branches.
  const keys = Array.from({ length: 100 }, (_, index) => `key-${index}-a`);
  await wallet.payBatch(keys.map((idempotencyKey) => ({ idempotencyKey, recipient: account, minorUnits: 1n })));
  const cosigners = [await cluster.createCosigner(account, "cosigned")];
  await other.payAtomically({ idempotencyKey: "deal", legs: [selfLeg], cosigners });
  const request = { idempotencyKey: "reserve", recipient: 4, resolver: 4, minorUnits: 1n, validForMs: 3_600_000 };
  const { transaction } = await wallet.reserve(request);
  await other.voidReservation({ reservation: findReservation(transaction) ?? assert.fail() });
  const operation = { ...createTransferOperation("nonce"), recipient: unknownRecipient };
  await cluster.sendTransactions(account, [{ nonce: 7n, operation }]);

  const outcomes = await readStream(await createOmittingClient(context, cluster, 1, []), { account });
  assert.equal(outcomes.length, keys.length + 4);
  for (const omitted of outcomes.slice(-5)) {
    const client = await createOmittingClient(context, cluster, 1, [formatPosition(omitted)]);
    await assert.rejects(readStream(client, { account }), { code: "history_incomplete", message: /one of its/ });
  }

  await context.test(
    "the only URL hides no credit in the opening balance of a wallet that the genesis lacks",
    async () => {
      const registrar = await cluster.createWallet(0);
      const ownerKey = createSigner(randomBytes(32)).publicKey;
      const opening = await registrar.openAccount({ idempotencyKey: "open", ownerKey, currency: "USD" });
      const recipient = opening.openedAccount ?? assert.fail();
      const credit = await other.pay({ idempotencyKey: "credit", recipient, minorUnits: 2n });
      const fault = { hidesInBalances: true, pathPrefix: "/" };
      const client = await createOmittingClient(context, cluster, 1, [opening, credit].map(formatPosition), fault);
      await assert.rejects(readStream(client, { account: recipient }), { code: "history_incomplete" });
      await assert.rejects(client.readStatement(recipient).next(), { message: /before the account's opening/ });
    },
  );
});
