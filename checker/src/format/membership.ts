// The memberships, deltas and governance signatures of docs/reference/formats.md.
import type { Delta, GovernanceSignature, Hex, Member, Membership, MembershipChange, SlotUpdate } from "./api.js";
import type { Uint64 } from "./api.js";
import { encodeList, encodeOptional, encodeString, encodeUint32, encodeUint64, encodeUint8 } from "./encoding.js";
import { hashParts, parseHex, ZERO_HASH } from "./encoding.js";

export const MEMBER_LISTS = ["validators", "producers", "provers"] as const;
export type MemberList = (typeof MEMBER_LISTS)[number];

const VACANT_SLOTS = {
  validators: {
    identity_key: ZERO_HASH,
    voting_key: "00".repeat(48),
    proof_of_possession: "00".repeat(96),
    stake: "0",
    address: "",
  },
  producers: { identity_key: ZERO_HASH, is_archive: false, failure_domain: 0, address: "" },
  provers: { proving_key: ZERO_HASH, home_producer: 0, address: "" },
  aggregators: { identity_key: ZERO_HASH, failure_domain: 0, address: "" },
};

export function getMemberKey(member: Member): Hex {
  return "proving_key" in member ? member.proving_key : member.identity_key;
}

export function isOccupied(member: Member | undefined): boolean {
  return member !== undefined && getMemberKey(member) !== ZERO_HASH;
}

export function isReplica(name: string): boolean {
  return name.startsWith("replica-");
}

/** Returns whether the node with `name` has the client API. */
export function servesClients(name: string): boolean {
  return name.startsWith("producer-") || isReplica(name);
}

/** Returns the index in a node name such as producer-2. */
export function parseNodeIndex(name: string): number {
  return Number(name.split("-")[1]);
}

function encodeMemberFields(member: Member): Buffer[] {
  if ("home_producer" in member) return [encodeUint32(member.home_producer)];
  if ("is_archive" in member) return [encodeUint8(member.is_archive), encodeUint32(member.failure_domain)];
  if ("failure_domain" in member) return [encodeUint32(member.failure_domain)];
  return [parseHex(member.voting_key, 48), parseHex(member.proof_of_possession, 96), encodeUint64(member.stake)];
}

function encodeMember(member: Member): Buffer[] {
  return [parseHex(getMemberKey(member)), ...encodeMemberFields(member), encodeString(member.address)];
}

function encodePolicy(policy: Membership["custody_policy"]): Buffer[] {
  return [policy.signer_count_min, policy.failure_domain_count_min, policy.archive_count_min].map(encodeUint32);
}

function encodeGovernance({ keys, threshold }: NonNullable<Delta["governance"]>): Buffer[] {
  return [encodeList(keys, (key) => [parseHex(key)]), encodeUint32(threshold)];
}

export function getRelease({ release = "0.3" }: Membership): string {
  return release;
}

export function parseRelease(release: string): number[] {
  return release.split(".").map(Number);
}

function encodeRelease(release: string | undefined): Buffer[] {
  return release ? parseRelease(release).map(encodeUint32) : [];
}

export function encodeMembership(membership: Membership): Buffer[] {
  const { aggregators = [], release } = membership;
  const threshold = membership.governance_threshold + (aggregators.length > 0 ? 2 ** 31 : 0) + (release ? 2 ** 30 : 0);
  return [
    encodeUint64(membership.epoch),
    ...MEMBER_LISTS.map((list) => encodeList<Member>(membership[list], encodeMember)),
    ...encodePolicy(membership.custody_policy),
    ...encodeGovernance({ keys: membership.governance_keys, threshold }),
    ...(aggregators.length > 0 ? [encodeList<Member>(aggregators, encodeMember)] : []),
    ...encodeRelease(release),
  ];
}

export function hashMembership(membership: Membership): Hex {
  return hashParts("membership", encodeMembership(membership));
}

