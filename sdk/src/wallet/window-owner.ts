// Keeps two stores of one wallet from paying one key twice; see journal/sdk-wallet-invariants.md.
//
// Nonces are divided into windows, and a store assigns nonces only in a window that it has claimed on the ledger since
// the process started. Before it signs a request, it fences each lower window: it cancels the unused nonces that it has
// not assigned, and imports the used ones. So of two stores with one key, that with the higher window has the other's
// reservation, finds its payment, or has prevented it.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError } from "../errors.js";
import { getLastNonce } from "../format/transaction.js";
import type { Session } from "../session.js";
import type { RetryState } from "../transport/retry.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { getRecoveryTimeMs } from "../verification/recovery.js";
import { anchorProof, discardView } from "./chain-anchor.js";
import type { WalletDependencies } from "./external-history.js";
import {
  fetchUsedRanges,
  findRange,
  getMaximum,
  mergeRanges,
  nonceLimit,
  skippedNonceEndMax,
  splitWideRange,
  subtractRanges,
  type UsedRange,
} from "./nonce-gaps.js";
import { findRecords, hasClaimRecord, insertLegacyClaim, insertRecords, listAssignedRanges } from "./store-records.js";
import type { StoreView } from "./store-view.js";
import { createCancellation } from "./submitter.js";

export const windowSize = 2n ** 16n;
const windowCount = nonceLimit / windowSize;
/**
 * Nonce `firstClaimNonce + i` stands for window i. A claim cancels these from the lowest unused one to that of its
 * window, so each window has at most one owner, and a skipped one has none. Its expiry height is a random id.
 */
export const firstClaimNonce = 0x7a5dn << 48n;
export const claimNonces: UsedRange = { first: firstClaimNonce, last: firstClaimNonce + windowCount - 1n };
/** A cancellation with a lower expiry height skips its last window too. */
const claimIdMin = 2n ** 62n;
/** After a recovery, so many unclaimed windows are cancelled. */
const lostWindowCountMax = 1024n;
/** In 2004. View changes alone do not reach the view floor of this time. */
const recoveryTimeMinMs = 2n ** 40n;
const backoffMinMs = 250;
const backoffMaxMs = 4000;

interface Claim {
  id: bigint;
  window: bigint;
  receipt: FinalOutcome["receipt"];
}

export class WindowOwner {
  #lostClaimCount = 0;

  constructor(private readonly dependencies: WalletDependencies) {}

