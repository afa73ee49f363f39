import type { Exchange } from "../history.js";

const VIOLATION_COUNT_MAX = 20;

/** The result of one check. A check with no cases has shown nothing. */
export class Verdict {
  caseCount = 0;
  violationCount = 0;
  /** The first violations. */
  readonly violations: string[] = [];
  note = "";

  /** Counts one case, and a violation unless `isSatisfied`. */
  expect(isSatisfied: boolean, describeViolation: () => string): void {
    this.caseCount++;
    if (!isSatisfied && this.violationCount++ < VIOLATION_COUNT_MAX) this.violations.push(describeViolation());
  }
}

export function formatTime(timeMs: number): string {
  return `${timeMs} (${new Date(timeMs).toISOString().slice(11, 23)})`;
}

/** The start time identifies the exchange in the history file. */
export function describeExchange({ node, request, start_ms }: Exchange): string {
  return `${node} at ${formatTime(start_ms)} on ${JSON.stringify(request)}`;
}
