// Extends the correct history by two blocks of format 2. Wallet 1 imports its key, and wallet 3 opens with ids.
import type { FinalIdProof, Hex, IdStatus, Operation, Transaction, TransactionResponse } from "../src/format/api.js";
import { hashAccountBase } from "../src/format/chain.js";
import { formatHex } from "../src/format/encoding.js";
import { IdTrie } from "../src/format/id-trie.js";
import { createReservedId, derivePaymentId, listUsedAttempts } from "../src/format/payment-id.js";
import { type Cosigner, cosignTransaction, hashTransaction, signTransaction } from "../src/format/transaction.js";
import type { UnsignedTransaction } from "../src/format/transaction.js";
import { requireValue } from "../src/support/collections.js";
import { getElement } from "./corruptions.js";
import { chain, type Execution } from "./test-chain.js";
import { createAccount, createOpening, getKey, payment, TestHistory } from "./test-history.js";

export const deriveId = (key: string, accountId = 1) => derivePaymentId(chain.chainId, accountId, key);

export function signFormat2(
  sender: number,
  operation: Operation,
  fields: Partial<UnsignedTransaction>,
  cosigners: Cosigner[] = [],
): Transaction {
  const defaults = { format: 2 as const, generation: "0", expiry_height: "100", expiry_time_ms: "0" };
  const unsigned = { ...defaults, sender, operation, ...fields };
  return signTransaction(
    chain,
    getKey(sender),
    cosignTransaction(chain, unsigned, getKey(sender).publicKey, cosigners),
  );
}

export function signKeyed(
  key: string,
  attempt: number,
  operation: Operation,
  fields: Partial<UnsignedTransaction> = {},
): Transaction {
  return signFormat2(1, operation, { payment: { id: deriveId(key), attempt }, ...fields });
}

export function createUsdTransfer(amount: number, reference = "00"): Operation & { kind: "transfer" } {
  return { kind: "transfer", recipient: 2, amount: String(amount), reference: reference.repeat(16), currency: "USD" };
}

/** Wallet 1 pays wallet 3, and cosigns with `cosignerKey`. */
export function signDeal(senderKey: string, cosignerKey: string, cosignerAttempt = 0): Transaction {
  const legs = [1, 2].map((amount) => ({ sender: 1, recipient: 3, amount: String(amount), currency: "USD" }));
  const operation: Operation = { kind: "atomic_transfer", legs, reference: "00".repeat(16), cosignatures: [] };
  const cosigner = { accountId: 1, key: getKey(1), payment: { id: deriveId(cosignerKey), attempt: cosignerAttempt } };
  return signFormat2(3, operation, { payment: { id: deriveId(senderKey, 3), attempt: 0 } }, [cosigner]);
}

export function signMaintenance(sender: number, idNumber: number, operation: Operation): Transaction {
  return signFormat2(sender, operation, { payment: { id: createReservedId(idNumber), attempt: 0 } });
}

export const OBLIGATION_REFERENCE = "0b";
export const paidTransfer = signKeyed("key-1", 0, createUsdTransfer(5, OBLIGATION_REFERENCE));
export const failedTransfer = signKeyed("key-2", 0, createUsdTransfer(500));
const imports: Operation = {
  kind: "import_ids",
  ids: [{ id: deriveId("key-4"), original: { sender: 1, nonce: "0" } }],
};
export const Index = { import: 2, paid: 4, failed: 5, cancelled: 6, retry: 0, deal: 1 };

const BLOCK_4: Execution[] = [
  { ...createOpening(3), transaction: signFormat2(0, createOpening(3).transaction.operation, { nonce: "3" }) },
  { transaction: signMaintenance(1, 0, { kind: "begin_import" }), outcome: "applied" },
  { transaction: signMaintenance(1, 2, imports), outcome: "applied" },
  { transaction: signMaintenance(1, 1, { kind: "enable_ids" }), outcome: "applied" },
  { transaction: paidTransfer, outcome: "applied" },
  { transaction: failedTransfer, outcome: "insufficient_funds" },
  { transaction: signKeyed("key-3", 0, { kind: "cancel_id" }), outcome: "cancelled" },
];
const BLOCK_5: Execution[] = [
  { transaction: signKeyed("key-2", 1, createUsdTransfer(10)), outcome: "applied" },
  { transaction: signDeal("key-1", "key-5"), outcome: "applied" },
  { transaction: signDeal("key-2", "key-5"), outcome: "cosigner_id_used" },
];

export class KeyHistory extends TestHistory {
  /** `changeExecutions` alters blocks 4 and 5 before the validators sign them. Their id tries follow the change. */
  constructor(changeExecutions?: (fourth: Execution[], fifth: Execution[]) => void) {
    super();
    const [fourth, fifth] = [[...BLOCK_4], [...BLOCK_5]];
    changeExecutions?.(fourth, fifth);
    this.appendKeyBlock(fourth, [25, 75, 0]);
    this.appendKeyBlock(fifth, [12, 85, 3]);
    this.events.push({ kind: "obligation", key: "key-1", reference: OBLIGATION_REFERENCE.repeat(16) });
    for (const id of [1, 3])
      this.addExchange(
        "producer-0",
        6000,
        { type: "account", account_id: id },
        200,
        this.getBlock(5).createAccountReport(id),
      );
  }

