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
  uint8,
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
const aggregator = defineStructure({ identity_key: bytes32, failure_domain: uint32, address: text });
const custodyPolicy = defineStructure({
  signer_count_min: uint32,
  failure_domain_count_min: uint32,
  archive_count_min: uint32,
});

/** Defines a list that has no bytes while it is empty, and that JSON may then omit. Another field has its flag. */
function defineTrailingList<Element>(list: Codec<Element[]>): Codec<Element[] | undefined> {
  return {
    parse(json, path) {
      const elements = json === undefined ? [] : list.parse(json, path);
      return elements.length === 0 ? undefined : elements;
    },
    write(writer, value) {
      if (value?.length) list.write(writer, value);
    },
  };
}

/** Defines a release such as "0.4". It has no bytes if it is absent or `omittedValue`. Another field has its flag. */
function defineTrailingRelease(omittedValue?: string): Codec<string | undefined> {
  return {
    parse(json, path) {
      if (json === undefined || json === omittedValue) return undefined;
      const release = text.parse(json, path);
      const [majorVersion, minorVersion] = /^(0|[1-9]\d*)\.(0|[1-9]\d*)$/.exec(release)?.slice(1) ?? [];
      for (const part of [majorVersion, minorVersion]) uint32.parse(Number(part), path);
      return release;
    },
    write(writer, value) {
      for (const part of value?.split(".") ?? []) uint32.write(writer, Number(part));
    },
  };
}

const initialRelease = "0.3";

const membershipFields = defineStructure({
  epoch: uint64,
  validators: defineList(validator),
  producers: defineList(producer),
  provers: defineList(prover),
  custody_policy: custodyPolicy,
  governance_keys: defineList(bytes32),
  governance_threshold: uint32,
  aggregators: defineTrailingList(defineList(aggregator)),
  release: defineTrailingRelease(initialRelease),
});
export type Membership = ValueOf<typeof membershipFields>;

const thresholdAggregatorFlag = 2 ** 31;
const thresholdReleaseFlag = 2 ** 30;

export const membershipCodec: Codec<Membership> = {
  parse: (json, path) => membershipFields.parse(json, path),
  write(writer, value) {
    const flags =
      (value.aggregators?.length ? thresholdAggregatorFlag : 0) + (value.release ? thresholdReleaseFlag : 0);
    membershipFields.write(writer, { ...value, governance_threshold: value.governance_threshold + flags });
  },
};

export interface SlotUpdate<Member> {
  index: number;
  member?: Member;
}

function defineSlotUpdates<Member>(member: Codec<Member>): Codec<SlotUpdate<Member>[]> {
  return defineList(
    defineStructure({ index: uint32, member: defineOptional<unknown>(member) }) as Codec<SlotUpdate<Member>>,
  );
}

const deltaPrefixFields = {
  epoch: uint64,
  validators: defineSlotUpdates(validator),
  producers: defineSlotUpdates(producer),
  provers: defineSlotUpdates(prover),
  custody_policy: defineOptional(custodyPolicy),
};
const deltaPrefix = defineStructure(deltaPrefixFields);
const governanceUpdate = defineStructure({ keys: defineList(bytes32), threshold: uint32 });
const aggregatorUpdates = defineTrailingList(defineSlotUpdates(aggregator));
const releaseUpdate = defineTrailingRelease();
const deltaFields = defineStructure({
  ...deltaPrefixFields,
  governance: defineOptional(governanceUpdate),
  aggregators: aggregatorUpdates,
  release: releaseUpdate,
});
export type MembershipDelta = ValueOf<typeof deltaFields>;

const deltaAggregatorFlag = 2;
const deltaReleaseFlag = 4;

export const membershipDeltaCodec: Codec<MembershipDelta> = {
  parse: (json, path) => deltaFields.parse(json, path),
  write(writer, value) {
    deltaPrefix.write(writer, value);
    const flags = (value.aggregators?.length ? deltaAggregatorFlag : 0) + (value.release ? deltaReleaseFlag : 0);
    uint8.write(writer, Number(value.governance !== undefined) + flags);
    if (value.governance) governanceUpdate.write(writer, value.governance);
    aggregatorUpdates.write(writer, value.aggregators);
    releaseUpdate.write(writer, value.release);
  },
};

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
const vacantAggregator = { identity_key: zeroKey, failure_domain: 0, address: "" };

export function hashMembership(membership: Membership): string {
  return hashBytes("membership", encodeValue(membershipCodec, membership));
}

/** Checks only the delta's form. The caller compares the result's hash with a final header. */
export function applyMembershipDelta(membership: Membership, delta: MembershipDelta): Membership {
  const aggregators = applySlotUpdates(membership.aggregators ?? [], delta.aggregators ?? [], vacantAggregator);
  const release = delta.release ?? membership.release;
  return {
    epoch: String(BigInt(membership.epoch) + 1n),
    validators: applySlotUpdates(membership.validators, delta.validators, vacantValidator),
    producers: applySlotUpdates(membership.producers, delta.producers, vacantProducer),
    provers: applySlotUpdates(membership.provers, delta.provers, vacantProver),
    custody_policy: delta.custody_policy ?? membership.custody_policy,
    governance_keys: delta.governance?.keys ?? membership.governance_keys,
    governance_threshold: delta.governance?.threshold ?? membership.governance_threshold,
    ...(aggregators.length > 0 && { aggregators }),
    ...(release !== undefined && { release }),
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
