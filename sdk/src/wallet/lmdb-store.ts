import { createHash } from "node:crypto";
import { chmodSync, closeSync, fsyncSync, mkdirSync, openSync, statSync } from "node:fs";
import { dirname, join } from "node:path";

import type { RootDatabase } from "lmdb";

import { LedgerError, toError } from "../errors.js";
import { openEnvironment } from "./lmdb-environment.js";
import type { Reservation, ReservationRequest } from "./store.js";

const formatKey = "format_version";
/** Versions 0.1.0 and 0.2.0 have no digest. They refuse any other value, so they cannot invalidate one. */
const legacyFormat = "1";
/** The version, and the XOR of the hashes of all other records. */
const formatPattern = /^2 ([0-9a-f]+)$/;
/** Each open `FileStore` takes one of LMDB's reader slots, which have 64 bytes each in the lock file. */
const readerCountMax = 4000;
const pageSize = 4096;

/**
 * The database of a `FileStore`. Only the main thread of a process may use it.
 *
 * LMDB has no checksums, and a damaged file, such as a copy that was made during a commit, can lack a key that has been paid.
 * So each commit updates a digest of all records, and the constructor reads them all to check it.
 */
export class LmdbStore {
  /** The inode number of the data file. */
  readonly instanceId: string;
  /** `format_version`; `WALLET`: the next nonce; `WALLET/"KEY"`: the nonce, a space and the operation. */
  readonly #database: RootDatabase<string, string>;
  /**
   * Opening an environment sets its shared transaction id to the one that it read earlier, without the write lock
   * (`mdb_env_open2` of lmdb 3.5.12), which discards a commit in between. So the write lock of this second environment
   * is held to open `#database` and to commit to it. It has no commit of its own to lose.
   */
  readonly #mutex: RootDatabase;
  readonly #path: string;
  readonly #lockInode: string | undefined;

