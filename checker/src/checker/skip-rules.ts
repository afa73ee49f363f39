// The skips of docs/internals/ledger.md that depend on attempts, modes, generations, suspensions, time and signers.
import { ACCOUNT_MODES, type AccountMode, type Transaction } from "../format/api.js";
import { isOpening } from "../format/controls.js";
import { selectGovernanceGeneration } from "../format/membership.js";
import { includesAssignment, PAYMENT_SUSPENSION } from "../format/registry.js";
import { createReservedId, findUsedAttempt, isReservedId } from "../format/payment-id.js";
import { listCosignatures } from "../format/transaction.js";
import { type ControlledWallet, maySend, replaceSigners } from "./control-rules.js";
import type { Observations } from "./observations.js";

export interface Position {
  height: number;
  index: number;
}

export const END_OF_CHAIN: Position = { height: Infinity, index: Infinity };

export function comparePositions(first: Position, second: Position): number {
  return first.height - second.height || first.index - second.index;
}

/** Returns whether a transaction's nonce or id, and those of its cosigners, suit its kind. */
export function hasValidIdentifiers({ payment, operation }: Transaction): boolean {
  const { kind } = operation;
  const otherIds = [
    ...listCosignatures(operation).flatMap((cosignature) => cosignature.payment?.id ?? []),
    ...(kind === "import_ids" ? operation.ids.map(({ id }) => id) : []),
  ];
  if (otherIds.some(isReservedId)) return false;
  const modeChangeIndex = [0, 1].map(createReservedId).indexOf(payment?.id ?? "");
  if (kind === "begin_import" || kind === "enable_ids") return modeChangeIndex === Number(kind === "enable_ids");
  if (!payment) return kind !== "abort_attempt" && kind !== "cancel_id" && kind !== "import_ids";
  if (kind !== "import_ids") return kind !== "cancel_nonces" && !isReservedId(payment.id);
  const hasDistinctIds = otherIds.length > 0 && new Set(otherIds).size === otherIds.length;
  return hasDistinctIds && modeChangeIndex < 0 && isReservedId(payment.id);
}

/** Returns the keys and signers of each wallet that has been opened with a recovery account, has had signers or was recovered. */
export function listAuthorityChanges(observations: Observations): Map<number, (Position & ControlledWallet)[]> {
  const changes = new Map<number, (Position & ControlledWallet)[]>();
  const controlledIds = new Set<number>();
  for (const {
    transaction: { operation },
    record,
    height,
    index,
  } of observations.listDistinctOutcomes()) {
    if (record.outcome !== "applied" || operation.kind === "request_recovery") continue;
    if (!isOpening(operation) && !("new_key" in operation)) continue;
    const id = isOpening(operation)
      ? record.opened_account
      : "account_id" in operation
        ? operation.account_id
        : record.sender;
    const earlier = changes.get(id) ?? [];
    const controls = operation.kind === "rotate_key" ? (earlier.at(-1)?.controls ?? {}) : {};
    const wallet = { key: isOpening(operation) ? operation.owner_key : operation.new_key, controls };
    changes.set(id, [
      ...earlier,
      { height, index, ...(operation.kind === "set_signers" ? replaceSigners(wallet, operation) : wallet) },
    ]);
    if (operation.kind !== "open_account" && operation.kind !== "rotate_key") controlledIds.add(id);
  }
  return new Map([...changes].filter(([id]) => controlledIds.has(id)));
}

/** With a freeze and the cancellation of one nonce, they execute during a suspension without governance's approval. */
const UNRESTRICTED_KINDS: Transaction["operation"]["kind"][] = [
  "open_account",
  "open_recoverable_account",
  "change_membership",
  "salt_accounts",
  "change_registry",
  "abort_attempt",
  "cancel_id",
  "cancel_recovery",
];

export class SkipRules {
  /** In ledger order. */
  private readonly suspensionChanges: (Position & { isSuspended: boolean })[];
  private readonly authorityChanges: ReturnType<typeof listAuthorityChanges>;
  /** For each wallet that a recorder has opened, in ledger order. */
  private readonly modeChanges = new Map<number, (Position & { mode: AccountMode })[]>();
  private highestTimestampMs = 0;

  constructor(private readonly observations: Observations) {
    this.authorityChanges = listAuthorityChanges(observations);
    this.suspensionChanges = [
      {
        height: 0,
        index: 0,
        isSuspended: includesAssignment(observations.getInitialRegistry().roles, PAYMENT_SUSPENSION),
      },
      ...observations.generationStarts.flatMap(({ height, suspendsPayments }) =>
        suspendsPayments ? [{ height, index: 0, isSuspended: true }] : [],
      ),
    ];
    for (const { transaction, record, height, index } of observations.listDistinctOutcomes()) {
      if (record.outcome !== "applied") continue;
      const { kind } = transaction.operation;
      if (kind === "change_registry" && includesAssignment(transaction.operation.delta.revocations, PAYMENT_SUSPENSION))
        this.suspensionChanges.push({ height, index, isSuspended: false });
      if (isOpening(transaction.operation))
        this.modeChanges.set(record.opened_account, [{ height, index, mode: transaction.format ? "ids" : "legacy" }]);
      if (kind === "begin_import" || kind === "enable_ids")
        this.modeChanges.get(record.sender)?.push({ height, index, mode: kind === "enable_ids" ? "ids" : "importing" });
    }
    this.suspensionChanges.sort(comparePositions);
    for (const { timestamp_ms } of observations.headersByHeight.values())
      this.highestTimestampMs = Math.max(this.highestTimestampMs, Number(timestamp_ms));
  }

