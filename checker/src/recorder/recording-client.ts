import type { BatchResponse, Handover, Membership, NodeStatus, OutcomeEntry } from "../format/api.js";
import type { FinalRegistryProof, Receipt, Registry, Transaction, TransactionResponse } from "../format/api.js";
import type { Chain } from "../format/chain.js";
import { isOpening } from "../format/controls.js";
import { applyDelta, isOccupied, isReplica, parseNodeIndex, servesClients } from "../format/membership.js";
import { selectGovernanceGeneration } from "../format/membership.js";
import { createInitialRegistry, getGeneration } from "../format/registry.js";
import type { KeyPair, UnsignedTransaction } from "../format/transaction.js";
import {
  hashTransaction,
  listSenderUseKeys,
  listUseKeys,
  removeCurrencies,
  signTransaction,
} from "../format/transaction.js";
import type { OutcomePage } from "../format/api.js";
import type { PaymentQuery, Request, WriteEvent } from "../history.js";
import { type Credentials, type HttpResponse, sendHttpRequest } from "../support/http.js";
import { Semaphore } from "../support/semaphore.js";
import { getTimeMs } from "../support/time.js";

export interface Endpoint {
  name: string;
  url: string;
  credentials?: Credentials | undefined;
}

/** With `transaction`, the look-up names its operation. */
export type PaymentLookup = Omit<PaymentQuery, "transaction_hash"> & { transaction?: Transaction };

export type StreamRequest = Extract<Request, { type: "stream" }>;

const SUBMIT_WAIT_MS = 2000;
const STREAM_WAIT_MS = 500;
const REQUEST_TIMEOUT_MS = 4000;

/**
 * A timeout closes its connection. Without a limit, the TLS handshakes after an outage can saturate a starved recorder,
 * so that all later requests time out too.
 */
const NODE_REQUEST_COUNT_MAX = 48;
const semaphoresByUrl = new Map<string, Semaphore>();

/** The timeout begins when the request is sent. A status, from which finality gaps are measured, never waits. */
function sendApiRequest(node: Endpoint, path: string, body?: unknown): Promise<HttpResponse> {
  const send = () => sendHttpRequest(`${node.url}/v1/${path}`, REQUEST_TIMEOUT_MS, body, node.credentials);
  if (path === "status") return send();
  const semaphore = semaphoresByUrl.get(node.url) ?? new Semaphore(NODE_REQUEST_COUNT_MAX);
  semaphoresByUrl.set(node.url, semaphore);
  return semaphore.runTask(send);
}

function formatQuery(parameters: Record<string, string | number | boolean | undefined>): string {
  return Object.entries(parameters)
    .flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]))
    .join("&");
}

function selectTransferFields(transaction: Transaction | undefined) {
  const operation = transaction?.operation;
  if (operation?.kind !== "transfer") return undefined;
  return { recipient: operation.recipient, amount: operation.amount, reference: operation.reference };
}

/** Sends requests and records them. What it remembers is unverified, and only steers the workload. */
export class RecordingClient {
  /** The nodes with the client API, so replicas too. */
  holders: Endpoint[];
  readonly transactions: Transaction[] = [];
  /** By use key. */
  readonly receipts = new Map<string, Receipt & { timeMs: number }>();
  /** The wallets whose opening a restore may have lost. */
  readonly endangeredAccountIds = new Set<number>();
  latestReceipt: Receipt | undefined;
  finalizedHeight = 0;
  membership: Membership;
  registry: Registry;
  /** The last height of each epoch that has ended. */
  readonly handoverHeights: number[] = [];
  isSweeping = false;
  /** Whether the registrar, and so a wallet that it opens in format 1, accepts that format. */
  acceptsFormat1 = true;
  private registryHeight = 0;
  /** The requests that would continue each page of a stream. */
  private readonly nextStreamRequests: { request: StreamRequest; timeMs: number }[] = [];

  constructor(
    readonly chain: Chain,
    public nodes: Endpoint[],
    private readonly writeEvent: WriteEvent,
  ) {
    this.membership = chain.genesis.membership;
    this.registry = createInitialRegistry(chain.genesis);
    this.holders = nodes.filter((node) => servesClients(node.name));
  }

  /** Stops sending requests to the nodes whose slots are vacant. */
  dropRemovedNodes(): void {
    const { producers, validators } = this.membership;
    const isMember = (node: Endpoint) =>
      isReplica(node.name) ||
      isOccupied((this.holders.includes(node) ? producers : validators)[parseNodeIndex(node.name)]);
    this.nodes = this.nodes.filter(isMember);
    this.holders = this.holders.filter(isMember);
  }

  /** Call it while a restored cluster is stopped. Returns the requests that continue the streams read since `startMs`. */
  forgetAnswersSince(startMs: number): StreamRequest[] {
    for (const [key, { transaction, proof, timeMs }] of this.receipts) {
      if (timeMs < startMs) continue;
      this.receipts.delete(key);
      const openedId = isOpening(transaction.operation) ? proof.records[0]?.opened_account : undefined;
      if (openedId) this.endangeredAccountIds.add(openedId);
    }
    this.finalizedHeight = this.registryHeight = 0;
    return this.nextStreamRequests.splice(0).flatMap(({ request, timeMs }) => (timeMs < startMs ? [] : [request]));
  }

