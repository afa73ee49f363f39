import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError, toError } from "../errors.js";
import {
  getCosigningMessage,
  getSigningMessage,
  type Transaction,
  type UnsignedTransaction,
} from "../format/transaction.js";
import type { Session } from "../session.js";
import type { Signer } from "../signer.js";
import { Hedger } from "../transport/hedger.js";
import type { Producer } from "../transport/producer.js";
import { limitTime, type RetryState } from "../transport/retry.js";
import { SubmissionLimit } from "../transport/submission-limit.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";
import { confirmAnchor } from "./chain-anchor.js";
import { type Intent, keyTagModulus } from "./intent.js";
import { fetchUsedRanges, listUnchangedGaps, splitWideRange, subtractRanges, type UsedRange } from "./nonce-gaps.js";
import { encodePublicKey } from "./requests.js";
import type { StoreView } from "./store-view.js";

/** Ten minutes of blocks at the highest rate. */
const validityBlockCount = 12_000;
/** So few used ranges have too few leaves for the ledger to refuse a wide cancellation. */
const smallTreeRangeCountMax = 8;

/** Without `expiryHeight`, a transaction is valid for at least `validityBlockCount` blocks. */
type TransactionContent = Pick<Intent, "operation" | "keyTag" | "cosigners"> & {
  expiryHeight?: bigint;
  /** The view that permitted the nonce. The transaction is sent only to a chain that has its anchor. */
  view?: StoreView;
  /** Completes before each signed version of the transaction is sent. */
  recordTransaction?: (transaction: Transaction) => Promise<unknown>;
};

export function createCancellation(lastNonce: bigint): TransactionContent {
  return { operation: { kind: "cancel_nonces", last_nonce: String(lastNonce) } };
}

interface Submission extends Pick<TransactionContent, "view"> {
  transaction: Transaction;
  retryState?: RetryState;
}

interface Attempt {
  producer: Producer;
  result: FinalOutcome | Error;
}

/** Signs and submits an account's transactions until their nonces have verified outcomes. It never changes a nonce. */
export class Submitter {
  readonly #publicKey: string;
  readonly #hedger: Hedger;
  #account: Promise<FinalAccount> | undefined;
  #gapClosing: Promise<void> | undefined;

