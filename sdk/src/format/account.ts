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
import { controlsCodec, recoveryStateCodec, signerStateCodec } from "./controls.js";
import { hashBytes } from "./hash.js";
import { attemptStates, paymentIdCodec } from "./payment-id.js";

const nonceRangeCodec = defineStructure({ first: uint64, last: uint64 });
export type NonceRange = ValueOf<typeof nonceRangeCodec>;

const accountModes = ["legacy", "importing", "ids", "placeholder"] as const;
/** Only an account in the mode `ids` pays by idempotency key. */
export type AccountMode = (typeof accountModes)[number];

const sectionsCodec = defineList(defineStructure({ type: uint8, hash: bytes32 }));
export type AccountSection = ValueOf<typeof sectionsCodec>[number];

const reservationsCodec = defineStructure({ count: uint32, amount: uint64, root: bytes32 });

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
  reservations: defineOptional(reservationsCodec),
  controls: defineOptional(controlsCodec),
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

const reservationSectionType = 1;
const signerSectionType = 2;
const recoverySectionType = 3;
const entryCountSectionType = 4;

/** Returns `sections` with those of `reservations`, `controls` and `entry_count`. A hash in their place would hide them. */
export function listAllSections(account: Account): AccountSection[] {
  const { salt = "0", entry_count: count = "0", reservations, controls: { signers, recovery } = {} } = account;
  const sections = [...(account.sections ?? [])];
  const addSection = (type: number, domain: string, bytes: Buffer | undefined) => {
    if (sections.some((section) => section.type === type)) {
      throw new VerificationError("proof_invalid", `sections has type ${type}, which only the account's fields give`);
    }
    if (bytes === undefined) return;
    const hash = hashBytes(domain, Buffer.concat([encodeValue(uint64, salt), bytes]));
    sections.splice(sections.filter((section) => section.type < type).length, 0, { type, hash });
  };
  addSection(reservationSectionType, "reservations", reservations && encodeValue(reservationsCodec, reservations));
  addSection(signerSectionType, "signers", signers && encodeValue(signerStateCodec, signers));
  addSection(recoverySectionType, "key recovery", recovery && encodeValue(recoveryStateCodec, recovery));
  addSection(entryCountSectionType, "entry count", count === "0" ? undefined : encodeValue(uint64, count));
  return sections;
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
