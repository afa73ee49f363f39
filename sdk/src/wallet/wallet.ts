import { LedgerError, toError, UnresolvedError } from "../errors.js";
import { type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { derivePaymentId, enableIdsId, normalizeIdempotencyKey } from "../format/payment-id.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import { createImportError } from "../session/account-cache.js";
import { ImportConflictError } from "../session/receipts.js";
import { fetchDatedAccount } from "../session/recovery-date.js";
import type { AccountState, CallScope, Session, TransactionStatus } from "../session/session.js";
import { copyApprovers, type Signer } from "../signer.js";
import type { BatchProgress } from "../transport/deadline.js";
import { limitTime } from "../transport/retry.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { AttemptRunner, type LastAttempt } from "./attempt-runner.js";
import {
  type CancelRecoveryRequest,
  createRecoveryCancellation,
  createRecoveryChange,
  createRecoveryKeyStep,
  createSignerChange,
  createSignerRemoval,
  type RecoveryKeyRequest,
  type SetRecoveryRequest,
  type SetSignersRequest,
} from "./control-requests.js";
import { CosignerKeys } from "./cosigner-keys.js";
import {
  type AtomicTransferRequest,
  createAtomicTransfer,
  createFreezing,
  createSupplyChange,
  type FreezeRequest,
  type RequestContext,
  type SupplyRequest,
} from "./currency-requests.js";
import { type Intent, matchesIntent } from "./intent.js";
import { createStoreError } from "./removed-store.js";
import {
  type AbortRequest,
  copyAbortRequest,
  copyKeyRequest,
  copyPaymentRequest,
  createEntryCounting,
  createOpening,
  createRotation,
  createTransfer,
  type KeyRequest,
  type IdempotentRequest,
  type OpenAccountRequest,
  type PaymentRequest,
  type RotateKeyRequest,
} from "./requests.js";
import {
  type CaptureRequest,
  createCapture,
  createReserve,
  createVoid,
  type ReserveRequest,
  type VoidRequest,
} from "./reservation-requests.js";
import { fetchKeyStatuses, UnmatchedPayments } from "./unmatched-payments.js";

export interface WalletOptions {
  account: AccountName;
  /** The account's key. If the account has signers: one of them, or its hot key. */
  signer: Signer;
  /** Further signers of the account. Each approves every transaction. */
  approvers?: readonly Signer[];
  /**
   * Declares that no idempotency key which a version before 0.3.0 paid from this account will be requested again; such a
   * key would pay twice. An account in the mode `legacy` then switches to `ids` without an import, and refuses format 1.
   */
  earlierKeys?: "none";
}

const walletFields: FieldTypes<WalletOptions> = {
  account: parsedSeparately,
  signer: ["object"],
  approvers: ["object"],
  earlierKeys: ["string"],
};

/** A row of a batch that has no verified outcome. Run the batch again with the same idempotency keys. */
export interface UnresolvedRow {
  status: "unresolved";
  error: LedgerError;
}

/** A row of a batch that paid nothing, as with `idempotency_conflict`. A repetition does not change that. */
export interface RefusedRow {
  status: "refused";
  error: LedgerError;
}

export type BatchRow = FinalOutcome | UnresolvedRow | RefusedRow;

/** Returns an error if the request is refused, and throws one if its outcome is unknown. */
type KeyProcedure = (id: string) => Promise<FinalOutcome | LedgerError>;

/** Bounds the memory of a batch beyond its requests and results. */
const activeRowCountMax = 16_384;

/**
 * The ledger applies each idempotency key of an account at most once, so a wallet has no state, and any number of processes
 * can use one account. Calls may overlap. They return verified outcomes, business failures included, and otherwise throw.
 */
export class Wallet {
  readonly accountId: number;
  readonly #session: Session;
  readonly #runner: AttemptRunner;
  readonly #unmatchedPayments: UnmatchedPayments;
  readonly #cosignerKeys: CosignerKeys;
  readonly #hasNoEarlierKeys: boolean;
  #enabling: Promise<unknown> | undefined;

  /** Use `Client.createWallet`. */
  constructor(session: Session, options: WalletOptions) {
    validateWalletOptions(options);
    this.accountId = parseAccountName(options.account);
    this.#session = session;
    const approvers = copyApprovers("option_invalid", "options.approvers", options.approvers);
    this.#runner = new AttemptRunner(session, this.accountId, options.signer, approvers);
    this.#unmatchedPayments = new UnmatchedPayments(session, this.accountId, this.#runner);
    this.#cosignerKeys = new CosignerKeys(session);
    this.#hasNoEarlierKeys = options.earlierKeys === "none";
  }

  async pay(payment: PaymentRequest): Promise<FinalOutcome> {
    const request = copyPaymentRequest(payment);
    const scope = this.#session.createScope();
    const currency = this.#session.accounts.fetchCurrency(scope, this.accountId);
    return this.#executeIntent(createTransfer(request, await this.#limitLookup(scope, request, currency)), scope);
  }

  /**
   * Returns one result for each request, in order; they need not execute in order. An invalid request throws before
   * anything is sent. Rows queue behind each other, so each outcome restarts the `timeoutMs` of the others. After an
   * unresolved row, no further rows start.
   */
  async payBatch(requests: readonly PaymentRequest[]): Promise<BatchRow[]> {
    const batchScope = this.#session.createScope();
    const intents = await this.#validateBatch(batchScope, requests);
    const results = new Array<BatchRow>(intents.length);
    const rows = intents.entries();
    const progress: BatchProgress = { lastOutcomeTimeMs: 0 };
    let failure: Error | undefined;
    const executeRows = async () => {
      for (const [index, intent] of rows) {
        try {
          if (failure !== undefined) throw new UnresolvedError(intent.idempotencyKey, failure);
          const scope = {
            ...this.#session.createScope(progress),
            startTimeMs: batchScope.startTimeMs,
          };
          results[index] = await this.#executeIntent(intent, scope);
          progress.lastOutcomeTimeMs = performance.now();
        } catch (error) {
          const isUnresolved = error instanceof UnresolvedError;
          if (isUnresolved)
            failure ??= new LedgerError("not_attempted", `the batch stopped because request ${index} failed`);
          results[index] = { status: isUnresolved ? "unresolved" : "refused", error: error as LedgerError };
        }
      }
    };
    await Promise.all(Array.from({ length: Math.min(intents.length, activeRowCountMax) }, executeRows));
    const { mismatch } = this.#session.tracker;
    if (mismatch === undefined) return results;
    return results.map((row, index) =>
      row.status === "unresolved" || (row.status === "final" && row.height <= (mismatch.lastCommonHeight ?? 0))
        ? row
        : { status: "unresolved", error: new UnresolvedError((intents[index] as Intent).idempotencyKey, mismatch) },
    );
  }

  /** Applies all legs or none. A cosigner may be asked again for the same attempt, which executes at most once. */
  async payAtomically(request: AtomicTransferRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    return this.#executeIntent(await createAtomicTransfer(request, this.#createContext(scope)), scope);
  }

  /** Withholds an amount until its resolver captures or voids it, or it expires. `findReservation` returns its terms. */
  async reserve(request: ReserveRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    return this.#executeIntent(await createReserve(request, this.#createContext(scope)), scope);
  }

  /** Pays all or part of a reservation, and releases the remainder. Needs the resolver's wallet. */
  async captureReservation(request: CaptureRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    return this.#executeIntent(await createCapture(request, this.#createContext(scope)), scope);
  }

  /** Needs the resolver's wallet. */
  async voidReservation(request: VoidRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createVoid(request, this.accountId));
  }

  /** Needs the wallet of an issuer of the account's currency. */
  async issue(request: SupplyRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    return this.#executeIntent(await createSupplyChange("issue", request, this.#createContext(scope)), scope);
  }

  /** Needs the wallet of an issuer of the account's currency, and the account as a cosigner. */
  async redeem(request: SupplyRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    return this.#executeIntent(await createSupplyChange("redeem", request, this.#createContext(scope)), scope);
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

  /** Afterwards, create a wallet with the new key's signer. It can finish unresolved payments. */
  async rotateKey(request: RotateKeyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRotation(request));
  }

  /** Names or removes the account that may replace this one's key. Either cancels a request. */
  async setRecovery(request: SetRecoveryRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRecoveryChange(request, this.accountId));
  }

  /** Starts the delay for a new key. Needs the wallet of the account's recovery account. */
  async requestRecovery(request: RecoveryKeyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRecoveryKeyStep("request_recovery", request));
  }

  /** Needs the account's own wallet, or that of its recovery account. */
  async cancelRecovery(request: CancelRecoveryRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRecoveryCancellation(request, this.accountId));
  }

  /** After the delay, replaces the account's key and removes its signers. Needs the wallet of its recovery account. */
  async completeRecovery(request: RecoveryKeyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createRecoveryKeyStep("complete_recovery", request));
  }

  /** Replaces the signers and the hot key. The account's earlier key loses its authority. */
  async setSigners(request: SetSignersRequest): Promise<FinalOutcome> {
    const scope = this.#session.createScope();
    const fetchCurrency = (copy: KeyRequest) =>
      this.#limitLookup(scope, copy, this.#session.accounts.fetchCurrency(scope, this.accountId));
    return this.#executeIntent(await createSignerChange(request, fetchCurrency), scope);
  }

  /** Returns all authority to `newKey`. */
  async removeSigners(request: RotateKeyRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createSignerRemoval(request));
  }

  /** Lets `readStatement` prove that it omits nothing. Verifiers before version 0.3.0 then reject the account's proofs. */
  async enableEntryCount(request: IdempotentRequest): Promise<FinalOutcome> {
    return this.#executeIntent(createEntryCounting(request));
  }

  /**
   * Voids every signature of one attempt, so that `replacesAttempt` can correct it. Returns the outcome of the key's last
   * attempt: `aborted`, or another if the abort came too late.
   */
  async abortAttempt(request: AbortRequest): Promise<FinalOutcome> {
    const { idempotencyKey, attempt } = copyAbortRequest(request);
    const scope = this.#session.createScope();
    return this.#runProcedure(scope, idempotencyKey, async (id) => {
      const earlier = await this.#unmatchedPayments.findOutcome(scope, idempotencyKey, id);
      if (earlier !== undefined) return earlier;
      const last = await this.#runOpenAttempt(scope, id, attempt, {
        idempotencyKey,
        operation: { kind: "abort_attempt" },
      });
      return last instanceof LedgerError ? last : last.result;
    });
  }

  /** Makes sure that the key never pays. The outcome is `cancelled`, unless an attempt has applied before. */
  async cancelKey(request: KeyRequest): Promise<FinalOutcome> {
    const { idempotencyKey } = copyKeyRequest(request);
    const scope = this.#session.createScope();
    return this.#runProcedure(scope, idempotencyKey, async (id) => {
      const earlier = await this.#unmatchedPayments.findOutcome(scope, idempotencyKey, id);
      if (earlier !== undefined) return earlier;
      for (let attempt = 0; ;) {
        const last = await this.#runner.runAttempt(scope, { id, attempt }, { operation: { kind: "cancel_id" } });
        if (last.state !== "failed") return last.result;
        attempt = last.attempt + 1;
      }
    });
  }

  async getAccount(): Promise<AccountState> {
    const scope = this.#session.createScope();
    return fetchDatedAccount(this.#session, scope, this.accountId);
  }

  /** Returns the outcome of the key's last attempt. It sends no transaction. */
  async getStatus(idempotencyKey: string): Promise<TransactionStatus> {
    const [scope, id] = [this.#session.createScope(), this.#deriveId(idempotencyKey)];
    const keys = [{ accountId: this.accountId, id, idempotencyKey }];
    const [status] = await fetchKeyStatuses(this.#session, scope, keys, this.#hasNoEarlierKeys);
    return status as TransactionStatus;
  }

  #deriveId(idempotencyKey: string): string {
    return derivePaymentId(this.#session.chain.chainId, this.accountId, idempotencyKey);
  }

  #createContext(scope: CallScope): RequestContext {
    const { accounts, chain } = this.#session;
    return {
      chainId: chain.chainId,
      sender: this.accountId,
      findCurrency: (request, accountIds, code) =>
        this.#limitLookup(scope, request, accounts.findFirstCurrency(scope, accountIds, code)),
    };
  }

  /**
   * A failure of `lookup` is unresolved, because an earlier call with the key may have executed. After the deadline, its
   * last attempt has `attemptTimeoutMs` to end, because only its own error names the cause.
   */
  #limitLookup<Value>(
    { deadlines: [deadline] }: CallScope,
    { idempotencyKey }: KeyRequest,
    lookup: Promise<Value>,
  ): Promise<Value> {
    return deadline
      .limitPromise(lookup)
      .catch(() => limitTime(lookup, this.#session.pool.attemptTimeoutMs, () => deadline.createTimeoutError()))
      .catch((error: unknown) => {
        throw new UnresolvedError(idempotencyKey, toError(error));
      });
  }

  async #validateBatch(scope: CallScope, requests: readonly PaymentRequest[]): Promise<Intent[]> {
    if (!Array.isArray(requests)) throw new LedgerError("request_invalid", "requests is not an array");
    const copies = mapRequests(requests, copyPaymentRequest);
    const currency = await this.#session.accounts.fetchCurrency(scope, this.accountId);
    const keys = new Set<string>();
    const intents = mapRequests(copies, (request) => {
      const key = normalizeIdempotencyKey(request.idempotencyKey);
      if (keys.has(key)) throw new LedgerError("idempotency_key_invalid", "idempotencyKey is repeated");
      keys.add(key);
      return createTransfer(request, currency);
    });
    const error = intents.length === 0 ? undefined : await this.#enableIds(scope);
    if (error !== undefined) throw error;
    return intents;
  }

  #executeIntent(intent: Intent, scope = this.#session.createScope()): Promise<FinalOutcome> {
    const { idempotencyKey, replacesAttempt = -1, retryFailed = false } = intent;
    return this.#runProcedure(scope, idempotencyKey, async (id) => {
      const earlier = await this.#unmatchedPayments.findResult(scope, intent, id);
      if (earlier !== undefined) return earlier;
      const refusal = await this.#cosignerKeys.findRefusal(scope, intent);
      // A repeat of a finished key keeps its result.
      let last =
        refusal === undefined
          ? await this.#runOpenAttempt(scope, id, replacesAttempt + 1, intent)
          : await this.#runner
              .fetchLastAttempt(scope, id)
              .then((used) => (used && used.state !== "failed" ? used : refusal));
      if (last instanceof LedgerError) return last;
      // An aborted attempt has another operation, so it is never repeated.
      if (retryFailed && last.state === "failed" && last.isOwn !== true && this.#hasOperation(last, intent)) {
        last = await this.#runner.runAttempt(scope, { id, attempt: last.attempt + 1 }, intent);
      }
      const { outcome } = last.result;
      if (outcome === "aborted" || outcome === "cancelled" || this.#hasOperation(last, intent)) return last.result;
      const message = `attempt ${last.attempt} of idempotencyKey ${JSON.stringify(idempotencyKey)} has other fields, and the outcome ${outcome}`;
      return new LedgerError("idempotency_conflict", message);
    });
  }

  #hasOperation({ isOwn = false, result }: LastAttempt, intent: Intent): boolean {
    return isOwn || matchesIntent(intent, this.accountId, result.transaction);
  }

  /** Signs a later attempt only after it has verified that the predecessor is the last one, and has failed. */
  async #runOpenAttempt(
    scope: CallScope,
    id: string,
    attempt: number,
    intent: Intent,
  ): Promise<LastAttempt | LedgerError> {
    if (attempt > 0) {
      const last = await this.#runner.fetchLastAttempt(scope, id);
      if (last !== undefined && (last.state !== "failed" || last.attempt >= attempt)) return last;
      if (last?.attempt !== attempt - 1) {
        const message = `attempt ${attempt - 1} of idempotencyKey ${JSON.stringify(intent.idempotencyKey)} has not failed. Abort it first`;
        return new LedgerError("attempt_not_open", message);
      }
    }
    return this.#runner.runAttempt(scope, { id, attempt }, intent);
  }

  async #runProcedure(scope: CallScope, idempotencyKey: string, procedure: KeyProcedure): Promise<FinalOutcome> {
    const id = this.#deriveId(idempotencyKey);
    const execution = this.#enableIds(scope).then((error) => error ?? procedure(id));
    const result = await scope.deadlines[0].limitPromise(execution).catch((error: unknown) => {
      if (error instanceof ImportConflictError) return error;
      throw new UnresolvedError(idempotencyKey, toError(error));
    });
    if (result instanceof LedgerError) throw result;
    return result;
  }

  /** Returns an error if the account needs an import. */
  async #enableIds(scope: CallScope): Promise<LedgerError | undefined> {
    const mode = await this.#session.accounts.fetchMode(scope, this.accountId);
    if (mode === "ids") return undefined;
    if (mode !== "legacy" || !this.#hasNoEarlierKeys) return createImportError(this.accountId, mode);
    this.#enabling ??= this.#runner
      .runAttempt(this.#session.createScope(), { id: enableIdsId, attempt: 0 }, { operation: { kind: "enable_ids" } })
      .catch((error: unknown) => {
        this.#enabling = undefined;
        throw error;
      });
    await this.#enabling;
    return undefined;
  }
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

function validateWalletOptions(options: Partial<WalletOptions>): void {
  if (Object(options) === options && "store" in options) throw createStoreError("options.store");
  validateFields("option_invalid", "options", options, walletFields);
  const { signer, earlierKeys = "none" } = options as { signer?: Partial<Signer>; earlierKeys?: string };
  if (earlierKeys !== "none") throw createArgumentError("option_invalid", "earlierKeys", earlierKeys, '"none"');
  if (typeof signer?.sign !== "function") throw new LedgerError("option_invalid", "options.signer is not a Signer");
}
