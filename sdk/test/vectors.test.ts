import assert from "node:assert/strict";
import { test } from "node:test";

import { encodeValue } from "../src/format/codec.js";
import { listCosignatures } from "../src/format/operation.js";
import { locateAttempt } from "../src/format/payment-id.js";
import { hashTransaction, transactionCodec } from "../src/format/transaction.js";
import {
  Client,
  createSigner,
  derivePaymentId,
  formatAddress,
  formatAmount,
  getCosigningMessage,
  getSigningMessage,
  LedgerError,
  parseAccountName,
  parseAmount,
  Verifier,
} from "../src/index.js";
import { createHandoverSource } from "../src/session/chain-tracker.js";
import { Producer } from "../src/transport/producer.js";
import { ChainVerifier } from "../src/verification/chain-verifier.js";
import { verifyAccountProof } from "../src/verification/proofs.js";
import { startMockProducer } from "./support/mock-producer.js";
import { addRegistry, vectorGenesis, vectors } from "./support/vectors.js";

const { genesis } = vectors;

test("the chain id is the hash of the genesis", () => {
  assert.equal(new Verifier({ genesis }).chainId, vectors.chain_id);
});

test("transactions have the published signatures and hashes", async () => {
  for (const vector of vectors.transactions) {
    const transaction = transactionCodec.parse(vector.transaction, "transaction");
    const signer = createSigner(Buffer.from(vector.seed, "hex"));
    const message = getSigningMessage(vectors.chain_id, transaction);
    assert.equal(Buffer.from(signer.publicKey).toString("hex"), transaction.public_key);
    assert.equal(Buffer.from(await signer.sign(message, transaction)).toString("hex"), transaction.signature);
    assert.equal(hashTransaction(transaction), vector.hash);
  }
});

test("transactions of format 2 have the published bytes, hashes and signatures of each party", async () => {
  for (const vector of vectors.format_2_transactions) {
    const transaction = transactionCodec.parse(vector.transaction, "transaction");
    assert.deepEqual(transaction, vector.transaction);
    assert.equal(encodeValue(transactionCodec, transaction).toString("hex"), vector.bytes);
    assert.equal(hashTransaction(transaction), vector.hash);
    const signAs = async (accountId: number, message: Buffer) => {
      const signer = createSigner(Buffer.from(vector.seeds[accountId] ?? "", "hex"));
      return Buffer.from(await signer.sign(message, transaction)).toString("hex");
    };
    const message = getSigningMessage(vectors.chain_id, transaction);
    assert.equal(await signAs(transaction.sender, message), transaction.signature);
    for (const { account_id: accountId, signature } of listCosignatures(transaction.operation)) {
      assert.equal(await signAs(accountId, getCosigningMessage(vectors.chain_id, transaction, accountId)), signature);
    }
  }
});

test("a transaction with a field that its format does not sign is rejected", () => {
  const format1 = vectors.transactions[0]?.transaction ?? assert.fail();
  const format2 = vectors.format_2_transactions[1]?.transaction ?? assert.fail();
  for (const [transaction, expected] of [
    [{ ...format1, operation: { ...format1.operation, currency: "USD" } }, /currency is not a field of this format/],
    [{ ...format1, operation: { kind: "cancel_id" } }, /kind is not one of/],
    [{ ...format1, payment: format2.payment }, /payment is not a known field/],
    [{ ...format2, nonce: "1" }, /exactly one of nonce and payment/],
    [{ ...format2, payment: undefined }, /exactly one of nonce and payment/],
    [{ ...format2, operation: format1.operation }, /currency is not a string/],
    [{ ...format2, format: 3 }, /format is not 2/],
  ] as const) {
    assert.throws(() => transactionCodec.parse(transaction, "transaction"), expected);
  }
});

test("idempotency keys have the published ids and slots", () => {
  for (const { account_id: accountId, key, id, slots } of vectors.keys) {
    const deriveId = () => derivePaymentId(vectors.chain_id, accountId, key);
    if (id === undefined) {
      assert.throws(deriveId, { code: "idempotency_key_invalid" });
      continue;
    }
    assert.equal(deriveId(), id, key);
    assert.deepEqual(
      [0, 1].map((attempt) => locateAttempt({ id, attempt }).slot),
      slots,
      key,
    );
  }
});

test("addresses and amounts parse as published", () => {
  for (const { text, account_id: accountId, canonical } of vectors.addresses) {
    if (accountId === undefined) assert.throws(() => parseAccountName(text), { code: "address_invalid" }, text);
    else assert.deepEqual([parseAccountName(text), formatAddress(accountId)], [accountId, canonical]);
  }
  for (const { text, decimal_count: decimalCount, minor_units: minorUnits, canonical } of vectors.amounts) {
    const parse = () => parseAmount(text, decimalCount);
    if (minorUnits === undefined) assert.throws(parse, { code: "amount_invalid" }, text);
    else assert.deepEqual([String(parse()), formatAmount(parse(), decimalCount)], [minorUnits, canonical]);
  }
});

