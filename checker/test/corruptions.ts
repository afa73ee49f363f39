import assert from "node:assert/strict";
import { test } from "node:test";
import { type CheckName, checkHistory, formatReport } from "../src/checker/checker.js";
import { requireValue } from "../src/support/collections.js";
import { chain } from "./test-chain.js";
import type { TestHistory } from "./test-history.js";

export const OTHER_HASH = "ee".repeat(32);

export type Corruption = () => TestHistory;
/** By check: the name of a corruption, the expected violation, and the corruption. */
export type CorruptionTable = Record<CheckName, [string, RegExp, Corruption][]>;
/** The checks that only a FullHistory exercises. */
export type FullHistoryCheck = "membership" | "statuses" | "statements" | "stream" | "access" | "retention" | "payouts";
export type RealTimeCheck = "staleness" | "permanent-answers" | "copies" | "readiness" | "dates" | "reported-gap";
export const KEY_CHECKS = ["single-payment", "key-answers", "modes", "obligations"] as const;
export const RESTORE_CHECKS = ["generations", "addresses", "cursors"] as const;
export type KeyOrRestoreCheck = (typeof KEY_CHECKS | typeof RESTORE_CHECKS)[number];
export const CURRENCY_CHECKS = ["supply", "cosignatures", "roles", "freezing"] as const;
export type CurrencyCheck = (typeof CURRENCY_CHECKS)[number];

export function runChecker(history: TestHistory, clockSkewMs = 0) {
  return checkHistory(chain, history.events, { clockSkewMs, threadCount: 1 });
}

export function getElement<T>(elements: T[], index: number): T {
  return requireValue(elements[index], `element ${index}`);
}

export function testCorruptions(table: Partial<CorruptionTable>): void {
  for (const [check, corruptions] of Object.entries(table)) {
    for (const [name, expectedViolation, createHistory] of corruptions) {
      test(`${check} detects ${name}`, async () => {
        const report = await runChecker(createHistory());
        assert.match(report.verdicts[check as CheckName].violations.join("\n"), expectedViolation);
        assert.equal(report.isSuccess, false);
      });
    }
  }
}

export function testPermittedChanges(changes: [string, Corruption][]): void {
  for (const [name, createHistory] of changes) {
    test(`the checker permits ${name}`, async () => {
      const report = await runChecker(createHistory());
      assert.ok(report.isSuccess, formatReport(report));
    });
  }
}
