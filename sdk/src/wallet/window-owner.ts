// Keeps two stores of one wallet from paying one key twice; see journal/sdk-idempotency-store.md.
//
// Nonces are divided into windows, and a store signs a request only in a window that it has claimed on the ledger.
// Before it claims one, it fences each lower window of another store: it cancels the unused nonces and indexes the
// used ones. So of two stores with one key, that with the higher window finds the other's payment, or has prevented it.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError, VerificationError } from "../errors.js";
import { hashBytes } from "../format/hash.js";
import { getLastNonce, type Transaction } from "../format/ledger.js";
import type { Producer } from "../transport/producer.js";
import type { ExternalHistory, WalletDependencies } from "./external-history.js";
import { fetchUsedRanges, getMaximum, getMinimum, nonceLimit, type UsedRange } from "./nonce-gaps.js";
import { StoredCounter } from "./stored-counter.js";
import { createCancellation } from "./submitter.js";

export const windowSize = 2n ** 16n;
/**
 * Nonce `firstClaimNonce + i` stands for window i. A claim cancels these from the lowest unused one to that of its
 * window, so each window has at most one owner, and a skipped one has none. Its expiry height is the store's id.
 */
export const firstClaimNonce = 0x7a5dn << 48n;
const claimNonceEnd = firstClaimNonce + nonceLimit / windowSize;
const storeIdMin = 2n ** 62n;
const noStoreId = 0n;
const backoffMinMs = 250;
const backoffMaxMs = 4000;

/** Each window below `endWindow` is skipped, fenced or this store's. `storeId` claimed all from `firstWindow` on. */
interface ClaimState {
  storeId: bigint;
  firstWindow: bigint;
  endWindow: bigint;
}

interface Claim {
  storeId: bigint;
  window: bigint;
}

export class WindowOwner {
  readonly #recordsId: string;
  readonly #endWindow: StoredCounter;
  #storeId: bigint | undefined;
  #state: ClaimState = { storeId: noStoreId, firstWindow: 0n, endWindow: 0n };
  #lostClaimCount = 0;

  constructor(
    private readonly dependencies: WalletDependencies,
    private readonly externalHistory: ExternalHistory,
  ) {
    this.#recordsId = `${dependencies.walletId}/claims`;
    this.#endWindow = new StoredCounter(dependencies.indexStore, `${dependencies.walletId}/window`);
  }

  /**
   * Returns the nonces that may carry a request which the index of external transactions lacks after this call. An
   * outdated range is safe, because another store cancels it before it pays.
   */
  getOwnedRange(): UsedRange {
    const { storeId, firstWindow, endWindow } = this.#state;
    return storeId === this.#storeId ? getWindowRange(firstWindow, endWindow) : getWindowRange(0n, 0n);
  }

