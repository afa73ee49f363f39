// Turns the raw events of a history into verified facts, which the checks compare.
import type { Account, AccountReport, Certificate, FinalityProof, Generation, Header, Hex } from "../format/api.js";
import type {
  FinalRegistryProof,
  Handover,
  IdStatus,
  NodeStatus,
  OutcomeEntry,
  OutcomePage,
  Receipt,
  Registry,
  Statement,
  Transaction,
  TransactionResponse,
} from "../format/api.js";
import type { BlockSummary } from "../format/block-data.js";
import { type Chain, hashAccount, hashHeader } from "../format/chain.js";
import { derivePaymentId } from "../format/payment-id.js";
import { createInitialRegistry, getGeneration } from "../format/registry.js";
import { formatUseKey, hashTransaction, hasSameOperation, hasValidSignature } from "../format/transaction.js";
import { listUseKeys } from "../format/transaction.js";
import type { Exchange, HistoryEvent, PaymentQuery, Signing } from "../history.js";
import { requireValue } from "../support/collections.js";
import { splitBatch } from "./batch-rows.js";
import { Epochs } from "./epochs.js";
import { type ProvenOutcome, requireEqual, verifyAccountProof, verifyReceipt, verifyRegistryProof } from "./proofs.js";
import { verifyIdProof } from "./proofs.js";
import { describeExchange, Verdict } from "./verdict.js";

export interface SignedTransaction extends Signing {
  hash: Hex;
  isSignatureValid: boolean;
}

export interface ObservedOutcome extends ProvenOutcome {
  transaction: Transaction;
  exchange: Exchange;
}

export function describeOutcome({ transaction, record, height, index }: ObservedOutcome): string {
  const use = `${transaction.payment ? "attempt" : "nonce"} ${formatUseKey(transaction)}`;
  return `${record.outcome} for ${use} at ${height}.${index} by transaction ${record.transaction_hash}`;
}

export interface ObservedRegistry {
  registry: Registry;
  height: number;
  stateRoot: Hex;
  exchange: Exchange;
}

export interface ObservedAccount {
  id: number;
  account: Account;
  accountCount: number;
  registryHash: Hex | undefined;
  height: number;
  stateRoot: Hex;
  exchange: Exchange;
}

/** The answer to a look-up of a payment, or the final result of a submission with an id. Its proofs are verified. */
export interface KeyAnswer {
  accountId: number;
  id: Hex;
  /** The transaction whose operation the request named. */
  namedTransaction: Transaction | undefined;
  exchange: Exchange;
  response: TransactionResponse;
  outcome: ObservedOutcome | undefined;
  original: ObservedOutcome | undefined;
  proof: { status: IdStatus; height: number } | undefined;
}

const signedTransactionsByEvent = new WeakMap<Signing, SignedTransaction>();

/** Verifies each signature once for all branches of a history. */
function verifySigning(chain: Chain, signing: Signing): SignedTransaction {
  const signed = signedTransactionsByEvent.get(signing) ?? {
    ...signing,
    hash: hashTransaction(signing.transaction),
    isSignatureValid: hasValidSignature(chain, signing.transaction),
  };
  signedTransactionsByEvent.set(signing, signed);
  return signed;
}

/** A node's statement that `height` is final. */
export interface HeightClaim {
  height: number;
  /** Whether the node presented `height` as the latest final one that it knows, and not as some final one. */
  isLatest: boolean;
  exchange: Exchange;
}

