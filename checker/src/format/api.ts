// The JSON values of docs/openapi.yaml and docs/reference/formats.md.

export type Hex = string;
/** A decimal string. */
export type Uint64 = string;

/** Each amount has a `currency` exactly in format 2. */
export type Operation =
  | { kind: "transfer"; recipient: number; amount: Uint64; reference: Hex; currency?: string }
  | { kind: "open_account"; owner_key: Hex; currency: string }
  | { kind: "cancel_nonces"; last_nonce: Uint64 }
  | { kind: "rotate_key"; new_key: Hex }
  | { kind: "salt_accounts"; first_account: number; last_account: number }
  | { kind: "change_membership"; change: MembershipChange }
  | { kind: "atomic_transfer"; legs: Leg[]; reference: Hex; cosignatures: Cosignature[] }
  | {
      kind: "issue";
      recipient: number;
      amount: Uint64;
      reference: Hex;
      cosignatures?: Cosignature[];
      currency?: string;
    }
  | {
      kind: "redeem";
      account_id: number;
      amount: Uint64;
      reference: Hex;
      cosignatures: Cosignature[];
      currency?: string;
    }
  | { kind: "set_frozen"; account_id: number; is_frozen: boolean; reference: Hex }
  | ({ kind: "change_registry" } & RegistryChange)
  | { kind: "abort_attempt" | "cancel_id" | "begin_import" | "enable_ids" | "enable_entry_count" }
  | { kind: "import_ids"; ids: ImportedId[] }
  | ({ kind: "reserve"; valid_for_ms: Uint64 } & Omit<Reservation, "id" | "payer">)
  | { kind: "capture_reservation"; reservation: Reservation; amount: Uint64; legs: Leg[]; cosignatures: Cosignature[] }
  | { kind: "void_reservation" | "expire_reservation"; reservation: Reservation }
  | ControlOperation;

export type ControlOperation =
  | { kind: "set_recovery"; policy?: RecoveryPolicy }
  | { kind: "request_recovery" | "complete_recovery"; account_id: number; new_key: Hex }
  | { kind: "cancel_recovery"; account_id: number }
  | { kind: "set_signers"; policy: SignerPolicy; new_key: Hex }
  | { kind: "open_recoverable_account"; owner_key: Hex; currency: string; policy: RecoveryPolicy };

export interface RecoveryPolicy {
  recovery_account: number;
  delay_ms: Uint64;
  delay_block_count: number;
}

export interface RecoveryState {
  policy: RecoveryPolicy;
  request?: { new_key: Hex; generation: Uint64; due_time_ms: Uint64; due_height: Uint64 };
}

export interface SignerPolicy {
  keys: Hex[];
  threshold: number;
  hot_key_limit: Uint64;
  hot_key_period_ms: Uint64;
}

export interface SignerState {
  policy: SignerPolicy;
  period_start_ms: Uint64;
  spent_amount: Uint64;
}

export interface AccountControls {
  signers?: SignerState;
  recovery?: RecoveryState;
}

export interface Approval {
  account_id: number;
  expiry_time_ms: Uint64;
  public_key: Hex;
  signature: Hex;
}

export interface Reservation {
  id: Hex;
  payer: number;
  recipient: number;
  resolver: number;
  amount: Uint64;
  reference: Hex;
  currency: string;
}

export interface ReservationSummary {
  count: number;
  amount: Uint64;
  root: Hex;
}

export interface ImportedId {
  id: Hex;
  original?: { sender: number; nonce: Uint64 };
}

export interface PaymentAttempt {
  id: Hex;
  attempt: number;
}

export const ATTEMPT_STATES = ["unused", "applied", "failed", "cancelled"] as const;
export type AttemptState = (typeof ATTEMPT_STATES)[number];

export const ACCOUNT_MODES = ["legacy", "importing", "ids", "placeholder"] as const;
export type AccountMode = (typeof ACCOUNT_MODES)[number];

export interface Leg {
  sender: number;
  recipient: number;
  amount: Uint64;
  currency?: string;
}

export interface Cosignature {
  account_id: number;
  payment?: PaymentAttempt;
  public_key: Hex;
  signature: Hex;
}

export interface Currency {
  code: string;
  decimal_count: number;
  supply: Uint64;
}

export const ROLES = ["issuer", "compliance_authority", "registrar"] as const;

export interface RoleAssignment {
  role: (typeof ROLES)[number];
  account_id: number;
  currency?: string;
}

export interface Registry {
  sequence: Uint64;
  currencies: Currency[];
  roles: RoleAssignment[];
  generations?: Generation[];
}

