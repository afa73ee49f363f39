// A model of the registry and the recorders' wallets, written from the rules of docs/internals/ledger.md.
import type { Hex, Operation, Outcome, OutcomeRecord, Registry, RegistryDelta } from "../format/api.js";
import type { AccountMode, Cosignature, Generation, RoleAssignment, Transaction } from "../format/api.js";
import { ACCOUNT_MODES } from "../format/api.js";
import { isOpening } from "../format/controls.js";
import { IdTrie } from "../format/id-trie.js";
import type { NonceInterval } from "../format/nonce-tree.js";
import { listUsedAttempts } from "../format/payment-id.js";
import { compareAssignments, includesAssignment, isRetired, PAYMENT_SUSPENSION } from "../format/registry.js";
import { deriveResolutionId, findReservation, hashReservation, type OpenReservation } from "../format/reservation.js";
import { RESOLUTION_KINDS, sumReservedAmounts } from "../format/reservation.js";
import { listStatementAccounts } from "../format/statement.js";
import { AMOUNT_MAX, listCosignatures, listNonces, listPostings, type Posting } from "../format/transaction.js";
import { sumBalanceChanges } from "../format/transaction.js";
import { requireValue } from "../support/collections.js";
import {
  applyRecoveryStep,
  type BlockTime,
  chargeHotKey,
  type ControlledWallet,
  exceedsLimit,
} from "./control-rules.js";
import { findAuthority, replaceSigners } from "./control-rules.js";

export interface ModelWallet extends ControlledWallet {
  balance: bigint;
  currency: string;
  isRegistrar: boolean;
  isFrozen: boolean;
  /** Inclusive ranges: ascending, and neither overlapping nor adjacent. */
  usedRanges: NonceInterval[];
  mode: AccountMode;
  attempts: IdTrie;
  /** Undefined until the first `enable_entry_count`. */
  entryCount?: number;
  /** By `hashReservation`. */
  reservations: Map<Hex, OpenReservation>;
}

const RESOLVED_OUTCOMES = ["reservation_captured", "reservation_voided", "reservation_expired"] as const;

function addNonce(ranges: NonceInterval[], nonce: bigint): NonceInterval[] {
  const first = ranges.find((range) => range[1] + 1n === nonce)?.[0] ?? nonce;
  const last = ranges.find((range) => range[0] - 1n === nonce)?.[1] ?? nonce;
  return [...ranges.filter((range) => range[1] < first), [first, last], ...ranges.filter((range) => range[0] > last)];
}

function advanceMode(wallet: ModelWallet | undefined, mode: AccountMode): Outcome {
  if (wallet && ACCOUNT_MODES.indexOf(wallet.mode) >= ACCOUNT_MODES.indexOf(mode)) return "unchanged";
  if (wallet) wallet.mode = mode;
  return "applied";
}

export class LedgerModel {
  readonly wallets = new Map<number | undefined, ModelWallet>();
  readonly registry: Registry;
  private readonly generations: Generation[];
  /** Of the transaction that is being applied. */
  private block: BlockTime = { timestampMs: 0, height: 0 };

  constructor(registry: Registry) {
    this.registry = structuredClone(registry);
    this.generations = [...(registry.generations ?? [])];
  }

  /** Returns the expected outcome. The genesis' registrar is not modeled, so its failures are trusted. */
  applyTransaction(
    transaction: Transaction,
    record: OutcomeRecord,
    timestampMs: number,
    height = 0,
    activeClock?: BlockTime["activeClock"],
  ): Outcome {
    this.block = { timestampMs, height, activeClock };
    const sender = this.wallets.get(transaction.sender);
    if (sender) sender.usedRanges = listNonces(transaction).reduce(addNonce, sender.usedRanges);
    else if (record.outcome !== "applied") return record.outcome;
    const outcome = this.applyOperation(transaction, record, timestampMs);
    if (outcome === "applied") this.chargeHotKeys(transaction);
    for (const used of listUsedAttempts(transaction, outcome))
      this.wallets.get(used.accountId)?.attempts.setState(used, used.state);
    for (const id of listStatementAccounts({ ...transaction, ...record, outcome })) {
      const wallet = this.wallets.get(id);
      if (wallet?.entryCount !== undefined) wallet.entryCount++;
    }
    return outcome;
  }

