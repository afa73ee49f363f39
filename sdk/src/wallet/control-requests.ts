// The requests of key recovery and signers, and their validation.

import { LedgerError } from "../errors.js";
import { controlDurationMsMax, signerCountMax } from "../format/controls.js";
import { copyRequest, type FieldTypes, parsedSeparately } from "../format/fields.js";
import { type AccountName, parseAccountName } from "../format/text.js";
import type { WalletCurrency } from "../session/account-cache.js";
import type { Intent } from "./intent.js";
import {
  copyIdempotentRequest,
  createIntent,
  createRecoveryPolicy,
  encodeAccountKey,
  getMinorUnits,
  idempotentFields,
  type IdempotentRequest,
  type KeyRequest,
  type RecoveryOptions,
  type RotateKeyRequest,
  rotationFields,
  validatePositiveInteger,
} from "./requests.js";

export interface SetRecoveryRequest extends IdempotentRequest {
  /** `null` removes the recovery account. */
  recovery: RecoveryOptions | null;
}

export interface RecoveryKeyRequest extends RotateKeyRequest {
  /** The account that gets `newKey`. */
  account: AccountName;
}

export interface CancelRecoveryRequest extends IdempotentRequest {
  /** The default is the wallet's own. */
  account?: AccountName;
}

export interface HotKeyOptions {
  /** 32 bytes, or the text of `formatPublicKey`. */
  publicKey: Uint8Array | string;
  /** What it may pay in each period: a decimal in the wallet's currency. */
  limit: string;
  /** Periods start at the multiples of it in Unix time. At most 366 days. */
  periodMs: number;
}

export interface SetSignersRequest extends IdempotentRequest {
  /** At most 16 public keys. */
  signers: readonly (Uint8Array | string)[];
  threshold: number;
  hotKey?: HotKeyOptions;
}

const recoveryFields: FieldTypes<SetRecoveryRequest> = { ...idempotentFields, recovery: parsedSeparately };
const cancellationFields: FieldTypes<CancelRecoveryRequest> = { ...idempotentFields, account: parsedSeparately };
const keyStepFields: FieldTypes<RecoveryKeyRequest> = { ...cancellationFields, newKey: parsedSeparately };
const hotKeyFields: FieldTypes<HotKeyOptions> = {
  publicKey: parsedSeparately,
  limit: ["string"],
  periodMs: ["number"],
};
const signerFields: FieldTypes<SetSignersRequest> = {
  ...idempotentFields,
  signers: ["object"],
  threshold: ["number"],
  hotKey: ["object"],
};

const noHotKey = { hot_key_limit: "0", hot_key_period_ms: "0" };

export function createRecoveryChange(callerRequest: SetRecoveryRequest, sender: number): Intent {
  const request = copyIdempotentRequest(callerRequest, recoveryFields);
  if (request.recovery === null) return createIntent(request, { kind: "set_recovery" });
  const policy = createRecoveryPolicy(request.recovery);
  if (policy.recovery_account === sender)
    throw new LedgerError("request_invalid", "recovery.account is the wallet's own");
  return createIntent(request, { kind: "set_recovery", policy });
}

export function createRecoveryKeyStep(
  kind: "request_recovery" | "complete_recovery",
  callerRequest: RecoveryKeyRequest,
): Intent {
  const request = copyIdempotentRequest(callerRequest, keyStepFields);
  return createIntent(request, {
    kind,
    account_id: parseAccountName(request.account),
    new_key: encodeAccountKey("newKey", request.newKey),
  });
}

export function createRecoveryCancellation(callerRequest: CancelRecoveryRequest, sender: number): Intent {
  const request = copyIdempotentRequest(callerRequest, cancellationFields);
  return createIntent(request, { kind: "cancel_recovery", account_id: parseAccountName(request.account ?? sender) });
}

function encodeSigners(signers: SetSignersRequest["signers"]): string[] {
  if (!Array.isArray(signers)) throw new LedgerError("request_invalid", "signers is not an array");
  validatePositiveInteger("signers.length", signers.length, signerCountMax);
  const keys = Array.from(signers, (key: Uint8Array | string, index) =>
    encodeAccountKey(`signers[${index}]`, key),
  ).sort();
  if (new Set(keys).size < keys.length) throw new LedgerError("request_invalid", "signers has a key twice");
  return keys;
}

export async function createSignerChange(
  callerRequest: SetSignersRequest,
  fetchCurrency: (request: KeyRequest) => Promise<WalletCurrency>,
): Promise<Intent> {
  const request = copyIdempotentRequest(callerRequest, signerFields);
  const policy = { keys: encodeSigners(request.signers), threshold: request.threshold, ...noHotKey };
  validatePositiveInteger("threshold", policy.threshold, policy.keys.length);
  // Without a limit, the account's own key has no authority, so any serves.
  if (request.hotKey === undefined)
    return createIntent(request, { kind: "set_signers", policy, new_key: policy.keys[0] as string });
  const { publicKey, limit, periodMs } = copyRequest("hotKey", request.hotKey, hotKeyFields);
  const key = encodeAccountKey("hotKey.publicKey", publicKey);
  if (policy.keys.includes(key))
    throw new LedgerError("request_invalid", "hotKey is also a signer, so it could do more than pay");
  validatePositiveInteger("hotKey.periodMs", periodMs, controlDurationMsMax);
  const { decimalCount } = await fetchCurrency(request);
  policy.hot_key_limit = String(getMinorUnits({ amount: limit }, decimalCount));
  policy.hot_key_period_ms = String(periodMs);
  return createIntent(request, { kind: "set_signers", policy, new_key: key });
}

export function createSignerRemoval(callerRequest: RotateKeyRequest): Intent {
  const request = copyIdempotentRequest(callerRequest, rotationFields);
  const policy = { keys: [], threshold: 0, ...noHotKey };
  return createIntent(request, { kind: "set_signers", policy, new_key: encodeAccountKey("newKey", request.newKey) });
}
