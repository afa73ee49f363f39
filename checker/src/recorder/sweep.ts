// The recorder's last phase, after the faults have ended.
import { createHash } from "node:crypto";
import type { AccountReport, OutcomePage, Transaction, TransactionResponse } from "../format/api.js";
import { type BlockSummary, summarizeBlockData } from "../format/block-data.js";
import { isOpening } from "../format/controls.js";
import { formatUseKey } from "../format/transaction.js";
import { isReplica } from "../format/membership.js";
import { isConclusive, type Request } from "../history.js";
import { createRange, groupBy, visitConcurrently } from "../support/collections.js";
import type { HttpResponse } from "../support/http.js";
import type { Random } from "../support/random.js";
import { getTimeMs, logProgress, sleep, waitUntil } from "../support/time.js";
import { BlockClient } from "./block-client.js";
import type { GenerationReader } from "./generation-reader.js";
import type { Endpoint, RecordingClient, StreamRequest } from "./recording-client.js";
import { isObsoleteExpiry } from "./reservation-scenario.js";

export interface SweepSettings {
  /** For each step of the sweep, failed requests are retried for this long. */
  timeoutMs: number;
  /** Most heights whose data is read from each holder. */
  blockCountMax: number;
}

const CONCURRENCY = 8;
const LOOKUP_BATCH_SIZE = 50;
const STREAM_PAGE_SIZE = 200;
const HEADER_REQUEST_COUNT_MAX = 40_000;
const SCANNED_ACCOUNT_COUNT_MAX = 5000;

/** Sends one request for each value, and repeats those that `trySend` reports as failed until `timeoutMs` passes. */
export async function retryFailures<T>(
  values: T[],
  timeoutMs: number,
  trySend: (value: T) => Promise<boolean>,
  concurrency = CONCURRENCY,
): Promise<T[]> {
  let remaining = values;
  let deadlineMs = Infinity;
  for (;;) {
    const failed: T[] = [];
    await visitConcurrently(remaining, concurrency, async (value) => {
      if (getTimeMs() > deadlineMs || !(await trySend(value))) failed.push(value);
      if (failed.length > 0) deadlineMs = Math.min(deadlineMs, getTimeMs() + timeoutMs);
    });
    remaining = failed;
    if (remaining.length === 0 || getTimeMs() > deadlineMs) return remaining;
    await sleep(Math.min(5000, 200 + remaining.length));
  }
}

export class Sweep {
  private readonly summariesByDigest = new Map<string, BlockSummary>();

  constructor(
    private readonly client: RecordingClient,
    private readonly generationReader: GenerationReader,
    private readonly random: Random,
    private readonly settings: SweepSettings,
  ) {}

  /** Also proves the balances of `accountIds`. */
  async run(accountIds: number[] = []): Promise<void> {
    const { client } = this;
    client.dropRemovedNodes();
    await this.generationReader.readNewGenerations();
    await this.resubmitUnresolved();
    const height = await this.waitForAllNodes();
    logProgress(`sweeping ${client.transactions.length} transactions and ${height} blocks`);
    client.isSweeping = true;
    await Promise.all(client.holders.map((holder) => this.readHandovers(holder)));
    await Promise.all(client.holders.map((holder) => this.readOutcomesAndWallets(holder)));
    await this.readEarlierAttempts();
    const heights = createRange(height).map((index) => index + 1);
    // The model of a key recovery needs the paused_ms of these blocks.
    const recoveryHeights = [...client.receipts.values()]
      .filter(({ transaction }) => ["request_recovery", "complete_recovery"].includes(transaction.operation.kind))
      .flatMap(({ proof }) => proof.finality.headers.slice(0, 1).map((header) => Number(header.height)));
    const blockHeights = [
      ...new Set([
        ...client.handoverHeights,
        ...recoveryHeights,
        ...this.random.drawSample(heights, this.settings.blockCountMax),
      ]),
    ];
    await Promise.all(
      client.holders.filter(({ name }) => !isReplica(name)).map((holder) => this.readBlocks(holder, blockHeights)),
    );
    const headerCount = Math.ceil(HEADER_REQUEST_COUNT_MAX / client.nodes.length);
    await visitConcurrently(client.nodes, CONCURRENCY, (node) => {
      const sample = node === client.holders[0] ? blockHeights : this.random.drawSample(heights, headerCount);
      return this.requestAll([...new Set([height, ...sample])], "header", (each) => client.fetchHeader(node, each));
    });
    await this.readAccounts(accountIds);
    await this.requestAll(client.holders, "registry", (holder) => client.fetchRegistry(holder));
  }

  private requestAll<T>(values: T[], type: Request["type"], send: (value: T) => Promise<HttpResponse>): Promise<T[]> {
    return retryFailures(values, this.settings.timeoutMs, async (value) =>
      isConclusive({ type }, (await send(value)).status),
    );
  }

  /** One transaction can end the refusal of another, so this repeats until no receipt is new. */
  private async resubmitUnresolved(): Promise<void> {
    const { client } = this;
    const tryResolve = async (transaction: Transaction) => {
      if (client.findReceipt(transaction) || isObsoleteExpiry(client, transaction)) return true;
      const { status, body } = await client.submit(this.random.drawElement(client.holders), transaction, "final");
      // After the refusal of an old generation, the leader still expires the reservation.
      const isRefused = status === 422 && transaction.operation.kind !== "expire_reservation";
      return (body as TransactionResponse).receipt !== undefined || isRefused;
    };
    for (let receiptCount = -1; receiptCount < client.receipts.size;) {
      receiptCount = client.receipts.size;
      if ((await retryFailures(client.transactions, this.settings.timeoutMs, tryResolve, 64)).length > 0) return;
    }
  }

