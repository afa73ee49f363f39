// The rules of signers, hot keys and key recovery, from docs/internals/ledger.md.
import type { AccountControls, ControlOperation, Hex, Outcome, SignerState, Transaction } from "../format/api.js";
import { listCosignatures, listPostings } from "../format/transaction.js";

export interface ControlledWallet {
  key: Hex;
  controls: AccountControls;
}

export interface BlockTime {
  timestampMs: number;
  height: number;
  /** Absent before rules version 4. */
  activeClock?: { pausedMs: number; marginMs: number };
}

const HOT_KEY_KINDS = [
  "transfer",
  "atomic_transfer",
  "abort_attempt",
  "cancel_id",
  "reserve",
  "capture_reservation",
  "void_reservation",
];

/** Returns the authority of the key with which `accountId`, which is `wallet`, signs `transaction`. */
export function findAuthority(
  transaction: Transaction,
  accountId: number,
  wallet: ControlledWallet,
): "full" | "hot_key" | undefined {
  const signer =
    accountId === transaction.sender
      ? transaction
      : listCosignatures(transaction.operation).find(({ account_id }) => account_id === accountId);
  const policy = wallet.controls.signers?.policy;
  if (!signer) return undefined;
  if (!policy) return signer.public_key === wallet.key ? "full" : undefined;
  const isHotKey = signer.public_key === wallet.key && policy.hot_key_limit !== "0";
  if (!isHotKey && !policy.keys.includes(signer.public_key)) return undefined;
  const approvals = (transaction.approvals ?? []).filter(({ account_id }) => account_id === accountId);
  const keys = [signer, ...approvals].map(({ public_key }) => public_key);
  if (policy.keys.filter((key) => keys.includes(key)).length >= policy.threshold) return "full";
  return isHotKey ? "hot_key" : undefined;
}

export function maySend(transaction: Transaction, wallet: ControlledWallet): boolean {
  const { kind } = transaction.operation;
  const authority = findAuthority(transaction, transaction.sender, wallet);
  return (
    kind === "expire_reservation" || authority === "full" || (authority === "hot_key" && HOT_KEY_KINDS.includes(kind))
  );
}

/** Returns the signers after `transaction`, whose `spent_amount` may exceed the limit, or undefined if its hot key spends nothing. */
export function chargeHotKey(
  transaction: Transaction,
  accountId: number,
  wallet: ControlledWallet,
  timestampMs: number,
): SignerState | undefined {
  const { signers } = wallet.controls;
  const { operation } = transaction;
  if (!signers || findAuthority(transaction, accountId, wallet) !== "hot_key") return undefined;
  const amount = listPostings(transaction)
    .slice(Number(operation.kind === "capture_reservation"))
    .filter(({ debitedId }) => debitedId === accountId)
    .reduce((sum, posting) => sum + posting.amount, operation.kind === "reserve" ? BigInt(operation.amount) : 0n);
  if (amount === 0n) return undefined;
  const startMs = timestampMs - (timestampMs % Number(signers.policy.hot_key_period_ms));
  return startMs > Number(signers.period_start_ms)
    ? { ...signers, period_start_ms: String(startMs), spent_amount: String(amount) }
    : { ...signers, spent_amount: String(BigInt(signers.spent_amount) + amount) };
}

export function exceedsLimit(signers: SignerState | undefined): boolean {
  return signers !== undefined && BigInt(signers.spent_amount) > BigInt(signers.policy.hot_key_limit);
}

/** Returns `wallet` after a `set_signers`. */
export function replaceSigners(
  { controls }: ControlledWallet,
  { policy, new_key: key }: ControlOperation & { kind: "set_signers" },
): ControlledWallet {
  const signers = policy.threshold > 0 ? { policy, period_start_ms: "0", spent_amount: "0" } : undefined;
  return { key, controls: { ...controls, signers } };
}

/** Executes a request, cancellation or completion on the `wallet` that it names. */
export function applyRecoveryStep(
  { sender, generation = "0" }: Transaction,
  operation: Extract<ControlOperation, { account_id: number }>,
  wallet: ControlledWallet | undefined,
  isSenderFrozen: boolean,
  { timestampMs, height, activeClock }: BlockTime,
): Outcome {
  const activeTimeMs = timestampMs - (activeClock?.pausedMs ?? 0);
  const recovery = wallet?.controls.recovery;
  const isOwnCancellation = operation.kind === "cancel_recovery" && sender === operation.account_id;
  if (!isOwnCancellation && recovery?.policy.recovery_account !== sender) return "not_recovery_account";
  if (!wallet || !recovery) return "recovery_not_requested";
  const { policy, request } = recovery;
  if (operation.kind === "cancel_recovery") {
    wallet.controls.recovery = { policy };
    return request ? "applied" : "recovery_not_requested";
  }
  if (isSenderFrozen) return "sender_frozen";
  const { new_key } = operation;
  if (operation.kind === "request_recovery") {
    const due_time_ms = String(activeTimeMs + Number(policy.delay_ms));
    wallet.controls.recovery = {
      policy,
      request: { new_key, generation, due_time_ms, due_height: String(height + policy.delay_block_count) },
    };
    return "applied";
  }
  if (request?.new_key !== new_key || request.generation !== generation) return "recovery_not_requested";
  const dueTimeMs = Number(request.due_time_ms) + (activeClock?.marginMs ?? 0);
  if (activeTimeMs < dueTimeMs || height < Number(request.due_height)) return "recovery_delay_pending";
  wallet.key = new_key;
  wallet.controls = { recovery: { policy } };
  return "applied";
}
