import { defineResponse, parseJsonText } from "../format/codec.js";
import type { Session } from "../session/session.js";
import { EventParser } from "../transport/event-stream.js";
import { type Producer, safeInteger } from "../transport/producer.js";
import type { Position } from "./cursor.js";
import { createStreamQuery } from "./outcome-page.js";

/** One producer that withholds its events then delays nothing. */
const subscriptionCountMax = 2;
/** Bounds the delay if all subscribed producers withhold them. */
const waitTimeoutMs = 30_000;
/** A subscription that receives more between two waits is closed, because the stream is busy without it. */
const receivedLengthMax = 1 << 18;

const pageParser = defineResponse({
  outcomes: {
    parse: (json: unknown, path: string) =>
      defineResponse({ height: safeInteger }).parse((json as unknown[]).at(-1) ?? { height: 0 }, path).height,
  },
});

interface Subscription {
  controller: AbortController;
  receivedLength: number;
}

/** Tells a stream when to read, by subscribing to server-sent events. The stream relies on nothing that they claim. */
export class OutcomeWatch {
  readonly #subscriptions = new Map<Producer, Subscription>();
  /** Of the last outcome that a producer has announced. */
  #claimedHeight = 0;
  #wait: { position: Position; endAfter: (delayMs: number) => void } | undefined;

  constructor(
    private readonly session: Session,
    private readonly account: number | undefined,
    private readonly signal: AbortSignal | undefined,
  ) {
    signal?.addEventListener("abort", this.close);
  }

  /** Returns when a producer claims an outcome from the block of `position` on, when the subscriptions fail, or at a timeout. */
  async waitForOutcome(position: Position): Promise<void> {
    this.session.pool.checkOpen();
    for (const subscription of this.#subscriptions.values()) subscription.receivedLength = 0;
    if (this.#claimedHeight >= position.height || this.signal?.aborted === true) return;
    const timers: NodeJS.Timeout[] = [];
    await new Promise((resolve) => {
      this.#wait = { position, endAfter: (delayMs) => timers.push(setTimeout(resolve, delayMs)) };
      this.#wait.endAfter(waitTimeoutMs);
      for (const producer of this.session.pool.listProducers()) {
        if (this.#subscriptions.size < subscriptionCountMax && !this.#subscriptions.has(producer))
          void this.#runSubscription(producer, position);
      }
    });
    this.#wait = undefined;
    timers.forEach(clearTimeout);
  }

  readonly close = (): void => {
    this.signal?.removeEventListener("abort", this.close);
    for (const { controller } of this.#subscriptions.values()) controller.abort();
  };

  async #runSubscription(producer: Producer, position: Position): Promise<void> {
    const { pool } = this.session;
    const subscription = { controller: new AbortController(), receivedLength: 0 };
    const { signal } = subscription.controller;
    this.#subscriptions.set(producer, subscription);
    try {
      const parser = new EventParser();
      const query = createStreamQuery(this.session, this.account, position);
      for await (const text of producer.readEventStream("/v1/outcomes/events", query, signal)) {
        subscription.receivedLength += text.length;
        if (subscription.receivedLength > receivedLengthMax || parser.bufferedLength > receivedLengthMax) break;
        for (const { name, data } of parser.parseText(text)) if (name === "outcomes") this.#handlePage(producer, data);
      }
    } catch {
      if (!signal.aborted) pool.reportFailure(producer);
    }
    this.#subscriptions.delete(producer);
    // The next wait replaces the subscription. Another one covers the time until then.
    const isCovered = this.#subscriptions.size > 0 && subscription.receivedLength <= receivedLengthMax;
    this.#wait?.endAfter(isCovered ? pool.attemptTimeoutMs >> 1 : 0);
  }

  #handlePage({ url }: Producer, data: string): void {
    const path = `event of ${url}`;
    this.#claimedHeight = Math.max(this.#claimedHeight, pageParser.parse(parseJsonText(data, path), path).outcomes);
    if (this.#wait !== undefined && this.#claimedHeight >= this.#wait.position.height) this.#wait.endAfter(0);
  }
}