  /** Returns a window of the store that has unused nonces from `nonceMin` on. */
  async acquireWindow(
    view: StoreView,
    nonceMin: bigint,
    usedRanges: UsedRange[],
    retryState: RetryState,
  ): Promise<UsedRange> {
    const { session } = this.dependencies;
    try {
      for (let claim: Claim | undefined; ;) {
        const { ownedWindow = -1n } = view;
        const selectWindow = (windowMin: bigint) =>
          findAllocationStart(usedRanges, getMaximum(nonceMin, windowMin * windowSize)) / windowSize;
        if (selectWindow(ownedWindow) === ownedWindow) return getWindowRange(ownedWindow);
        retryState.checkDeadline();

        const endWindow = findFirstUnclaimedWindow(usedRanges);
        const window = selectWindow(endWindow);
        this.#checkWindow(endWindow, window);
        const isLastClaimKnown = endWindow - 1n <= getMaximum(ownedWindow, claim?.window ?? -1n);
        if (view.firstClaimSequence !== undefined && !isLastClaimKnown) {
          claim = await this.#fetchClaim(endWindow - 1n);
          if (claim !== undefined && (await adoptClaim(session, view, claim)) === "adopted") continue;
        }
        claim = await this.#submitClaim(view, endWindow, window, retryState);
        const result = await adoptClaim(session, view, claim);
        if (result === "foreign") {
          // The winner gets time to pay before it is fenced.
          await sleep(Math.min(backoffMinMs * 2 ** this.#lostClaimCount++, backoffMaxMs) * (1 + Math.random()));
        }
        if (result !== "adopted" || claim.window !== window) usedRanges = await this.#fetchUsedRanges(nonceMin);
      }
    } finally {
      this.#lostClaimCount = 0;
    }
  }

  /** Returns once each nonce of the claimed windows from `firstWindow` to below `endWindow` is used or assigned. */
  async fenceWindows(view: StoreView, firstWindow: bigint, endWindow: bigint): Promise<void> {
    const { session, submitter, accountId } = this.dependencies;
    const account = await session.fetchAccount(accountId);
    await anchorProof(session, view, account.proof);
    const usedRanges = await fetchUsedRanges(session, account, firstWindow * windowSize);
    for (let window = firstWindow; window < endWindow;) {
      const [gap] = subtractRanges([getWindowRange(window, endWindow)], usedRanges);
      if (gap === undefined) return;
      window = gap.first / windowSize;
      const claim = (await hasClaimRecord(view, window)) ? { id: claimIdMin, window } : await this.#fetchClaim(window);
      // Without the receipt, any of the remaining windows may have an owner.
      const range = claim === undefined ? getWindowRange(window, endWindow) : getWindowRange(claim.window);
      if (claim === undefined || (claim.id >= claimIdMin && claim.window < endWindow)) {
        const lastWindow = getWindowRange(range.last / windowSize);
        const { proof } = await submitter.cancelUnusedNonces(range, async (gaps) =>
          subtractRanges(gaps, await listAssignedRanges(view, lastWindow, gaps)),
        );
        await anchorProof(session, view, proof);
      }
      window = range.last / windowSize + 1n;
    }
  }

  /**
   * A restore of the cluster can lose claims, while the transactions in their windows stay valid. So after a recovery, the
   * next windows are cancelled before any claim or request. Throws `StaleViewError` if `usedRanges` precedes that.
   */
  async fenceLostClaims(view: StoreView, usedRanges: UsedRange[]): Promise<void> {
    const { session, submitter, firstNonce } = this.dependencies;
    const recoveryTimeMs = getRecoveryTimeMs(session.highestView);
    if (recoveryTimeMs <= getMaximum(view.fencedRecoveryTimeMs, recoveryTimeMinMs)) return;
    const endWindow = findFirstUnclaimedWindow(usedRanges);
    const claim = endWindow === 0n ? undefined : await this.#fetchClaim(endWindow - 1n);
    const claimTimeMs = claim === undefined ? 0n : session.chain.getTime(claim.receipt.proof.finality).timestampMs;
    // The next claim makes other stores skip their fence, so a store with a raised `firstNonce` cancels their range too.
    const ranges = mergeRanges(
      [endWindow * windowSize, getMaximum(endWindow * windowSize, firstNonce)].map((first) => ({
        first,
        last: (first / windowSize + lostWindowCountMax) * windowSize - 1n,
      })),
    );
    const needsFence = claimTimeMs < recoveryTimeMs && subtractRanges(ranges, usedRanges).length > 0;
    if (needsFence)
      for (const range of ranges) await submitter.cancelUnusedNonces(range, (gaps) => Promise.resolve(gaps));
    view.fencedRecoveryTimeMs = getMaximum(claimTimeMs, recoveryTimeMs);
    if (needsFence) discardView(view);
  }

  /** Returns the explanation of a timeout, if another store's claims are the cause. */
  createContentionError(): LedgerError | undefined {
    if (this.#lostClaimCount === 0) return undefined;
    const message = `another store is paying from account ${this.dependencies.accountId}; give all its workers one store`;
    return new LedgerError("store_contended", message);
  }

  /** A claim cannot be undone, so one that would leave too few windows is not sent. */
  #checkWindow(endWindow: bigint, window: bigint): void {
    if (window < windowCount && (window === endWindow || window * windowSize <= skippedNonceEndMax)) return;
    throw new LedgerError(
      "nonces_exhausted",
      `account ${this.dependencies.accountId} cannot claim the window at nonce ${window * windowSize}: the store's next ` +
        `nonce is too high, or the account has cancelled the nonces below ${nonceLimit} or from ${firstClaimNonce}`,
    );
  }

  async #fetchUsedRanges(firstNonce: bigint): Promise<UsedRange[]> {
    const { session, accountId } = this.dependencies;
    return fetchUsedRanges(session, await session.fetchAccount(accountId), firstNonce);
  }

  /**
   * Returns the claim that consumes the nonce of `endWindow`, which may be another's. A large nonce tree refuses a wide
   * cancellation, so a distant `window` takes several calls, of which all but the last only skip windows.
   */
  async #submitClaim(view: StoreView, endWindow: bigint, window: bigint, retryState: RetryState): Promise<Claim> {
    const range = { first: firstClaimNonce + endWindow, last: firstClaimNonce + window };
    const { first, last } = splitWideRange(range)[0] as UsedRange;
    const content = createCancellation(last);
    if (last === range.last) {
      content.expiryHeight = claimIdMin + (randomBytes(8).readBigUInt64LE() % claimIdMin);
      const [record] = await insertRecords(view, [[`claim/${content.expiryHeight}`, view.id]]);
      view.firstClaimSequence ??= record?.nonce;
    }
    return decodeClaim(await this.dependencies.submitter.consumeNonce(first, content, retryState));
  }

