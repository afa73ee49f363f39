// The operations of docs/internals/ledger.md, in both transaction formats.

import {
  absent,
  boolean,
  bytes32,
  type Codec,
  createJsonError,
  currencyCode,
  defineDefaulted,
  defineFixedBytes,
  defineList,
  defineOptional,
  definePrefixed,
  defineStructure,
  defineVariant,
  uint32,
  uint64,
  type ValueOf,
} from "./codec.js";
import { recoveryPolicyCodec, signerPolicyCodec } from "./controls.js";
import { membershipChangeCodec } from "./membership.js";
import { paymentAttemptCodec, paymentIdCodec } from "./payment-id.js";
import { registryChangeCodec } from "./registry.js";
import { reservationCodec } from "./reservation.js";

export const signatureCodec = defineFixedBytes(64);
/** The count of keys in an authorization of format 2. */
export const authorizationKeyCount = 1;
const reference = defineFixedBytes(16);
const noFields = defineStructure({});

/** A failed opening can have any 3 bytes. Producers write them in hexadecimal unless they are ASCII. */
const requestedCurrency: Codec<string> = {
  parse(json, path) {
    if (typeof json === "string" && (Buffer.byteLength(json) === 3 || /^[0-9a-f]{6}$/.test(json))) return json;
    throw createJsonError(path, "a string of 3 bytes, or 6 lowercase hexadecimal digits");
  },
  write(writer, value) {
    writer.append(3, (buffer, offset) => buffer.write(value, offset, 3, value.length === 6 ? "hex" : "utf8"));
  },
};

function defineCommonFields(format: 1 | 2) {
  const defineFormat2Field = <Value>(codec: Codec<Value>): Codec<Value | undefined> => (format === 2 ? codec : absent);
  const currency = defineFormat2Field(currencyCode);
  const cosignatures = defineList(
    defineStructure({
      account_id: uint32,
      payment: defineFormat2Field(defineOptional(paymentAttemptCodec)),
      public_key: definePrefixed(format === 2 ? [authorizationKeyCount] : [], bytes32),
      signature: signatureCodec,
    }),
  );
  const legs = defineList(defineStructure({ sender: uint32, recipient: uint32, amount: uint64, currency }));
  return { currency, cosignatures, legs, optionalCosignatures: defineFormat2Field(defineDefaulted(cosignatures, [])) };
}

/** Defines the kinds that both formats have, in the order of their tags. */
function defineCommonKinds(format: 1 | 2) {
  const { currency, cosignatures, legs, optionalCosignatures } = defineCommonFields(format);
  return {
    transfer: defineStructure({ recipient: uint32, amount: uint64, reference, currency }),
    open_account: defineStructure({ owner_key: bytes32, currency: requestedCurrency }),
    rotate_key: defineStructure({ new_key: bytes32 }),
    cancel_nonces: defineStructure({ last_nonce: uint64 }),
    change_membership: defineStructure({ change: membershipChangeCodec }),
    salt_accounts: defineStructure({ first_account: uint32, last_account: uint32 }),
    atomic_transfer: defineStructure({ legs, reference, cosignatures }),
    issue: defineStructure({
      recipient: uint32,
      amount: uint64,
      reference,
      cosignatures: optionalCosignatures,
      currency,
    }),
    redeem: defineStructure({ account_id: uint32, amount: uint64, reference, cosignatures, currency }),
    set_frozen: defineStructure({ account_id: uint32, is_frozen: boolean, reference }),
    change_registry: registryChangeCodec,
  };
}

const importedIdCodec = defineStructure({
  id: paymentIdCodec,
  original: defineOptional(defineStructure({ sender: uint32, nonce: uint64 })),
});

const format2Fields = defineCommonFields(2);

/** Kind 16, `start_generation`, has no outcome, so no client reads it. It only keeps its number here. */
export const format2OperationCodec = defineVariant({
  ...defineCommonKinds(2),
  abort_attempt: noFields,
  cancel_id: noFields,
  begin_import: noFields,
  import_ids: defineStructure({ ids: defineList(importedIdCodec) }),
  enable_ids: noFields,
  start_generation: noFields,
  enable_entry_count: noFields,
  reserve: defineStructure({
    recipient: uint32,
    resolver: uint32,
    amount: uint64,
    valid_for_ms: uint64,
    reference,
    currency: currencyCode,
  }),
  capture_reservation: defineStructure({
    reservation: reservationCodec,
    amount: uint64,
    legs: format2Fields.legs,
    cosignatures: format2Fields.cosignatures,
  }),
  void_reservation: defineStructure({ reservation: reservationCodec }),
  expire_reservation: defineStructure({ reservation: reservationCodec }),
  set_recovery: defineStructure({ policy: defineOptional(recoveryPolicyCodec) }),
  request_recovery: defineStructure({ account_id: uint32, new_key: bytes32 }),
  cancel_recovery: defineStructure({ account_id: uint32 }),
  complete_recovery: defineStructure({ account_id: uint32, new_key: bytes32 }),
  set_signers: defineStructure({ policy: signerPolicyCodec, new_key: bytes32 }),
  open_recoverable_account: defineStructure({
    owner_key: bytes32,
    currency: currencyCode,
    policy: recoveryPolicyCodec,
  }),
});
/** Only format 2 has the `currency` of an amount, and the `payment` of a cosignature. */
export type Operation = ValueOf<typeof format2OperationCodec>;
export type Cosignature = Extract<Operation, { kind: "redeem" }>["cosignatures"][number];

export const format1OperationCodec: Codec<Operation> = defineVariant(defineCommonKinds(1));

/** A movement of money. Without a debited account it raises the supply, and without a credited one it lowers it. */
export interface Posting {
  debitedAccount?: number;
  creditedAccount?: number;
  minorUnits: bigint;
  /** Absent in format 1. */
  currency?: string;
}

/** Returns what `operation` moves if it applies, in order. */
export function listPostings(sender: number, operation: Operation): Posting[] {
  const createPosting = (
    debitedAccount: number | undefined,
    creditedAccount: number | undefined,
    { amount, currency }: { amount: string; currency?: string },
  ) => ({ debitedAccount, creditedAccount, minorUnits: BigInt(amount), currency });
  switch (operation.kind) {
    case "transfer":
      return [createPosting(sender, operation.recipient, operation)];
    case "atomic_transfer":
      return operation.legs.map((leg) => createPosting(leg.sender, leg.recipient, leg));
    case "capture_reservation": {
      const { payer, recipient, currency } = operation.reservation;
      const legs = [{ sender: payer, recipient, amount: operation.amount, currency }, ...operation.legs];
      return legs.map((leg) => createPosting(leg.sender, leg.recipient, leg));
    }
    case "issue":
      return [createPosting(undefined, operation.recipient, operation)];
    case "redeem":
      return [createPosting(operation.account_id, undefined, operation)];
    default:
      return [];
  }
}

export function listCosignatures(operation: Operation): Cosignature[] {
  return ("cosignatures" in operation && operation.cosignatures) || [];
}

/** A kind without cosignatures is returned unchanged. */
export function mapCosignatures(
  operation: Operation,
  convert: (cosignatures: Cosignature[]) => Cosignature[],
): Operation {
  const cosignatures = listCosignatures(operation);
  return cosignatures.length === 0 ? operation : ({ ...operation, cosignatures: convert(cosignatures) } as Operation);
}
