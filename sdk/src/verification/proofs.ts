import { VerificationError } from "../errors.js";
import type { Header } from "../format/chain.js";
import {
  type AccountPath,
  type AccountProof,
  type AccountMode,
  hashAccountBase,
  hashAccountLeaf,
  hashStateRoot,
  listAllSections,
  type NonceRange,
} from "../format/account.js";
import type { RecoveryState, SignerState } from "../format/controls.js";
import { hashOutcomeRecord, type Outcome, type OutcomeProof, type Receipt } from "../format/receipt.js";
import { getRecordedNonces, hashTransaction, type Transaction } from "../format/transaction.js";
import { formatAmount } from "../format/text.js";
import type { ChainVerifier, HandoverSource } from "./chain-verifier.js";
import { PartialTree } from "./merkle.js";
import { verifyNonceTree } from "./nonce-tree.js";

/** A final outcome whose receipt was verified. Only `applied` means that the operation took effect. */
export interface FinalOutcome {
  status: "final";
  /** Also `cancelled` if `cancel_nonces` or an import gave it up, where the receipt's `applied` would read as a payment. */
  outcome: Outcome;
  /** The attempt of the idempotency key, from 0. Absent for a nonce. */
  attempt?: number;
  height: number;
  /** The position among the block's outcomes. */
  index: number;
  transaction: Transaction;
  /** The new account of an applied `open_account` or `open_recoverable_account`. */
  openedAccount?: number;
  receipt: Receipt;
}

/** An account whose proof was verified. `height` is final, but only a producer claims that it is recent. */
export interface FinalAccount {
  accountId: number;
  height: number;
  currency: string;
  /** In the currency's decimal form, such as "12.50". */
  balance: string;
  balanceMinorUnits: bigint;
  /** The balance without the amounts of the account's open reservations. */
  availableBalance: string;
  availableMinorUnits: bigint;
  reservationCount: number;
  /** With `signers`, it is the hot key. */
  publicKey: string;
  signers?: SignerState;
  /**
   * Its `request` is a pending replacement of the key, unless a later `generation` has started. `getAccount` gives the
   * earliest time of its completion as `due_time_ms`.
   */
  recovery?: RecoveryState;
  isRegistrar: boolean;
  isFrozen: boolean;
  mode: AccountMode;
  /** The entries of its statement from its first `enableEntryCount` on, or 0 before that. */
  entryCount: bigint;
  /** The lowest unused nonce. */
  nextNonce: bigint;
  /** The used ranges above `nextNonce`. */
  usedNonces: NonceRange[];
  /** Nonces that may or may not be used. There are none unless the account has over 1,024 used ranges. */
  omittedNonces: NonceRange[];
  proof: AccountProof;
}

/** The records of an outcome proof that was verified. */
export class VerifiedRecords {
  private constructor(
    private readonly proof: OutcomeProof,
    private readonly header: Header,
    private readonly tree: PartialTree,
    private readonly handovers: Pick<Receipt, "handovers">,
  ) {}

  static async verifyProof(chain: ChainVerifier, proof: OutcomeProof, source: HandoverSource) {
    const header = await chain.verifyFinality(proof.finality, source);
    const leaves = proof.records.map(hashOutcomeRecord);
    const tree = new PartialTree(header.outcome_count, proof.indexes, leaves, proof.siblings);
    if (tree.root !== header.outcome_root) {
      throw new VerificationError("proof_invalid", `the records are not in the outcome tree of block ${header.height}`);
    }
    const handovers = chain.listHandovers(proof.finality);
    return new VerifiedRecords(proof, header, tree, handovers.length === 0 ? {} : { handovers });
  }