  /** Returns the claim that owns or skips `window`, or undefined if its receipt is too old or lost. */
  async #fetchClaim(window: bigint): Promise<Claim | undefined> {
    const { session, accountId } = this.dependencies;
    const outcome = await session.fetchOptionalOutcome(accountId, firstClaimNonce + window);
    return outcome && decodeClaim(outcome);
  }
}

function findFirstUnclaimedWindow(usedRanges: readonly UsedRange[]): bigint {
  return (findRange(usedRanges, firstClaimNonce)?.last ?? firstClaimNonce - 1n) + 1n - firstClaimNonce;
}

export function getWindowRange(firstWindow: bigint, endWindow = firstWindow + 1n): UsedRange {
  return { first: firstWindow * windowSize, last: endWindow * windowSize - 1n };
}

/** Returns the lowest nonce from `nonceMin` on that is above all used nonces of its own window. */
export function findAllocationStart(usedRanges: readonly UsedRange[], nonceMin: bigint): bigint {
  let nonce = nonceMin;
  for (const { first, last } of usedRanges) {
    if (first / windowSize > nonce / windowSize) break;
    nonce = getMaximum(nonce, last + 1n);
  }
  return nonce;
}

/**
 * Takes the window of a claim whose id a worker stored during the life of `view`. An earlier id proves nothing: the store
 * may be a copy or a backup, whose original has assigned more nonces of that window.
 *
 * A view detects the loss of its own assignments, but that of another worker's only through `instanceId`. It would assign
 * their nonces again while their transactions are in flight, so without `sharesWindows` it takes only its own claims.
 */
async function adoptClaim(
  session: Session,
  view: StoreView,
  { id, window, receipt }: Claim,
): Promise<"adopted" | "ignored" | "foreign"> {
  if (id < claimIdMin) return "ignored";
  const [record] = await findRecords(view, [`claim/${id}`]);
  if (record === undefined) return "foreign";
  if (view.firstClaimSequence === undefined || record.nonce < view.firstClaimSequence) return "ignored";
  if (!view.sharesWindows && record.operation !== view.id) return "ignored";
  await anchorProof(session, view, receipt.proof);
  await insertLegacyClaim(view, window);
  view.ownedWindow = getMaximum(view.ownedWindow ?? window, window);
  return "adopted";
}

function decodeClaim({ transaction, receipt }: FinalOutcome): Claim {
  return {
    id: BigInt(transaction.expiry_height),
    window: BigInt(getLastNonce(transaction)) - firstClaimNonce,
    receipt,
  };
}
