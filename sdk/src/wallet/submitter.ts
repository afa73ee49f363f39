import { LedgerError, toError, VerificationError } from "../errors.js";
import type { Transaction } from "../format/transaction.js";
import { ImportConflictError, type UsedAttempt, VerifiedResponse } from "../session/receipts.js";
import { hasReceipt, type Session } from "../session/session.js";
import { Batcher } from "../transport/batcher.js";
import type { Deadline } from "../transport/deadline.js";
import { Hedger } from "../transport/hedger.js";
import { type Producer, RefusalError } from "../transport/producer.js";
import { batchResponse, type BatchRow } from "../transport/responses.js";
import { SubmissionLimit } from "../transport/submission-limit.js";

/** The last used attempt of the transaction's id, which is not below its own. */
export interface SubmissionReceipt {
  used: UsedAttempt;
  /** Whether the response has an id proof that shows no later attempt. */
  isLast: boolean;
}

export interface SubmissionAnswer {
  producer: Producer;
  result: SubmissionReceipt | Error;
}

/** Refusals that a new signature or another producer can overcome, although the producer calls them final. */
export const headRefusalCodes = ["expired", "wrong_generation", "chain_mismatch"];

/** Sends concurrent transactions with payment ids in batches, once each, and verifies the receipts. */
export class Submitter {
  readonly #hedger: Hedger;
  readonly #plainBatcher: Batcher<Transaction, SubmissionAnswer>;
  readonly #cosignedBatcher: Batcher<Transaction, SubmissionAnswer>;

  constructor(private readonly session: Session) {
    this.#hedger = new Hedger(session.pool);
    this.#plainBatcher = this.#createBatcher(2048);
    // Legs and cosignatures have up to 16 times the fields of a transfer, and a producer limits those of a request.
    this.#cosignedBatcher = this.#createBatcher(384);
  }

  /** Rejects without sending `transaction` if `deadline` expires before its batch starts. */
  submitTransaction(transaction: Transaction, deadline: Deadline): Promise<SubmissionAnswer> {
    const batcher = "cosignatures" in transaction.operation ? this.#cosignedBatcher : this.#plainBatcher;
    return batcher.processItem(transaction, deadline);
  }

  /** Each batch costs a pairing or two, so few slots make batches grow when verification falls behind. */
  #createBatcher(rowCountMax: number): Batcher<Transaction, SubmissionAnswer> {
    const limit = new SubmissionLimit(rowCountMax, this.session.pool.attemptTimeoutMs);
    const limits = {
      get batchSizeMax() {
        return limit.rowCount;
      },
      activeBatchCountMax: 8,
      delayPerActiveBatchMs: 15,
    };
    return new Batcher(limits, (transactions) => this.#submitBatch(transactions, limit));
  }

  async #submitBatch(transactions: Transaction[], limit: SubmissionLimit): Promise<SubmissionAnswer[]> {
    const { producer, results } = await this.#hedger.sendBatch((target) =>
      limit
        .sendRows(transactions.length, () => this.#sendBatch(target, transactions))
        .catch((error: unknown) => new Array<Error>(transactions.length).fill(toError(error))),
    );
    if (results.some((result) => result instanceof Error)) this.session.pool.reportFailure(producer);
    return results.map((result) => ({ producer, result }));
  }

  async #sendBatch(producer: Producer, transactions: Transaction[]): Promise<(SubmissionReceipt | Error)[]> {
    const { chain, pool, tracker } = this.session;
    const json = await producer.sendRequest({
      path: "/v1/transactions/batch",
      query: {
        wait: "final",
        timeout_ms: Math.floor(0.75 * pool.attemptTimeoutMs),
        known_block: tracker.formatKnownBlock(),
      },
      body: { transactions },
      response: batchResponse,
    });
    const response = await VerifiedResponse.verifyProofs(chain, producer, json, transactions.length);
    // Constructing an error for each of thousands of rows would take longer than signing them.
    const errors = new Map<string, LedgerError>();
    return response.rows.map((row, index) => {
      const transaction = transactions[index] as Transaction;
      if (hasReceipt(row)) return extractReceipt(producer, response, row, transaction);
      const code = row.code ?? row.status;
      const isRetryable = row.status !== "refused" || row.resubmit;
      const message = `${producer.url} reports the transaction as ${code.slice(0, 80)}`;
      const error = errors.get(code) ?? new RefusalError(code, message, isRetryable, row.retry_after_ms);
      errors.set(code, error);
      return error;
    });
  }
}

function extractReceipt(
  producer: Producer,
  response: VerifiedResponse,
  row: BatchRow,
  transaction: Transaction,
): SubmissionReceipt | ImportConflictError {
  const { id, attempt } = transaction.payment as NonNullable<Transaction["payment"]>;
  const key = { accountId: transaction.sender, id };
  let used: UsedAttempt;
  try {
    used = response.extractUsedAttempt(row, key, transaction);
  } catch (error) {
    if (error instanceof ImportConflictError) return error;
    throw error;
  }
  const status = response.findIdStatus(row, key);
  if (used.attempt >= attempt) return { used, isLast: status?.attempt === used.attempt && status.state === used.state };
  throw new VerificationError(
    "response_invalid",
    `${producer.url} returned attempt ${used.attempt} for attempt ${attempt}`,
  );
}
