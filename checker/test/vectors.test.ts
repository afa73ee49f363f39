// Compares the checker's formats with docs/test-vectors.json.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Epochs } from "../src/checker/epochs.js";
import { verifyAccountProof, verifyIdProof } from "../src/checker/proofs.js";
import type { AccountReport, FinalIdProof, Genesis, Transaction } from "../src/format/api.js";
import { summarizeBlockData } from "../src/format/block-data.js";
import { createChain } from "../src/format/chain.js";
import { computeMerkleRoot, encodeList, formatHex } from "../src/format/encoding.js";
import { derivePaymentId, locateAttempt } from "../src/format/payment-id.js";
import { encodeTransaction, hashTransaction, hasValidSignature } from "../src/format/transaction.js";

type ProofVector<Fields> = { name: string; valid: boolean } & Fields;

const vectors = JSON.parse(readFileSync(new URL("../../../docs/test-vectors.json", import.meta.url), "utf8")) as {
  genesis: Genesis;
  keys: { account_id: number; key: string; id?: string; slots?: string[] }[];
  format_2_transactions: { hash: string; bytes: string; transaction: Transaction }[];
  id_account_proofs: ProofVector<{ account_proof: AccountReport["account_proof"] }>[];
  id_proofs: ProofVector<{ id_proof: FinalIdProof }>[];
};
const chain = createChain(vectors.genesis);
const epochs = new Epochs(chain).all;

function assertValidity({ name, valid }: ProofVector<unknown>, verify: () => unknown): void {
  if (valid) assert.doesNotThrow(verify, name);
  else assert.throws(verify, Error, name);
}

test("each valid key has the id and the slots of its vector", () => {
  for (const { account_id, key, id, slots } of vectors.keys) {
    if (id === undefined) continue;
    assert.equal(derivePaymentId(chain.chainId, account_id, key), id, key);
    assert.deepEqual(
      [0, 1].map((attempt) => locateAttempt({ id, attempt }).slot),
      slots,
      key,
    );
  }
});

test("each transaction of format 2 has the bytes and the hash of its vector, and valid signatures", () => {
  for (const { transaction, bytes, hash } of vectors.format_2_transactions) {
    assert.equal(formatHex(encodeTransaction(transaction)), bytes);
    assert.equal(hashTransaction(transaction), hash);
    assert.ok(hasValidSignature(chain, transaction), hash);
  }
});

test("a block of all transactions of format 2 decodes", () => {
  const all = vectors.format_2_transactions;
  const batch = [Buffer.alloc(52), encodeList(all, ({ bytes }) => [Buffer.from(bytes, "hex")]), Buffer.alloc(64)];
  const summary = summarizeBlockData(Buffer.concat([Buffer.alloc(116), encodeList([batch], (parts) => parts)]));
  assert.equal(summary.computed_data_root, computeMerkleRoot(all.map(({ hash }) => hash)));
});

test("exactly the valid account proofs verify", () => {
  for (const vector of vectors.id_account_proofs)
    assertValidity(vector, () => verifyAccountProof(epochs, vector.account_proof));
});

test("exactly the valid id proofs verify", () => {
  for (const vector of vectors.id_proofs) assertValidity(vector, () => verifyIdProof(epochs, vector.id_proof));
});
