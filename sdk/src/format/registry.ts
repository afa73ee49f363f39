// The registry of docs/ledger.md: currencies, supplies and roles.

import { currencyCodec, finalityProofCodec } from "./chain.js";
import {
  bytes32,
  currencyCode,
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

const registryCodec = defineStructure({
  sequence: uint64,
  currencies: defineList(currencyCodec),
  roles: assignmentsCodec,
});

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
  return hashBytes("registry", encodeValue(registryCodec, registry));
}
