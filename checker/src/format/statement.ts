// Which statements list an outcome, from docs/internals/ledger.md.
import type { OutcomeEntry } from "./api.js";
import { listCosignatures, listPostings } from "./transaction.js";

type Entry = Pick<OutcomeEntry, "sender" | "operation" | "outcome" | "opened_account">;

function listAffectedAccounts(entry: Entry): (number | undefined)[] {
  const { operation } = entry;
  if (operation.kind === "open_account") return [entry.opened_account];
  if (operation.kind === "open_recoverable_account") return [entry.opened_account, operation.policy.recovery_account];
  if (operation.kind === "set_recovery") return [operation.policy?.recovery_account];
  if ("account_id" in operation) return [operation.account_id];
  if (operation.kind === "reserve") return [operation.recipient, operation.resolver];
  const terms = "reservation" in operation ? operation.reservation : undefined;
  if (operation.kind !== "change_registry")
    return [
      terms?.payer,
      terms?.recipient,
      terms?.resolver,
      ...listPostings(entry).map(({ creditedId }) => creditedId),
    ];
  const assignments = [...operation.delta.grants, ...operation.delta.revocations];
  return assignments.filter(({ role }) => role === "registrar").map(({ account_id }) => account_id);
}

export function listStatementAccounts(entry: Entry): Set<number | undefined> {
  const cosignerIds = listCosignatures(entry.operation).map(({ account_id }) => account_id);
  return new Set([entry.sender, ...cosignerIds, ...(entry.outcome === "applied" ? listAffectedAccounts(entry) : [])]);
}

export function isOnStatement(entry: Entry, accountId: number): boolean {
  return listStatementAccounts(entry).has(accountId);
}
