// The encodings of signers and key recovery, from docs/reference/formats.md.
import type {
  ControlOperation,
  Genesis,
  Operation,
  RecoveryPolicy,
  RecoveryState,
  SignerPolicy,
  SignerState,
} from "./api.js";
import { encodeList, encodeOptional, encodeUint32, encodeUint64, parseHex } from "./encoding.js";

/** In the order of their encoding. */
export const CONTROL_KINDS = [
  "set_recovery",
  "request_recovery",
  "cancel_recovery",
  "complete_recovery",
  "set_signers",
  "open_recoverable_account",
] as const;

export function isControlOperation(operation: Operation): operation is ControlOperation {
  return CONTROL_KINDS.some((kind) => kind === operation.kind);
}

export function isOpening(operation: Operation): operation is Extract<Operation, { owner_key: string }> {
  return "owner_key" in operation;
}

function encodeRecoveryPolicy({ recovery_account, delay_ms, delay_block_count }: RecoveryPolicy): Buffer[] {
  return [encodeUint32(recovery_account), encodeUint64(delay_ms), encodeUint32(delay_block_count)];
}

function encodeSignerPolicy({ keys, threshold, hot_key_limit, hot_key_period_ms }: SignerPolicy): Buffer[] {
  return [
    encodeList(keys, (key) => [parseHex(key)]),
    encodeUint32(threshold),
    ...[hot_key_limit, hot_key_period_ms].map(encodeUint64),
  ];
}

export function encodeRecoveryState({ policy, request }: RecoveryState): Buffer[] {
  return [
    ...encodeRecoveryPolicy(policy),
    ...encodeOptional(request, ({ new_key, generation, due_time_ms, due_height }) => [
      parseHex(new_key),
      ...[generation, due_time_ms, due_height].map(encodeUint64),
    ]),
  ];
}

export function encodeSignerState({ policy, period_start_ms, spent_amount }: SignerState): Buffer[] {
  return [...encodeSignerPolicy(policy), ...[period_start_ms, spent_amount].map(encodeUint64)];
}

export function encodeControlFields(operation: ControlOperation): Buffer[] {
  switch (operation.kind) {
    case "set_recovery":
      return encodeOptional(operation.policy, encodeRecoveryPolicy);
    case "request_recovery":
    case "complete_recovery":
      return [encodeUint32(operation.account_id), parseHex(operation.new_key)];
    case "cancel_recovery":
      return [encodeUint32(operation.account_id)];
    case "set_signers":
      return [...encodeSignerPolicy(operation.policy), parseHex(operation.new_key)];
    case "open_recoverable_account":
      return [
        parseHex(operation.owner_key),
        Buffer.from(operation.currency),
        ...encodeRecoveryPolicy(operation.policy),
      ];
  }
}

/** Returns what rules version 4 adds to the delay of a key recovery. */
export function computeRecoveryMarginMs({ proof_profile }: Genesis): number {
  return 2 * (5000 + Math.floor((20 * Number(proof_profile.merged_child_cpu_us)) / 1000));
}