  /** Only limits the concurrent calls of the signer. In a larger batch, a slow signature would delay the others. */
  readonly #signingBatcher = new Batcher(
    { batchSizeMax: 1, activeBatchCountMax: 256, delayPerActiveBatchMs: 0, batchCountPerTurnMax: 64 },
    (transactions: UnsignedTransaction[]) => this.#signBatch(transactions),
  );
  readonly #submissionBatcher: Batcher<Submission, Attempt>;
  readonly #atomicBatcher: Batcher<Submission, Attempt>;

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    private readonly signer: Signer,
  ) {
    this.#publicKey = encodePublicKey("signer.publicKey", signer.publicKey);
    this.#hedger = new Hedger(session.pool);
    this.#submissionBatcher = this.#createSubmissionBatcher(2048);
    // An atomic transfer has up to 12 times the fields of a plain one, and a producer limits those of a request.
    this.#atomicBatcher = this.#createSubmissionBatcher(512);
  }

  /** Each batch costs a pairing or two, so few slots make batches grow when verification falls behind. */
  #createSubmissionBatcher(rowCountMax: number): Batcher<Submission, Attempt> {
    const limit = new SubmissionLimit(rowCountMax, this.session.timeouts.attemptTimeoutMs);
    const limits = {
      get batchSizeMax() {
        return limit.rowCount;
      },
      activeBatchCountMax: 8,
      delayPerActiveBatchMs: 15,
    };
    return new Batcher(limits, (submissions) => this.#submitBatch(submissions, limit));
  }

  /** Returns the account as of the first call, or of the last `refreshAccount`. */
  getAccount(): Promise<FinalAccount> {
    this.#account ??= this.session.fetchAccount(this.accountId).catch((error: unknown) => {
      this.#account = undefined;
      throw error;
    });
    return this.#account;
  }

  /** Fetches the account again, unless a call since `stale` was returned has done so. */
  async refreshAccount(stale: Promise<FinalAccount> | undefined): Promise<void> {
    if (this.#account === stale) this.#account = undefined;
    await this.getAccount();
  }

  /** Returns the outcome of whichever transaction consumes `nonce`, which may have another operation. */
  async consumeNonce(nonce: bigint, content: TransactionContent, retryState: RetryState): Promise<FinalOutcome> {
    let transaction = await this.#signTransaction(String(nonce), content);
    const batcher = content.operation.kind === "atomic_transfer" ? this.#atomicBatcher : this.#submissionBatcher;
    for (;;) {
      retryState.checkDeadline();
      const account = this.getAccount();
      const attempt = batcher.processItem({ transaction, view: content.view, retryState }, retryState);
      const [{ producer, result }] = await Promise.all([attempt, account]);
      if (!(result instanceof Error)) return result;
      await retryState.waitAfterFailure(producer, result);
      const code = result instanceof LedgerError ? result.code : undefined;
      if (code === "nonce_ranges_full" && retryState.isRefusalConfirmed(code)) await this.#closeGapsOnce(nonce);
      if (code === "expired") {
        await this.refreshAccount(account);
        transaction = await this.#signTransaction(transaction.nonce, content);
      }
    }
  }

  /**
   * Returns true if the SDK would have chosen a lower expiry height for the transaction, or if the signer is
   * deterministic and gives it another signature, as it does for one of the `proofledger` command, whose signatures are
   * randomized. Nothing is sent.
   */
  async hasForeignOrigin(outcome: FinalOutcome): Promise<boolean> {
    const { signature, ...transaction } = outcome.transaction;
    if (BigInt(transaction.expiry_height) > outcome.height + validityBlockCount + keyTagModulus) return true;
    if (transaction.public_key !== this.#publicKey) return false;
    const expected = (await this.#addSignature(transaction)).signature;
    return signature !== expected && (await this.#addSignature(transaction)).signature === expected;
  }

  /** Cancels what `selectGaps` returns for the unused nonces of `range`, until it returns none for the returned account. */
  async cancelUnusedNonces(
    range: UsedRange,
    selectGaps: (gaps: UsedRange[]) => Promise<UsedRange[]>,
  ): Promise<FinalAccount> {
    const { session } = this;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    for (;;) {
      await this.refreshAccount(this.#account);
      const account = await this.getAccount();
      const usedRanges = await fetchUsedRanges(session, account, range.first, range.last + 1n);
      const gaps = await selectGaps(subtractRanges([range], usedRanges));
      if (gaps.length === 0) return account;
      retryState.checkDeadline();
      const isTreeLarge =
        account.usedNonces.length > smallTreeRangeCountMax || retryState.isRefusalConfirmed("nonce_ranges_full");
      const parts = isTreeLarge ? gaps.flatMap(splitWideRange) : gaps;
      const attempts = await Promise.all(parts.map(({ first, last }) => this.#submitCancellation(first, last)));
      const { producer, result } = attempts.find(({ result }) => result instanceof Error) ?? (attempts[0] as Attempt);
      if (!(result instanceof Error)) continue;
      const code = result instanceof LedgerError ? result.code : undefined;
      // With `invalid_fields`, a transaction in flight took one of the nonces, so the next attempt has other gaps.
      await retryState.waitAfterFailure(producer, code === "invalid_fields" ? new Error(result.message) : result);
      if (code === "nonce_ranges_full" && retryState.isRefusalConfirmed(code)) await this.#closeGapsOnce(range.last);
    }
  }

  async #submitCancellation(firstNonce: bigint, lastNonce: bigint): Promise<Attempt> {
    const cancellation = await this.#signTransaction(String(firstNonce), createCancellation(lastNonce));
    return this.#submissionBatcher.processItem({ transaction: cancellation });
  }

  #closeGapsOnce(refusedNonce: bigint): Promise<void> {
    this.#gapClosing ??= this.#closeGaps(refusedNonce).finally(() => (this.#gapClosing = undefined));
    return this.#gapClosing;
  }

  /**
   * Cancels the nonces that dead workers reserved and never sent. Cancelling that of a slow worker is harmless: the
   * receipt proves that its payment can never execute with that nonce, so it reserves another. Gaps above
   * `refusedNonce` may be another sender's, so they are cancelled only if there is none below it.
   */
  async #closeGaps(refusedNonce: bigint): Promise<void> {
    const earlier = await this.session.fetchAccount(this.accountId);
    await sleep(this.session.timeouts.attemptTimeoutMs / 2);
    const gaps = listUnchangedGaps(earlier, await this.session.fetchAccount(this.accountId));
    const lowerGaps = gaps.filter(({ last }) => BigInt(last) < refusedNonce);
    const selected = lowerGaps.length > 0 ? lowerGaps : gaps;
    await Promise.all(selected.map(({ first, last }) => this.#submitCancellation(BigInt(first), BigInt(last))));
  }

  async #signTransaction(nonce: string, content: TransactionContent): Promise<Transaction> {
    const { operation, keyTag } = content;
    let expiryHeight = this.session.verifiedHeight + validityBlockCount;
    if (keyTag !== undefined) expiryHeight += (keyTag + keyTagModulus - (expiryHeight % keyTagModulus)) % keyTagModulus;
    let fields: UnsignedTransaction = {
      sender: this.accountId,
      nonce,
      expiry_height: String(content.expiryHeight ?? expiryHeight),
      operation,
      public_key: this.#publicKey,
    };
    if (content.cosigners !== undefined) fields = await this.#collectCosignatures(fields, content.cosigners);
    const transaction = await this.#addSignature(fields);
    await content.recordTransaction?.(transaction);
    return transaction;
  }

  /** Runs outside the signing batcher, so that a silent cosigner delays only its own transaction. */
  async #collectCosignatures(
    transaction: UnsignedTransaction,
    cosigners: [number, Signer][],
  ): Promise<UnsignedTransaction> {
    const { timeoutMs } = this.session.timeouts;
    const createError = () => new Error(`it did not return within ${timeoutMs} ms`);
    try {
      return await limitTime(
        addCosignatures(this.session.chain.chainId, transaction, cosigners),
        timeoutMs,
        createError,
      );
    } catch (cause) {
      throw new LedgerError("signer_failed", `a cosigner's signer.sign failed: ${toError(cause).message}`, { cause });
    }
  }

  async #addSignature(transaction: UnsignedTransaction): Promise<Transaction> {
    const result = await this.#signingBatcher.processItem(transaction);
    if (result instanceof Error) throw result;
    return result;
  }

  #signBatch(transactions: UnsignedTransaction[]): Promise<(Transaction | Error)[]> {
    const { chainId } = this.session.chain;
    const results = transactions.map(async (transaction) => {
      try {
        return {
          ...transaction,
          signature: await signMessage(this.signer, getSigningMessage(chainId, transaction), transaction),
        };
      } catch (cause) {
        return new LedgerError("signer_failed", `signer.sign failed: ${toError(cause).message}`, { cause });
      }
    });
    const { timeoutMs } = this.session.timeouts;
    const createError = () => new LedgerError("signer_failed", `signer.sign did not return within ${timeoutMs} ms`);
    return limitTime(Promise.all(results), timeoutMs, createError);
  }

  async #submitBatch(submissions: Submission[], limit: SubmissionLimit): Promise<Attempt[]> {
    for (const view of new Set(submissions.flatMap(({ view }) => view ?? []))) {
      await confirmAnchor(this.session, view, this.accountId);
    }
    // A call that has timed out must send nothing more.
    const active = submissions.filter(({ retryState }) => retryState?.deadline.isExpired() !== true);
    const attempts = active.length === 0 ? [] : await this.#sendBatch(active, limit);
    const attemptsBySubmission = new Map(active.map((submission, index) => [submission, attempts[index]]));
    return submissions.map(
      (submission) =>
        attemptsBySubmission.get(submission) ?? {
          producer: this.session.pool.getProducer(),
          result: new Error("the call timed out before its submission"),
        },
    );
  }

  async #sendBatch(submissions: Submission[], limit: SubmissionLimit): Promise<Attempt[]> {
    const transactions = submissions.map(({ transaction }) => transaction);
    const { producer, results } = await this.#hedger.sendBatch((target) =>
      limit
        .sendRows(transactions.length, () => this.session.submitTransactions(target, transactions))
        .catch((error: unknown) => new Array<Error>(transactions.length).fill(toError(error))),
    );
    if (results.some((result) => result instanceof Error)) this.session.pool.reportFailure(producer);
    return results.map((result) => ({ producer, result }));
  }
}

async function signMessage(signer: Signer, message: Uint8Array, transaction: UnsignedTransaction): Promise<string> {
  const signature = await signer.sign(message, transaction);
  if (!(signature instanceof Uint8Array) || signature.length !== 64) throw new Error("expected 64 bytes");
  return Buffer.from(signature).toString("hex");
}

async function addCosignatures(
  chainId: string,
  transaction: UnsignedTransaction,
  cosigners: [number, Signer][],
): Promise<UnsignedTransaction> {
  if (!("cosignatures" in transaction.operation)) return transaction;
  const cosignatures = await Promise.all(
    cosigners.map(async ([accountId, signer]) => ({
      account_id: accountId,
      public_key: encodePublicKey("signer.publicKey", signer.publicKey),
      signature: await signMessage(signer, getCosigningMessage(chainId, transaction, accountId), transaction),
    })),
  );
  return { ...transaction, operation: { ...transaction.operation, cosignatures } };
}
