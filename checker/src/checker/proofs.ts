// Verifies proofs against the genesis, as docs/reference/formats.md specifies. Each function throws on an invalid proof.
// The pairing check of a certificate is separate, in signatures.ts, so that it can run on several threads.
import type { AccountReport, Certificate, FinalityProof, Header, Hex, Membership } from "../format/api.js";
import type { FinalIdProof, FinalRegistryProof, OutcomeProof, OutcomeRecord, Receipt } from "../format/api.js";
import {
  findIdRoot,
  hashAccount,
  hashAccountLeaf,
  hashHeader,
  hashOutcomeRecord,
  hashStateRoot,
} from "../format/chain.js";
import { computeMultiproofRoot, parseHex } from "../format/encoding.js";
import { decodePartialIdTrie } from "../format/id-trie.js";
import { hasQuorum, isOccupied } from "../format/membership.js";
import { hashRegistry } from "../format/registry.js";
import { getRecordNonces, hashTransaction } from "../format/transaction.js";
import { createRange, requireValue } from "../support/collections.js";
import type { Epoch } from "./epochs.js";

export function requireEqual<T>(actual: T, expected: T, name: string): void {
  if (actual !== expected) throw new Error(`${name} is ${String(actual)}, expected ${String(expected)}`);
}

export function listSigners({ validators }: Membership, certificate: Certificate): Set<number> {
  const bits = parseHex(certificate.aggregate.signers.bits, Math.ceil(validators.length / 8));
  const signers = createRange(8 * bits.length).filter((index) => (bits.readUInt8(index >> 3) >> (index % 8)) & 1);
  if (!signers.every((index) => isOccupied(validators[index])))
    throw new Error("a signer is vacant or beyond the last validator");
  return new Set(signers);
}

const quorumBitmaps = new WeakMap<Membership, Set<Hex>>();

/** Sums the stakes once for each bitmap, because thousands of receipts share one. */
function verifyQuorum(membership: Membership, certificate: Certificate): void {
  const bitmaps = quorumBitmaps.get(membership) ?? new Set();
  if (bitmaps.has(certificate.aggregate.signers.bits)) return;
  const signers = listSigners(membership, certificate);
  if (!hasQuorum(membership, (index) => signers.has(index)))
    throw new Error("the signers have at most 2/3 of the stake");
  quorumBitmaps.set(membership, bitmaps.add(certificate.aggregate.signers.bits));
}

const hashesByHeader = new WeakMap<Header, Hex>();

function hashHeaderOnce(header: Header): Hex {
  const hash = hashesByHeader.get(header) ?? hashHeader(header);
  hashesByHeader.set(header, hash);
  return hash;
}

/** Returns the first header. */
export function verifyFinality(epochs: Epoch[], { headers, certificate }: FinalityProof): Header {
  const { vote } = certificate;
  const { membership, lastHeight } = requireValue(
    epochs[Number(vote.epoch)],
    `the hand-over that begins epoch ${vote.epoch}`,
  );
  verifyQuorum(membership, certificate);
  if (Number(vote.justify_tip.height) > lastHeight)
    throw new Error(`epoch ${vote.epoch} ended at height ${lastHeight}`);
  requireEqual(vote.justify_rank.view, vote.rank.view, "the justify's view");
  if (BigInt(vote.rank.view) === 0n) throw new Error("the certificate's view is 0");
  let expected = { height: Number(vote.justify_tip.height), hash: vote.justify_tip.header_hash };
  for (const header of [...headers].reverse()) {
    requireEqual(Number(header.height), expected.height, "a header's height");
    requireEqual(hashHeaderOnce(header), expected.hash, `the hash of header ${header.height}`);
    expected = { height: expected.height - 1, hash: header.parent_hash };
  }
  requireEqual(headers.at(-1)?.ordering_id, vote.justify_tip.ordering_id, "the last header's ordering id");
  return requireValue(headers[0], "the first header");
}

export interface ProvenOutcome {
  record: OutcomeRecord;
  height: number;
  index: number;
}

const headersByProof = new WeakMap<OutcomeProof, Header>();

