import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  createSigner,
  deriveReference,
  derivePaymentId,
  formatAddress,
  formatPublicKey,
  getSigningMessage,
  readDevelopmentKey,
  type Signer,
  type StreamedOutcome,
  UnresolvedError,
  Verifier,
} from "../../src/index.js";
import {
  Cluster,
  createPayments,
  openingBalance,
  packageDirectory,
  proofledgerPath,
  runProgram,
} from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, listPositions, listRowCodes } from "../support/wallets.js";

// Each test has its own accounts.
void describe("payments on a real cluster", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("the README's example runs from the packed tarball, outside the checkout", async () => {
    const cwd = cluster.rootDirectory;
    const { stdout: tarball } = await runProgram(
      "npm",
      ["pack", "--silent", "--ignore-scripts", "--pack-destination", cwd],
      { cwd: packageDirectory },
    );
    writeFileSync(join(cwd, "package.json"), '{"type": "module"}');
    await runProgram("npm", ["install", "--prefer-offline", "--ignore-scripts", "--no-audit", `./${tarball.trim()}`], {
      cwd,
    });
    const example = /```js\n(.*?)```/s.exec(readFileSync(join(packageDirectory, "README.md"), "utf8"))?.[1] ?? "";
    assert.equal(example.trim().split("\n").length, 5);
    writeFileSync(join(cwd, "example.js"), example);
    for (let run = 0; run < 2; run++) {
      const { stdout } = await runProgram(process.execPath, ["example.js", ...cluster.listUrls()], { cwd });
      assert.equal(stdout, "applied\n");
    }
    const client = cluster.createClient();
    const { balance, pendingBalance } = await client.getAccount(1);
    assert.deepEqual([balance, pendingBalance], ["999987.50", "999987.50"]);
  });

  test("a receipt verifies offline, in the SDK and in the command", async () => {
    const wallet = await cluster.createWallet(10);
    const payment = await wallet.pay({
      idempotencyKey: "a",
      recipient: formatAddress(11),
      amount: "0.05",
      reference: "INV 7",
    });
    assert.deepEqual(payment.transaction.operation, {
      kind: "transfer",
      recipient: 11,
      amount: "5",
      reference: "494e562037".padEnd(32, "0"),
      currency: "USD",
    });
    const path = join(cluster.rootDirectory, "receipt.json");
    writeFileSync(path, JSON.stringify(payment.receipt));
    await runProgram(proofledgerPath, ["receipt", "verify", path, "--genesis", cluster.genesisPath]);
    const verifier = new Verifier({ genesis: cluster.readFile("genesis.json") });
    assert.deepEqual(await verifier.verifyReceipt(readFileSync(path, "utf8")), payment);
    assert.equal((await verifier.verifyAccountProof((await wallet.getAccount()).proof)).balance, "999999.95");
  });

  test("a key pays once, and is refused with other fields", async () => {
    const request = { idempotencyKey: "a", recipient: 21, amount: "1" };
    const wallet = await cluster.createWallet(20);
    assert.deepEqual(await wallet.getStatus("a"), { status: "unknown" });
    const results = await Promise.all([wallet.pay(request), wallet.pay(request)]);
    results.push(await (await cluster.createWallet(20)).pay(request));
    assert.equal(new Set(results.map(({ height, index }) => `${height}-${index}`)).size, 1);
    await assert.rejects(wallet.pay({ ...request, amount: "2" }), { code: "idempotency_conflict" });
    await assert.rejects(wallet.pay({ ...request, reference: "other" }), { code: "idempotency_conflict" });
    await assert.rejects(wallet.rotateKey({ idempotencyKey: "a", newKey: createSigner(randomBytes(32)).publicKey }), {
      code: "idempotency_conflict",
    });
    const rows = await wallet.payBatch([{ ...request, recipient: 22 }, ...createPayments(1, 21)]);
    assert.deepEqual([rows[0]?.status, listRowCodes(rows)], ["refused", ["idempotency_conflict", "applied"]]);
    assert.equal((await wallet.getAccount()).balance, "999998.99");
    assert.equal((await wallet.getStatus("a")).status, "final");
  });

  test("a batch has a result for each row, and an invalid one pays nothing", async () => {
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(30, client);
    const failing = [
      { idempotencyKey: "excessive", recipient: 31, amount: "2000000" },
      { idempotencyKey: "unknown", recipient: 999_999, amount: "1" },
    ];
    const requests = [...failing, ...createPayments(3000, 31)];
    await assert.rejects(
      wallet.payBatch([...requests, { idempotencyKey: "z", recipient: 31, amount: "1.001" }]),
      /request 3002: amount/,
    );
    await assert.rejects(wallet.payBatch([...requests, ...failing]), /request 3002: idempotencyKey is repeated/);
    assert.deepEqual(await wallet.getStatus("excessive"), { status: "unknown" });
    for (let run = 0; run < 2; run++) {
      const outcomes = (await wallet.payBatch(requests)).map((row) =>
        row.status === "final" ? row.outcome : row.error,
      );
      assert.deepEqual(outcomes, ["insufficient_funds", "unknown_recipient", ...Array<string>(3000).fill("applied")]);
    }
    assert.equal((await client.getAccount(31)).balanceMinorUnits, openingBalance + 3000n);
    const statuses = await client.getStatuses([
      ...requests.map(({ idempotencyKey }) => ({ sender: 30, idempotencyKey })),
      { sender: 30, nonce: 0n },
      { sender: 31, idempotencyKey: "payment-0" },
    ]);
    assert.deepEqual(
      statuses.map(({ status }) => status),
      [...Array<string>(3002).fill("final"), "unknown", "unknown"],
    );
  });

  test("an account is opened, funded and given a new key", async () => {
    const client = cluster.createClient();
    const [firstSigner, secondSigner] = [createSigner(randomBytes(32)), createSigner(randomBytes(32))];
    const registrar = await cluster.createWallet(0, client);
    const { openedAccount: account } = await registrar.openAccount({
      idempotencyKey: "open",
      ownerKey: firstSigner.publicKey,
      currency: "USD",
    });
    assert.equal(account, 1000);
    const opening = { idempotencyKey: "open", ownerKey: formatPublicKey(firstSigner.publicKey), currency: "USD" };
    assert.equal((await (await cluster.createWallet(0)).openAccount(opening)).openedAccount, account);
    await assert.rejects(registrar.openAccount({ ...opening, ownerKey: secondSigner.publicKey }), {
      code: "idempotency_conflict",
    });
    await registrar.pay({ idempotencyKey: "fund", recipient: account, amount: "10" });
    const oldWallet = client.createWallet({ account, signer: firstSigner });
    await oldWallet.rotateKey({ idempotencyKey: "rotate", newKey: secondSigner.publicKey });
    const request = { idempotencyKey: "spend", recipient: 41, amount: "4" };
    await assert.rejects(oldWallet.pay(request), { name: "UnresolvedError", code: "wrong_key" });
    await client.createWallet({ account, signer: secondSigner }).pay(request);
    assert.equal((await oldWallet.pay(request)).outcome, "applied");
    assert.equal((await client.getAccount(account)).balance, "6.00");
    await assert.rejects(client.getAccount(5000), { code: "unknown_account" });
  });

  test("an external signer can check the message and the id, and its failure is retried", async () => {
    const client = cluster.createClient();
    const key = await readDevelopmentKey(cluster.walletSeedPath, 50);
    let isAvailable = false;
    const signer: Signer = {
      publicKey: key.publicKey,
      async sign(message, transaction) {
        assert.deepEqual(transaction.payment, { id: derivePaymentId(client.chainId, 50, "a"), attempt: 0 });
        assert.deepEqual(message, getSigningMessage(client.chainId, transaction));
        await sleep(5);
        if (!isAvailable) throw new Error("the module is offline");
        return key.sign(message, transaction);
      },
    };
    const wallet = await cluster.createWallet(50, client, { signer });
    const request = { idempotencyKey: "a", recipient: 51, amount: "1" };
    await assert.rejects(wallet.pay(request), { code: "signer_failed", message: /the module is offline/ });
    isAvailable = true;
    assert.equal((await wallet.pay(request)).outcome, "applied");
  });

  test("a first payment is one transaction, whatever the wallet's history", async (context) => {
    await (await cluster.createWallet(60)).payBatch(createPayments(100, 61));
    const paths: string[] = [];
    const url = await startMockProducer(context, ({ path, transactions, forward }) => {
      paths.push(`${path.split("?")[0]} ${transactions.length}`);
      return forward(cluster.listUrls()[0]);
    });
    const wallet = await cluster.createWallet(60, cluster.createClient({ urls: [url], attemptTimeoutMs: 30_000 }));
    await wallet.pay({ idempotencyKey: "a", recipient: 61, minorUnits: 1n, reference: "rent" });
    assert.deepEqual([...new Set(paths)], ["/v1/registry 0", "/v1/accounts/60 0", "/v1/transactions/batch 1"]);
  });

  test("workers that race one batch in opposite orders get the same outcomes, and equal requests with other keys pay", async () => {
    const payments = createPayments(500, 101).map((payment) => ({ ...payment, reference: "rent" }));
    const [forward, backward] = await Promise.all(
      [payments, [...payments].reverse()].map(async (rows) =>
        listPositions(await (await cluster.createWallet(100)).payBatch(rows)),
      ),
    );
    assert.deepEqual(forward, backward?.reverse());
    await assertPaidTotal(await cluster.createWallet(100), 500n);
  });

  test("a repeated rotation does not reinstate a retired key, and a new one does", async () => {
    const [retired, current] = [createSigner(randomBytes(32)), createSigner(randomBytes(32))];
    const createWallet = (signer: Signer) => cluster.createWallet(120, undefined, { signer });
    const request = { idempotencyKey: "first", newKey: retired.publicKey };
    const { transaction } = await (await cluster.createWallet(120)).rotateKey(request);
    await (await createWallet(retired)).rotateKey({ idempotencyKey: "second", newKey: current.publicKey });
    const wallet = await createWallet(current);
    for (const repeating of [wallet, await cluster.createWallet(120)])
      assert.deepEqual((await repeating.rotateKey(request)).transaction, transaction);
    assert.equal((await wallet.getAccount()).publicKey, Buffer.from(current.publicKey).toString("hex"));
    await wallet.rotateKey({ ...request, idempotencyKey: "third" });
    assert.equal((await wallet.getAccount()).publicKey, Buffer.from(retired.publicKey).toString("hex"));
  });

  test("a request object that the caller reuses is read at the call", async () => {
    const wallet = await cluster.createWallet(130);
    const request = { idempotencyKey: "", recipient: 131, minorUnits: 0n };
    const leg = { sender: 130, recipient: 131, amount: "" };
    const exchange = { idempotencyKey: "", legs: [leg] };
    const calls = [1, 2].flatMap((index) => [
      wallet.pay(Object.assign(request, { idempotencyKey: `single-${index}`, minorUnits: BigInt(index) })),
      wallet.payBatch([Object.assign(request, { idempotencyKey: `row-${index}`, minorUnits: BigInt(10 * index) })]),
      wallet.payAtomically(
        Object.assign(exchange, {
          idempotencyKey: `exchange-${index}`,
          legs: [Object.assign(leg, { amount: String(index) })],
        }),
      ),
    ]);
    await Promise.all(calls);
    await assertPaidTotal(wallet, 333n);
  });

  test("a key is one payment in the SDK and in the transfer command, with each form of reference", async () => {
    const wallet = await cluster.createWallet(140);
    const references = [undefined, "INV 7", "Überweisung für Januar 2027", "123e4567-e89b-12d3-a456-426614174000"];
    for (const [index, reference] of references.entries()) {
      const runTransfer = (key: string) =>
        cluster.runCommand(
          "transfer",
          "--from=140",
          "--to=141",
          "--amount=0.01",
          `--idempotency-key=${key}`,
          ...(reference === undefined ? [] : [`--reference=${reference}`]),
        );
      const sendPayment = (idempotencyKey: string) =>
        wallet.pay({ idempotencyKey, recipient: 141, minorUnits: 1n, reference });
      assert.equal((await runTransfer(`command-${index}`)).height, (await sendPayment(`command-${index}`)).height);
      assert.equal((await sendPayment(`sdk-${index}`)).height, (await runTransfer(`sdk-${index}`)).height);
    }
    await assertPaidTotal(wallet, BigInt(2 * references.length));
  });

  test("keys are compared as text, except for the letter case of a trailing UUID", async () => {
    const uuid = "01926f3a-7b2c-7d4e-8f10-1a2b3c4d5e6f";
    const createRequests = (...keys: string[]) =>
      keys.map((idempotencyKey) => ({ idempotencyKey, recipient: 111, minorUnits: 1n }));
    const wallet = await cluster.createWallet(110);
    await assert.rejects(wallet.payBatch(createRequests(uuid, uuid.toUpperCase())), /idempotencyKey is repeated/);
    await wallet.payBatch(createRequests("INV-1", "INV-01", "inv-1", "\ufffd", "𝄞".repeat(255), uuid));
    await wallet.payBatch(createRequests(`Order-${uuid.toUpperCase()}`));
    for (const request of createRequests(uuid.toUpperCase(), `Order-${uuid}`))
      assert.equal((await wallet.pay(request)).outcome, "applied");
    await assertPaidTotal(wallet, 7n);
  });

  test("statements are paged, and the stream resumes at another producer", async () => {
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(70, client);
    const payments = createPayments(25, 71);
    await wallet.payBatch(payments.slice(0, 20));
    const outcomes: StreamedOutcome[] = [];
    for await (const outcome of client.streamOutcomes({ account: 71 })) if (outcomes.push(outcome) === 7) break;
    const lastPayments = wallet.payBatch(payments.slice(20));
    const otherClient = cluster.createClient({ urls: cluster.listUrls().slice(-1) });
    for await (const outcome of otherClient.streamOutcomes({ account: 71, cursor: outcomes.at(-1)?.cursor })) {
      if (outcomes.push(outcome) === 25) break;
    }
    await lastPayments;
    const references = outcomes
      .map(({ receipt }) => receipt?.transaction.operation)
      .map((operation) => operation?.kind === "transfer" && operation.reference);
    assert.deepEqual(references.sort(), payments.map(({ idempotencyKey }) => deriveReference(idempotencyKey)).sort());

    const balances: string[] = [];
    for await (const page of client.readStatement(71, { toHeight: outcomes.at(-1)?.height, pageSize: 10 })) {
      assert.equal(BigInt(page.closing_balance) - BigInt(page.opening_balance), 25n);
      balances.push(...page.entries.map(({ balance }) => balance));
    }
    assert.deepEqual(
      balances,
      payments.map((_, index) => String(openingBalance + BigInt(index + 1))),
    );
    for await (const { cursor } of otherClient.streamOutcomes({
      account: 71,
      cursor: outcomes.at(-1)?.cursor,
      follow: false,
    })) {
      assert.fail(`unexpected outcome before ${cursor}`);
    }
  });

  test("a recipient's token suffices to stream and verify its credits", async () => {
    const payment = await (await cluster.createWallet(90)).pay({ idempotencyKey: "a", recipient: 91, amount: "1" });
    const client = await cluster.createScopedClient(91);
    for (const verify of [true, false]) {
      const { value } = (await client.streamOutcomes({ account: 91, verify }).next()) as {
        value: StreamedOutcome;
      };
      assert.deepEqual(
        [value.operation, value.receipt?.transaction],
        [payment.transaction.operation, verify ? payment.transaction : undefined],
      );
    }
  });

  test("TLS needs the cluster's authority, and a wrong token is refused", async () => {
    const urls = cluster.listUrls().map((url) => url.replace("http:", "https:"));
    const options = { urls, ca: cluster.readFile("ca.pem"), token: await cluster.issueToken("80") };
    const request = { idempotencyKey: "a", recipient: 81, amount: "1" };
    assert.equal(
      (await (await cluster.createWallet(80, cluster.createClient(options))).pay(request)).outcome,
      "applied",
    );
    await assert.rejects(
      cluster.createClient({ ...options, ca: undefined, timeoutMs: 100 }).getAccount(80),
      /certificate/,
    );
    const wallet = await cluster.createWallet(
      80,
      cluster.createClient({ ...options, token: `plt_${"0".repeat(16)}_${"0".repeat(64)}` }),
    );
    await assert.rejects(
      wallet.pay(request),
      (error) => error instanceof UnresolvedError && error.code === "unauthenticated",
    );
  });
});
