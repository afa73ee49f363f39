// Membership changes as faults. A replaced node keeps running with its retired key until the fault is healed.
import { randomBytes } from "node:crypto";
import type { Membership } from "../format/api.js";
import { parseNodeIndex } from "../format/membership.js";
import { createKeyPair } from "../format/transaction.js";
import {
  createStakeChange,
  createValidator,
  type DeltaFields,
  findFreeSlot,
  type Governor,
} from "../recorder/governor.js";
import { createRange, requireValue } from "../support/collections.js";
import { getNextRelease } from "./releases.js";

export const MEMBERSHIP_ACTIONS = [
  "change-stake",
  "rotate-keys",
  "append",
  "remove",
  "replace",
  "activate-release",
] as const;
export type MembershipAction = (typeof MEMBERSHIP_ACTIONS)[number];

export interface MembershipPlan {
  /** Changes that race for the current epoch. */
  alternatives: DeltaFields[];
  /** The change that heals the fault. */
  followUp?: DeltaFields;
  /** By node name: the seed with which it starts afterwards, on an empty disk. */
  newSeeds?: Map<string, Buffer>;
}

function createReplacement(membership: Membership, newSeeds: Map<string, Buffer>): DeltaFields {
  const listUpdates = <T>(role: string, slots: T[], replaceKey: (member: T, seed: Buffer) => T) =>
    slots.flatMap((member, index) => {
      const seed = newSeeds.get(`${role}-${index}`);
      return seed ? [{ index, member: replaceKey(member, seed) }] : [];
    });
  const getKey = (seed: Buffer) => createKeyPair(seed).publicKey;
  return {
    validators: listUpdates("validator", membership.validators, ({ address }, seed) => createValidator(seed, address)),
    producers: listUpdates("producer", membership.producers, (member, seed) => ({
      ...member,
      identity_key: getKey(seed),
    })),
    provers: listUpdates("prover", membership.provers, (member, seed) => ({ ...member, proving_key: getKey(seed) })),
  };
}

export function planMembershipFault(action: MembershipAction, names: string[], governor: Governor): MembershipPlan {
  const { membership } = governor.client;
  const getIndex = () => parseNodeIndex(requireValue(names[0], `the target of ${action}`));
  const newSeeds = new Map(names.map((name) => [name, randomBytes(32)]));
  switch (action) {
    case "change-stake":
      return {
        alternatives: [getIndex(), governor.drawValidatorIndex()].map((index) => createStakeChange(membership, index)),
      };
    case "rotate-keys":
      return {
        alternatives: [
          { governance: { keys: createRange(3).map(() => governor.addKey(randomBytes(32))), threshold: 2 } },
        ],
      };
    case "append": {
      const index = findFreeSlot(membership);
      const validators = [{ index, member: createValidator(randomBytes(32), "") }];
      return { alternatives: [{ validators }], followUp: { validators: [{ index }] } };
    }
    case "remove":
      return {
        alternatives: [{ validators: [{ index: getIndex() }] }],
        followUp: createReplacement(membership, newSeeds),
        newSeeds,
      };
    case "activate-release":
      return { alternatives: [{ release: getNextRelease(membership) }] };
    case "replace":
      return { alternatives: [createReplacement(membership, newSeeds)], newSeeds };
  }
}
