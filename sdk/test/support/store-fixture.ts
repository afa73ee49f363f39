import type { UnsignedTransaction } from "../../src/index.js";

/** A store and its wallet's transactions, without the chain id and the signatures, so that it fits any cluster. */
export interface StoreFixture {
  /** The LMDB entries, with `chainIdPlaceholder` in their keys. */
  entries: Record<string, string>;
  finalTransactions: UnsignedTransaction[];
  /** Sent, but not delivered. */
  delayedTransactions: UnsignedTransaction[];
}

export const chainIdPlaceholder = "CHAIN_ID";
export const fixtureAccount = 10;

/** Returns a payment with the default reference and one with `name` as its reference. */
export function createFixtureRequests(name: "paid" | "failed" | "unsent" | "delayed" | "last") {
  const fields = { recipient: name === "failed" ? 999_999 : 1, minorUnits: 1n };
  return [
    { ...fields, idempotencyKey: `${name}-default` },
    { ...fields, idempotencyKey: `${name}-custom`, reference: name },
  ];
}