  private applyOperation(transaction: Transaction, record: OutcomeRecord, timestampMs: number): Outcome {
    const { operation, format } = transaction;
    const sender = this.wallets.get(transaction.sender);
    switch (operation.kind) {
      case "transfer":
      case "atomic_transfer":
      case "issue":
      case "redeem":
        return this.applyPostings(transaction);
      case "reserve":
        return this.reserve(transaction, timestampMs + Number(operation.valid_for_ms));
      case "capture_reservation":
      case "void_reservation":
      case "expire_reservation":
        return this.resolveReservation(transaction, timestampMs);
      case "set_signers":
        if (sender) Object.assign(sender, replaceSigners(sender, operation));
        return "applied";
      case "set_recovery":
        if (operation.policy && !this.isUsable(operation.policy.recovery_account)) return "unknown_account";
        if (sender) sender.controls.recovery = operation.policy && { policy: operation.policy };
        return "applied";
      case "request_recovery":
      case "cancel_recovery":
      case "complete_recovery":
        return applyRecoveryStep(
          transaction,
          operation,
          this.wallets.get(operation.account_id),
          sender?.isFrozen ?? false,
          this.block,
        );
      case "open_account":
      case "open_recoverable_account":
        return this.hasRequiredRole(transaction)
          ? this.openWallet(record.opened_account, operation, format === 2 ? "ids" : "legacy")
          : "not_registrar";
      case "set_frozen":
        return this.hasRequiredRole(transaction) ? this.setFrozen(operation) : "not_compliance_authority";
      case "change_registry":
        return this.changeRegistry(operation.delta);
      case "rotate_key":
        if (sender) sender.key = operation.new_key;
        return "applied";
      case "enable_entry_count":
        if (sender) sender.entryCount ??= 0;
        return "applied";
      case "abort_attempt":
        return "aborted";
      case "cancel_id":
        return "cancelled";
      case "begin_import":
        return advanceMode(sender, "importing");
      case "enable_ids":
        return advanceMode(sender, "ids");
      case "import_ids":
      case "cancel_nonces":
      case "change_membership":
      case "salt_accounts":
        return "applied";
    }
  }

  /** `generation` is undefined if no proof of the registry lists it. */
  startGeneration(generation: Generation | undefined, suspendsPayments: boolean): void {
    this.advanceSequence();
    if (suspendsPayments && !this.hasRole(PAYMENT_SUSPENSION)) this.registry.roles.push(PAYMENT_SUSPENSION);
    if (generation) this.generations.push(generation);
  }

  private advanceSequence(): void {
    this.registry.sequence = String(BigInt(this.registry.sequence) + 1n);
  }

  /** Returns true also if the operation requires no role. */
  hasRequiredRole({ sender: account_id, operation }: Transaction): boolean {
    const isIssuerOf = (id: number) =>
      this.hasRole({ role: "issuer", account_id, currency: this.wallets.get(id)?.currency });
    if (operation.kind === "issue") return isIssuerOf(operation.recipient);
    if (operation.kind === "redeem") return isIssuerOf(operation.account_id);
    if (operation.kind === "set_frozen") return this.hasRole({ role: "compliance_authority", account_id });
    return !isOpening(operation) || (this.wallets.get(account_id)?.isRegistrar ?? true);
  }

  hasRole(assignment: RoleAssignment): boolean {
    if (assignment.role === "registrar") return this.wallets.get(assignment.account_id)?.isRegistrar ?? false;
    return includesAssignment(this.registry.roles, assignment);
  }

  private isUsable(accountId: number): boolean {
    return this.wallets.has(accountId) && !isRetired(this.generations, accountId);
  }

