import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError } from "../errors.js";
import type { RetryState } from "../transport/retry.js";
import type { PaymentStore, ReservationRequest } from "./store.js";
import { StoredCounter } from "./stored-counter.js";

const heartbeatIntervalMs = 500;
/** A holder that is blocked, as by its signer, stops its heartbeats after this many. */
const heartbeatCountMax = 30n;
/** The serving counter is `ticket * ticketStride + heartbeatCount`. */
const ticketStride = heartbeatCountMax + 1n;
const leaseMs = 2000;
const pollIntervalMinMs = 20;
const pollIntervalMaxMs = 500;
/** Added to `leaseMs` for each earlier ticket, so that the first live waiter succeeds any number of dead ones. */
const takeoverDelayMs = 100;
const delegatedTicketCountMax = 1024;
const delegatedRequestCountMax = 16_384;

export interface Turn {
  /** Returns the requests of the next waiters. They are released with this turn, so the holder should assign their nonces. */
  takeDelegatedRequests(): Promise<ReservationRequest[]>;
}

/**
 * A ticket lock with leases, for workers that cannot share a window. Without it, each claim and fence cancels the work of
 * all the others. It is advisory: if a restore or an expired lease admits two workers, the fences still keep them safe.
 */
export class TurnQueue {
  readonly #issuedCounter: StoredCounter;
  readonly #servingCounter: StoredCounter;
  /** The number of earlier tickets, while this worker waits. */
  #predecessorCount: bigint | undefined;

  constructor(
    private readonly store: PaymentStore,
    private readonly walletId: string,
  ) {
    this.#issuedCounter = new StoredCounter(store, `${walletId}/issued`);
    this.#servingCounter = new StoredCounter(store, `${walletId}/serving`);
  }

