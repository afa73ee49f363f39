// The requests for atomic transfers, supply and freezing, and their validation.

import { LedgerError } from "../errors.js";
import { copyRequest, type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import type { Signer } from "../signer.js";
import type { CurrencyCache } from "./currency-cache.js";
import type { Intent } from "./intent.js";
import {
  type Amount,
  createReferencedIntent,
  getMinorUnits,
  type ReferencedRequest,
  validateIdempotencyKey,
} from "./requests.js";

/** Signs for a debited account other than the wallet's. Its message is that of `getCosigningMessage`. */
export interface Cosigner {
  account: AccountName;
  signer: Signer;
}

/**
 * `currency` is checked against the accounts concerned. If the token can read none, `amount` requires it. Then that of an
 * issuance or redemption must be the only one that the wallet issues, and that of a leg the ledger's only one.
 */
type CurrencyAmount = Amount & { currency?: string };

export type Leg = CurrencyAmount & { sender: AccountName; recipient: AccountName };

export interface AtomicTransferRequest extends ReferencedRequest {
  /** 1 to 16. They apply in order. */
  legs: readonly Leg[];
  cosigners?: readonly Cosigner[];
}

export type SupplyRequest = ReferencedRequest &
  CurrencyAmount & { account: AccountName; cosigners?: readonly Cosigner[] };

export interface FreezeRequest extends ReferencedRequest {
  account: AccountName;
}

export type CurrencyFinder = Pick<CurrencyCache, "findCurrency" | "listIssuableCodes" | "listLegCodes">;

const legCountMax = 16;
const referenceFields: FieldTypes<ReferencedRequest> = {
  idempotencyKey: parsedSeparately,
  reference: parsedSeparately,
  allowDuplicate: ["boolean"],
};
const amountFields: FieldTypes<CurrencyAmount> = {
  amount: parsedSeparately,
  minorUnits: parsedSeparately,
  currency: ["string"],
};
const legFields: FieldTypes<Leg> = { ...amountFields, sender: parsedSeparately, recipient: parsedSeparately };
const transferFields: FieldTypes<AtomicTransferRequest> = {
  ...referenceFields,
  legs: parsedSeparately,
  cosigners: parsedSeparately,
};
const freezeFields: FieldTypes<FreezeRequest> = { ...referenceFields, account: parsedSeparately };
const supplyFields: FieldTypes<SupplyRequest> = { ...freezeFields, ...amountFields, cosigners: parsedSeparately };

export async function createAtomicTransfer(
  callerRequest: AtomicTransferRequest,
  sender: number,
  currencyFinder: CurrencyFinder,
): Promise<Intent> {
  const request = copyRequest("request", callerRequest, transferFields);
  validateIdempotencyKey(request.idempotencyKey);
  if (!Array.isArray(request.legs) || request.legs.length === 0 || request.legs.length > legCountMax) {
    throw new LedgerError("request_invalid", `legs is not an array of 1 to ${legCountMax} legs`);
  }
  const requestedLegs = Array.from(request.legs, (callerLeg: Leg, index) => {
    const leg = copyRequest(`legs[${index}]`, callerLeg, legFields);
    return { leg, parties: { sender: parseAccountName(leg.sender), recipient: parseAccountName(leg.recipient) } };
  });
  const debitedIds = requestedLegs.map(({ parties }) => parties.sender);
  const cosigners = selectCosigners(request.cosigners, debitedIds, sender);
  const legs = await Promise.all(
    requestedLegs.map(async ({ leg, parties }) => ({
      ...parties,
      amount: await convertAmount(leg, Object.values(parties), currencyFinder),
    })),
  );
  await Promise.all(
    requestedLegs.map(({ leg, parties }) => checkLegCurrency(leg, Object.values(parties), sender, currencyFinder)),
  );
  return {
    ...createReferencedIntent(request, (reference) => ({ kind: "atomic_transfer", legs, reference, cosignatures: [] })),
    cosigners,
  };
}

export async function createSupplyChange(
  kind: "issue" | "redeem",
  callerRequest: SupplyRequest,
  sender: number,
  currencyFinder: CurrencyFinder,
): Promise<Intent> {
  const request = copyRequest("request", callerRequest, supplyFields);
  validateIdempotencyKey(request.idempotencyKey);
  const accountId = parseAccountName(request.account);
  const cosigners = kind === "redeem" ? selectCosigners(request.cosigners, [accountId], sender) : undefined;
  const amount = await convertAmount(request, [accountId], currencyFinder);
  // The transaction names no currency, so it applies in any that the sender issues.
  const codes = request.currency === undefined ? undefined : await currencyFinder.listIssuableCodes(sender, accountId);
  if (codes !== undefined && (codes.length === 0 || codes.some((code) => code !== request.currency))) {
    throw new LedgerError(
      "currency_invalid",
      `currency is ${request.currency}, but account ${sender} issues ${codes.join(" and ") || "no currency"}, and ` +
        `the token cannot read the currency of account ${accountId}. Use a token that covers it, or minorUnits ` +
        `without currency`,
    );
  }
  if (kind === "issue")
    return createReferencedIntent(request, (reference) => ({ kind, recipient: accountId, amount, reference }));
  return {
    ...createReferencedIntent(request, (reference) => ({
      kind,
      account_id: accountId,
      amount,
      reference,
      cosignatures: [],
    })),
    cosigners,
  };
}

export function createFreezing(request: FreezeRequest, isFrozen: boolean): Intent {
  validateFields("request_invalid", "request", request, freezeFields);
  const accountId = parseAccountName(request.account);
  return createReferencedIntent(request, (reference) => ({
    kind: "set_frozen",
    account_id: accountId,
    is_frozen: isFrozen,
    reference,
  }));
}

/** The transaction names no currency, so a leg applies in whichever its accounts have. */
async function checkLegCurrency(
  { currency }: Leg,
  accountIds: number[],
  sender: number,
  currencyFinder: CurrencyFinder,
): Promise<void> {
  const codes = currency === undefined ? undefined : await currencyFinder.listLegCodes(sender, accountIds);
  if (codes === undefined || codes.every((code) => code === currency)) return;
  throw new LedgerError(
    "currency_invalid",
    `currency is ${currency}, but the ledger has ${codes.length} currencies, and the token cannot read that of account ` +
      `${accountIds.join(" or ")}. Use a token that covers one, or minorUnits without currency`,
  );
}

async function convertAmount(
  value: CurrencyAmount,
  accountIds: number[],
  currencyFinder: CurrencyFinder,
): Promise<string> {
  if (value.amount === undefined && value.currency === undefined) return String(getMinorUnits(value, 0));
  const currency = await currencyFinder.findCurrency(accountIds, value.currency);
  if (currency === undefined && value.currency === undefined) {
    const message = `the token cannot read the currency of account ${accountIds.join(" or ")}; use minorUnits instead of amount`;
    throw new LedgerError("currency_invalid", message);
  }
  if (currency === undefined || (value.currency ?? currency.code) !== currency.code) {
    throw createArgumentError(
      "currency_invalid",
      "currency",
      value.currency,
      `${currency?.code ?? "the code"} for account ${accountIds.join(" or ")}`,
    );
  }
  return String(getMinorUnits(value, currency.decimalCount));
}

function selectCosigners(
  cosigners: readonly Cosigner[] = [],
  debitedIds: number[],
  sender: number,
): [number, Signer][] {
  if (!Array.isArray(cosigners)) throw new LedgerError("request_invalid", "cosigners is not an array");
  const signers = new Map(
    cosigners.map(({ account, signer }: Partial<Cosigner>) => [parseAccountName(account ?? ""), signer]),
  );
  const accountIds = [...new Set(debitedIds)]
    .filter((accountId) => accountId !== sender)
    .sort((left, right) => left - right);
  return accountIds.map((accountId) => {
    const signer = signers.get(accountId);
    if (typeof signer?.sign !== "function")
      throw new LedgerError("request_invalid", `cosigners has no signer for the debited account ${accountId}`);
    return [accountId, signer];
  });
}
