import { UsageError } from "../options.js";
import type { Random } from "../support/random.js";
import { isClusterRestore, isStoreRestore, RESTORE_MISBEHAVIORS, type RestoreAction } from "./cluster-restore.js";
import { DISK_DAMAGES } from "./disk-damage.js";
import type { MembershipAction } from "./membership-faults.js";
import { FOLLOWER_MISBEHAVIORS, isSequence, type SequenceAction } from "./sequences.js";
import type { ClockAction } from "./system-faults.js";

export const MISBEHAVIORS = ["forge-proof", "withhold-data", "equivocate", "vote-unconditionally"] as const;

export type Action =
  | "kill"
  | "pause"
  | "terminate"
  | "join"
  | "restore-backup"
  | MembershipAction
  | SequenceAction
  | RestoreAction
  | ClockAction
  | (typeof DISK_DAMAGES)[number]
  | (typeof MISBEHAVIORS)[number];

/** `validator-minority` has under a third of the stake, and `validator-third` the least that leaves no quorum. `site` is the leader's. */
export type Target =
  | "leader"
  | "next-leader"
  | "follower"
  | "holder-majority"
  | "all-producers"
  | "all-followers"
  | "all-holders"
  | "replica"
  | "all-replicas"
  | "all-aggregators"
  | "store"
  | "all-stores"
  | "site"
  | "two-sites"
  | "prover"
  | "all-provers"
  | "governance"
  | `new-${"validator" | "producer" | "archive" | "prover"}`
  | "validator"
  | "relays"
  | "validator-minority"
  | "validator-third"
  | "all-validators"
  | "all-nodes";

export interface PlannedFault {
  action: Action;
  target: Target;
}

/** Faults that are in effect together. The cluster must recover from one episode before the next starts. */
export interface Episode {
  faults: PlannedFault[];
  durationMs: number;
}

interface OptionalNodes {
  hasReplicas: boolean;
  hasStores: boolean;
}

function combine(actions: readonly Action[], targets: readonly Target[]): PlannedFault[] {
  return actions.flatMap((action) => targets.map((target) => ({ action, target })));
}

const BACKUP_RESTORES = Object.keys(RESTORE_MISBEHAVIORS)
  .filter(isClusterRestore)
  .filter((action) => !isStoreRestore(action) && action !== "restore-without-replicas");
const STOPS = ["kill", "pause"] as const;
const PRODUCER_FAULTS = [
  ...combine(["terminate"], ["leader", "all-producers"]),
  ...combine(STOPS, ["leader", "follower", "holder-majority", "all-producers"]),
  ...combine([...DISK_DAMAGES, "restore-backup"], ["leader", "follower"]),
  ...combine(["forge-proof", "withhold-data", "equivocate", "advance-clock", "rewind-clock"], ["next-leader"]),
  ...combine(["forge-proof", "equivocate"], ["all-producers"]),
];
const VALIDATOR_FAULTS = [
  ...combine(STOPS, ["relays", "validator-minority", "validator-third", "all-validators"]),
  ...combine([...DISK_DAMAGES, "restore-backup", "vote-unconditionally"], ["validator-minority"]),
];
/** They destroy the voting records of a third of the stake or more. Finality may halt until governance recovers it. */
const HALTING_FAULTS = [
  ...combine(["erase", "restore-old-copy", "restore-backup"], ["validator-third", "all-validators"]),
  ...combine(["roll-back"], ["all-nodes"]),
  ...combine(["erase"], ["two-sites"]),
];
const OTHER_FAULTS = [
  ...HALTING_FAULTS,
  ...combine(["terminate-in-turn", "erase-in-turn"], ["all-holders", "all-validators"]),
  ...combine(["delay-syncs", "lose-tail"], ["all-holders"]),
  ...combine(["isolate"], ["leader", "follower"]),
  ...combine(Object.keys(FOLLOWER_MISBEHAVIORS).filter(isSequence), ["follower"]),
  ...combine(BACKUP_RESTORES, ["all-nodes"]),
  ...combine(["drop-tail"], ["leader"]),
  ...combine(["erase-signers"], ["all-followers"]),
  ...combine(STOPS, ["prover", "all-provers", "all-nodes", "site", "two-sites"]),
  ...combine(["join"], ["new-validator", "new-producer", "new-archive", "new-prover"]),
];
const MEMBERSHIP_FAULTS = [
  ...combine(["change-stake", "append", "remove"], ["validator"]),
  ...combine(["rotate-keys"], ["governance"]),
  ...combine(["replace"], ["leader", "follower", "validator", "prover", "all-provers"]),
];
/** Faults that strike while a change finalizes. */
const BOUNDARY_FAULTS = [
  ...combine(STOPS, ["leader", "leader", "leader", "relays", "validator-third"]),
  ...combine(["kill"], ["all-nodes"]),
];
const REPLICA_FAULTS = [
  ...combine([...STOPS, "terminate"], ["replica", "all-replicas"]),
  ...combine(DISK_DAMAGES, ["replica"]),
  ...combine(["restore-without-replicas"], ["all-nodes"]),
];
const STORE_FAULTS = [
  ...combine(STOPS, ["store", "all-stores"]),
  ...combine(["erase"], ["store"]),
  ...combine(["restore-from-stores", "restore-to-height"], ["all-nodes"]),
];
/** Only `--faults` has these. After an activation, a lying member's test program would pass the node to an honest one. */
const EXPLICIT_FAULTS = [...combine(STOPS, ["all-aggregators"]), ...combine(["activate-release"], ["governance"])];
const ALL_FAULTS = [...PRODUCER_FAULTS, ...VALIDATOR_FAULTS, ...OTHER_FAULTS, ...MEMBERSHIP_FAULTS];

