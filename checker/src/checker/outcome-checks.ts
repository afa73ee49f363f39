// Checks of what clients were told about their transactions.
import type { Hex, Transaction, TransactionResponse } from "../format/api.js";
import { isNonceUnused } from "../format/chain.js";
import { isOpening } from "../format/controls.js";
import { findUsedAttempt } from "../format/payment-id.js";
import { deriveResolutionId, findReservation, hashReservation, RESOLUTION_KINDS } from "../format/reservation.js";
import { AMOUNT_MAX, listCosignatures, listCosignerIds, listPostings } from "../format/transaction.js";
import { listSenderUseKeys, listUseKeys } from "../format/transaction.js";
import type { Exchange } from "../history.js";
import { groupBy } from "../support/collections.js";
import { findChangeDefect, isSuperseded } from "./membership-checks.js";
import { describeOutcome, type Observations, type ObservedOutcome, type SignedTransaction } from "./observations.js";
import { assessRegistryChanges } from "./registry-rules.js";
import { END_OF_CHAIN, hasValidIdentifiers, listAuthorityChanges, SkipRules } from "./skip-rules.js";
import { createHeightFloor, createOrderingTimeBound, createReleaseFloor } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

/** Returns the outcomes that opened the recorders' wallets, by account id. */
export function findWalletOpenings(observations: Observations): Map<number, ObservedOutcome> {
  const openings = observations.outcomes.filter(
    ({ transaction, record }) => isOpening(transaction.operation) && record.outcome === "applied",
  );
  return new Map(openings.map((opening) => [opening.record.opened_account, opening]));
}

/**
 * Returns each 404 to an account query or a key look-up, with the highest height at which it is true: -1 for a genesis
 * account, and Infinity without a known opening. One unknown account fails a whole batch.
 */
export function listUnknownAccountAnswers(observations: Observations): { exchange: Exchange; height: number }[] {
  const openings = findWalletOpenings(observations);
  const getOpeningHeight = ({ account_id }: { account_id: number }) =>
    account_id < observations.chain.genesis.account_count ? 0 : (openings.get(account_id)?.height ?? Infinity);
  return observations.exchanges.flatMap((exchange) => {
    const { request, status } = exchange;
    if (status !== 404 || (request.type !== "account" && request.type !== "payment" && request.type !== "payments"))
      return [];
    const queries = request.type === "payments" ? request.rows : [request];
    return [{ exchange, height: Math.max(...queries.map(getOpeningHeight)) - 1 }];
  });
}

/** The blocks in which a key was an account's key, for at least one transaction. */
interface KeyPeriod {
  key: Hex;
  firstHeight: number;
  lastHeight: number;
}

/** Returns the keys of the recorders' wallets, by account id and in ledger order. `SkipRules` has those with controls. */
export function listKeyPeriods(observations: Observations): Map<number, KeyPeriod[]> {
  const periodsById = new Map<number, KeyPeriod[]>();
  const outcomes = observations.listDistinctOutcomes();
  for (const { transaction, record, height } of outcomes.filter((each) => each.record.outcome === "applied")) {
    const beginPeriod = (id: number, key: Hex) => {
      const periods = periodsById.get(id) ?? [];
      for (const period of periods.slice(-1)) period.lastHeight = height;
      periodsById.set(id, [...periods, { key, firstHeight: height, lastHeight: Infinity }]);
    };
    const { operation } = transaction;
    if (operation.kind === "open_account") beginPeriod(record.opened_account, operation.owner_key);
    if (operation.kind === "rotate_key") beginPeriod(record.sender, operation.new_key);
  }
  for (const id of listAuthorityChanges(observations).keys()) periodsById.delete(id);
  return periodsById;
}

function hasValidPostings(transaction: Transaction): boolean {
  const { operation } = transaction;
  const cosignerIds = listCosignatures(operation).map((cosignature) => cosignature.account_id);
  const optionalIds = transaction.format === 2 ? cosignerIds.filter((id) => id !== transaction.sender) : [];
  const expectedIds = [...new Set([...listCosignerIds(transaction), ...optionalIds])].sort((a, b) => a - b);
  return (
    listPostings(transaction).every(({ amount }) => amount > 0n && amount <= AMOUNT_MAX) &&
    (operation.kind !== "atomic_transfer" || operation.legs.length > 0) &&
    (operation.kind !== "capture_reservation" || BigInt(operation.amount) <= BigInt(operation.reservation.amount)) &&
    cosignerIds.join() === expectedIds.join()
  );
}

/**
 * Returns a function that gives the reason why a transaction may not execute at a height, or at any if none is given, as
 * the code of its refusal.
 */
