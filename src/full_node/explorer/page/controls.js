// The fields that describe signers and key recovery, for an account and for a transaction.

import { fetchJson, fetchPaymentData } from "./api.js";
import { createCode, createElement } from "./dom.js";
import { createAccountLink } from "./entries.js";
import { formatCount, formatExactDuration, formatPublicKey, formatTime } from "./format.js";

/** @param {string} key In hexadecimal. */
function createKeyCode(key) {
  return createCode(formatPublicKey(key));
}

/** @param {any} policy A RecoveryPolicy of the HTTP API. */
function describeRecoveryPolicy(policy) {
  return {
    "Recovery account": createAccountLink(policy.recovery_account),
    "Recovery delay": `${formatExactDuration(policy.delay_ms)} and ${formatCount(policy.delay_block_count)} blocks`,
  };
}

/**
 * @param {any} policy A SignerPolicy of the HTTP API.
 * @param {string} key The account's own key.
 * @param {string} limitText
 */
function describeSignerPolicy({ keys, threshold, hot_key_period_ms: periodMs }, key, limitText) {
  const hasHotKey = periodMs !== "0";
  return {
    Signers: `${threshold} of ${keys.length}`,
    ...Object.fromEntries(
      keys.map((/** @type {string} */ signer, /** @type {number} */ index) => [
        `Signer ${index + 1}`,
        createKeyCode(signer),
      ]),
    ),
    "Hot key": hasHotKey ? createKeyCode(key) : "None",
    "Hot key's limit": hasHotKey ? `${limitText} every ${formatExactDuration(periodMs)}` : undefined,
  };
}

/** @param {any} request A RecoveryRequest of the HTTP API, which a later generation voids. */
async function isCurrent(request) {
  const { generations = [] } = (await fetchPaymentData("v1/registry")).proof.registry;
  return BigInt(request.generation) >= BigInt(generations.at(-1)?.number ?? 0);
}

/**
 * @param {any} account
 * @param {(minorUnits: string) => string} formatMoney
 */
export async function describeAccountControls({ key, controls: { signers, recovery } = {} }, formatMoney) {
  const request = recovery?.request && (await isCurrent(recovery.request)) ? recovery.request : undefined;
  const offsetMs = request ? (await fetchJson("v1/status")).recovery_time_offset_ms : undefined;
  const dueTimeText = offsetMs === undefined ? "" : `${formatTime(Number(request.due_time_ms) + offsetMs)} and `;
  const hasSpent = signers !== undefined && signers.spent_amount !== "0";
  return {
    ...(signers
      ? describeSignerPolicy(signers.policy, key, formatMoney(signers.policy.hot_key_limit))
      : { "Public key": createKeyCode(key) }),
    "Hot key's payments": hasSpent
      ? `${formatMoney(signers.spent_amount)} in the period from ${formatTime(Number(signers.period_start_ms))}`
      : undefined,
    ...(recovery && describeRecoveryPolicy(recovery.policy)),
    "Recovery request":
      request &&
      createElement(
        "span",
        "warning",
        `The key can be replaced from ${dueTimeText}height ${formatCount(BigInt(request.due_height))} on, unless the owner cancels`,
      ),
    "Requested key": request && createKeyCode(request.new_key),
  };
}

/**
 * @param {any} entry A result of `describeEntry`. Only one from a receipt has `approvals`.
 * @param {string} limitText
 */
export function describeTransactionControls({ operation: { kind, policy, new_key: key }, approvals = [] }, limitText) {
  const hasSigners = kind === "set_signers" && policy.threshold > 0;
  return {
    ...(hasSigners ? describeSignerPolicy(policy, key, limitText) : { "New key": key && createKeyCode(key) }),
    ...(kind === "set_recovery" && { "Recovery account": "None" }),
    ...(policy?.delay_ms && describeRecoveryPolicy(policy)),
    ...Object.fromEntries(
      approvals.map((/** @type {any} */ approval, /** @type {number} */ index) => [
        `Approval ${index + 1}`,
        createKeyCode(approval.public_key),
      ]),
    ),
  };
}