export function formatFault({ action, target }: PlannedFault): string {
  return `${action}:${target}`;
}

export function needsGovernanceRecovery(fault: PlannedFault): boolean {
  return HALTING_FAULTS.map(formatFault).includes(formatFault(fault));
}

function parseFault(name: string): PlannedFault {
  const faults = [...ALL_FAULTS, ...REPLICA_FAULTS, ...STORE_FAULTS, ...EXPLICIT_FAULTS];
  const fault = faults.find((candidate) => formatFault(candidate) === name);
  if (!fault) throw new UsageError(`unknown fault ${name}; expected one of ${faults.map(formatFault).join(", ")}`);
  return fault;
}

/** Parses episodes that are separated by commas. `+` joins the faults of one episode. */
export function parseEpisodes(text: string): PlannedFault[][] {
  return text.split(",").map((episode) => {
    const faults = episode.split("+").map(parseFault);
    if (faults.length > 1 && faults.some(({ action }) => isSequence(action) || isClusterRestore(action)))
      throw new UsageError(`${episode} has a fault of several steps, which must be alone in its episode`);
    return faults;
  });
}

/** Every fault occurs once, and some also get a simultaneous fault of the other role. */
function drawRound(random: Random, { hasReplicas, hasStores }: OptionalNodes): PlannedFault[][] {
  const faults = [...ALL_FAULTS, ...(hasReplicas ? REPLICA_FAULTS : []), ...(hasStores ? STORE_FAULTS : [])];
  return random.drawSample(faults, faults.length).map((fault) => {
    if (MEMBERSHIP_FAULTS.includes(fault))
      return random.drawBoolean(30) ? [fault] : [fault, random.drawElement(BOUNDARY_FAULTS)];
    if (OTHER_FAULTS.includes(fault) || isClusterRestore(fault.action) || random.drawBoolean(50)) return [fault];
    return [fault, random.drawElement(PRODUCER_FAULTS.includes(fault) ? VALIDATOR_FAULTS : PRODUCER_FAULTS)];
  });
}

/** Yields `fixedEpisodes` once if they are given, and otherwise random episodes without end. */
export function* generateEpisodes(
  random: Random,
  fixedEpisodes: PlannedFault[][] | undefined,
  optionalNodes: OptionalNodes,
): Generator<Episode> {
  do {
    for (const faults of fixedEpisodes ?? drawRound(random, optionalNodes)) {
      // A pause of 7 s outlasts the timeout of idle connections.
      yield { faults, durationMs: random.drawElement([1500, 2500, 2500, 4000, 7000]) };
    }
  } while (!fixedEpisodes);
}