function createValidator(
  observations: Observations,
): (signed: SignedTransaction, height?: number) => string | undefined {
  const keyPeriods = listKeyPeriods(observations);
  const registryChanges = assessRegistryChanges(observations);
  return (signed, height) => {
    const { sender, public_key, operation } = signed.transaction;
    const coversTransaction = ({ key, firstHeight, lastHeight }: KeyPeriod) =>
      key === public_key && (height === undefined || (firstHeight <= height && height <= lastHeight));
    if (!signed.isSignatureValid) return "signature_invalid";
    if (operation.kind !== "expire_reservation" && keyPeriods.get(sender)?.some(coversTransaction) === false)
      return "wrong_key";
    if (operation.kind === "change_membership") {
      const defect = findChangeDefect(observations, operation.change, signed.transaction.generation);
      return defect ?? (isSuperseded(observations, signed, operation.change) ? "not_authorized" : undefined);
    }
    const registryChange = registryChanges.get(signed.hash);
    if (registryChange) return registryChange.defect ?? (registryChange.isStale ? "not_authorized" : undefined);
    return hasValidPostings(signed.transaction) && hasValidIdentifiers(signed.transaction)
      ? undefined
      : "invalid_fields";
  };
}

/** Returns a function that tells whether a generation, which may have started by the refusal, justifies `not_authorized`. */
function createGenerationRefusalTest(observations: Observations, rules: SkipRules) {
  const getOrderingTimeMin = createOrderingTimeBound(observations);
  return (exchange: Exchange, { transaction }: SignedTransaction, code: string | undefined): boolean =>
    code === "not_authorized" &&
    [0, ...observations.generationStarts.map(({ height }) => height)].some(
      (height) =>
        rules.lacksSignedGeneration(transaction, height) &&
        getOrderingTimeMin(height) <= exchange.end_ms + observations.clockSkewMs,
    );
}

export function listSubmissions(observations: Observations) {
  return observations.exchanges.flatMap((exchange) => {
    if (exchange.request.type !== "submit") return [];
    const signed = observations.getSubmittedTransaction(exchange.request.transaction_hash);
    const response = exchange.body as TransactionResponse;
    const { sender, nonce, payment } = signed.transaction;
    // If the submitted attempt has failed, the result is that of the id's last one.
    const attempt = Math.max(payment?.attempt ?? 0, response.attempt ?? 0);
    const outcome = observations.findOutcome({ sender, nonce, payment: payment && { ...payment, attempt } });
    return [{ exchange, signed, outcome, response, isLaterAttempt: attempt > (payment?.attempt ?? 0) }];
  });
}

export function checkSingleOutcome(observations: Observations, verdict: Verdict): void {
  for (const outcome of observations.outcomes) {
    for (const key of listUseKeys(outcome.transaction, outcome.record.outcome)) {
      const first = observations.outcomesByUseKey.get(key) ?? outcome;
      verdict.expect(
        describeOutcome(first) === describeOutcome(outcome),
        () => `${describeExchange(outcome.exchange)} gave ${describeOutcome(outcome)} after ${describeOutcome(first)}`,
      );
    }
  }
  verdict.note = `${observations.outcomesByUseKey.size} nonces and attempts`;
}

/** A look-up or a submission must return the receipt if the node's finalized height covers it. */
export function checkNegativeAnswers(observations: Observations, verdict: Verdict): void {
  const getHeightFloor = createHeightFloor(observations);
  const openings = findWalletOpenings(observations);
  const expectAbove = (exchange: Exchange, outcome: ObservedOutcome | undefined, height: number) => {
    const answer = JSON.stringify(exchange.body);
    verdict.expect(
      !outcome || outcome.height > height,
      () =>
        `${describeExchange(exchange)} at height ${height} gave ${answer} despite ${outcome ? describeOutcome(outcome) : ""}`,
    );
  };
  for (const exchange of observations.exchanges) {
    const { request, status } = exchange;
    const response = exchange.body as TransactionResponse;
    if (request.type === "lookup" && status === 200 && !response.receipt) {
      expectAbove(exchange, observations.findOutcome(request), response.finalized_height ?? 0);
    }
  }
  for (const { exchange, height } of listUnknownAccountAnswers(observations)) {
    const floor = getHeightFloor(exchange);
    verdict.expect(
      height >= floor,
      () =>
        `${describeExchange(exchange)} at height ${floor} gave 404 for an account that exists from height ${height + 1}`,
    );
  }
  for (const { exchange, signed, outcome, response } of listSubmissions(observations)) {
    const isRefused = exchange.status === 422 || response.code === "nonce_ranges_full" || response.status === "expired";
    const statesUnusedNonce =
      response.status === "pending" || response.status === "unknown" || response.status === "expired";
    if (statesUnusedNonce && response.finalized_height !== undefined)
      expectAbove(exchange, outcome, response.finalized_height);
    if (!signed.isSignatureValid || !(isRefused || response.status === "pending")) continue;
    const contradicted = response.code === "unknown_sender" ? openings.get(signed.transaction.sender) : outcome;
    expectAbove(exchange, contradicted, getHeightFloor(exchange));
  }
}

