// Compares the times and durations that the system reports with the recorders' clocks.
import type { OutcomeEntry, OutcomePage, Statement, TransactionResponse } from "../format/api.js";
import type { Exchange } from "../history.js";
import type { Observations } from "./observations.js";
import { HeightTimeline, listFinalityGaps } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

const DATE_ERROR_MAX_MS = 30_000;
/** A recorder samples the height, so it sees each end of a gap up to one poll late. */
const GAP_ERROR_MAX_MS = 1000;
/** A client asks another holder for a receipt at the latest when its idle link closes. */
const RECEIPT_DELAY_MAX_MS = 6000;

function listEntries({ request, status, body }: Exchange): OutcomeEntry[] {
  if (status !== 200) return [];
  if (request.type === "statement") return (body as Statement).entries.map(({ entry }) => entry);
  return request.type === "stream" ? (body as OutcomePage).outcomes : [];
}

/** A block's date is near the real time, equal at all holders and never decreases, and any period has a statement. */
export function checkDates(observations: Observations, verdict: Verdict): void {
  const timeline = new HeightTimeline(observations.claims);
  const toleranceMs = DATE_ERROR_MAX_MS + observations.clockSkewMs;
  const timesByHeight = new Map<number, number>();
  for (const exchange of observations.exchanges) {
    const { code = "", retryable } = exchange.body as TransactionResponse;
    if (exchange.request.type === "statement" && exchange.request.range.from_time)
      verdict.expect(retryable !== false, () => `${describeExchange(exchange)} was refused permanently as ${code}`);
    for (const { height, time_ms } of listEntries(exchange)) {
      const knownMs = timesByHeight.get(height);
      if (knownMs === time_ms) continue;
      timesByHeight.set(height, time_ms);
      const describeDate = () => `${describeExchange(exchange)} dates block ${height} at ${time_ms}`;
      verdict.expect(knownMs === undefined, () => `${describeDate()}, and an earlier answer at ${knownMs ?? 0}`);
      // A block can wait for finality for as long as a halt lasts, so the lower bound is the start of the recording.
      const [first] = timeline.increases;
      const earliestMs = first && height > first.height ? first.timeMs : 0;
      const latestMs = timeline.getFirstReportMs(height);
      verdict.expect(
        earliestMs - toleranceMs <= time_ms && time_ms <= latestMs + toleranceMs,
        () => `${describeDate()}, but it was reported final at ${latestMs}`,
      );
    }
  }
  let previousMs = 0;
  for (const [height, timeMs] of [...timesByHeight].sort(([a], [b]) => a - b)) {
    verdict.expect(timeMs >= previousMs, () => `the date decreases from ${previousMs} to ${timeMs} at block ${height}`);
    previousMs = timeMs;
  }
}

/**
 * `bench` must report a halt that the recorders saw during its schedule. A delayed receipt of an earlier block can divide
 * the halt, and the longer part then counts.
 */
export function checkReportedGaps(observations: Observations, verdict: Verdict): void {
  for (const { start_ms, end_ms, gap_ms } of observations.selectEvents("reported_gap")) {
    const observedMs = Math.round(
      listFinalityGaps(observations).reduce(
        (longest, gap) => Math.max(longest, Math.min(gap.endMs, end_ms) - Math.max(gap.startMs, start_ms)),
        0,
      ),
    );
    const description = `bench reported ${gap_ms} ms, and the recorders saw ${observedMs} ms`;
    const haltMs = observedMs - GAP_ERROR_MAX_MS;
    verdict.expect(gap_ms >= Math.max(haltMs / 2, haltMs - RECEIPT_DELAY_MAX_MS), () => description);
    verdict.note = description;
  }
}
