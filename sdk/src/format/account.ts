// The accounts of docs/internals/ledger.md, and their proofs.

import { VerificationError } from "../errors.js";
import { finalityProofCodec } from "./chain.js";
import {
  boolean,
  byteList,
  bytes32,
  currencyCode,
  defineEnumeration,
  defineList,
  defineOptional,
  defineStructure,
  encodeValue,
  uint16,
  uint32,
  uint64,
  uint8,
  type ValueOf,
} from "./codec.js";
import { hashBytes } from "./hash.js";
import { attemptStates, paymentIdCodec } from "./payment-id.js";

const nonceRangeCodec = defineStructure({ first: uint64, last: uint64 });
export type NonceRange = ValueOf<typeof nonceRangeCodec>;

const accountModes = ["legacy", "importing", "ids", "placeholder"] as const;
/** Only an account in the mode `ids` pays by idempotency key. */
export type AccountMode = (typeof accountModes)[number];

const sectionsCodec = defineList(defineStructure({ type: uint8, hash: bytes32 }));
export type AccountSection = ValueOf<typeof sectionsCodec>[number];

const accountCodec = defineStructure({
  key: bytes32,
  balance: uint64,
  currency: currencyCode,
  is_registrar: boolean,
  next_nonce: uint64,
  used_nonces: defineList(nonceRangeCodec),
  salt: defineOptional(uint64),
  omitted_nonces: defineOptional(defineList(nonceRangeCodec)),
  nonce_tree: defineOptional(byteList),
  is_frozen: defineOptional(boolean),
  mode: defineOptional(defineEnumeration(accountModes)),
  sections: defineOptional(sectionsCodec),
  entry_count: defineOptional(uint64),
});
export type Account = ValueOf<typeof accountCodec>;

const pathFields = {
  account_id: uint32,
  account_count: uint32,
  siblings: defineList(bytes32),
  registry_hash: defineOptional(bytes32),
};

export const accountProofCodec = defineStructure({
  proof: defineStructure({ ...pathFields, account: accountCodec }),
  finality: finalityProofCodec,
});
export type AccountProof = ValueOf<typeof accountProofCodec>;
/** What leads from an account's leaf to a state root. */
export type AccountPath = Omit<AccountProof["proof"], "account">;

const idStatusCodec = defineStructure({ id: paymentIdCodec, attempt: uint16, state: defineEnumeration(attemptStates) });
export type IdStatus = ValueOf<typeof idStatusCodec>;

export const idProofCodec = defineStructure({
  proof: defineStructure({
    ...pathFields,
    statuses: defineList(idStatusCodec),
    base_hash: bytes32,
    sections: defineOptional(sectionsCodec),
    account: defineOptional(accountCodec),
    id_trie: byteList,
  }),
  finality: finalityProofCodec,
});
export type IdProof = ValueOf<typeof idProofCodec>;

const accountLeafCodec = defineStructure({
  key: bytes32,
  balance: uint64,
  next_nonce: uint64,
  currency: currencyCode,
  flags: uint8,
  reserved: uint32,
  salt: uint64,
});

/** Returns the hash of the account without its sections. */
export function hashAccountBase(account: Account, nonceTreeRoot: string | undefined): string {
  const flags =
    Number(account.is_registrar) + (account.is_frozen ? 2 : 0) + 4 * accountModes.indexOf(account.mode ?? "legacy");
  const fields = { ...account, flags, reserved: 0, salt: account.salt ?? "0" };
  if (nonceTreeRoot !== undefined) {
    const block = encodeValue(accountLeafCodec, { ...fields, next_nonce: "0" });
    return hashBytes("nonce tree account", Buffer.concat([block, Buffer.from(nonceTreeRoot, "hex")]));
  }
  const ranges = account.used_nonces.map((range) => encodeValue(nonceRangeCodec, range));
  return hashBytes("account", Buffer.concat([encodeValue(accountLeafCodec, fields), ...ranges]));
}

const entryCountSectionType = 4;

/** Returns `sections` with that of `entry_count`. A hash in its place would hide the count. */
export function listAllSections({ sections = [], salt = "0", entry_count: count = "0" }: Account): AccountSection[] {
  if (sections.some(({ type }) => type === entryCountSectionType)) {
    throw new VerificationError(
      "proof_invalid",
      `sections has type ${entryCountSectionType}, which only entry_count gives`,
    );
  }
  if (count === "0") return sections;
  const hash = hashBytes("entry count", Buffer.concat([encodeValue(uint64, salt), encodeValue(uint64, count)]));
  const laterIndex = sections.findIndex(({ type }) => type > entryCountSectionType);
  const index = laterIndex < 0 ? sections.length : laterIndex;
  return [...sections.slice(0, index), { type: entryCountSectionType, hash }, ...sections.slice(index)];
}

export function hashAccountLeaf(baseHash: string, sections: AccountSection[] = []): string {
  if (sections.length === 0) return baseHash;
  if (sections.some(({ type }, index) => type <= (sections[index - 1]?.type ?? -1))) {
    throw new VerificationError("proof_invalid", "the types of sections do not ascend");
  }
  const countSize = 4;
  const sectionsHash = hashBytes("account sections", encodeValue(sectionsCodec, sections).subarray(countSize));
  return hashBytes("extended account", Buffer.from(baseHash + sectionsHash, "hex"));
}

export function hashStateRoot(accountCount: number, treeRoot: string, registryHash = ""): string {
  return hashBytes(
    "state root",
    Buffer.concat([encodeValue(uint32, accountCount), Buffer.from(treeRoot + registryHash, "hex")]),
  );
}
