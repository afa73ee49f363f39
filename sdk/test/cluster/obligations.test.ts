// Seeded sequences of payments, kills, copies and restores. Each obligation has a hidden id, its amount, so the ledger
// shows how often it was paid, whatever the wallet reported. PROOFLEDGER_SDK_SEEDS=FIRST-LAST selects other seeds.
// Each seed runs a second time with pruning, an archive that is sometimes absent, connection resets and failovers,
// and a third time with a store that does not report those failovers.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, describe, test, type TestContext } from "node:test";

import {
  type Client,
  deriveReference,
  encodeReference,
  type FinalOutcome,
  LedgerError,
  type PaymentStore,
  UnresolvedError,
  type Wallet,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { forwardAvailableReceipts, type MockRequest, startMockProducer } from "../support/mock-producer.js";
import { createDefaultStore, MemoryStore, type StoreTables } from "../support/wallets.js";

const [firstSeed = 1, lastSeed = 12] = process.env.PROOFLEDGER_SDK_SEEDS?.split("-").map(Number) ?? [];
const stepCount = 30;
const recipient = 1;
const unknownRecipient = 999_999;
const historyActions = [
  "prune",
  "prune",
  "toggle archive",
  "toggle archive",
  "abandon",
  "abandon",
  "failover",
  "failover",
];

interface Obligation {
  request: { idempotencyKey: string; recipient: number; minorUnits: bigint; reference?: string };
  isAtomic: boolean;
  reportedNonces: Set<string>;
}

interface Worker {
  store: MemoryStore;
  client: Client;
  wallet: Wallet;
  /** The worker is killed after this many more commits, or at a submission whose delivery is delayed. */
  killPoint?: number | "submission";
  isKilled: boolean;
  /** The store is restored before the last of this many more commits, which it then applies. */
  failoverCommitCount: number;
}

class Scenario {
  readonly log: string[] = [];
  readonly #obligations: Obligation[] = [];
  readonly #delayedSubmissions: (() => Promise<unknown>)[] = [];
  readonly #workers: Worker[] = [];
  readonly #backups: StoreTables[] = [new MemoryStore().tables];
  #drawCount = 0;
  #requestCount = 0;
  #prunedHeight = 0;
  /** Otherwise both URLs prune. */
  #hasArchive = true;

  constructor(
    private readonly cluster: Cluster,
    private readonly context: TestContext,
    private readonly account: number,
    private readonly seed: number,
    private readonly hasHistoryFaults: boolean,
    private readonly detectsRestores: boolean,
  ) {}

  async runSteps(): Promise<void> {
    const { tables } = new MemoryStore();
    this.#workers.push(await this.#startWorker(tables), await this.#startWorker(tables));
    for (let step = 0; step < stepCount; step++) await this.#runStep();
    this.#hasArchive = true;
    // The operator retries each unresolved key, and never passes allowDuplicate.
    for (const worker of this.#workers) await this.#payObligations(worker, this.#obligations);
    for (const deliver of this.#delayedSubmissions) await deliver();
    await this.#checkLedger();
  }

  async #runStep(): Promise<void> {
    const index = this.#drawInteger(this.#workers.length);
    const worker = this.#workers[index] as Worker;
    const action = this.#drawItem([
      "pay",
      "pay",
      "pay",
      "race",
      "kill",
      "delay",
      "delay",
      "deliver",
      "restart",
      "copy",
      "restore",
      "restore running",
      "manual",
      "cancel",
      ...(this.hasHistoryFaults ? historyActions : []),
    ]);
    this.log.push(`worker ${index}: ${action}`);
    if (action === "kill") worker.killPoint = this.#drawInteger(this.hasHistoryFaults ? 14 : 5);
    if (action === "delay") worker.killPoint = "submission";
    if (["pay", "kill", "delay"].includes(action)) await this.#payObligations(worker, this.#drawObligations());
    if (["kill", "delay", "restart"].includes(action))
      this.#workers[index] = await this.#startWorker(worker.store.tables);
    if (action === "pay") this.#backups.push(worker.store.createBackup());
    if (action === "copy") this.#workers[index] = await this.#startWorker(worker.store.createBackup());
    if (action === "deliver") await this.#delayedSubmissions.shift()?.();
    if (action.startsWith("restore")) await this.#restoreStore(worker.store, action === "restore running");
    if (action === "manual" || action === "cancel") await this.#sendWithoutStore(action === "manual");
    if (action === "prune") this.#prunedHeight = await this.#fetchHeight();
    if (action === "toggle archive") this.#hasArchive = !this.#hasArchive;
    if (action === "failover") {
      worker.failoverCommitCount = 1 + this.#drawInteger(12);
      await this.#payObligations(worker, this.#drawObligations());
    }
    if (action === "abandon") {
      // Another program takes a nonce that the store has reserved, and its receipt is pruned before a worker runs.
      worker.killPoint = "submission";
      await this.#payObligations(worker, this.#drawObligations());
      await this.#sendWithoutStore(true);
      this.#prunedHeight = await this.#fetchHeight();
      this.#workers[index] = await this.#startWorker(worker.store.tables);
    }
    if (action === "race") {
      const obligations = this.#drawObligations();
      await Promise.all(this.#workers.map((racer) => this.#payObligations(racer, obligations.reverse())));
    }
  }

  async #startWorker(tables: StoreTables): Promise<Worker> {
    const killWorker = () => {
      worker.isKilled = true;
      worker.client.close();
      throw new Error("killed");
    };
    const respond = async (isArchive: boolean, request: MockRequest) => {
      const [url] = this.cluster.listUrls();
      const hasPayment = request.transactions.some(({ operation }) => operation.kind !== "cancel_nonces");
      if (worker.killPoint === "submission" && hasPayment) {
        this.#delayedSubmissions.push(() => request.forward(url));
        return killWorker();
      }
      const isPruned = (height: number) => height <= this.#prunedHeight && !(isArchive && this.#hasArchive);
      const resetPoint = this.hasHistoryFaults ? hashText(`${this.seed}/reset/${this.#requestCount++}`) % 8 : -1;
      assert.notEqual(resetPoint, 0, "reset before the request");
      const response = await forwardAvailableReceipts(request, url, "pruned", isPruned);
      assert.notEqual(resetPoint, 1, "reset after the request");
      return response;
    };
    const urls = [await startMockProducer(this.context, (request) => respond(false, request))];
    if (this.hasHistoryFaults) urls.push(await startMockProducer(this.context, (request) => respond(true, request)));
    const store = this.detectsRestores ? new MemoryStore(tables) : createDefaultStore(tables);
    const commit: PaymentStore["reserveNonces"] = store.reserveNonces.bind(store);
    store.reserveNonces = async (...parameters) => {
      if (worker.isKilled) killWorker();
      if (--worker.failoverCommitCount === 0) await this.#restoreStore(store, true);
      const reservations = await commit(...parameters);
      if (typeof worker.killPoint === "number" && worker.killPoint-- === 0) killWorker();
      return reservations;
    };
    const client = this.cluster.createClient({ urls });
    const wallet = await this.cluster.createWallet(this.account, client, { store, firstNonce: this.#getFirstNonce() });
    const worker: Worker = { store, client, wallet, isKilled: false, failoverCommitCount: 0 };
    return worker;
  }

  /** A restore in place keeps `instanceId`. With `detectsRestores`, one under running workers changes it. */
  async #restoreStore(store: MemoryStore, areWorkersRunning: boolean): Promise<void> {
    store.restoreBackup(this.#drawItem(this.#backups.slice(-2)));
    for (const [index, worker] of this.#workers.entries()) {
      if (worker.store.tables !== store.tables) continue;
      if (!areWorkersRunning) this.#workers[index] = await this.#startWorker(store.tables);
      else if (this.detectsRestores) worker.store.instanceId = `restore-${this.#drawCount}`;
    }
  }

  async #payObligations(worker: Worker, obligations: Obligation[]): Promise<void> {
    const payObligation = async ({ request, isAtomic, reportedNonces }: Obligation) => {
      const { idempotencyKey, reference, ...leg } = request;
      try {
        const outcome = await (isAtomic
          ? worker.wallet.payAtomically({ idempotencyKey, reference, legs: [{ ...leg, sender: this.account }] })
          : worker.wallet.pay(request));
        this.log.push(`  ${idempotencyKey}: nonce ${outcome.transaction.nonce}`);
        assert.equal(getHiddenId(outcome.transaction), request.minorUnits);
        reportedNonces.add(outcome.transaction.nonce);
      } catch (error) {
        if (!(error instanceof LedgerError)) throw error;
        this.log.push(`  ${idempotencyKey}: ${error.code}`);
        if (error instanceof UnresolvedError && worker.isKilled) return;
        if (error instanceof UnresolvedError && error.code === "pruned" && !this.#hasArchive) return;
        if (error.code !== "possible_duplicate" || reference === undefined) throw error;
      }
    };
    await Promise.all(obligations.map(payObligation));
  }

  /** Pays a new obligation, with the lowest unused nonce or one of the payout range, or cancels that nonce. */
  async #sendWithoutStore(isPayment: boolean): Promise<void> {
    const { nextNonce } = await this.cluster.createClient().getAccount(this.account);
    const isPayout = this.#drawInteger(2) === 0 || nextNonce < this.#getFirstNonce();
    const nonce = isPayout ? 2n ** 63n + 2n ** 32n + BigInt(this.#drawCount) : nextNonce;
    const { request } = this.#createObligation(false);
    const isDefaultReference = this.hasHistoryFaults && this.#drawInteger(2) === 0;
    request.reference = isDefaultReference ? undefined : request.idempotencyKey;
    const transfer = {
      kind: "transfer" as const,
      recipient: request.recipient,
      amount: String(request.minorUnits),
      reference: isDefaultReference ? deriveReference(request.idempotencyKey) : encodeReference(request.idempotencyKey),
    };
    const operation = isPayment ? transfer : { kind: "cancel_nonces" as const, last_nonce: String(nonce) };
    await this.cluster.sendTransactions(this.account, [{ nonce, operation }]);
  }

  /** Exactly one execution also shows that no obligation was refused without cause. */
  async #checkLedger(): Promise<void> {
    const client = this.cluster.createClient({ urls: this.cluster.listUrls().slice(0, 1) });
    const nonces = new Map<bigint | undefined, string[]>();
    for await (const outcome of client.streamOutcomes({ account: this.account, follow: false, verify: false })) {
      nonces.set(getHiddenId(outcome), [...(nonces.get(getHiddenId(outcome)) ?? []), String(outcome.nonce)]);
    }
    for (const { request, reportedNonces } of this.#obligations) {
      const executed = nonces.get(request.minorUnits) ?? [];
      assert.equal(executed.length, 1, `${request.idempotencyKey} executed with the nonces [${executed.join(", ")}]`);
      for (const nonce of reportedNonces) assert.equal(nonce, executed[0]);
    }
  }

  #createObligation(isAtomic: boolean): Obligation {
    const hiddenId = this.#obligations.length + 1;
    const request = {
      idempotencyKey: `invoice-${hiddenId}`,
      recipient: this.#drawInteger(6) === 0 ? unknownRecipient : recipient,
      minorUnits: BigInt(hiddenId),
      reference: this.#drawItem([undefined, undefined, "rent"]),
    };
    const obligation = { request, isAtomic, reportedNonces: new Set<string>() };
    this.#obligations.push(obligation);
    return obligation;
  }

  /** Returns some recent obligations and two new ones. */
  #drawObligations(): Obligation[] {
    const repeated = this.#obligations.slice(-6).filter(() => this.#drawInteger(2) === 0);
    return [...repeated.reverse(), this.#createObligation(false), this.#createObligation(this.#drawInteger(3) === 0)];
  }

  async #fetchHeight(): Promise<number> {
    return (await this.cluster.createClient({ urls: this.cluster.listUrls().slice(0, 1) }).getAccount(0)).height;
  }

  #getFirstNonce(): bigint {
    return this.seed % 4 === 0 ? 1000n : 0n;
  }

  #drawInteger(end: number): number {
    return hashText(`${this.seed}/${this.#drawCount++}`) % end;
  }

  #drawItem<Item>(items: Item[]): Item {
    return items[this.#drawInteger(items.length)] as Item;
  }
}

function hashText(text: string): number {
  return createHash("sha256").update(text).digest().readUInt32LE();
}

function getHiddenId({ operation }: Pick<FinalOutcome["transaction"], "operation">): bigint | undefined {
  if (operation.kind === "transfer") return BigInt(operation.amount);
  return operation.kind === "atomic_transfer" ? BigInt(operation.legs[0]?.amount ?? 0) : undefined;
}

void describe("each obligation executes exactly once", { concurrency: 6 }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const variants = [
    ["", false, true],
    [", with pruning, resets and failovers", true, true],
    [", with pruning, resets and unreported failovers", true, false],
  ] as const;
  for (let seed = firstSeed; seed <= lastSeed; seed++) {
    for (const [index, [description, hasHistoryFaults, detectsRestores]] of variants.entries()) {
      test(`seed ${seed}${description}`, async (context) => {
        const account = 10 + variants.length * (seed - firstSeed) + index;
        const scenario = new Scenario(cluster, context, account, seed, hasHistoryFaults, detectsRestores);
        await scenario.runSteps().catch((error: unknown) => {
          context.diagnostic(scenario.log.join("\n"));
          throw error;
        });
      });
    }
  }
});
