// Seeded sequences of payments, kills, delayed deliveries, retries, corrections and cancellations. Each obligation has a
// hidden id, its amount, so the ledger shows how often it was paid, whatever the wallet reported.
// PROOFLEDGER_SDK_SEEDS=FIRST-LAST selects other seeds. Each seed runs a second time with pruning, an archive that is
// sometimes absent and connection resets, and twice more with a URL that replays its earlier responses, beside two
// honest URLs and beside one.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, describe, test, type TestContext } from "node:test";

import {
  type Client,
  derivePaymentId,
  deriveReference,
  encodeReference,
  type FinalOutcome,
  LedgerError,
  type Operation,
  UnresolvedError,
  type Wallet,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { forwardAvailableReceipts, type MockRequest, startMockProducer } from "../support/mock-producer.js";
import { formatPosition, readStream, unknownRecipient } from "../support/wallets.js";

const [firstSeed = 1, lastSeed = 12] = process.env.PROOFLEDGER_SDK_SEEDS?.split("-").map(Number) ?? [];
const stepCount = 30;
const recipient = 1;
const actions = [
  "pay",
  "pay",
  "pay",
  "race",
  "race",
  "kill",
  "delay",
  "delay",
  "deliver",
  "restart",
  "manual",
  "retry",
  "correct",
  "abort",
  "cancel",
];
const historyActions = ["prune", "prune", "toggle archive", "toggle archive"];

type Variant = "plain" | "pruning and resets" | "replays" | "replays beside one URL";

interface Obligation {
  request: { idempotencyKey: string; recipient: number; minorUnits: bigint; reference?: string };
  isAtomic: boolean;
  /** The highest attempt that a call has reported. */
  reportedAttempt: number;
  /** "OUTCOME HEIGHT-INDEX" of each call. */
  reports: Set<string>;
  /** How many calls may have added an attempt to the first. */
  extraAttemptCountMax: number;
  mayBeCorrected: boolean;
  mayBeCancelled: boolean;
}

interface Worker {
  client: Client;
  wallet: Wallet;
  /** The worker is killed after this many more responses, or at a submission whose delivery is delayed. */
  killPoint?: number | "submission";
  isKilled: boolean;
}

type Call = (wallet: Wallet, obligation: Obligation) => Promise<FinalOutcome>;

class Scenario {
  readonly log: string[] = [];
  readonly #obligations: Obligation[] = [];
  readonly #delayedSubmissions: (() => Promise<unknown>)[] = [];
  readonly #workers: Worker[] = [];
  /** By path and payment ids, the first response. */
  readonly #earlierResponses = new Map<string, unknown>();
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
    private readonly variant: Variant,
  ) {}

  async runSteps(): Promise<void> {
    this.#workers.push(await this.#startWorker(), await this.#startWorker());
    for (let step = 0; step < stepCount; step++) await this.#runStep();
    this.#hasArchive = true;
    // The operator repeats each key with its original fields.
    for (const worker of this.#workers) await this.#runCalls(worker, this.#obligations, this.#createPayment());
    for (const deliver of this.#delayedSubmissions) await deliver();
    await this.#checkLedger();
  }

  async #runStep(): Promise<void> {
    const index = this.#drawInteger(this.#workers.length);
    const worker = this.#workers[index] as Worker;
    const action = this.#drawItem([...actions, ...(this.variant === "pruning and resets" ? historyActions : [])]);
    this.log.push(`worker ${index}: ${action}`);
    if (action === "kill") worker.killPoint = this.#drawInteger(5);
    if (action === "delay") worker.killPoint = "submission";
    if (["pay", "kill", "delay"].includes(action))
      await this.#runCalls(worker, this.#drawObligations(), this.#createPayment());
    if (["kill", "delay", "restart"].includes(action)) this.#workers[index] = await this.#startWorker();
    if (action === "deliver") await this.#delayedSubmissions.shift()?.();
    if (action === "manual") await this.#payWithOtherProgram();
    if (action === "prune") this.#prunedHeight = (await this.cluster.createClient().getRegistry()).height;
    if (action === "toggle archive") this.#hasArchive = !this.#hasArchive;
    if (action === "race") await this.#raceWorkers(this.#drawObligations(), () => this.#createPayment());
    if (action === "retry")
      await this.#raceWorkers(this.#selectForAttempts(), () => this.#createPayment({ retryFailed: true }));
    if (["correct", "abort", "cancel"].includes(action)) {
      // The other worker still has the original request.
      await this.#raceWorkers(this.#selectForAttempts(), (racer) =>
        racer === worker ? this.#createChange(action) : this.#createPayment({ retryFailed: true }),
      );
    }
  }

  #createPayment(options: { retryFailed?: boolean; replacesAttempt?: number; recipient?: number } = {}): Call {
    return (wallet, { request, isAtomic }) => {
      const { recipient: legRecipient, minorUnits, ...fields } = { ...request, ...options };
      const leg = { recipient: legRecipient, minorUnits };
      return isAtomic
        ? wallet.payAtomically({ ...fields, legs: [{ ...leg, sender: this.account }] })
        : wallet.pay({ ...fields, ...leg });
    };
  }

  #createChange(action: string): Call {
    return (wallet, obligation) => {
      const {
        request: { idempotencyKey },
        reportedAttempt,
      } = obligation;
      if (action === "abort") return wallet.abortAttempt({ idempotencyKey, attempt: reportedAttempt + 1 });
      obligation[action === "cancel" ? "mayBeCancelled" : "mayBeCorrected"] = true;
      if (action === "cancel") return wallet.cancelKey({ idempotencyKey });
      return this.#createPayment({ recipient, replacesAttempt: Math.max(reportedAttempt, 0) })(wallet, obligation);
    };
  }

  async #raceWorkers(obligations: Obligation[], createCall: (worker: Worker) => Call): Promise<void> {
    await Promise.all(this.#workers.map((worker) => this.#runCalls(worker, obligations.reverse(), createCall(worker))));
  }

  async #runCalls(worker: Worker, obligations: Obligation[], call: Call): Promise<void> {
    const runCall = async (obligation: Obligation) => {
      const { request, reportedAttempt } = obligation;
      try {
        const result = await call(worker.wallet, obligation);
        const { outcome, attempt = NaN } = result;
        this.log.push(`  ${request.idempotencyKey}: ${outcome} in attempt ${attempt}`);
        if (outcome !== "aborted" && outcome !== "cancelled")
          assert.equal(getHiddenId(result.transaction), request.minorUnits);
        assert.ok(attempt >= reportedAttempt, `attempt ${attempt} is reported after attempt ${reportedAttempt}`);
        obligation.reportedAttempt = Math.max(obligation.reportedAttempt, attempt);
        obligation.reports.add(`${outcome} ${formatPosition(result)}`);
      } catch (error) {
        if (!(error instanceof LedgerError)) throw error;
        this.log.push(`  ${request.idempotencyKey}: ${error.code}`);
        if (error instanceof UnresolvedError && worker.isKilled) return;
        if (error instanceof UnresolvedError && error.code === "pruned" && !this.#hasArchive) return;
        if (!obligation.mayBeCorrected || !["idempotency_conflict", "attempt_not_open"].includes(error.code))
          throw error;
      }
    };
    await Promise.all(obligations.map(runCall));
  }

  async #startWorker(): Promise<Worker> {
    const killWorker = () => {
      worker.isKilled = true;
      worker.client.close();
      throw new Error("killed");
    };
    const respond = async (isSecondUrl: boolean, request: MockRequest) => {
      if (worker.killPoint === "submission" && request.transactions.length > 0) {
        this.#delayedSubmissions.push(() => this.cluster.submitTransactions(request.transactions));
        killWorker();
      }
      const response = await this.#forwardRequest(isSecondUrl, request);
      if (typeof worker.killPoint === "number" && worker.killPoint-- === 0) killWorker();
      return response;
    };
    const urls = [await startMockProducer(this.context, (request) => respond(false, request))];
    if (this.variant !== "plain") urls.push(await startMockProducer(this.context, (request) => respond(true, request)));
    if (this.variant === "replays")
      urls.push(await startMockProducer(this.context, (request) => respond(false, request)));
    const client = this.cluster.createClient({ urls });
    const worker: Worker = { client, wallet: await this.cluster.createWallet(this.account, client), isKilled: false };
    return worker;
  }

  async #forwardRequest(isSecondUrl: boolean, request: MockRequest): Promise<unknown> {
    const isPruned = (height: number) => height <= this.#prunedHeight && !(isSecondUrl && this.#hasArchive);
    const resetPoint =
      this.variant === "pruning and resets" ? hashText(`${this.seed}/reset/${this.#requestCount++}`) % 8 : -1;
    assert.notEqual(resetPoint, 0, "reset before the request");
    const response = await forwardAvailableReceipts(request, this.cluster.listUrls()[0], isPruned);
    assert.notEqual(resetPoint, 1, "reset after the request");
    if (!this.variant.startsWith("replays")) return response;
    const key = `${request.path.split("?")[0]} ${request.body.match(/"id":"\w+"/g)?.join()}`;
    if (!this.#earlierResponses.has(key)) this.#earlierResponses.set(key, response);
    return isSecondUrl ? this.#earlierResponses.get(key) : response;
  }

  /** Pays a new obligation under its key, as the command does. */
  async #payWithOtherProgram(): Promise<void> {
    const { idempotencyKey, minorUnits, reference, ...fields } = this.#createObligation(false).request;
    const defaultReference = this.#drawItem([deriveReference(idempotencyKey), encodeReference("")]);
    const operation: Operation = {
      kind: "transfer",
      ...fields,
      amount: String(minorUnits),
      reference: reference === undefined ? defaultReference : encodeReference(reference),
      currency: "USD",
    };
    await this.cluster.sendTransactions(this.account, [{ idempotencyKey, operation }]);
  }

  async #checkLedger(): Promise<void> {
    const client = this.cluster.createClient({ urls: this.cluster.listUrls().slice(0, 1) });
    const entries = await readStream(client, { account: this.account, verify: false });
    for (const { request, reports, extraAttemptCountMax, mayBeCancelled } of this.#obligations) {
      const id = derivePaymentId(client.chainId, this.account, request.idempotencyKey);
      const attempts = entries.filter((entry) => getHiddenId(entry) === request.minorUnits || entry.payment?.id === id);
      const history = attempts.map((entry) => `${entry.outcome} ${formatPosition(entry)}`);
      const message = `${request.idempotencyKey} has the outcomes [${history.join(", ")}]`;
      assert.ok(attempts.length >= 1 && attempts.length <= 1 + extraAttemptCountMax, message);
      // Only the last attempt may have paid or been cancelled.
      for (const { outcome } of attempts.slice(0, -1)) assert.match(outcome, /^(unknown_recipient|aborted)$/, message);
      const lastOutcome = attempts.at(-1)?.outcome;
      if (lastOutcome === "cancelled") assert.ok(mayBeCancelled, message);
      else if (request.recipient === recipient && extraAttemptCountMax === 0)
        assert.equal(lastOutcome, "applied", message);
      for (const report of reports) assert.ok(history.includes(report), `${message}, but a call reported ${report}`);
    }
  }

  #createObligation(isAtomic: boolean): Obligation {
    const hiddenId = this.#obligations.length + 1;
    const request = {
      idempotencyKey: `invoice-${hiddenId}`,
      recipient: this.#drawInteger(3) === 0 ? unknownRecipient : recipient,
      minorUnits: BigInt(hiddenId),
      reference: this.#drawItem([undefined, undefined, "rent"]),
    };
    const flags = { reportedAttempt: -1, extraAttemptCountMax: 0, mayBeCorrected: false, mayBeCancelled: false };
    const obligation = { request, isAtomic, reports: new Set<string>(), ...flags };
    this.#obligations.push(obligation);
    return obligation;
  }

  #drawRecentObligations(): Obligation[] {
    return this.#obligations.slice(-6).filter(() => this.#drawInteger(2) === 0);
  }

  /** Returns some recent obligations and two new ones. */
  #drawObligations(): Obligation[] {
    const repeated = this.#drawRecentObligations().reverse();
    return [...repeated, this.#createObligation(false), this.#createObligation(this.#drawInteger(3) === 0)];
  }

  /** Returns some recent obligations, to which each worker may then add an attempt. */
  #selectForAttempts(): Obligation[] {
    const obligations = this.#drawRecentObligations();
    for (const obligation of obligations) obligation.extraAttemptCountMax += this.#workers.length;
    return obligations;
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

function getHiddenId({ operation }: { operation: Operation }): bigint | undefined {
  if (operation.kind === "transfer") return BigInt(operation.amount);
  return operation.kind === "atomic_transfer" ? BigInt(operation.legs[0]?.amount ?? 0) : undefined;
}

void describe("each obligation executes exactly once", { concurrency: 12 }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const variants: Variant[] = ["plain", "pruning and resets", "replays", "replays beside one URL"];
  for (let seed = firstSeed; seed <= lastSeed; seed++) {
    for (const [index, variant] of variants.entries()) {
      test(`seed ${seed}, ${variant}`, async (context) => {
        const account = 10 + variants.length * (seed - firstSeed) + index;
        const scenario = new Scenario(cluster, context, account, seed, variant);
        await scenario.runSteps().catch((error: unknown) => {
          context.diagnostic(scenario.log.join("\n"));
          throw error;
        });
      });
    }
  }
});
