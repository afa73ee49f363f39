// One wallet's app. It records each answer with its time, and leaves the verification to answers.ts.

import type { IncomingMessage } from "node:http";
import { json } from "node:stream/consumers";

import type { Transaction } from "../../src/index.js";
import { getTimeMs, type Transport } from "./transport.js";

/** Two heartbeats. */
const subscriptionTimeoutMs = 90_000;

/** The totals of all apps of one process. */
export interface Progress {
  subscriptions: number;
  outcomes: number;
  reads: number;
  payments: number;
  /** The highest height of any event, receipt or proof. No later read may be below it. */
  height: number;
}

export interface Answer<Body = object> {
  body: Body;
  requestTimeMs: number;
  timeMs: number;
}

export class App {
  readonly pages: { body: object; timeMs: number }[] = [];
  readonly reads: (Answer<{ account_proof: object }> & { heightMin: number })[] = [];
  readonly payments: (Answer<{ receipt: object }> & { transaction: Transaction })[] = [];
  /** When each subscription had its first event. */
  readonly subscriptionTimesMs: number[] = [];
  readsAfterEvents = false;
  #lastEventId: string | undefined;
  #stream: IncomingMessage | undefined;

  constructor(
    readonly account: number,
    private readonly transport: Transport,
    private readonly progress: Progress,
  ) {}

  /** Resumes at the last event id after each disconnection. */
  async followOutcomes(): Promise<never> {
    for (;;) {
      await this.transport.retryAttempt(async (url) => {
        const stream = await this.transport.sendRequest(url, {
          path: `/v1/outcomes/events?account=${this.account}&receipts=true`,
          headers: this.#lastEventId === undefined ? {} : { "Last-Event-ID": this.#lastEventId },
          idleTimeoutMs: subscriptionTimeoutMs,
        });
        return stream !== undefined && (await this.#readEvents(stream)) ? true : undefined;
      });
    }
  }

  closeSubscription(): void {
    this.#stream?.destroy();
  }

  async readBalance(): Promise<void> {
    const requestTimeMs = getTimeMs();
    const read = await this.transport.retryAttempt(async (url) => {
      const heightMin = this.progress.height;
      const response = await this.transport.sendRequest(url, { path: `/v1/accounts/${this.account}` });
      return (
        response && { body: (await json(response)) as { account_proof: object; final: { height: number } }, heightMin }
      );
    });
    this.reads.push({ ...read, requestTimeMs, timeMs: getTimeMs() });
    this.#advanceProgress("reads", 1, read.body.final.height);
  }

  /** Sends the same bytes until one replica returns a receipt. */
  async sendPayment(transaction: Transaction, requestTimeMs: number): Promise<void> {
    const options = { path: "/v1/transactions?wait=final", body: JSON.stringify(transaction) };
    const body = await this.transport.retryAttempt(async (url) => {
      const response = await this.transport.sendRequest(url, options);
      return response && ((await json(response)) as { receipt: object; height: number });
    });
    this.payments.push({ body, transaction, requestTimeMs, timeMs: getTimeMs() });
    this.#advanceProgress("payments", 1, body.height);
  }

  /** Returns whether the stream had a page before it ended. */
  async #readEvents(stream: IncomingMessage): Promise<boolean> {
    let unfinishedEvent = "";
    stream.setEncoding("utf8").on("data", (text: string) => {
      const events = (unfinishedEvent + text).split("\n\n");
      unfinishedEvent = events.pop() ?? "";
      for (const event of events) if (!stream.destroyed) this.#handleEvent(stream, event);
    });
    await new Promise((resolve) => stream.on("error", resolve).on("close", resolve));
    const hadPage = this.#stream === stream;
    this.#stream = undefined;
    if (hadPage) this.progress.subscriptions--;
    return hadPage;
  }

  #handleEvent(stream: IncomingMessage, event: string): void {
    const timeMs = getTimeMs();
    const getField = (name: string) => new RegExp(`^${name}: (.*)$`, "m").exec(event)?.[1];
    this.#lastEventId = getField("id") ?? this.#lastEventId;
    const data = getField("data");
    if (data === undefined) return;
    if (getField("event") === "problem") {
      this.transport.recordRefusal(data);
      return;
    }
    if (this.#stream !== stream) {
      this.#stream = stream;
      this.subscriptionTimesMs.push(timeMs);
      this.progress.subscriptions++;
    }
    const body = JSON.parse(data) as { outcomes: { height: number }[] };
    const lastOutcome = body.outcomes.at(-1);
    if (lastOutcome === undefined) return;
    this.pages.push({ body, timeMs });
    this.#advanceProgress("outcomes", body.outcomes.length, lastOutcome.height);
    if (this.readsAfterEvents) void this.readBalance();
  }

  #advanceProgress(name: keyof Progress, count: number, height: number): void {
    this.progress[name] += count;
    this.progress.height = Math.max(this.progress.height, height);
  }
}
