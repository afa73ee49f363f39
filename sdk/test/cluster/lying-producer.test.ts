import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import type { AccountProof, OutcomeEntry, Transaction } from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";
import { Cluster, openingBalance } from "../support/cluster.js";
import { createClaims, type MockRequest, startMockProducer } from "../support/mock-producer.js";

interface LieContext {
  request: MockRequest;
  /** Submits the request to a real producer, until it is final. */
  execute: () => Promise<BatchResponse>;
  /** The real response for an earlier payment of the same wallet. */
  earlier: { response: BatchResponse; transaction: Transaction };
}

const modifyProof =
  (modify: (proof: BatchResponse["proofs"][number]) => void) =>
  async ({ execute }: LieContext) => {
    const response = await execute();
    response.proofs.forEach(modify);
    return response;
  };

const claimAfterExecuting =
  (result: object) =>
  async ({ request, execute }: LieContext) => {
    await execute();
    return createClaims(request, result);
  };

const lies: Record<string, (context: LieContext) => unknown> = {
  "claims success without a proof": ({ request }) =>
    createClaims(request, { status: "final", resubmit: false, outcome: "applied" }),
  "claims pending and drops the payment": ({ request }) =>
    createClaims(request, { status: "pending", resubmit: false }),
  "pays and claims expiry": claimAfterExecuting({ status: "expired", resubmit: true }),
  "pays and claims a conflict": claimAfterExecuting({ status: "conflict", resubmit: false }),
  "pays and claims a wrong key": claimAfterExecuting({ status: "refused", resubmit: false, code: "wrong_key" }),
  ...Object.fromEntries(
    ["attempt_not_open", "wrong_generation", "import_required", "format_not_accepted"].map((code) => [
      `pays and claims ${code}`,
      claimAfterExecuting({ status: "refused", resubmit: false, code }),
    ]),
  ),
  "pays and never responds": async ({ execute }) => execute().then(() => new Promise(() => undefined)),
  "pays and reports a failed outcome": modifyProof(({ records }) => {
    for (const record of records) record.outcome = "insufficient_funds";
  }),
  "pays and alters the certified vote": modifyProof(
    ({ finality }) => (finality.certificate.vote.rank.round = "999999"),
  ),
  "pays and names a later epoch": modifyProof(({ finality }) => (finality.certificate.vote.epoch = "9")),
  "pays and presents another key's receipt as a conflict": async ({ execute, earlier }) => {
    await execute();
    const results = earlier.response.results.map((result) => ({
      ...result,
      status: "conflict",
      transaction: earlier.transaction,
    }));
    return { ...earlier.response, results };
  },
  "presents another payment's receipt as this one's": ({ earlier }) => earlier.response,
  "returns no rows": () => ({ results: [], proofs: [] }),
  "returns other JSON": () => [],
};

