// A restore of the whole cluster forks the history. Each branch is checked as the history of one chain.
import { isReplica } from "../format/membership.js";
import type { ClusterRestore, HistoryEvent } from "../history.js";
import type { Observations } from "./observations.js";

/** What clients saw up to a restore. It has no sweep, so some of its receipts are unknown. */
export interface AbandonedBranch {
  restore: ClusterRestore;
  observations: Observations;
}

export function listRestores(events: HistoryEvent[]): ClusterRestore[] {
  return events.filter((event) => event.kind === "cluster_restore");
}

/** Returns whether `restore` may have lost a block that was reported as final during `interval`. */
export function mayBeLost(
  interval: { start_ms: number; end_ms: number },
  restore: ClusterRestore,
  clockSkewMs: number,
): boolean {
  return interval.end_ms + clockSkewMs >= restore.backup_start_ms && interval.start_ms - clockSkewMs <= restore.time_ms;
}

/**
 * Returns the events of the chain that ran until `endMs`. It omits the answers between an earlier restore and the start of
 * its backups, which may be about lost blocks. Older answers remain, so every block that was final by then must survive.
 */
export function selectBranch(events: HistoryEvent[], endMs: number, clockSkewMs: number): HistoryEvent[] {
  const earlierRestores = listRestores(events).filter((restore) => restore.time_ms < endMs);
  return events.filter((event) => {
    if (event.kind === "signing") return event.time_ms <= endMs + clockSkewMs;
    if (event.kind !== "exchange" && event.kind !== "reported_gap") return true;
    // A replica keeps its disk, so its stale reads may show the lost blocks.
    const isStaleReplicaRead =
      event.kind === "exchange" && event.request.type === "stale_account" && isReplica(event.node);
    if (isStaleReplicaRead && earlierRestores.some((restore) => restore.time_ms < event.end_ms)) return false;
    return (
      event.start_ms - clockSkewMs <= endMs &&
      !earlierRestores.some((restore) => mayBeLost(event, restore, clockSkewMs))
    );
  });
}
