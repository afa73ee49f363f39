import { LedgerError } from "../errors.js";
import { encodeOperation, getLastNonce } from "../format/transaction.js";
import { type Session, statusRowCountMax } from "../session.js";
import { isHistoryUnavailable } from "../transport/retry.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import { loadAnchor, verifyAnchor, verifyUncheckedAnchors } from "./chain-anchor.js";
import { indexOutcomes } from "./external-index.js";
import { listEnclosingRanges } from "./import-progress.js";
import {
  clipRanges,
  fetchUsedRanges,
  listNonces,
  listUsedRanges,
  mergeRanges,
  subtractRanges,
  type UsedRange,
} from "./nonce-gaps.js";
import { waitForExecutedBlocks } from "./pending-blocks.js";
import {
  findAssignments,
  findDependentValues,
  findLegacyOperations,
  hasSignedTransactions,
  insertDependentRecords,
  loadLegacyNonceEnd,
  type StoreRecord,
} from "./store-records.js";
import type { StoreView } from "./store-view.js";
import type { PaymentStore } from "./store.js";
import type { Submitter } from "./submitter.js";
import { claimNonces, getWindowRange, windowSize } from "./window-owner.js";

export interface WalletDependencies {
  session: Session;
  submitter: Submitter;
  store: PaymentStore;
  accountId: number;
  walletId: string;
  firstNonce: bigint;
  /** Ascending, without overlaps. */
  skippedNonces: UsedRange[];
}

export interface SynchronizationOptions {
  /** First waits for the transactions of other senders that are executed but not final. */
  waitsForPending?: boolean;
  /**
   * Returns whether that includes the nonces that the store has allocated, given the final `usedRanges`. No other store
   * pays with one, but another program can.
   */
  includesAllocatedNonces?: (usedRanges: UsedRange[]) => Promise<boolean>;
}

/**
 * A query quota counts rows, and one cancellation can cover any number of nonces that the store has not assigned. So a
 * page has at most this many of them for each receipt that those of the previous page had.
 */
const rowCountPerReceipt = 4;
/**
 * A cancellation of at most this many nonces counts as one receipt for each, so that a page grows to span several. Such
 * a page spends query quota on every cancelled nonce.
 */
const shortCancellationSizeMax = 10n;

/**
 * Imports what the wallet has sent through other stores and tools, from verified receipts, so that a new, misplaced or
 * restored store does not pay a key again. It compares the account's used nonces with the store's `ImportProgress`, so
 * it does not depend on the order in which nonces are used.
 *
 * A used nonce without a verified receipt may be any request, even if the store reserved it for another, so it fails the
 * import. Only the caller's `firstNonce` and `skippedNonces` exempt one. They can repeat a payment, so no error suggests them.
 */
export class ExternalHistory {
  /** A nonce of the page being imported that the store has not assigned. */
  #unassignedNonce: bigint | undefined;

  constructor(private readonly dependencies: WalletDependencies) {}

  /** Returns the used nonces from `firstNonce` on, once each is a claim, is skipped, is the store's own or is indexed. */
  async synchronizeStore(view: StoreView, options: SynchronizationOptions = {}): Promise<UsedRange[]> {
    const { session, firstNonce, skippedNonces } = this.dependencies;
    const account = await this.#fetchAnchoredAccount(view, options);
    const legacyNonceEnd = await loadLegacyNonceEnd(view);
    const usedRanges = await fetchUsedRanges(session, account, firstNonce);
    const ranges = subtractRanges(usedRanges, mergeRanges([claimNonces, ...skippedNonces]));
    await this.#importRanges(view, ranges, legacyNonceEnd);
    return usedRanges;
  }

