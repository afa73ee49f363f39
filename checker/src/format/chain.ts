// The hashes of the genesis, headers, votes, outcome records and accounts.
import { readFileSync } from "node:fs";
import type { Account, BlockReference, Genesis, Header, Hex, NonceRange, OutcomeRecord, Rank, Vote } from "./api.js";
import type { AccountSection } from "./api.js";
import { ACCOUNT_MODES, OUTCOMES } from "./api.js";
import { encodeRecoveryState, encodeSignerState } from "./controls.js";
import {
  encodeList,
  encodeString,
  encodeUint32,
  encodeUint64,
  encodeUint8,
  hashParts,
  parseHex,
  ZERO_HASH,
} from "./encoding.js";
import { encodeMembership, hashMembership } from "./membership.js";
import { decodeNonceTree, joinIntervals, type NonceInterval } from "./nonce-tree.js";
import { encodeCurrency } from "./registry.js";

const RESERVATION_SECTION = 1;
const SIGNER_SECTION = 2;
const RECOVERY_SECTION = 3;
const ENTRY_COUNT_SECTION = 4;

export interface Chain {
  genesis: Genesis;
  chainId: Hex;
  genesisHeader: Header;
}

export function createChain(genesis: Genesis): Chain {
  const profile = genesis.proof_profile;
  const chainId = hashParts("genesis", [
    parseHex(genesis.salt),
    encodeUint64(genesis.timestamp_ms),
    encodeString(profile.name),
    encodeUint64(profile.transfer_cpu_us),
    encodeUint64(profile.merged_child_cpu_us),
    encodeUint32(profile.proof_size),
    encodeUint64(profile.verify_cpu_us),
    ...encodeMembership(genesis.membership),
    encodeList(genesis.currencies, encodeCurrency),
    encodeUint32(genesis.account_count),
    parseHex(genesis.state_root),
  ]);
  const genesisHeader = {
    epoch: 0,
    height: 0,
    timestamp_ms: genesis.timestamp_ms,
    transaction_count: 0,
    outcome_count: 0,
    parent_hash: chainId,
    ordering_id: chainId,
    state_root: genesis.state_root,
    outcome_root: ZERO_HASH,
    next_membership_hash: hashMembership(genesis.membership),
  };
  return { genesis, chainId, genesisHeader };
}

export function readChain(genesisFile: string): Chain {
  return createChain(JSON.parse(readFileSync(genesisFile, "utf8")) as Genesis);
}

export function hashHeader(header: Header): Hex {
  const { parent_hash, ordering_id, state_root, outcome_root, next_membership_hash } = header;
  return hashParts("header", [
    ...[header.epoch, header.height, header.timestamp_ms].map(encodeUint64),
    ...[header.transaction_count, header.outcome_count].map(encodeUint32),
    ...[parent_hash, ordering_id, state_root, outcome_root, next_membership_hash].map((hash) => parseHex(hash)),
  ]);
}

function encodeRankAndTip(rank: Rank, tip: BlockReference): Buffer[] {
  return [
    ...[rank.view, rank.round, tip.height].map(encodeUint64),
    parseHex(tip.header_hash),
    parseHex(tip.ordering_id),
  ];
}

export function hashVote(chain: Chain, vote: Vote): Hex {
  return hashParts("vote", [
    parseHex(chain.chainId),
    encodeUint64(vote.epoch),
    ...encodeRankAndTip(vote.rank, vote.tip),
    ...encodeRankAndTip(vote.justify_rank, vote.justify_tip),
    parseHex(vote.challenge_root),
  ]);
}

export function hashOutcomeRecord(record: OutcomeRecord): Hex {
  const parts = [
    parseHex(record.transaction_hash),
    encodeUint32(record.sender),
    encodeUint64(record.first_nonce),
    encodeUint64(record.last_nonce),
    encodeUint8(OUTCOMES.indexOf(record.outcome)),
    encodeUint32(record.opened_account),
  ];
  return hashParts("outcome", parts, 64);
}

function parseRanges(ranges: NonceRange[]): NonceInterval[] {
  return ranges.map(({ first, last }) => [BigInt(first), BigInt(last)]);
}