  getGovernanceGeneration(): string {
    return selectGovernanceGeneration(this.membership, getGeneration(this.registry));
  }

  /** A transaction gets format 2 and the known generation if it names that format, or if format 1 is not accepted. */
  applyFormat(unsigned: UnsignedTransaction): UnsignedTransaction {
    const isChange = ["change_membership", "change_registry"].includes(unsigned.operation.kind);
    if (unsigned.format !== 2 && this.acceptsFormat1 && !(isChange && this.getGovernanceGeneration() !== "0"))
      return { ...unsigned, operation: removeCurrencies(unsigned.operation) };
    return { generation: getGeneration(this.registry), expiry_time_ms: "0", ...unsigned, format: 2 };
  }

  sign(key: KeyPair, unsigned: UnsignedTransaction): Transaction {
    return this.registerTransaction(signTransaction(this.chain, key, this.applyFormat(unsigned)));
  }

  registerTransaction(transaction: Transaction): Transaction {
    this.writeEvent({ kind: "signing", time_ms: getTimeMs(), transaction });
    this.transactions.push(transaction);
    return transaction;
  }

  /** Returns a receipt that consumed the attempt or one of the nonces of `transaction`. */
  findReceipt(transaction: Transaction): Receipt | undefined {
    const receipts = listSenderUseKeys(transaction).map((key) => this.receipts.get(key));
    return receipts.find(Boolean);
  }

  async submit(
    node: Endpoint,
    transaction: Transaction,
    wait: "pending" | "final",
    timeoutMs = SUBMIT_WAIT_MS,
  ): Promise<HttpResponse> {
    const request: Request = { type: "submit", transaction_hash: hashTransaction(transaction), wait };
    const path = `transactions?wait=${wait}&timeout_ms=${timeoutMs}`;
    return this.rememberReceipt(await this.send(node, request, path, transaction));
  }

  async lookUp(node: Endpoint, { sender, nonce = "", payment }: Transaction): Promise<HttpResponse> {
    if (payment) return this.lookUpPayments(node, [{ account_id: sender, id: payment.id }], false);
    return this.rememberReceipt(
      await this.send(node, { type: "lookup", sender, nonce }, `transactions/${sender}/${nonce}`),
    );
  }

  /** A single look-up uses GET, which can name only the operation of a transfer. */
  async lookUpPayments(node: Endpoint, lookups: PaymentLookup[], proof: boolean): Promise<HttpResponse> {
    const createQuery = ({ transaction, ...fields }: PaymentLookup): PaymentQuery => ({
      ...fields,
      transaction_hash: transaction && hashTransaction(transaction),
    });
    const [first] = lookups;
    const transfer = selectTransferFields(first?.transaction);
    if (first && lookups.length === 1 && (transfer || !first.transaction)) {
      const path = `accounts/${first.account_id}/payment?${formatQuery({ key: first.key, id: first.id, ...transfer, proof })}`;
      return this.rememberReceipt(await this.send(node, { type: "payment", proof, ...createQuery(first) }, path));
    }
    const payments = lookups.map(({ transaction, ...fields }) => ({ ...fields, operation: transaction?.operation }));
    return this.send(
      node,
      { type: "payments", proof, rows: lookups.map(createQuery) },
      `payments/status?proof=${proof}`,
      { payments },
    );
  }

  async submitBatch(
    node: Endpoint,
    transactions: Transaction[],
    wait: "pending" | "final",
  ): Promise<BatchResponse | undefined> {
    const request: Request = { type: "batch", transaction_hashes: transactions.map(hashTransaction), wait };
    const { status, body } = await this.send(
      node,
      request,
      `transactions/batch?wait=${wait}&timeout_ms=${SUBMIT_WAIT_MS}`,
      { transactions },
    );
    return status === 200 ? (body as BatchResponse) : undefined;
  }

  /** Omits the transactions that have an id. */
  async fetchStatuses(node: Endpoint, candidates: Transaction[]): Promise<void> {
    const transactions = candidates.filter(({ payment }) => !payment);
    if (transactions.length === 0) return;
    const rows = transactions.map(({ sender, nonce, expiry_height, operation }) => ({
      sender,
      nonce,
      expiry_height,
      operation,
    }));
    const request: Request = { type: "statuses", transaction_hashes: transactions.map(hashTransaction) };
    await this.send(node, request, "transactions/status", { transactions: rows });
  }

  /** Looks up a transfer with its expiry height and operation, which `expired` and `conflict` need. */
  lookUpTransfer(node: Endpoint, transaction: Transaction): Promise<HttpResponse> {
    const { sender, nonce = "", expiry_height, payment } = transaction;
    const transfer = selectTransferFields(transaction);
    if (!transfer || payment) return this.lookUp(node, transaction);
    const query = formatQuery({ ...transfer, expiry_height });
    const request: Request = { type: "lookup", sender, nonce, transaction_hash: hashTransaction(transaction) };
    return this.send(node, request, `transactions/${sender}/${nonce}?${query}`);
  }

