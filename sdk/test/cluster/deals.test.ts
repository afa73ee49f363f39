import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  type Cosigner,
  type FinalOutcome,
  type LedgerError,
  type OutcomeEntry,
  readDevelopmentKey,
  type Wallet,
} from "../../src/index.js";
import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal } from "../support/wallets.js";

function getOutcomeOrErrorCode(payment: Promise<FinalOutcome>): Promise<string> {
  return payment.then(
    ({ outcome }) => outcome,
    (error: unknown) => (error as LedgerError).code,
  );
}

// Each test has its own accounts.
void describe("an applied deal", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** The command sends it from `firstAccount`, and the next account cosigns. Returns it as a request. */
  async function applyDeal(firstAccount: number) {
    const accounts = [firstAccount, firstAccount + 1];
    const legs = accounts.map((sender) => ({ sender, recipient: 1, amount: "0.01" }));
    const path = join(cluster.rootDirectory, `legs-${firstAccount}.csv`);
    writeFileSync(path, ["sender,recipient,amount", ...legs.map((leg) => Object.values(leg).join(","))].join("\n"));
    await cluster.runCommand("transfer", "--legs", path, "--reference", "quote-7");
    await cluster.waitForProducers();
    return createDeal(accounts);
  }

  async function createDeal(debitedAccounts: number[]) {
    const cosigners = await Promise.all(
      debitedAccounts.map(async (account) => ({
        account,
        signer: await readDevelopmentKey(cluster.walletSeedPath, account),
      })),
    );
    const legs = debitedAccounts.map((sender) => ({ sender, recipient: 1, amount: "0.01", currency: "USD" }));
    return { idempotencyKey: "quote-7", reference: "quote-7", legs, cosigners };
  }

  async function createScopedClient(account: number, ...otherAccounts: number[]) {
    const token = await cluster.issueToken([account, ...otherAccounts].join(","));
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ token, urls: [url] });
      await waitUntil(() => client.getAccount(account).then(Boolean, () => false));
    }
    return cluster.createClient({ token });
  }

  test("is refused with its legs in another order", async () => {
    const request = await applyDeal(10);
    const wallet = await cluster.createWallet(10);
    await assert.rejects(wallet.payAtomically({ ...request, legs: request.legs.reverse() }), {
      code: "possible_duplicate",
    });
    await assertPaidTotal(wallet, 1n);
  });

  test("is refused from the other party's wallet, unless it has another reference or allowDuplicate", async () => {
    const request = await applyDeal(20);
    const wallet = await cluster.createWallet(21, await createScopedClient(21));
    for (let run = 0; run < 2; run++)
      await assert.rejects(wallet.payAtomically(request), { code: "possible_duplicate" });
    await wallet.payAtomically({ ...request, idempotencyKey: "quote-8", reference: "quote-8" });
    const { transaction } = await wallet.payAtomically({ ...request, allowDuplicate: true });
    assert.deepEqual((await wallet.payAtomically(request)).transaction, transaction);
    await assertPaidTotal(wallet, 3n);
  });

  test("is refused from a wallet that is no party", async () => {
    const request = await applyDeal(30);
    await assert.rejects((await cluster.createWallet(32)).payAtomically(request), { code: "possible_duplicate" });
  });

  for (const [party, firstAccount, coveredAccount] of [
    ["the second cosigner", 50, 51],
    ["the recipient", 60, 1],
  ] as const) {
    test(`is refused from a wallet whose token covers only ${party}`, async () => {
      const request = await applyDeal(firstAccount);
      const wallet = await cluster.createWallet(
        firstAccount + 2,
        await createScopedClient(firstAccount + 2, coveredAccount),
      );
      await assert.rejects(wallet.payAtomically(request), { code: "possible_duplicate" });
    });
  }

  for (const [role, firstAccount, sender, coveredAccounts] of [
    ["a party", 70, 70, []],
    ["a broker whose token covers a party", 170, 172, [171]],
  ] as const) {
    test(`is refused with a new key in the same store of ${role}`, async () => {
      const request = await createDeal([firstAccount, firstAccount + 1]);
      const wallet = await cluster.createWallet(sender, await createScopedClient(sender, ...coveredAccounts));
      const { transaction } = await wallet.payAtomically(request);
      await assert.rejects(wallet.payAtomically({ ...request, idempotencyKey: "retry" }), {
        code: "possible_duplicate",
        message: new RegExp(`account ${sender} has applied .* with nonce ${transaction.nonce}\\.`),
      });
      assert.deepEqual((await wallet.payAtomically(request)).transaction, transaction);
      await assertPaidTotal(await cluster.createWallet(firstAccount + 1), 1n);
    });
  }

  test("of a broker whose token covers no party needs allowDuplicate, which exempts no other key", async () => {
    const request = await createDeal([80, 81]);
    const wallet = await cluster.createWallet(82, await createScopedClient(82));
    const expectedError = { code: "possible_duplicate", message: /the token covers none of the accounts 80, 81, 1,/ };
    await assert.rejects(wallet.payAtomically(request), expectedError);
    const { transaction } = await wallet.payAtomically({ ...request, allowDuplicate: true });
    await assert.rejects(wallet.payAtomically({ ...request, idempotencyKey: "retry" }), expectedError);
    assert.deepEqual((await wallet.payAtomically(request)).transaction, transaction);
    await assertPaidTotal(await cluster.createWallet(81), 1n);
  });

  test("of a broker is refused from the only debited wallet, which needs no cosigner", async () => {
    const request = await createDeal([90]);
    await (await cluster.createWallet(91)).payAtomically(request);
    await cluster.waitForProducers();
    const wallet = await cluster.createWallet(90);
    await assert.rejects(wallet.payAtomically(request), { code: "possible_duplicate" });
    await assertPaidTotal(wallet, 1n);
  });

  test("excludes a transfer without a cosigner, which a new key pays again", async () => {
    const request = await createDeal([100]);
    const wallet = await cluster.createWallet(100);
    for (const idempotencyKey of ["january", "february"]) await wallet.payAtomically({ ...request, idempotencyKey });
    await assertPaidTotal(wallet, 2n);
  });

  test("includes a redemption from the issuer's own wallet, whose keys run in sequence or at once", async () => {
    await cluster.runCommand("registry", "apply", "--add-issuer", "USD:200");
    const wallet = await cluster.createWallet(200);
    const sendRedemption = (idempotencyKey: string, reference: string, allowDuplicate = false) =>
      getOutcomeOrErrorCode(wallet.redeem({ idempotencyKey, account: 200, minorUnits: 1n, reference, allowDuplicate }));
    assert.equal(await sendRedemption("first", "wire-1"), "applied");
    assert.equal(await sendRedemption("second", "wire-1"), "possible_duplicate");
    assert.equal(await sendRedemption("first", "wire-1"), "applied");
    assert.equal(await sendRedemption("second", "wire-1", true), "applied");
    const results = await Promise.all(["third", "fourth"].map((key) => sendRedemption(key, "wire-2")));
    assert.deepEqual(results.sort(), ["applied", "possible_duplicate"]);
    await assertPaidTotal(wallet, 3n);
  });

  test("has a leg that its sender pays again only with allowDuplicate", async () => {
    const { reference } = await applyDeal(210);
    const wallet = await cluster.createWallet(210);
    const payment = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n, reference };
    await assert.rejects(wallet.pay(payment), { code: "possible_duplicate" });
    await wallet.pay({ ...payment, idempotencyKey: "other amount", minorUnits: 10n });
    await wallet.pay({ ...payment, allowDuplicate: true });
    await assertPaidTotal(wallet, 12n);
  });

  test("has a leg that its cosigner does not pay again", async () => {
    const { reference } = await applyDeal(220);
    const wallet = await cluster.createWallet(221);
    const payment = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n, reference };
    const result = await getOutcomeOrErrorCode(wallet.pay(payment));
    assert.match(result, /^(applied|possible_duplicate)$/);
    expectKnownFailure("a cosigned leg has another wallet's nonce, which no import reads", () => {
      assert.equal(result, "possible_duplicate");
    });
  });

  test("has no leg that its sender has paid as a transfer of another program", async () => {
    await cluster.runCommand("transfer", "--from", "230", "--to", "1", "--amount", "0.01", "--reference", "quote-7");
    await cluster.waitForProducers();
    const wallet = await cluster.createWallet(230);
    await assert.rejects(wallet.payAtomically(await createDeal([230, 231])), { code: "possible_duplicate" });
    const brokeredDeal = { ...(await createDeal([231])), idempotencyKey: "brokered" };
    assert.equal((await wallet.payAtomically(brokeredDeal)).outcome, "applied");
    await assertPaidTotal(wallet, 1n);
  });

  test("is refused if another wallet applies it between the search and the signature", async () => {
    const request = await createDeal([110, 111]);
    const [wallet, otherWallet] = await Promise.all([cluster.createWallet(110), cluster.createWallet(111)]);
    const cosigners = request.cosigners.map(({ account, signer }): Cosigner => ({
      account,
      signer: {
        publicKey: signer.publicKey,
        async sign(message, transaction) {
          await getOutcomeOrErrorCode(otherWallet.payAtomically(request));
          return signer.sign(message, transaction);
        },
      },
    }));
    const results = [
      await getOutcomeOrErrorCode(wallet.payAtomically({ ...request, cosigners })),
      await getOutcomeOrErrorCode(otherWallet.payAtomically(request)),
    ].sort();
    assert.match(results.join(), /^applied,(applied|possible_duplicate)$/);
    assert.equal(results[1], "possible_duplicate");
  });

  test("executes once if two keys of one store send it at once", async () => {
    const request = await createDeal([130, 131]);
    const wallet = await cluster.createWallet(130);
    const results = await Promise.all(
      ["first", "second"].map((idempotencyKey) =>
        getOutcomeOrErrorCode(wallet.payAtomically({ ...request, idempotencyKey })),
      ),
    );
    assert.deepEqual(results.sort(), ["applied", "possible_duplicate"]);
    await assertPaidTotal(wallet, 1n);
  });

  test("excludes a failed attempt, after which a new key sends it", async () => {
    const request = await createDeal([140, 141]);
    const wallet = await cluster.createWallet(140);
    const cosigners = [{ account: 141, signer: await readDevelopmentKey(cluster.walletSeedPath, 142) }];
    assert.equal((await wallet.payAtomically({ ...request, cosigners })).outcome, "wrong_cosigner_key");
    assert.equal((await wallet.payAtomically({ ...request, idempotencyKey: "retry" })).outcome, "applied");
  });

  test("is refused while the attempt of another wallet is in flight", async (context) => {
    const request = await createDeal([150, 151]);
    const otherWallet = await cluster.createWallet(151);
    let otherResult: Promise<string> | undefined;
    const url = await startMockProducer(context, async ({ transactions, forward }) => {
      if (transactions.some(({ operation }) => operation.kind === "atomic_transfer"))
        await (otherResult ??= getOutcomeOrErrorCode(otherWallet.payAtomically(request)));
      return forward(cluster.listUrls()[0]);
    });
    const wallet = await cluster.createWallet(150, cluster.createClient({ urls: [url] }));
    const results = [await getOutcomeOrErrorCode(wallet.payAtomically(request)), await otherResult].sort();
    assert.match(results.join(), /^applied,(applied|possible_duplicate)$/);
    expectKnownFailure("the attempts of two wallets share no nonce", () => {
      assert.equal(results[1], "possible_duplicate");
    });
  });

  test("is refused if the first of two producers omits it, and is not sent while the second is down", async (context) => {
    const request = await applyDeal(160);
    let [isSecondDown, liarIndex] = [true, -1];
    const startProducer = (index: number) =>
      startMockProducer(context, async ({ path, forward }) => {
        const response = await forward<{ outcomes: OutcomeEntry[] }>(cluster.listUrls()[0]);
        if (!path.startsWith("/v1/outcomes")) return response;
        if (liarIndex === -1) liarIndex = index;
        if (index !== liarIndex) return isSecondDown ? assert.fail("down") : response;
        return { ...response, outcomes: response.outcomes.filter(({ sender }) => sender !== 160) };
      });
    const urls = await Promise.all([0, 1].map(startProducer));
    // This entry follows the omitted one. It also claims the window outside the short timeout.
    await assertPaidTotal(await cluster.createWallet(161), 1n);
    const client = cluster.createClient({ urls, timeoutMs: 15_000 });
    await assert.rejects((await cluster.createWallet(161, client)).payAtomically(request), {
      code: "timeout",
      message: /a second of urls must answer/,
    });
    client.close();
    [isSecondDown, liarIndex] = [false, -1];
    const wallet = await cluster.createWallet(161, cluster.createClient({ urls }));
    await assert.rejects(wallet.payAtomically(request), { code: "possible_duplicate" });
    await assertPaidTotal(wallet, 1n);
  });

  test("is refused if the only producer omits it from the statement", async (context) => {
    const request = await applyDeal(120);
    const url = await startMockProducer(context, async ({ path, forward }) => {
      const response = await forward<object>(cluster.listUrls()[0]);
      return path.startsWith("/v1/outcomes") ? { ...response, outcomes: [] } : response;
    });
    const wallet = await cluster.createWallet(121, cluster.createClient({ urls: [url] }));
    const result = await getOutcomeOrErrorCode(wallet.payAtomically(request));
    assert.match(result, /^(applied|possible_duplicate)$/);
    expectKnownFailure("a statement has no proof that it is complete", () => {
      assert.equal(result, "possible_duplicate");
    });
  });

  test("is searched in the statements of only two producers under a query quota", async (context) => {
    const [account, entryCount] = [900, 40];
    const sender = await cluster.createWallet(902);
    await sender.payBatch(createPayments(entryCount, account));
    const request = await applyDeal(account);
    let [queryCount, listedEntryCount] = [0, 0];
    const startProducer = () =>
      startMockProducer(context, async ({ path, forward }) => {
        const [url] = cluster.listUrls();
        if (!path.startsWith("/v1/outcomes")) return forward(url);
        if (queryCount++ % 2 === 1) return { status: 429, code: "quota_exceeded", detail: "quota", retryable: true };
        const page = (await (await fetch(url + path.replace(/limit=\d+/, "limit=10"))).json()) as {
          outcomes: unknown[];
        };
        listedEntryCount += page.outcomes.length;
        return page;
      });
    const urls = await Promise.all(Array.from({ length: 5 }, startProducer));
    const wallet = await cluster.createWallet(account, cluster.createClient({ urls }));
    assert.equal((await wallet.payAtomically({ ...request, reference: "quote-8" })).outcome, "applied");
    expectKnownFailure("each quota refusal moves the search to another producer's position", () => {
      assert.ok(listedEntryCount < 3 * entryCount, `${listedEntryCount} entries were listed`);
    });
  });

  test("is refused from a wallet whose token covers no party", async () => {
    const request = await applyDeal(40);
    const wallet = await cluster.createWallet(42, await createScopedClient(42));
    const result = await getOutcomeOrErrorCode(wallet.payAtomically(request));
    assert.match(result, /^(applied|possible_duplicate)$/);
    assert.equal(result, "possible_duplicate");
  });
});