export function encodeDelta(delta: Delta): Buffer {
  const encodeUpdate = ({ index, member }: SlotUpdate<Member>) => [
    encodeUint32(index),
    ...encodeOptional(member, encodeMember),
  ];
  const { governance, aggregators = [], release } = delta;
  return Buffer.concat([
    encodeUint64(delta.epoch),
    ...MEMBER_LISTS.map((list) => encodeList(delta[list], encodeUpdate)),
    ...encodeOptional(delta.custody_policy, encodePolicy),
    encodeUint8((governance ? 1 : 0) + (aggregators.length > 0 ? 2 : 0) + (release ? 4 : 0)),
    ...(governance ? encodeGovernance(governance) : []),
    ...(aggregators.length > 0 ? [encodeList(aggregators, encodeUpdate)] : []),
    ...encodeRelease(release),
  ]);
}

export function isSameDelta(first: Delta, second: Delta): boolean {
  return encodeDelta(first).equals(encodeDelta(second));
}

export function encodeGovernanceSignatures(signatures: GovernanceSignature[]): Buffer {
  return encodeList(signatures, ({ key_index, signature }) => [encodeUint32(key_index), parseHex(signature, 64)]);
}

export function encodeChange({ delta, signatures }: MembershipChange): Buffer {
  return Buffer.concat([encodeDelta(delta), encodeGovernanceSignatures(signatures)]);
}

/** Returns the generation that governance signs while payments are not suspended. */
export function selectGovernanceGeneration(membership: Membership, generation: Uint64 = "0"): Uint64 {
  return membership.release === undefined ? "0" : generation;
}

export function bindClaimToGeneration(claim: Hex, generation: Uint64): Buffer {
  if (generation === "0") return parseHex(claim);
  return parseHex(hashParts("generation claim", [encodeUint64(generation), parseHex(claim)]));
}

export function computeGovernanceMessage(chainId: Hex, delta: Delta, generation: Uint64 = "0"): Buffer {
  return bindClaimToGeneration(hashParts("governance", [parseHex(chainId), encodeDelta(delta)]), generation);
}

export function createDelta(epoch: string, fields: Partial<Delta>): Delta {
  return { epoch, validators: [], producers: [], provers: [], ...fields };
}

function updateSlots<T>(slots: T[], updates: SlotUpdate<T>[], vacantSlot: T): T[] {
  const result = [...slots];
  let previousIndex = -1;
  for (const { index, member } of updates) {
    if (index <= previousIndex || index > result.length)
      throw new Error(`slot index ${index} is out of order or range`);
    result[index] = member ?? vacantSlot;
    previousIndex = index;
  }
  return result;
}

/** Throws if a slot index is invalid. The other rules are in change-rules.ts. */
export function applyDelta(membership: Membership, delta: Delta): Membership {
  const aggregators = updateSlots(membership.aggregators ?? [], delta.aggregators ?? [], VACANT_SLOTS.aggregators);
  const release = delta.release ?? membership.release;
  return {
    epoch: String(BigInt(membership.epoch) + 1n),
    validators: updateSlots(membership.validators, delta.validators, VACANT_SLOTS.validators),
    producers: updateSlots(membership.producers, delta.producers, VACANT_SLOTS.producers),
    provers: updateSlots(membership.provers, delta.provers, VACANT_SLOTS.provers),
    custody_policy: delta.custody_policy ?? membership.custody_policy,
    governance_keys: delta.governance?.keys ?? membership.governance_keys,
    governance_threshold: delta.governance?.threshold ?? membership.governance_threshold,
    ...(aggregators.length > 0 && { aggregators }),
    ...(release !== undefined && { release }),
  };
}

/** Returns the stake of the validators that `isIncluded` selects by index. */
export function sumStakes({ validators }: Membership, isIncluded: (index: number) => boolean = () => true): bigint {
  return validators.reduce((sum, { stake }, index) => (isIncluded(index) ? sum + BigInt(stake) : sum), 0n);
}

export function hasQuorum(membership: Membership, isIncluded: (index: number) => boolean): boolean {
  return 3n * sumStakes(membership, isIncluded) > 2n * sumStakes(membership);
}

/** Returns whether the holders that `isIncluded` selects by index satisfy the custody policy. */
export function hasCustody(
  { producers, custody_policy: policy }: Membership,
  isIncluded: (index: number) => boolean,
): boolean {
  const holders = producers.filter((holder, index) => isOccupied(holder) && isIncluded(index));
  return (
    holders.length >= policy.signer_count_min &&
    new Set(holders.map((holder) => holder.failure_domain)).size >= policy.failure_domain_count_min &&
    holders.filter((holder) => holder.is_archive).length >= policy.archive_count_min
  );
}
