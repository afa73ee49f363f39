// What a wallet stores beside its reservations. The records are reservations of another `walletId`, which form an
// insert-if-absent map: `operation` is the value, and `nonce` is the sequence number of the insertion.

import { randomBytes } from "node:crypto";

import { hashTransaction, type Transaction } from "../format/transaction.js";
import { clipRanges, listNonces, mergeRanges, type UsedRange } from "./nonce-gaps.js";
import type { StoreView } from "./store-view.js";
import type { Reservation } from "./store.js";

export type StoreRecord = [key: string, hexadecimalValue?: string];

/** The lowest store id of version 0.2.0, which records 0 for another store's window. */
const legacyStoreIdMin = 2n ** 62n;
/** One record for each page of nonces that has an assignment spares a search the other pages. */
const pageSize = 1024n;
/** The value of a dependent record: a byte that no operation begins with, the id of its marker, and the value proper. */
const dependentValuePattern = /^ff(.{16})(.*)$/;

export function insertRecords(view: StoreView, records: readonly StoreRecord[]): Promise<Reservation[]> {
  return insertPermanentRecords(
    view,
    records.map(([key, value]): StoreRecord => [view.getGenerationKey(key), value]),
  );
}

export function findRecords(view: StoreView, keys: readonly string[]): Promise<(Reservation | undefined)[]> {
  return findPermanentRecords(
    view,
    keys.map((key) => view.getGenerationKey(key)),
  );
}

/** These records hold in every generation. */
async function insertPermanentRecords(view: StoreView, records: readonly StoreRecord[]): Promise<Reservation[]> {
  if (records.length === 0) return [];
  const requests = records.map(([idempotencyKey, operation = "00"]) => ({ idempotencyKey, operation }));
  return view.reserveNonces(`${view.walletId}/records`, requests, 0n);
}

function findPermanentRecords(view: StoreView, keys: readonly string[]): Promise<(Reservation | undefined)[]> {
  return view.findReservations(`${view.walletId}/records`, keys);
}

/**
 * Inserts records that are true only together with what the view has read and written before. A commit can reach the
 * store after a restore that has lost that, so they name a marker record of a preceding commit. The view checks the
 * store between the two, and a restore after that check loses the marker if it loses anything earlier.
 */
export async function insertDependentRecords(
  view: StoreView,
  records: readonly StoreRecord[],
  independentRecords: readonly StoreRecord[] = [],
): Promise<void> {
  if (records.length === 0) return;
  const markerId = randomBytes(8).toString("hex");
  await insertRecords(view, [...independentRecords, [`marker/${markerId}`]]);
  await insertRecords(
    view,
    records.map(([key, value = "00"]): StoreRecord => [key, `ff${markerId}${value}`]),
  );
}

/** Returns the value of each key, unless the store lacks the record or its marker. */
export async function findDependentValues(view: StoreView, keys: readonly string[]): Promise<(string | undefined)[]> {
  const records = await findRecords(view, keys);
  const matches = records.map((record) => record && dependentValuePattern.exec(record.operation));
  const markerIds = [...new Set(matches.flatMap((match) => match?.[1] ?? []))];
  const markers = await findRecords(
    view,
    markerIds.map((markerId) => `marker/${markerId}`),
  );
  const storedIds = new Set<string | undefined>(markerIds.filter((_, index) => markers[index] !== undefined));
  return matches.map((match, index) => {
    if (!match) return records[index]?.operation;
    return storedIds.has(match[1]) ? match[2] : undefined;
  });
}

/**
 * An assignment records, by nonce, a reservation in a window of this store. No store, not even a copy of this one, signs
 * another request with that nonce. The commit also saves the import progress.
 */
export async function insertAssignments(view: StoreView, reservations: readonly Reservation[]): Promise<void> {
  const pageKeys = new Set(reservations.map(({ nonce }) => getPageKey(nonce)));
  const records = [
    ...reservations.map(({ nonce, operation }): StoreRecord => [`nonce/${nonce}`, operation]),
    ...view.progress.takeUnsavedKeys().map((key): StoreRecord => [key]),
  ];
  await insertDependentRecords(
    view,
    records,
    [...pageKeys].map((key): StoreRecord => [key]),
  );
}

/** Returns the stored operation of each of `nonces` that has an assignment. */
export function findAssignments(view: StoreView, nonces: readonly bigint[]): Promise<Map<bigint, string>> {
  return findOperations(view, "nonce", nonces);
}

async function findOperations(
  view: StoreView,
  keyPrefix: string,
  nonces: readonly bigint[],
): Promise<Map<bigint, string>> {
  const keys = nonces.map((nonce) => `${keyPrefix}/${nonce}`);
  const operations = new Map<bigint, string>();
  for (const [index, operation] of (await findDependentValues(view, keys)).entries()) {
    if (operation !== undefined) operations.set(nonces[index] as bigint, operation);
  }
  return operations;
}