  /** Returns the explanation of a timeout, if an import is the cause. */
  createImportError(): LedgerError | undefined {
    if (this.#unassignedNonce === undefined) return undefined;
    return new LedgerError(
      "store_outdated",
      `the store is still importing receipts of account ${this.dependencies.accountId}, now at nonce ` +
        `${this.#unassignedNonce}. Check that it is the wallet's store, and that urls has a running archive if ` +
        `producers prune. A retry resumes the import`,
    );
  }

  /** Returns the account at a header of the store's chain, at or above all that the store had recorded. */
  async #fetchAnchoredAccount(view: StoreView, options: SynchronizationOptions = {}): Promise<FinalAccount> {
    const { session, accountId } = this.dependencies;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    const anchor = await loadAnchor(view);
    for (;;) {
      const startTimeMs = Date.now();
      const account = options.waitsForPending
        ? await this.#waitForPendingNonces(view, options)
        : (await session.fetchRecentAccount(accountId)).account;
      const { finality } = account.proof;
      if (await verifyAnchor(session, view, anchor, finality)) {
        await verifyUncheckedAnchors(session, view, finality);
        view.anchorCheckTimeMs = startTimeMs;
        return account;
      }
      session.pool.reportFailure(session.pool.getProducer());
      await retryState.waitBeforeRetry(new Error(`no producer has proved the store's height ${anchor?.height}`));
    }
  }

  async #importRanges(view: StoreView, ranges: UsedRange[], legacyNonceEnd: bigint): Promise<void> {
    try {
      let unassignedCountMax = 1;
      while ((ranges = view.progress.listMissingRanges(ranges)).length > 0) {
        const receiptCount = await this.#importPage(view, selectPage(ranges), legacyNonceEnd, unassignedCountMax);
        unassignedCountMax = Math.max(1, rowCountPerReceipt * receiptCount);
      }
    } catch (error) {
      if (!isHistoryUnavailable(error)) throw error;
      throw this.#createUnavailableError(error, view.progress.listMissingRanges(ranges));
    } finally {
      this.#unassignedNonce = undefined;
    }
  }

  #createUnavailableError({ code, message }: LedgerError, unreadRanges: UsedRange[]): LedgerError {
    const remedy = code === "pruned" ? "add a running archive to urls" : "import with an earlier trusted checkpoint";
    return new LedgerError(
      code,
      `the store lacks receipts of account ${this.dependencies.accountId} from nonce ${unreadRanges[0]?.first ?? 0n} ` +
        `on, and at least one is unavailable (${message}). It may be the receipt of this request. Check that the ` +
        `store is the wallet's, and ${remedy}`,
    );
  }

  /** Waits for the executed blocks, unless both producers show that those have no relevant nonce of the account. */
  async #waitForPendingNonces(view: StoreView, options: SynchronizationOptions): Promise<FinalAccount> {
    const { session, accountId, firstNonce } = this.dependencies;
    const state = await session.fetchRecentAccount(accountId);
    const { account, pendingStates } = state;
    const usedRanges = mergeRanges(listUsedRanges(account.nextNonce, account.usedNonces));
    const exemptRanges = mergeRanges([
      { first: 0n, last: firstNonce - 1n },
      claimNonces,
      ...usedRanges,
      ...((await options.includesAllocatedNonces?.(usedRanges)) ? [] : await listAllocatedRanges(view)),
    ]);
    const claimedRanges = pendingStates.flatMap(({ next_nonce, used_nonces, omitted_nonces = [] }) =>
      listUsedRanges(BigInt(next_nonce), [...used_nonces, ...omitted_nonces, ...account.omittedNonces]),
    );
    if (subtractRanges(mergeRanges(claimedRanges), exemptRanges).length === 0) return account;
    return waitForExecutedBlocks(session, accountId, state);
  }

  /** Queries at most `unassignedCountMax` of the `nonces` that have no assignment, and returns their `countReceipts`. */
  async #importPage(
    view: StoreView,
    nonces: bigint[],
    legacyNonceEnd: bigint,
    unassignedCountMax: number,
  ): Promise<number> {
    const { session, accountId } = this.dependencies;
    const candidates = listEnclosingRanges(nonces);
    const records = await findDependentValues(view, [...candidates.keys()]);
    const savedRanges = new Map([...candidates].filter((_, index) => records[index] !== undefined));
    for (const range of savedRanges.values()) view.progress.addRange(range);

    const missing = view.progress.listMissingRanges(nonces.map((nonce) => ({ first: nonce, last: nonce })));
    const missingNonces = listNonces(missing, nonces.length);
    // The store's own payments in flight are read here too, and do not make it outdated.
    const assignments = await findAssignments(view, missingNonces);
    const unassignedNonces = missingNonces.filter((nonce) => !assignments.has(nonce));
    this.#unassignedNonce = unassignedNonces[0];
    const deferredNonces = new Set(unassignedNonces.slice(unassignedCountMax));
    const queriedNonces = missingNonces.filter((nonce) => !deferredNonces.has(nonce));
    const outcomes = await session.fetchOutcomes(accountId, queriedNonces);
    // A cancellation is the outcome of each nonce that it covers.
    const distinctOutcomes = [...new Map(outcomes.map((outcome) => [outcome.transaction.nonce, outcome])).values()];
    const legacyOperations = await findLegacyOperations(view, queriedNonces, legacyNonceEnd);
    await indexOutcomes(view, await selectExternalOutcomes(view, distinctOutcomes), legacyOperations);

    for (const nonce of queriedNonces) view.progress.addRange({ first: nonce, last: nonce });
    for (const { transaction } of distinctOutcomes) {
      view.progress.addRange({ first: BigInt(transaction.nonce), last: BigInt(getLastNonce(transaction)) });
    }
    const keys = view.progress.takeUnsavedKeys().filter((key) => !savedRanges.has(key));
    await insertDependentRecords(
      view,
      keys.map((key): StoreRecord => [key]),
    );
    return countReceipts(distinctOutcomes.filter(({ transaction }) => !assignments.has(BigInt(transaction.nonce))));
  }
}

