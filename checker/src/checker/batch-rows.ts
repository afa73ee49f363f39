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

/** Returns the request of each row, or undefined if `request` is no batch. */
function listRowRequests(request: Request, getTransaction: (hash: string) => Transaction): Request[] | undefined {
  if (request.type === "payments")
    return request.rows.map((row) => ({ type: "payment", proof: request.proof, ...row }));
  if (request.type === "batch")
    return request.transaction_hashes.map((transaction_hash) => ({
      type: "submit",
      transaction_hash,
      wait: request.wait,
    }));
  if (request.type !== "statuses") return undefined;
  return request.transaction_hashes.map((transaction_hash) => {
    const { sender, nonce } = getTransaction(transaction_hash);
    return { type: "lookup", sender, nonce, transaction_hash };
  });
}

/** Returns `exchange` itself unless it is an answered batch. Throws if a row or its proof is missing. */
export function splitBatch(exchange: Exchange, getTransaction: (hash: string) => Transaction): Exchange[] {
  const requests = listRowRequests(exchange.request, getTransaction);
  if (!requests || exchange.status !== 200) return [exchange];
  const { results, proofs, id_proofs, finalized_height } = exchange.body as BatchResponse;
  requireEqual(results.length, requests.length, "the row count");
  const getProof = (index: number) => requireValue(proofs[index], "the row's proof");
  return requests.map((request, index) => {
    const row = requireValue(results[index], `row ${index}`);
    const body: TransactionResponse = { ...row, finalized_height, id_proof: id_proofs?.[row.id_proof_index ?? -1] };
    if (row.proof_index !== undefined) {
      const sentHash = "transaction_hash" in request ? request.transaction_hash : undefined;
      const transaction = row.transaction ?? getTransaction(requireValue(sentHash, "the row's transaction"));
      body.receipt = { transaction, proof: getProof(row.proof_index) };
    }
    if (row.original) {
      body.original_receipt = { transaction: row.original.transaction, proof: getProof(row.original.proof_index) };
      body.original_record_index = row.original.record_index;
    }
    return { ...exchange, request, body, status: request.type === "submit" ? getSubmissionStatus(row) : 200 };
  });
}
