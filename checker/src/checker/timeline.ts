import { findPartitionPoint, groupBy } from "../support/collections.js";
import type { HeightClaim, Observations } from "./observations.js";
import type { Exchange } from "../history.js";

/** The highest claimed height as a function of time. */
export class HeightTimeline {
  readonly increases: { timeMs: number; height: number }[] = [];

  /** `claims` are ordered by end time. */
  constructor(claims: HeightClaim[]) {
    for (const { height, exchange } of claims) {
      if (height > (this.increases.at(-1)?.height ?? 0)) this.increases.push({ timeMs: exchange.end_ms, height });
    }
  }

  getHeightBefore(timeMs: number): number {
    return this.increases[findPartitionPoint(this.increases, (increase) => increase.timeMs < timeMs) - 1]?.height ?? 0;
  }

  /** Returns Infinity if no node has reported `height` or a higher one. */
  getFirstReportMs(height: number): number {
    return (
      this.increases[findPartitionPoint(this.increases, (increase) => increase.height < height)]?.timeMs ?? Infinity
    );
  }
}

/** Holders attest a timestamp that is up to 5 s ahead of their clocks. */
const TIMESTAMP_LEAD_MAX_MS = 5000;

/**
 * Returns a function that gives a time before which the final block at a height was not ordered: the latest signing of
 * a transaction up to that block, or its timestamp unless a clock was wrong then.
 */
export function createOrderingTimeBound(observations: Observations): (height: number) => number {
  const clockFaults = observations.selectEvents("fault").filter((fault) => fault.has_wrong_clock);
  let latestMs = 0;
  const signings = [...observations.outcomes]
    .sort((a, b) => a.height - b.height)
    .map(({ height, record }) => {
      latestMs = Math.max(latestMs, observations.transactions.get(record.transaction_hash)?.time_ms ?? 0);
      return { height, latestMs };
    });
  return (height) => {
    const signingMs = signings[findPartitionPoint(signings, (signing) => signing.height <= height) - 1]?.latestMs ?? 0;
    const timestampMs = Number(observations.headersByHeight.get(height)?.timestamp_ms ?? 0);
    const mayBeAhead = clockFaults.some(
      ({ start_ms, end_ms }) => start_ms <= timestampMs && timestampMs <= end_ms + TIMESTAMP_LEAD_MAX_MS,
    );
    return Math.max(signingMs, mayBeAhead ? 0 : timestampMs);
  };
}

/**
 * Returns a function that gives a time before which the read `exchange` could not see a final block with a timestamp above
 * `timestampMs`. The bound is 0 near a clock fault, where timestamps may lead or decrease.
 */
export function createTimestampBound(observations: Observations): (exchange: Exchange, timestampMs: number) => number {
  const clockFaults = observations.selectEvents("fault").filter((fault) => fault.has_wrong_clock);
  const getOrderingTimeMin = createOrderingTimeBound(observations);
  const getReleaseFloor = createReleaseFloor(observations);
  return (exchange, timestampMs) => {
    const isNearClockFault = clockFaults.some(
      ({ start_ms, end_ms }) =>
        start_ms - TIMESTAMP_LEAD_MAX_MS <= exchange.end_ms && timestampMs <= end_ms + TIMESTAMP_LEAD_MAX_MS,
    );
    if (isNearClockFault) return 0;
    let height = getReleaseFloor(exchange);
    // An unobserved header may have any timestamp up to the time of its ordering.
    while (Number(observations.headersByHeight.get(height)?.timestamp_ms ?? Infinity) <= timestampMs) height++;
    return Math.max(timestampMs, getOrderingTimeMin(height));
  };
}

/** A holder stores a final header before it has executed the block, so its state may lag behind its headers. */
function getCursor({ node, request }: Exchange): string {
  return request.type === "header" || node.startsWith("validator-") ? `${node} headers` : `${node} state`;
}

/**
 * Returns a function that gives the lowest finalized height from which a node may answer a request: what it has claimed
 * itself, and what any node had claimed before its last restart.
 */
export function createHeightFloor(observations: Observations): (exchange: Exchange) => number {
  const { claims, clockSkewMs } = observations;
  const clusterTimeline = new HeightTimeline(claims);
  const claimsByCursor = groupBy(claims, (claim) => getCursor(claim.exchange));
  const timelines = new Map([...claimsByCursor].map(([cursor, group]) => [cursor, new HeightTimeline(group)]));
  const restarts = observations
    .selectEvents("restart")
    .map((restart) => ({ ...restart, height: clusterTimeline.getHeightBefore(restart.time_ms - clockSkewMs) }));
  const restartsByNode = groupBy(restarts, (restart) => restart.node);
  return (exchange) => {
    const timeMs = exchange.start_ms - clockSkewMs;
    const cursors = [getCursor(exchange), `${exchange.node} state`];
    const earlierRestarts = restartsByNode.get(exchange.node)?.filter((restart) => restart.time_ms < timeMs) ?? [];
    return Math.max(
      ...cursors.map((cursor) => timelines.get(cursor)?.getHeightBefore(timeMs) ?? 0),
      ...earlierRestarts.map(({ height }) => height),
    );
  };
}

/** Returns a function that gives the highest height of any receipt or state that a holder gave before a request. */
export function createReleaseFloor({ claims, clockSkewMs }: Observations): (exchange: Exchange) => number {
  const timeline = new HeightTimeline(
    claims.filter(({ exchange: { request } }) => request.type !== "status" && request.type !== "header"),
  );
  return (exchange) => timeline.getHeightBefore(exchange.start_ms - clockSkewMs);
}

export interface FinalityGap {
  name: string;
  durationMs: number;
  gapMs: number;
}

/** A gap that begins this long after a fault has ended still counts for it, since healing restarts nodes. */
const HEALING_MS = 1000;

/** Returns the intervals in which no node reported a new final height. */
export function listFinalityGaps(observations: Observations): { startMs: number; endMs: number }[] {
  const times = new HeightTimeline(observations.claims).increases.map((increase) => increase.timeMs);
  const endMs = observations.selectEvents("exchange").reduce((latest, { end_ms }) => Math.max(latest, end_ms), 0);
  return times.map((startMs, index) => ({ startMs, endMs: times[index + 1] ?? endMs }));
}

/** Returns the longest gap that overlaps each fault. */
export function measureFinalityGaps(observations: Observations): FinalityGap[] {
  const gaps = listFinalityGaps(observations);
  return observations
    .selectEvents("fault")
    .sort((a, b) => a.start_ms - b.start_ms)
    .map(({ name, start_ms, end_ms }) => {
      const overlapping = gaps.filter((gap) => gap.endMs > start_ms && gap.startMs < end_ms + HEALING_MS);
      const gapMs = overlapping.reduce((longest, gap) => Math.max(longest, gap.endMs - gap.startMs), 0);
      return { name, durationMs: Math.round(end_ms - start_ms), gapMs: Math.round(gapMs) };
    });
}
