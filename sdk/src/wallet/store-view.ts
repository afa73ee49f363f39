import { randomBytes } from "node:crypto";

import { LedgerError } from "../errors.js";
import type { RetryState } from "../transport/retry.js";
import type { Anchor } from "./chain-anchor.js";
import { ImportProgress } from "./import-progress.js";
import { ensureNextNonce } from "./next-nonce-store.js";
import { getMaximum } from "./nonce-gaps.js";
import type { PaymentStore, Reservation, ReservationRequest, StoreWithNextNonce } from "./store.js";

export class StaleViewError extends LedgerError {
  constructor() {
    super("store_invalid", "the store has lost a committed reservation, or its instanceId or chain has changed");
  }
}

/**
 * One wallet's access to a store, with all that this process caches about it. If the store is restored or replaced, the
 * view becomes stale: it refuses writes, and its successor starts without cached state, as a new process does.
 */
export class StoreView implements PaymentStore {
  /** The value of this view's claim records. */
  readonly id = randomBytes(16).toString("hex");
  /** Whether this view may assign nonces in a window that another worker has claimed. */
  readonly sharesWindows: boolean;
  readonly progress = new ImportProgress();
  /** The highest window that this store has claimed during the life of this view. */
  ownedWindow: bigint | undefined;
  /** The sequence number of the first claim id that this view stored. */
  firstClaimSequence: bigint | undefined;
  /** The claims that a recovery up to this time may have lost are fenced. No restore of the store changes that. */
  fencedRecoveryTimeMs = 0n;
  /** The last anchor that this view has seen. */
  anchor: Anchor | undefined;
  /** The `Date.now()` at the start of the last check that found the anchor on the chain. */
  anchorCheckTimeMs = 0;
  /** How often outcomes were returned that the anchor may not cover. Their loss need not make this view stale. */
  recordingFailureCount = 0;
  /** How often the store has discarded its records of the ledger. It is set by `loadAnchor`, and never changes. */
  generation: number | undefined;
  isStale = false;

  readonly #walletStore: StoreWithNextNonce;
  readonly #instanceId: string | undefined;
  /** By `walletId` and key, the highest nonces seen. A restore loses the latest writes first. */
  readonly #latestNonces = new Map<string, Map<string, bigint>>();
  #nextNonce = 0n;

  constructor(
    private readonly store: PaymentStore,
    readonly walletId: string,
  ) {
    this.#walletStore = ensureNextNonce(store);
    this.#instanceId = store.instanceId;
    this.sharesWindows = store.detectsRestores === true;
  }

  /** Returns the key of a record that is true only on the chain of this view's generation. */
  getGenerationKey(key: string): string {
    return this.generation === 0 ? key : `generation-${this.generation}/${key}`;
  }

  async reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint) {
    await this.checkContinuity();
    const store = walletId === this.walletId ? this.#walletStore : this.store;
    const reservations = await store.reserveNonces(walletId, requests, nonceMin);
    const keys = requests.map(({ idempotencyKey }) => idempotencyKey);
    this.#trackLatestNonce(walletId, keys, reservations);
    return reservations;
  }

  async findReservations(walletId: string, keys: readonly string[]): Promise<(Reservation | undefined)[]> {
    if (keys.length === 0) return [];
    const reservations = await this.store.findReservations(walletId, keys);
    this.#trackLatestNonce(walletId, keys, reservations);
    return reservations;
  }

  listReservations(walletId: string): Iterable<Reservation[]> | AsyncIterable<Reservation[]> {
    return this.store.listReservations?.(walletId) ?? [];
  }

  async readNextNonce(): Promise<bigint> {
    const nonceMin = this.#nextNonce;
    const nextNonce = await this.#walletStore.getNextNonce(this.walletId);
    if (nextNonce < nonceMin) this.isStale = true;
    this.#nextNonce = getMaximum(this.#nextNonce, nextNonce);
    return nextNonce;
  }

  /** Throws `StaleViewError` unless the store still has what this view has read and written. */
  async checkContinuity(): Promise<void> {
    const checks = [...this.#latestNonces].map(([walletId, nonces]) => this.#checkLatestNonces(walletId, nonces));
    await Promise.all([...checks, this.readNextNonce()]);
    if (this.store.instanceId !== this.#instanceId) this.isStale = true;
    if (this.isStale) throw new StaleViewError();
  }

  async #checkLatestNonces(walletId: string, nonces: Map<string, bigint>): Promise<void> {
    const expected = [...nonces];
    const stored = await this.store.findReservations(walletId, [...nonces.keys()]);
    const highestNonce = expected.map(([, nonce]) => nonce).reduce(getMaximum);
    for (const [index, [key, nonce]] of expected.entries()) {
      if ((stored[index]?.nonce ?? -1n) < nonce) this.isStale = true;
      if (nonce < highestNonce && nonces.get(key) === nonce) nonces.delete(key);
    }
  }

  #trackLatestNonce(walletId: string, keys: readonly string[], reservations: (Reservation | undefined)[]): void {
    if (reservations.length !== keys.length) {
      throw new LedgerError("store_invalid", `the store returned ${reservations.length} rows for ${keys.length} keys`);
    }
    const nonces = reservations.map((reservation) => reservation?.nonce ?? -1n);
    const nonce = nonces.reduce(getMaximum, -1n);
    const latest = this.#latestNonces.get(walletId) ?? new Map<string, bigint>();
    if (nonce <= [...latest.values()].reduce(getMaximum, -1n)) return;
    this.#latestNonces.set(walletId, latest.set(keys[nonces.indexOf(nonce)] as string, nonce));
  }
}

/** `Wallet` objects with one store object share its views, so that each does not need a claim of its own. */
const viewsByStore = new WeakMap<PaymentStore, Map<string, StoreView>>();

export function getView(store: PaymentStore, walletId: string): StoreView {
  const views = viewsByStore.get(store) ?? new Map<string, StoreView>();
  let view = views.get(walletId);
  if (view === undefined || view.isStale) {
    const fencedRecoveryTimeMs = view?.fencedRecoveryTimeMs ?? 0n;
    view = new StoreView(store, walletId);
    view.fencedRecoveryTimeMs = fencedRecoveryTimeMs;
    viewsByStore.set(store, views.set(walletId, view));
  }
  return view;
}

/** Repeats `action` with a new view until the store has not been restored or replaced by the end of a run. */
export async function runWithView<Value>(
  { store, walletId }: { store: PaymentStore; walletId: string },
  retryState: RetryState,
  action: (view: StoreView) => Promise<Value>,
): Promise<Value> {
  for (;;) {
    const view = getView(store, walletId);
    try {
      // A restore can also be the cause of an error.
      return await action(view).finally(() => view.checkContinuity());
    } catch (error) {
      if (!(error instanceof StaleViewError)) throw error;
      await retryState.waitBeforeRetry(error);
    }
  }
}