export class Observations {
  readonly evidenceVerdict = new Verdict();
  readonly epochs: Epochs;
  /** False for an abandoned branch, some of whose receipts are therefore unknown. */
  readonly isSwept: boolean;
  /** Answered requests to honest nodes, by end time. Each row of a batch is one. */
  readonly exchanges: Exchange[] = [];
  readonly transactions = new Map<Hex, SignedTransaction>();
  readonly outcomes: ObservedOutcome[] = [];
  /** Those of membership changes. */
  readonly changeOutcomes: ObservedOutcome[] = [];
  /** The membership changes that holders list in their blocks, without proof. */
  readonly listedChanges: OutcomeEntry[] = [];
  /** The first outcome that was observed for each use key. */
  readonly outcomesByUseKey = new Map<string, ObservedOutcome>();
  readonly keyAnswers: KeyAnswer[] = [];
  /** The blocks that start a generation, in the order of their reading. */
  readonly generationStarts: { number: string; height: number; suspendsPayments: boolean }[] = [];
  /** Of the blocks of rules version 4 whose data the sweep has read. */
  readonly pausedMsByHeight = new Map<number, number>();
  readonly accounts: ObservedAccount[] = [];
  readonly registries: ObservedRegistry[] = [];
  readonly headers = new Map<Header, { hash: Hex; exchange: Exchange }>();
  readonly headersByHeight = new Map<number, Header>();
  /** By end time. */
  readonly claims: HeightClaim[] = [];
  /** By JSON form. Their signatures are not verified here. */
  readonly certificates = new Map<string, { certificate: Certificate; exchange: Exchange }>();

  private distinctOutcomes: ObservedOutcome[] | undefined;
  private initialRegistry: Registry | undefined;

  constructor(
    readonly chain: Chain,
    private readonly events: HistoryEvent[],
    /** The largest difference between the clocks of any two writers of the history, or of the nodes. */
    readonly clockSkewMs: number,
  ) {
    for (const signing of this.selectEvents("signing")) {
      const signed = verifySigning(chain, signing);
      if (!this.transactions.has(signed.hash)) this.transactions.set(signed.hash, signed);
    }
    const faults = this.selectEvents("fault");
    const isHonest = ({ node, start_ms, end_ms }: Exchange) =>
      !faults.some(
        (fault) =>
          fault.faulty_nodes?.includes(node) &&
          end_ms + clockSkewMs >= fault.start_ms &&
          start_ms - clockSkewMs <= fault.end_ms,
      );
    const answered = this.selectEvents("exchange")
      .filter((exchange) => exchange.status !== 0 && isHonest(exchange))
      .sort((a, b) => a.end_ms - b.end_ms);
    this.isSwept = answered.some((exchange) => exchange.is_sweep);
    this.epochs = new Epochs(chain);
    // In epoch order, because the first answer with a hand-over may be a faulty node's, which is ignored.
    const getFirstEpoch = ({ request }: Exchange) => (request.type === "handovers" ? request.first_epoch : 0);
    for (const exchange of [...answered].sort((a, b) => getFirstEpoch(a) - getFirstEpoch(b))) {
      this.addOrReject(exchange, () => {
        this.addHandovers(exchange);
      });
    }
    for (const exchange of answered) {
      this.addOrReject(exchange, () => {
        this.exchanges.push(...splitBatch(exchange, (hash) => this.getSubmittedTransaction(hash).transaction));
      });
    }
    for (const exchange of this.exchanges) {
      this.addOrReject(exchange, () => {
        if (this.addExchange(exchange)) this.evidenceVerdict.caseCount++;
      });
    }
  }

  selectEvents<Kind extends HistoryEvent["kind"]>(kind: Kind): Extract<HistoryEvent, { kind: Kind }>[] {
    return this.events.filter((event): event is Extract<HistoryEvent, { kind: Kind }> => event.kind === kind);
  }

  getSubmittedTransaction(hash: Hex): SignedTransaction {
    return requireValue(this.transactions.get(hash), `the signing event of transaction ${hash}`);
  }

  /** Returns the outcome that consumed the sender's nonce or attempt. */
  findOutcome(use: Pick<Transaction, "sender" | "nonce" | "payment">): ObservedOutcome | undefined {
    return this.outcomesByUseKey.get(formatUseKey(use));
  }

  /** Returns each outcome once, in ledger order. */
  listDistinctOutcomes(): ObservedOutcome[] {
    this.distinctOutcomes ??= [...new Map(this.outcomes.map((each) => [describeOutcome(each), each])).values()].sort(
      (a, b) => a.height - b.height || a.index - b.index,
    );
    return this.distinctOutcomes;
  }

