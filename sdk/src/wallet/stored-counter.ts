import { LedgerError } from "../errors.js";
import type { PaymentStore } from "./store.js";

const counterKey = "next-nonce";

/** A number that only rises, in any store: the nonce of the only reservation whose `walletId` is `counterId`. */
export class StoredCounter {
  constructor(
    private readonly store: PaymentStore,
    private readonly counterId: string,
  ) {}

  async readValue(): Promise<bigint> {
    return (await this.store.findReservations(this.counterId, [counterKey]))[0]?.nonce ?? 0n;
  }

  /** A reservation with `consumedNonce` is a compare-and-swap. */
  async raiseValue(expectedValue: bigint, newValue: bigint): Promise<void> {
    for (let value = expectedValue; value < newValue;) {
      const request = { idempotencyKey: counterKey, operation: "00", consumedNonce: value };
      const [counter] = await this.store.reserveNonces(this.counterId, [request], newValue);
      if (counter === undefined || counter.nonce <= value) {
        throw new LedgerError("store_invalid", `store.reserveNonces returned no nonce above consumedNonce ${value}`);
      }
      value = counter.nonce;
    }
  }
}
