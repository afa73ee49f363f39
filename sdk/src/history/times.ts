// Producers derive `time_ms` and its bounds from many headers, so no receipt proves them.

import type { OutcomeEntry } from "../transport/responses.js";
import type { ProvenEntry } from "./outcome-page.js";

/** A `time_ms` without bounds is accurate to about a minute. */
const timeAccuracyMs = 60_000;

function getTimestamp({ receipt }: ProvenEntry): number {
  return Number(receipt?.proof.finality.headers[0]?.timestamp_ms);
}

function listTimes({ time_ms, earliest_time_ms = time_ms, latest_time_ms = time_ms }: OutcomeEntry): number[] {
  return [time_ms, earliest_time_ms, latest_time_ms];
}

export function hasUnprovenTime(entry: ProvenEntry): boolean {
  return listTimes(entry).some((timeMs) => timeMs !== getTimestamp(entry));
}

/**
 * Times that differ from the verified timestamp stand only if a second producer's entries have them too. Otherwise that
 * timestamp replaces the time, with bounds that include both claims.
 */
export function replaceUnconfirmedTimes(entries: ProvenEntry[], secondEntries: OutcomeEntry[] = []): void {
  const secondTimesByHeight = new Map(secondEntries.map((entry) => [entry.height, listTimes(entry)]));
  for (const entry of entries.filter(hasUnprovenTime)) {
    const secondTimes = secondTimesByHeight.get(entry.height) ?? [];
    if (listTimes(entry).every((timeMs, index) => timeMs === secondTimes[index])) continue;
    const times = [...listTimes(entry), ...secondTimes, getTimestamp(entry)];
    entry.time_ms = getTimestamp(entry);
    const isAccurate = times.every((timeMs) => Math.abs(timeMs - entry.time_ms) <= timeAccuracyMs);
    if (entry.earliest_time_ms === undefined && isAccurate) continue;
    entry.earliest_time_ms = Math.min(...times);
    entry.latest_time_ms = Math.max(...times);
  }
}