  getFinalHeight(): number {
    return this.claims.reduce((highest, claim) => Math.max(highest, claim.height), 0);
  }

  /** Returns the distinct generations that proofs of the registry list. */
  listGenerations(): Generation[] {
    const all = this.registries.flatMap(({ registry }) => registry.generations ?? []);
    return [...new Map(all.map((generation) => [JSON.stringify(generation), generation])).values()];
  }

  /** Returns the number of the generation after the block at `height`. */
  getGeneration(height: number): string {
    const start = this.generationStarts.findLast((each) => each.height <= height);
    return start?.number ?? getGeneration((this.initialRegistry ??= this.getInitialRegistry()));
  }

  /** Returns the registry before the first recorded outcome. That of sequence 0 is unproven, so the genesis supplies it. */
  getInitialRegistry(): Registry {
    const [first] = this.registries;
    const precedesOutcomes = first && this.outcomes.every((outcome) => outcome.height > first.height);
    return precedesOutcomes && first.registry.sequence !== "0"
      ? first.registry
      : createInitialRegistry(this.chain.genesis);
  }

  /** Runs `addFacts`, and reports what it throws as invalid evidence. */
  private addOrReject(exchange: Exchange, addFacts: () => void): void {
    try {
      addFacts();
    } catch (error) {
      this.evidenceVerdict.expect(false, () => `${describeExchange(exchange)}: ${String(error)}`);
    }
  }

  private addHandovers(exchange: Exchange): void {
    const { request, status, body } = exchange;
    if (request.type !== "handovers" || status !== 200) return;
    for (const [index, handover] of (body as { handovers: Handover[] }).handovers.entries()) {
      requireEqual(Number(handover.delta.epoch), request.first_epoch + index, "the hand-over's epoch");
      this.epochs.addHandover(handover);
      this.addFinality(exchange, handover.finality);
    }
  }

  /** Returns whether the response contained a proof or a header. Throws if it is invalid. */
  private addExchange(exchange: Exchange): boolean {
    const { request, status, body } = exchange;
    const isMarkedStale = (body as { possibly_stale?: boolean } | undefined)?.possibly_stale === true;
    if (status === 200) requireEqual(isMarkedStale, request.type === "stale_account", "possibly_stale");
    if (request.type === "submit" || request.type === "lookup") return this.addTransactionResponse(exchange);
    if (status !== 200) return false;
    if (request.type === "payment") return this.addPaymentLookup(exchange, request);
    if (request.type === "generation_block") {
      const { started_generation: number, suspends_payments: suspendsPayments = false } = body as BlockSummary;
      if (number !== undefined) this.generationStarts.push({ number, height: request.height, suspendsPayments });
    }
    if (request.type === "block_data") {
      const { paused_ms } = body as BlockSummary;
      if (paused_ms !== undefined) this.pausedMsByHeight.set(request.height, Number(paused_ms));
    }
    if (request.type === "stream") this.addStreamPage(exchange, body as OutcomePage, request.receipts);
    if (request.type === "statement") {
      const { to_height: height, closed } = body as Statement;
      this.claims.push({ height, isLatest: !closed && request.cursor === undefined, exchange });
    }
    if (request.type === "registry") this.addRegistry(exchange, body as FinalRegistryProof);
    if (request.type === "block_changes") this.listedChanges.push(...(body as OutcomeEntry[]));
    if (request.type === "status") this.addStatus(exchange, body as NodeStatus);
    const isAccountRead = request.type === "account" || request.type === "stale_account";
    if (isAccountRead) this.addAccount(exchange, request.account_id, body as AccountReport);
    if (request.type === "header") {
      const header = body as Header & { header_hash: Hex };
      requireEqual(header.height, request.height, "height");
      requireEqual(header.header_hash, hashHeader(header), "header_hash");
      this.addHeader(exchange, header, header.header_hash);
      this.claims.push({ height: request.height, isLatest: false, exchange });
    }
    return isAccountRead || request.type === "registry" || request.type === "header";
  }

