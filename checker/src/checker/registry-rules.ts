// The conditions under which a registry change executes, from docs/internals/ledger.md.
import type { RegistryChange, RegistryDelta, RoleAssignment } from "../format/api.js";
import { isOpening } from "../format/controls.js";
import { selectGovernanceGeneration } from "../format/membership.js";
import { compareAssignments, computeRegistryMessage } from "../format/registry.js";
import { groupBy } from "../support/collections.js";
import { hasGovernanceSignatures } from "./change-rules.js";
import { LedgerModel } from "./ledger-model.js";
import type { Observations } from "./observations.js";

function satisfiesRules(model: LedgerModel, { currencies, grants, revocations }: RegistryDelta): boolean {
  const codes = [...model.registry.currencies, ...currencies].map(({ code }) => code);
  const isWellFormed = (assignment: RoleAssignment, index: number, all: RoleAssignment[]) =>
    (assignment.role === "issuer" ? codes.includes(assignment.currency ?? "") : assignment.currency === undefined) &&
    all.slice(0, index).every((earlier) => compareAssignments(earlier, assignment) < 0);
  return (
    new Set(codes).size === codes.length &&
    grants.every(isWellFormed) &&
    revocations.every(isWellFormed) &&
    grants.every((grant) => !model.hasRole(grant)) &&
    revocations.every((revocation) => model.hasRole(revocation))
  );
}

export interface RegistryChangeAssessment {
  /** The code with which the change must be refused even at the epoch and sequence that it names. */
  defect: string | undefined;
  /** Whether it has no outcome at that epoch and sequence, and one of them is not the last. */
  isStale: boolean;
}

/** Returns the assessment of each signed registry change, by transaction hash. */
export function assessRegistryChanges(observations: Observations): Map<string, RegistryChangeAssessment> {
  const { chain, epochs } = observations;
  const model = new LedgerModel(observations.getInitialRegistry());
  const isAuthorized = ({ delta, signatures }: RegistryChange, generation: string | undefined) => {
    const membership = epochs.all[Number(delta.epoch)]?.membership;
    if (!membership) return false;
    const message = computeRegistryMessage(chain.chainId, delta, selectGovernanceGeneration(membership, generation));
    return hasGovernanceSignatures(membership, message, signatures);
  };
  const changes = [...observations.transactions.values()].flatMap(({ hash, transaction: { operation, generation } }) =>
    operation.kind === "change_registry"
      ? [
          {
            hash,
            ...operation,
            defect: isAuthorized(operation, generation) ? undefined : "not_authorized",
            isStale: true,
          },
        ]
      : [],
  );
  const changesBySequence = groupBy(changes, (change) => change.delta.sequence);
  const assessCurrentSequence = (height: number, executedHash?: string) => {
    const { epoch } = epochs.findByHeight(height).membership;
    for (const change of changesBySequence.get(model.registry.sequence) ?? []) {
      if (!satisfiesRules(model, change.delta)) change.defect ??= "invalid_fields";
      change.isStale = change.delta.epoch !== epoch || change.hash !== (executedHash ?? change.hash);
    }
  };
  const steps = [...observations.generationStarts, ...observations.listDistinctOutcomes()];
  for (const step of steps.sort((a, b) => a.height - b.height)) {
    if ("number" in step) {
      assessCurrentSequence(step.height, "");
      model.startGeneration(
        observations.listGenerations().find(({ number }) => number === step.number),
        step.suspendsPayments,
      );
      continue;
    }
    const { transaction, record, height } = step;
    const { kind } = transaction.operation;
    if (kind === "change_registry") assessCurrentSequence(height, record.transaction_hash);
    if (kind === "change_registry" || isOpening(transaction.operation)) model.applyTransaction(transaction, record, 0);
  }
  assessCurrentSequence(Infinity);
  return new Map(changes.map((change) => [change.hash, change]));
}
