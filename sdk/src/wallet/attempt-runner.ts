import { hasErrorCode, LostBlockError, toError, VerificationError } from "../errors.js";
import type { PaymentAttempt } from "../format/payment-id.js";
import { LostProofError } from "../session/ancestry.js";
import { ImportConflictError, type UsedAttempt } from "../session/receipts.js";
import { type CallScope, type PaymentState, type Session, statusRowCountMax } from "../session/session.js";
import type { Signer } from "../signer.js";
import { Batcher } from "../transport/batcher.js";
import type { Producer } from "../transport/producer.js";
import { type FailureLog, isHistoryUnavailable, waitBeforeRetry } from "../transport/retry.js";
import type { TransactionContent } from "./intent.js";
import { headRefusalCodes, type SubmissionReceipt, Submitter } from "./submitter.js";
import { type SignedTransaction, TransactionSigner } from "./transaction-signer.js";

/** The last used attempt of an id at some time during the call. */
export interface LastAttempt extends UsedAttempt {
  /** Whether this call signed its transaction. */
  isOwn?: boolean;
}

const laggingFailureCountMax = 3;

interface Lookup {
  id: string;
  scope: CallScope;
}

/** Sends single attempts of one account's ids, and looks ids up. It reports a failure only with a current id proof. */
export class AttemptRunner {
  readonly #signer: TransactionSigner;
  readonly #submitter: Submitter;
  readonly #lookupBatcher = new Batcher(
    { batchSizeMax: statusRowCountMax, activeBatchCountMax: 2, delayPerActiveBatchMs: 15 },
    (lookups: Lookup[]) => this.#fetchStates(lookups),
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    signer: Signer,
    approvers: readonly Signer[] = [],
  ) {
    this.#signer = new TransactionSigner(session, accountId, signer, approvers);
    this.#submitter = new Submitter(session);
  }

  /** Returns undefined if the id is unused. */
  async fetchLastAttempt(scope: CallScope, id: string): Promise<LastAttempt | undefined> {
    const [deadline] = scope.deadlines;
    for (let failureCount = 0; ; failureCount++) {
      const state = await this.#lookupBatcher.processItem({ id, scope }, deadline);
      if (state instanceof Error) throw state;
      if (state.used !== undefined || !state.isUsed) return state.used;
      this.session.pool.reportFailure(state.producer);
      deadline.lastError = new Error(`${state.producer.url} reports a later attempt as pending`);
      await waitBeforeRetry(deadline.lastError, failureCount);
    }
  }

  /**
   * Returns once `payment` is used, by whichever transaction; the result can be a later attempt. Unless it is attempt 0,
   * the caller must have verified the failure of its predecessor.
   */
  async runAttempt(scope: CallScope, payment: PaymentAttempt, content: TransactionContent): Promise<LastAttempt> {
    const [deadline] = scope.deadlines;
    try {
      return await this.#submitUntilUsed(scope, payment, content);
    } catch (error) {
      if (error instanceof LostBlockError || deadline.isExpired() || isHistoryUnavailable(error)) throw error;
      // A read-only token, a rotated key or the signer can refuse the repetition of a final payment.
      deadline.pendingError = toError(error);
      const last = await this.fetchLastAttempt(scope, payment.id).catch(() => undefined);
      deadline.pendingError = undefined;
      if (last === undefined || last.attempt < payment.attempt) throw error;
      return last;
    }
  }

  async #submitUntilUsed(scope: CallScope, payment: PaymentAttempt, content: TransactionContent): Promise<LastAttempt> {
    const [deadline] = scope.deadlines;
    const { pool, tracker } = this.session;
    const versions = [await this.#signer.signTransaction(payment, content, deadline)];
    let failures: FailureLog | undefined;
    for (let failureCount = 0; ; failureCount++) {
      const { transaction } = versions.at(-1) as SignedTransaction;
      const { producer, result } = await this.#submitter.submitTransaction(transaction, deadline);
      const last =
        result instanceof Error ? result : await this.#confirmReceipt(scope, producer, payment.id, result, versions);
      if (!(last instanceof Error)) return last;
      if (tracker.mismatch !== undefined) throw tracker.mismatch;
      deadline.lastError = last;
      // Only a verified head can confirm these refusals. A producer that lacks the head's block usually just lags.
      const needsHead =
        hasErrorCode(last, ...headRefusalCodes) ||
        (hasErrorCode(last, "not_found") && failureCount >= laggingFailureCountMax);
      if (needsHead) await tracker.fetchHead(scope);
      (failures ??= pool.createFailureLog()).errors.set(producer, needsHead ? new Error(last.message) : last);
      const refusal = failures.findConfirmedRefusal();
      if (refusal !== undefined) throw refusal;
      await waitBeforeRetry(last, failureCount);
      if (needsHead) versions.push(await this.#signer.signTransaction(payment, content, deadline));
    }
  }

  /** Returns an error if the receipt is lost. */
  async #confirmReceipt(
    scope: CallScope,
    producer: Producer,
    id: string,
    { used, isLast }: SubmissionReceipt,
    versions: SignedTransaction[],
  ): Promise<LastAttempt | Error> {
    const { pool, tracker } = this.session;
    const ownVersion = versions.find(({ transaction }) => transaction.signature === used.usage.transaction.signature);
    if (ownVersion === undefined) await tracker.fetchHead(scope, scope.startTimeMs);
    try {
      if (ownVersion === undefined) await this.session.acceptUsedAttempts(producer, [used]);
      else await tracker.acceptOwnReceipt(producer, used.usage, ownVersion);
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      pool.reportFailure(producer);
      return error;
    }
    // The call's own failure was the last attempt during the call, but an earlier one's proof can be old.
    const isOwn = ownVersion !== undefined;
    const needsIdProof = used.state === "failed" ? !(isOwn && isLast) : !isOwn && !tracker.isLinked(used.usage);
    if (!needsIdProof) return { ...used, isOwn };
    // The head is at or above the receipt, so the id is used unless a rollback has lost it.
    const last = await this.fetchLastAttempt(scope, id);
    if (last === undefined) {
      pool.reportFailure(producer);
      return new LostProofError(producer, used.usage.height);
    }
    return { ...last, isOwn: isOwn && last.attempt === used.attempt };
  }

  async #fetchStates(lookups: Lookup[]): Promise<(PaymentState | Error)[]> {
    const scopes = lookups.map(({ scope }) => scope);
    const scope = { deadlines: scopes.flatMap(({ deadlines }) => deadlines) };
    const timeMs = Math.max(...scopes.map(({ startTimeMs }) => startTimeMs));
    const keys = lookups.map(({ id }) => ({ accountId: this.accountId, id }));
    const results: (PaymentState | Error)[] = [];
    try {
      while (results.length < keys.length) {
        results.push(...(await this.session.fetchPaymentPage(scope, keys, results.length, timeMs)));
      }
      return results;
    } catch (error) {
      const remaining = lookups.slice(results.length);
      const isRowError = isHistoryUnavailable(error) || error instanceof ImportConflictError;
      if (!isRowError || remaining.length === 1) return [...results, ...remaining.map(() => toError(error))];
      // One pruned receipt or invalid import fails the query of its whole page.
      for (const half of [remaining.splice(0, remaining.length >> 1), remaining])
        results.push(...(await this.#fetchStates(half)));
      return results;
    }
  }
}
