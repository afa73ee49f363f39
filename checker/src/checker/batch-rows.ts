// Splits the response of a batch into the responses that each row would have had alone, so that the same checks apply.
import type { BatchResponse, RowResult, Transaction, TransactionResponse } from "../format/api.js";
import { STATE_REFUSALS } from "../format/api.js";
import type { Exchange, Request } from "../history.js";
import { requireValue } from "../support/collections.js";
import { requireEqual } from "./proofs.js";

function getSubmissionStatus({ status, resubmit, code = "" }: RowResult): number {
  if (status === "final") return 200;
  if (status === "conflict") return 409;
  if (status === "refused") return resubmit && !STATE_REFUSALS.includes(code) ? 429 : 422;
  return 202;
}

/** Returns `exchange` itself unless it is an answered batch. Throws if a row or its proof is missing. */
export function splitBatch(exchange: Exchange, getTransaction: (hash: string) => Transaction): Exchange[] {
  const { request: batch } = exchange;
  if ((batch.type !== "batch" && batch.type !== "statuses") || exchange.status !== 200) return [exchange];
  const { results, proofs, finalized_height } = exchange.body as BatchResponse;
  requireEqual(results.length, batch.transaction_hashes.length, "the row count");
  return batch.transaction_hashes.map((transaction_hash, index) => {
    const row = requireValue(results[index], `row ${index}`);
    const sent = getTransaction(transaction_hash);
    const body: TransactionResponse = { ...row, finalized_height };
    if (row.proof_index !== undefined) {
      body.receipt = {
        transaction: row.transaction ?? sent,
        proof: requireValue(proofs[row.proof_index], "the row's proof"),
      };
    }
    const request: Request =
      batch.type === "batch"
        ? { type: "submit", transaction_hash, wait: batch.wait }
        : { type: "lookup", sender: sent.sender, nonce: sent.nonce, transaction_hash };
    return { ...exchange, request, body, status: batch.type === "batch" ? getSubmissionStatus(row) : 200 };
  });
}
