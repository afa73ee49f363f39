import { LedgerError, toError, UnresolvedError } from "../errors.js";
import { type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { encodeOperation, type Transaction } from "../format/ledger.js";
import { type AccountName, parseAccountName } from "../format/text.js";
import type { AccountState, Session, TransactionStatus } from "../session.js";
import type { Signer } from "../signer.js";
import { limitTime, type RetryState } from "../transport/retry.js";
import { type FinalOutcome, getDecimalCount } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";
import {
  type AtomicTransferRequest,
  createAtomicTransfer,
  createFreezing,
  createSupplyChange,
  type CurrencyFinder,
  type FreezeRequest,
  type SupplyRequest,
} from "./currency-requests.js";
import { CurrencyCache } from "./currency-cache.js";
import { ExternalHistory, type ExternalTransaction } from "./external-history.js";
import { encodeTaggedOperation, type Intent, isReservedTransaction, matchesStoredOperation } from "./intent.js";
import { ensureNextNonce } from "./next-nonce-store.js";
import { getMaximum } from "./nonce-gaps.js";
import {
  createOpening,
  createRotation,
  createTransfer,
  deriveReference,
  type IdempotentRequest,
  type OpenAccountRequest,
  type PaymentRequest,
  type RotateKeyRequest,
  validateIdempotencyKey,
  validatePaymentFields,
  type WalletCurrency,
} from "./requests.js";
import type { PaymentStore, Reservation, StoreWithNextNonce } from "./store.js";
import { createCancellation, Submitter } from "./submitter.js";
import { WindowOwner } from "./window-owner.js";

export interface WalletOptions {
  account: AccountName;
  signer: Signer;
  /** The same for every worker of this account, and for ever. */
  store: PaymentStore;
  /**
   * Payments with lower nonces that the store lacks are not read from the ledger, so their keys would pay again. For a
   * wallet whose earlier history is long or pruned, and was not paid with these keys. The default is 0.
   */
  firstNonce?: bigint;
}

const walletFields: FieldTypes<WalletOptions> = {
  account: parsedSeparately,
  signer: ["object"],
  store: ["object"],
  firstNonce: ["bigint"],
};

/** A row of a batch that has no verified outcome. Run the batch again with the same idempotency keys. */
export interface UnresolvedRow {
  status: "unresolved";
  error: LedgerError;
}

interface ReservationAttempt {
  intent: Intent;
  /** The key's previous nonce, and the verified outcome of the other transaction that consumed it. */
  conflict?: { nonce: bigint; outcome: FinalOutcome };
}

/** Nothing is reserved for an intent that an external transaction matches. */
type ReservationResult = (Reservation & { isOwned: boolean }) | { external: ExternalTransaction };

/** Bounds the memory of a batch beyond its requests and results. */
const activeRowCountMax = 16_384;

/**
 * Executes each idempotency key's operation at most once, across retries, crashes and workers. Calls may overlap.
 * They return verified outcomes, business failures included, and otherwise throw; a repeated call returns the original.
 */
export class Wallet {
  readonly accountId: number;
  readonly #session: Session;
  readonly #store: StoreWithNextNonce;
  readonly #currencies: CurrencyCache;
  readonly #walletId: string;
  readonly #submitter: Submitter;
  readonly #externalHistory: ExternalHistory;
  readonly #windowOwner: WindowOwner;
  readonly #reservationBatcher = new Batcher(
    { batchSizeMax: 2048, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (attempts: ReservationAttempt[]) => this.#reserveNonces(attempts),
  );

  /** Use `Client.createWallet`. */
  constructor(session: Session, options: WalletOptions) {
    validateWalletOptions(options);
    const { account, signer, store: indexStore, firstNonce = 0n } = options;
    const store = ensureNextNonce(indexStore);
    const accountId = (this.accountId = parseAccountName(account));
    const walletId = (this.#walletId = `${session.chain.chainId}/${accountId}`);
    const submitter = (this.#submitter = new Submitter(session, accountId, signer));
    this.#session = session;
    this.#store = store;
    this.#currencies = new CurrencyCache(session);
    const dependencies = { session, submitter, store, indexStore, accountId, walletId, firstNonce };
    this.#externalHistory = new ExternalHistory(dependencies);
    this.#windowOwner = new WindowOwner(dependencies, this.#externalHistory);
  }

  async pay(request: PaymentRequest): Promise<FinalOutcome> {
    validatePaymentFields(request);
    // An earlier call with this key may have paid.
    const currency = await this.#getCurrency().catch((error: unknown) => {
      throw new UnresolvedError(request.idempotencyKey, toError(error));
    });
    return this.#executeIntent(createTransfer(request, currency));
  }

  /**
   * Returns one result for each request, in order; they need not execute in order. An invalid request throws before
   * anything is sent. After an unresolved row, no further rows start.
   */
  async payBatch(requests: readonly PaymentRequest[]): Promise<(FinalOutcome | UnresolvedRow)[]> {
    const intents = await this.#validateBatch(requests);
    const results = new Array<FinalOutcome | UnresolvedRow>(intents.length);
    const rows = intents.entries();
    let failure: Error | undefined;
    const executeRows = async () => {
      for (const [index, intent] of rows) {
        try {
          if (failure !== undefined) throw new UnresolvedError(intent.idempotencyKey, failure);
          results[index] = await this.#executeIntent(intent);
        } catch (error) {
          failure ??= new LedgerError("not_attempted", `the batch stopped because request ${index} failed`);
          results[index] = { status: "unresolved", error: error as LedgerError };
        }
      }
    };
    await Promise.all(Array.from({ length: Math.min(intents.length, activeRowCountMax) }, executeRows));
    return results;
  }

  /** Applies all legs or none. A cosigner may be asked again, for a later expiry height or after a lost nonce. */
  async payAtomically(request: AtomicTransferRequest): Promise<FinalOutcome> {
    return this.#executeIntent(
      await createAtomicTransfer(request, this.accountId, this.#createCurrencyFinder(request)),
    );
  }

  /** Needs the wallet of an issuer of the account's currency. */
  async issue(request: SupplyRequest): Promise<FinalOutcome> {
    return this.#changeSupply("issue", request);
  }

  /** Needs the wallet of an issuer of the account's currency, and the account as a cosigner. */
  async redeem(request: SupplyRequest): Promise<FinalOutcome> {
    return this.#changeSupply("redeem", request);
  }

  /** Needs a compliance authority's wallet. The outcome is `unchanged` if the account is frozen already. */
  async freeze(request: FreezeRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createFreezing(request, true));
  }

  async unfreeze(request: FreezeRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createFreezing(request, false));
  }

  /** Needs a registrar's wallet. The result has `openedAccount` if its outcome is `applied`. */
  async openAccount(request: OpenAccountRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createOpening(request));
  }

  /** Afterwards, create a wallet with the new key's signer and the same store. It can finish unresolved payments. */
  async rotateKey(request: RotateKeyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRotation(request));
  }

  getAccount(): Promise<AccountState> {
    return this.#session.fetchAccount(this.accountId);
  }

  /** Sends no transaction. Returns undefined if neither the store nor a default reference on the ledger has the key. */
  async getStatus(idempotencyKey: string): Promise<TransactionStatus | undefined> {
    validateIdempotencyKey(idempotencyKey);
    await this.#externalHistory.synchronizeStore();
    const status = await this.#fetchReservedStatus(await this.#findReservation(idempotencyKey));
    if (status?.status === "final") return status;
    const external = await this.#externalHistory.findTransfer(deriveReference(idempotencyKey));
    return external === undefined ? status : this.#session.fetchStatus(this.accountId, external.nonce);
  }

  async #findReservation(idempotencyKey: string): Promise<Reservation | undefined> {
    return (await this.#store.findReservations(this.#walletId, [idempotencyKey]))[0];
  }

  async #fetchReservedStatus(reservation?: Reservation): Promise<TransactionStatus | undefined> {
    if (reservation === undefined) return undefined;
    const status = await this.#session.fetchStatus(this.accountId, reservation.nonce);
    if (status.status !== "final" || (await this.#isOwnTransaction(reservation, status.transaction))) return status;
    await this.#externalHistory.addOutcomes([status]);
    return { status: "unknown" };
  }

  /** Another store's key can have the same tag, but this store signs tagged requests only in windows that it claimed. */
  async #isOwnTransaction({ operation, nonce }: Reservation, transaction: Transaction, isOwned = false) {
    if (!isReservedTransaction(operation, transaction)) return false;
    return isOwned || operation === encodeOperation(transaction.operation) || this.#windowOwner.hasClaimedNonce(nonce);
  }

  async #getCurrency(): Promise<WalletCurrency> {
    const { currency } = await this.#submitter.getAccount();
    return { code: currency, decimalCount: getDecimalCount(this.#session.chain, currency) };
  }

  async #changeSupply(kind: "issue" | "redeem", request: SupplyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(
      await createSupplyChange(kind, request, this.accountId, this.#createCurrencyFinder(request)),
    );
  }

  /** Its failures are unresolved, because an earlier call with the key may have executed. */
  #createCurrencyFinder(request: IdempotentRequest): CurrencyFinder {
    return (accountIds, code) =>
      this.#currencies.findCurrency(accountIds, code).catch((error: unknown) => {
        throw new UnresolvedError(request.idempotencyKey, toError(error));
      });
  }

  async #validateBatch(requests: readonly PaymentRequest[]): Promise<Intent[]> {
    if (!Array.isArray(requests)) throw new LedgerError("request_invalid", "requests is not an array");
    const currency = await this.#getCurrency();
    const keys = new Set<string>();
    const intents = Array.from(requests, (request: PaymentRequest, index) => {
      try {
        const intent = createTransfer(request, currency);
        const { idempotencyKey } = intent;
        if (keys.has(idempotencyKey)) throw new LedgerError("idempotency_key_invalid", "idempotencyKey is repeated");
        keys.add(idempotencyKey);
        return intent;
      } catch (error) {
        throw error instanceof LedgerError ? new LedgerError(error.code, `request ${index}: ${error.message}`) : error;
      }
    });
    const reservations = await this.#store.findReservations(this.#walletId, [...keys]);
    for (const [index, { idempotencyKey, operation, keyTag }] of intents.entries()) {
      const stored = reservations[index]?.operation;
      if (stored !== undefined && !matchesStoredOperation(stored, operation, keyTag))
        throw createConflictError(idempotencyKey);
    }
    return intents;
  }

  async #executeIntent(intent: Intent): Promise<FinalOutcome> {
    const { timeoutMs } = this.#session.timeouts;
    const retryState = this.#session.pool.createRetryState(timeoutMs);
    const execution = limitTime(
      this.#findOutcome(intent, retryState),
      timeoutMs,
      () =>
        this.#windowOwner.createContentionError() ??
        this.#externalHistory.createImportError() ??
        retryState.createTimeoutError(),
    );
    const outcome = await execution.catch((error: unknown) => {
      throw new UnresolvedError(intent.idempotencyKey, toError(error));
    });
    if (outcome instanceof LedgerError) throw outcome;
    return outcome;
  }

  /** Returns an error if the request is refused, and throws one if its outcome is unknown. */
  async #findOutcome(intent: Intent, retryState: RetryState): Promise<FinalOutcome | LedgerError> {
    const attempt: ReservationAttempt = { intent };
    for (;;) {
      const account = this.#submitter.getAccount();
      await account;
      const result = await this.#reservationBatcher.processItem(attempt);
      if ("external" in result) return this.#resolveExternalMatch(intent, result.external, retryState);
      const { operation, nonce, isOwned } = result;
      if (!matchesStoredOperation(operation, intent.operation, intent.keyTag)) {
        return createConflictError(intent.idempotencyKey);
      }
      // Outside the store's windows, a cancellation returns the key's earlier receipt or frees the key for a new nonce.
      const content = isOwned ? intent : createCancellation(nonce);
      const outcome = await this.#submitter.consumeNonce(nonce, content, retryState);
      if (await this.#isOwnTransaction(result, outcome.transaction, isOwned)) return outcome;
      // Only this verified receipt of another transaction makes a second nonce safe.
      attempt.conflict = { nonce, outcome };
      await this.#submitter.refreshAccount(account);
      retryState.checkDeadline();
    }
  }

  async #reserveNonces(attempts: ReservationAttempt[]): Promise<ReservationResult[]> {
    await this.#externalHistory.addOutcomes(attempts.flatMap(({ conflict }) => conflict?.outcome ?? []));
    for (;;) {
      const owned = this.#windowOwner.getOwnedRange();
      const nonceMin = await this.#externalHistory.synchronizeStore(owned.last);
      const matches = await this.#externalHistory.findTransactions(attempts.map(({ intent }) => intent));
      const requests = attempts
        .filter((_, index) => matches[index] === undefined)
        .map(({ intent: { idempotencyKey, operation, keyTag }, conflict }) => ({
          idempotencyKey,
          operation: encodeTaggedOperation(operation, keyTag),
          consumedNonce: conflict?.nonce,
        }));
      // Acquiring a window may index more transactions, so the matches are then read again.
      if (requests.length > 0 && nonceMin > owned.last) {
        await this.#windowOwner.acquireWindow(getMaximum(nonceMin, await this.#store.getNextNonce(this.#walletId)));
        continue;
      }
      const reservations = await this.#store.reserveNonces(this.#walletId, requests, nonceMin);
      const highestNonce = reservations.map(({ nonce }) => nonce).reduce(getMaximum, -1n);
      if (highestNonce <= owned.last) {
        const results = reservations
          .map(({ operation, nonce }) => ({ operation, nonce, isOwned: nonce >= owned.first }))
          .values();
        return matches.map((external) => (external ? { external } : (results.next().value as ReservationResult)));
      }
      await this.#windowOwner.acquireWindow(highestNonce);
    }
  }

  async #resolveExternalMatch(intent: Intent, external: ExternalTransaction, retryState: RetryState) {
    const { idempotencyKey, operation, keyTag } = intent;
    const reservation = await this.#findReservation(idempotencyKey);
    if (!matchesStoredOperation((reservation ?? external).operation, operation, keyTag)) {
      return createConflictError(idempotencyKey);
    }
    const status = await this.#fetchReservedStatus(reservation);
    if (status?.status === "final") return status;
    if (keyTag === undefined) {
      if (!matchesStoredOperation(external.operation, operation)) return createConflictError(idempotencyKey);
      return this.#submitter.consumeNonce(external.nonce, intent, retryState);
    }
    return new LedgerError(
      "possible_duplicate",
      `nonce ${external.nonce} of account ${this.accountId} has the same fields as ${JSON.stringify(idempotencyKey)}, ` +
        `and was applied without this store. If both are intended, call again with this key and allowDuplicate: true`,
    );
  }
}

function createConflictError(idempotencyKey: string): LedgerError {
  const message = `idempotencyKey ${JSON.stringify(idempotencyKey)} was already used with other fields`;
  return new LedgerError("idempotency_conflict", message);
}

function validateWalletOptions(options: Partial<WalletOptions>): void {
  validateFields("option_invalid", "options", options, walletFields);
  const { signer, store } = options;
  if (typeof signer?.sign !== "function") throw new LedgerError("option_invalid", "options.signer is not a Signer");
  if (typeof store?.reserveNonces !== "function" || typeof store.findReservations !== "function") {
    throw new LedgerError("option_invalid", "options.store is not a PaymentStore");
  }
}
