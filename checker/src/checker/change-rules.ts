// The rules of a membership change, from docs/operate/membership.md and docs/reference/formats.md.
import type { Delta, GovernanceSignature, Hex, Member, Membership, MembershipChange } from "../format/api.js";
import { applyDelta, computeGovernanceMessage, encodeDelta, getMemberKey, hasCustody } from "../format/membership.js";
import { getRelease, hasQuorum, isOccupied, MEMBER_LISTS, parseRelease } from "../format/membership.js";
import { selectGovernanceGeneration } from "../format/membership.js";
import { verifySignature } from "../format/transaction.js";
import { hasProofOfPossession } from "../format/voting-key.js";

const NEW_VOTING_KEY_COUNT_MAX = 256;
const DELTA_SIZE_MAX = 65_536;
const HOLDER_COUNT_MIN = 3;

export function hasGovernanceSignatures(
  membership: Membership,
  message: Buffer,
  signatures: GovernanceSignature[],
): boolean {
  const signers = signatures.filter(({ key_index, signature }) => {
    const key = membership.governance_keys[key_index];
    return key !== undefined && verifySignature(key, message, signature);
  });
  const signerCount = new Set(signers.map((signer) => signer.key_index)).size;
  return signerCount >= Math.max(1, membership.governance_threshold);
}

export function isAuthorized(
  chainId: Hex,
  membership: Membership,
  { delta, signatures }: MembershipChange,
  generation: string | undefined,
): boolean {
  const message = computeGovernanceMessage(chainId, delta, selectGovernanceGeneration(membership, generation));
  return delta.epoch === membership.epoch && hasGovernanceSignatures(membership, message, signatures);
}

const ALL_LISTS = [...MEMBER_LISTS, "aggregators"] as const;
const AGGREGATOR_COUNT_MAX = 32;

const listSlots = (membership: Membership, list: (typeof ALL_LISTS)[number]): Member[] => membership[list] ?? [];

/** Returns each key and the slot that has it. */
function listKeySlots(membership: Membership): [Hex, string][] {
  return ALL_LISTS.flatMap((list) =>
    listSlots(membership, list).flatMap((member, index) => {
      const keys = [getMemberKey(member), ...("voting_key" in member ? [member.voting_key] : [])];
      return isOccupied(member) ? keys.map((key): [Hex, string] => [key, `${list} ${index}`]) : [];
    }),
  );
}

function evaluateMembershipRules(membership: Membership): Record<string, boolean> {
  const { validators, producers, provers, custody_policy: policy, governance_keys, governance_threshold } = membership;
  const addresses = ALL_LISTS.flatMap((list) => listSlots(membership, list))
    .map((member) => member.address)
    .filter(Boolean);
  const uniqueValues = [...listKeySlots(membership).map(([key]) => key), ...governance_keys, ...addresses];
  const isLeaderCandidate = (index: number) => isOccupied(producers[index]) && !producers[index]?.is_archive;
  return {
    "stakes are positive": validators.filter(isOccupied).every(({ stake }) => BigInt(stake) > 0n),
    "there are at most 32 aggregators": listSlots(membership, "aggregators").length <= AGGREGATOR_COUNT_MAX,
    "there is a prover": provers.some(isOccupied),
    "a prover's home is a producer": provers
      .filter(isOccupied)
      .every((prover) => isLeaderCandidate(prover.home_producer)),
    "custody takes three domains":
      Math.min(policy.signer_count_min, policy.failure_domain_count_min) >= HOLDER_COUNT_MIN,
    "the governance threshold is in range": governance_threshold >= 1 && governance_threshold <= governance_keys.length,
    "keys and addresses are unique": new Set(uniqueValues).size === uniqueValues.length,
  };
}

function evaluateTransitionRules(before: Membership, after: Membership): Record<string, boolean> {
  const slotsByKey = new Map(listKeySlots(before));
  const keepsVotingKey = (index: number) =>
    before.validators[index]?.voting_key === after.validators[index]?.voting_key;
  const isStaying = (index: number) => before.producers[index]?.identity_key === after.producers[index]?.identity_key;
  const newValidators = after.validators.filter((validator, index) => isOccupied(validator) && !keepsVotingKey(index));
  const leavingCount = before.producers.filter((holder, index) => isOccupied(holder) && !isStaying(index)).length;
  return {
    "a key keeps its slot": listKeySlots(after).every(([key, slot]) => (slotsByKey.get(key) ?? slot) === slot),
    "a list with a vacant slot does not grow": ALL_LISTS.every(
      (list) =>
        listSlots(after, list).length === listSlots(before, list).length || listSlots(after, list).every(isOccupied),
    ),
    "at most 256 voting keys are new": newValidators.length <= NEW_VOTING_KEY_COUNT_MAX,
    "a new voting key has a proof of possession": newValidators.every(hasProofOfPossession),
    "the staying validators have a quorum": hasQuorum(after, keepsVotingKey),
    "the staying holders have custody": hasCustody(after, isStaying),
    "a producer stays": after.producers.some(
      (holder, index) => isOccupied(holder) && !holder.is_archive && isStaying(index),
    ),
    "a signer of the last block stays": leavingCount < before.custody_policy.signer_count_min,
  };
}

function isLaterRelease(release: string, activeRelease: string): boolean {
  const activeParts = parseRelease(activeRelease);
  const differences = parseRelease(release).map((part, index) => part - (activeParts[index] ?? 0));
  return (differences.find(Boolean) ?? 0) > 0;
}

/** Returns the first rule that `delta` breaks. */
export function findBrokenRule(before: Membership, delta: Delta): string | undefined {
  try {
    const after = applyDelta(before, delta);
    const rules = {
      "a delta has at most 65,536 bytes": encodeDelta(delta).length <= DELTA_SIZE_MAX,
      "the release rises": !delta.release || isLaterRelease(delta.release, getRelease(before)),
      ...evaluateMembershipRules(after),
      ...evaluateTransitionRules(before, after),
    };
    return Object.entries(rules).find(([, isSatisfied]) => !isSatisfied)?.[0];
  } catch (error) {
    return String(error);
  }
}
