import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { type AtomicTransferRequest, derivePaymentId, getCosigningMessage } from "../../src/index.js";
import { Cluster, openingBalance, waitUntil } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, formatPosition, getResultCode } from "../support/wallets.js";

const getKey = (account: number) => `party-${account}/quote-7`;

// Each test has its own accounts.
void describe("a deal with a key for each signer", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(async () => {
    await cluster.start();
    await cluster.runCommand("registry", "apply", "--add-issuer=USD:2", "--add-issuer=USD:3");
  });
  after(() => cluster.stop());

  /** Each of `accounts` pays one minor unit to account 1. Returns a function that sends the deal from any wallet. */
  async function createDeal(accounts: number[]) {
    const cosigners = await Promise.all(accounts.map((account) => cluster.createCosigner(account, getKey(account))));
    const legs = accounts.map((sender) => ({ sender, recipient: 1, amount: "0.01", currency: "USD" }));
    const sendDeal = async (
      sender: number,
      fields: Partial<AtomicTransferRequest> = {},
      client = cluster.createClient(),
    ) =>
      (await cluster.createWallet(sender, client)).payAtomically({
        idempotencyKey: getKey(sender),
        legs,
        cosigners,
        ...fields,
      });
    return { sendDeal, legs, cosigners };
  }

  async function assertPaidOnce(...accounts: number[]) {
    for (const account of accounts) await assertPaidTotal(await cluster.createWallet(account), 1n);
  }

  for (const [index, reference] of [undefined, "quote-7"].entries()) {
    test(`has one outcome from each party, in any order of legs, with the reference ${reference}`, async () => {
      const [first, second] = [10 + 2 * index, 11 + 2 * index];
      const { sendDeal, legs } = await createDeal([first, second]);
      const { transaction } = await sendDeal(first, { reference });
      const scopedClient = await cluster.createScopedClient(second);
      for (const [sender, client] of [
        [first, undefined],
        [second, scopedClient],
      ] as const) {
        const result = await sendDeal(sender, { reference, legs: [...legs].reverse() }, client);
        assert.deepEqual([result.outcome, result.transaction], ["applied", transaction]);
      }
      assert.equal(
        await getResultCode(scopedClient.getStatus({ sender: second, idempotencyKey: getKey(second) })),
        "applied",
      );
      await assertPaidOnce(first, second);
    });
  }

  test("is a conflict with another amount or reference, and for a plain payment of its cosigner", async () => {
    const { sendDeal, legs } = await createDeal([20, 21]);
    await sendDeal(20, { reference: "quote-7" });
    const results = [20, 21].flatMap((sender) => [
      sendDeal(sender, { reference: "quote-7", legs: legs.map((leg) => ({ ...leg, amount: "0.02" })) }),
      sendDeal(sender, { reference: "quote-8" }),
    ]);
    const leg = { idempotencyKey: getKey(21), recipient: 1, amount: "0.01", reference: "quote-7" };
    results.push((await cluster.createWallet(21)).pay(leg));
    assert.deepEqual(await Promise.all(results.map(getResultCode)), Array(5).fill("idempotency_conflict"));
    await assertPaidOnce(20, 21);
  });

  test("fails from a broker, and under a new key, once a cosigner's key has applied", async () => {
    const { sendDeal, cosigners } = await createDeal([30, 31]);
    await sendDeal(30);
    const results = [sendDeal(32), sendDeal(30, { idempotencyKey: "new", cosigners: cosigners.slice(1) })];
    assert.deepEqual(await Promise.all(results.map(getResultCode)), ["cosigner_id_used", "cosigner_id_used"]);
    await assertPaidOnce(30, 31);
  });

  test("fails if a cosigner has paid its leg under that key", async () => {
    await (await cluster.createWallet(41)).pay({ idempotencyKey: getKey(41), recipient: 1, amount: "0.01" });
    const { sendDeal } = await createDeal([40, 41]);
    assert.equal((await sendDeal(40)).outcome, "cosigner_id_used");
    await assertPaidOnce(41);
  });

  test("executes once while the attempt of another wallet is in flight", async (context) => {
    const { sendDeal } = await createDeal([50, 51]);
    let otherResult: ReturnType<typeof sendDeal> | undefined;
    const url = await startMockProducer(context, async ({ transactions, forward }) => {
      if (transactions.length > 0) await (otherResult ??= sendDeal(51));
      return forward(cluster.listUrls()[0]);
    });
    const { outcome, transaction } = await sendDeal(50, {}, cluster.createClient({ urls: [url] }));
    assert.deepEqual([outcome, transaction], ["applied", (await otherResult)?.transaction]);
    await assertPaidOnce(50, 51);
  });

  test("executes once if all parties send it at once", async () => {
    const accounts = [60, 61, 62, 63];
    const { sendDeal } = await createDeal(accounts);
    const results = await Promise.all(accounts.map((sender) => sendDeal(sender)));
    assert.equal(new Set(results.map(formatPosition)).size, 1);
    await assertPaidOnce(...accounts);
  });

  test("leaves the cosigner's key unused if it fails, and applies in a later attempt", async () => {
    const { sendDeal, legs, cosigners } = await createDeal([70, 71]);
    const excessiveLegs = legs.map((leg) => ({ ...leg, amount: "2000000" }));
    assert.equal((await sendDeal(70, { legs: excessiveLegs })).outcome, "insufficient_funds");
    assert.equal(await getResultCode((await cluster.createWallet(71)).getStatus(getKey(71))), "unknown");
    assert.equal((await sendDeal(71)).outcome, "cosigner_id_used");
    const laterCosigners = cosigners.map((cosigner) => ({ ...cosigner, attempt: 1 }));
    const { transaction } = await sendDeal(71, { replacesAttempt: 0, cosigners: laterCosigners });
    const { outcome, attempt, transaction: reported } = await sendDeal(70);
    assert.deepEqual([outcome, attempt, reported], ["applied", 1, transaction]);
    await assertPaidOnce(70, 71);
  });

  test("is a redemption or an issuance that two issuers execute once", async () => {
    const client = cluster.createClient();
    for (const [kind, account, change] of [
      ["redeem", 80, -5n],
      ["issue", 81, 5n],
    ] as const) {
      const request = {
        idempotencyKey: kind,
        account,
        minorUnits: 5n,
        cosigners: [await cluster.createCosigner(account, kind)],
      };
      const results = [2, 3].map(async (issuer) => (await (await cluster.createWallet(issuer))[kind](request)).outcome);
      assert.deepEqual((await Promise.all(results)).sort(), ["applied", "cosigner_id_used"]);
      assert.equal((await client.getAccount(account)).balanceMinorUnits, openingBalance + change);
    }
  });

  test("lets a cosigner check the message and its own id", async () => {
    const { chainId } = cluster.createClient();
    const { sendDeal } = await createDeal([90, 91]);
    const cosigner = await cluster.createCosigner(91, getKey(91));
    const signer: typeof cosigner.signer = {
      publicKey: cosigner.signer.publicKey,
      sign(message, transaction) {
        assert.deepEqual(message, getCosigningMessage(chainId, transaction, 91));
        assert.ok(transaction.operation.kind === "atomic_transfer");
        assert.deepEqual(transaction.operation.cosignatures[0]?.payment, {
          id: derivePaymentId(chainId, 91, getKey(91)),
          attempt: 0,
        });
        return cosigner.signer.sign(message, transaction);
      },
    };
    assert.equal((await sendDeal(90, { cosigners: [{ ...cosigner, signer }] })).outcome, "applied");
  });

  test("does not delay other payments while its cosigner is silent", async () => {
    let [callCount, isSilent] = [0, true];
    const signer = await createHookedSigner(cluster, 101, () => (callCount++, waitUntil(() => !isSilent)));
    const wallet = await cluster.createWallet(100);
    const legs = [{ sender: 101, recipient: 100, minorUnits: 1n }];
    const exchanges = ["a", "b", "c", "d", "e"].map((idempotencyKey) =>
      wallet.payAtomically({ idempotencyKey, legs, cosigners: [{ account: 101, signer, idempotencyKey }] }),
    );
    await waitUntil(() => callCount === exchanges.length);
    assert.equal((await wallet.pay({ idempotencyKey: "plain", recipient: 1, minorUnits: 1n })).outcome, "applied");
    isSilent = false;
    for (const { outcome } of await Promise.all(exchanges)) assert.equal(outcome, "applied");
  });

  test("is sent within the default timeout under a quota of one query a second", async () => {
    const options = { urls: cluster.listUrls().slice(0, 1), timeoutMs: 60_000 };
    const client = await cluster.createScopedClient(110, ["--queries-per-second", "1"], options);
    const { sendDeal } = await createDeal([110, 111]);
    assert.equal((await sendDeal(110, { reference: "quote" }, client)).outcome, "applied");
  });
});
