// Extends the correct history by a membership change in block 4, a block of epoch 1, and each kind of API answer.
import type { Delta, Handover, MembershipChange, OutcomeEntry, OutcomePage, Statement } from "../src/format/api.js";
import type { BatchResponse, Transaction } from "../src/format/api.js";
import { applyDelta, computeGovernanceMessage, createDelta, hashMembership } from "../src/format/membership.js";
import { hashTransaction, signMessage } from "../src/format/transaction.js";
import { type Exchange, formatBlockKey, type Request } from "../src/history.js";
import { type Corruption, getElement } from "./corruptions.js";
import { ARCHIVE_ADDRESS, chain, GOVERNANCE_KEYS } from "./test-chain.js";
import { conflictingPayment, expiredPayment, forgedPayment, payment, sign, TestHistory } from "./test-history.js";

export const { membership } = chain.genesis;
/** The stakes become 4, 1, 1, 1 and 2. */
export const stakeDelta = createDelta("0", {
  validators: [{ index: 0, member: { ...getElement(membership.validators, 0), stake: "4" } }],
});

export function signDelta(delta: Delta, keyIndexes = [0, 2], chainId = chain.chainId): MembershipChange {
  const message = computeGovernanceMessage(chainId, delta);
  return {
    delta,
    signatures: keyIndexes.map((key_index) => ({
      key_index,
      signature: signMessage(getElement(GOVERNANCE_KEYS, key_index), message),
    })),
  };
}

export function signChange(change: MembershipChange, nonce = 3): Transaction {
  return sign(0, nonce, { kind: "change_membership", change });
}

export class FullHistory extends TestHistory {
  readonly handover: Handover;
  readonly batch: BatchResponse;
  readonly statuses: BatchResponse;
  readonly statement: Statement;
  readonly wholeStream: OutcomePage;
  readonly accountStream: OutcomePage;

  /** Block 4 executes `change`, and the validators hand over with `delta`. */
  constructor(change = signDelta(stakeDelta), delta = change.delta) {
    super();
    const { accounts } = this.getBlock(3).content;
    const executions = [{ transaction: signChange(change), outcome: "applied" as const }];
    const headerFields = { next_membership_hash: hashMembership(applyDelta(membership, delta)) };
    this.appendBlock({ timestampMs: 4000, executions, accounts, headerFields });
    this.appendBlock({ timestampMs: 5000, executions: [], accounts, headerFields: { epoch: 1 } });
    this.handover = { delta, finality: this.getBlock(4).createReceipt(0).proof.finality };
    this.addAnswer({ type: "handovers", first_epoch: 0 }, { handovers: [this.handover] });
    this.addAnswer({ type: "account", account_id: 1 }, this.getBlock(5).createAccountReport(1));
    this.addSubmission("producer-0", 5500, signChange(signDelta(stakeDelta), 4), 422, { code: "not_authorized" });

    const { proof } = this.getBlock(2).createReceipt(0);
    const final = {
      status: "final",
      resubmit: false,
      outcome: "applied",
      height: 2,
      proof_index: 0,
      record_index: 0,
    } as const;
    this.batch = {
      finalized_height: 5,
      proofs: [proof],
      results: [{ ...final }, { status: "refused", resubmit: false, code: "signature_invalid" }],
    };
    this.addAnswer(
      { type: "batch", wait: "final", transaction_hashes: [payment, forgedPayment].map(hashTransaction) },
      this.batch,
    );
    this.statuses = {
      finalized_height: 5,
      proofs: [proof],
      results: [
        { ...final, status: "conflict", transaction: payment },
        { status: "expired", resubmit: true },
        { status: "unknown", resubmit: true },
      ],
    };
    this.addAnswer(
      {
        type: "statuses",
        transaction_hashes: [conflictingPayment, expiredPayment, forgedPayment].map(hashTransaction),
      },
      this.statuses,
    );

    const entries = this.listEntries(2).map((entry, index) => ({
      entry,
      change: index === 0 ? "-70" : "0",
      balance: "30",
    }));
    this.statement = {
      from_height: 2,
      to_height: 3,
      closed: true,
      opening_balance: "100",
      closing_balance: "30",
      entries,
    };
    this.addAnswer(
      { type: "statement", account_id: 1, range: { from_height: 2, to_height: 3 }, earlier_entry_count: 0 },
      this.statement,
    );
    this.wholeStream = {
      outcomes: [1, 2].flatMap((height) => this.listEntries(height)),
      next_cursor: "3-0",
      finalized_height: 5,
    };
    this.addAnswer({ type: "stream", cursor: "1-0" }, this.wholeStream);
    this.accountStream = { outcomes: this.listEntries(2).slice(0, 1), next_cursor: "6-0", finalized_height: 5 };
    this.accountStream.receipts = {
      finalized_height: 5,
      proofs: [proof],
      results: [{ ...final, transaction: payment }],
    };
    this.addAnswer({ type: "stream", cursor: "2-0", account_id: 2, receipts: true }, this.accountStream);

    this.events.push({ kind: "expected_balance", account_id: 2, balance: 70 });
    this.addProbe(false, 403, { code: "forbidden" });
    this.addProbe(true, 200, { outcomes: this.listEntries(2) });
    this.addAnswer({ type: "header", height: 1 }, { code: "pruned", detail: `ask ${ARCHIVE_ADDRESS}` }, 410);

    const added = [1, 2, 3, 4, 5].map((height) => this.getBlockKey(height));
    const changes = [0, 1, 2].map((index) => ({ node: `producer-${index}`, added, removed: [] }));
    this.events.push(
      { kind: "data_loss", node: "producer-2", start_ms: 2300, end_ms: 2900 },
      { kind: "disk_scan", time_ms: 6000, changes },
      { kind: "reported_gap", start_ms: 0, end_ms: 6000, gap_ms: 1000 },
    );
  }

  getBlockKey(height: number): string {
    return formatBlockKey(height, this.getBlock(height).header.ordering_id);
  }

  addAnswer(request: Request, body: unknown, status = 200, node = "producer-1"): Exchange {
    return this.addExchange(node, 6000, request, status, body);
  }

  addProbe(is_permitted: boolean, status: number, body: unknown): void {
    this.addAnswer({ type: "probe", credential: "scoped", path: "outcomes", is_permitted }, body, status);
  }

  listEntries(height: number): OutcomeEntry[] {
    const { executions, timestampMs } = this.getBlock(height).content;
    return executions.map(({ transaction, outcome, openedAccount }, index) => {
      const { sender, nonce, operation } = structuredClone(transaction);
      const position = { height, index, time_ms: timestampMs, transaction_hash: hashTransaction(transaction) };
      return { ...position, sender, nonce, operation, outcome, opened_account: openedAccount };
    });
  }
}

export function corrupt(change: (history: FullHistory) => unknown): Corruption {
  return () => {
    const history = new FullHistory();
    change(history);
    return history;
  };
}