  /** Returns the mode before `position`, or undefined if no recorder had opened the wallet. */
  findMode(accountId: number, position: Position): AccountMode | undefined {
    const changes = this.modeChanges.get(accountId)?.filter((change) => comparePositions(change, position) < 0) ?? [];
    return ACCOUNT_MODES[Math.max(...changes.map(({ mode }) => ACCOUNT_MODES.indexOf(mode)))];
  }

  /** Returns the code with which the mode of a sender or cosigner before `position` forbids its signature. */
  findModeRefusal(signer: Pick<Transaction, "sender" | "format" | "payment">, position: Position): string | undefined {
    const mode = this.findMode(signer.sender, position);
    if (!mode) return undefined;
    if (signer.format !== 2) return mode === "legacy" ? undefined : "format_not_accepted";
    return signer.payment && !isReservedId(signer.payment.id) && mode !== "ids" ? "import_required" : undefined;
  }

  /** Returns whether the attempt is 0, or the one before it has failed before `position`. */
  followsFailure({ sender, payment }: Pick<Transaction, "sender" | "payment">, position: Position): boolean {
    if (!payment || payment.attempt === 0) return true;
    const previous = this.findEarlierOutcome(sender, { ...payment, attempt: payment.attempt - 1 }, position);
    const used = previous && findUsedAttempt(previous.transaction, previous.record.outcome, sender, payment.id);
    return used?.state === "failed";
  }

  /** Returns the codes of all skips that the state before `position` causes. */
  listSkips(transaction: Transaction, position: Position): string[] {
    const { sender, operation, generation } = transaction;
    const { chain } = this.observations;
    const mode = this.findMode(sender, position);
    const isImportInvalid =
      operation.kind === "import_ids" &&
      (mode !== "importing" ||
        operation.ids.some(({ id }) => this.findEarlierOutcome(sender, { id, attempt: 0 }, position)));
    // A refusal's lowest possible height can precede the opening, whose key is then the earliest that it can have seen.
    const changes = this.authorityChanges.get(sender) ?? [];
    const wallet = changes.findLast((change) => comparePositions(change, position) < 0) ?? changes[0];
    const expiryTimeMs = Number(transaction.expiry_time_ms ?? 0);
    const header = this.observations.headersByHeight.get(position.height);
    const timestampMs = position === END_OF_CHAIN ? this.highestTimestampMs : Number(header?.timestamp_ms ?? 0);
    return [
      sender >= chain.genesis.account_count && !mode && "unknown_sender",
      !this.followsFailure(transaction, position) && "attempt_not_open",
      generation !== undefined && generation !== this.observations.getGeneration(position.height) && "wrong_generation",
      expiryTimeMs > 0 && timestampMs > expiryTimeMs && "expired",
      wallet && !maySend(transaction, wallet) && "wrong_key",
      this.findModeRefusal(transaction, position),
      isImportInvalid && "invalid_fields",
      this.awaitsResumption(transaction, position) && "payments_suspended",
    ].filter((code) => typeof code === "string");
  }

  /** Returns whether `transaction` is a governance change of format 1, and governance must sign a generation at `height`. */
  lacksSignedGeneration({ operation, format }: Transaction, height: number): boolean {
    const change = operation.kind === "change_membership" ? operation.change : operation;
    const membership =
      "delta" in change ? this.observations.epochs.all[Number(change.delta.epoch)]?.membership : undefined;
    const generation = this.observations.getGeneration(height);
    return format !== 2 && membership !== undefined && selectGovernanceGeneration(membership, generation) !== "0";
  }

  private awaitsResumption({ sender, nonce, operation, approvals = [] }: Transaction, position: Position): boolean {
    if (!this.suspensionChanges.findLast((change) => comparePositions(change, position) < 0)?.isSuspended) return false;
    if (UNRESTRICTED_KINDS.includes(operation.kind) || (operation.kind === "set_frozen" && operation.is_frozen))
      return false;
    if (operation.kind === "cancel_nonces" && operation.last_nonce === nonce) return false;
    const { governance_keys, governance_threshold } = this.observations.epochs.findByHeight(position.height).membership;
    const approverKeys = governance_keys.filter((key) =>
      approvals.some(({ account_id, public_key }) => account_id === sender && public_key === key),
    );
    return approverKeys.length < governance_threshold;
  }

  private findEarlierOutcome(sender: number, payment: Transaction["payment"], position: Position) {
    const outcome = this.observations.findOutcome({ sender, payment });
    return outcome && comparePositions(outcome, position) < 0 ? outcome : undefined;
  }
}