export interface Generation {
  number: Uint64;
  lock_height: Uint64;
  lock_header_hash: Hex;
  first_retired_account: number;
  retired_account_count: number;
  suspends_openings: boolean;
  keeps_certificates: boolean;
}

export interface RegistryDelta {
  epoch: Uint64;
  sequence: Uint64;
  currencies: Omit<Currency, "supply">[];
  grants: RoleAssignment[];
  revocations: RoleAssignment[];
}

export interface GovernanceSignature {
  key_index: number;
  signature: Hex;
}

export interface RegistryChange {
  delta: RegistryDelta;
  signatures: GovernanceSignature[];
}

export interface FinalRegistryProof {
  proof: { registry: Registry; account_count: number; tree_root: Hex };
  finality: FinalityProof;
}

/** Format 2 has `format`, `generation`, `expiry_time_ms`, and exactly one of `nonce` and `payment`. */
export interface Transaction {
  approvals?: Approval[];
  format?: 2;
  sender: number;
  generation?: Uint64;
  nonce?: Uint64;
  payment?: PaymentAttempt;
  expiry_height: Uint64;
  expiry_time_ms?: Uint64;
  operation: Operation;
  public_key: Hex;
  signature: Hex;
}

export const OUTCOMES = [
  "applied",
  "insufficient_funds",
  "unknown_recipient",
  "currency_mismatch",
  "not_registrar",
  "unknown_currency",
  "account_limit_reached",
  "sender_frozen",
  "recipient_frozen",
  "unknown_account",
  "wrong_cosigner_key",
  "not_issuer",
  "supply_limit_reached",
  "not_compliance_authority",
  "unchanged",
  "aborted",
  "cancelled",
  "cosigner_id_used",
  "import_required",
  "format_not_accepted",
  "reservation_limit_reached",
  "unknown_reservation",
  "not_resolver",
  "reservation_captured",
  "reservation_voided",
  "reservation_expired",
  "not_recovery_account",
  "recovery_not_requested",
  "recovery_delay_pending",
  "hot_key_limit_reached",
] as const;
export type Outcome = (typeof OUTCOMES)[number];

export interface OutcomeRecord {
  transaction_hash: Hex;
  sender: number;
  first_nonce: Uint64;
  last_nonce: Uint64;
  outcome: Outcome;
  opened_account: number;
}

/** The 64-bit fields are strings in a proof, and numbers in the response of /v1/blocks. */
export interface Header {
  epoch: Uint64 | number;
  height: Uint64 | number;
  timestamp_ms: Uint64 | number;
  transaction_count: number;
  outcome_count: number;
  parent_hash: Hex;
  ordering_id: Hex;
  state_root: Hex;
  outcome_root: Hex;
  next_membership_hash: Hex;
}

export interface Rank {
  view: Uint64;
  round: Uint64;
}

export interface BlockReference {
  height: Uint64;
  header_hash: Hex;
  ordering_id: Hex;
}

export interface Vote {
  epoch: Uint64;
  rank: Rank;
  tip: BlockReference;
  justify_rank: Rank;
  justify_tip: BlockReference;
  challenge_root: Hex;
}

export interface Certificate {
  vote: Vote;
  aggregate: { signers: { bits: Hex }; signature: Hex };
}

export interface FinalityProof {
  headers: Header[];
  certificate: Certificate;
}

export interface OutcomeProof {
  indexes: number[];
  records: OutcomeRecord[];
  siblings: Hex[];
  finality: FinalityProof;
}

export interface Receipt {
  transaction: Transaction;
  proof: OutcomeProof;
}

export interface NonceRange {
  first: Uint64;
  last: Uint64;
}

export interface Account {
  key: Hex;
  balance: Uint64;
  currency: string;
  is_registrar: boolean;
  is_frozen?: boolean;
  next_nonce: Uint64;
  used_nonces: NonceRange[];
  omitted_nonces?: NonceRange[];
  salt?: Uint64;
  nonce_tree?: Hex;
  mode?: AccountMode;
  sections?: AccountSection[];
  entry_count?: string;
  reservations?: ReservationSummary;
  controls?: AccountControls;
}

export interface AccountSection {
  type: number;
  hash: Hex;
}

/** The last used attempt of an id, or attempt 0 and `unused`. */
export interface IdStatus extends PaymentAttempt {
  state: AttemptState;
}

export interface FinalIdProof {
  proof: {
    account_id: number;
    statuses: IdStatus[];
    base_hash: Hex;
    sections: AccountSection[];
    account?: Account;
    id_trie: Hex;
    account_count: number;
    siblings: Hex[];
    registry_hash?: Hex;
  };
  finality: FinalityProof;
}

