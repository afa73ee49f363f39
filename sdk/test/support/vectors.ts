import { readFileSync } from "node:fs";
import { join } from "node:path";

import type { Handover } from "../../src/format/chain.js";
import type { AccountProof, Receipt, Transaction } from "../../src/index.js";
import { packageDirectory } from "./cluster.js";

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
  receipts: (ProofVector & { receipt: Receipt })[];
  account_proofs: (ProofVector & { account_proof: AccountProof; handovers?: Handover[] })[];
};
