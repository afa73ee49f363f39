import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import type { LedgerError } from "../../src/index.js";
import { Cluster, createPayments, openingBalance } from "../support/cluster.js";
import { getResultCode, readStream } from "../support/wallets.js";

const account = 5;
const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

void test("blocks that survive a declared loss stay readable", async () => {
  const payment = { idempotencyKey: "invoice-1", recipient: 6, minorUnits: 1n };
  const { receipt, height } = await (await cluster.createWallet(account)).pay(payment);
  await cluster.advanceChain(height);
  await cluster.runCommand("cluster", "recover", "--declare-loss", "--allow-payments");
  await cluster.waitForProducers();

  for (const urls of [cluster.listUrls(), cluster.listUrls().slice(0, 1)]) {
    const client = cluster.createClient({ urls, timeoutMs: 10_000 });
    const results = await Promise.all([
      getResultCode((await cluster.createWallet(account, client)).pay(payment)),
      getResultCode(client.confirmReceipt(receipt)),
      readStream(client, { account }).then(
        (outcomes) => outcomes[0]?.outcome,
        (error: unknown) => (error as LedgerError).code,
      ),
    ]);
    assert.deepEqual(results, ["applied", "applied", "applied"]);
  }
});

void test("a stream continues on its next page after a generation has started", async () => {
  await (await cluster.createWallet(7)).payBatch(createPayments(1001, 8));
  let count = 0;
  for await (const { outcome } of cluster.createClient().streamOutcomes({ account: 8, follow: false })) {
    assert.equal(outcome, "applied");
    if (++count > 1) continue;
    await cluster.runCommand("cluster", "recover", "--declare-loss", "--allow-payments");
    await cluster.waitForProducers();
  }
  assert.equal(count, 1001);
});

void test("a client continues while a generation is final before its view floor", async () => {
  const wallet = await cluster.createWallet(9);
  const { pid } = cluster.listNodes("producer").at(-1) ?? assert.fail();
  // The recovery, which raises the view, follows the start only after a wait for this holder.
  process.kill(pid, "SIGSTOP");
  try {
    const recovery = { isFinished: false };
    const sendPayments = async () => {
      for (let index = 0; !recovery.isFinished; index++) {
        const { outcome } = await wallet.pay({ idempotencyKey: `invoice-${index}`, recipient: 6, minorUnits: 1n });
        assert.equal(outcome, "applied");
        assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - BigInt(index + 1));
      }
    };
    const command = cluster.runCommand("cluster", "recover", "--declare-loss", "--allow-payments");
    await Promise.all([sendPayments(), command.finally(() => (recovery.isFinished = true))]);
  } finally {
    process.kill(pid, "SIGCONT");
  }
});

void test("blocks between the draft and the start of a generation that resumes openings stay readable", async () => {
  const [path, keyFile] = [join(cluster.rootDirectory, "recovery.json"), join(cluster.directory, "governance.key")];
  await cluster.createBackups();
  await cluster.restoreBackups();
  await cluster.runCommand("recovery", "draft", path, "--key-file", keyFile, "--highest-wallet-id", "5000");
  const payment = { idempotencyKey: "invoice-2", recipient: 6, minorUnits: 1n };
  const { receipt, height } = await (await cluster.createWallet(account)).pay(payment);
  await cluster.advanceChain(height);
  await cluster.runCommand("recovery", "sign", path, "--key-file", keyFile);
  await cluster.runCommand("recovery", "apply", path);
  await cluster.waitForProducers();

  const client = cluster.createClient({ timeoutMs: 10_000 });
  const generation = (await client.getRegistry()).generations.at(-1);
  assert.ok(generation?.suspends_openings === false && Number(generation.lock_height) < height);
  assert.equal(await getResultCode(client.confirmReceipt(receipt)), "applied");
  assert.equal((await readStream(client, { account })).at(-1)?.height, height);
});

void test("suspended payments add no role to the registry", async () => {
  await cluster.runCommand("registry", "apply", "--add-compliance-authority", "8");
  await cluster.runCommand("cluster", "recover", "--declare-loss");
  await cluster.waitForProducers();
  const { roles, proof } = await cluster.createClient().getRegistry();
  assert.equal(proof.proof.registry.roles.length, 2);
  assert.deepEqual(
    roles.map(({ account_id: accountId }) => accountId),
    [8],
  );
  await cluster.runCommand("registry", "apply", "--resume-payments");
});
