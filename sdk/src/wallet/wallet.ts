import { LedgerError, toError, UnresolvedError } from "../errors.js";
import { type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { encodeOperation, type Transaction } from "../format/transaction.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import { type AccountState, type Session, type TransactionStatus } from "../session.js";
import type { Signer } from "../signer.js";
import { type BatchProgress, Deadline } from "../transport/deadline.js";
import { limitTime, type RetryState } from "../transport/retry.js";
import { type FinalOutcome, getDecimalCount } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";
import { anchorProof } from "./chain-anchor.js";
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
import { lockDeal } from "./deal-lock.js";
import { DealSearch } from "./deal-search.js";
import { ExternalHistory, type WalletDependencies } from "./external-history.js";
import { type ExternalTransaction, findByReference } from "./external-index.js";
import { getKeyTag, hasAmbiguousHash, type Intent, matchesStoredOperation } from "./intent.js";
import { findLostProofs } from "./lost-outcomes.js";
import { NonceAllocator, type ReservationAttempt, type ReservationResult } from "./nonce-allocator.js";
import { findRange, mergeRanges, skippedNonceEndMax } from "./nonce-gaps.js";
import { OutcomeReader } from "./outcome-reader.js";
import {
  copyPaymentRequest,
  createOpening,
  createRotation,
  createTransfer,
  deriveReference,
  type IdempotentRequest,
  type OpenAccountRequest,
  type PaymentRequest,
  type RotateKeyRequest,
  validateIdempotencyKey,
  type WalletCurrency,
} from "./requests.js";
import { hasLegacyClaim, hasSignedTransactions, insertSignedTransactions, saveProgress } from "./store-records.js";
import { getView, runWithView, StaleViewError, type StoreView } from "./store-view.js";
import type { PaymentStore, Reservation } from "./store.js";
import { createCancellation, Submitter } from "./submitter.js";
import { TurnQueue } from "./turn-queue.js";
import { WindowOwner, windowSize } from "./window-owner.js";

export interface WalletOptions {
  account: AccountName;
  signer: Signer;
  /** The same for every worker of this account, and for ever. */
  store: PaymentStore;
  /**
   * The lowest nonce that the wallet pays with. Payments with lower nonces that the store lacks are not read from the
   * ledger, so their keys would pay again. For a wallet whose earlier history is long or pruned, and was not paid with
   * these keys. The default is 0.
   */
  firstNonce?: bigint;
  /**
   * Inclusive ranges of used nonces that are not read from the ledger either, so their keys would pay again too. For
   * receipts that are lost or precede the checkpoint, and whose nonces are above any `firstNonce`, as those of payouts are.
   */
  skippedNonces?: readonly { first: bigint; last: bigint }[];
}

const walletFields: FieldTypes<WalletOptions> = {
  account: parsedSeparately,
  signer: ["object"],
  store: ["object"],
  firstNonce: ["bigint"],
  skippedNonces: ["object"],
};

/** A row of a batch that has no verified outcome. Run the batch again with the same idempotency keys. */
export interface UnresolvedRow {
  status: "unresolved";
  error: LedgerError;
}

interface SignedTransaction {
  view: StoreView;
  transaction: Transaction;
}

interface OwnOutcome {
  view: StoreView;
  outcome: FinalOutcome;
}

/** Bounds the memory of a batch beyond its requests and results. */
const activeRowCountMax = 16_384;

/**
 * Executes each idempotency key's operation at most once, across retries, crashes and workers. Calls may overlap.
 * They return verified outcomes, business failures included, and otherwise throw; a repeated call returns the original.
 */
export class Wallet {
  readonly accountId: number;
  readonly #session: Session;
  readonly #dependencies: WalletDependencies;
  readonly #currencies: CurrencyCache;
  readonly #submitter: Submitter;
  readonly #externalHistory: ExternalHistory;
  readonly #windowOwner: WindowOwner;
  readonly #turnQueue: TurnQueue;
  readonly #allocator: NonceAllocator;
  readonly #dealSearch: DealSearch;
  readonly #outcomeReader: OutcomeReader;
  readonly #reservationBatcher = new Batcher(
    { batchSizeMax: 2048, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (attempts: ReservationAttempt[]) => this.#allocator.reserveNonces(attempts),
  );
  readonly #recordingBatcher = new Batcher(
    { batchSizeMax: 2048, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    recordTransactions,
  );
  readonly #progressBatcher = new Batcher(
    { batchSizeMax: activeRowCountMax, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (items: OwnOutcome[]) => recordProgress(this.#session, items),
  );

  /** Use `Client.createWallet`. */
  constructor(session: Session, options: WalletOptions) {
    validateWalletOptions(options);
    const { account, signer, store, firstNonce = 0n } = options;
    const accountId = (this.accountId = parseAccountName(account));
    const walletId = `${session.chain.chainId}/${accountId}`;
    const submitter = (this.#submitter = new Submitter(session, accountId, signer));
    this.#session = session;
    this.#currencies = new CurrencyCache(session);
    const skippedNonces = mergeRanges(options.skippedNonces ?? []);
    const dependencies = (this.#dependencies = {
      session,
      submitter,
      store,
      accountId,
      walletId,
      firstNonce,
      skippedNonces,
    });
    this.#externalHistory = new ExternalHistory(dependencies);
    this.#dealSearch = new DealSearch(session, accountId);
    this.#outcomeReader = new OutcomeReader(session, accountId);
    this.#windowOwner = new WindowOwner(dependencies);
    this.#turnQueue = new TurnQueue(store, walletId);
    this.#allocator = new NonceAllocator(dependencies, this.#externalHistory, this.#windowOwner, this.#turnQueue);
  }

  async pay(payment: PaymentRequest): Promise<FinalOutcome> {
    const request = copyPaymentRequest(payment);
    const retryState = this.#createRetryState();
    const currency = await this.#limitLookup(this.#getCurrency(), request.idempotencyKey, retryState);
    return this.#executeIntent(createTransfer(request, currency), retryState);
  }

  /**
   * Returns one result for each request, in order; they need not execute in order. An invalid request throws before
   * anything is sent. Rows queue behind each other, so each outcome restarts the `timeoutMs` of the others. After an
   * unresolved row, no further rows start.
   */
  async payBatch(requests: readonly PaymentRequest[]): Promise<(FinalOutcome | UnresolvedRow)[]> {
    const intents = await this.#validateBatch(requests);
    const results = new Array<FinalOutcome | UnresolvedRow>(intents.length);
    const firstView = getView(this.#dependencies.store, this.#dependencies.walletId);
    const { recordingFailureCount } = firstView;
    const rows = intents.entries();
    const progress: BatchProgress = { lastOutcomeTimeMs: 0 };
    const { timeoutMs, attemptTimeoutMs } = this.#session.timeouts;
    const deadline = new Deadline(timeoutMs, progress);
    let failure: Error | undefined;
    const executeRows = async () => {
      for (const [index, intent] of rows) {
        try {
          if (failure !== undefined) throw new UnresolvedError(intent.idempotencyKey, failure);
          results[index] = await this.#executeIntent(intent, this.#createRetryState(progress));
          progress.lastOutcomeTimeMs = performance.now();
        } catch (error) {
          failure ??= new LedgerError("not_attempted", `the batch stopped because request ${index} failed`);
          results[index] = { status: "unresolved", error: error as LedgerError };
        }
      }
    };
    await Promise.all(Array.from({ length: Math.min(intents.length, activeRowCountMax) }, executeRows));
    // The detection of a restore of the cluster makes the view stale.
    const { isStale } = firstView;
    if (!isStale && failure === undefined && firstView.recordingFailureCount === recordingFailureCount) return results;
    const errors = await findLostProofs(
      this.#session,
      results.flatMap((row) => (row.status === "final" ? row.receipt.proof.finality : [])),
      {
        timeoutMs: deadline.isExpired() ? attemptTimeoutMs : timeoutMs,
        hasFailed: failure !== undefined,
        checksEachBlock: isStale,
      },
    );
    return results.map((row, index) => {
      const cause = row.status === "final" ? errors.get(row.receipt.proof.finality) : undefined;
      if (cause === undefined) return row;
      return { status: "unresolved", error: new UnresolvedError((intents[index] as Intent).idempotencyKey, cause) };
    });
  }

  /** Applies all legs or none. A cosigner may be asked again, for a later expiry height or after a lost nonce. */
  async payAtomically(request: AtomicTransferRequest): Promise<FinalOutcome> {
    const retryState = this.#createRetryState();
    const currencyFinder = this.#createCurrencyFinder(request, retryState);
    return this.#executeIntent(await createAtomicTransfer(request, this.accountId, currencyFinder), retryState);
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
    const { timeoutMs } = this.#session.timeouts;
    const retryState = this.#session.pool.createRetryState(timeoutMs);
    return limitTime(
      runWithView(this.#dependencies, retryState, (view) => this.#findStatus(view, idempotencyKey)),
      timeoutMs,
      () => this.#externalHistory.createImportError() ?? retryState.createTimeoutError(),
    );
  }

  async #findStatus(view: StoreView, idempotencyKey: string): Promise<TransactionStatus | undefined> {
    const usedRanges = await this.#externalHistory.synchronizeStore(view);
    const [reservation] = await view.findReservations(view.walletId, [idempotencyKey]);
    let status: TransactionStatus | undefined;
    if (reservation !== undefined) {
      status = await (findRange(usedRanges, reservation.nonce) === undefined
        ? this.#session.fetchStatus(this.accountId, reservation.nonce)
        : this.#outcomeReader.fetchOutcome(reservation.nonce));
      if (status.status === "final") {
        const origin = await this.#findOrigin(view, idempotencyKey, reservation, status);
        if (origin === "own") return status;
        if (origin === "uncertain") throw this.#createOriginError(idempotencyKey, reservation);
        status = { status: "unknown" };
      }
    }
    const external = await findByReference(view, deriveReference(idempotencyKey));
    if (external === undefined) return status;
    if (hasAmbiguousHash(idempotencyKey)) throw this.#createDuplicateError(idempotencyKey, external);
    return checkExternalOutcome(external, await this.#outcomeReader.fetchOutcome(external.nonce));
  }

  /** A cancellation of a used nonce cannot execute, and its response has that nonce's receipt at no query quota. */
  async #fetchOutcome(usedNonce: bigint, retryState: RetryState): Promise<FinalOutcome> {
    const outcome = await this.#outcomeReader.fetchOutcomeWithinQuota(usedNonce, retryState);
    if (outcome !== undefined) return outcome;
    // A read-only token, a rotated key or the signer can refuse the cancellation.
    return this.#submitter
      .consumeNonce(usedNonce, createCancellation(usedNonce), retryState)
      .catch(() => this.#outcomeReader.fetchOutcomeAfterQuota(usedNonce, retryState));
  }

  /** Another sender can use the reserved nonce for an equal operation, even with an equal key tag. */
  async #findOrigin(
    view: StoreView,
    idempotencyKey: string,
    reservation: Reservation,
    outcome: FinalOutcome,
  ): Promise<"own" | "foreign" | "uncertain"> {
    const { transaction } = outcome;
    const { operation } = transaction;
    if (!matchesStoredOperation(reservation.operation, operation, getKeyTag(transaction))) return "foreign";
    const isUntagged = reservation.operation === encodeOperation(operation);
    if (isUntagged && "reference" in operation && operation.reference === deriveReference(idempotencyKey)) return "own";
    if ((await hasSignedTransactions(view, [transaction]))[0]) return "own";
    // Versions 0.1.0 and 0.2.0 did not record what they signed, and may have had another signer. The latter signed
    // tagged requests only in its windows.
    if (isUntagged) return (await this.#submitter.hasForeignOrigin(outcome)) ? "uncertain" : "own";
    return (await hasLegacyClaim(view, reservation.nonce / windowSize)) ? "own" : "foreign";
  }

  async #getCurrency(): Promise<WalletCurrency> {
    const { currency } = await this.#submitter.getAccount();
    return { code: currency, decimalCount: getDecimalCount(this.#session.chain, currency) };
  }

  async #changeSupply(kind: "issue" | "redeem", request: SupplyRequest): Promise<FinalOutcome> {
    const retryState = this.#createRetryState();
    const currencyFinder = this.#createCurrencyFinder(request, retryState);
    return this.#executeIntent(await createSupplyChange(kind, request, this.accountId, currencyFinder), retryState);
  }

  #createRetryState(progress?: BatchProgress): RetryState {
    return this.#session.pool.createRetryState(this.#session.timeouts.timeoutMs, progress);
  }

  /**
   * A failure of `lookup` is unresolved, because an earlier call with the key may have executed. After the deadline, its
   * last attempt has `attemptTimeoutMs` to end, because only its own error names the cause.
   */
  #limitLookup<Value>(lookup: Promise<Value>, idempotencyKey: string, retryState: RetryState): Promise<Value> {
    const createError = () => retryState.createTimeoutError();
    return retryState.deadline
      .limitPromise(lookup, createError)
      .catch(() => limitTime(lookup, this.#session.timeouts.attemptTimeoutMs, createError))
      .catch((error: unknown) => {
        throw new UnresolvedError(idempotencyKey, toError(error));
      });
  }

  #createCurrencyFinder(request: IdempotentRequest, retryState: RetryState): CurrencyFinder {
    const { idempotencyKey } = { ...request };
    const limitLookup = <Value>(lookup: Promise<Value>) => this.#limitLookup(lookup, idempotencyKey, retryState);
    const listNewKeyCodes = async (listCodes: () => Promise<string[] | undefined>) => {
      const { store, walletId } = this.#dependencies;
      // A reserved key can execute only its stored operation, so a later registry must not refuse its repetition.
      const [reservation] = await store.findReservations(walletId, [idempotencyKey]);
      return reservation === undefined ? listCodes() : undefined;
    };
    return {
      findCurrency: (accountIds, code) => limitLookup(this.#currencies.findCurrency(accountIds, code)),
      listIssuableCodes: (issuerId, accountId) =>
        limitLookup(listNewKeyCodes(() => this.#currencies.listIssuableCodes(issuerId, accountId))),
      listLegCodes: (senderId, accountIds) =>
        limitLookup(listNewKeyCodes(() => this.#currencies.listLegCodes(senderId, accountIds))),
    };
  }

  async #validateBatch(requests: readonly PaymentRequest[]): Promise<Intent[]> {
    if (!Array.isArray(requests)) throw new LedgerError("request_invalid", "requests is not an array");
    const copies = mapRequests(requests, copyPaymentRequest);
    const currency = await this.#getCurrency();
    const keys = new Set<string>();
    const intents = mapRequests(copies, (request) => {
      const { idempotencyKey } = request;
      if (keys.has(idempotencyKey)) throw new LedgerError("idempotency_key_invalid", "idempotencyKey is repeated");
      keys.add(idempotencyKey);
      return createTransfer(request, currency);
    });
    const { store, walletId } = this.#dependencies;
    const reservations = await store.findReservations(walletId, [...keys]);
    for (const [index, { idempotencyKey, operation, keyTag }] of intents.entries()) {
      const stored = reservations[index]?.operation;
      if (stored !== undefined && !matchesStoredOperation(stored, operation, keyTag))
        throw createConflictError(idempotencyKey);
    }
    return intents;
  }

  async #executeIntent(intent: Intent, retryState = this.#createRetryState()): Promise<FinalOutcome> {
    const execution = retryState.deadline.limitPromise(
      this.#findOutcome(intent, retryState),
      () =>
        this.#turnQueue.createContentionError() ??
        this.#windowOwner.createContentionError() ??
        this.#externalHistory.createImportError() ??
        this.#dealSearch.createSearchError(intent) ??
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
    const attempt: ReservationAttempt = { intent, lostNonceCount: 0 };
    let lateDealError: LedgerError | undefined;
    for (;;) {
      const result = await this.#reservationBatcher.processItem(attempt, retryState);
      const { reservation, external } = result;
      if (reservation && !matchesStoredOperation(reservation.operation, intent.operation, intent.keyTag)) {
        return createConflictError(intent.idempotencyKey);
      }
      try {
        const needsSignature = result.isSignable && !result.isUsed;
        const dealError = needsSignature
          ? (lateDealError ?? (await this.#dealSearch.findDuplicate(result.view, intent)))
          : undefined;
        lateDealError = undefined;
        const isSignable = result.isSignable && dealError === undefined;
        const outcome = await this.#consumeReservation(attempt, { ...result, isSignable }, retryState);
        if (outcome !== undefined) return outcome;
        if (dealError !== undefined) return dealError;
        if (external !== undefined) return await this.#resolveExternalMatch(intent, external, retryState);
      } catch (error) {
        // An earlier transaction with the nonce may be in flight, so the refusal must await its cancellation.
        if (error instanceof LedgerError && error.code === "possible_duplicate") lateDealError = error;
        else if (!(error instanceof StaleViewError)) throw error;
      }
      retryState.checkDeadline();
    }
  }

  /** Returns the key's outcome or its refusal, or undefined once it has no nonce that can still execute. */
  async #consumeReservation(
    attempt: ReservationAttempt,
    { view, reservation, isSignable, isUsed }: ReservationResult,
    retryState: RetryState,
  ): Promise<FinalOutcome | LedgerError | undefined> {
    if (reservation === undefined || reservation.nonce === attempt.conflict?.nonce) return undefined;
    const { intent } = attempt;
    const { nonce } = reservation;
    let signature: string | undefined;
    const recordTransaction = async (transaction: Transaction) => {
      // Another attempt of a deal can start or execute while the cosigners sign.
      const dealError =
        (await this.#dealSearch.findDuplicate(view, intent)) ??
        (await lockDeal(this.#session, view, intent, transaction));
      if (dealError !== undefined) throw dealError;
      ({ signature } = transaction);
      return this.#recordingBatcher.processItem({ view, transaction });
    };
    const request = intent.keyTag === undefined ? { ...intent, view } : { ...intent, view, recordTransaction };
    // A cancellation returns the key's earlier receipt, or frees the key for a new nonce.
    const content = isSignable ? request : createCancellation(nonce);
    const outcome = await (isUsed
      ? this.#fetchOutcome(nonce, retryState)
      : this.#submitter.consumeNonce(nonce, content, retryState));
    const { transaction } = outcome;
    const origin =
      transaction.signature === signature
        ? "own"
        : await this.#findOrigin(view, intent.idempotencyKey, reservation, outcome);
    if (origin === "uncertain") return this.#createOriginError(intent.idempotencyKey, reservation);
    if (origin === "own") {
      await this.#progressBatcher.processItem({ view, outcome });
      return outcome;
    }
    // Only this verified receipt of another transaction makes a second nonce safe.
    attempt.conflict = { nonce, outcome };
    if (transaction.operation.kind !== "cancel_nonces") attempt.lostNonceCount++;
    return undefined;
  }

  async #resolveExternalMatch(
    intent: Intent,
    external: ExternalTransaction,
    retryState: RetryState,
  ): Promise<FinalOutcome | LedgerError> {
    const { idempotencyKey, operation } = intent;
    const isSameKey = external.indexKey === deriveReference(idempotencyKey) && !hasAmbiguousHash(idempotencyKey);
    if (!isSameKey) return this.#createDuplicateError(idempotencyKey, external);
    if (!matchesStoredOperation(external.operation, operation)) return createConflictError(idempotencyKey);
    return checkExternalOutcome(external, await this.#fetchOutcome(external.nonce, retryState));
  }

  /** `allowDuplicate` permits an equal request of another key, and this transaction may be the same key's. */
  #createOriginError(idempotencyKey: string, { nonce }: Reservation): LedgerError {
    return new LedgerError(
      "possible_duplicate",
      `version 0.1.0 reserved nonce ${nonce} of account ${this.accountId} for ${JSON.stringify(idempotencyKey)}, and ` +
        `an equal transaction of another signer or program used it. Check its outcome. This key pays nothing more; ` +
        `only if a second payment is intended, use a new key and allowDuplicate: true`,
    );
  }

  #createDuplicateError(idempotencyKey: string, { nonce }: ExternalTransaction): LedgerError {
    return new LedgerError(
      "possible_duplicate",
      `nonce ${nonce} of account ${this.accountId} may be the request ${JSON.stringify(idempotencyKey)}, sent without ` +
        `this store. Check its outcome. Only if both are intended, call again with this key and allowDuplicate: true`,
    );
  }
}

async function recordTransactions(items: SignedTransaction[]): Promise<SignedTransaction[]> {
  for (const view of new Set(items.map((item) => item.view))) {
    await insertSignedTransactions(
      view,
      items.flatMap((item) => (item.view === view ? item.transaction : [])),
    );
  }
  return items;
}

async function recordProgress(session: Session, items: OwnOutcome[]): Promise<OwnOutcome[]> {
  const recordOutcomes = async (view: StoreView) => {
    const outcomes = items.flatMap((item) => (item.view === view ? item.outcome : []));
    const { receipt, height } = outcomes.reduce((left, right) => (left.height > right.height ? left : right));
    if (height > (view.anchor?.height ?? -1)) {
      // The cluster may have been restored since the batch verified the anchor.
      await anchorProof(session, view, receipt.proof);
    }
    for (const { transaction } of outcomes) {
      view.progress.addRange({ first: BigInt(transaction.nonce), last: BigInt(transaction.nonce) });
    }
    await saveProgress(view);
  };
  // The outcomes are verified, so a failure must not hide them. It costs only another query for their receipts.
  const recordings = [...new Set(items.map(({ view }) => view))].map((view) =>
    limitTime(
      recordOutcomes(view),
      session.timeouts.attemptTimeoutMs,
      () => new Error("recordOutcomes timed out"),
    ).catch(() => view.recordingFailureCount++),
  );
  await Promise.all(recordings);
  return items;
}

/** The index can be of a replaced chain if it precedes the store's anchors, or if no producer had the last anchor. */
function checkExternalOutcome({ nonce, operation }: ExternalTransaction, outcome: FinalOutcome): FinalOutcome {
  if (encodeOperation(outcome.transaction.operation) === operation) return outcome;
  throw new LedgerError(
    "store_invalid",
    `the store has another transaction for nonce ${nonce} than the ledger; use a new store`,
  );
}

/** Adds the index of the request to the message of an error. */
function mapRequests<Value>(requests: readonly PaymentRequest[], convert: (request: PaymentRequest) => Value): Value[] {
  return Array.from(requests, (request, index) => {
    try {
      return convert(request);
    } catch (error) {
      throw error instanceof LedgerError ? new LedgerError(error.code, `request ${index}: ${error.message}`) : error;
    }
  });
}

function createConflictError(idempotencyKey: string): LedgerError {
  const message = `idempotencyKey ${JSON.stringify(idempotencyKey)} was already used with other fields`;
  return new LedgerError("idempotency_conflict", message);
}

function validateWalletOptions(options: Partial<WalletOptions>): void {
  validateFields("option_invalid", "options", options, walletFields);
  const { signer, store, firstNonce = 0n, skippedNonces = [] } = options;
  const isRange = (range?: { first?: unknown; last?: unknown } | null) =>
    typeof range?.first === "bigint" &&
    typeof range.last === "bigint" &&
    0n <= range.first &&
    range.first <= range.last;
  if (!Array.isArray(skippedNonces) || !Array.from(skippedNonces).every(isRange)) {
    const expected = "an array of { first, last } with the bigints 0 <= first <= last";
    throw createArgumentError("option_invalid", "skippedNonces", skippedNonces, expected);
  }
  if (firstNonce < 0n || firstNonce > skippedNonceEndMax) {
    throw createArgumentError("option_invalid", "firstNonce", firstNonce, `a bigint from 0 to ${skippedNonceEndMax}`);
  }
  if (typeof signer?.sign !== "function") throw new LedgerError("option_invalid", "options.signer is not a Signer");
  if (typeof store?.reserveNonces !== "function" || typeof store.findReservations !== "function") {
    throw new LedgerError("option_invalid", "options.store is not a PaymentStore");
  }
}
