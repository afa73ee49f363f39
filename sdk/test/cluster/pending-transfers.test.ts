import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { AccountReport } from "../../src/transport/responses.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { createHookedSigner, createTransferOperation, getResultCode } from "../support/wallets.js";

type Report = AccountReport & { final: AccountReport["pending"] };

interface Scenario {
  account: number;
  /** That of the other program's transfer. The store has allocated 1 for a request that its signer refused. */
  nonce: bigint;
  urlCount: number;
  /** Returns the pending state that the first URL reports. */
  forgePendingState?: (report: Report) => AccountReport["pending"];
}

const request = { recipient: 1, minorUnits: 1n };
/** A wallet that does not wait signs after fewer queries of its account. */
const waitingQueryCount = 12;

void describe("another program's pending transfer is not repeated", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  function signalProvers(signal: string): void {
    for (const { pid } of cluster.listNodes("prover")) process.kill(pid, signal);
  }

  async function repeatPendingTransfer(
    context: TestContext,
    { account, nonce, urlCount, forgePendingState }: Scenario,
  ) {
    let [queryCount, isSigned] = [0, false];
    const startProducer = (url: string, index: number) =>
      startMockProducer(context, async ({ path, forward }) => {
        if (path !== `/v1/accounts/${account}`) return forward(url);
        const report = await forward<Report>(url);
        queryCount++;
        return index === 0 && forgePendingState ? { ...report, pending: forgePendingState(report) } : report;
      });
    const urls = await Promise.all(cluster.listUrls().slice(0, urlCount).map(startProducer));
    const signer = await createHookedSigner(cluster, account, (signedNonce) => {
      if (signedNonce === 1n) throw new Error("the policy refuses this transfer");
      isSigned = signedNonce > 1n;
    });
    // A client starts at a random URL, so with several clients one reads the first URL.
    const createWallet = () =>
      cluster.createWallet(account, cluster.createClient({ urls, attemptTimeoutMs: 30_000 }), { signer });
    const wallet = await createWallet();
    await wallet.pay({ ...request, idempotencyKey: "first" });
    await assert.rejects(wallet.pay({ ...request, idempotencyKey: "refused" }), { code: "signer_failed" });

    signalProvers("SIGSTOP");
    const transfer = cluster.sendTransactions(account, [{ nonce, operation: createTransferOperation("INV-7") }]);
    const payments: Promise<string>[] = [];
    try {
      for (const url of cluster.listUrls()) {
        const client = cluster.createClient({ urls: [url] });
        await waitUntil(async () => (await client.getStatus({ sender: account, nonce })).status === "pending");
      }
      queryCount = 0;
      while (payments.length < (urlCount > 2 ? 8 : 1)) {
        payments.push(
          getResultCode((await createWallet()).pay({ ...request, idempotencyKey: "invoice", reference: "INV-7" })),
        );
      }
      await waitUntil(() => isSigned || queryCount >= waitingQueryCount * payments.length);
    } finally {
      signalProvers("SIGCONT");
    }
    assert.deepEqual(await transfer, ["final"]);
    return [...new Set(await Promise.all(payments))].join();
  }

  test("with a nonce that the store has allocated", async (context) => {
    assert.equal(await repeatPendingTransfer(context, { account: 10, nonce: 1n, urlCount: 2 }), "possible_duplicate");
  });

  test("above 1,500 used ranges", async (context) => {
    const getNonce = (index: number) => 1_800_000_000_000n + 60_000n * BigInt(index);
    const operation = createTransferOperation("other");
    await cluster.sendTransactions(
      11,
      Array.from({ length: 1500 }, (_, index) => ({ nonce: getNonce(index), operation })),
    );
    const scenario = { account: 11, nonce: getNonce(1500), urlCount: 2 };
    assert.equal(await repeatPendingTransfer(context, scenario), "possible_duplicate");
  });

  test("if one of two producers omits its nonce", async (context) => {
    const forgePendingState = ({ pending }: Report) => ({ ...pending, used_nonces: [] });
    const scenario = { account: 12, nonce: 1_000_000n, urlCount: 2, forgePendingState };
    assert.equal(await repeatPendingTransfer(context, scenario), "possible_duplicate");
  });

  test("if one of three producers denies its block", async (context) => {
    const scenario = { account: 13, nonce: 1_000_000n, urlCount: 3, forgePendingState: ({ final }: Report) => final };
    assert.equal(await repeatPendingTransfer(context, scenario), "possible_duplicate");
  });

  test("if one of two producers denies its block", async (context) => {
    const scenario = { account: 14, nonce: 1_000_000n, urlCount: 2, forgePendingState: ({ final }: Report) => final };
    assert.equal(await repeatPendingTransfer(context, scenario), "possible_duplicate");
  });

  test("and a block that one of two producers invents does not stop the wallet", async (context) => {
    const [url] = cluster.listUrls();
    const liarUrl = await startMockProducer(context, async ({ path, forward }) => {
      if (path !== "/v1/accounts/15") return forward(url);
      const report = await forward<Report>(url);
      return { ...report, pending: { ...report.pending, height: 1_000_000_000, next_nonce: "1000000" } };
    });
    const wallet = await cluster.createWallet(15, cluster.createClient({ urls: [url, liarUrl] }));
    assert.equal((await wallet.pay({ ...request, idempotencyKey: "invoice", reference: "INV-7" })).outcome, "applied");
  });
});
