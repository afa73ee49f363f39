// The requests for atomic transfers, supply and freezing, and their validation.

import { LedgerError } from "../errors.js";
import { copyRequest, type FieldTypes, parsedSeparately } from "../format/fields.js";
import { derivePaymentId } from "../format/payment-id.js";
import { encodePublicKey } from "../format/public-key.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import type { WalletCurrency } from "../session/account-cache.js";
import { copyApprovers, type Signer } from "../signer.js";
import type { CosigningParty, Intent } from "./intent.js";
import {
  type Amount,
  amountFields,
  copyIdempotentRequest,
  createReferencedIntent,
  getMinorUnits,
  type KeyRequest,
  type ReferencedRequest,
  referencedFields,
  validateAttempt,
} from "./requests.js";

/** Signs for an account other than the wallet's. Its message is that of `getCosigningMessage`. */
export interface Cosigner {
  account: AccountName;
  signer: Signer;
  /** Further signers of the account, as in `WalletOptions`. */
  approvers?: readonly Signer[];
  /** The cosigner's own key for the operation. It applies at most once, whichever wallet sends it. */
  idempotencyKey: string;
  /** The open attempt of that key. The default is 0; it is higher only if the cosigner has itself sent a failed one. */
  attempt?: number;
}

/** `currency` is checked against the accounts concerned. If the token can read none of them, it is required. */
type CurrencyAmount = Amount & { currency?: string };

export type Leg = CurrencyAmount & { sender: AccountName; recipient: AccountName };

export interface AtomicTransferRequest extends ReferencedRequest {
  /** 1 to 16. They apply in order. */
  legs: readonly Leg[];
  /** Each debited account other than the wallet's, and any other whose key must be unused. */
  cosigners?: readonly Cosigner[];
}

export type SupplyRequest = ReferencedRequest &
  CurrencyAmount & { account: AccountName; cosigners?: readonly Cosigner[] };

export interface FreezeRequest extends ReferencedRequest {
  account: AccountName;
}

export interface RequestContext {
  chainId: string;
  sender: number;
  /** Returns the currency of the first readable account, or else that of `code` if the ledger has it. */
  findCurrency(request: KeyRequest, accountIds: number[], code?: string): Promise<WalletCurrency | undefined>;
}

export const legCountMax = 16;
const cosignerCountMax = 16;
const legFields: FieldTypes<Leg> = { ...amountFields, sender: parsedSeparately, recipient: parsedSeparately };
const transferFields: FieldTypes<AtomicTransferRequest> = {
  ...referencedFields,
  legs: parsedSeparately,
  cosigners: parsedSeparately,
};
const freezeFields: FieldTypes<FreezeRequest> = { ...referencedFields, account: parsedSeparately };
const supplyFields: FieldTypes<SupplyRequest> = { ...freezeFields, ...amountFields, cosigners: parsedSeparately };
const cosignerFields: FieldTypes<Cosigner> = {
  account: parsedSeparately,
  signer: ["object"],
  approvers: ["object"],
  idempotencyKey: parsedSeparately,
  attempt: ["number"],
};

export async function createAtomicTransfer(
  callerRequest: AtomicTransferRequest,
  context: RequestContext,
): Promise<Intent> {
  const request = copyIdempotentRequest(callerRequest, transferFields);
  const { legs, cosigners } = await convertLegs(request, { countMin: 1, countMax: legCountMax }, context);
  return {
    ...createReferencedIntent(request, (reference) => ({ kind: "atomic_transfer", legs, reference, cosignatures: [] })),
    cosigners,
  };
}

/** Copies the legs and cosigners before its first `await`. */
export async function convertLegs(
  request: AtomicTransferRequest,
  { countMin, countMax }: { countMin: number; countMax: number },
  context: RequestContext,
) {
  if (!Array.isArray(request.legs) || request.legs.length < countMin || request.legs.length > countMax) {
    throw new LedgerError("request_invalid", `legs is not an array of ${countMin} to ${countMax} legs`);
  }
  const requestedLegs = Array.from(request.legs, (callerLeg: Leg, index) => {
    const leg = copyRequest(`legs[${index}]`, callerLeg, legFields);
    return { leg, parties: { sender: parseAccountName(leg.sender), recipient: parseAccountName(leg.recipient) } };
  });
  const cosigners = parseCosigners(
    request,
    requestedLegs.map(({ parties }) => parties.sender),
    context,
  );
  const legs = await Promise.all(
    requestedLegs.map(async ({ leg, parties }) => ({
      ...parties,
      ...(await convertAmount(request, leg, Object.values(parties), context)),
    })),
  );
  return { legs, cosigners };
}

