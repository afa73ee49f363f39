import { VerificationError } from "../errors.js";
import {
  boolean,
  bytes32,
  type Codec,
  defineFixedBytes,
  defineList,
  defineOptional,
  defineStructure,
  encodeValue,
  text,
  uint32,
  uint64,
  type ValueOf,
} from "./codec.js";
import { hashBytes } from "./hash.js";

const validator = defineStructure({
  identity_key: bytes32,
  voting_key: defineFixedBytes(48),
  proof_of_possession: defineFixedBytes(96),
  stake: uint64,
  address: text,
});
const producer = defineStructure({ identity_key: bytes32, is_archive: boolean, failure_domain: uint32, address: text });
const prover = defineStructure({ proving_key: bytes32, home_producer: uint32, address: text });
const custodyPolicy = defineStructure({
  signer_count_min: uint32,
  failure_domain_count_min: uint32,
  archive_count_min: uint32,
});

export const membershipCodec = defineStructure({
  epoch: uint64,
  validators: defineList(validator),
  producers: defineList(producer),
  provers: defineList(prover),
  custody_policy: custodyPolicy,
  governance_keys: defineList(bytes32),
  governance_threshold: uint32,
});
export type Membership = ValueOf<typeof membershipCodec>;

export interface SlotUpdate<Member> {
  index: number;
  member?: Member;
}

function defineSlotUpdates<Member>(member: Codec<Member>): Codec<SlotUpdate<Member>[]> {
  return defineList(
    defineStructure({ index: uint32, member: defineOptional<unknown>(member) }) as Codec<SlotUpdate<Member>>,
  );
}

export const membershipDeltaCodec = defineStructure({
  epoch: uint64,
  validators: defineSlotUpdates(validator),
  producers: defineSlotUpdates(producer),
  provers: defineSlotUpdates(prover),
  custody_policy: defineOptional(custodyPolicy),
  governance: defineOptional(defineStructure({ keys: defineList(bytes32), threshold: uint32 })),
});
export type MembershipDelta = ValueOf<typeof membershipDeltaCodec>;

export const governanceSignaturesCodec = defineList(
  defineStructure({ key_index: uint32, signature: defineFixedBytes(64) }),
);

export const membershipChangeCodec = defineStructure({
  delta: membershipDeltaCodec,
  signatures: governanceSignaturesCodec,
});

const zeroKey = "00".repeat(32);
const vacantValidator = {
  identity_key: zeroKey,
  voting_key: "00".repeat(48),
  proof_of_possession: "00".repeat(96),
  stake: "0",
  address: "",
};
const vacantProducer = { identity_key: zeroKey, is_archive: false, failure_domain: 0, address: "" };
const vacantProver = { proving_key: zeroKey, home_producer: 0, address: "" };

/** Returns the identity keys of the producers and archives, by slot index. */
export function listHolders({ producers }: Membership): Map<number, string> {
  return new Map(producers.flatMap(({ identity_key: key }, index) => (key === zeroKey ? [] : [[index, key] as const])));
}

export function hashMembership(membership: Membership): string {
  return hashBytes("membership", encodeValue(membershipCodec, membership));
}

/** Checks only the delta's form. The caller compares the result's hash with a final header. */
export function applyMembershipDelta(membership: Membership, delta: MembershipDelta): Membership {
  return {
    epoch: String(BigInt(membership.epoch) + 1n),
    validators: applySlotUpdates(membership.validators, delta.validators, vacantValidator),
    producers: applySlotUpdates(membership.producers, delta.producers, vacantProducer),
    provers: applySlotUpdates(membership.provers, delta.provers, vacantProver),
    custody_policy: delta.custody_policy ?? membership.custody_policy,
    governance_keys: delta.governance?.keys ?? membership.governance_keys,
    governance_threshold: delta.governance?.threshold ?? membership.governance_threshold,
  };
}

function applySlotUpdates<Member>(members: Member[], updates: SlotUpdate<Member>[], vacantMember: Member): Member[] {
  const result = [...members];
  let previousIndex = -1;
  for (const { index, member } of updates) {
    if (index <= previousIndex || index > result.length) {
      throw new VerificationError("handover_invalid", `slot index ${index} is out of order or leaves a gap`);
    }
    result[index] = member ?? vacantMember;
    previousIndex = index;
  }
  return result;
}
