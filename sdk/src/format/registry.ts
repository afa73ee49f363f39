// The registry of docs/internals/ledger.md: currencies, supplies, roles and generations.

import { VerificationError } from "../errors.js";
import { currencyCodec, finalityProofCodec } from "./chain.js";
import {
  boolean,
  bytes32,
  currencyCode,
  defineDefaulted,
  defineEnumeration,
  defineList,
  defineOptional,
  defineStructure,
  encodeValue,
  uint32,
  uint64,
  uint8,
  type ValueOf,
} from "./codec.js";
import { hashBytes } from "./hash.js";
import { governanceSignaturesCodec } from "./membership.js";

const assignmentsCodec = defineList(
  defineStructure({
    role: defineEnumeration(["issuer", "compliance_authority", "registrar"]),
    account_id: uint32,
    currency: defineOptional(currencyCode),
  }),
);
export type RoleAssignment = ValueOf<typeof assignmentsCodec>[number];

const generationCodec = defineStructure({
  number: uint64,
  lock_height: uint64,
  lock_header_hash: bytes32,
  first_retired_account: uint32,
  retired_account_count: uint32,
  suspends_openings: boolean,
  keeps_certificates: boolean,
});
/** A declared possible loss of the blocks above `lock_height`. `number` is the view floor of its recovery. */
export type Generation = ValueOf<typeof generationCodec>;

const generationsCodec = defineList(generationCodec);
const registryFields = { sequence: uint64, currencies: defineList(currencyCodec), roles: assignmentsCodec };
const registryCodec = defineStructure({ ...registryFields, generations: defineDefaulted(generationsCodec, []) });
const generationlessRegistryCodec = defineStructure(registryFields);
/** In the encoded sequence, this bit says that the generations follow. */
const hasGenerationsBit = 1n << 63n;

export const registryChangeCodec = defineStructure({
  delta: defineStructure({
    epoch: uint64,
    sequence: uint64,
    currencies: defineList(defineStructure({ code: currencyCode, decimal_count: uint8 })),
    grants: assignmentsCodec,
    revocations: assignmentsCodec,
  }),
  signatures: governanceSignaturesCodec,
});

export const registryProofCodec = defineStructure({
  proof: defineStructure({ registry: registryCodec, account_count: uint32, tree_root: bytes32 }),
  finality: finalityProofCodec,
});
export type RegistryProof = ValueOf<typeof registryProofCodec>;

export function hashRegistry(registry: ValueOf<typeof registryCodec>): string {
  const sequence = BigInt(registry.sequence);
  if (sequence >= hasGenerationsBit) throw new VerificationError("proof_invalid", "sequence is not below 2^63");
  if (!registry.generations?.length) return hashBytes("registry", encodeValue(generationlessRegistryCodec, registry));
  const flaggedSequence = String(sequence | hasGenerationsBit);
  return hashBytes("registry", encodeValue(registryCodec, { ...registry, sequence: flaggedSequence }));
}
