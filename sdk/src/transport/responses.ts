// The response schemas of docs/openapi.yaml.

import { handoverCodec } from "../format/chain.js";
import {
  boolean,
  bytes32,
  createJsonError,
  currencyCode,
  defineEnumeration,
  defineFixedBytes,
  defineListParser,
  defineOptionalParser,
  defineResponse,
  parseObject,
  type Parser,
  text,
  uint32,
  uint64,
  type ValueOf,
} from "../format/codec.js";
import { accountProofCodec, idProofCodec } from "../format/account.js";
import { paymentAttemptCodec } from "../format/payment-id.js";
import { format1OperationCodec, format2OperationCodec } from "../format/operation.js";
import { outcomeCodec, outcomeProofCodec } from "../format/receipt.js";
import { format2Field, transactionCodec } from "../format/transaction.js";
import { safeInteger } from "./producer.js";

/** Blocks of version 0.1.0 can have any 64-bit time. One above 2^53 is rounded; a receipt's header has it exactly. */
const timestamp: Parser<number> = {
  parse(json, path) {
    if (typeof json !== "number" || !Number.isInteger(json) || json < 0) throw createJsonError(path, "a timestamp");
    return json;
  },
};

export const handoverPage = defineResponse({ handovers: defineListParser(handoverCodec) });

export const accountReport = defineResponse({
  pending: defineResponse({ balance: uint64 }),
  account_proof: accountProofCodec,
});

const receiptFields = {
  proof_index: defineOptionalParser(uint32),
  record_index: defineOptionalParser(uint32),
  transaction: defineOptionalParser(transactionCodec),
};
const receiptReference = defineResponse(receiptFields);
export type ReceiptReference = ValueOf<typeof receiptReference>;

export const batchResponse = defineResponse({
  results: defineListParser(
    defineResponse({
      status: defineEnumeration(["unknown", "pending", "final", "expired", "conflict", "refused"]),
      resubmit: boolean,
      ...receiptFields,
      /** The transaction that an import names for the row's id. */
      original: defineOptionalParser(receiptReference),
      id_proof_index: defineOptionalParser(uint32),
      code: defineOptionalParser(text),
      retry_after_ms: defineOptionalParser(safeInteger),
    }),
  ),
  proofs: defineListParser(outcomeProofCodec),
  id_proofs: defineOptionalParser(defineListParser(idProofCodec)),
});
export type BatchResponse = ValueOf<typeof batchResponse>;
export type BatchRow = BatchResponse["results"][number];

const posting = defineResponse({
  debited_account: defineOptionalParser(uint32),
  credited_account: defineOptionalParser(uint32),
  amount: uint64,
  currency: currencyCode,
});

const entryFields = {
  height: safeInteger,
  index: uint32,
  time_ms: timestamp,
  /** With latest_time_ms, the range of the true time. Present only if time_ms is an estimate. */
  earliest_time_ms: defineOptionalParser(timestamp),
  latest_time_ms: defineOptionalParser(timestamp),
  transaction_hash: bytes32,
  sender: uint32,
  format: defineOptionalParser(format2Field),
  /** An entry has either a `nonce` or a `payment`. */
  nonce: defineOptionalParser(uint64),
  payment: defineOptionalParser(paymentAttemptCodec),
  outcome: outcomeCodec,
  opened_account: defineOptionalParser(uint32),
  /** What an applied outcome has moved. Format 1 signs no currency, so its currencies are the producer's claims. */
  postings: defineOptionalParser(defineListParser(posting)),
};
const format1Entry = defineResponse({ ...entryFields, operation: format1OperationCodec });
const format2Entry = defineResponse({ ...entryFields, operation: format2OperationCodec });
export type OutcomeEntry = ValueOf<typeof format2Entry>;

const outcomeEntry: Parser<OutcomeEntry> = {
  parse: (json, path) => (parseObject(json, path).format === undefined ? format1Entry : format2Entry).parse(json, path),
};

export const outcomePage = defineResponse({
  outcomes: defineListParser(outcomeEntry),
  next_cursor: text,
  blocks: defineListParser(defineResponse({ height: safeInteger, hash_prefix: defineFixedBytes(8) })),
  receipts: defineOptionalParser(batchResponse),
});

export const statementSummary = defineResponse({
  from_height: safeInteger,
  to_height: safeInteger,
  closed: boolean,
  /** Present if an entry may be on either side of a time bound. These heights include all such entries. */
  covering_range: defineOptionalParser(defineResponse({ from_height: safeInteger, to_height: safeInteger })),
  opening_balance: uint64,
  closing_balance: uint64,
});
export type StatementSummary = ValueOf<typeof statementSummary>;