  /** Checks that the record at `recordIndex` is that of `transaction`. */
  extractOutcome(recordIndex: number, transaction: Transaction): FinalOutcome {
    const record = this.proof.records[recordIndex];
    const nonces = getRecordedNonces(transaction);
    if (
      record?.transaction_hash !== hashTransaction(transaction) ||
      record.sender !== transaction.sender ||
      record.first_nonce !== nonces.first ||
      record.last_nonce !== nonces.last
    ) {
      throw new VerificationError(
        "proof_invalid",
        "the record does not have the transaction's hash, sender and nonces",
      );
    }
    const index = this.proof.indexes[recordIndex] as number;
    const siblings = this.tree.getSiblings(index);
    const proof = { indexes: [index], records: [record], siblings, finality: this.proof.finality };
    const isOpening = "owner_key" in transaction.operation && record.outcome === "applied";
    return {
      status: "final",
      outcome: transaction.operation.kind === "cancel_nonces" ? "cancelled" : record.outcome,
      ...(transaction.payment && { attempt: transaction.payment.attempt }),
      height: Number(this.header.height),
      index,
      transaction,
      ...(isOpening && { openedAccount: record.opened_account }),
      receipt: { format_version: 1, transaction, proof, ...this.handovers },
    };
  }
}

export async function verifyReceipt(
  chain: ChainVerifier,
  { transaction, proof, handovers = [] }: Omit<Receipt, "format_version">,
): Promise<FinalOutcome> {
  if (proof.records.length !== 1) {
    throw new VerificationError("proof_invalid", `the receipt has ${proof.records.length} records, not 1`);
  }
  const records = await VerifiedRecords.verifyProof(chain, proof, await chain.addHandovers(handovers));
  return records.extractOutcome(0, transaction);
}

export async function verifyAccountProof(
  chain: ChainVerifier,
  accountProof: AccountProof,
  source: HandoverSource,
): Promise<FinalAccount> {
  const { account_id: accountId, account } = accountProof.proof;
  const header = await chain.verifyFinality(accountProof.finality, source);
  const leaf = hashAccountLeaf(hashAccountBase(account, verifyNonceTree(account)), listAllSections(account));
  verifyAccountLeaf(accountProof.proof, leaf, header);
  const decimalCount = getDecimalCount(chain, account.currency);
  const availableMinorUnits = BigInt(account.balance) - BigInt(account.reservations?.amount ?? 0);
  return {
    accountId,
    height: Number(header.height),
    currency: account.currency,
    balance: formatAmount(BigInt(account.balance), decimalCount),
    balanceMinorUnits: BigInt(account.balance),
    availableBalance: formatAmount(availableMinorUnits, decimalCount),
    availableMinorUnits,
    reservationCount: account.reservations?.count ?? 0,
    publicKey: account.key,
    ...account.controls,
    isRegistrar: account.is_registrar,
    isFrozen: account.is_frozen ?? false,
    mode: account.mode ?? "legacy",
    entryCount: BigInt(account.entry_count ?? 0),
    nextNonce: BigInt(account.next_nonce),
    usedNonces: account.used_nonces,
    omittedNonces: account.omitted_nonces ?? [],
    proof: accountProof,
  };
}

export function verifyAccountLeaf(path: AccountPath, leaf: string, header: Header): void {
  const tree = new PartialTree(path.account_count, [path.account_id], [leaf], path.siblings);
  if (hashStateRoot(path.account_count, tree.root, path.registry_hash) !== header.state_root) {
    throw new VerificationError("proof_invalid", `the account is not in the state of block ${header.height}`);
  }
}

export function findDecimalCount(chain: ChainVerifier, currencyCode: string): number | undefined {
  const currency = chain.genesis.currencies.find(({ code }) => code === currencyCode);
  return currency?.decimal_count ?? chain.addedDecimalCounts.get(currencyCode);
}

export function getDecimalCount(chain: ChainVerifier, currencyCode: string): number {
  const decimalCount = findDecimalCount(chain, currencyCode);
  if (decimalCount !== undefined) return decimalCount;
  throw new VerificationError(
    "proof_invalid",
    `neither the genesis nor a verified registry has the currency ${currencyCode}`,
  );
}
