// Checks of payments with idempotency keys, from docs/internals/ledger.md and docs/use/http-api.md.
import type { Hex, IdStatus } from "../format/api.js";
import { findUsedAttempt, listUsedAttempts, type UsedAttempt } from "../format/payment-id.js";
import { formatUseKey, hasSameOperation, listCosignatures } from "../format/transaction.js";
import { groupBy } from "../support/collections.js";
import { describeOutcome, type KeyAnswer, type Observations, type ObservedOutcome } from "./observations.js";
import { SkipRules } from "./skip-rules.js";
import { createReleaseFloor } from "./timeline.js";
import { createComparer, type ExpectEqual, formatCounts, type Verdict } from "./verdict.js";

type ObservedAttempt = UsedAttempt & { outcome: ObservedOutcome };

function formatId({ accountId, id }: { accountId: number; id: Hex }): string {
  return `${accountId}/${id}`;
}

/** Returns the used attempts of each wallet's ids, in ledger order. */
function groupAttempts(observations: Observations): Map<string, ObservedAttempt[]> {
  const attempts = observations
    .listDistinctOutcomes()
    .flatMap((outcome) =>
      listUsedAttempts(outcome.transaction, outcome.record.outcome).map((used) => ({ ...used, outcome })),
    );
  return groupBy(attempts, formatId);
}

/** An id's attempts count from 0, and only a failed one has a successor. So a wallet applies each key at most once. */
export function checkSinglePayment(observations: Observations, verdict: Verdict): void {
  const attemptsById = groupAttempts(observations);
  const rules = new SkipRules(observations);
  for (const [name, attempts] of attemptsById) {
    for (const [index, { accountId, id, attempt, outcome }] of attempts.entries()) {
      const last = attempts.slice(0, index).find(({ state }) => state !== "failed");
      verdict.expect(
        !last,
        () =>
          `${describeOutcome(outcome)} uses ${name}, which is ${last ? `${last.state} by ${describeOutcome(last.outcome)}` : ""}`,
      );
      verdict.expect(
        rules.followsFailure({ sender: accountId, payment: { id, attempt } }, outcome),
        () => `${describeOutcome(outcome)} uses attempt ${attempt} of ${name}, which follows no failed one`,
      );
    }
  }
  verdict.note = formatCounts([...attemptsById.values()].flat().map(({ state }) => state));
}

/** No wallet signs format 1 after `begin_import` or `enable_ids`, or uses a key before `enable_ids`. */
export function checkModes(observations: Observations, verdict: Verdict): void {
  const rules = new SkipRules(observations);
  const outcomes = observations.listDistinctOutcomes();
  // Without a sweep, an `enable_ids` that has no known receipt may have applied.
  const { isSwept } = observations;
  const possiblyEnabledIds = [...observations.transactions.values()].flatMap(({ transaction }) =>
    !isSwept && transaction.operation.kind === "enable_ids" && !observations.findOutcome(transaction)
      ? [transaction.sender]
      : [],
  );
  for (const outcome of outcomes) {
    const { transaction, record } = outcome;
    const cosigners = listCosignatures(transaction.operation).map(({ account_id, payment }) => ({
      sender: account_id,
      format: transaction.format,
      payment,
    }));
    for (const signer of [transaction, ...(record.outcome === "applied" ? cosigners : [])]) {
      const refusal = rules.findModeRefusal(signer, outcome);
      verdict.expect(
        !refusal || (refusal === "import_required" && possiblyEnabledIds.includes(signer.sender)),
        () => `${describeOutcome(outcome)}, expected ${refusal ?? ""} for account ${signer.sender}`,
      );
    }
  }
  verdict.note = `${outcomes.filter(({ transaction }) => transaction.operation.kind === "begin_import").length} imports`;
}

function formatStatus({ attempt = 0, state = "unused" }: Partial<IdStatus> = {}): string {
  return `attempt ${attempt} ${state}`;
}