/** A permanent refusal must name a defect that the transaction has. */
export function checkRefusalReasons(observations: Observations, verdict: Verdict): void {
  const findDefect = createValidator(observations);
  const registryChanges = assessRegistryChanges(observations);
  const finalHeight = observations.getFinalHeight();
  const rules = new SkipRules(observations);
  const isRefusedForGeneration = createGenerationRefusalTest(observations, rules);
  const getReleaseFloor = createReleaseFloor(observations);
  const keyPeriods = listKeyPeriods(observations);
  for (const { exchange, signed, response } of listSubmissions(observations)) {
    if (exchange.status !== 422 && exchange.status !== 400) continue;
    const { sender, public_key, operation, expiry_height } = signed.transaction;
    // Each of these skips either ends or begins at some height, so one end of the range suffices.
    const positions = [{ height: getReleaseFloor(exchange), index: Infinity }, END_OF_CHAIN];
    const isJustified =
      positions.some((position) => rules.listSkips(signed.transaction, position).includes(response.code ?? "")) ||
      response.code === findDefect(signed) ||
      // `staleness` checks when these two were true, and `permanent-answers` that they permit a retry.
      response.code === "unknown_sender" ||
      (response.code === "wrong_key" &&
        (keyPeriods.get(sender)?.findIndex(({ key }) => key === public_key) ?? 0) > 0) ||
      (response.code === "not_authorized" &&
        operation.kind === "change_membership" &&
        isSuperseded(observations, signed, operation.change)) ||
      (response.code === "not_authorized" && registryChanges.get(signed.hash)?.isStale === true) ||
      isRefusedForGeneration(exchange, signed, response.code) ||
      (response.code === "not_authorized" && isExpiryOfResolved(observations, signed)) ||
      (response.code === "expired" && Number(expiry_height) <= finalHeight) ||
      (response.code === "invalid_fields" && operation.kind === "cancel_nonces");
    verdict.expect(isJustified, () => `${describeExchange(exchange)} was refused with ${response.code ?? "no code"}`);
  }
}

export function checkValidity(observations: Observations, verdict: Verdict): void {
  const findDefect = createValidator(observations);
  const registryChanges = assessRegistryChanges(observations);
  const expectValid = (exchange: Exchange, hash: Hex, height: number) => {
    const signed = observations.transactions.get(hash);
    const isExpired = height > Number(signed?.transaction.expiry_height);
    const defect = signed ? (findDefect(signed, height) ?? (isExpired ? "expired" : undefined)) : "no client signed it";
    verdict.expect(!defect, () => `${describeExchange(exchange)}: ${hash} executed at ${height}, but: ${defect ?? ""}`);
  };
  // A leader signs expiries too. `replay` checks them.
  for (const { exchange, record, height, transaction } of observations.outcomes)
    if (transaction.operation.kind !== "expire_reservation") expectValid(exchange, record.transaction_hash, height);
  const rules = new SkipRules(observations);
  for (const outcome of observations.listDistinctOutcomes()) {
    const skips = rules.listSkips(outcome.transaction, outcome);
    if (rules.lacksSignedGeneration(outcome.transaction, outcome.height)) skips.push("not_authorized");
    verdict.expect(skips.length === 0, () => `${describeOutcome(outcome)}, expected a skip as ${skips.join(" or ")}`);
  }
  for (const { exchange, signed, response, isLaterAttempt } of listSubmissions(observations)) {
    // A change that loses its epoch or sequence to another may have been pending in a block that was dropped.
    const { operation } = signed.transaction;
    const change = operation.kind === "change_membership" ? operation.change : operation;
    const mayBeDropped =
      "delta" in change &&
      !("kind" in change
        ? registryChanges.get(signed.hash)?.defect
        : findChangeDefect(observations, change, signed.transaction.generation)) &&
      response.height !== undefined &&
      response.height > (observations.epochs.all[Number(change.delta.epoch)]?.baseHeight ?? 0) &&
      observations.findOutcome(signed.transaction) === undefined;
    // Without an outcome, the pending transaction is another one with the same nonce.
    if (response.status === "pending" && response.outcome && !mayBeDropped && !isLaterAttempt)
      expectValid(exchange, signed.hash, response.height ?? 0);
  }
  verdict.note = `${[...observations.transactions.values()].filter((signed) => findDefect(signed)).length} invalid transactions sent`;
}