  fetchStatement(
    node: Endpoint,
    request: Extract<Request, { type: "statement" }>,
    limit: number,
  ): Promise<HttpResponse> {
    const query = formatQuery({ ...request.range, cursor: request.cursor, limit });
    return this.send(node, request, `accounts/${request.account_id}/statement?${query}`);
  }

  async fetchStream(node: Endpoint, request: StreamRequest, limit: number): Promise<HttpResponse> {
    const query = formatQuery({
      ...(request.is_new ? { from_height: parseInt(request.cursor) } : { cursor: request.cursor }),
      account: request.account_id,
      receipts: request.receipts,
      limit,
      timeout_ms: STREAM_WAIT_MS,
    });
    const response = await this.send(node, request, `outcomes?${query}`);
    const { next_cursor, resume_cursor } = response.body as Partial<OutcomePage>;
    for (const cursor of [next_cursor, resume_cursor])
      if (cursor) this.nextStreamRequests.push({ request: { ...request, cursor, is_new: false }, timeMs: getTimeMs() });
    return response;
  }

  /** Reads one page, and applies the deltas that are new. */
  async fetchHandovers(node: Endpoint, first_epoch = this.handoverHeights.length): Promise<HttpResponse> {
    const response = await this.send(node, { type: "handovers", first_epoch }, `handovers?first_epoch=${first_epoch}`);
    const handovers = response.status === 200 ? (response.body as { handovers: Handover[] }).handovers : [];
    for (const { delta, finality } of handovers) {
      if (delta.epoch !== this.membership.epoch) continue;
      this.membership = applyDelta(this.membership, delta);
      this.handoverHeights.push(Number(finality.headers[0]?.height));
    }
    return response;
  }

  /** Records the membership changes of a block, which show who signed a change that no recorder sent. */
  fetchBlockChanges(node: Endpoint, height: number): Promise<HttpResponse> {
    return this.recordExchange(node, { type: "block_changes", height }, async () => {
      const changes: OutcomeEntry[] = [];
      for (let offset: number | undefined = 0; offset !== undefined;) {
        const response = await sendApiRequest(node, `blocks/${height}/outcomes?offset=${offset}&limit=2000`);
        if (response.status !== 200) return response;
        const page = response.body as { outcomes: OutcomeEntry[]; next_offset?: number };
        changes.push(...page.outcomes.filter(({ operation }) => operation.kind === "change_membership"));
        offset = page.next_offset;
      }
      return { status: 200, body: changes };
    });
  }

  fetchAccount(node: Endpoint, accountId: number): Promise<HttpResponse> {
    return this.send(node, { type: "account", account_id: accountId }, `accounts/${accountId}`);
  }

  fetchStaleAccount(node: Endpoint, accountId: number): Promise<HttpResponse> {
    return this.send(node, { type: "stale_account", account_id: accountId }, `accounts/${accountId}?allow_stale=true`);
  }

  async fetchRegistry(node: Endpoint): Promise<HttpResponse> {
    const response = await this.send(node, { type: "registry" }, "registry");
    if (response.status !== 200) return response;
    const { proof, finality } = response.body as FinalRegistryProof;
    const height = Number(finality.headers[0]?.height);
    if (height >= this.registryHeight) [this.registry, this.registryHeight] = [proof.registry, height];
    return response;
  }

  fetchHeader(node: Endpoint, height: number): Promise<HttpResponse> {
    return this.send(node, { type: "header", height }, `blocks/${height}`);
  }

  async fetchStatus(node: Endpoint): Promise<NodeStatus | undefined> {
    const response = await this.send(node, { type: "status" }, "status");
    if (response.status !== 200) return undefined;
    const status = response.body as NodeStatus;
    this.finalizedHeight = Math.max(this.finalizedHeight, status.finalized_height ?? 0);
    if (this.holders.includes(node) && (status.epoch ?? 0) > this.handoverHeights.length)
      await this.fetchHandovers(node);
    return status;
  }

  async recordExchange(node: Endpoint, request: Request, send: () => Promise<HttpResponse>): Promise<HttpResponse> {
    const start = { node: node.name, request, start_ms: getTimeMs(), is_sweep: this.isSweeping || undefined };
    const response = await send();
    this.writeEvent({ kind: "exchange", ...start, end_ms: getTimeMs(), ...response });
    return response;
  }

  send(node: Endpoint, request: Request, path: string, body?: unknown): Promise<HttpResponse> {
    return this.recordExchange(node, request, () => sendApiRequest(node, path, body));
  }

  private rememberReceipt(response: HttpResponse): HttpResponse {
    const { receipt } = response.body as TransactionResponse;
    if (!receipt) return response;
    for (const key of listUseKeys(receipt.transaction, receipt.proof.records[0]?.outcome ?? "applied")) {
      if (this.receipts.has(key)) continue;
      this.receipts.set(key, { ...receipt, timeMs: getTimeMs() });
      // The poller resubmits this transaction, and an expiry that the leader has signed has no signing event.
      if (receipt.transaction.operation.kind !== "expire_reservation") this.latestReceipt = receipt;
    }
    return response;
  }
}