test("a pending deal is refused with a new key and from the other party, and its own key gets its outcome", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const signalProvers = (signal: NodeJS.Signals) => {
    for (const { pid } of cluster.listNodes("prover")) process.kill(pid, signal);
  };
  const [wallet, otherWallet] = await Promise.all([cluster.createWallet(10), cluster.createWallet(11)]);
  // A wallet's first payment claims a window, which needs finality.
  for (const party of [wallet, otherWallet]) await party.pay({ idempotencyKey: "first", recipient: 1, minorUnits: 1n });
  const cosigners = await Promise.all(
    [10, 11].map(async (account) => ({ account, signer: await readDevelopmentKey(cluster.walletSeedPath, account) })),
  );
  const legs = cosigners.map(({ account }) => ({ sender: account, recipient: 1, amount: "0.01" }));
  const sendDeal = (sender: Wallet, idempotencyKey: string) =>
    getOutcomeOrErrorCode(sender.payAtomically({ idempotencyKey, reference: "quote-7", legs, cosigners }));

  const results: Promise<string>[] = [];
  signalProvers("SIGSTOP");
  try {
    results.push(sendDeal(wallet, "first attempt"));
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ urls: [url] });
      await waitUntil(() => client.getAccount(11).then(({ balance, pendingBalance }) => balance !== pendingBalance));
    }
    results.push(sendDeal(wallet, "first attempt"), sendDeal(wallet, "retry"), sendDeal(otherWallet, "retry"));
    // A search that ignores pending blocks ends within this time.
    await sleep(3000);
  } finally {
    signalProvers("SIGCONT");
  }
  assert.deepEqual(await Promise.all(results), ["applied", "applied", "possible_duplicate", "possible_duplicate"]);
  await assertPaidTotal(otherWallet, 2n);
});
