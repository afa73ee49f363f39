// Compares receipts and proofs with the model of the recorders' wallets.
import type { Account, Hex, Outcome, ReservationSummary } from "../format/api.js";
import { findIdRoot, listOmittedNonces, listUsedNonces } from "../format/chain.js";
import {
  computeRecoveryMarginMs,
  encodeRecoveryState,
  encodeSignerState,
  isControlOperation,
} from "../format/controls.js";
import { subtractIntervals } from "../format/nonce-tree.js";
import { summarizeReservations } from "../format/reservation.js";
import { listPostings, sumBalanceChanges } from "../format/transaction.js";
import { groupBy } from "../support/collections.js";
import { mayBeLost } from "./branches.js";
import { LedgerModel, type ModelWallet } from "./ledger-model.js";
import { describeOutcome, type Observations, type ObservedOutcome } from "./observations.js";
import { findWalletOpenings, listUnresolvedTransactions } from "./outcome-checks.js";
import { HeightTimeline } from "./timeline.js";
import { describeExchange, formatCounts, type Verdict } from "./verdict.js";

type WalletState = Omit<ModelWallet, "attempts" | "reservations"> & {
  idRoot: Hex | undefined;
  reservations: ReservationSummary | undefined;
};

function describeWallet(wallet: WalletState): string {
  const { key, balance, currency, isRegistrar, isFrozen, usedRanges, mode, idRoot, entryCount, reservations } = wallet;
  const nonces = usedRanges.map((range) => range.join("-")).join(" ");
  const flags = `${isRegistrar ? ", registrar" : ""}${isFrozen ? ", frozen" : ""}`;
  const sections = `id root ${idRoot ?? "none"}${entryCount === undefined ? "" : `, ${entryCount} entries`}`;
  const reserved = reservations
    ? `, ${reservations.amount} in ${reservations.count} reservations ${reservations.root}`
    : "";
  const { signers, recovery } = wallet.controls;
  const controls =
    (signers ? `, signers ${Buffer.concat(encodeSignerState(signers)).toString("hex")}` : "") +
    (recovery ? `, recovery ${Buffer.concat(encodeRecoveryState(recovery)).toString("hex")}` : "");
  return `balance ${balance} ${currency}${reserved}${flags}, used nonces [${nonces}], key ${key}, mode ${mode}, ${sections}${controls}`;
}

function convertAccount(account: Account): WalletState {
  const { key, balance, currency, is_registrar: isRegistrar, is_frozen: isFrozen = false, mode = "legacy" } = account;
  const [usedRanges, idRoot] = [listUsedNonces(account), findIdRoot(account.sections)];
  const entryCount = account.entry_count === undefined ? undefined : Number(account.entry_count);
  return {
    key,
    balance: BigInt(balance),
    currency,
    isRegistrar,
    isFrozen,
    usedRanges,
    mode,
    idRoot,
    entryCount,
    reservations: account.reservations,
    controls: account.controls ?? {},
  };
}

/** Returns the highest height up to which the history has every receipt. */
export function findCompleteHeight(observations: Observations): number {
  const timeline = new HeightTimeline(observations.claims);
  return listUnresolvedTransactions(observations).reduce(
    (height, signed) => Math.min(height, timeline.getHeightBefore(signed.time_ms - observations.clockSkewMs)),
    Infinity,
  );
}

/**
 * Yields each outcome and proof up to the complete height in ledger order, with the model's state before it. It then
 * applies an outcome's transaction, and passes the model's outcome to `compareOutcome`.
 */
export function* replayLedger(
  observations: Observations,
  compareOutcome?: (observed: ObservedOutcome, expected: Outcome) => void,
) {
  const completeHeight = findCompleteHeight(observations);
  // A proof shows the state after the last transaction of its block, and the sort is stable.
  const steps = [
    ...observations.generationStarts,
    ...observations.listDistinctOutcomes(),
    ...observations.accounts,
    ...observations.registries,
  ]
    .filter((step) => step.height <= completeHeight)
    .sort((a, b) => a.height - b.height);
  const model = new LedgerModel(observations.getInitialRegistry());
  const marginMs = computeRecoveryMarginMs(observations.chain.genesis);
  for (const step of steps) {
    if ("number" in step) {
      model.startGeneration(
        observations.listGenerations().find(({ number }) => number === step.number),
        step.suspendsPayments,
      );
      continue;
    }
    yield { step, model };
    if (!("record" in step)) continue;
    const timestampMs = Number(observations.headersByHeight.get(step.height)?.timestamp_ms);
    const pausedMs = observations.pausedMsByHeight.get(step.height);
    const activeClock = pausedMs === undefined ? undefined : { pausedMs, marginMs };
    const expected = model.applyTransaction(step.transaction, step.record, timestampMs, step.height, activeClock);
    compareOutcome?.(step, expected);
  }
}

