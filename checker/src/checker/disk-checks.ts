// Checks of the copies that were on the holders' disks during the run.
import type { NodeStatus } from "../format/api.js";
import { isOccupied } from "../format/membership.js";
import { type DataLoss, formatBlockKey } from "../history.js";
import { COPY_COUNT_MIN } from "./chain-checks.js";
import type { Observations } from "./observations.js";
import { HeightTimeline } from "./timeline.js";
import { formatTime, type Verdict } from "./verdict.js";

/** After this time the leader knows that a holder's process has ended, and must not use its attestations. */
const LOSS_DETECTION_MS = 3000;
const SHARD_COPY_COUNT_MIN = 8;

interface StoredBlock {
  height: number;
  firstReportMs: number;
  holders: Set<string>;
}

function isOffloaded(holders: Set<string>): boolean {
  return [...holders].filter((name) => name.startsWith("store")).length >= COPY_COUNT_MIN;
}

function listOpenLosses(losses: DataLoss[], timeMs: number): DataLoss[] {
  return losses.filter(({ start_ms, end_ms = Infinity }) => start_ms <= timeMs && timeMs < end_ms);
}

/** Yields each scan's time, with the blocks that were reported final before it and whose headers are known. */
function* replayScans(observations: Observations): Generator<{ timeMs: number; blocks: StoredBlock[] }> {
  const timeline = new HeightTimeline(observations.claims);
  const blocksByKey = new Map<string, StoredBlock>();
  for (const [height, { ordering_id }] of observations.headersByHeight) {
    const block = { height, firstReportMs: timeline.getFirstReportMs(height), holders: new Set<string>() };
    if (height > 0) blocksByKey.set(formatBlockKey(height, ordering_id), block);
  }
  const blocks = [...blocksByKey.values()].sort((a, b) => a.height - b.height);
  for (const { time_ms: timeMs, changes } of observations.selectEvents("disk_scan")) {
    for (const { node, added, removed } of changes) {
      for (const key of added) blocksByKey.get(key)?.holders.add(node);
      for (const key of removed) blocksByKey.get(key)?.holders.delete(node);
    }
    yield { timeMs, blocks: blocks.filter((block) => block.firstReportMs < timeMs) };
  }
}

/**
 * A block has three copies, unless so many of its signers are under repair that the custody policy leaves fewer. Of the
 * holders that were lost well before the block became final, one at most counts as its signer.
 */
export function checkCopies(observations: Observations, verdict: Verdict): void {
  const losses = observations.selectEvents("data_loss");
  const violations = new Map<number, string | undefined>();
  let lowestCount = Infinity;
  for (const { timeMs, blocks } of replayScans(observations)) {
    const openLosses = listOpenLosses(losses, timeMs);
    for (const { height, firstReportMs, holders } of blocks) {
      lowestCount = Math.min(lowestCount, holders.size);
      if (!violations.has(height)) violations.set(height, undefined);
      if (holders.size >= COPY_COUNT_MIN || violations.get(height)) continue;
      const knownLossCount = openLosses.filter((loss) => loss.start_ms + LOSS_DETECTION_MS < firstReportMs).length;
      const lostSignerCount = openLosses.length - Math.max(0, knownLossCount - 1);
      const { signer_count_min } = observations.epochs.findByHeight(height).membership.custody_policy;
      const expected = Math.min(COPY_COUNT_MIN, signer_count_min - lostSignerCount);
      if (holders.size >= expected) continue;
      violations.set(
        height,
        `block ${height} is on ${holders.size} disks at ${formatTime(timeMs)}, expected ${expected}`,
      );
    }
  }
  for (const violation of violations.values()) verdict.expect(!violation, () => violation ?? "");
  if (violations.size > 0) verdict.note = `the lowest count was ${lowestCount}`;
}

/**
 * Under docs/operate/sharding.md, a block that has reached its assigned copy count keeps it, less one for each holder under repair.
 * A membership change may leave f + 3 copies until the count is reached again, at the latest in the last scan.
 */
export function checkShardCopies(observations: Observations, verdict: Verdict): void {
  const isSharded = observations.exchanges.some(
    ({ request, body }) => request.type === "status" && (body as NodeStatus).omitted_blocks,
  );
  if (!isSharded) return;
  const losses = observations.selectEvents("data_loss");
  const lastScanMs = observations.selectEvents("disk_scan").at(-1)?.time_ms;
  const timeline = new HeightTimeline(observations.claims);
  /** By height: the latest epoch in which the block had its assigned count, and its first violation. */
  const states = new Map<number, { epoch: string; violation?: string }>();
  let [lowestCount, shardedCount] = [Infinity, 0];
  for (const { timeMs, blocks } of replayScans(observations)) {
    const { epoch, producers, custody_policy } = observations.epochs.findByHeight(
      timeline.getHeightBefore(timeMs) + 1,
    ).membership;
    const members = producers.flatMap((holder, index) => (isOccupied(holder) ? [`producer-${index}`] : []));
    const faultyCount = Math.floor((members.length - 1) / 3);
    const assignedCount = Math.min(
      members.length,
      Math.max(SHARD_COPY_COUNT_MIN, faultyCount + 4, custody_policy.signer_count_min),
    );
    const lossCount = listOpenLosses(losses, timeMs).length;
    shardedCount = 0;
    for (const { height, holders } of blocks) {
      const count = members.filter((name) => holders.has(name)).length;
      const state = states.get(height) ?? (count >= assignedCount ? { epoch } : undefined);
      if (!state) continue;
      states.set(height, state);
      if (count >= assignedCount) state.epoch = epoch;
      if (count < members.length) shardedCount++;
      lowestCount = Math.min(lowestCount, count);
      const expected = (state.epoch === epoch || timeMs === lastScanMs ? assignedCount : faultyCount + 3) - lossCount;
      if (count < expected)
        state.violation ??= `block ${height} is on ${count} disks at ${formatTime(timeMs)}, expected ${expected}`;
    }
  }
  for (const { violation } of states.values()) verdict.expect(!violation, () => violation ?? "");
  verdict.note = `the lowest count was ${lowestCount}; ${shardedCount} blocks were sharded in the end`;
}

/** Once a holder reports ready after a loss, the next disk may be replaced. It has each earlier block, or four others or three stores do. */
export function checkReadiness(observations: Observations, verdict: Verdict): void {
  const uncheckedLosses = new Set(observations.selectEvents("data_loss"));
  for (const { timeMs, blocks } of replayScans(observations)) {
    for (const loss of uncheckedLosses) {
      const { node, start_ms, end_ms = Infinity } = loss;
      if (timeMs < end_ms) continue;
      uncheckedLosses.delete(loss);
      const missing = blocks.filter(
        ({ firstReportMs, holders }) =>
          firstReportMs < start_ms && !holders.has(node) && holders.size <= COPY_COUNT_MIN && !isOffloaded(holders),
      );
      verdict.expect(
        missing.length === 0,
        () =>
          `${node} was ready at ${formatTime(end_ms)} without ${missing.length} blocks, from ${missing[0]?.height ?? 0}`,
      );
    }
  }
}