  private chargeHotKeys(transaction: Transaction): void {
    for (const id of [
      transaction.sender,
      ...listCosignatures(transaction.operation).map(({ account_id }) => account_id),
    ]) {
      const wallet = this.wallets.get(id);
      if (wallet)
        wallet.controls.signers =
          chargeHotKey(transaction, id, wallet, this.block.timestampMs) ?? wallet.controls.signers;
    }
  }

  private findCurrency(code: string | undefined) {
    return this.registry.currencies.find((currency) => currency.code === code);
  }

  private openWallet(id: number, opening: Extract<Operation, { owner_key: Hex }>, mode: AccountMode): Outcome {
    const { owner_key: key, currency } = opening;
    const policy = "policy" in opening ? opening.policy : undefined;
    if (!this.findCurrency(currency)) return "unknown_currency";
    if (this.generations.at(-1)?.suspends_openings) return "account_limit_reached";
    if (policy && !this.isUsable(policy.recovery_account)) return "unknown_account";
    this.wallets.set(id, {
      key,
      controls: policy ? { recovery: { policy } } : {},
      balance: 0n,
      currency,
      isRegistrar: false,
      isFrozen: false,
      usedRanges: [],
      mode,
      attempts: new IdTrie(),
      reservations: new Map(),
    });
    return "applied";
  }

  private setFrozen({ account_id, is_frozen }: Operation & { kind: "set_frozen" }): Outcome {
    const wallet = this.wallets.get(account_id);
    if (!wallet) return "unknown_account";
    if (wallet.isFrozen === is_frozen) return "unchanged";
    wallet.isFrozen = is_frozen;
    return "applied";
  }

  private changeRegistry({ currencies, grants, revocations }: RegistryDelta): Outcome {
    const { registry, wallets } = this;
    this.advanceSequence();
    const assignments = [
      ...grants,
      ...revocations.filter((each) => compareAssignments(each, PAYMENT_SUSPENSION) !== 0),
    ];
    if (!assignments.every(({ account_id }) => wallets.has(account_id))) return "unknown_account";
    if (grants.some(({ account_id }) => isRetired(this.generations, account_id))) return "unknown_account";
    registry.currencies.push(...currencies.map((currency) => ({ ...currency, supply: "0" })));
    registry.roles = [...registry.roles, ...grants]
      .filter((each) => each.role !== "registrar" && !includesAssignment(revocations, each))
      .sort(compareAssignments);
    for (const assignment of assignments) {
      const wallet = wallets.get(assignment.account_id);
      if (wallet && assignment.role === "registrar") wallet.isRegistrar = grants.includes(assignment);
    }
    return "applied";
  }

  private reserve(transaction: Transaction, expiryTimeMs: number): Outcome {
    const terms = requireValue(findReservation(transaction), "the payment of a reserve");
    const amount = BigInt(terms.amount);
    const posting = { debitedId: terms.payer, creditedId: terms.recipient, amount, currency: terms.currency };
    const failure = this.findPostingFailure(transaction, posting, []);
    if (failure) return failure;
    if (!this.isUsable(terms.resolver)) return "unknown_account";
    this.wallets.get(terms.payer)?.reservations.set(hashReservation(terms), { amount, expiryTimeMs });
    return "applied";
  }