  /** Waits until every node has finalized a height above every receipt and short expiry, and returns that height. */
  private async waitForAllNodes(): Promise<number> {
    const { client } = this;
    await Promise.all(client.holders.map((holder) => client.fetchStatus(holder)));
    const expiryHeights = client.transactions
      .filter((transaction) => !client.findReceipt(transaction))
      .map((transaction) => Number(transaction.expiry_height))
      .filter((expiryHeight) => expiryHeight < client.finalizedHeight + 100);
    const height = Math.max(client.finalizedHeight + 1, ...expiryHeights);
    const hasReachedHeight = async (node: Endpoint) => {
      const status = await client.fetchStatus(node);
      return status?.ready === true && (status.finalized_height ?? 0) >= height;
    };
    await Promise.all(client.nodes.map((node) => waitUntil(() => hasReachedHeight(node), this.settings.timeoutMs)));
    return height;
  }

  private async readHandovers(holder: Endpoint): Promise<void> {
    const { client } = this;
    await this.requestAll(createRange(client.handoverHeights.length + 1), "handovers", (epoch) =>
      client.fetchHandovers(holder, epoch),
    );
    await this.requestAll(client.handoverHeights, "block_changes", (height) =>
      client.fetchBlockChanges(holder, height),
    );
  }

  private async readOutcomesAndWallets(holder: Endpoint): Promise<void> {
    const { client } = this;
    const byNonce = new Map(client.transactions.flatMap((each) => (each.payment ? [] : [[formatUseKey(each), each]])));
    await this.requestAll([...byNonce.values()], "lookup", (transaction) => client.lookUp(holder, transaction));
    // A batch has the ids of one wallet, because an unknown one fails all rows.
    const keyed = client.transactions.flatMap(({ sender, payment }) =>
      payment ? [{ account_id: sender, id: payment.id }] : [],
    );
    const lookups = [...new Map(keyed.map((lookup) => [JSON.stringify(lookup), lookup])).values()];
    const batches = [...groupBy(lookups, ({ account_id }) => account_id).values()].flatMap((all) => [
      ...groupBy(all.entries(), ([index]) => Math.floor(index / LOOKUP_BATCH_SIZE)).values(),
    ]);
    await this.requestAll(batches, "payments", (batch) =>
      client.lookUpPayments(
        holder,
        batch.map(([, lookup]) => lookup),
        true,
      ),
    );
    const walletIds = [...client.receipts.values()]
      .filter(({ transaction }) => isOpening(transaction.operation))
      .flatMap(({ proof }) => proof.records.map((record) => record.opened_account));
    const accountIds = new Set([...walletIds, ...client.endangeredAccountIds]);
    await this.requestAll([...accountIds], "account", (id) => client.fetchAccount(holder, id));
  }

  /** A look-up gives only an id's last attempt, so the receipts of earlier ones come from their senders' streams. */
  private async readEarlierAttempts(): Promise<void> {
    const { client } = this;
    const unknown = client.transactions.filter((each) => each.payment && !client.findReceipt(each));
    const cursors = new Map(unknown.map(({ sender }) => [sender, ""]));
    const tryReadToEnd = async (account_id: number) => {
      for (;;) {
        const cursor = cursors.get(account_id);
        const request: StreamRequest = {
          type: "stream",
          cursor: cursor || "1-0",
          is_new: !cursor,
          account_id,
          receipts: true,
        };
        const { status, body } = await client.fetchStream(
          this.random.drawElement(client.holders),
          request,
          STREAM_PAGE_SIZE,
        );
        // After `pruned`, a retry reaches an archive. A lost wallet has no stream.
        if (status !== 200) return (body as TransactionResponse).code === "unknown_account";
        const { next_cursor, finalized_height } = body as OutcomePage;
        if (parseInt(next_cursor) > finalized_height) return true;
        cursors.set(account_id, next_cursor);
      }
    };
    await retryFailures([...cursors.keys()], this.settings.timeoutMs, tryReadToEnd);
  }

  private async readBlocks(holder: Endpoint, heights: number[]): Promise<void> {
    const blockClient = new BlockClient(this.client, holder);
    await this.requestAll(heights, "block_data", (height) =>
      this.client.recordExchange(holder, { type: "block_data", height }, async () => {
        const data = await blockClient.fetchBlockData(height);
        return typeof data === "string"
          ? { status: data === "pruned" ? 410 : 0, body: data }
          : this.summarizeBlock(data);
      }),
    );
    blockClient.close();
  }

  private summarizeBlock(data: Buffer): HttpResponse {
    const digest = createHash("sha256").update(data).digest("hex");
    try {
      const summary = this.summariesByDigest.get(digest) ?? summarizeBlockData(data);
      this.summariesByDigest.set(digest, summary);
      return { status: 200, body: summary };
    } catch (error) {
      return { status: 200, body: { error: String(error) } };
    }
  }

  /** Proves `accountIds`, or every account of a small ledger, from which the checker sums the supply. */
  private async readAccounts(accountIds: number[]): Promise<void> {
    const fetchAccount = (id: number) => this.client.fetchAccount(this.random.drawElement(this.client.holders), id);
    const { status, body } = await fetchAccount(0);
    const accountCount = status === 200 ? (body as AccountReport).account_proof.proof.account_count : 0;
    await this.requestAll(
      accountCount <= SCANNED_ACCOUNT_COUNT_MAX ? createRange(accountCount) : accountIds,
      "account",
      fetchAccount,
    );
  }
}
