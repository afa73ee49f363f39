/** What an idempotency key is bound to. */
export interface Reservation {
  /** Identifies the transaction, in hexadecimal. It never changes. */
  operation: string;
  nonce: bigint;
}

export interface ReservationRequest {
  idempotencyKey: string;
  operation: string;
  /** A nonce of this key that, by a verified receipt, another transaction has consumed. */
  consumedNonce?: bigint;
}

/**
 * Binds idempotency keys to nonces, for all workers that pay from a wallet. Exactly-once payment rests on it.
 * `walletId` begins with the chain id and the account id; each has its own keys and nonces.
 */
export interface PaymentStore {
  /**
   * A value that changes when the data is restored or fails over under running workers, such as a database's timeline
   * id. It is read before each write. Without it, a worker detects only the loss of records that it has seen itself.
   */
  readonly instanceId?: string;

  /**
   * Set it to true only if no commit is ever lost under a running worker without a change of `instanceId`. Workers then
   * share nonce windows, and pay concurrently. Otherwise they take turns, and each turn costs a claim and a fence.
   */
  readonly detectsRestores?: boolean;

  /**
   * Returns each request's reservation. It handles the requests in order, in one serializable transaction that is
   * durable before the promise resolves:
   *
   * - A new key gets its `operation` and a new nonce.
   * - A key whose stored nonce equals `consumedNonce` gets a new nonce.
   * - Any other key is unchanged, even if `operation` differs.
   *
   * A new nonce is one above the wallet's last, or `nonceMin` if that is higher or the wallet has none. A call
   * without requests also raises the wallet's next nonce to `nonceMin`.
   */
  reserveNonces(walletId: string, requests: readonly ReservationRequest[], nonceMin: bigint): Promise<Reservation[]>;

  findReservations(walletId: string, idempotencyKeys: readonly string[]): Promise<(Reservation | undefined)[]>;

  /**
   * Returns the nonce that a new key would get with a `nonceMin` of 0. Without this method, the wallet keeps that number
   * in a reservation, which takes another commit.
   */
  getNextNonce?(walletId: string): Promise<bigint>;

  /**
   * Yields, in pages, each reservation of exactly this `walletId`; the store is written between pages. Called once for
   * the data of version 0.1.0 or 0.2.0, and after a restore of the cluster. Without this method, the earlier payments
   * then count as another program's, so an equal request with a new key throws `possible_duplicate`.
   */
  listReservations?(walletId: string): Iterable<Reservation[]> | AsyncIterable<Reservation[]>;
}

export type StoreWithNextNonce = PaymentStore & Required<Pick<PaymentStore, "getNextNonce">>;
