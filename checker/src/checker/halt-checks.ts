// Checks that nothing new finalizes while a quorum, the holders or the provers are missing.
import type { Member, Membership } from "../format/api.js";
import { hasCustody, hasQuorum, isOccupied } from "../format/membership.js";
import type { Fault } from "../history.js";
import type { Observations } from "./observations.js";
import { createOrderingTimeBound, HeightTimeline } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

type IsReachable = (node: string) => boolean;
/** Returns whether finality is impossible under `faults` for a node that reaches only some others. */
export type HaltCondition = (membership: Membership, isReachable: IsReachable, faults: Fault[]) => boolean;

export const lacksQuorum: HaltCondition = (membership, isReachable) =>
  !hasQuorum(membership, (index) => isReachable(`validator-${index}`));

export const lacksCustody: HaltCondition = (membership, isReachable) =>
  !hasCustody(membership, (index) => isReachable(`producer-${index}`));

export const lacksProof: HaltCondition = (membership, isReachable, faults) =>
  faults.some((fault) => fault.prevents_finality) ||
  !membership.provers.some((prover, index) => isOccupied(prover) && isReachable(`prover-${index}`));

/** Returns the sets of faults to consider: each by itself, and all that are in effect at the start of one. */
function listFaultSets(faults: Fault[]): Fault[][] {
  return faults.flatMap((fault) => {
    const active = faults.filter(({ start_ms, end_ms }) => start_ms <= fault.start_ms && fault.start_ms < end_ms);
    return active.length > 1 ? [[fault], active] : [[fault]];
  });
}

/** A partition counts only if no running member bridges its sides. */
function createReachability(membership: Membership, faults: Fault[], observer: string): IsReachable {
  const stopped = new Set(faults.flatMap((fault) => fault.stopped_nodes ?? []));
  const { validators, producers, provers } = membership;
  const members = Object.entries({ validator: validators, producer: producers, prover: provers }).flatMap(
    ([role, list]) => list.flatMap((member: Member, index) => (isOccupied(member) ? [`${role}-${index}`] : [])),
  );
  const ownSides = faults.flatMap(({ sides = [] }) => {
    const listed = new Set(sides.flat());
    const isComplete = members.every((member) => listed.has(member) || stopped.has(member));
    return isComplete ? sides.filter((side) => side.includes(observer)).map((side) => new Set(side)) : [];
  });
  return (node) => !stopped.has(node) && ownSides.every((side) => side.has(node));
}

/**
 * Votes that were sent before a fault may still finalize an earlier block. A block is therefore a violation only if it
 * was ordered, or contains a transaction that was signed, after the fault began, and if the membership of its
 * own epoch lacked what it needs.
 */
export function checkHalt(observations: Observations, verdict: Verdict, isHalted: HaltCondition): void {
  const { epochs, clockSkewMs } = observations;
  const getOrderingTimeMin = createOrderingTimeBound(observations);
  const observers = [...new Set(observations.claims.map((claim) => claim.exchange.node))];
  const timeline = new HeightTimeline(observations.claims);
  for (const faults of listFaultSets(observations.selectEvents("fault"))) {
    const results = new Map<string, boolean>();
    const isHaltedAt = (height: number, node: string) => {
      const { membership } = epochs.findByHeight(height);
      const key = `${membership.epoch} ${node}`;
      const result = results.get(key) ?? isHalted(membership, createReachability(membership, faults, node), faults);
      results.set(key, result);
      return result;
    };
    const startMs = Math.max(...faults.map((fault) => fault.start_ms)) + clockSkewMs;
    const endMs = Math.min(...faults.map((fault) => fault.end_ms)) - clockSkewMs;
    const violation = observations.claims.find(
      ({ height, exchange }) =>
        exchange.end_ms < endMs && getOrderingTimeMin(height) > startMs && isHaltedAt(height, exchange.node),
    );
    const nextHeight = timeline.getHeightBefore(endMs) + 1;
    if (!violation && !observers.some((node) => isHaltedAt(nextHeight, node))) continue;
    verdict.expect(violation === undefined, () => {
      const report = violation ? `${describeExchange(violation.exchange)} reported height ${violation.height}` : "";
      return `during ${faults.map((fault) => fault.name).join(" + ")}, ${report}`;
    });
  }
}
