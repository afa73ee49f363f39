import { LedgerError } from "../errors.js";
import { encodeOperation, getLastNonce } from "../format/ledger.js";
import { type Session, statusRowCountMax } from "../session.js";
import { isHistoryUnavailable, isHistoryUnreachable } from "../transport/retry.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import { indexOutcomes } from "./external-index.js";
import { listEnclosingRanges } from "./import-progress.js";
import {
  clipRanges,
  fetchUsedRanges,
  listNonces,
  listUsedRanges,
  mergeRanges,
  nonceLimit,
  skippedNonceEndMax,
  subtractRanges,
  type UsedRange,
} from "./nonce-gaps.js";
import {
  findAssignments,
  findRecords,
  findReservedOperations,
  hasSignedTransactions,
  insertRecords,
  loadLegacyNonceEnd,
  type StoreRecord,
} from "./store-records.js";
import type { StoreView } from "./store-view.js";
import type { PaymentStore } from "./store.js";
import type { Submitter } from "./submitter.js";
import { claimNonces, getWindowRange } from "./window-owner.js";

export interface WalletDependencies {
  session: Session;
  submitter: Submitter;
  store: PaymentStore;
  accountId: number;
  walletId: string;
  firstNonce: bigint;
}

export interface SynchronizationOptions {
  /** First waits for the transactions of other senders that are executed but not final. */
  waitsForPending?: boolean;
  /** Omits what the store has allocated in its current window, where no other store can have paid a key. */
  skipsOwnWindow?: boolean;
}

/**
 * Imports what the wallet has sent through other stores and tools, from verified receipts, so that a new, misplaced or
 * restored store does not pay a key again. It compares the account's used nonces with the store's `ImportProgress`, so
 * it does not depend on the order in which nonces are used.
 */
export class ExternalHistory {
  #importingRanges: UsedRange[] = [];

  constructor(private readonly dependencies: WalletDependencies) {}

  /** Returns the used nonces from `firstNonce` on, once each is a claim, is the store's own or is indexed. */
  async synchronizeStore(view: StoreView, options: SynchronizationOptions = {}): Promise<UsedRange[]> {
    const { session, accountId, firstNonce } = this.dependencies;
    const account = options.waitsForPending
      ? await this.#waitForPendingNonces(view)
      : (await session.fetchRecentAccount(accountId)).account;
    const legacyNonceEnd = await loadLegacyNonceEnd(view);
    const usedRanges = await fetchUsedRanges(session, account, firstNonce);
    const skippedRanges = options.skipsOwnWindow ? await listAllocatedRanges(view) : [claimNonces];
    let ranges = subtractRanges(usedRanges, skippedRanges);
    try {
      while ((ranges = view.progress.listMissingRanges(ranges)).length > 0) {
        this.#importingRanges = ranges;
        await this.#importPage(view, listNonces(ranges, statusRowCountMax), legacyNonceEnd);
      }
    } catch (error) {
      throw isHistoryUnavailable(error)
        ? this.#createError(error.code, ranges, `unavailable (${error.message})`)
        : error;
    } finally {
      this.#importingRanges = [];
    }
    return usedRanges;
  }

  /** Returns the explanation of a timeout, if an import is the cause. */
  createImportError(): LedgerError | undefined {
    if (this.#importingRanges.length === 0) return undefined;
    return this.#createError("store_outdated", this.#importingRanges, "not all read yet; a retry resumes the import");
  }

  #createError(code: string, ranges: UsedRange[], receiptState: string): LedgerError {
    const end = (ranges.findLast(({ last }) => last < skippedNonceEndMax)?.last ?? this.dependencies.firstNonce) + 1n;
    return new LedgerError(
      code,
      `account ${this.dependencies.accountId} used nonces from ${ranges[0]?.first ?? 0n} on that this store lacks, ` +
        `and their receipts are ${receiptState}. Check that it is the wallet's store. If none of those payments can ` +
        `be requested again, create the wallet with firstNonce: ${end}n`,
    );
  }