  constructor(path: string) {
    this.#path = path;
    const firstCreatedPath = mkdirSync(path, { recursive: true, mode: 0o700 });
    const mutexPath = join(path, "mutex.mdb");
    this.#mutex = openEnvironment({ path: mutexPath, noSubdir: true, overlappingSync: false });
    // LMDB syncs only at a commit, and cannot open a file whose header a power loss has zeroed.
    syncFile(mutexPath, "r+");
    const dataPath = join(path, "data.mdb");
    try {
      // With overlappingSync, another process could read and send a nonce that is committed but not yet synced.
      this.#database = this.#mutex.transactionSync(() =>
        openEnvironment({
          path,
          noSubdir: false,
          encoding: "string",
          overlappingSync: false,
          maxReaders: readerCountMax,
        }),
      );
    } catch (cause) {
      void this.#mutex.close();
      throw toError(cause).message.includes("MDB_INVALID") ? createCorruptionError(path, cause) : cause;
    }
    syncFile(dataPath, "r+");
    // The directory may have existed, with any mode.
    chmodSync(dataPath, 0o600);
    this.instanceId = String(this.#findInode("data.mdb"));
    this.#lockInode = this.#findInode("lock.mdb");
    syncDirectories(path, dirname(firstCreatedPath ?? path));
    try {
      this.#database.resetReadTxn();
      const [storedDigest, digest] = [this.#readDigest(), this.#computeDigest()];
      if ((storedDigest ?? digest) !== digest) throw new Error("its records do not have the stored digest");
    } catch (cause) {
      void this.close();
      throw createCorruptionError(path, cause);
    }
  }

  #findInode(fileName: string): string | undefined {
    return statSync(join(this.#path, fileName), { bigint: true, throwIfNoEntry: false })?.ino.toString();
  }

  /** A process that opens another data file with the same lock file makes LMDB crash in this one. */
  #checkDataFile(): void {
    if (this.#findInode("data.mdb") === this.instanceId || this.#findInode("lock.mdb") !== this.#lockInode) return;
    throw new LedgerError("store_invalid", `data.mdb in ${this.#path} was replaced or deleted; restart this worker`);
  }

  /** The cached read snapshot may predate another process's commit. */
  #renewSnapshot(): void {
    this.#checkDataFile();
    this.#database.resetReadTxn();
  }

  /** Returns undefined for an empty store, and for one of `legacyFormat`. */
  #readDigest(): bigint | undefined {
    const format = this.#database.get(formatKey);
    if (format === legacyFormat || (format === undefined && this.#getRecordCount() === 0)) return undefined;
    const digest = formatPattern.exec(format ?? "")?.[1];
    if (digest === undefined) throw new Error(`its ${formatKey} is ${format?.slice(0, 40)}, expected 1 or 2`);
    return BigInt(`0x${digest}`);
  }

  /** A scan does not use the keys of branch pages, so each record is also looked up. */
  #computeDigest(): bigint {
    let remainingCount = this.#getRecordCount();
    let digest = 0n;
    for (const { key, value } of this.#database.getRange()) {
      if (remainingCount-- === 0 || this.#database.get(key) !== value) throw new Error("its tree is inconsistent");
      if (key !== formatKey) digest ^= hashRecord(key, value);
    }
    if (remainingCount !== 0) throw new Error(`${remainingCount} of its records are missing`);
    return digest;
  }

  #getRecordCount(): number {
    return (this.#database.getStats() as { entryCount: number }).entryCount;
  }

  reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Promise<Reservation[]> {
    return new Promise((resolve) => {
      resolve(this.#mutex.transactionSync(() => this.#commitReservations(walletId, requests, nonceMin)));
    });
  }

  /**
   * An asynchronous transaction holds the write lock on another thread while it waits for this one, so `process.exit`
   * would deadlock with the lock held. Its failure also rejects promises that no caller can handle.
   */
  #commitReservations(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Reservation[] {
    this.#checkDataFile();
    return this.#database.transactionSync(() => {
      let digest = this.#readDigest() ?? this.#computeDigest();
      const putRecord = (key: string, value: string) => {
        const oldValue = this.#database.get(key);
        digest ^= hashRecord(key, value) ^ (oldValue === undefined ? 0n : hashRecord(key, oldValue));
        this.#database.putSync(key, value);
      };
      const storedNextNonce = BigInt(this.#database.get(walletId) ?? 0);
      let nextNonce = storedNextNonce > nonceMin ? storedNextNonce : nonceMin;
      const reservations = requests.map(({ idempotencyKey, operation, consumedNonce }) => {
        const stored = this.#readReservation(walletId, idempotencyKey);
        if (stored !== undefined && stored.nonce !== consumedNonce) return stored;
        const reservation = { operation: stored?.operation ?? operation, nonce: nextNonce++ };
        putRecord(getRecordKey(walletId, idempotencyKey), `${reservation.nonce} ${reservation.operation}`);
        return reservation;
      });
      putRecord(walletId, String(nextNonce));
      this.#database.putSync(formatKey, `2 ${digest.toString(16)}`);
      return reservations;
    });
  }

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]> {
    return new Promise((resolve) => {
      this.#renewSnapshot();
      resolve(idempotencyKeys.map((idempotencyKey) => this.#readReservation(walletId, idempotencyKey)));
    });
  }

  getNextNonce(walletId: string): Promise<bigint> {
    return new Promise((resolve) => {
      this.#renewSnapshot();
      resolve(BigInt(this.#database.get(walletId) ?? 0));
    });
  }

  /** Returns the next reservations of `walletId` after `previousKey`, the `lastKey` of the previous page. */
  readPage(
    walletId: string,
    previousKey = `${walletId}/"`,
  ): Promise<{ reservations: Reservation[]; lastKey?: string }> {
    return new Promise((resolve) => {
      this.#renewSnapshot();
      // A key's JSON starts with a quotation mark, and "#" is the next character.
      const entries = [
        ...this.#database.getRange({ start: previousKey, exclusiveStart: true, end: `${walletId}/#`, limit: pageSize }),
      ];
      resolve({
        reservations: entries.flatMap(({ value }) => parseReservation(value) ?? []),
        lastKey: entries.at(-1)?.key,
      });
    });
  }

  async close(): Promise<void> {
    await Promise.all([this.#database.close(), this.#mutex.close()]);
  }

  #readReservation(walletId: string, idempotencyKey: string): Reservation | undefined {
    return parseReservation(this.#database.get(getRecordKey(walletId, idempotencyKey)));
  }
}

function createCorruptionError(path: string, cause: unknown): LedgerError {
  const remedy = "Use an empty directory, or a copy that was made while no worker ran";
  const message = `${path} is damaged or of a later version: ${toError(cause).message}. ${remedy}`;
  return new LedgerError("store_invalid", message, { cause });
}

function hashRecord(key: string, value: string): bigint {
  return createHash("sha256").update(`${key}\n${value}`).digest().readBigUInt64LE();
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
  syncFile(path, "r");
  if (path !== lastPath) syncDirectories(dirname(path), lastPath);
}

function syncFile(path: string, flags: "r" | "r+"): void {
  const descriptor = openSync(path, flags);
  fsyncSync(descriptor);
  closeSync(descriptor);
}