  /** Returns whether no worker holds or awaits a turn. */
  async isEmpty(): Promise<boolean> {
    const [ticketEnd, serving] = await Promise.all([this.#issuedCounter.readValue(), this.#servingCounter.readValue()]);
    return ticketEnd <= serving / ticketStride;
  }

  /** While this worker waits, a holder may assign nonces to `requests`. `action` runs in either case. */
  async runInTurn<Value>(
    retryState: RetryState,
    requests: readonly ReservationRequest[],
    action: (turn: Turn) => Promise<Value>,
  ): Promise<Value> {
    const ticket = await this.#takeTicket(requests);
    const servingTicket = await this.#waitForTicket(ticket, retryState).finally(
      () => (this.#predecessorCount = undefined),
    );
    if (servingTicket > ticket) return action({ takeDelegatedRequests: () => Promise.resolve([]) });
    let releasedCount = 1n;
    const takeDelegatedRequests = async () => {
      const batches = await this.#readDelegatedBatches(ticket + 1n);
      releasedCount += BigInt(batches.length);
      return batches.flat();
    };
    let heartbeatCount = 0n;
    // A failed write only lets the lease expire.
    const raiseCounter = (offset: bigint) => this.#raiseServing(ticket * ticketStride + offset).catch(() => undefined);
    const timer = setInterval(() => {
      if (heartbeatCount < heartbeatCountMax) void raiseCounter(++heartbeatCount);
    }, heartbeatIntervalMs).unref();
    try {
      return await action({ takeDelegatedRequests });
    } catch (error) {
      releasedCount = 1n;
      throw error;
    } finally {
      clearInterval(timer);
      await raiseCounter(releasedCount * ticketStride);
    }
  }

  /** Returns the explanation of a timeout, if the queue is the cause. */
  createContentionError(): LedgerError | undefined {
    if (this.#predecessorCount === undefined) return undefined;
    return new LedgerError(
      "store_contended",
      `this worker is still queued behind ${this.#predecessorCount} others of a store without detectsRestores; ` +
        `use fewer workers or a longer timeoutMs`,
    );
  }

  async #takeTicket(requests: readonly ReservationRequest[]): Promise<bigint> {
    const request = { idempotencyKey: randomBytes(16).toString("hex"), operation: "00" };
    // After a restore, a running worker can raise the serving counter above the last ticket.
    const ticketMin = (await this.#servingCounter.readValue()) / ticketStride;
    const [record] = await this.store.reserveNonces(`${this.walletId}/tickets`, [request], ticketMin);
    if (record === undefined) throw new LedgerError("store_invalid", "the store returned 0 rows for 1 key");
    if (record.nonce > ticketMin && requests.length > 0) {
      const records = requests.map((delegated, index) => ({
        idempotencyKey: `${record.nonce}/${index}`,
        operation: encodeRequest(delegated, requests.length),
      }));
      await this.store.reserveNonces(`${this.walletId}/delegated`, records, 0n);
    }
    await this.#issuedCounter.raiseValue(await this.#issuedCounter.readValue(), record.nonce + 1n);
    return record.nonce;
  }

  /** Returns the requests of consecutive tickets from `firstTicket` on, up to one that has none. */
  async #readDelegatedBatches(firstTicket: bigint): Promise<ReservationRequest[][]> {
    const findRequests = async (keys: string[]) =>
      (keys.length === 0 ? [] : await this.store.findReservations(`${this.walletId}/delegated`, keys)).map(
        (record) => record && decodeRequest(record.operation),
      );
    const ticketCount = Math.min(
      Number((await this.#issuedCounter.readValue()) - firstTicket),
      delegatedTicketCountMax,
    );
    const tickets = Array.from({ length: Math.max(ticketCount, 0) }, (_, index) => firstTicket + BigInt(index));
    const batches: ReservationRequest[][] = [];
    let requestCount = 0;
    for (const [index, first] of (await findRequests(tickets.map((ticket) => `${ticket}/0`))).entries()) {
      if (first === undefined || (requestCount += first.batchSize) > delegatedRequestCountMax) break;
      const keys = Array.from(
        { length: first.batchSize - 1 },
        (_, offset) => `${firstTicket + BigInt(index)}/${offset + 1}`,
      );
      batches.push([first, ...(await findRequests(keys))].flatMap((entry) => entry?.request ?? []));
    }
    return batches;
  }

  /** Returns the ticket that is being served, which is at least `ticket`. */
  async #waitForTicket(ticket: bigint, retryState: RetryState): Promise<bigint> {
    for (let lastValue = -1n, changeTimeMs = 0; ;) {
      const value = await this.#servingCounter.readValue();
      if (value / ticketStride >= ticket) return value / ticketStride;
      if (value !== lastValue) [lastValue, changeTimeMs] = [value, performance.now()];
      this.#predecessorCount = ticket - value / ticketStride;
      const distance = Number(this.#predecessorCount);
      if (performance.now() - changeTimeMs > leaseMs + distance * takeoverDelayMs) {
        await this.#raiseServing(ticket * ticketStride);
        return ticket;
      }
      retryState.checkDeadline();
      await sleep(Math.min(distance * pollIntervalMinMs, pollIntervalMaxMs));
    }
  }

  async #raiseServing(value: bigint): Promise<void> {
    await this.#servingCounter.raiseValue(await this.#servingCounter.readValue(), value);
  }
}

/** A store's values are hexadecimal. JSON escapes the unpaired surrogates of a key. */
function encodeRequest({ idempotencyKey, operation }: ReservationRequest, batchSize: number): string {
  return `${Buffer.from(JSON.stringify([batchSize, idempotencyKey])).toString("hex")}00${operation}`;
}

function decodeRequest(value: string): { batchSize: number; request: ReservationRequest } {
  const jsonLength = Buffer.from(value, "hex").indexOf(0);
  const json = Buffer.from(value, "hex").toString("utf8", 0, jsonLength);
  const [batchSize, idempotencyKey] = JSON.parse(json) as [number, string];
  return { batchSize, request: { idempotencyKey, operation: value.slice(2 * jsonLength + 2) } };
}
