// The index of the wallet's final transactions that the store did not send. It is kept as the reservations of another
// `walletId`, which are an insert-if-absent map.

import type { Operation } from "../format/operation.js";
import { encodeOperation } from "../format/transaction.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { encodeTaggedOperation, getKeyTag, hasAmbiguousHash, type Intent, matchesStoredOperation } from "./intent.js";
import { deriveReference } from "./requests.js";
import type { StoreView } from "./store-view.js";

export interface ExternalTransaction {
  nonce: bigint;
  /** In hexadecimal. */
  operation: string;
  /** The reference or operation key under which the index has it. */
  indexKey: string;
}

const nonceDigitCount = 16;

/** Whether a `Wallet` method sends the kind under an idempotency key. */
const isKeyedKind: Partial<Record<Operation["kind"], boolean>> = {
  transfer: true,
  open_account: true,
  rotate_key: true,
  cancel_nonces: false,
  change_membership: false,
  salt_accounts: false,
  atomic_transfer: true,
  issue: true,
  redeem: true,
  set_frozen: true,
  change_registry: false,
};

/** `legacyOperations` has, by nonce, what versions 0.1.0 and 0.2.0 reserved in this store. */
export async function indexOutcomes(
  view: StoreView,
  outcomes: readonly FinalOutcome[],
  legacyOperations?: ReadonlyMap<bigint, string>,
): Promise<void> {
  const entries = outcomes.flatMap((outcome) => {
    const { nonce, operation } = outcome.transaction;
    if (!isKeyedKind[operation.kind]) return [];
    const value = BigInt(nonce).toString(16).padStart(nonceDigitCount, "0") + encodeOperation(operation);
    const stored = legacyOperations?.get(BigInt(nonce));
    const isLegacy = stored !== undefined && matchesStoredOperation(stored, operation, getKeyTag(outcome.transaction));
    const keys = listOutcomeKeys(outcome, isLegacy);
    return keys.map((key) => ({ idempotencyKey: view.getGenerationKey(key), operation: value }));
  });
  if (entries.length > 0) await view.reserveNonces(`${view.walletId}/external`, entries, 0n);
}

/** Finds for each intent the transaction with the hash of its key or, if it is tagged, one with an equal operation or leg. */
export async function findTransactions(
  view: StoreView,
  accountId: number,
  intents: readonly Intent[],
): Promise<(ExternalTransaction | undefined)[]> {
  const keyLists = intents.map((intent) => listIntentKeys(intent, accountId));
  const entries = await readEntries(view, keyLists.flat());
  let offset = 0;
  return keyLists.map(({ length }) => entries.slice(offset, (offset += length)).find((entry) => entry !== undefined));
}

export async function findByReference(view: StoreView, reference: string): Promise<ExternalTransaction | undefined> {
  return (await readEntries(view, [reference]))[0];
}

/**
 * A legacy transaction equals its reservation. It is indexed with its key tag, so that it matches a repetition of its key
 * but not the next period's equal payment. Legacy rotations have no tag. A reference is shorter than any operation.
 */
function listOutcomeKeys({ transaction, outcome }: FinalOutcome, isLegacy: boolean): string[] {
  const { operation } = transaction;
  const references = "reference" in operation ? [operation.reference] : [];
  if (isLegacy && operation.kind !== "rotate_key") {
    return [...references, encodeTaggedOperation(operation, getKeyTag(transaction))];
  }
  if (outcome !== "applied") return [...references, getFailureKey(operation)];
  return [...references, getOperationKey(operation), ...listLegKeys(operation, transaction.sender)];
}

/** Returns the key of the equal plain transfer for each leg that debits `accountId`. */
function listLegKeys(operation: Operation, accountId: number): string[] {
  if (operation.kind !== "atomic_transfer") return [];
  const { legs, reference } = operation;
  return legs
    .filter(({ sender }) => sender === accountId)
    .map(({ recipient, amount }) => getOperationKey({ kind: "transfer", recipient, amount, reference }));
}

/** In order of precedence. */
function listIntentKeys({ idempotencyKey, operation, keyTag, allowDuplicate }: Intent, accountId: number): string[] {
  const keyHash = deriveReference(idempotencyKey);
  if (keyTag === undefined) return [keyHash];
  // `allowDuplicate` permits an equal request of another key, never a second use of this one.
  if (allowDuplicate === true) return hasAmbiguousHash(idempotencyKey) ? [] : [keyHash];
  return [
    keyHash,
    getOperationKey(operation),
    encodeTaggedOperation(operation, keyTag),
    getFailureKey(operation),
    ...listLegKeys(operation, accountId),
  ];
}

/** Atomic transfers with one reference and the same legs in any order are one deal. */
export function getOperationKey(operation: Operation): string {
  if (operation.kind !== "atomic_transfer") return encodeOperation(operation);
  const legs = [...operation.legs].sort(
    (left, right) =>
      left.sender - right.sender ||
      left.recipient - right.recipient ||
      Number(BigInt(left.amount) - BigInt(right.amount)),
  );
  return encodeOperation({ ...operation, legs });
}

function getFailureKey(operation: Operation): string {
  return `failed/${getOperationKey(operation)}`;
}

async function readEntries(view: StoreView, keys: string[]): Promise<(ExternalTransaction | undefined)[]> {
  const entries = await view.findReservations(
    `${view.walletId}/external`,
    keys.map((key) => view.getGenerationKey(key)),
  );
  return entries.map(
    (entry, index) =>
      entry && {
        nonce: BigInt(`0x${entry.operation.slice(0, nonceDigitCount)}`),
        operation: entry.operation.slice(nonceDigitCount),
        indexKey: keys[index] as string,
      },
  );
}