export interface AccountReport {
  final: Account & { height: number };
  account_proof: {
    proof: { account_id: number; account: Account; account_count: number; siblings: Hex[]; registry_hash?: Hex };
    finality: FinalityProof;
  };
}

/** Refusals that hold for the final state at the time, and that a later block can change. */
export const STATE_REFUSALS = ["unknown_sender", "wrong_key", "attempt_not_open", "import_required"];

/** The response to a submission or a look-up, or a problem. */
export interface TransactionResponse {
  status?: "unknown" | "pending" | "final" | "expired" | "conflict" | "refused" | number;
  resubmit?: boolean;
  retryable?: boolean;
  /** In a batch: the row's record in the proof. */
  record_index?: number;
  outcome?: Outcome;
  height?: number;
  finalized_height?: number;
  receipt?: Receipt;
  code?: string;
  id?: Hex;
  attempt?: number;
  state?: AttemptState;
  original_receipt?: Receipt;
  /** In a batch: the record of `original_receipt` in its proof. */
  original_record_index?: number;
  id_proof?: FinalIdProof;
  last_common_height?: number;
}

export interface RowResult extends TransactionResponse {
  proof_index?: number;
  transaction?: Transaction;
  original?: { proof_index: number; record_index: number; transaction: Transaction };
  id_proof_index?: number;
}

export interface BatchResponse {
  finalized_height: number;
  results: RowResult[];
  proofs: OutcomeProof[];
  id_proofs?: FinalIdProof[];
}

export interface OutcomeEntry {
  height: number;
  index: number;
  time_ms: number;
  transaction_hash: Hex;
  sender: number;
  format?: 2;
  nonce?: Uint64;
  payment?: PaymentAttempt;
  operation: Operation;
  outcome: Outcome;
  opened_account?: number;
}

export interface OutcomePage {
  outcomes: OutcomeEntry[];
  receipts?: BatchResponse;
  next_cursor: string;
  resume_cursor?: string;
  finalized_height: number;
}

export interface StatementRange {
  from_height?: number;
  to_height?: number;
  from_time?: string;
  to_time?: string;
}

export interface Statement {
  from_height: number;
  to_height: number;
  closed: boolean;
  opening_balance: Uint64;
  closing_balance: Uint64;
  entries: { entry: OutcomeEntry; change: string; balance: Uint64 }[];
  next_cursor?: string;
}

export interface NodeStatus {
  epoch?: number;
  state?: string;
  node: string;
  chain_id: Hex;
  ready: boolean;
  /** A holder serves clients before it has its history, and is ready only afterwards. */
  serving?: boolean;
  finalized_height?: number;
  view?: number;
  leader?: string;
  executed_height?: number;
  attesting?: number;
  abstaining?: number;
  omitted_blocks?: number;
  offloaded_height?: number;
  version: string;
  ready_releases?: string;
  [storeField: `object_store_${string}`]: number | undefined;
}

export interface Validator {
  identity_key: Hex;
  voting_key: Hex;
  proof_of_possession: Hex;
  stake: Uint64;
  address: string;
}

export interface Producer {
  identity_key: Hex;
  is_archive: boolean;
  failure_domain: number;
  address: string;
}

export interface Prover {
  proving_key: Hex;
  home_producer: number;
  address: string;
}

export interface Aggregator {
  identity_key: Hex;
  failure_domain: number;
  address: string;
}

export type Member = Validator | Producer | Prover | Aggregator;

export interface SlotUpdate<T> {
  index: number;
  member?: T;
}

export interface Delta {
  epoch: Uint64;
  validators: SlotUpdate<Validator>[];
  producers: SlotUpdate<Producer>[];
  provers: SlotUpdate<Prover>[];
  custody_policy?: Membership["custody_policy"];
  governance?: { keys: Hex[]; threshold: number };
  aggregators?: SlotUpdate<Aggregator>[];
  release?: string;
}

export interface MembershipChange {
  delta: Delta;
  signatures: GovernanceSignature[];
}

export interface Handover {
  delta: Delta;
  finality: FinalityProof;
}

export interface Membership {
  epoch: Uint64;
  validators: Validator[];
  producers: Producer[];
  provers: Prover[];
  custody_policy: { signer_count_min: number; failure_domain_count_min: number; archive_count_min: number };
  governance_keys: Hex[];
  governance_threshold: number;
  aggregators?: Aggregator[];
  release?: string;
}

export interface Genesis {
  salt: Hex;
  timestamp_ms: Uint64;
  proof_profile: {
    name: string;
    transfer_cpu_us: Uint64;
    merged_child_cpu_us: Uint64;
    proof_size: number;
    verify_cpu_us: Uint64;
  };
  membership: Membership;
  currencies: Currency[];
  account_count: number;
  state_root: Hex;
}
