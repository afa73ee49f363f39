import assert from "node:assert/strict";

import {
  encodeReference,
  type LedgerError,
  type Operation,
  type PaymentStore,
  readDevelopmentKey,
  type Reservation,
  type ReservationRequest,
  type Signer,
  type Wallet,
} from "../../src/index.js";
import { type Cluster, openingBalance } from "./cluster.js";

export interface StoreTables {
  reservations: Map<string, Reservation>;
  nextNonces: Map<string, bigint>;
}

/** A connection to a database. Another object with the same `tables` stands for another process. */
export class MemoryStore implements PaymentStore {
  instanceId: string | undefined = "primary";
  detectsRestores: boolean | undefined = true;

  constructor(readonly tables: StoreTables = { reservations: new Map(), nextNonces: new Map() }) {}

  reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Promise<Reservation[]> {
    const storedNextNonce = this.tables.nextNonces.get(walletId) ?? 0n;
    let nextNonce = storedNextNonce > nonceMin ? storedNextNonce : nonceMin;
    const reservations = requests.map(({ idempotencyKey, operation, consumedNonce }) => {
      const stored = this.tables.reservations.get(`${walletId} ${idempotencyKey}`);
      if (stored !== undefined && stored.nonce !== consumedNonce) return stored;
      const reservation = { operation: stored?.operation ?? operation, nonce: nextNonce++ };
      this.tables.reservations.set(`${walletId} ${idempotencyKey}`, reservation);
      return reservation;
    });
    this.tables.nextNonces.set(walletId, nextNonce);
    return Promise.resolve(reservations);
  }

  findReservations(walletId: string, keys: readonly string[]): Promise<(Reservation | undefined)[]> {
    return Promise.resolve(keys.map((key) => this.tables.reservations.get(`${walletId} ${key}`)));
  }

  getNextNonce(walletId: string): Promise<bigint> {
    return Promise.resolve(this.tables.nextNonces.get(walletId) ?? 0n);
  }

  createBackup(): StoreTables {
    return structuredClone(this.tables);
  }

  restoreBackup(backup: StoreTables): void {
    Object.assign(this.tables, structuredClone(backup));
  }
}

/** Returns a connection with none of the optional properties that report a restore. */
export function createDefaultStore(tables?: StoreTables): MemoryStore {
  return Object.assign(new MemoryStore(tables), { instanceId: undefined, detectsRestores: undefined });
}

export async function createHookedSigner(
  cluster: Cluster,
  account: number,
  beforeTransfer: (nonce: bigint) => unknown,
): Promise<Signer> {
  const key = await readDevelopmentKey(cluster.walletSeedPath, account);
  return {
    publicKey: key.publicKey,
    async sign(message, transaction) {
      if (transaction.operation.kind === "transfer") await beforeTransfer(BigInt(transaction.nonce));
      return key.sign(message, transaction);
    },
  };
}

/** Pays one minor unit to account 1. */
export function createTransferOperation(reference: string): Operation {
  return { kind: "transfer", recipient: 1, amount: "1", reference: encodeReference(reference) };
}

export function listNonces(rows: Awaited<ReturnType<Wallet["payBatch"]>>): bigint[] {
  return rows.map((row) => (row.status === "final" ? BigInt(row.transaction.nonce) : assert.fail(row.error)));
}

/** Returns the outcome of `call`, or the code of its error. */
export function getResultCode(call: Promise<{ outcome: string }>): Promise<string> {
  return call.then(
    ({ outcome }) => outcome,
    (error: unknown) => (error as LedgerError).code,
  );
}

/** A payment of its own makes the wallet's balance at least as recent as every earlier payment. */
export async function assertPaidTotal(wallet: Wallet, expectedMinorUnits: bigint): Promise<void> {
  await wallet.pay({ idempotencyKey: "barrier", recipient: wallet.accountId, minorUnits: 1n });
  assert.equal(openingBalance - (await wallet.getAccount()).balanceMinorUnits, expectedMinorUnits);
}