/** Counts `outcomes`, weighted as `shortCancellationSizeMax` describes. */
function countReceipts(outcomes: FinalOutcome[]): number {
  return outcomes.reduce((count, { transaction }) => {
    const nonceCount = BigInt(getLastNonce(transaction)) - BigInt(transaction.nonce) + 1n;
    return count + (nonceCount <= shortCancellationSizeMax ? Number(nonceCount) : 1);
  }, 0);
}

/** One receipt covers a fence, and a query quota counts rows, so the last nonce of a used-up window is queried first. */
function selectPage(ranges: readonly UsedRange[]): bigint[] {
  const { first, last } = ranges[0] as UsedRange;
  const lastWindowNonce = getWindowRange(first / windowSize).last;
  return lastWindowNonce <= last ? [lastWindowNonce] : listNonces(ranges, statusRowCountMax);
}

/** Returns the nonces that the store has allocated in the view's window. */
async function listAllocatedRanges(view: StoreView): Promise<UsedRange[]> {
  if (view.ownedWindow === undefined) return [];
  const window = getWindowRange(view.ownedWindow);
  const last = (await view.readNextNonce()) - 1n;
  return clipRanges([window], { first: 0n, last });
}

async function selectExternalOutcomes(view: StoreView, outcomes: FinalOutcome[]): Promise<FinalOutcome[]> {
  const transactions = outcomes.map(({ transaction }) => transaction);
  const assignments = await findAssignments(
    view,
    transactions.map(({ nonce }) => BigInt(nonce)),
  );
  const isSigned = await hasSignedTransactions(view, transactions);
  return outcomes.filter(({ transaction: { nonce, operation } }, index) => {
    // Only an assignment shows that the store has the key's reservation.
    const assignment = assignments.get(BigInt(nonce));
    return assignment === undefined || (!isSigned[index] && assignment !== encodeOperation(operation));
  });
}
