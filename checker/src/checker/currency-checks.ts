// Checks of the promises in docs/use/currencies.md. That all legs apply or none follows from `replay`.
import { formatRoles, formatSupplies } from "../format/registry.js";
import { listCosignatures, listCosignerIds, listPostings } from "../format/transaction.js";
import { findAuthority } from "./control-rules.js";
import { replayLedger } from "./model-checks.js";
import { describeOutcome, type Observations, type ObservedOutcome } from "./observations.js";
import { describeExchange, type Verdict } from "./verdict.js";

/** Yields each applied outcome, with the model's state before it. */
function* replayAppliedOutcomes(observations: Observations) {
  for (const { step, model } of replayLedger(observations)) {
    if ("record" in step && step.record.outcome === "applied") yield { outcome: step, model };
  }
}

function compareRegistryProofs(observations: Observations, verdict: Verdict, formatPart: typeof formatRoles): void {
  for (const { step, model } of replayLedger(observations)) {
    if (!("registry" in step)) continue;
    const [actual, expected] = [formatPart(step.registry), formatPart(model.registry)];
    verdict.expect(
      actual === expected,
      () => `${describeExchange(step.exchange)} proved at height ${step.height}: ${actual}; expected ${expected}`,
    );
    verdict.note = actual.slice(0, 100);
  }
}

/** A wallet is debited only with a signature of a key that has authority, and no cosignature is in two outcomes. */
export function checkCosignatures(observations: Observations, verdict: Verdict): void {
  const firstUses = new Map<string, ObservedOutcome>();
  for (const outcome of observations.listDistinctOutcomes()) {
    for (const { account_id, signature } of listCosignatures(outcome.transaction.operation)) {
      const first = firstUses.get(signature) ?? outcome;
      firstUses.set(signature, first);
      verdict.expect(
        first === outcome,
        () => `${describeOutcome(outcome)} reuses the cosignature of ${account_id} from ${describeOutcome(first)}`,
      );
    }
  }
  for (const { outcome, model } of replayAppliedOutcomes(observations)) {
    for (const id of listCosignerIds(outcome.transaction)) {
      const wallet = model.wallets.get(id);
      const isSigned = wallet !== undefined && findAuthority(outcome.transaction, id, wallet) !== undefined;
      verdict.expect(isSigned, () => `${describeOutcome(outcome)} debits account ${id} without its key`);
    }
  }
}

/** A proven supply is the initial one, plus all issuances, less all redemptions. `conservation` sums the balances. */
export function checkSupply(observations: Observations, verdict: Verdict): void {
  compareRegistryProofs(observations, verdict, formatSupplies);
}

/** Only role holders act, and the proven roles are those that the changes with a receipt have left. */
export function checkRoles(observations: Observations, verdict: Verdict): void {
  for (const { outcome, model } of replayAppliedOutcomes(observations)) {
    verdict.expect(
      model.hasRequiredRole(outcome.transaction),
      () => `${describeOutcome(outcome)}: the sender lacks the role for ${outcome.transaction.operation.kind}`,
    );
  }
  compareRegistryProofs(observations, verdict, formatRoles);
}

/** Its cases are the transactions with postings that involve a frozen wallet. */
export function checkFreezing(observations: Observations, verdict: Verdict): void {
  for (const { step, model } of replayLedger(observations)) {
    if (!("record" in step)) continue;
    const frozenId = listPostings(step.transaction)
      .flatMap(({ debitedId, creditedId }) => [step.record.sender, debitedId, creditedId])
      .find((id) => model.wallets.get(id)?.isFrozen);
    if (frozenId === undefined) continue;
    verdict.expect(step.record.outcome !== "applied", () => `${describeOutcome(step)}: account ${frozenId} is frozen`);
  }
}
