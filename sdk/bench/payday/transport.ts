// The HTTPS connections of one app. Each request has its own connection, which resumes the app's TLS session.

import { randomInt } from "node:crypto";
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { createConnection } from "node:net";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, type SecureContext, type TLSSocket } from "node:tls";

import { Batcher } from "../../src/transport/batcher.js";

const requestTimeoutMs = 30_000;
const retryDelayMsMax = 1000;

/**
 * A real app has its own CPU. Thousands of concurrent handshakes in one event loop would each stall for seconds, so
 * that the node evicts them as idle. The time in this queue counts towards every latency.
 */
const handshakeQueue = new Batcher(
  { batchSizeMax: 1, activeBatchCountMax: 128, delayPerActiveBatchMs: 0, batchCountPerTurnMax: 32 },
  (handshakes: (() => Promise<TLSSocket>)[]) => Promise.all(handshakes.map((runHandshake) => runHandshake())),
);

/** What the apps of one process share. */
export interface Network {
  urls: URL[];
  token: string;
  secureContext: SecureContext;
  /** Handshakes, and failed attempts by their code. */
  eventCounts: Record<string, number>;
  /** Refusals that are not retryable. No request of an app deserves one. */
  permanentRefusals: string[];
}

export interface RequestOptions {
  path: string;
  body?: string;
  headers?: Record<string, string>;
  idleTimeoutMs?: number;
}

/** Returns CLOCK_MONOTONIC, which all processes of the machine share. */
export function getTimeMs(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

export class Transport {
  #session: Buffer | undefined;

  constructor(
    private readonly network: Network,
    private readonly localAddress: string,
  ) {}

  /** Repeats `attempt` at random URLs until it returns a result. */
  async retryAttempt<Result>(attempt: (url: URL) => Promise<Result | undefined>): Promise<Result> {
    const { urls } = this.network;
    for (let delayMsMax = 50; ; delayMsMax = Math.min(2 * delayMsMax, retryDelayMsMax)) {
      try {
        const result = await attempt(urls[randomInt(urls.length)] as URL);
        if (result !== undefined) return result;
      } catch (error) {
        const { code } = error as NodeJS.ErrnoException;
        if (code === undefined) throw error;
        this.#countEvent(code);
      }
      await sleep(randomInt(delayMsMax));
    }
  }

  /** Returns the response if its status is 200. Otherwise it records the refusal. */
  async sendRequest(url: URL, options: RequestOptions): Promise<IncomingMessage | undefined> {
    const { path, body, headers, idleTimeoutMs = requestTimeoutMs } = options;
    const socket = await handshakeQueue.processItem(() => this.#openSocket(url, idleTimeoutMs));
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const requestOptions = {
        method: body === undefined ? "GET" : "POST",
        path,
        headers: { Host: url.host, Authorization: `Bearer ${this.network.token}`, ...headers },
        createConnection: () => socket,
      };
      request(requestOptions, resolve).on("error", reject).end(body);
    });
    if (response.statusCode === 200) return response;
    this.recordRefusal(await text(response));
    return undefined;
  }

  /** `json` has problem details, or the status of a transaction that is not final yet. */
  recordRefusal(json: string): void {
    const { code, status, retryable } = JSON.parse(json) as { code?: string; status: unknown; retryable?: boolean };
    this.#countEvent(code ?? String(status));
    if (retryable === false) this.network.permanentRefusals.push(json);
  }

  async #openSocket(url: URL, idleTimeoutMs: number): Promise<TLSSocket> {
    const host = url.hostname;
    const tcpSocket = createConnection({
      host,
      port: Number(url.port),
      localAddress: this.localAddress,
      noDelay: true,
    });
    await once(tcpSocket, "connect");
    const { secureContext } = this.network;
    const socket = connect({ socket: tcpSocket, host, secureContext, session: this.#session });
    socket.setTimeout(idleTimeoutMs, () => {
      socket.destroy(Object.assign(new Error(`no data for ${idleTimeoutMs} ms`), { code: "ETIMEDOUT" }));
    });
    socket.on("session", (session: Buffer) => (this.#session = session));
    await once(socket, "secureConnect");
    this.#countEvent(socket.isSessionReused() ? "resumed_handshakes" : "full_handshakes");
    return socket;
  }

  #countEvent(name: string): void {
    this.network.eventCounts[name] = (this.network.eventCounts[name] ?? 0) + 1;
  }
}
