import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import type { Handover } from "../../src/format/chain.js";
import type { AccountProof, IdProof, Receipt, Transaction } from "../../src/index.js";
import { packageDirectory } from "./cluster.js";
import type { MockRequest } from "./mock-producer.js";

interface ProofVector {
  name: string;
  valid: boolean;
  checkpoint?: string;
}

export const vectors = JSON.parse(readFileSync(join(packageDirectory, "../docs/test-vectors.json"), "utf8")) as {
  genesis: object;
  chain_id: string;
  transactions: { seed: string; hash: string; transaction: Transaction }[];
  format_2_transactions: { seeds: Record<string, string>; hash: string; bytes: string; transaction: Transaction }[];
  keys: { account_id: number; key: string; id?: string; slots?: string[] }[];
  addresses: { text: string; account_id?: number; canonical?: string }[];
  amounts: { text: string; decimal_count: number; minor_units?: string; canonical?: string }[];
  registry_proofs: (ProofVector & { registry_proof: object })[];
  id_receipts: (ProofVector & { receipt: Receipt })[];
  id_account_proofs: (ProofVector & { account_proof: AccountProof; handovers?: Handover[] })[];
  id_proofs: (ProofVector & { keys: string[]; id_proof: IdProof })[];
  receipts: (ProofVector & { receipt: Receipt })[];
  account_proofs: (ProofVector & { account_proof: AccountProof; handovers?: Handover[] })[];
};

/** Returns a handler that proves the lowest final block of the vectors as the head, and passes other requests to `respond`. */
export function addRegistry(respond: (request: MockRequest) => unknown) {
  const { registry_proof: proof } = vectors.registry_proofs.find(({ valid }) => valid) ?? assert.fail();
  return (request: MockRequest) => (request.path.startsWith("/v1/registry") ? proof : respond(request));
}