export function checkReplay(observations: Observations, verdict: Verdict): void {
  const compareOutcome = (observed: ObservedOutcome, expected: Outcome) => {
    verdict.expect(expected === observed.record.outcome, () => `${describeOutcome(observed)}, expected ${expected}`);
  };
  let nonceTreeCount = 0;
  for (const { step, model } of replayLedger(observations, compareOutcome)) {
    if (!("account" in step)) continue;
    const wallet = model.wallets.get(step.id);
    if (!wallet) continue;
    if (step.account.nonce_tree) nonceTreeCount++;
    const usedRanges = subtractIntervals(wallet.usedRanges, listOmittedNonces(step.account));
    const [actual, expected] = [
      describeWallet(convertAccount(step.account)),
      describeWallet({
        ...wallet,
        usedRanges,
        idRoot: wallet.attempts.computeRoot(),
        reservations: summarizeReservations(wallet.reservations),
      }),
    ];
    verdict.expect(
      actual === expected,
      () => `${describeExchange(step.exchange)} proved at height ${step.height}: ${actual}; expected ${expected}`,
    );
  }
  const completeHeight = findCompleteHeight(observations);
  const outcomeCounts = formatCounts(observations.listDistinctOutcomes().map(({ record }) => record.outcome));
  const appliedKinds = observations
    .listDistinctOutcomes()
    .flatMap(({ transaction: { operation }, record }) =>
      ("reservation" in operation || isControlOperation(operation)) && record.outcome === "applied"
        ? [operation.kind]
        : [],
    );
  const counts = [
    outcomeCounts,
    ...(appliedKinds.length > 0 ? [formatCounts(appliedKinds)] : []),
    `${nonceTreeCount} nonce trees`,
  ];
  verdict.note = counts.join(", ") + (completeHeight < Infinity ? `; replayed only to height ${completeHeight}` : "");
}

function sumAmounts(amounts: string[]): bigint {
  return amounts.reduce((sum, amount) => sum + BigInt(amount), 0n);
}

/** The wallets only pay each other, so in the end they hold what was paid in or issued, less what was redeemed. */
function checkWalletSum(observations: Observations, verdict: Verdict): void {
  const openings = findWalletOpenings(observations);
  const sweptProofs = observations.accounts.filter((proof) => proof.exchange.is_sweep && openings.has(proof.id));
  const accounts = new Map(sweptProofs.map((proof) => [proof.id, proof.account]));
  if (accounts.size === 0 || accounts.size < openings.size || findCompleteHeight(observations) < Infinity) return;
  const postings = observations
    .listDistinctOutcomes()
    .flatMap(({ transaction, record }) => (record.outcome === "applied" ? listPostings(transaction) : []));
  for (const [currency, group] of groupBy(accounts, ([, account]) => account.currency)) {
    const actual = sumAmounts(group.map(([, account]) => account.balance));
    const expected = group.reduce((sum, [id]) => sum + sumBalanceChanges(postings, id), 0n);
    verdict.expect(
      actual === expected,
      () => `the recorders' wallets hold ${actual}, expected ${expected} ${currency}`,
    );
  }
  verdict.note = `${accounts.size} wallets`;
}

export function checkConservation(observations: Observations, verdict: Verdict): void {
  checkWalletSum(observations, verdict);
  const unknownIds = observations.exchanges.flatMap(({ request, status, is_sweep }) =>
    request.type === "account" && status === 404 && is_sweep ? [request.account_id] : [],
  );
  const placeholderIds = [...new Set(unknownIds)];
  for (const [stateRoot, proofs] of groupBy(observations.accounts, (proof) => proof.stateRoot)) {
    const accounts = [...new Map(proofs.map((proof) => [proof.id, proof.account])).values()];
    const accountCount = proofs[0]?.accountCount ?? 0;
    if (!proofs[0] || accounts.length + placeholderIds.filter((id) => id < accountCount).length !== accountCount)
      continue;
    const registry = proofs[0].registryHash
      ? observations.registries.find((proof) => proof.stateRoot === stateRoot)?.registry
      : observations.chain.genesis;
    if (!registry) continue;
    for (const { code, supply } of registry.currencies) {
      const sum = sumAmounts(accounts.filter((account) => account.currency === code).map((account) => account.balance));
      verdict.expect(sum === BigInt(supply), () => `state ${stateRoot} holds ${sum} ${code}, expected ${supply}`);
    }
    verdict.note = `all ${accounts.length} accounts`;
  }
}

/** Each row of each payout file must be paid once, however often the command was interrupted and repeated. */
export function checkPayouts(observations: Observations, verdict: Verdict): void {
  for (const { account_id, balance } of observations.selectEvents("expected_balance")) {
    const proof = observations.accounts.findLast(({ id, exchange }) => id === account_id && exchange.is_sweep);
    const actual = proof?.account.balance ?? "no proven balance";
    verdict.expect(actual === String(balance), () => `account ${account_id} has ${actual}, expected ${balance}`);
  }
  // The repetition after a restore pays every unpaid row, so the balances do not show one that was reported as paid.
  const restores = observations.selectEvents("cluster_restore");
  const rechecks = observations
    .selectEvents("payout_recheck")
    .filter((recheck) => !restores.some((restore) => mayBeLost(recheck, restore, observations.clockSkewMs)));
  for (const { file, end_ms, is_already_paid } of rechecks)
    verdict.expect(is_already_paid, () => `${file} was reported as paid at ${end_ms}, but has an unpaid row`);
  if (restores.length > 0) verdict.note = `${rechecks.length} files must survive the restores`;
}
