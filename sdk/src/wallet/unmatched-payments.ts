// An import records the old payments whose keys it was not given under ids that follow from their transactions. See
// "Unmatched payments" in docs/use/import.md.

import { LedgerError } from "../errors.js";
import { encodeValue } from "../format/codec.js";
import { hashBytes } from "../format/hash.js";
import { format1OperationCodec, mapCosignatures, type Operation } from "../format/operation.js";
import type { PaymentKey } from "../session/receipts.js";
import type { CallScope, Session, TransactionStatus } from "../session/session.js";
import type { FinalOutcome } from "../verification/proofs.js";
import type { AttemptRunner } from "./attempt-runner.js";
import { deriveReference, type Intent, matchesIntent } from "./intent.js";

function deriveUnmatchedId(input: Uint8Array): string {
  return `00000000${hashBytes("unmatched id", input).slice(0, 40)}ffffffff`;
}

function deriveReferenceId(idempotencyKey: string): string {
  return deriveUnmatchedId(Buffer.from(deriveReference(idempotencyKey), "hex"));
}

/** Versions 0.2.0 and 0.2.1 signed a 16-bit tag of the key if the reference was the caller's. */
function encodeKeyTag(idempotencyKey: string): Buffer {
  return Buffer.from(hashBytes("idempotency tag", Buffer.from(idempotencyKey)).slice(0, 4), "hex").reverse();
}

function deriveTaggedId({ idempotencyKey, operation }: Intent): string {
  const canonical: Operation = mapCosignatures(operation, () => []);
  const legs = "legs" in canonical ? canonical.legs : undefined;
  const sortedLegs = legs
    ?.slice()
    .sort(
      (left, right) =>
        left.sender - right.sender ||
        left.recipient - right.recipient ||
        Number(BigInt(left.amount) - BigInt(right.amount)),
    );
  const bytes = encodeValue(format1OperationCodec, { ...canonical, legs: sortedLegs } as Operation);
  return deriveUnmatchedId(Buffer.concat([bytes, encodeKeyTag(idempotencyKey)]));
}

export interface NamedKey extends PaymentKey {
  idempotencyKey: string;
}

/** Like `Session.fetchPaymentStatuses`, but an unused key also has the status of its unmatched payment. */
export async function fetchKeyStatuses(
  session: Session,
  scope: CallScope,
  keys: readonly NamedKey[],
  hasNoEarlierKeys = false,
): Promise<TransactionStatus[]> {
  const statuses = await session.fetchPaymentStatuses(scope, keys, hasNoEarlierKeys);
  const [indexes, recordKeys]: [number[], PaymentKey[]] = [[], []];
  const accountScope = session.createScope();
  for (const [index, { accountId, idempotencyKey }] of keys.entries()) {
    if (statuses[index]?.status !== "unknown") continue;
    if (!(await session.accounts.fetchHasNonces(accountScope, accountId))) continue;
    indexes.push(index);
    const ids = [deriveReferenceId(idempotencyKey), deriveUnmatchedId(encodeKeyTag(idempotencyKey))];
    recordKeys.push(...ids.map((id) => ({ accountId, id })));
  }
  const records = await session.fetchPaymentStatuses(accountScope, recordKeys, hasNoEarlierKeys);
  for (const [offset, index] of indexes.entries()) {
    const [byReference, byTag] = records.slice(2 * offset, 2 * offset + 2);
    if (byReference?.status === "final") statuses[index] = byReference;
    else if (byTag?.status === "final") statuses[index] = { status: "ambiguous" };
  }
  return statuses;
}

type SignerRole = "sender" | "cosigner";

/** What the wallet of one signer has recorded about its key. */
export interface KeyRecords {
  role: SignerRole;
  isIdUsed: boolean;
  /** An applied one has `equal` or `different` fields. */
  referenceRecord: "none" | "equal" | "different" | "cancelled";
  hasTaggedRecord: boolean;
}

/** The C++ client decides likewise; see tests/vectors/unmatched_key_decisions.json. */
export function decideUnmatchedKey({ role, isIdUsed, referenceRecord, hasTaggedRecord }: KeyRecords) {
  if (isIdUsed) return "send";
  if (referenceRecord === "none") return hasTaggedRecord ? "possible_duplicate" : "send";
  // The record is no outcome of the sender's key.
  if (role === "cosigner") return "possible_duplicate";
  return referenceRecord === "different" ? "idempotency_conflict" : "original";
}

