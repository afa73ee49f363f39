// Checks that only the governance keys change the membership, and exactly as they signed.
import type { MembershipChange } from "../format/api.js";
import { isSameDelta } from "../format/membership.js";
import { findBrokenRule, isAuthorized } from "./change-rules.js";
import type { Epoch } from "./epochs.js";
import type { Observations, SignedTransaction } from "./observations.js";
import { describeExchange, type Verdict } from "./verdict.js";

const defectsByChange = new WeakMap<
  MembershipChange,
  { epoch: Epoch; generation: string | undefined; defect: string | undefined }
>();

/** Returns the code with which `change` must be refused even in the epoch and generation that its transaction names. */
export function findChangeDefect(
  { chain, epochs }: Observations,
  change: MembershipChange,
  generation: string | undefined,
): string | undefined {
  const epoch = epochs.all[Number(change.delta.epoch)];
  if (!epoch) return "not_authorized";
  const known = defectsByChange.get(change);
  if (known?.epoch === epoch && known.generation === generation) return known.defect;
  const defect = isAuthorized(chain.chainId, epoch.membership, change, generation)
    ? findBrokenRule(epoch.membership, change.delta) && "invalid_fields"
    : "not_authorized";
  defectsByChange.set(change, { epoch, generation, defect });
  return defect;
}

/** Returns whether another transaction has ended the epoch that `change` names. */
export function isSuperseded(
  observations: Observations,
  { hash }: SignedTransaction,
  { delta }: MembershipChange,
): boolean {
  const epoch = observations.epochs.all[Number(delta.epoch)];
  if (!epoch?.handover) return false;
  const [applied] = listChanges(observations, epoch.lastHeight);
  return applied ? applied.transaction_hash !== hash : !isSameDelta(epoch.handover.delta, delta);
}

/** Returns the changes in the block at `height`: first those with a receipt, then those that holders list. */
function listChanges({ changeOutcomes, listedChanges }: Observations, height: number) {
  const proven = changeOutcomes.map((outcome) => ({
    ...outcome.record,
    ...outcome.transaction,
    height: outcome.height,
  }));
  return [...proven, ...listedChanges].filter((change) => change.height === height);
}

function checkHandovers(observations: Observations, verdict: Verdict): void {
  for (const { membership, handover, lastHeight } of observations.epochs.all) {
    if (!handover) continue;
    const isSigned = listChanges(observations, lastHeight).some(
      ({ operation }) =>
        operation.kind === "change_membership" &&
        isSameDelta(operation.change.delta, handover.delta) &&
        isAuthorized(observations.chain.chainId, membership, operation.change, observations.getGeneration(lastHeight)),
    );
    const name = `the hand-over of epoch ${membership.epoch} at height ${lastHeight}`;
    verdict.expect(isSigned, () => `${name} has no change with the governance signatures`);
    const rule = findBrokenRule(membership, handover.delta);
    verdict.expect(rule === undefined, () => `${name} breaks the rule: ${rule ?? ""}`);
  }
}

export function checkMembership(observations: Observations, verdict: Verdict): void {
  const { epochs } = observations;
  checkHandovers(observations, verdict);
  for (const [header, { exchange }] of observations.headers) {
    const height = Number(header.height);
    const [epoch, nextHash] = [
      epochs.findByHeight(height).membership.epoch,
      epochs.findByHeight(height + 1).membershipHash,
    ];
    verdict.expect(
      String(header.epoch) === epoch && header.next_membership_hash === nextHash,
      () =>
        `${describeExchange(exchange)}: header ${height} should have epoch ${epoch} and next membership ${nextHash}`,
    );
  }
  for (const {
    transaction: { operation },
    height,
    exchange,
  } of observations.changeOutcomes) {
    const { handover, lastHeight } = epochs.findByHeight(height);
    const isEffective =
      operation.kind === "change_membership" &&
      handover !== undefined &&
      isSameDelta(handover.delta, operation.change.delta);
    verdict.expect(
      isEffective && height === lastHeight,
      () => `${describeExchange(exchange)}: the change at height ${height} has a receipt, but does not end its epoch`,
    );
  }
  const changeCount = [...observations.transactions.values()].filter(
    ({ transaction }) => transaction.operation.kind === "change_membership",
  ).length;
  verdict.note = `${epochs.all.length - 1} hand-overs, ${changeCount} changes sent`;
}
