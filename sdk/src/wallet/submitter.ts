import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError, toError } from "../errors.js";
import { getSigningMessage, type Operation, type Transaction, type UnsignedTransaction } from "../format/ledger.js";
import type { Session } from "../session.js";
import type { Signer } from "../signer.js";
import { Hedger } from "../transport/hedger.js";
import type { Producer } from "../transport/producer.js";
import { limitTime, type RetryState } from "../transport/retry.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";
import { type Intent, keyTagModulus } from "./intent.js";
import { listUnchangedGaps } from "./nonce-gaps.js";

/** Ten minutes of blocks at the highest rate. */
const validityBlockCount = 12_000;
/** A full nonce tree has more ranges. With fewer, a `nonce_ranges_full` refusal is transient or false. */
const gapClosingRangeCountMin = 512;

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
    (transactions: UnsignedTransaction[]) => this.#signBatch(transactions),
  );
  /** Each batch costs a pairing or two, so few slots make batches grow when verification falls behind. */
  readonly #submissionBatcher = new Batcher(
    { batchSizeMax: 2048, activeBatchCountMax: 8, delayPerActiveBatchMs: 15 },
    (transactions: Transaction[]) => this.#submitBatch(transactions),
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    private readonly signer: Signer,
  ) {
    if (!(signer.publicKey instanceof Uint8Array) || signer.publicKey.length !== 32) {
      throw new LedgerError("key_invalid", "signer.publicKey is not a Uint8Array of 32 bytes");
    }
    this.#publicKey = Buffer.from(signer.publicKey).toString("hex");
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
  async refreshAccount(stale: Promise<FinalAccount>): Promise<void> {
    if (this.#account === stale) this.#account = undefined;
    await this.getAccount();
  }

  /** Returns the outcome of whichever transaction consumes `nonce`, which may have another operation. */
  async consumeNonce(nonce: bigint, { operation, keyTag }: Intent, retryState: RetryState): Promise<FinalOutcome> {
    let transaction = await this.#signTransaction(String(nonce), operation, keyTag);
    for (;;) {
      retryState.checkDeadline();
      const account = this.getAccount();
      const [{ producer, result }] = await Promise.all([this.#submissionBatcher.processItem(transaction), account]);
      if (!(result instanceof Error)) return result;
      await retryState.waitAfterFailure(producer, result);
      const code = result instanceof LedgerError ? result.code : undefined;
      if (code === "nonce_ranges_full") await this.#closeGapsOnce();
      if (code === "expired") {
        await this.refreshAccount(account);
        transaction = await this.#signTransaction(transaction.nonce, operation, keyTag);
      }
    }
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
    await Promise.all(
      gaps.map(async ({ first, last }) => {
        const cancellation = await this.#signTransaction(first, { kind: "cancel_nonces", last_nonce: last });
        await this.#submissionBatcher.processItem(cancellation);
      }),
    );
  }

  async #signTransaction(nonce: string, operation: Operation, keyTag?: number): Promise<Transaction> {
    let expiryHeight = this.session.verifiedHeight + validityBlockCount;
    if (keyTag !== undefined) expiryHeight += (keyTag + keyTagModulus - (expiryHeight % keyTagModulus)) % keyTagModulus;
    const result = await this.#signingBatcher.processItem({
      sender: this.accountId,
      nonce,
      expiry_height: String(expiryHeight),
      operation,
      public_key: this.#publicKey,
    });
    if (result instanceof Error) throw result;
    return result;
  }

  #signBatch(transactions: UnsignedTransaction[]): Promise<(Transaction | Error)[]> {
    const results = transactions.map(async (transaction) => {
      try {
        const message = getSigningMessage(this.session.chain.chainId, transaction);
        const signature = await this.signer.sign(message, transaction);
        if (!(signature instanceof Uint8Array) || signature.length !== 64) throw new Error("expected 64 bytes");
        return { ...transaction, signature: Buffer.from(signature).toString("hex") };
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
