// Verifies the rows of a batch response. Whether their blocks are on the current chain is left to `ChainTracker`.

import { VerificationError } from "../errors.js";
import type { IdStatus } from "../format/account.js";
import { listCosignatures } from "../format/operation.js";
import { attemptMax, type AttemptState } from "../format/payment-id.js";
import type { Outcome } from "../format/receipt.js";
import { deriveResolutionId } from "../format/reservation.js";
import { getRecordedNonces, type Transaction } from "../format/transaction.js";
import { type Producer, RefusalError } from "../transport/producer.js";
import type { BatchResponse, BatchRow, ReceiptReference } from "../transport/responses.js";
import type { ChainVerifier } from "../verification/chain-verifier.js";
import { type FinalIds, verifyIdProof } from "../verification/id-proof.js";
import { type FinalOutcome, VerifiedRecords } from "../verification/proofs.js";
import { createHandoverSource } from "./chain-tracker.js";

export interface NonceKey {
  sender: number;
  nonce: string;
}

export interface PaymentKey {
  accountId: number;
  id: string;
}

/** An attempt of a wallet's id that a verified receipt shows as used. */
export interface UsedAttempt {
  state: Exclude<AttemptState, "unused">;
  attempt: number;
  /** Of the transaction that used the attempt. */
  usage: FinalOutcome;
  /** For the caller. For an imported payment, it is that of the original transaction. */
  result: FinalOutcome;
}

/**
 * A verified import has used the key, and a producer shows no applied transaction of the wallet as its original. Like any
 * refusal, it counts once two producers have given it.
 */
export class ImportConflictError extends RefusalError {
  constructor({ accountId }: PaymentKey, { sender, nonce }: NonceKey) {
    const message = `the key was imported as nonce ${nonce} of account ${sender}, which is no payment that account ${accountId} has signed`;
    super("idempotency_conflict", message, false);
  }
}

const concurrentProofCountMax = 256;

/** Each group is as large as the verified part, so forged certificates cost no more pairings than the true ones, plus 1. */
async function verifyInGroups<Proof, Result>(proofs: Proof[], verify: (proof: Proof) => Promise<Result>) {
  const results: Result[] = [];
  while (results.length < proofs.length) {
    const group = proofs.slice(results.length, results.length + Math.min(results.length + 1, concurrentProofCountMax));
    results.push(...(await Promise.all(group.map(verify))));
  }
  return results;
}

export class VerifiedResponse {
  readonly #statusesByProof: Map<string, IdStatus>[];

  private constructor(
    private readonly producer: Producer,
    readonly rows: BatchRow[],
    private readonly blocks: VerifiedRecords[],
    readonly idProofs: FinalIds[],
  ) {
    this.#statusesByProof = idProofs.map(({ statuses }) => new Map(statuses.map((status) => [status.id, status])));
  }

  static async verifyProofs(chain: ChainVerifier, producer: Producer, response: BatchResponse, rowCount: number) {
    const { results, proofs, id_proofs: idProofs = [] } = response;
    // A row of an imported id has two receipts.
    if (results.length !== rowCount || proofs.length > 2 * rowCount || idProofs.length > rowCount) {
      const counts = `${results.length} results and ${proofs.length + idProofs.length} proofs for ${rowCount} rows`;
      throw new VerificationError("response_invalid", `${producer.url} returned ${counts}`);
    }
    const source = createHandoverSource(producer);
    const blocks = await verifyInGroups(proofs, (proof) => VerifiedRecords.verifyProof(chain, proof, source));
    const ids = await verifyInGroups(idProofs, (proof) => verifyIdProof(chain, proof, source));
    return new VerifiedResponse(producer, results, blocks, ids);
  }

  /** A row omits its transaction if that is the `submitted` one. */
  extractOutcome(reference: ReceiptReference | undefined, submitted?: Transaction): FinalOutcome {
    const block = this.blocks[reference?.proof_index ?? -1];
    const transaction = reference?.transaction ?? submitted;
    if (block === undefined || transaction === undefined) throw this.#createError("a row without its receipt");
    return block.extractOutcome(reference?.record_index ?? -1, transaction);
  }

  extractNonceOutcome(reference: ReceiptReference | undefined, { sender, nonce }: NonceKey): FinalOutcome {
    const outcome = this.extractOutcome(reference);
    const { transaction } = outcome;
    const { first, last } = getRecordedNonces(transaction);
    const isInRange =
      transaction.nonce !== undefined && BigInt(first) <= BigInt(nonce) && BigInt(nonce) <= BigInt(last);
    if (transaction.sender === sender && isInRange) return outcome;
    throw this.#createError(`no receipt for nonce ${nonce} of account ${sender}`);
  }

  /** Finds the id among those of the sender, of the cosigners, of a resolution and of an import. */
  extractUsedAttempt(row: BatchRow, { accountId, id }: PaymentKey, submitted?: Transaction): UsedAttempt {
    const usage = this.extractOutcome(row, submitted);
    const { sender, payment, operation } = usage.transaction;
    if (sender === accountId && payment?.id === id) {
      return { state: getAttemptState(usage.outcome, payment.attempt), attempt: payment.attempt, usage, result: usage };
    }
    if (usage.outcome === "applied") {
      const attempt = listCosignatures(operation).find(
        (entry) => entry.account_id === accountId && entry.payment?.id === id,
      )?.payment?.attempt;
      if (attempt !== undefined) return { state: "applied", attempt, usage, result: { ...usage, attempt } };
      if (
        "reservation" in operation &&
        operation.reservation.payer === accountId &&
        deriveResolutionId(operation.reservation, operation.kind) === id
      ) {
        return { state: "applied", attempt: 0, usage, result: usage };
      }
      const imported =
        sender === accountId && operation.kind === "import_ids"
          ? operation.ids.find((entry) => entry.id === id)
          : undefined;
      if (imported?.original !== undefined) {
        // An import may name any transaction.
        const original = row.original && this.extractNonceOutcome(row.original, imported.original);
        if (original === undefined || !isPaymentOf(original, accountId))
          throw new ImportConflictError({ accountId, id }, imported.original);
        return { state: "applied", attempt: 0, usage, result: { ...original, attempt: 0 } };
      }
      if (imported !== undefined)
        return { state: "cancelled", attempt: 0, usage, result: { ...usage, outcome: "cancelled", attempt: 0 } };
    }
    throw this.#createError(`no receipt for id ${id} of account ${accountId}`);
  }

  /** Returns what the row's id proof shows about the id. */
  findIdStatus({ id_proof_index: index = -1 }: BatchRow, { accountId, id }: PaymentKey): IdStatus | undefined {
    return this.idProofs[index]?.accountId === accountId ? this.#statusesByProof[index]?.get(id) : undefined;
  }

  #createError(content: string): VerificationError {
    return new VerificationError("response_invalid", `${this.producer.url} returned ${content}`);
  }
}

function isPaymentOf({ outcome, transaction: { sender, operation } }: FinalOutcome, accountId: number): boolean {
  const isSigner = sender === accountId || listCosignatures(operation).some((entry) => entry.account_id === accountId);
  return isSigner && getAttemptState(outcome, 0) === "applied";
}

export function getAttemptState(outcome: Outcome, attempt: number): UsedAttempt["state"] {
  if (outcome === "applied" || outcome === "unchanged") return "applied";
  return outcome === "cancelled" || attempt === attemptMax ? "cancelled" : "failed";
}
