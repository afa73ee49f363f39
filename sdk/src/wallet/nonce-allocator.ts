import { hashHeader, type Header } from "../format/chain.js";
import type { RetryState } from "../transport/retry.js";
import type { FinalOutcome } from "../verification/proofs.js";
import type { ExternalHistory, WalletDependencies } from "./external-history.js";
import { type ExternalTransaction, findTransactions, indexOutcomes } from "./external-index.js";
import { encodeTaggedOperation, type Intent, matchesStoredOperation } from "./intent.js";
import { findRange, getMaximum, type UsedRange } from "./nonce-gaps.js";
import { findAssignments, findDependentValues, insertAssignments, insertDependentRecords } from "./store-records.js";
import { runWithView, type StoreView } from "./store-view.js";
import type { Reservation, ReservationRequest } from "./store.js";
import { StoredCounter } from "./stored-counter.js";
import type { Turn, TurnQueue } from "./turn-queue.js";
import { findAllocationStart, type WindowOwner, windowSize } from "./window-owner.js";

export interface ReservationAttempt {
  intent: Intent;
  /** The key's previous nonce, and the verified outcome of the other transaction that consumed it. */
  conflict?: { nonce: bigint; outcome: FinalOutcome };
  /** How many of this call's nonces other senders have taken. */
  lostNonceCount: number;
}

export interface ReservationResult {
  view: StoreView;
  /** Undefined only with `external`: nothing is reserved for an intent that is known to match. */
  reservation: Reservation | undefined;
  external: ExternalTransaction | undefined;
  /** Whether the request may be signed with the reserved nonce. */
  isSignable: boolean;
  /** Whether a verified account has used the reserved nonce. */
  isUsed: boolean;
}

const skipExponentMax = 6;

/** Decides for each intent of a batch which nonce it may be signed with, if any. */
export class NonceAllocator {
  constructor(
    private readonly dependencies: WalletDependencies,
    private readonly externalHistory: ExternalHistory,
    private readonly windowOwner: WindowOwner,
    private readonly turnQueue: TurnQueue,
  ) {}

  reserveNonces(attempts: ReservationAttempt[]): Promise<ReservationResult[]> {
    const { session } = this.dependencies;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    return runWithView(this.dependencies, retryState, (view) => this.#processBatch(view, attempts, retryState));
  }

  async #processBatch(
    view: StoreView,
    attempts: ReservationAttempt[],
    retryState: RetryState,
    turn?: Turn,
  ): Promise<ReservationResult[]> {
    const intents = attempts.map(({ intent }) => intent);
    const usedRanges = await this.externalHistory.synchronizeStore(view, {
      waitsForPending: true,
      includesAllocatedNonces: (finalRanges) => canRepeatExternalRequest(view, attempts, finalRanges),
    });
    await this.#discardLostConflicts(attempts);
    await indexOutcomes(
      view,
      attempts.flatMap(({ conflict }) => conflict?.outcome ?? []),
    );
    // The windows below this counter are fenced and imported, so it is read before the index. It can be raised after
    // a restore that has lost that work, so it counts only with its record.
    const fenceCounter = new StoredCounter(view, `${view.walletId}/fenced`);
    const counterValue = await fenceCounter.readValue();
    const [fenceRecord] = await findDependentValues(view, [`fenced/${counterValue}`]);
    const fencedWindowEnd = fenceRecord === undefined ? 0n : counterValue;
    let results = await this.#readResults(view, intents, usedRanges);

    const unassigned = attempts.filter((attempt, index) =>
      needsAssignment(attempt, results[index] as ReservationResult),
    );
    if (unassigned.length > 0) {
      if (turn === undefined && !view.sharesWindows && (await this.#needsTurn(view))) {
        // Only the worker that has verified a conflict replaces a nonce.
        const unreserved = attempts.filter((_, index) => results[index]?.reservation === undefined);
        const isDelegable = unassigned.every(
          (attempt) => attempt.conflict === undefined && unreserved.includes(attempt),
        );
        return this.turnQueue.runInTurn(retryState, isDelegable ? unassigned.map(createRequest) : [], (ownTurn) =>
          this.#processBatch(view, attempts, retryState, ownTurn),
        );
      }
      await this.windowOwner.fenceLostClaims(view, usedRanges);
      // Assigning precedes the fence, so that a worker that starts meanwhile does not cancel these nonces.
      await this.#assignNonces(view, unassigned, usedRanges, retryState, turn);
      results = await this.#readResults(view, intents, usedRanges);
    }

    // The receipt of a claim can be the first proof of a recovery.
    if (results.some(({ isSignable, isUsed }) => isSignable && !isUsed))
      await this.windowOwner.fenceLostClaims(view, usedRanges);

    const nonces = results.flatMap(({ reservation, isSignable }) =>
      isSignable && reservation ? reservation.nonce : [],
    );
    const endWindow = nonces.reduce(getMaximum, 0n) / windowSize;
    const firstWindow = getMaximum(fencedWindowEnd, this.dependencies.firstNonce / windowSize);
    if (endWindow <= firstWindow) return results;
    await this.windowOwner.fenceWindows(view, firstWindow, endWindow);
    await this.externalHistory.synchronizeStore(view);
    await insertDependentRecords(view, [[`fenced/${endWindow}`]]);
    await fenceCounter.raiseValue(counterValue, endWindow);
    return this.#readResults(view, intents, usedRanges);
  }

  /** A nonce can execute again if a restore of the cluster lost its conflict. The import's anchor covers the others. */
  async #discardLostConflicts(attempts: ReservationAttempt[]): Promise<void> {
    const isReplacedByHash = new Map<string, boolean | undefined>();
    for (const attempt of attempts) {
      if (attempt.conflict === undefined) continue;
      const { finality } = attempt.conflict.outcome.receipt.proof;
      const hash = hashHeader(finality.headers[0] as Header);
      if (!isReplacedByHash.has(hash))
        isReplacedByHash.set(hash, await this.dependencies.session.isProofLost(finality));
      if (isReplacedByHash.get(hash) === true) delete attempt.conflict;
    }
  }

