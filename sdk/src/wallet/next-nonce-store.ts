import type { PaymentStore, Reservation, ReservationRequest, StoreWithNextNonce } from "./store.js";
import { StoredCounter } from "./stored-counter.js";

/**
 * Adds `getNextNonce` to a store that lacks it, at the cost of a second commit for each batch. The counter is the nonce of
 * one reservation under another `walletId`. It is above a reserved nonce before `reserveNonces` returns that nonce, and
 * so before it is sent.
 */
class NextNonceStore implements StoreWithNextNonce {
  constructor(private readonly store: PaymentStore) {}

  async reserveNonces(
    walletId: string,
    requests: readonly ReservationRequest[],
    nonceMin: bigint,
  ): Promise<Reservation[]> {
    // The inner store need not have kept the `nonceMin` of a call without requests.
    const storedNextNonce = await this.getNextNonce(walletId);
    let nextNonce = storedNextNonce > nonceMin ? storedNextNonce : nonceMin;
    const reservations = requests.length === 0 ? [] : await this.store.reserveNonces(walletId, requests, nextNonce);
    for (const { nonce } of reservations) if (nonce >= nextNonce) nextNonce = nonce + 1n;
    await this.#getCounter(walletId).raiseValue(storedNextNonce, nextNonce);
    return reservations;
  }

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]> {
    return this.store.findReservations(walletId, idempotencyKeys);
  }

  getNextNonce(walletId: string): Promise<bigint> {
    return this.#getCounter(walletId).readValue();
  }

  #getCounter(walletId: string): StoredCounter {
    return new StoredCounter(this.store, `${walletId}/counter`);
  }
}

export function ensureNextNonce(store: PaymentStore): StoreWithNextNonce {
  return store.getNextNonce === undefined ? new NextNonceStore(store) : (store as StoreWithNextNonce);
}