/** Returns the header of the block. A proof that several rows share is verified once. */
function verifyOutcomeProof(epochs: Epoch[], proof: OutcomeProof): Header {
  const { indexes, records, siblings, finality } = proof;
  const knownHeader = headersByProof.get(proof);
  if (knownHeader) return knownHeader;
  requireEqual(indexes.length, records.length, "the index count");
  const header = verifyFinality(epochs, finality);
  const leaves = records.map((record, each): [number, Hex] => [indexes[each] ?? NaN, hashOutcomeRecord(record)]);
  requireEqual(
    computeMultiproofRoot(leaves, header.outcome_count, siblings),
    header.outcome_root,
    "the root of the outcome path",
  );
  headersByProof.set(proof, header);
  return header;
}

/** `recordIndex` selects a record of a batch's shared proof. Without it, the proof must have exactly one. */
export function verifyReceipt(epochs: Epoch[], { transaction, proof }: Receipt, recordIndex?: number): ProvenOutcome {
  if (recordIndex === undefined) requireEqual(proof.records.length, 1, "the record count");
  const record = requireValue(proof.records[recordIndex ?? 0], "the record");
  const index = requireValue(proof.indexes[recordIndex ?? 0], "the index");
  requireEqual(record.transaction_hash, hashTransaction(transaction), "the record's transaction hash");
  requireEqual(record.sender, transaction.sender, "the record's sender");
  const { first_nonce, last_nonce } = getRecordNonces(transaction);
  requireEqual(record.first_nonce, first_nonce, "the record's first nonce");
  requireEqual(record.last_nonce, last_nonce, "the record's last nonce");
  const header = verifyOutcomeProof(epochs, proof);
  return { record, height: Number(header.height), index };
}

function verifyAccountPath(
  epochs: Epoch[],
  { proof, finality }: AccountReport["account_proof"] | FinalIdProof,
  leaf: Hex,
): Header {
  const header = verifyFinality(epochs, finality);
  const treeRoot = computeMultiproofRoot([[proof.account_id, leaf]], proof.account_count, proof.siblings);
  const stateRoot = hashStateRoot(proof.account_count, treeRoot, proof.registry_hash);
  requireEqual(stateRoot, header.state_root, "the root of the account path");
  return header;
}

/** Returns the header at which the account is proven. */
export function verifyAccountProof(epochs: Epoch[], accountProof: AccountReport["account_proof"]): Header {
  return verifyAccountPath(epochs, accountProof, hashAccount(accountProof.proof.account));
}

const headersByIdProof = new WeakMap<FinalIdProof, Header>();

/** Returns the header at which the statuses are proven. A proof that several rows share is verified once. */
export function verifyIdProof(epochs: Epoch[], idProof: FinalIdProof): Header {
  const knownHeader = headersByIdProof.get(idProof);
  if (knownHeader) return knownHeader;
  const { statuses, base_hash, sections, account, id_trie } = idProof.proof;
  // Without the account, the leaf of an account with sections could pass as the base hash of one without.
  requireEqual(account !== undefined, sections.length === 0, "the presence of the id proof's account");
  if (account?.sections?.length) throw new Error("the id proof's account has a section");
  if (account) requireEqual(hashAccount(account), base_hash, "the hash of the id proof's account");
  const trie = decodePartialIdTrie(id_trie);
  requireEqual(trie.root, findIdRoot(sections), "the root of id_trie");
  for (const { id, attempt, state } of statuses) {
    requireEqual(trie.getState({ id, attempt }), state, `the state of attempt ${attempt} of ${id}`);
    if (state === "unused") requireEqual(attempt, 0, `the attempt of the unused id ${id}`);
    if (state === "failed")
      requireEqual(trie.getState({ id, attempt: attempt + 1 }), "unused", `the state after the last attempt of ${id}`);
  }
  const header = verifyAccountPath(epochs, idProof, hashAccountLeaf(base_hash, sections));
  headersByIdProof.set(idProof, header);
  return header;
}

/** Returns the header at which the registry is proven. */
export function verifyRegistryProof(epochs: Epoch[], { proof, finality }: FinalRegistryProof): Header {
  const header = verifyFinality(epochs, finality);
  const stateRoot = hashStateRoot(proof.account_count, proof.tree_root, hashRegistry(proof.registry));
  requireEqual(stateRoot, header.state_root, "the root of the registry proof");
  return header;
}
