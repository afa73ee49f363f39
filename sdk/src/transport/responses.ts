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
import { accountProofCodec } from "../format/account.js";
import { paymentAttemptCodec } from "../format/payment-id.js";
import { format1OperationCodec, format2OperationCodec } from "../format/operation.js";
import { outcomeCodec, outcomeProofCodec } from "../format/receipt.js";
import { format2Field, transactionCodec } from "../format/transaction.js";
import { safeInteger } from "./producer.js";

const signedDecimal: Parser<string> = {
  parse(json, path) {
    if (typeof json !== "string" || !/^-?\d{1,20}$/.test(json)) throw createJsonError(path, "a decimal string");
    return json;
  },
};

/** Blocks of version 0.1.0 can have any 64-bit time. One above 2^53 is rounded; a receipt's header has it exactly. */
const timestamp: Parser<number> = {
  parse(json, path) {
    if (typeof json !== "number" || !Number.isInteger(json) || json < 0) throw createJsonError(path, "a timestamp");
    return json;
  },
};

export const handoverPage = defineResponse({ handovers: defineListParser(handoverCodec) });

export const blockReport = defineResponse({ header_hash: bytes32 });

export const headerReport = defineResponse({
  epoch: safeInteger,
  height: safeInteger,
  timestamp_ms: safeInteger,
  transaction_count: uint32,
  outcome_count: uint32,
  parent_hash: bytes32,
  ordering_id: bytes32,
  state_root: bytes32,
  outcome_root: bytes32,
  next_membership_hash: bytes32,
});

const nonceRanges = defineListParser(defineResponse({ first: uint64, last: uint64 }));

export const accountReport = defineResponse({
  pending: defineResponse({
    height: safeInteger,
    balance: uint64,
    next_nonce: uint64,
    used_nonces: nonceRanges,
    omitted_nonces: defineOptionalParser(nonceRanges),
  }),
  account_proof: accountProofCodec,
});
export type AccountReport = ValueOf<typeof accountReport>;

export const batchResponse = defineResponse({
  results: defineListParser(
    defineResponse({
      status: defineEnumeration(["unknown", "pending", "final", "expired", "conflict", "refused"]),
      resubmit: boolean,
      proof_index: defineOptionalParser(uint32),
      record_index: defineOptionalParser(uint32),
      transaction: defineOptionalParser(transactionCodec),
      code: defineOptionalParser(text),
      retry_after_ms: defineOptionalParser(safeInteger),
    }),
  ),
  proofs: defineListParser(outcomeProofCodec),
});
export type BatchResponse = ValueOf<typeof batchResponse>;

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
  /** Absent before version 0.2.1. */
  blocks: defineOptionalParser(
    defineListParser(defineResponse({ height: safeInteger, hash_prefix: defineFixedBytes(8) })),
  ),
  finalized_height: safeInteger,
  receipts: defineOptionalParser(batchResponse),
});

export const statementPage = defineResponse({
  account_id: uint32,
  currency: currencyCode,
  from_height: safeInteger,
  to_height: safeInteger,
  closed: boolean,
  /** Present if an entry may be on either side of a time bound. These heights include all such entries. */
  covering_range: defineOptionalParser(defineResponse({ from_height: safeInteger, to_height: safeInteger })),
  opening_balance: uint64,
  closing_balance: uint64,
  entries: defineListParser(defineResponse({ entry: outcomeEntry, change: signedDecimal, balance: uint64 })),
  next_cursor: defineOptionalParser(text),
});
export type StatementPage = ValueOf<typeof statementPage>;