  private addRegistry(exchange: Exchange, report: FinalRegistryProof): void {
    const header = verifyRegistryProof(this.epochs.all, report);
    const height = Number(header.height);
    this.addFinality(exchange, report.finality);
    this.registries.push({ registry: report.proof.registry, height, stateRoot: header.state_root, exchange });
    this.claims.push({ height, isLatest: true, exchange });
  }

  private addStatus(exchange: Exchange, status: NodeStatus): void {
    if (status.state !== "awaiting_admission") requireEqual(status.node, exchange.node, "node");
    requireEqual(status.chain_id, this.chain.chainId, "chain_id");
    if (!status.ready && !status.serving) return;
    this.claims.push({ height: requireValue(status.finalized_height, "finalized_height"), isLatest: true, exchange });
  }

  /** Most receipts are of the background load. Only the sweep's, which are of recorders' wallets, become `outcomes`. */
  private addStreamPage(exchange: Exchange, page: OutcomePage, hasReceipts = false): void {
    this.claims.push({ height: page.finalized_height, isLatest: true, exchange });
    for (const [position, entry] of hasReceipts ? page.outcomes.entries() : []) {
      const row = requireValue(page.receipts?.results[position], `the receipt of outcome ${position}`);
      const proof = requireValue(page.receipts?.proofs[row.proof_index ?? -1], "the row's proof");
      const transaction = requireValue(row.transaction, "the row's transaction");
      const { record, height, index } = exchange.is_sweep
        ? this.addReceipt(exchange, { transaction, proof }, row.record_index)
        : verifyReceipt(this.epochs.all, { transaction, proof }, row.record_index);
      const proven = [height, index, record.transaction_hash, record.outcome];
      requireEqual(
        [entry.height, entry.index, entry.transaction_hash, entry.outcome].join(),
        proven.join(),
        "the entry",
      );
      this.addFinality(exchange, proof.finality);
    }
  }

  private addHeader(exchange: Exchange, header: Header, hash: Hex): void {
    if (this.headers.has(header)) return;
    this.headers.set(header, { hash, exchange });
    if (!this.headersByHeight.has(Number(header.height))) this.headersByHeight.set(Number(header.height), header);
  }

  /** `finality` is verified, so each header's hash is in its successor or in the certificate. */
  private addFinality(exchange: Exchange, { headers, certificate }: FinalityProof): void {
    for (const [index, header] of headers.entries()) {
      this.addHeader(exchange, header, headers[index + 1]?.parent_hash ?? certificate.vote.justify_tip.header_hash);
    }
    this.certificates.set(JSON.stringify(certificate), { certificate, exchange });
  }

  private addAccount(exchange: Exchange, id: number, report: AccountReport): void {
    const { proof, finality } = report.account_proof;
    const header = verifyAccountProof(this.epochs.all, report.account_proof);
    const height = Number(header.height);
    requireEqual(proof.account_id, id, "the proven account id");
    requireEqual(report.final.height, height, "final.height");
    requireEqual(hashAccount(report.final), hashAccount(proof.account), "the hash of the final account");
    this.addFinality(exchange, finality);
    const { account, account_count: accountCount, registry_hash: registryHash } = proof;
    this.accounts.push({ id, account, accountCount, registryHash, height, stateRoot: header.state_root, exchange });
    // A stale read may be of any final height, even one whose receipts are not released.
    if (exchange.request.type === "account") this.claims.push({ height, isLatest: true, exchange });
  }