  /** An expiry that the ledger must skip gets a failure, which differs from any receipt of it. */
  private resolveReservation(transaction: Transaction, timestampMs: number): Outcome {
    const { operation } = transaction;
    const { kind } = operation;
    const terms = requireValue(findReservation(transaction), "the terms of a resolution");
    if (kind !== "expire_reservation" && transaction.sender !== terms.resolver) return "not_resolver";
    const payer = this.wallets.get(terms.payer);
    const usedIndex = RESOLUTION_KINDS.findIndex(
      (each) => payer?.attempts.getState({ id: deriveResolutionId(terms, each), attempt: 0 }) === "applied",
    );
    const key = hashReservation(terms);
    const entry = payer?.reservations.get(key);
    if (!payer || !entry) return RESOLVED_OUTCOMES[usedIndex] ?? "unknown_reservation";
    const isExpired = timestampMs > entry.expiryTimeMs;
    if (kind === "expire_reservation" && !isExpired) return "not_resolver";
    if (kind === "capture_reservation" && isExpired && !this.hasRole(PAYMENT_SUSPENSION)) return "reservation_expired";
    const releasedAmount = entry.amount - BigInt(operation.kind === "capture_reservation" ? operation.amount : 0);
    const isByHotKey =
      kind !== "expire_reservation" &&
      transaction.sender === terms.payer &&
      findAuthority(transaction, terms.payer, payer) === "hot_key";
    if (
      isByHotKey &&
      this.block.activeClock &&
      releasedAmount > BigInt(payer.controls.signers?.policy.hot_key_limit ?? 0)
    )
      return "hot_key_limit_reached";
    payer.reservations.delete(key);
    const outcome = this.applyPostings(transaction);
    if (outcome !== "applied") payer.reservations.set(key, entry);
    return outcome;
  }

  private findPostingFailure(transaction: Transaction, posting: Posting, earlier: Posting[]): Outcome | undefined {
    const { debitedId, creditedId, amount } = posting;
    const [debited, credited] = [this.wallets.get(debitedId), this.wallets.get(creditedId)];
    if (creditedId !== undefined && (!credited || isRetired(this.generations, creditedId))) return "unknown_recipient";
    const currencies = [debited?.currency, credited?.currency, posting.currency].filter(Boolean);
    if (new Set(currencies).size > 1) return "currency_mismatch";
    if (!this.hasRequiredRole(transaction)) return "not_issuer";
    if (debited?.isFrozen || this.wallets.get(transaction.sender)?.isFrozen) return "sender_frozen";
    if (credited?.isFrozen) return "recipient_frozen";
    if (debitedId === undefined) {
      const supply = BigInt(this.findCurrency(credited?.currency)?.supply ?? 0);
      return supply + amount > AMOUNT_MAX ? "supply_limit_reached" : undefined;
    }
    const isOverdraft =
      debited &&
      amount + sumReservedAmounts(debited.reservations) > debited.balance + sumBalanceChanges(earlier, debitedId);
    if (isOverdraft) return "insufficient_funds";
    const signers = debited && chargeHotKey(transaction, debitedId, debited, this.block.timestampMs);
    return exceedsLimit(signers) ? "hot_key_limit_reached" : undefined;
  }

  private findCosignerFailure(transaction: Transaction, { account_id, payment }: Cosignature): Outcome | undefined {
    const wallet = this.wallets.get(account_id);
    if (!wallet) return "unknown_account";
    if (!findAuthority(transaction, account_id, wallet)) return "wrong_cosigner_key";
    if (transaction.format !== 2 && wallet.mode !== "legacy") return "format_not_accepted";
    if (!payment) return undefined;
    if (wallet.mode !== "ids") return "import_required";
    return wallet.attempts.isOpen(payment) ? undefined : "cosigner_id_used";
  }

  private applyPostings(transaction: Transaction): Outcome {
    for (const cosignature of listCosignatures(transaction.operation)) {
      const failure = this.findCosignerFailure(transaction, cosignature);
      if (failure) return failure;
    }
    const postings = listPostings(transaction);
    for (const [index, posting] of postings.entries()) {
      const failure = this.findPostingFailure(transaction, posting, postings.slice(0, index));
      if (failure) return failure;
    }
    for (const { debitedId, creditedId, amount } of postings) {
      const [debited, credited] = [this.wallets.get(debitedId), this.wallets.get(creditedId)];
      if (debited) debited.balance -= amount;
      if (credited) credited.balance += amount;
      const currency = this.findCurrency((debited ?? credited)?.currency);
      const supplyChange = amount * (BigInt(debitedId === undefined) - BigInt(creditedId === undefined));
      if (currency) currency.supply = String(BigInt(currency.supply) + supplyChange);
    }
    return "applied";
  }
}
