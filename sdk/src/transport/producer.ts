import http from "node:http";
import https from "node:https";

import { LedgerError, toError } from "../errors.js";
import { boolean, defineOptionalParser, defineResponse, parseJsonText, type Parser, text } from "../format/codec.js";
import { createArgumentError } from "../format/text.js";

export interface ConnectionOptions {
  /** An API token. It is sent only over TLS or to a loopback address. */
  token?: string;
  /** PEM certificates to trust instead of Node's, such as the content of a cluster's `ca.pem`. */
  ca?: string | Buffer;
  /** How long one producer has for one request, at most 30,000. The default is 4,000. */
  attemptTimeoutMs: number;
}

export interface ApiRequest<Response> {
  path: string;
  query?: Record<string, string | number | undefined>;
  /** With a body, the method is POST. */
  body?: unknown;
  response: Parser<Response>;
}

/** One producer's claim that a request failed. It never shows non-payment. */
export class RefusalError extends LedgerError {
  override name = "RefusalError";

  constructor(
    code: string,
    message: string,
    readonly isRetryable: boolean,
    readonly retryAfterMs = 0,
  ) {
    super(code, message);
  }
}

const responseSizeMax = 128 << 20;
/** A parsed JSON value takes up to 20 times its size in the heap, so the size alone is no bound on memory. */
const responseValueCountMax = 1 << 22;
const [comma, openingBrace, openingBracket] = Buffer.from(",{[");
/** Below the 30 s after which a producer closes an idle connection. */
const idleTimeoutMs = 20_000;
/** Above two intervals of the heartbeats of an event stream. */
const eventTimeoutMs = 100_000;

export const safeInteger: Parser<number> = {
  parse(json, path) {
    if (typeof json === "number" && Number.isSafeInteger(json) && json >= 0) return json;
    throw new LedgerError("json_invalid", `${path} is not an integer from 0 to 2^53 - 1`);
  },
};

const problemParser = defineResponse({
  code: text,
  detail: text,
  retryable: boolean,
  retry_after_ms: defineOptionalParser(safeInteger),
});

/** The HTTP API of one producer. */
export class Producer {
  readonly url: string;
  readonly #protocol: typeof http | typeof https;
  readonly #timeoutMs: number;
  readonly #agent: http.Agent;
  readonly #headers: http.OutgoingHttpHeaders;

  constructor(urlText: string, { token, ca, attemptTimeoutMs }: ConnectionOptions) {
    const url = URL.canParse(urlText) ? new URL(urlText) : undefined;
    if (url === undefined || !/^https?:$/.test(url.protocol)) {
      throw createArgumentError("option_invalid", "url", urlText, "an http:// or https:// URL");
    }
    const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
    if (url.protocol === "http:" && !isLoopback) {
      throw new LedgerError("option_invalid", `${url.origin} is not a loopback address, so it needs https://`);
    }
    if (token !== undefined && !/^[!-~]+$/.test(token.trim())) {
      throw new LedgerError("option_invalid", "token is not one word of printable ASCII characters");
    }
    this.#timeoutMs = attemptTimeoutMs;
    this.url = url.origin + url.pathname.replace(/\/$/, "");
    this.#protocol = url.protocol === "https:" ? https : http;
    this.#agent = new this.#protocol.Agent({ keepAlive: true, timeout: idleTimeoutMs, ca });
    this.#headers = { "content-type": "application/json", ...(token && { authorization: `Bearer ${token.trim()}` }) };
  }

  async sendRequest<Response>(request: ApiRequest<Response>): Promise<Response> {
    const { statusCode, content } = await this.#exchangeMessages(request).catch((cause: unknown) => {
      throw new LedgerError("unreachable", `${this.url}: ${toError(cause).message}`, { cause });
    });
    const path = `response ${statusCode} of ${this.url}`;
    const json = parseJsonText(content, path);
    if (statusCode === 200 || statusCode === 202) return request.response.parse(json, path);
    const problem = problemParser.parse(json, path);
    // Every first request has `known_block`, which version 0.3.0 has added.
    if (
      problem.code === "parameter_invalid" &&
      /^known_block .* expected no parameter of that name/.test(problem.detail)
    ) {
      const message = `${this.url} runs proofledger 0.2.1 or earlier, expected 0.3.0 or later. Upgrade the cluster, or use the SDK of its version`;
      throw new RefusalError("version_unsupported", message, false);
    }
    const message = `${this.url}: ${problem.detail.slice(0, 500)}`;
    throw new RefusalError(problem.code, message, problem.retryable, problem.retry_after_ms);
  }

  close(): void {
    this.#agent.destroy();
  }

  /** Yields the text of a stream of server-sent events. It does not keep the process alive, and throws at any other end. */
  async *readEventStream(
    path: string,
    query: ApiRequest<unknown>["query"],
    signal: AbortSignal,
  ): AsyncGenerator<string> {
    const { request, timer, responsePromise } = this.#startRequest({ path, query }, signal);
    try {
      const response = await responsePromise;
      clearTimeout(timer);
      if (response.statusCode !== 200) throw new Error(`the status is ${response.statusCode}, expected 200`);
      response.socket.unref();
      request.setTimeout(eventTimeoutMs, () => request.destroy(new Error(`no event within ${eventTimeoutMs} ms`)));
      yield* response.setEncoding("utf8") as AsyncIterable<string>;
      throw new Error("the event stream has ended");
    } finally {
      clearTimeout(timer);
      request.destroy();
    }
  }

  async #exchangeMessages(request: ApiRequest<unknown>) {
    const { timer, responsePromise } = this.#startRequest(request);
    try {
      const response = await responsePromise;
      return { statusCode: response.statusCode ?? 0, content: await readContent(response) };
    } finally {
      clearTimeout(timer);
    }
  }

  /** The caller clears `timer`, which ends the request. */
  #startRequest({ path, query = {}, body }: Omit<ApiRequest<unknown>, "response">, signal?: AbortSignal) {
    const timeoutMs = this.#timeoutMs;
    const url = new URL(this.url + path);
    for (const [name, value] of Object.entries(query)) if (value !== undefined) url.searchParams.set(name, `${value}`);
    const method = body === undefined ? "GET" : "POST";
    const request = this.#protocol.request(url, { method, agent: this.#agent, headers: this.#headers, signal });
    const timer = setTimeout(() => request.destroy(new Error(`no response within ${timeoutMs} ms`)), timeoutMs);
    const responsePromise = new Promise<http.IncomingMessage>((resolve, reject) => {
      // After a protocol upgrade, Node closes the request without emitting "response" or "error".
      request.on("close", () => {
        reject(new Error("the connection closed without a response"));
      });
      request.on("response", resolve).on("error", reject).end(JSON.stringify(body));
    });
    return { request, timer, responsePromise };
  }
}

async function readContent(response: AsyncIterable<Buffer>): Promise<string> {
  const chunks: Buffer[] = [];
  let size = 0;
  let valueCount = 0;
  for await (const chunk of response) {
    size += chunk.length;
    if (size > responseSizeMax) throw new Error(`the response exceeds ${responseSizeMax} bytes`);
    for (let offset = 0; offset < chunk.length; offset++) {
      const byte = chunk[offset];
      if (byte === comma || byte === openingBrace || byte === openingBracket) valueCount++;
    }
    if (valueCount > responseValueCountMax) throw new Error(`the response exceeds ${responseValueCountMax} values`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks).toString();
}
