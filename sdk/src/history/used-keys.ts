// An account's proof commits to its used nonces and attempts, so its whole history must have a receipt for each.

import { VerificationError } from "../errors.js";
import { listCosignatures } from "../format/operation.js";
import type { AttemptState, PaymentAttempt } from "../format/payment-id.js";
import type { Outcome } from "../format/receipt.js";
import { deriveResolutionId } from "../format/reservation.js";
import { getRecordedNonces, type Transaction } from "../format/transaction.js";
import { getAttemptState } from "../session/receipts.js";
import { idSectionType } from "../verification/id-proof.js";
import { IdTrieBuilder } from "../verification/id-trie-builder.js";
import type { FinalAccount } from "../verification/proofs.js";
import type { ProvenEntry } from "./outcome-page.js";

/** Bounds the memory of one stream or statement. */
const attemptCountMax = 100_000;

/** Returns the attempts of `accountId` that `transaction` uses; see "Attempts" in docs/internals/ledger.md. */
function listUsedAttempts(accountId: number, { sender, payment, operation }: Transaction, outcome: Outcome) {
  const attempts: [PaymentAttempt, AttemptState][] = [];
  if (sender === accountId && payment !== undefined)
    attempts.push([payment, getAttemptState(outcome, payment.attempt)]);
  if (outcome !== "applied") return attempts;
  for (const cosignature of listCosignatures(operation))
    if (cosignature.account_id === accountId && cosignature.payment) attempts.push([cosignature.payment, "applied"]);
  if (sender === accountId && operation.kind === "import_ids")
    for (const { id, original } of operation.ids)
      attempts.push([{ id, attempt: 0 }, original === undefined ? "cancelled" : "applied"]);
  // An expiry has its resolution id as its own.
  if (
    "reservation" in operation &&
    operation.reservation.payer === accountId &&
    operation.kind !== "expire_reservation"
  )
    attempts.push([{ id: deriveResolutionId(operation.reservation, operation.kind), attempt: 0 }, "applied"]);
  return attempts;
}

function countNonces({ first, last }: { first: string; last: string }): bigint {
  return BigInt(last) - BigInt(first) + 1n;
}

/** Detects the omission of an entry that used a nonce or attempt of the account, whatever its amount. */
export class UsedKeyCheck {
  /** Undefined after `attemptCountMax` attempts. */
  #ids: IdTrieBuilder | undefined = new IdTrieBuilder();
  #attemptCount = 0;
  #nonceCount = 0n;

  constructor(private readonly accountId: number) {}

  /** Takes each entry from block 1 on once. It must have a verified receipt. */
  addEntry({ receipt, outcome }: ProvenEntry): void {
    const { transaction } = receipt as NonNullable<typeof receipt>;
    if (transaction.sender === this.accountId && transaction.payment === undefined)
      this.#nonceCount += countNonces(getRecordedNonces(transaction));
    for (const [payment, state] of listUsedAttempts(this.accountId, transaction, outcome)) {
      if (++this.#attemptCount > attemptCountMax) this.#ids = undefined;
      this.#ids?.setState(payment, state);
    }
  }

  /** The argument is the verified state after the last entry. */
  checkAccount({ height, nextNonce, usedNonces, proof }: FinalAccount): void {
    // A proof with `omittedNonces` gives only a lower bound.
    const nonceCountMin = usedNonces.reduce((count, range) => count + countNonces(range), nextNonce);
    const rootHash = proof.proof.account.sections?.find(({ type }) => type === idSectionType)?.hash;
    const hasAllIds = this.#ids === undefined || this.#ids.computeRootHash() === rootHash;
    if (hasAllIds && this.#nonceCount >= nonceCountMin) return;
    throw new VerificationError(
      "history_incomplete",
      `the entries of account ${this.accountId} from height 1 to ${height} lack a transaction that used one of its ` +
        `${hasAllIds ? "nonces" : "ids"}. A producer has omitted one; read that range again with other urls`,
    );
  }
}
