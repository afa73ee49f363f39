import { resolve } from "node:path";
import { isMainThread } from "node:worker_threads";

import { createArgumentError } from "../format/text.js";
import { LmdbStore } from "./lmdb-store.js";
import { StoreProcess } from "./store-process.js";
import type { PaymentStore, Reservation, ReservationRequest } from "./store.js";

/**
 * A store in a directory on a local disk, which up to 4,000 processes on one machine may share. It is an LMDB
 * database: a commit is synced, and a process that dies inside a transaction releases the write lock. A worker thread
 * that is terminated inside one would keep it, so the store of a worker thread runs in a process of its own.
 *
 * The constructor reads and checks all records.
 */
export class FileStore implements PaymentStore {
  /** The inode number of the data file. */
  readonly instanceId: string;
  /** A running worker keeps the data file open, so replacing that file or its directory takes no commit from it. */
  readonly detectsRestores = true;
  readonly #store: LmdbStore | StoreProcess;

  constructor(directory: string) {
    if (typeof directory !== "string" || directory === "") {
      throw createArgumentError("option_invalid", "directory", directory, "a path");
    }
    this.#store = isMainThread ? new LmdbStore(resolve(directory)) : new StoreProcess(resolve(directory));
    this.instanceId = this.#store.instanceId;
  }

  reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Promise<Reservation[]> {
    return this.#store.reserveNonces(walletId, requests, nonceMin);
  }

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]> {
    return this.#store.findReservations(walletId, idempotencyKeys);
  }

  getNextNonce(walletId: string): Promise<bigint> {
    return this.#store.getNextNonce(walletId);
  }

  async *listReservations(walletId: string): AsyncIterable<Reservation[]> {
    let page = await this.#store.readPage(walletId);
    for (; page.lastKey !== undefined; page = await this.#store.readPage(walletId, page.lastKey))
      yield page.reservations;
  }

  close(): Promise<void> {
    return this.#store.close();
  }
}