export async function createSupplyChange(
  kind: "issue" | "redeem",
  callerRequest: SupplyRequest,
  context: RequestContext,
): Promise<Intent> {
  const request = copyIdempotentRequest(callerRequest, supplyFields);
  const accountId = parseAccountName(request.account);
  const cosigners = parseCosigners(request, kind === "redeem" ? [accountId] : [], context);
  const amount = await convertAmount(request, request, [accountId], context);
  const intent = createReferencedIntent(request, (reference) =>
    kind === "issue"
      ? { kind, recipient: accountId, ...amount, reference }
      : { kind, account_id: accountId, ...amount, reference, cosignatures: [] },
  );
  return { ...intent, cosigners };
}

export function createFreezing(callerRequest: FreezeRequest, isFrozen: boolean): Intent {
  const request = copyIdempotentRequest(callerRequest, freezeFields);
  const accountId = parseAccountName(request.account);
  return createReferencedIntent(request, (reference) => ({
    kind: "set_frozen",
    account_id: accountId,
    is_frozen: isFrozen,
    reference,
  }));
}

export async function convertAmount(
  request: KeyRequest,
  value: CurrencyAmount,
  accountIds: number[],
  context: RequestContext,
): Promise<{ amount: string; currency: string }> {
  const accounts = `account ${accountIds.join(" or ")}`;
  const currency = await context.findCurrency(request, accountIds, value.currency);
  if (currency === undefined && value.currency === undefined) {
    throw new LedgerError(
      "currency_invalid",
      `currency is required, because ${accounts} does not exist or the token cannot read it`,
    );
  }
  if (currency === undefined || (value.currency ?? currency.code) !== currency.code) {
    throw createArgumentError(
      "currency_invalid",
      "currency",
      value.currency,
      `${currency?.code ?? "the code"} for ${accounts}`,
    );
  }
  return { amount: String(getMinorUnits(value, currency.decimalCount)), currency: currency.code };
}

/** The list may include the sender with the request's key, so that all parties can pass the same one. */
function parseCosigners(
  { idempotencyKey, cosigners = [] }: KeyRequest & { cosigners?: readonly Cosigner[] },
  debitedIds: number[],
  { chainId, sender }: RequestContext,
): CosigningParty[] {
  if (!Array.isArray(cosigners)) throw new LedgerError("request_invalid", "cosigners is not an array");
  const parties = new Map<number, CosigningParty>();
  for (const [index, cosigner] of Array.from<Cosigner>(cosigners).entries()) {
    const party = parseCosigner(`cosigners[${index}]`, cosigner, chainId);
    if (parties.has(party.accountId))
      throw new LedgerError("request_invalid", `cosigners has account ${party.accountId} twice`);
    parties.set(party.accountId, party);
  }
  const senderId = parties.get(sender)?.payment.id;
  if (senderId !== undefined && senderId !== derivePaymentId(chainId, sender, idempotencyKey)) {
    throw new LedgerError(
      "request_invalid",
      `cosigners has the wallet's account ${sender} with another idempotencyKey than the request`,
    );
  }
  parties.delete(sender);
  const missingId = debitedIds.find((accountId) => accountId !== sender && !parties.has(accountId));
  if (missingId !== undefined)
    throw new LedgerError("request_invalid", `cosigners has no signer for the debited account ${missingId}`);
  if (parties.size > cosignerCountMax)
    throw new LedgerError("request_invalid", `cosigners has over ${cosignerCountMax} other accounts`);
  return [...parties.values()].sort((left, right) => left.accountId - right.accountId);
}

function parseCosigner(name: string, cosigner: Partial<Cosigner>, chainId: string): CosigningParty {
  const { account, signer, approvers, idempotencyKey, attempt = 0 } = copyRequest(name, cosigner, cosignerFields);
  if (typeof signer?.sign !== "function") throw new LedgerError("request_invalid", `${name}.signer is not a Signer`);
  if (idempotencyKey === undefined) {
    throw new LedgerError(
      "request_invalid",
      `${name}.idempotencyKey is missing. Without it, the operation could apply once from each party's wallet`,
    );
  }
  encodePublicKey(`${name}.signer.publicKey`, signer.publicKey);
  validateAttempt(`${name}.attempt`, attempt);
  const accountId = parseAccountName(account ?? "");
  return {
    accountId,
    signer,
    approvers: copyApprovers("request_invalid", `${name}.approvers`, approvers),
    idempotencyKey,
    payment: { id: derivePaymentId(chainId, accountId, idempotencyKey), attempt },
  };
}