/** `applied` means paid only if the operation is equal, so a conflict must be reported exactly if it differs. */
function checkReceipts(answer: KeyAnswer, outcome: ObservedOutcome, expectEqual: ExpectEqual): void {
  const { accountId, id, response, namedTransaction, original } = answer;
  const { transaction, record } = outcome;
  const used = findUsedAttempt(transaction, record.outcome, accountId, id);
  expectEqual(formatStatus(response), formatStatus(used), "the claimed status of the receipt's attempt");
  // An import that cancels an id is itself applied.
  const expectedOutcome = used?.state === "cancelled" && record.outcome === "applied" ? "cancelled" : record.outcome;
  expectEqual(response.outcome ?? expectedOutcome, expectedOutcome, "outcome");
  expectEqual(response.height ?? outcome.height, outcome.height, "height");
  const imported = transaction.operation.kind === "import_ids" ? transaction.operation.ids : [];
  const expectedOriginal = imported.find((each) => each.id === id)?.original;
  expectEqual(
    original && formatUseKey(original.transaction),
    expectedOriginal && formatUseKey(expectedOriginal),
    "the nonce of original_receipt",
  );
  const isConflict = answer.exchange.status === 409 || response.status === "conflict";
  const isOtherOperation = !!namedTransaction && !hasSameOperation(namedTransaction, (original ?? outcome).transaction);
  if (isConflict || used?.state === "applied") expectEqual(isConflict, isOtherOperation, "the report of a conflict");
}

/**
 * An answer describes the id's last attempt on the chain, at a height that covers every answer before its request. A
 * failure comes with an id proof, and every id proof agrees with the receipts.
 */
export function checkKeyAnswers(observations: Observations, verdict: Verdict): void {
  const attemptsById = groupAttempts(observations);
  const getReleaseFloor = createReleaseFloor(observations);
  for (const answer of observations.keyAnswers) {
    const { exchange, response, outcome, proof } = answer;
    const expectEqual = createComparer(exchange, verdict);
    const findLastAttempt = (height: number) =>
      attemptsById.get(formatId(answer))?.findLast((used) => used.outcome.height <= height);
    expectEqual(response.id, answer.id, "id");
    if (outcome) checkReceipts(answer, outcome, expectEqual);
    const { request } = exchange;
    const lookupHeight = request.type === "payment" ? (response.finalized_height ?? 0) : 0;
    const height = Math.max(lookupHeight, outcome?.height ?? 0, proof?.height ?? 0, getReleaseFloor(exchange));
    const last = findLastAttempt(height);
    // A pending attempt may follow a failed one.
    if (response.status === "pending" && last?.state === "failed") continue;
    expectEqual(formatStatus(outcome && response), formatStatus(last), `the status at height ${height}`);
    if (response.state === "failed" || (request.type === "payment" && request.proof))
      expectEqual(proof !== undefined, true, "the presence of id_proof");
    // Without a sweep, the receipt of the proven attempt may be unknown, as when only a lying node gave it.
    const isKnownAttempt = ({ attempt }: IdStatus) =>
      attemptsById.get(formatId(answer))?.some((used) => used.attempt === attempt);
    if (proof && (observations.isSwept || isKnownAttempt(proof.status)))
      expectEqual(
        formatStatus(proof.status),
        formatStatus(findLastAttempt(proof.height)),
        `the proven status at height ${proof.height}`,
      );
  }
  const names = observations.keyAnswers.map(({ exchange, response }) =>
    exchange.status === 409 || response.status === "conflict"
      ? "conflict"
      : (response.state ?? String(response.status)),
  );
  verdict.note = formatCounts([
    ...names,
    ...observations.keyAnswers.flatMap(({ proof }) => (proof ? "id proofs" : [])),
  ]);
}

/** Counts the payments by their reference, and so depends on no rule about ids. */
export function checkObligations(observations: Observations, verdict: Verdict): void {
  const applied = observations.listDistinctOutcomes().filter(({ record }) => record.outcome === "applied");
  const outcomesByReference = groupBy(applied, ({ transaction: { operation } }) =>
    "reference" in operation ? operation.reference : undefined,
  );
  for (const { key, reference } of observations.selectEvents("obligation")) {
    const outcomes = outcomesByReference.get(reference) ?? [];
    verdict.expect(
      outcomes.length === 1,
      () =>
        `the key ${key} is paid ${outcomes.length} times, expected once: [${outcomes.map(describeOutcome).join(", ")}]`,
    );
  }
}
