import type { Exchange } from "../history.js";
import { groupBy } from "../support/collections.js";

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

  /** Adds the violations of `other`, each with `prefix`. Its cases mostly repeat these, and do not count. */
  addViolations(other: Verdict, prefix: string): void {
    this.violationCount += other.violationCount;
    this.violations.push(...other.violations.map((violation) => prefix + violation));
  }
}

export function formatTime(timeMs: number): string {
  return `${timeMs} (${new Date(timeMs).toISOString().slice(11, 23)})`;
}

/** The start time identifies the exchange in the history file. */
export function describeExchange({ node, request, start_ms }: Exchange): string {
  return `${node} at ${formatTime(start_ms)} on ${JSON.stringify(request)}`;
}

export type ExpectEqual = (actual: unknown, expected: unknown, name: string) => void;

export function createComparer(exchange: Exchange, verdict: Verdict): ExpectEqual {
  return (actual, expected, name) => {
    verdict.expect(
      actual === expected,
      () => `${describeExchange(exchange)}: ${name} is ${String(actual)}, expected ${String(expected)}`,
    );
  };
}

/** Returns how often each name occurs. */
export function formatCounts(names: string[]): string {
  return [...groupBy(names, (name) => name)].map(([name, all]) => `${all.length} ${name}`).join(", ");
}