void describe("a lying producer", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  for (const [index, [name, lie]] of Object.entries(lies).entries()) {
    test(`${name}: the payment is made once, in its first attempt`, async (context) => {
      const [realUrl] = cluster.listUrls();
      const submittedAttempts: unknown[] = [];
      let earlier: LieContext["earlier"] | undefined;
      let lieCount = 0;
      // Whichever of the two gets the second payment first is the liar.
      const respond = async (request: MockRequest) => {
        const [transaction] = request.transactions;
        if (transaction?.operation.kind !== "transfer") return request.forward(realUrl);
        submittedAttempts.push(transaction.payment?.attempt);
        const execute = async (): Promise<BatchResponse> => {
          const response = await request.forward<BatchResponse>(realUrl);
          return response.results[0]?.status === "final" ? response : execute();
        };
        if (transaction.operation.amount === "100")
          return (earlier = { response: await execute(), transaction }).response;
        assert.ok(earlier);
        return lieCount++ === 0 ? lie({ request, execute, earlier }) : request.forward(realUrl);
      };
      const urls = [await startMockProducer(context, respond), await startMockProducer(context, respond)];
      const wallet = await cluster.createWallet(10 + index, cluster.createClient({ urls }));
      await wallet.pay({ idempotencyKey: "earlier", recipient: 1, minorUnits: 100n });
      const payment = await wallet.pay({ idempotencyKey: "target", recipient: 1, minorUnits: 1n, retryFailed: true });
      assert.deepEqual([payment.outcome, payment.attempt], ["applied", 0]);
      assert.ok(lieCount >= 2);
      assert.deepEqual([...new Set(submittedAttempts)], [0]);
      assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 101n);
    });
  }

  test("if every producer denies a payment that it made, the result is unresolved until an honest one answers", async (context) => {
    const [realUrl] = cluster.listUrls();
    const url = await startMockProducer(context, async (request) => {
      if (request.path.startsWith("/v1/payments/status"))
        return { results: [{ status: "unknown", resubmit: true }], proofs: [] };
      const response = await request.forward(realUrl);
      return request.transactions[0]?.operation.kind !== "transfer"
        ? response
        : createClaims(request, { status: "refused", resubmit: false, code: "invalid_fields" });
    });
    const request = { idempotencyKey: "a", recipient: 1, minorUnits: 1n };
    const deceived = await cluster.createWallet(100, cluster.createClient({ urls: [url], timeoutMs: 10_000 }));
    await assert.rejects(deceived.pay(request), { name: "UnresolvedError", code: "invalid_fields" });
    const repeating = await cluster.createWallet(100, cluster.createClient({ urls: [url], timeoutMs: 10_000 }));
    assert.deepEqual(
      (await repeating.payBatch([request])).map(({ status }) => status),
      ["unresolved"],
    );
    const wallet = await cluster.createWallet(100);
    assert.equal((await wallet.pay(request)).attempt, 0);
    assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 1n);
  });

  test("an expired transaction is signed again with a later expiry height and the same attempt", async (context) => {
    const [realUrl] = cluster.listUrls();
    let firstExpiryHeight: string | undefined;
    const url = await startMockProducer(context, (request) => {
      const expiryHeight = request.transactions.find(({ operation }) => operation.kind === "transfer")?.expiry_height;
      firstExpiryHeight ??= expiryHeight;
      const isExpired = expiryHeight !== undefined && expiryHeight === firstExpiryHeight;
      return isExpired ? createClaims(request, { status: "expired", resubmit: true }) : request.forward(realUrl);
    });
    const wallet = await cluster.createWallet(110, cluster.createClient({ urls: [url] }));
    const { transaction } = await wallet.pay({ idempotencyKey: "a", recipient: 1, minorUnits: 1n });
    assert.equal(transaction.payment?.attempt, 0);
    assert.ok(Number(transaction.expiry_height) > Number(firstExpiryHeight));
  });

  test("an inflated, foreign or outdated balance proof is not returned", async (context) => {
    const [realUrl] = cluster.listUrls();
    const { proof: outdated } = await cluster.createClient().getAccount(120);
    const { proof: foreign } = await cluster.createClient().getAccount(121);
    const inflated = structuredClone(outdated);
    inflated.proof.account.balance = "200000000";
    const falseProofs: AccountProof[] = [inflated, foreign];
    const url = await startMockProducer(context, (request) => {
      const proof = request.path.startsWith("/v1/accounts") && falseProofs.pop();
      return proof ? { pending: { balance: "0" }, account_proof: proof } : request.forward(realUrl);
    });
    const wallet = await cluster.createWallet(120, cluster.createClient({ urls: [url] }));
    assert.deepEqual(await wallet.getAccount().then(({ accountId, balance }) => [accountId, balance]), [
      120,
      "1000000.00",
    ]);
    await wallet.pay({ idempotencyKey: "a", recipient: 1, amount: "1" });
    falseProofs.push(outdated);
    assert.equal((await wallet.getAccount()).balance, "999999.00");
  });

  test("a client stops if every URL stays below its head in the same view, as after a rollback", async (context) => {
    const oldRegistry = await cluster.fetchJson("/v1/registry");
    let isRolledBack = false;
    const startProducer = () =>
      startMockProducer(context, ({ path, forward }) =>
        isRolledBack && path.startsWith("/v1/registry") ? oldRegistry : forward(cluster.listUrls()[0]),
      );
    const client = cluster.createClient({ urls: [await startProducer(), await startProducer()], timeoutMs: 60_000 });
    await (await cluster.createWallet(140, client)).pay({ idempotencyKey: "a", recipient: 1, minorUnits: 1n });
    isRolledBack = true;
    await assert.rejects(client.getAccount(140), { code: "chain_mismatch" });
  });

  test("an inflated or repeated credit is not streamed", async (context) => {
    const [realUrl] = cluster.listUrls();
    await (await cluster.createWallet(130)).pay({ idempotencyKey: "a", recipient: 131, minorUnits: 5n });
    const modifications = [
      (entry: OutcomeEntry) => [{ ...entry, operation: { ...entry.operation, amount: "500" } }],
      (entry: OutcomeEntry) => [entry, entry],
      (entry: OutcomeEntry) => [
        { ...entry, postings: entry.postings?.map((posting) => ({ ...posting, amount: "500" })) },
      ],
      (entry: OutcomeEntry) => [
        { ...entry, postings: entry.postings?.map((posting) => ({ ...posting, currency: "JPY" })) },
      ],
      (entry: OutcomeEntry) => [{ ...entry, sender: 7 }],
      (entry: OutcomeEntry) => [{ ...entry, index: entry.index + 1 }],
    ];
    const url = await startMockProducer(context, async (request) => {
      const response = await request.forward<{ outcomes?: OutcomeEntry[] }>(realUrl);
      const [entry] = response.outcomes ?? [];
      return entry === undefined ? response : { ...response, outcomes: modifications.pop()?.(entry) ?? [entry] };
    });
    const { value } = (await cluster
      .createClient({ urls: [url] })
      .streamOutcomes({ account: 131 })
      .next()) as { value: OutcomeEntry };
    assert.deepEqual([value.operation.kind === "transfer" && value.operation.amount, modifications.length], ["5", 0]);
  });
});