  /** A worker that was the last to assign a nonce continues in its window until another one waits. */
  async #needsTurn(view: StoreView): Promise<boolean> {
    return (await view.readNextNonce()) / windowSize !== view.ownedWindow || !(await this.turnQueue.isEmpty());
  }

  async #readResults(view: StoreView, intents: Intent[], usedRanges: UsedRange[]): Promise<ReservationResult[]> {
    const keys = intents.map(({ idempotencyKey }) => idempotencyKey);
    const [reservations, matches] = await Promise.all([
      view.findReservations(view.walletId, keys),
      findTransactions(view, this.dependencies.accountId, intents),
    ]);
    const nonces = reservations.flatMap((reservation) => reservation?.nonce ?? []);
    const assignments = await findAssignments(view, nonces);
    return reservations.map((reservation, index) => {
      const external = matches[index];
      const isSignable =
        external === undefined &&
        reservation !== undefined &&
        reservation.nonce >= this.dependencies.firstNonce &&
        assignments.get(reservation.nonce) === reservation.operation;
      const isUsed = reservation !== undefined && findRange(usedRanges, reservation.nonce) !== undefined;
      return { view, reservation, external, isSignable, isUsed };
    });
  }

  /** A reservation that falls outside the store's windows gets no assignment. */
  async #assignNonces(
    view: StoreView,
    attempts: ReservationAttempt[],
    usedRanges: UsedRange[],
    retryState: RetryState,
    turn: Turn | undefined,
  ): Promise<void> {
    const { firstNonce } = this.dependencies;
    const nextNonce = getMaximum(await view.readNextNonce(), firstNonce);
    let window = await this.windowOwner.acquireWindow(view, nextNonce, usedRanges, retryState);
    const nonceMin = findAllocationStart(usedRanges, getMaximum(nextNonce, window.first)) + getSkipCount(attempts);
    const delegated = (await turn?.takeDelegatedRequests()) ?? [];
    const stored = await view.findReservations(
      view.walletId,
      delegated.map(({ idempotencyKey }) => idempotencyKey),
    );
    const requests = [...attempts.map(createRequest), ...delegated.filter((_, index) => stored[index] === undefined)];
    let reservations = await view.reserveNonces(view.walletId, requests, nonceMin);
    // The store never allocates below `firstNonce` again, so it does not need the option a second time.
    if (firstNonce > 0n) view.progress.addRange({ first: 0n, last: firstNonce - 1n });
    for (;;) {
      const first = getMaximum(window.first, firstNonce);
      await insertAssignments(
        view,
        reservations.filter(({ nonce }) => first <= nonce && nonce <= window.last),
      );
      reservations = reservations.filter(({ nonce }) => nonce > window.last);
      if (reservations[0] === undefined) return;
      window = await this.windowOwner.acquireWindow(view, reservations[0].nonce, usedRanges, retryState);
    }
  }
}

/**
 * Only a store derives a reference from an idempotency key, so only a tagged intent can equal another program's request.
 * One whose reserved nonce is in `usedRanges` is not signed again until it returns with a `conflict`.
 */
async function canRepeatExternalRequest(
  view: StoreView,
  attempts: ReservationAttempt[],
  usedRanges: UsedRange[],
): Promise<boolean> {
  const tagged = attempts.filter(({ intent }) => intent.keyTag !== undefined && !intent.allowDuplicate);
  if (tagged.length === 0) return false;
  if (tagged.some(({ conflict }) => conflict !== undefined)) return true;
  const keys = tagged.map(({ intent }) => intent.idempotencyKey);
  const reservations = await view.findReservations(view.walletId, keys);
  return reservations.some(
    (reservation) => reservation === undefined || findRange(usedRanges, reservation.nonce) === undefined,
  );
}

function createRequest({
  intent: { idempotencyKey, operation, keyTag },
  conflict,
}: ReservationAttempt): ReservationRequest {
  return { idempotencyKey, operation: encodeTaggedOperation(operation, keyTag), consumedNonce: conflict?.nonce };
}

function needsAssignment(
  { intent, conflict }: ReservationAttempt,
  { reservation, external, isSignable, isUsed }: ReservationResult,
): boolean {
  if (external !== undefined) return false;
  if (reservation === undefined) return true;
  if (!matchesStoredOperation(reservation.operation, intent.operation, intent.keyTag)) return false;
  return reservation.nonce === conflict?.nonce || (!isSignable && !isUsed);
}

/** A sender that takes the lowest unused nonce wins each race for it, so repeated losers leave it a growing gap. */
function getSkipCount(attempts: ReservationAttempt[]): bigint {
  const lostNonceCount = Math.max(...attempts.map((attempt) => attempt.lostNonceCount));
  return lostNonceCount < 2 ? 0n : 4n ** BigInt(Math.min(lostNonceCount, skipExponentMax));
}
