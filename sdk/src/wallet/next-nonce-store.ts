import { LedgerError } from "../errors.js";
import type { PaymentStore, Reservation, ReservationRequest } from "./store.js";

const counterKey = "next-nonce";

/**
 * Adds `getNextNonce` to a store that lacks it, at the cost of a second commit for each batch. The counter is the nonce of
 * one reservation under another `walletId`. It is above a reserved nonce before `reserveNonces` returns that nonce, and
 * so before it is sent.
 */
class NextNonceStore implements Required<PaymentStore> {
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
    await this.#raiseCounter(walletId, storedNextNonce, nextNonce);
    return reservations;
  }

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]> {
    return this.store.findReservations(walletId, idempotencyKeys);
  }

  async getNextNonce(walletId: string): Promise<bigint> {
    return (await this.store.findReservations(getCounterId(walletId), [counterKey]))[0]?.nonce ?? 0n;
  }

  /** A reservation with `consumedNonce` is a compare-and-swap. */
  async #raiseCounter(walletId: string, expectedValue: bigint, newValue: bigint): Promise<void> {
    for (let value = expectedValue; value < newValue;) {
      const request = { idempotencyKey: counterKey, operation: "00", consumedNonce: value };
      const [counter] = await this.store.reserveNonces(getCounterId(walletId), [request], newValue);
      if (counter === undefined || counter.nonce <= value) {
        throw new LedgerError("store_invalid", `store.reserveNonces returned no nonce above consumedNonce ${value}`);
      }
      value = counter.nonce;
    }
  }
}

export function ensureNextNonce(store: PaymentStore): Required<PaymentStore> {
  return store.getNextNonce === undefined ? new NextNonceStore(store) : (store as Required<PaymentStore>);
}

function getCounterId(walletId: string): string {
  return `${walletId}/counter`;
}
