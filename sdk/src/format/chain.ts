// The genesis, headers and certificates of docs/reference/formats.md.

import {
  byteList,
  bytes32,
  currencyCode,
  defineFixedBytes,
  defineList,
  defineStructure,
  encodeValue,
  text,
  uint32,
  uint64,
  uint8,
  type ValueOf,
} from "./codec.js";
import { hashBytes } from "./hash.js";
import { hashMembership, membershipCodec, membershipDeltaCodec } from "./membership.js";

const blsSignature = defineFixedBytes(96);

export const currencyCodec = defineStructure({ code: currencyCode, decimal_count: uint8, supply: uint64 });
export type Currency = ValueOf<typeof currencyCodec>;

export const genesisCodec = defineStructure({
  salt: bytes32,
  timestamp_ms: uint64,
  proof_profile: defineStructure({
    name: text,
    transfer_cpu_us: uint64,
    merged_child_cpu_us: uint64,
    proof_size: uint32,
    verify_cpu_us: uint64,
  }),
  membership: membershipCodec,
  currencies: defineList(currencyCodec),
  account_count: uint32,
  state_root: bytes32,
});
export type Genesis = ValueOf<typeof genesisCodec>;

export const headerCodec = defineStructure({
  epoch: uint64,
  height: uint64,
  timestamp_ms: uint64,
  transaction_count: uint32,
  outcome_count: uint32,
  parent_hash: bytes32,
  ordering_id: bytes32,
  state_root: bytes32,
  outcome_root: bytes32,
  next_membership_hash: bytes32,
});
export type Header = ValueOf<typeof headerCodec>;

const rank = defineStructure({ view: uint64, round: uint64 });
const blockReference = defineStructure({ height: uint64, header_hash: bytes32, ordering_id: bytes32 });

export const voteCodec = defineStructure({
  epoch: uint64,
  rank,
  tip: blockReference,
  justify_rank: rank,
  justify_tip: blockReference,
  challenge_root: bytes32,
});

const certificateCodec = defineStructure({
  vote: voteCodec,
  aggregate: defineStructure({ signers: defineStructure({ bits: byteList }), signature: blsSignature }),
});
export type Certificate = ValueOf<typeof certificateCodec>;

export const finalityProofCodec = defineStructure({ headers: defineList(headerCodec), certificate: certificateCodec });
export type FinalityProof = ValueOf<typeof finalityProofCodec>;

export const handoverCodec = defineStructure({ delta: membershipDeltaCodec, finality: finalityProofCodec });
export type Handover = ValueOf<typeof handoverCodec>;

export function computeChainId(genesis: Genesis): string {
  return hashBytes("genesis", encodeValue(genesisCodec, genesis));
}

export function hashHeader(header: Header): string {
  return hashBytes("header", encodeValue(headerCodec, header));
}

export function createGenesisHeader(genesis: Genesis, chainId: string): Header {
  return {
    epoch: "0",
    height: "0",
    timestamp_ms: genesis.timestamp_ms,
    transaction_count: 0,
    outcome_count: 0,
    parent_hash: chainId,
    ordering_id: chainId,
    state_root: genesis.state_root,
    outcome_root: "00".repeat(32),
    next_membership_hash: hashMembership(genesis.membership),
  };
}