export function checkPendingResults(observations: Observations, verdict: Verdict): void {
  const outcomesByHash = groupBy(observations.outcomes, (outcome) => outcome.record.transaction_hash);
  const droppedHashes = new Set<Hex>();
  for (const { signed, response, isLaterAttempt } of listSubmissions(observations)) {
    if (response.status !== "pending" || isLaterAttempt) continue;
    const outcomes = outcomesByHash.get(signed.hash) ?? [];
    const executions = new Set(outcomes.map(describeOutcome));
    const isKept = outcomes[0]?.height === response.height && outcomes[0]?.record.outcome === response.outcome;
    // A result that became final unchanged does not exercise this check.
    if (isKept && executions.size <= 1) continue;
    droppedHashes.add(signed.hash);
    verdict.expect(executions.size <= 1, () => `a pending result became ${[...executions].join(" and ")}`);
  }
  verdict.note = `${droppedHashes.size} dropped`;
}

const unresolvedByObservations = new WeakMap<Observations, SignedTransaction[]>();

/** Returns the valid transactions that may still execute, or may have executed without an observed receipt. */
export function listUnresolvedTransactions(observations: Observations): SignedTransaction[] {
  const unresolved = unresolvedByObservations.get(observations) ?? selectUnresolvedTransactions(observations);
  unresolvedByObservations.set(observations, unresolved);
  return unresolved;
}

function selectUnresolvedTransactions(observations: Observations): SignedTransaction[] {
  const findDefect = createValidator(observations);
  const proofsByAccount = groupBy(observations.accounts, (proof) => proof.id);
  const rules = new SkipRules(observations);
  const isRefusedForGeneration = createGenerationRefusalTest(observations, rules);
  // The refusal shows that the transaction had no outcome, and its cause has lasted since.
  const voidTransactions = new Set(
    listSubmissions(observations).flatMap(({ exchange, signed, response }) =>
      exchange.status === 422 &&
      (rules.listSkips(signed.transaction, END_OF_CHAIN).includes(response.code ?? "") ||
        isRefusedForGeneration(exchange, signed, response.code))
        ? [signed]
        : [],
    ),
  );
  return [...observations.transactions.values()].filter((signed) => {
    const { sender, nonce, expiry_height } = signed.transaction;
    const hasReceipt = listSenderUseKeys(signed.transaction).some((key) => observations.outcomesByUseKey.has(key));
    const isProvenExpired = () =>
      nonce !== undefined &&
      proofsByAccount
        .get(sender)
        ?.some(({ height, account }) => height >= Number(expiry_height) && isNonceUnused(account, BigInt(nonce)));
    const isVoid =
      voidTransactions.has(signed) ||
      followsEndedAttempt(observations, signed) ||
      isExpiryOfResolved(observations, signed) ||
      isExpiryOfUnreserved(observations, signed);
    return !findDefect(signed) && !hasReceipt && !isVoid && !isProvenExpired();
  });
}

/** Returns whether the transaction is an expiry, and a receipt shows a resolution of its reservation. */
function isExpiryOfResolved(
  observations: Observations,
  { transaction: { sender, operation } }: SignedTransaction,
): boolean {
  return (
    operation.kind === "expire_reservation" &&
    RESOLUTION_KINDS.some((kind) =>
      observations.findOutcome({
        sender,
        payment: { id: deriveResolutionId(operation.reservation, kind), attempt: 0 },
      }),
    )
  );
}

/** The recorder reserves only with attempt 0. Without its receipt, the reserve itself is unresolved or void. */
function isExpiryOfUnreserved(
  observations: Observations,
  { transaction: { sender, operation } }: SignedTransaction,
): boolean {
  if (operation.kind !== "expire_reservation") return false;
  const outcome = observations.findOutcome({ sender, payment: { id: operation.reservation.id, attempt: 0 } });
  const terms = outcome?.record.outcome === "applied" ? findReservation(outcome.transaction) : undefined;
  return !terms || hashReservation(terms) !== hashReservation(operation.reservation);
}

/** Returns whether a receipt shows an earlier attempt of the transaction's id as applied or cancelled. */
function followsEndedAttempt(observations: Observations, { transaction }: SignedTransaction): boolean {
  const { sender, payment } = transaction;
  for (let attempt = 0; payment !== undefined && attempt < payment.attempt; attempt++) {
    const outcome = observations.findOutcome({ sender, payment: { ...payment, attempt } });
    const used = outcome && findUsedAttempt(outcome.transaction, outcome.record.outcome, sender, payment.id);
    if (used !== undefined && used.state !== "failed") return true;
  }
  return false;
}

export function checkResolution(observations: Observations, verdict: Verdict): void {
  const unresolved = new Set(listUnresolvedTransactions(observations));
  for (const signed of observations.transactions.values()) {
    verdict.expect(
      !unresolved.has(signed),
      () => `${JSON.stringify(signed.transaction)} has neither a receipt nor a proof of its expiry`,
    );
  }
}