  /** Waits only for nonces that each answer has reported, so neither one producer nor a busy sender prolongs it. */
  async #waitForPendingNonces(view: StoreView): Promise<FinalAccount> {
    const { session, accountId, firstNonce } = this.dependencies;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    let ranges = [{ first: firstNonce, last: 2n ** 64n }];
    for (;;) {
      const { account, pendingStates } = await session.fetchRecentAccount(accountId);
      for (const { next_nonce, used_nonces } of pendingStates) {
        ranges = subtractRanges(ranges, subtractRanges(ranges, listUsedRanges(BigInt(next_nonce), used_nonces)));
      }
      const finalRanges = listUsedRanges(account.nextNonce, [...account.usedNonces, ...account.omittedNonces]);
      ranges = subtractRanges(ranges, mergeRanges([...finalRanges, ...(await listAllocatedRanges(view))]));
      if (ranges[0] === undefined) return account;
      await retryState.waitBeforeRetry(new Error(`nonce ${ranges[0].first} of account ${accountId} is not final yet`));
    }
  }

  async #importPage(view: StoreView, nonces: bigint[], legacyNonceEnd: bigint): Promise<void> {
    const candidates = listEnclosingRanges(nonces);
    const records = await findRecords(view, [...candidates.keys()]);
    const savedRanges = new Map([...candidates].filter((_, index) => records[index] !== undefined));
    for (const range of savedRanges.values()) view.progress.addRange(range);

    const missing = view.progress.listMissingRanges(nonces.map((nonce) => ({ first: nonce, last: nonce })));
    const missingNonces = listNonces(missing, nonces.length);
    const operations = await findReservedOperations(view, missingNonces, legacyNonceEnd);
    const outcomes = await this.#fetchOutcomes(missingNonces, operations, legacyNonceEnd);
    // A cancellation is the outcome of each nonce that it covers.
    const distinctOutcomes = [...new Map(outcomes.map((outcome) => [outcome.transaction.nonce, outcome])).values()];
    const legacyOperations = new Map([...operations].filter(([nonce]) => nonce < legacyNonceEnd));
    await indexOutcomes(view, await selectExternalOutcomes(view, distinctOutcomes), legacyOperations);

    for (const range of missing) view.progress.addRange(range);
    for (const { transaction } of distinctOutcomes) {
      view.progress.addRange({ first: BigInt(transaction.nonce), last: BigInt(getLastNonce(transaction)) });
    }
    const keys = view.progress.takeUnsavedKeys().filter((key) => !savedRanges.has(key));
    await insertRecords(
      view,
      keys.map((key): StoreRecord => [key]),
    );
  }

  /**
   * Omits a receipt that no reachable producer has if the store reserved its nonce, or if it is a payout's and the wallet
   * has `firstNonce`. Omits the rest of an older version's history only if every producer has pruned it.
   */
  async #fetchOutcomes(
    nonces: bigint[],
    reservedOperations: Map<bigint, string>,
    legacyNonceEnd: bigint,
  ): Promise<FinalOutcome[]> {
    const { session, accountId, firstNonce } = this.dependencies;
    const isOptional = (nonce: bigint) => (nonce < nonceLimit ? reservedOperations.has(nonce) : firstNonce > 0n);
    const isLegacy = (nonce: bigint) => (nonce < nonceLimit ? nonce < legacyNonceEnd : legacyNonceEnd > 0n);
    const otherNonces = nonces.filter((nonce) => !isOptional(nonce));
    return [
      ...(await session.fetchOutcomes(
        accountId,
        otherNonces.filter((nonce) => !isLegacy(nonce)),
      )),
      ...(await session.fetchAvailableOutcomes(accountId, otherNonces.filter(isLegacy), (errors) =>
        errors.every(isHistoryUnavailable),
      )),
      ...(await session.fetchAvailableOutcomes(accountId, nonces.filter(isOptional), isHistoryUnreachable)),
    ];
  }
}

/** Returns the nonces that the store has allocated in the view's window, and those of claims. */
async function listAllocatedRanges(view: StoreView): Promise<UsedRange[]> {
  if (view.ownedWindow === undefined) return [claimNonces];
  const window = getWindowRange(view.ownedWindow);
  const last = (await view.readNextNonce()) - 1n;
  return [...clipRanges([window], { first: 0n, last }), claimNonces];
}

async function selectExternalOutcomes(view: StoreView, outcomes: FinalOutcome[]): Promise<FinalOutcome[]> {
  const transactions = outcomes.map(({ transaction }) => transaction);
  const assignments = await findAssignments(
    view,
    transactions.map(({ nonce }) => BigInt(nonce)),
  );
  const isSigned = await hasSignedTransactions(view, transactions);
  return outcomes.filter(
    ({ transaction: { nonce, operation } }, index) =>
      !isSigned[index] && assignments.get(BigInt(nonce)) !== encodeOperation(operation),
  );
}
