import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError, toError } from "../errors.js";
import {
  getCosigningMessage,
  getSigningMessage,
  type Transaction,
  type UnsignedTransaction,
} from "../format/ledger.js";
import type { Session } from "../session.js";
import type { Signer } from "../signer.js";
import { Hedger } from "../transport/hedger.js";
import type { Producer } from "../transport/producer.js";
import { limitTime, type RetryState } from "../transport/retry.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";
import { type Intent, keyTagModulus } from "./intent.js";
import { fetchUsedRanges, listUnchangedGaps, splitWideRange, subtractRanges, type UsedRange } from "./nonce-gaps.js";
import { encodePublicKey } from "./requests.js";

/** Ten minutes of blocks at the highest rate. */
const validityBlockCount = 12_000;
/** A full nonce tree has more ranges. With fewer, a `nonce_ranges_full` refusal is transient or false. */
const gapClosingRangeCountMin = 512;
/** So few used ranges have too few leaves for the ledger to refuse a wide cancellation. */
const smallTreeRangeCountMax = 8;

/** Without `expiryHeight`, a transaction is valid for at least `validityBlockCount` blocks. */
type TransactionContent = Pick<Intent, "operation" | "keyTag" | "cosigners"> & { expiryHeight?: bigint };

export function createCancellation(lastNonce: bigint): TransactionContent {
  return { operation: { kind: "cancel_nonces", last_nonce: String(lastNonce) } };
}

type SigningRequest = UnsignedTransaction & Pick<Intent, "cosigners">;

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

  readonly #signingBatcher = new Batcher(
    { batchSizeMax: 64, activeBatchCountMax: 4, delayPerActiveBatchMs: 0 },
    (transactions: SigningRequest[]) => this.#signBatch(transactions),
  );
  /** Each batch costs a pairing or two, so few slots make batches grow when verification falls behind. */
  readonly #submissionBatcher = new Batcher(
    { batchSizeMax: 2048, activeBatchCountMax: 8, delayPerActiveBatchMs: 15 },
    (transactions: Transaction[]) => this.#submitBatch(transactions),
  );
  /** An atomic transfer has up to 12 times the fields of a plain one, and a producer limits those of a request. */
  readonly #atomicBatcher = new Batcher(
    { batchSizeMax: 512, activeBatchCountMax: 8, delayPerActiveBatchMs: 15 },
    (transactions: Transaction[]) => this.#submitBatch(transactions),
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    private readonly signer: Signer,
  ) {
    this.#publicKey = encodePublicKey("signer.publicKey", signer.publicKey);
    this.#hedger = new Hedger(session.pool);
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
      const [{ producer, result }] = await Promise.all([batcher.processItem(transaction), account]);
      if (!(result instanceof Error)) return result;
      await retryState.waitAfterFailure(producer, result);
      const code = result instanceof LedgerError ? result.code : undefined;
      if (code === "nonce_ranges_full") await this.#closeGapsOnce();
      if (code === "expired") {
        await this.refreshAccount(account);
        transaction = await this.#signTransaction(transaction.nonce, content);
      }
    }
  }

  /** Returns once the verified account of `getAccount` has used every nonce of `range`. */
  async cancelUnusedNonces(range: UsedRange): Promise<void> {
    const { session } = this;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    for (;;) {
      await this.refreshAccount(this.#account);
      const account = await this.getAccount();
      const gaps = subtractRanges(range, await fetchUsedRanges(session, account, range.first, range.last + 1n));
      if (gaps.length === 0) return;
      retryState.checkDeadline();
      const parts = account.usedNonces.length > smallTreeRangeCountMax ? gaps.flatMap(splitWideRange) : gaps;
      const attempts = await Promise.all(parts.map(({ first, last }) => this.#submitCancellation(first, last)));
      const { producer, result } = attempts.find(({ result }) => result instanceof Error) ?? (attempts[0] as Attempt);
      if (!(result instanceof Error)) continue;
      const code = result instanceof LedgerError ? result.code : undefined;
      // With `invalid_fields`, a transaction in flight took one of the nonces, so the next attempt has other gaps.
      await retryState.waitAfterFailure(producer, code === "invalid_fields" ? new Error(result.message) : result);
      if (code === "nonce_ranges_full") await this.#closeGapsOnce();
    }
  }

  async #submitCancellation(firstNonce: bigint, lastNonce: bigint): Promise<Attempt> {
    const cancellation = await this.#signTransaction(String(firstNonce), createCancellation(lastNonce));
    return this.#submissionBatcher.processItem(cancellation);
  }

  #closeGapsOnce(): Promise<void> {
    this.#gapClosing ??= this.#closeGaps().finally(() => (this.#gapClosing = undefined));
    return this.#gapClosing;
  }

  /**
   * Cancels the nonces that dead workers reserved and never sent. Cancelling that of a slow worker is harmless: the
   * receipt proves that its payment can never execute with that nonce, so it reserves another.
   */
  async #closeGaps(): Promise<void> {
    const earlier = await this.session.fetchAccount(this.accountId);
    if (earlier.usedNonces.length < gapClosingRangeCountMin) return;
    await sleep(this.session.timeouts.attemptTimeoutMs / 2);
    const gaps = listUnchangedGaps(earlier, await this.session.fetchAccount(this.accountId));
    await Promise.all(gaps.map(({ first, last }) => this.#submitCancellation(BigInt(first), BigInt(last))));
  }

  async #signTransaction(nonce: string, content: TransactionContent): Promise<Transaction> {
    const { operation, keyTag } = content;
    let expiryHeight = this.session.verifiedHeight + validityBlockCount;
    if (keyTag !== undefined) expiryHeight += (keyTag + keyTagModulus - (expiryHeight % keyTagModulus)) % keyTagModulus;
    const result = await this.#signingBatcher.processItem({
      sender: this.accountId,
      nonce,
      expiry_height: String(content.expiryHeight ?? expiryHeight),
      operation,
      public_key: this.#publicKey,
      cosigners: content.cosigners,
    });
    if (result instanceof Error) throw result;
    return result;
  }

  #signBatch(transactions: SigningRequest[]): Promise<(Transaction | Error)[]> {
    const { chainId } = this.session.chain;
    const results = transactions.map(async ({ cosigners, ...fields }) => {
      try {
        const transaction = cosigners === undefined ? fields : await addCosignatures(chainId, fields, cosigners);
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

  async #submitBatch(transactions: Transaction[]): Promise<Attempt[]> {
    const { producer, results } = await this.#hedger.sendBatch((target) =>
      this.session
        .submitTransactions(target, transactions)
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
