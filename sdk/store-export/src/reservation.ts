/** What a store has bound an idempotency key to. Another transaction may have used the nonce. */
export interface Reservation {
  /** "CHAIN_ID/ACCOUNT_ID". A longer one has a wallet's internal records. */
  walletId: string;
  idempotencyKey: string;
  /** In hexadecimal: the operation in format 1, and then any 2-byte tag. */
  operation: string;
  nonce: string;
}

export const csvHeader = "key,key_hex,nonce,operation,key_tag";

const nonceMax = 2n ** 64n - 2n;
const tagSize = 2;
const legSize = 16;
const atomicTransferKind = 6;
/** By kind, for those that the SDK sent: the size without cosignatures, legs and tag. */
const operationSizes = new Map([
  [0, 29],
  [1, 36],
  [2, 33],
  [atomicTransferKind, 25],
  [7, 29],
  [8, 33],
  [9, 22],
]);

/** The CSV reader trims fields, and a spreadsheet evaluates or rewrites some, so other keys are written in hexadecimal. */
const plainKeyPattern = /^[A-Za-z][\w./:#-]*$/;

export function formatRow({ idempotencyKey, operation, nonce }: Reservation): string {
  const createError = (field: string) => new Error(`the ${field} of key ${JSON.stringify(idempotencyKey)} is invalid`);
  if (!/^\d{1,20}$/.test(nonce) || BigInt(nonce) > nonceMax) throw createError("nonce");
  const bytes = Buffer.from(operation, "hex");
  const legCount = bytes[0] === atomicTransferKind && bytes.length > 4 ? bytes.readUInt32LE(1) : 0;
  const size = (operationSizes.get(bytes[0] ?? -1) ?? NaN) + legSize * legCount;
  if (2 * bytes.length !== operation.length || ![size, size + tagSize].includes(bytes.length))
    throw createError("operation");
  const keyFields = plainKeyPattern.test(idempotencyKey)
    ? [idempotencyKey, ""]
    : ["", Buffer.from(idempotencyKey).toString("hex")];
  const tag = bytes.length === size ? "" : bytes.readUInt16BE(size);
  return [...keyFields, nonce, bytes.toString("hex", 0, size), tag].join(",");
}