  /** Returns once the owned range ends at or above `nonce`. It begins above `nonce` if another store had that window. */
  async acquireWindow(nonce: bigint): Promise<void> {
    const storeId = (this.#storeId ??= await this.#loadStoreId());
    try {
      for (;;) {
        this.#state = await this.#readState();
        if (nonce <= this.getOwnedRange().last) return;
        await this.#processNextClaim(this.#state, { storeId, window: nonce / windowSize });
      }
    } finally {
      this.#lostClaimCount = 0;
    }
  }

  /** Returns whether this store, or the one that it was copied from, has claimed the window of `nonce`. */
  async hasClaimedNonce(nonce: bigint): Promise<boolean> {
    const state = await this.#findState(nonce / windowSize + 1n);
    return state !== undefined && state.storeId !== noStoreId;
  }

  /** Returns the explanation of a timeout, if another store's claims are the cause. */
  createContentionError(): LedgerError | undefined {
    if (this.#lostClaimCount === 0) return undefined;
    const message = `another store is paying from account ${this.dependencies.accountId}; give all its workers one store`;
    return new LedgerError("store_contended", message);
  }

  async #processNextClaim(state: ClaimState, requested: Claim): Promise<void> {
    const { submitter, store, walletId } = this.dependencies;
    const wasOwner = state.storeId === requested.storeId;
    if (!wasOwner && state.storeId !== noStoreId) {
      // This store is a copy. It has the original's reservations below its next nonce, and imports the rest.
      await submitter.cancelUnusedNonces(getWindowRange(state.endWindow - 1n));
      await this.externalHistory.synchronizeStore();
    }
    const { storeId, window } = await this.#resolveNextClaim(state.endWindow, requested);
    const range = getWindowRange(window);
    const isOwner = storeId === requested.storeId;
    if (isOwner) {
      await store.reserveNonces(walletId, [], range.first);
    } else {
      await submitter.cancelUnusedNonces(range);
      await this.externalHistory.importRange(range);
    }
    await this.#writeState(state, {
      storeId: isOwner ? storeId : noStoreId,
      // No store fences a skipped window, so the owned range must not include one.
      firstWindow: wasOwner && window === state.endWindow ? state.firstWindow : window,
      endWindow: window + 1n,
    });
  }

  /** Returns the first claim from `endWindow` on. If there is none, it submits `requested`, which may lose a race. */
  async #resolveNextClaim(endWindow: bigint, requested: Claim): Promise<Claim> {
    const { session, submitter, firstNonce } = this.dependencies;
    const start = firstClaimNonce + endWindow;
    const [used] = await fetchUsedRanges(session, await submitter.getAccount(), start, claimNonceEnd);
    const unusedNonce = used?.first === start ? used.last + 1n : start;
    const nonce = getMinimum(getMaximum(start, firstClaimNonce + firstNonce / windowSize), unusedNonce);
    if (nonce < unusedNonce) return this.#fetchClaim(nonce);

    const lastNonce = getMaximum(nonce, firstClaimNonce + requested.window);
    const { transaction } = await submitter.consumeNonce(
      nonce,
      { ...createCancellation(lastNonce), expiryHeight: requested.storeId },
      session.pool.createRetryState(session.timeouts.timeoutMs),
    );
    const claim = decodeClaim(transaction);
    if (claim.storeId !== requested.storeId) {
      // The winner gets time to pay before it is fenced.
      await sleep(Math.min(backoffMinMs * 2 ** this.#lostClaimCount++, backoffMaxMs) * (1 + Math.random()));
    }
    return claim;
  }

  /** A claim whose receipt is too old counts as another store's, since fencing a window is always safe. */
  async #fetchClaim(nonce: bigint): Promise<Claim> {
    const { session, accountId } = this.dependencies;
    const handleMissingReceipt = (code: string) => (error: unknown) => {
      if (!(error instanceof LedgerError && error.code === code)) throw error;
      return { storeId: noStoreId, window: nonce - firstClaimNonce };
    };
    const queryProducer = async (producer: Producer) => {
      const [status] = await session.fetchStatuses(producer, [{ sender: accountId, nonce: String(nonce) }]);
      if (status?.status === "final") return decodeClaim(status.transaction);
      throw new VerificationError("response_invalid", `${producer.url} has no receipt for the used nonce ${nonce}`);
    };
    return session
      .runQuery((producer) => queryProducer(producer).catch(handleMissingReceipt("before_checkpoint")))
      .catch(handleMissingReceipt("pruned"));
  }

  async #loadStoreId(): Promise<bigint> {
    const seed = await this.#insertRecord("seed", randomBytes(16).toString("hex"));
    const hash = hashBytes("store id", Buffer.from(seed + (this.dependencies.indexStore.instanceId ?? "")));
    return storeIdMin + (BigInt(`0x${hash}`) % storeIdMin);
  }

  async #readState(): Promise<ClaimState> {
    const endWindow = await this.#endWindow.readValue();
    if (endWindow === 0n) return { storeId: noStoreId, firstWindow: 0n, endWindow };
    const state = await this.#findState(endWindow);
    if (state === undefined) throw new LedgerError("store_invalid", `${this.#recordsId} lacks the key ${endWindow}`);
    return state;
  }

  async #findState(endWindow: bigint): Promise<ClaimState | undefined> {
    const [record] = await this.dependencies.indexStore.findReservations(this.#recordsId, [String(endWindow)]);
    if (record === undefined) return undefined;
    const value = BigInt(`0x${record.operation}`);
    return { storeId: value >> 64n, firstWindow: BigInt.asUintN(64, value), endWindow };
  }

  async #writeState(previous: ClaimState, { storeId, firstWindow, endWindow }: ClaimState): Promise<void> {
    await this.#insertRecord(String(endWindow), ((storeId << 64n) | firstWindow).toString(16).padStart(32, "0"));
    await this.#endWindow.raiseValue(previous.endWindow, endWindow);
  }

  /** Returns the stored value, which is that of the first worker that inserted `key`. */
  async #insertRecord(key: string, value: string): Promise<string> {
    const request = { idempotencyKey: key, operation: value };
    const [record] = await this.dependencies.indexStore.reserveNonces(this.#recordsId, [request], 0n);
    if (record === undefined) throw new LedgerError("store_invalid", "store.reserveNonces returned no reservation");
    return record.operation;
  }
}

function getWindowRange(firstWindow: bigint, endWindow = firstWindow + 1n): UsedRange {
  return { first: firstWindow * windowSize, last: endWindow * windowSize - 1n };
}

function decodeClaim(transaction: Transaction): Claim {
  const lastNonce = BigInt(getLastNonce(transaction));
  if (lastNonce >= claimNonceEnd) {
    const message = `account ${transaction.sender} has cancelled the nonces from ${firstClaimNonce}, which stores need`;
    throw new LedgerError("nonces_exhausted", message);
  }
  return { storeId: BigInt(transaction.expiry_height), window: lastNonce - firstClaimNonce };
}
