import type { Operation, Outcome, Transaction } from "./ledger.js";

/**
 * Returns the accounts whose statements list an outcome: the sender, those that it opens or modifies other than by a
 * salt, and the cosigners. Ids may repeat.
 */
export function listStatementAccounts(
  { sender, operation }: Transaction,
  outcome: Outcome,
  openedAccount?: number,
): number[] {
  const cosignatures = "cosignatures" in operation ? operation.cosignatures : [];
  return [
    sender,
    ...(openedAccount === undefined ? [] : [openedAccount]),
    ...(outcome === "applied" ? listModifiedAccounts(operation) : []),
    ...cosignatures.map(({ account_id }) => account_id),
  ];
}

/** The switch has no default, so a kind without a case does not compile. */
function listModifiedAccounts(operation: Operation): number[] {
  switch (operation.kind) {
    case "transfer":
    case "issue":
      return [operation.recipient];
    case "atomic_transfer":
      return operation.legs.flatMap(({ sender, recipient }) => [sender, recipient]);
    case "redeem":
    case "set_frozen":
      return [operation.account_id];
    case "change_registry":
      return [...operation.delta.grants, ...operation.delta.revocations]
        .filter(({ role }) => role === "registrar")
        .map(({ account_id }) => account_id);
    case "open_account":
    case "rotate_key":
    case "cancel_nonces":
    case "change_membership":
    case "salt_accounts":
      return [];
  }
}