for (const { name, valid, checkpoint, receipt } of [...vectors.receipts, ...vectors.id_receipts]) {
  test(`receipt is ${valid ? "accepted" : "rejected"}: ${name}`, async () => {
    const verify = async () => new Verifier({ genesis, checkpoint }).verifyReceipt(JSON.stringify(receipt));
    if (valid) assert.deepEqual(JSON.parse(JSON.stringify((await verify()).receipt)), receipt);
    else await assert.rejects(verify, LedgerError);
  });
}

for (const { name, valid, account_proof: proof, handovers } of [
  ...vectors.account_proofs,
  ...vectors.id_account_proofs,
]) {
  test(`account proof is ${valid ? "accepted" : "rejected"}: ${name}`, async () => {
    const verification = new Verifier({ genesis }).verifyAccountProof(proof, handovers);
    if (valid) assert.equal((await verification).balanceMinorUnits, BigInt(proof.proof.account.balance));
    else await assert.rejects(verification, LedgerError);
  });
}

for (const { name, valid, keys, id_proof: proof } of vectors.id_proofs) {
  test(`id proof is ${valid ? "accepted" : "rejected"}: ${name}`, async () => {
    const verification = new Verifier({ genesis }).verifyIdProof(proof);
    if (valid) {
      const { accountId, statuses } = await verification;
      assert.deepEqual(
        statuses.map(({ id }) => id),
        keys.map((key) => derivePaymentId(vectors.chain_id, accountId, key)),
      );
    } else await assert.rejects(verification, { code: "proof_invalid" });
  });
}

for (const { name, valid, registry_proof: proof } of vectors.registry_proofs) {
  test(`registry proof is ${valid ? "accepted" : "rejected"}: ${name}`, async () => {
    const verification = new Verifier({ genesis }).verifyRegistryProof(proof);
    if (valid) assert.equal((await verification).currencies[0]?.supplyMinorUnits, 2n ** 62n);
    else await assert.rejects(verification, { code: "proof_invalid" });
  });
}

test("cached certificates and key sums do not make an invalid proof of the first epoch pass", async () => {
  const verifier = new Verifier({ genesis });
  const receipts = vectors.receipts.filter(
    ({ receipt, checkpoint }) =>
      receipt.proof.finality.certificate.vote.epoch === "0" &&
      receipt.handovers === undefined &&
      checkpoint === undefined,
  );
  for (let round = 0; round < 2; round++) {
    const results = await Promise.allSettled(receipts.map(({ receipt }) => verifier.verifyReceipt(receipt)));
    assert.deepEqual(
      results.map(({ status }) => status === "fulfilled"),
      receipts.map(({ valid }) => valid),
    );
  }
});

function findReceipt(name: string) {
  const vector = vectors.receipts.find((candidate) => candidate.name === name);
  assert.ok(vector, name);
  return vector;
}

test("a fork that misses the checkpoint does not block the real chain", async () => {
  const real = findReceipt("pinned at its own epoch");
  const verifier = new Verifier({ genesis, checkpoint: real.checkpoint });
  await assert.rejects(verifier.verifyReceipt(findReceipt("fork that misses the checkpoint").receipt), {
    code: "checkpoint_mismatch",
  });
  assert.equal((await verifier.verifyReceipt(real.receipt)).outcome, "applied");
});

test("a verifier that knows a hand-over rejects another one of its epoch as a mismatch", async () => {
  const receipts = ["pinned at its own epoch", "fork that misses the checkpoint"].map(
    (name) => findReceipt(name).receipt,
  );
  for (const [first = assert.fail(), second = assert.fail()] of [receipts, [...receipts].reverse()]) {
    const verifier = new Verifier({ genesis });
    await verifier.verifyReceipt(first);
    await assert.rejects(verifier.verifyReceipt(second), { code: "chain_mismatch" });
  }
});

test("validators of an epoch that is known to have ended finalize nothing later", async () => {
  const verifier = new Verifier({ genesis });
  await verifier.verifyReceipt(findReceipt("after two hand-overs").receipt);
  const { receipt } = findReceipt("old validators sign past their hand-over");
  await assert.rejects(verifier.verifyReceipt({ ...receipt, handovers: undefined }), /ended at height/);
});

test("a client fetches hand-overs page by page", async (context) => {
  const { account_proof: proof, handovers } =
    vectors.account_proofs.find((vector) => vector.valid && vector.handovers) ?? {};
  assert.ok(proof && handovers);
  const url = await startMockProducer(
    context,
    addRegistry(({ path }) => {
      const firstEpoch = Number(/first_epoch=(\d+)/.exec(path)?.[1]);
      if (Number.isNaN(firstEpoch))
        return { pending: { height: 0, balance: "0", next_nonce: "0", used_nonces: [] }, account_proof: proof };
      return { handovers: handovers.slice(firstEpoch, firstEpoch + 1) };
    }),
  );
  const source = createHandoverSource(new Producer(url, { attemptTimeoutMs: 30_000 }));
  const account = await verifyAccountProof(new ChainVerifier(vectorGenesis), proof, source);
  assert.equal(account.balanceMinorUnits, BigInt(proof.proof.account.balance));
  // The certified head stays in the first epoch, so those hand-overs are not current.
  const client = new Client({ genesis, urls: [url], timeoutMs: 1, attemptTimeoutMs: 30_000 });
  await assert.rejects(client.getAccount(proof.proof.account_id), /the current chain lacks the hand-over/);
});
