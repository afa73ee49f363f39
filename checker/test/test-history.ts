// A correct history, which tests corrupt. Block h is ordered at 1000 h ms, and its receipts arrive 100 ms later.
import type { Account, Operation, Receipt, Transaction, TransactionResponse } from "../src/format/api.js";
import { hashHeader } from "../src/format/chain.js";
import { ZERO_HASH } from "../src/format/encoding.js";
import { deriveDevelopmentKey, hashTransaction, signTransaction } from "../src/format/transaction.js";
import type { Exchange, Fault, HistoryEvent, Request } from "../src/history.js";
import { requireValue } from "../src/support/collections.js";
import { type BlockContent, chain, type Execution, TestBlock } from "./test-chain.js";

export const getKey = (id: number) => deriveDevelopmentKey(ZERO_HASH, id);

export function sign(
  sender: number,
  nonce: number,
  operation: Operation,
  expiryHeight = 100,
  signer = sender,
): Transaction {
  const fields = { sender, nonce: String(nonce), expiry_height: String(expiryHeight), operation };
  return signTransaction(chain, getKey(signer), fields);
}

export function createTransfer(recipient: number, amount: number): Operation {
  return { kind: "transfer", recipient, amount: String(amount), reference: "00".repeat(16) };
}

export function createAccount(id: number, balance: number, nextNonce: number, usedRange?: [string, string]): Account {
  return {
    key: getKey(id).publicKey,
    balance: String(balance),
    currency: "USD",
    is_registrar: id === 0,
    next_nonce: String(nextNonce),
    used_nonces: usedRange ? [{ first: usedRange[0], last: usedRange[1] }] : [],
  };
}

export const payment = sign(1, 0, createTransfer(2, 70));
export const conflictingPayment = sign(1, 0, createTransfer(2, 1));
export const expiredPayment = sign(2, 0, createTransfer(1, 5), 1);
export const forgedPayment = { ...sign(2, 1, createTransfer(1, 6)), signature: payment.signature };
export const wrongKeyPayment = sign(2, 2, createTransfer(1, 7), 100, 1);

export const createOpening = (id: number, nonce = id - 1): Execution => ({
  transaction: sign(0, nonce, { kind: "open_account", owner_key: getKey(id).publicKey, currency: "USD" }),
  outcome: "applied",
  openedAccount: id,
});

const finalAccounts = [createAccount(0, 900, 3), createAccount(1, 30, 2, ["4", "6"]), createAccount(2, 70, 0)];
const BLOCK_CONTENTS: BlockContent[] = [
  {
    timestampMs: 1000,
    executions: [
      createOpening(1),
      createOpening(2),
      { transaction: sign(0, 2, createTransfer(1, 100)), outcome: "applied" },
    ],
    accounts: [createAccount(0, 900, 3), createAccount(1, 100, 0), createAccount(2, 0, 0)],
  },
  {
    timestampMs: 2000,
    executions: [
      { transaction: payment, outcome: "applied" },
      { transaction: sign(1, 1, createTransfer(2, 31)), outcome: "insufficient_funds" },
      { transaction: sign(1, 4, { kind: "cancel_nonces", last_nonce: "6" }), outcome: "applied" },
    ],
    accounts: finalAccounts,
  },
  { timestampMs: 3000, executions: [], accounts: finalAccounts },
];

export class TestHistory {
  events: HistoryEvent[] = [];
  /** Delays the events of the next blocks. */
  protected delayMs = 0;
  protected readonly blocks: TestBlock[] = [];

  /** `changeBlock` alters the content of each block before the validators sign it. */
  constructor(changeBlock?: (content: BlockContent, height: number) => void) {
    for (const original of BLOCK_CONTENTS) {
      const content = JSON.parse(JSON.stringify(original)) as BlockContent;
      changeBlock?.(content, this.blocks.length + 1);
      this.appendBlock(content);
    }
    this.addRetries();
    this.addFault({ stopped_nodes: ["validator-4", "producer-2", "producer-3", "prover-0"] }, 2300, 2800);
    this.events.push({ kind: "restart", node: "producer-3", time_ms: 2800 });
    this.addStatus("producer-3", 2850, 0, false);
    this.addStatus("producer-3", 2900, 2);
    this.events.push({ kind: "assertion", check: "tools", is_satisfied: true, description: "audit" });
    this.addSweep();
  }

  appendBlock(content: BlockContent): void {
    this.blocks.push(new TestBlock(this.blocks.at(-1)?.header ?? chain.genesisHeader, content));
    this.addBlockEvents(this.blocks.length);
  }

  getBlock(height: number): TestBlock {
    return requireValue(this.blocks[height - 1], `block ${height}`);
  }

  addExchange(node: string, timeMs: number, request: Request, status: number, body: unknown): Exchange {
    const exchange: Exchange = { kind: "exchange", node, request, start_ms: timeMs - 10, end_ms: timeMs, status, body };
    this.events.push(exchange);
    return exchange;
  }

