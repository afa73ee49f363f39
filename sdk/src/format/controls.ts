// The signers and the recovery account of an account; see docs/reference/formats.md.

import { bytes32, defineList, defineOptional, defineStructure, uint32, uint64, type ValueOf } from "./codec.js";

export const signerCountMax = 16;
/** Bounds a recovery's delay and a hot key's period. */
export const controlDurationMsMax = 366 * 86_400_000;

export const recoveryPolicyCodec = defineStructure({
  recovery_account: uint32,
  delay_ms: uint64,
  delay_block_count: uint32,
});
export type RecoveryPolicy = ValueOf<typeof recoveryPolicyCodec>;

export const recoveryStateCodec = defineStructure({
  policy: recoveryPolicyCodec,
  request: defineOptional(
    defineStructure({ new_key: bytes32, generation: uint64, due_time_ms: uint64, due_height: uint64 }),
  ),
});
export type RecoveryState = ValueOf<typeof recoveryStateCodec>;

export const signerPolicyCodec = defineStructure({
  keys: defineList(bytes32),
  threshold: uint32,
  hot_key_limit: uint64,
  hot_key_period_ms: uint64,
});

export const signerStateCodec = defineStructure({
  policy: signerPolicyCodec,
  period_start_ms: uint64,
  spent_amount: uint64,
});
export type SignerState = ValueOf<typeof signerStateCodec>;

export const controlsCodec = defineStructure({
  signers: defineOptional(signerStateCodec),
  recovery: defineOptional(recoveryStateCodec),
});