  /** Adds one answer of each kind, and the refusals of skipped transactions. */
  addCorrectAnswers(): this {
    this.addKeyLookup("key-1", this.createResponse(4, Index.paid));
    this.addKeyLookup("key-2", this.createResponse(5, Index.retry));
    this.addKeyLookup("key-3", this.createResponse(4, Index.cancelled));
    this.addKeyLookup("key-4", this.createImportResponse(), payment);
    this.addKeyLookup("key-5", { ...this.createResponse(5, Index.deal), id: deriveId("key-5") });
    this.addKeyLookup("key-6", this.createUnusedResponse("key-6", 5));
    const conflict = { ...this.createResponse(4, Index.paid), status: 409, code: "idempotency_conflict" };
    this.addSubmission("producer-1", 6000, signKeyed("key-1", 0, createUsdTransfer(6)), 409, conflict);
    this.addRefusal(signKeyed("key-6", 1, createUsdTransfer(1)), "attempt_not_open");
    this.addRefusal(signKeyed("key-6", 0, createUsdTransfer(1), { generation: "7" }), "wrong_generation");
    this.addRefusal(signKeyed("key-6", 0, createUsdTransfer(1), { expiry_time_ms: "4999" }), "expired");
    this.addRefusal(
      signFormat2(2, createUsdTransfer(1), { payment: { id: deriveId("key-1", 2), attempt: 0 } }),
      "import_required",
    );
    return this;
  }

  addRefusal(transaction: Transaction, code: string): void {
    this.addSubmission("producer-1", 6000, transaction, 422, { code });
  }

  addKeyLookup(key: string, response: TransactionResponse, namedTransaction?: Transaction): void {
    if (namedTransaction) this.events.push({ kind: "signing", time_ms: 5900, transaction: namedTransaction });
    const transaction_hash = namedTransaction && hashTransaction(namedTransaction);
    const request = { type: "payment" as const, account_id: 1, key, proof: false, transaction_hash };
    this.addExchange("producer-1", 6000, request, 200, { finalized_height: 5, ...response });
  }

  createImportResponse(): TransactionResponse {
    const original_receipt = this.getBlock(2).createReceipt(0);
    return { ...this.createResponse(4, Index.import), id: deriveId("key-4"), original_receipt };
  }

  createUnusedResponse(key: string, height: number): TransactionResponse {
    const id_proof = this.createIdProof(1, height, { id: deriveId(key), attempt: 0, state: "unused" });
    return { status: "unknown", resubmit: true, finalized_height: height, id: deriveId(key), id_proof };
  }

  override createResponse(height: number, index: number): TransactionResponse {
    const response = super.createResponse(height, index);
    const { transaction, outcome } = getElement(this.getBlock(height).content.executions, index);
    if (!transaction.payment) return response;
    const { id, attempt, state } = getElement(listUsedAttempts(transaction, outcome), 0);
    const id_proof =
      state === "failed" ? this.createIdProof(transaction.sender, height, { id, attempt, state }) : undefined;
    return { ...response, id, attempt, state, id_proof };
  }

  /** The trie is one leaf. */
  createIdProof(accountId: number, height: number, status: IdStatus): FinalIdProof {
    const { proof, finality } = this.getBlock(height).createAccountReport(accountId).account_proof;
    const { account, ...path } = proof;
    const executions = this.blocks.slice(0, height).flatMap((block) => block.content.executions);
    const entries = createTrie(executions, accountId).listEntries();
    const id_trie: Hex = formatHex(Buffer.concat([Buffer.of(2, entries.length), ...entries]));
    const sections = requireValue(account.sections, "sections");
    return { proof: { ...path, statuses: [status], base_hash: hashAccountBase(account), sections, id_trie }, finality };
  }

  /** `balances` are those of wallets 1 to 3. */
  private appendKeyBlock(executions: Execution[], balances: number[]): void {
    const allExecutions = [...this.blocks.flatMap((block) => block.content.executions), ...executions];
    const accounts = [
      createAccount(0, 900, 4),
      createAccount(1, 0, 2, ["4", "6"]),
      createAccount(2, 0, 0),
      createAccount(3, 0, 0),
    ];
    for (const [index, balance] of balances.entries()) {
      const hash = createTrie(allExecutions, index + 1).computeRoot();
      const fields = {
        balance: String(balance),
        mode: index === 1 ? undefined : "ids",
        sections: hash && [{ type: 0, hash }],
      };
      Object.assign(getElement(accounts, index + 1), fields);
    }
    this.appendBlock({ timestampMs: 1000 * (this.blocks.length + 1), executions, accounts });
  }
}

function createTrie(executions: Execution[], accountId: number): IdTrie {
  const trie = new IdTrie();
  for (const used of executions.flatMap(({ transaction, outcome }) => listUsedAttempts(transaction, outcome)))
    if (used.accountId === accountId) trie.setState(used, used.state);
  return trie;
}