  private addTransactionResponse(exchange: Exchange): boolean {
    const { request, status } = exchange;
    const response = exchange.body as TransactionResponse;
    const isFinal =
      status === 409 ||
      (status === 200 && request.type === "submit") ||
      response.status === "final" ||
      response.status === "conflict";
    if (request.type === "lookup" && status === 200) {
      this.claims.push({
        height: requireValue(response.finalized_height, "finalized_height"),
        isLatest: true,
        exchange,
      });
    }
    if (request.type === "submit" && response.finalized_height !== undefined)
      this.claims.push({ height: response.finalized_height, isLatest: false, exchange });
    if (!isFinal) return false;
    const receipt = requireValue(response.receipt, "receipt");
    const submitted =
      request.type === "submit" ? this.getSubmittedTransaction(request.transaction_hash).transaction : undefined;
    if (submitted?.payment) return this.addKeyAnswer(exchange, submitted.sender, submitted.payment.id, submitted);
    const outcome = this.addReceipt(exchange, receipt, response.record_index);
    const isCancelled =
      request.type === "lookup" && !request.transaction_hash && receipt.transaction.operation.kind === "cancel_nonces";
    if (status === 200 && response.status !== "conflict")
      requireEqual(response.outcome, isCancelled ? "cancelled" : outcome.record.outcome, "outcome");
    if (status === 200) requireEqual(response.height, outcome.height, "height");
    const keys = listUseKeys(receipt.transaction, outcome.record.outcome);
    const requireNonce = (use: Pick<Transaction, "sender" | "nonce">) => {
      if (!keys.includes(formatUseKey(use))) throw new Error(`the receipt is for ${keys.join(", ")}`);
    };
    if (request.type === "lookup") {
      requireNonce(request);
      const named = request.transaction_hash && this.getSubmittedTransaction(request.transaction_hash).transaction;
      const isConflict = named && !hasSameOperation(named, receipt.transaction);
      requireEqual(response.status, isConflict ? "conflict" : "final", "status");
    }
    if (submitted) {
      requireNonce(submitted);
      requireEqual(status, hasSameOperation(submitted, receipt.transaction) ? 200 : 409, "the HTTP status");
    }
    return true;
  }

  private addReceipt(exchange: Exchange, receipt: Receipt, recordIndex: number | undefined): ObservedOutcome {
    const { transaction } = receipt;
    const outcome = { ...verifyReceipt(this.epochs.all, receipt, recordIndex), transaction, exchange };
    this.addFinality(exchange, receipt.proof.finality);
    this.outcomes.push(outcome);
    if (transaction.operation.kind === "change_membership") this.changeOutcomes.push(outcome);
    for (const key of listUseKeys(transaction, outcome.record.outcome))
      if (!this.outcomesByUseKey.has(key)) this.outcomesByUseKey.set(key, outcome);
    this.claims.push({ height: outcome.height, isLatest: false, exchange });
    return outcome;
  }

  private addPaymentLookup(exchange: Exchange, { account_id, key = "", id, transaction_hash }: PaymentQuery): boolean {
    const response = exchange.body as TransactionResponse;
    this.claims.push({ height: requireValue(response.finalized_height, "finalized_height"), isLatest: true, exchange });
    requireEqual(
      response.receipt !== undefined,
      response.status === "final" || response.status === "conflict",
      "the presence of receipt",
    );
    const named =
      transaction_hash === undefined ? undefined : this.getSubmittedTransaction(transaction_hash).transaction;
    return this.addKeyAnswer(exchange, account_id, id ?? derivePaymentId(this.chain.chainId, account_id, key), named);
  }

  /** Returns whether the response contained a proof. */
  private addKeyAnswer(
    exchange: Exchange,
    accountId: number,
    id: Hex,
    namedTransaction: Transaction | undefined,
  ): boolean {
    const response = exchange.body as TransactionResponse;
    const { receipt, original_receipt, id_proof } = response;
    const outcome = receipt && this.addReceipt(exchange, receipt, response.record_index);
    const original = original_receipt && this.addReceipt(exchange, original_receipt, response.original_record_index);
    let proof: KeyAnswer["proof"];
    if (id_proof) {
      const height = Number(verifyIdProof(this.epochs.all, id_proof).height);
      requireEqual(id_proof.proof.account_id, accountId, "the id proof's account id");
      const status = id_proof.proof.statuses.find((each) => each.id === id);
      proof = { status: requireValue(status, `the id proof's status of ${id}`), height };
      this.addFinality(exchange, id_proof.finality);
      this.claims.push({ height, isLatest: false, exchange });
    }
    this.keyAnswers.push({ accountId, id, namedTransaction, exchange, response, outcome, original, proof });
    return outcome !== undefined || proof !== undefined;
  }
}