export function listUsedNonces({ next_nonce, used_nonces }: Account): NonceInterval[] {
  const prefix: NonceInterval[] = BigInt(next_nonce) > 0n ? [[0n, BigInt(next_nonce) - 1n]] : [];
  return [...prefix, ...parseRanges(used_nonces)];
}

export function listOmittedNonces({ omitted_nonces = [] }: Account): NonceInterval[] {
  return joinIntervals(parseRanges(omitted_nonces));
}

/** Throws if the account's lists of nonces differ from what its hash binds. */
export function hashAccountBase(account: Account): Hex {
  const tree = account.nonce_tree ? decodeNonceTree(account.nonce_tree) : undefined;
  if (String(listOmittedNonces(account)) !== String(tree?.omitted ?? []))
    throw new Error("omitted_nonces differs from nonce_tree");
  if (tree && String(listUsedNonces(account)) !== String(tree.used))
    throw new Error("the used nonces differ from nonce_tree");
  const fields = [
    parseHex(account.key),
    encodeUint64(account.balance),
    encodeUint64(tree ? 0 : account.next_nonce),
    Buffer.from(account.currency),
    encodeUint8(
      Number(account.is_registrar) + (account.is_frozen ? 2 : 0) + 4 * ACCOUNT_MODES.indexOf(account.mode ?? "legacy"),
    ),
    Buffer.alloc(4),
    encodeUint64(account.salt ?? 0),
  ];
  return tree
    ? hashParts("nonce tree account", [...fields, parseHex(tree.rootHash)])
    : hashParts("account", [...fields, ...parseRanges(account.used_nonces).flat().map(encodeUint64)]);
}

/** Throws unless the types of `sections` ascend strictly. */
export function hashAccountLeaf(baseHash: Hex, sections: AccountSection[]): Hex {
  if (sections.length === 0) return baseHash;
  if (sections.some(({ type }, index) => type <= (sections[index - 1]?.type ?? -1)))
    throw new Error("the types of sections do not ascend");
  const sectionParts = sections.flatMap(({ type, hash }) => [encodeUint8(type), parseHex(hash)]);
  return hashParts("extended account", [parseHex(baseHash), parseHex(hashParts("account sections", sectionParts))]);
}

export function hashAccount(account: Account): Hex {
  const sections = [...(account.sections ?? [])];
  const addSection = (type: number, domain: string, parts: Buffer[] | undefined) => {
    if (sections.some((section) => section.type === type))
      throw new Error(`an account lists the section of its ${domain}`);
    if (!parts) return;
    const hash = hashParts(domain, [encodeUint64(account.salt ?? "0"), ...parts]);
    sections.splice(sections.filter((section) => section.type < type).length, 0, { type, hash });
  };
  const { entry_count: entryCount, reservations: summary } = account;
  addSection(
    RESERVATION_SECTION,
    "reservations",
    summary && [encodeUint32(summary.count), encodeUint64(summary.amount), parseHex(summary.root)],
  );
  const { signers, recovery } = account.controls ?? {};
  addSection(SIGNER_SECTION, "signers", signers && encodeSignerState(signers));
  addSection(RECOVERY_SECTION, "key recovery", recovery && encodeRecoveryState(recovery));
  addSection(ENTRY_COUNT_SECTION, "entry count", entryCount === undefined ? undefined : [encodeUint64(entryCount)]);
  return hashAccountLeaf(hashAccountBase(account), sections);
}

export function findIdRoot(sections: AccountSection[] = []): Hex | undefined {
  return sections.find(({ type }) => type === 0)?.hash;
}

export function hashStateRoot(accountCount: number, treeRoot: Hex, registryHash?: Hex): Hex {
  const registryParts = registryHash === undefined ? [] : [parseHex(registryHash)];
  return hashParts("state root", [encodeUint32(accountCount), parseHex(treeRoot), ...registryParts]);
}

export function isNonceUnused(account: Account, nonce: bigint): boolean {
  return [...listUsedNonces(account), ...listOmittedNonces(account)].every(
    ([first, last]) => nonce < first || last < nonce,
  );
}
