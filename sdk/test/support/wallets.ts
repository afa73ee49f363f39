import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";

import {
  type BatchRow,
  type Client,
  encodeReference,
  type LedgerError,
  type Operation,
  readDevelopmentKey,
  type Signer,
  type StreamedOutcome,
  type StreamOptions,
  type UnsignedTransaction,
  type Wallet,
} from "../../src/index.js";
import { type Cluster, openingBalance } from "./cluster.js";

export const unknownRecipient = 999_999;

export async function createHookedSigner(
  cluster: Cluster,
  account: number,
  beforeSigning: (transaction: UnsignedTransaction) => unknown,
): Promise<Signer> {
  const key = await readDevelopmentKey(cluster.walletSeedPath, account);
  return {
    publicKey: key.publicKey,
    async sign(message, transaction) {
      await beforeSigning(transaction);
      return key.sign(message, transaction);
    },
  };
}

/** Pays one minor unit to account 1. */
export function createTransferOperation(reference: string): Operation & { kind: "transfer" } {
  return { kind: "transfer", recipient: 1, amount: "1", reference: encodeReference(reference), currency: "USD" };
}

export function formatPosition({ height, index }: { height: number; index: number }): string {
  return `${height}-${index}`;
}

export function listPositions(rows: BatchRow[]): string[] {
  return rows.map((row) => (row.status === "final" ? formatPosition(row) : assert.fail(row.error)));
}

/** Returns each row's outcome, or the code of its error. */
export function listRowCodes(rows: BatchRow[]): string[] {
  return rows.map((row) => (row.status === "final" ? row.outcome : row.error.code));
}

/** Returns the outcome of `call`, its status if it has none, or the code of its error. */
export function getResultCode(call: Promise<{ status: string; outcome?: string }>): Promise<string> {
  return call.then(({ status, outcome }) => outcome ?? status, getErrorCode);
}

export function getErrorCode(error: unknown): string {
  return (error as LedgerError).code;
}

export async function readStream(client: Client, options: StreamOptions): Promise<StreamedOutcome[]> {
  const outcomes = [];
  for await (const outcome of client.streamOutcomes({ follow: false, ...options })) outcomes.push(outcome);
  return outcomes;
}

/** A payment of its own makes the wallet's balance cover every transaction that a producer has ordered before. */
export async function assertPaidTotal(wallet: Wallet, expectedMinorUnits: bigint): Promise<void> {
  await wallet.pay({ idempotencyKey: randomUUID(), recipient: wallet.accountId, minorUnits: 1n });
  assert.equal(openingBalance - (await wallet.getAccount()).balanceMinorUnits, expectedMinorUnits);
}
