import { chmodSync, closeSync, fsyncSync, mkdirSync, openSync, statSync } from "node:fs";
import { dirname, join, resolve } from "node:path";

import { open, type RootDatabase } from "lmdb";

import { LedgerError } from "../errors.js";
import { createArgumentError } from "../format/text.js";
import type { PaymentStore, Reservation, ReservationRequest } from "./store.js";

const formatVersion = "1";
/** Each open `FileStore` takes one of LMDB's reader slots, which have 64 bytes each in the lock file. */
const readerCountMax = 4000;
const pageSize = 4096;

/**
 * A store in a directory on a local disk, which up to 4,000 processes on one machine may share. It is an LMDB
 * database: a commit is synced, and a process that dies inside a transaction releases the write lock.
 */
export class FileStore implements PaymentStore {
  /** The inode number of the data file. */
  readonly instanceId: string;
  /** A running worker keeps the data file open, so replacing that file or its directory takes no commit from it. */
  readonly detectsRestores = true;
  /** `format_version`; `WALLET`: the next nonce; `WALLET/"KEY"`: the nonce, a space and the operation. */
  readonly #database: RootDatabase<string, string>;

  constructor(directory: string) {
    if (typeof directory !== "string" || directory === "") {
      throw createArgumentError("option_invalid", "directory", directory, "a path");
    }
    const path = resolve(directory);
    const firstCreatedPath = mkdirSync(path, { recursive: true, mode: 0o700 });
    // With overlappingSync, another process could read and send a nonce that is committed but not yet synced.
    this.#database = open({
      path,
      noSubdir: false,
      encoding: "string",
      overlappingSync: false,
      maxReaders: readerCountMax,
    });
    const dataPath = join(path, "data.mdb");
    // The directory may have existed, with any mode.
    chmodSync(dataPath, 0o600);
    this.instanceId = String(statSync(dataPath, { bigint: true }).ino);
    syncDirectories(path, dirname(firstCreatedPath ?? path));
    const storedVersion = this.#database.get("format_version") ?? formatVersion;
    if (storedVersion !== formatVersion) {
      throw new LedgerError("store_invalid", `${path} has format version ${storedVersion}, expected ${formatVersion}`);
    }
  }

  reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Promise<Reservation[]> {
    return new Promise((resolve) => {
      resolve(this.#commitReservations(walletId, requests, nonceMin));
    });
  }

  /**
   * An asynchronous transaction holds the write lock on another thread while it waits for this one, so `process.exit`
   * would deadlock with the lock held. Its failure also rejects promises that no caller can handle.
   */
  #commitReservations(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Reservation[] {
    return this.#database.transactionSync(() => {
      const storedNextNonce = BigInt(this.#database.get(walletId) ?? 0);
      let nextNonce = storedNextNonce > nonceMin ? storedNextNonce : nonceMin;
      const reservations = requests.map(({ idempotencyKey, operation, consumedNonce }) => {
        const stored = this.#readReservation(walletId, idempotencyKey);
        if (stored !== undefined && stored.nonce !== consumedNonce) return stored;
        const reservation = { operation: stored?.operation ?? operation, nonce: nextNonce++ };
        this.#database.putSync(getRecordKey(walletId, idempotencyKey), `${reservation.nonce} ${reservation.operation}`);
        return reservation;
      });
      this.#database.putSync(walletId, String(nextNonce));
      this.#database.putSync("format_version", formatVersion);
      return reservations;
    });
  }

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]> {
    // The cached read snapshot may predate another process's commit.
    this.#database.resetReadTxn();
    return Promise.resolve(idempotencyKeys.map((idempotencyKey) => this.#readReservation(walletId, idempotencyKey)));
  }

  getNextNonce(walletId: string): Promise<bigint> {
    this.#database.resetReadTxn();
    return Promise.resolve(BigInt(this.#database.get(walletId) ?? 0));
  }

  *listReservations(walletId: string): Iterable<Reservation[]> {
    // A key's JSON starts with a quotation mark, and "#" is the next character.
    for (let start = `${walletId}/"`; ;) {
      this.#database.resetReadTxn();
      const entries = [
        ...this.#database.getRange({ start, exclusiveStart: true, end: `${walletId}/#`, limit: pageSize }),
      ];
      const lastEntry = entries.at(-1);
      if (lastEntry === undefined) return;
      start = lastEntry.key;
      yield entries.flatMap(({ value }) => parseReservation(value) ?? []);
    }
  }

  close(): Promise<void> {
    return this.#database.close();
  }

  #readReservation(walletId: string, idempotencyKey: string): Reservation | undefined {
    return parseReservation(this.#database.get(getRecordKey(walletId, idempotencyKey)));
  }
}

function parseReservation(value: string | undefined): Reservation | undefined {
  const [nonce, operation] = value?.split(" ") ?? [];
  return nonce === undefined || operation === undefined ? undefined : { operation, nonce: BigInt(nonce) };
}

/** JSON escapes unpaired surrogates, which UTF-8 would map to one replacement character. */
function getRecordKey(walletId: string, idempotencyKey: string): string {
  return `${walletId}/${JSON.stringify(idempotencyKey)}`;
}

/** Makes the entries of `path` and of its ancestors up to `lastPath` durable. LMDB syncs only its data file. */
function syncDirectories(path: string, lastPath: string): void {
  if (process.platform === "win32") return;
  const descriptor = openSync(path, "r");
  fsyncSync(descriptor);
  closeSync(descriptor);
  if (path !== lastPath) syncDirectories(dirname(path), lastPath);
}