/** Returns the nonces of `ranges` that are in `window` and have an assignment. */
export async function listAssignedRanges(
  view: StoreView,
  window: UsedRange,
  ranges: readonly UsedRange[],
): Promise<UsedRange[]> {
  const pages: UsedRange[] = [];
  for (let { first } = window; first <= window.last; first += pageSize)
    pages.push({ first, last: first + pageSize - 1n });
  const pageKeys = pages.map(({ first }) => getPageKey(first));
  const records = await findRecords(view, pageKeys);
  const assigned: UsedRange[] = [];
  for (const page of pages.filter((_, index) => records[index] !== undefined)) {
    const assignments = await findAssignments(view, listNonces(clipRanges(ranges, page), Number(pageSize)));
    for (const nonce of assignments.keys()) assigned.push({ first: nonce, last: nonce });
  }
  return mergeRanges(assigned);
}

/** Records, before they are sent, transactions whose operations do not identify their idempotency keys. */
export async function insertSignedTransactions(view: StoreView, transactions: readonly Transaction[]): Promise<void> {
  const records = transactions.map((transaction): StoreRecord => [getTransactionKey(transaction)]);
  await insertPermanentRecords(view, records);
}

export async function hasSignedTransactions(view: StoreView, transactions: readonly Transaction[]): Promise<boolean[]> {
  return (await findPermanentRecords(view, transactions.map(getTransactionKey))).map((record) => record !== undefined);
}

/**
 * Returns the nonce above those that versions 0.1.0 and 0.2.0 reserved. They stored no assignments, so the store's first
 * use by this version records their reservations by nonce. So does a new generation.
 */
export async function loadLegacyNonceEnd(view: StoreView): Promise<bigint> {
  const key = "legacy-nonce-end";
  let [record] = await findRecords(view, [key]);
  if (record === undefined) {
    const nonceEnd = await view.readNextNonce();
    for await (const page of nonceEnd > 0n ? view.listReservations(view.walletId) : []) {
      await insertRecords(
        view,
        page.map(({ nonce, operation }): StoreRecord => [`legacy/${nonce}`, operation]),
      );
    }
    [record] = await insertRecords(view, [[key, nonceEnd.toString(16).padStart(16, "0")]]);
  }
  return BigInt(`0x${(record as Reservation).operation}`);
}

/** Returns the stored operation of each of `nonces` that version 0.1.0 or 0.2.0 has reserved. */
export async function findLegacyOperations(
  view: StoreView,
  nonces: readonly bigint[],
  legacyNonceEnd: bigint,
): Promise<Map<bigint, string>> {
  const legacyNonces = nonces.filter((nonce) => nonce < legacyNonceEnd);
  return new Map([
    ...(await findOperations(view, "legacy", legacyNonces)),
    ...(await findAssignments(view, legacyNonces)),
  ]);
}

/** Saves the import progress, so that no other process needs the receipts that this one has verified. */
export async function saveProgress(view: StoreView): Promise<void> {
  await insertDependentRecords(
    view,
    view.progress.takeUnsavedKeys().map((key): StoreRecord => [key]),
  );
}

/** Returns whether the store has seen a claim of `window`, by any version. */
export async function hasClaimRecord(view: StoreView, window: bigint): Promise<boolean> {
  return (await findClaimRecord(view, window)) !== undefined;
}

/** Returns whether version 0.2.0 claimed `window` with this store. Its record has the store's id in the high 64 bits. */
export async function hasLegacyClaim(view: StoreView, window: bigint): Promise<boolean> {
  const record = await findClaimRecord(view, window);
  return record !== undefined && BigInt(`0x${record.operation}`) >> 64n >= legacyStoreIdMin;
}

/**
 * Records `window` for workers of version 0.2.0, with the store id 1. They take it for a window of the store that theirs
 * was copied from: they accept its receipts for their reservations, and sign no request in it.
 */
export async function insertLegacyClaim(view: StoreView, window: bigint): Promise<void> {
  const operation = ((1n << 64n) | window).toString(16).padStart(32, "0");
  await view.reserveNonces(`${view.walletId}/claims`, [{ idempotencyKey: String(window + 1n), operation }], 0n);
}

async function findClaimRecord(view: StoreView, window: bigint): Promise<Reservation | undefined> {
  return (await view.findReservations(`${view.walletId}/claims`, [String(window + 1n)]))[0];
}

function getPageKey(nonce: bigint): string {
  return `page/${nonce / pageSize}`;
}

function getTransactionKey(transaction: Transaction): string {
  return `signed/${transaction.nonce}/${hashTransaction(transaction).slice(0, 32)}`;
}