  addSubmission(node: string, timeMs: number, transaction: Transaction, status: number, body: unknown): void {
    this.events.push({ kind: "signing", time_ms: timeMs - 200, transaction });
    const request: Request = { type: "submit", transaction_hash: hashTransaction(transaction), wait: "pending" };
    this.addExchange(node, timeMs, request, status, body);
  }

  /** Adds a look-up of the receipt's own nonce, unless `overrides` names another. */
  addLookup(receipt: Receipt, overrides: { nonce?: string; outcome?: string } = {}): void {
    const { sender, nonce } = receipt.transaction;
    const cancellation = receipt.transaction.operation.kind === "cancel_nonces" && { outcome: "cancelled" };
    const body = { ...createFinalResponse(receipt), ...cancellation, finalized_height: 3, ...overrides };
    this.addExchange("producer-1", 3500, { type: "lookup", sender, nonce: overrides.nonce ?? nonce }, 200, body);
  }

  addStatus(node: string, timeMs: number, height: number, ready = true): void {
    const body = { node, chain_id: chain.chainId, ready, finalized_height: height };
    this.addExchange(node, timeMs, { type: "status" }, 200, body);
  }

  addHeader(node: string, timeMs: number, { header }: Pick<TestBlock, "header">): Exchange {
    const body = { ...header, header_hash: hashHeader(header) };
    return this.addExchange(node, timeMs, { type: "header", height: Number(header.height) }, 200, body);
  }

  addFault(fields: Partial<Fault>, startMs: number, endMs: number): void {
    this.events.push({ kind: "fault", name: "test fault", start_ms: startMs, end_ms: endMs, ...fields });
  }

  listExchanges(type: Request["type"]): Exchange[] {
    return this.events.flatMap((event) => (event.kind === "exchange" && event.request.type === type ? [event] : []));
  }

  removeEvents(events: HistoryEvent[]): void {
    this.events = this.events.filter((event) => !events.includes(event));
  }

  /** Returns the response to the submission of an execution. */
  createResponse(height: number, index: number): TransactionResponse {
    return createFinalResponse(this.getBlock(height).createReceipt(index));
  }

  private addBlockEvents(height: number): void {
    const block = this.getBlock(height);
    const timeMs = 1000 * height + 100 + this.delayMs;
    for (const [index, { transaction }] of block.content.executions.entries()) {
      this.addSubmission("producer-0", timeMs, transaction, 200, this.createResponse(height, index));
    }
    this.addStatus("validator-0", timeMs, height);
    this.addHeader("validator-0", timeMs, block);
  }

  private addRetries(): void {
    const receipt = this.getBlock(2).createReceipt(0);
    const pendingResult = { status: "pending", resubmit: false, outcome: "applied", height: 2 };
    this.addSubmission("producer-1", 2050, payment, 202, pendingResult);
    // The block of this result is dropped.
    this.addSubmission("producer-2", 2050, payment, 202, { ...pendingResult, height: 3 });
    // This look-up begins before the first receipt has arrived.
    this.addExchange("producer-2", 2105, { type: "lookup", sender: 1, nonce: "0" }, 200, createUnknownResponse(1));
    this.addSubmission("producer-1", 2200, conflictingPayment, 409, { code: "nonce_conflict", receipt });
    this.addSubmission("producer-1", 2200, expiredPayment, 422, { code: "expired" });
    this.addSubmission("producer-1", 2200, forgedPayment, 422, { code: "signature_invalid" });
    this.addSubmission("producer-1", 2200, wrongKeyPayment, 422, { code: "wrong_key" });
    this.addSubmission("producer-2", 2500, payment, 0, "timeout");
    this.addSubmission("producer-3", 3200, payment, 200, createFinalResponse(receipt));
  }

  private addSweep(): void {
    const block = this.getBlock(3);
    for (const id of [0, 1, 2]) {
      const request: Request = { type: "account", account_id: id };
      this.addExchange("producer-0", 4000, request, 200, block.createAccountReport(id)).is_sweep = true;
      const { ordering_id, transaction_count } = block.header;
      const summary = {
        ordering_id,
        transaction_count,
        descriptor_data_root: ZERO_HASH,
        computed_data_root: ZERO_HASH,
      };
      this.addExchange(`producer-${id}`, 4000, { type: "block_data", height: 3 }, 200, summary).is_sweep = true;
    }
  }
}

export function createUnknownResponse(finalizedHeight: number) {
  return { status: "unknown", resubmit: true, finalized_height: finalizedHeight };
}

export function createFinalResponse(receipt: Receipt) {
  const { records, finality } = receipt.proof;
  return {
    status: "final" as const,
    resubmit: false,
    outcome: records[0]?.outcome,
    height: Number(finality.headers[0]?.height),
    receipt,
  };
}
