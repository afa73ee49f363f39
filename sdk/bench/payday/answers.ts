// Verifies the receipts and proofs that an app has recorded, and returns what they prove. Throws if one is invalid.

import assert from "node:assert/strict";

import { hashTransaction } from "../../src/format/transaction.js";
import type { FinalOutcome, Transaction, Verifier } from "../../src/index.js";
import { outcomePage } from "../../src/transport/responses.js";
import type { ChainVerifier } from "../../src/verification/chain-verifier.js";
import { VerifiedRecords } from "../../src/verification/proofs.js";
import type { App } from "./app.js";

function describeOutcome({ height, index, outcome, transaction }: FinalOutcome) {
  return { height, index, outcome, transaction_hash: hashTransaction(transaction) };
}

async function verifyPage(chain: ChainVerifier, body: object) {
  const { outcomes, receipts } = outcomePage.parse(body, "event");
  assert.ok(receipts !== undefined, "an event has no receipts");
  const blocks = await Promise.all(
    receipts.proofs.map((proof) => VerifiedRecords.verifyProof(chain, proof, () => Promise.resolve([]))),
  );
  return outcomes.map(({ height, index, outcome, transaction_hash, sender, operation }, rowIndex) => {
    const {
      proof_index: proofIndex = -1,
      record_index: recordIndex = -1,
      transaction,
    } = receipts.results[rowIndex] ?? {};
    const proven = (blocks[proofIndex] as VerifiedRecords).extractOutcome(recordIndex, transaction as Transaction);
    assert.deepEqual([sender, operation], [proven.transaction.sender, proven.transaction.operation]);
    assert.deepEqual({ height, index, outcome, transaction_hash }, describeOutcome(proven));
    return describeOutcome(proven);
  });
}

export async function verifyAnswers(app: App, verifier: Verifier, chain: ChainVerifier): Promise<object> {
  const pages = app.pages.map(async ({ body, timeMs }) =>
    (await verifyPage(chain, body)).map((outcome) => ({ ...outcome, time_ms: timeMs })),
  );
  const reads = app.reads.map(async ({ body, heightMin, requestTimeMs, timeMs }) => {
    const { accountId, height, balanceMinorUnits } = await verifier.verifyAccountProof(body.account_proof);
    assert.equal(accountId, app.account);
    const balance = Number(balanceMinorUnits);
    return { height, balance, height_min: heightMin, request_time_ms: requestTimeMs, time_ms: timeMs };
  });
  const payments = app.payments.map(async ({ body, transaction, requestTimeMs, timeMs }) => {
    const outcome = describeOutcome(await verifier.verifyReceipt({ format_version: 1, ...body.receipt }));
    assert.equal(outcome.transaction_hash, hashTransaction(transaction));
    return { ...outcome, request_time_ms: requestTimeMs, time_ms: timeMs };
  });
  return {
    account: app.account,
    subscription_times_ms: app.subscriptionTimesMs,
    outcomes: (await Promise.all(pages)).flat(),
    reads: await Promise.all(reads),
    payments: await Promise.all(payments),
  };
}
