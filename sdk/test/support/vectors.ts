import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { genesisCodec, type Handover, hashHeader, type Header } from "../../src/format/chain.js";
import { encodeValue, parseFile, uint32 } from "../../src/format/codec.js";
import { hashBytes, hashForSigning } from "../../src/format/hash.js";
import { registryProofCodec } from "../../src/format/registry.js";
import { type AccountProof, createSigner, type IdProof, type Receipt, type Transaction } from "../../src/index.js";
import { type CertifiedHead, hashChallenge, headClaimCodec } from "../../src/verification/read-certificate.js";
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

export const vectorGenesis = parseFile(genesisCodec, vectors.genesis, "genesis");
export const vectorRegistry = registryProofCodec.parse(
  vectors.registry_proofs.find(({ valid }) => valid)?.registry_proof,
  "registry_proof",
);

/** Signs `header` with the key of a holder of the vectors' genesis, for a round with only `challenge`. */
export async function signHead(index: number, challenge: string, header: Header, changeHeight = "0") {
  const seed = hashBytes("test", Buffer.concat([Buffer.of(0), encodeValue(uint32, index)]));
  const head = { height: header.height, change_height: changeHeight };
  const claim = { ...head, challenge_root: hashChallenge(challenge), header_hash: hashHeader(header) };
  const message = hashForSigning("signed head", vectors.chain_id, encodeValue(headClaimCodec, claim));
  const signature = await createSigner(Buffer.from(seed, "hex")).sign(message, undefined as never);
  return { holder_index: index, ...head, signature: Buffer.from(signature).toString("hex") };
}

/** Returns the registry of the vectors, with the signatures of all holders. */
export async function certifyRegistry(challenge: string): Promise<CertifiedHead> {
  const header = vectorRegistry.finality.headers[0] ?? assert.fail();
  const heads = await Promise.all(
    vectorGenesis.membership.producers.map((_, index) => signHead(index, challenge, header)),
  );
  const certificate = { challenge_count: 1, challenge_index: 0, siblings: [], heads };
  return { registry: vectorRegistry, certificate, ancestors: [] };
}

/** Returns a handler that proves the lowest final block of the vectors as the head, and passes other requests to `respond`. */
export function addRegistry(respond: (request: MockRequest) => unknown) {
  return (request: MockRequest) => {
    if (!request.path.startsWith("/v1/registry")) return respond(request);
    const challenge = /challenge=(\w+)/.exec(request.path)?.[1];
    return challenge === undefined ? vectorRegistry : certifyRegistry(challenge);
  };
}