/** Finds the old payment of a key that the wallet's import has left unused. The wallet must have the mode `ids`. */
export class UnmatchedPayments {
  #hasRecords: Promise<boolean> | undefined;

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    private readonly runner: AttemptRunner,
  ) {}

  /** Returns the result of a cancellation or abort, or undefined if no unmatched payment can be that of the key. */
  async findOutcome(
    scope: CallScope,
    idempotencyKey: string,
    id: string,
  ): Promise<FinalOutcome | LedgerError | undefined> {
    if (!(await this.#checkRecords(scope))) return undefined;
    const [result, taggedResult] = await Promise.all([
      this.#findRecord(scope, id, deriveReferenceId(idempotencyKey)),
      this.#findRecord(scope, id, deriveUnmatchedId(encodeKeyTag(idempotencyKey))),
    ]);
    if (result !== undefined || taggedResult === undefined) return result;
    return new LedgerError(
      "possible_duplicate",
      `an earlier version may have paid idempotencyKey ${JSON.stringify(idempotencyKey)}: the wallet's import found no key ` +
        `for nonce ${taggedResult.transaction.nonce ?? ""}, which was applied and has its 16-bit tag. This request had no effect`,
    );
  }

  /** Returns the result of a repeated request, or undefined if `intent` is none. `intent` has the key of this account. */
  async findResult(
    scope: CallScope,
    intent: Intent,
    id: string,
    role: SignerRole = "sender",
  ): Promise<FinalOutcome | LedgerError | undefined> {
    if (!(await this.#checkRecords(scope))) return undefined;
    const { idempotencyKey, operation, hasDefaultReference } = intent;
    const isTagged = ("reference" in operation && hasDefaultReference !== true) || operation.kind === "open_account";
    const [byReference, byTag] = await Promise.all([
      this.runner.fetchLastAttempt(scope, deriveReferenceId(idempotencyKey)),
      isTagged ? this.runner.fetchLastAttempt(scope, deriveTaggedId(intent)) : undefined,
    ]);
    const record = (byReference ?? byTag)?.result;
    if (record === undefined) return undefined;
    const isCancelled = record.outcome === "cancelled";
    const comparison = matchesIntent(intent, this.accountId, record.transaction) ? "equal" : "different";
    const decision = decideUnmatchedKey({
      role,
      isIdUsed: (await this.runner.fetchLastAttempt(scope, id)) !== undefined,
      referenceRecord: byReference === undefined ? "none" : isCancelled ? "cancelled" : comparison,
      hasTaggedRecord: byTag !== undefined,
    });
    if (decision === "send") return undefined;
    if (decision === "original") return record;
    const name = `idempotencyKey ${JSON.stringify(idempotencyKey)} of account ${this.accountId}`;
    if (decision === "idempotency_conflict")
      return new LedgerError(decision, `an earlier version has paid ${name} with other fields`);
    return new LedgerError(
      decision,
      `the wallet's import found no key for ${byReference ? "an operation with the reference" : "an equal operation with the 16-bit tag"} ` +
        `of ${name}, which ${isCancelled ? "had failed" : `was applied with nonce ${record.transaction.nonce ?? ""}`}. ` +
        `This request had no effect; if it is another obligation, give it another key`,
    );
  }

  /** The key's own `id` takes precedence. */
  async #findRecord(scope: CallScope, id: string, recordId: string): Promise<FinalOutcome | undefined> {
    const record = await this.runner.fetchLastAttempt(scope, recordId);
    return record !== undefined && (await this.runner.fetchLastAttempt(scope, id)) === undefined
      ? record.result
      : undefined;
  }

  /** The result is final, because no id can be imported in the mode `ids`. */
  async #checkRecords(scope: CallScope): Promise<boolean> {
    if (!(await this.session.accounts.fetchHasNonces(scope, this.accountId))) return false;
    // The query can outlive this call, so it has its own deadline.
    this.#hasRecords ??= this.runner
      .fetchLastAttempt(this.session.createScope(), deriveUnmatchedId(Buffer.alloc(0)))
      .then(
        (marker) => marker !== undefined,
        (error: unknown) => {
          this.#hasRecords = undefined;
          throw error;
        },
      );
    return this.#hasRecords;
  }
}
