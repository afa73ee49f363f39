import { listCosignatures, listPostings, type Operation } from "./operation.js";
import type { Outcome } from "./receipt.js";

/** The fields of an outcome that determine its effects on accounts. */
export interface OutcomeSummary {
  sender: number;
  operation: Operation;
  outcome: Outcome;
  opened_account?: number;
}

/**
 * Returns the accounts whose statements list an outcome: the sender, those that it opens or modifies other than by a
 * salt, and the cosigners. Ids may repeat.
 */
export function listStatementAccounts({ sender, operation, outcome, opened_account }: OutcomeSummary): number[] {
  return [
    sender,
    ...(opened_account === undefined ? [] : [opened_account]),
    ...(outcome === "applied" ? listModifiedAccounts(sender, operation) : []),
    ...listCosignatures(operation).map(({ account_id }) => account_id),
  ];
}

function listModifiedAccounts(sender: number, operation: Operation): number[] {
  if ("account_id" in operation) return [operation.account_id];
  if (operation.kind === "set_recovery" || operation.kind === "open_recoverable_account") {
    return operation.policy === undefined ? [] : [operation.policy.recovery_account];
  }
  if (operation.kind === "change_registry") {
    return [...operation.delta.grants, ...operation.delta.revocations]
      .filter(({ role }) => role === "registrar")
      .map(({ account_id }) => account_id);
  }
  if (operation.kind === "reserve") return [operation.recipient, operation.resolver];
  const terms = "reservation" in operation ? operation.reservation : undefined;
  return listPostings(sender, operation)
    .flatMap(({ debitedAccount, creditedAccount }) => [debitedAccount, creditedAccount])
    .concat([terms?.payer, terms?.recipient, terms?.resolver])
    .filter((accountId) => accountId !== undefined);
}

/** Returns the net effect of an outcome on the balance of `accountId`, in minor units. */
export function computeBalanceChange({ sender, operation, outcome }: OutcomeSummary, accountId: number): bigint {
  let change = 0n;
  for (const posting of outcome === "applied" ? listPostings(sender, operation) : []) {
    if (posting.creditedAccount === accountId) change += posting.minorUnits;
    if (posting.debitedAccount === accountId) change -= posting.minorUnits;
  }
  return change;
}
