// Replays the receipts in a model of the recorders' wallets, written from the rules of docs/ledger.md.
import type { Account, Hex, Outcome } from "../format/api.js";
import { listOmittedNonces, listUsedNonces } from "../format/chain.js";
import { type NonceInterval, subtractIntervals } from "../format/nonce-tree.js";
import { listNonces } from "../format/transaction.js";
import { groupBy } from "../support/collections.js";
import type { Observations, ObservedOutcome } from "./observations.js";
import { describeOutcome, findWalletOpenings, listUnresolvedTransactions } from "./outcome-checks.js";
import { HeightTimeline } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

interface ModelWallet {
  key: Hex;
  balance: bigint;
  /** Inclusive ranges: ascending, and neither overlapping nor adjacent. */
  usedRanges: NonceInterval[];
}

function addNonce(ranges: NonceInterval[], nonce: bigint): NonceInterval[] {
  const first = ranges.find((range) => range[1] + 1n === nonce)?.[0] ?? nonce;
  const last = ranges.find((range) => range[0] - 1n === nonce)?.[1] ?? nonce;
  return [...ranges.filter((range) => range[1] < first), [first, last], ...ranges.filter((range) => range[0] > last)];
}

function describeWallet({ key, balance, usedRanges }: ModelWallet): string {
  return `balance ${balance}, used nonces [${usedRanges.map((range) => range.join("-")).join(" ")}], key ${key}`;
}

function convertAccount(account: Account): ModelWallet {
  return { key: account.key, balance: BigInt(account.balance), usedRanges: listUsedNonces(account) };
}

/** Applies a transaction and returns its expected outcome. The registrar is not modeled, so its outcomes are trusted. */
function applyTransaction(wallets: Map<number, ModelWallet>, { transaction, record }: ObservedOutcome): Outcome {
  const { operation } = transaction;
  const sender = wallets.get(transaction.sender);
  if (sender) sender.usedRanges = listNonces(transaction).reduce(addNonce, sender.usedRanges);
  else if (record.outcome !== "applied") return record.outcome;
  if (operation.kind === "open_account") {
    if (sender) return "not_registrar";
    wallets.set(record.opened_account, { key: operation.owner_key, balance: 0n, usedRanges: [] });
  }
  if (operation.kind === "rotate_key" && sender) sender.key = operation.new_key;
  if (operation.kind === "transfer") {
    const recipient = wallets.get(operation.recipient);
    const amount = BigInt(operation.amount);
    if (!recipient) return "unknown_recipient";
    if (sender && amount > sender.balance) return "insufficient_funds";
    if (sender) sender.balance -= amount;
    recipient.balance += amount;
  }
  return "applied";
}

export function listDistinctOutcomes(observations: Observations): ObservedOutcome[] {
  return [...new Map(observations.outcomes.map((outcome) => [describeOutcome(outcome), outcome])).values()];
}

/** Returns the highest height up to which the history has every receipt. */
export function findCompleteHeight(observations: Observations): number {
  const timeline = new HeightTimeline(observations.claims);
  return listUnresolvedTransactions(observations).reduce(
    (height, signed) => Math.min(height, timeline.getHeightBefore(signed.time_ms - observations.clockSkewMs)),
    Infinity,
  );
}

export function checkReplay(observations: Observations, verdict: Verdict): void {
  const completeHeight = findCompleteHeight(observations);
  const outcomes = listDistinctOutcomes(observations);
  // An account proof shows the state after the last transaction of its block.
  const proofs = observations.accounts.map((proof) => ({ ...proof, index: Number.MAX_SAFE_INTEGER }));
  const steps = [...outcomes, ...proofs]
    .filter((step) => step.height <= completeHeight)
    .sort((a, b) => a.height - b.height || a.index - b.index);
  const wallets = new Map<number, ModelWallet>();
  for (const step of steps) {
    if ("record" in step) {
      const expected = applyTransaction(wallets, step);
      verdict.expect(expected === step.record.outcome, () => `${describeOutcome(step)}, expected ${expected}`);
      continue;
    }
    const wallet = wallets.get(step.id);
    if (!wallet) continue;
    const usedRanges = subtractIntervals(wallet.usedRanges, listOmittedNonces(step.account));
    const [actual, expected] = [
      describeWallet(convertAccount(step.account)),
      describeWallet({ ...wallet, usedRanges }),
    ];
    verdict.expect(
      actual === expected,
      () => `${describeExchange(step.exchange)} proved at height ${step.height}: ${actual}; expected ${expected}`,
    );
  }
  const counts = [...groupBy(outcomes, (outcome) => outcome.record.outcome)].map(
    ([name, all]) => `${all.length} ${name}`,
  );
  counts.push(`${proofs.filter(({ id, account }) => wallets.has(id) && account.nonce_tree).length} nonce trees`);
  verdict.note = counts.join(", ") + (completeHeight < Infinity ? `; replayed only to height ${completeHeight}` : "");
}

function sumAmounts(amounts: string[]): bigint {
  return amounts.reduce((sum, amount) => sum + BigInt(amount), 0n);
}

/** The wallets only pay each other, so after their last transaction they hold what the registrar paid in. */
function checkWalletSum(observations: Observations, verdict: Verdict): void {
  const openings = findWalletOpenings(observations);
  const sweptProofs = observations.accounts.filter((proof) => proof.exchange.is_sweep && openings.has(proof.id));
  const balances = new Map(sweptProofs.map((proof) => [proof.id, proof.account.balance]));
  if (balances.size === 0 || balances.size < openings.size || findCompleteHeight(observations) < Infinity) return;
  const deposits = listDistinctOutcomes(observations).flatMap(({ transaction: { sender, operation }, record }) =>
    operation.kind === "transfer" && !openings.has(sender) && record.outcome === "applied" ? [operation.amount] : [],
  );
  const [actual, expected] = [sumAmounts([...balances.values()]), sumAmounts(deposits)];
  verdict.expect(actual === expected, () => `the recorders' wallets hold ${actual}, expected ${expected}`);
  verdict.note = `${balances.size} wallets`;
}

export function checkConservation(observations: Observations, verdict: Verdict): void {
  checkWalletSum(observations, verdict);
  for (const [stateRoot, proofs] of groupBy(observations.accounts, (proof) => proof.stateRoot)) {
    const accounts = [...new Map(proofs.map((proof) => [proof.id, proof.account])).values()];
    if (accounts.length !== proofs[0]?.accountCount) continue;
    for (const { code, supply } of observations.chain.genesis.currencies) {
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
}
