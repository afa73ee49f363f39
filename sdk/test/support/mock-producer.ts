import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import type { Transaction } from "../../src/index.js";

export interface MockRequest {
  path: string;
  body: string;
  /** The rows of a batch submission; otherwise empty. */
  transactions: Transaction[];
  /** Returns a real producer's response to this request. */
  forward: <Response = unknown>(url: string, path?: string) => Promise<Response>;
}

/** Answers with the JSON that `respond` returns, under its `status` if it has one. Returns the URL. */
export async function startMockProducer(
  context: { after(cleanup: () => void): unknown },
  respond: (request: MockRequest) => unknown,
) {
  const server = createServer((request, response) => {
    const handleRequest = async () => {
      const [path, body] = [request.url ?? "", await text(request)];
      const isSubmission = path.startsWith("/v1/transactions/batch");
      const json = await respond({
        path,
        body,
        transactions: isSubmission ? (JSON.parse(body) as { transactions: Transaction[] }).transactions : [],
        async forward<Response>(url: string, forwardedPath = path) {
          const options = body === "" ? {} : { method: "POST", body };
          const headers = { "content-type": "application/json" };
          return (await (await fetch(url + forwardedPath, { ...options, headers })).json()) as Response;
        },
      });
      const { status } = json as { status?: unknown };
      response.writeHead(typeof status === "number" ? status : 200).end(JSON.stringify(json));
    };
    handleRequest().catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns a batch response with the same unproven `result` for each row. */
export function createClaims(request: MockRequest, result: object) {
  return { finalized_height: 1, results: request.transactions.map(() => result), proofs: [] };
}

const problemStatuses = { pruned: 410, quota_exceeded: 429, not_ready: 503 };

export function createProblem(code: keyof typeof problemStatuses) {
  return { status: problemStatuses[code], code, detail: code, retryable: true };
}

export function withholdResponse(): Promise<never> {
  return new Promise(() => undefined);
}

/** Forwards to `url`, but refuses each request for a receipt whose height satisfies `isPruned`. */
export async function forwardAvailableReceipts(
  { forward }: MockRequest,
  url: string,
  isPruned: (height: number) => boolean,
) {
  const response = await forward<{ results?: { height?: number }[] }>(url);
  const isRefused = response.results?.some(({ height }) => height !== undefined && isPruned(height));
  return isRefused ? createProblem("pruned") : response;
}

export interface Fault {
  urlCount?: number;
  /** The default is every request. */
  isAffected?: (request: MockRequest) => boolean;
  respond: (request: MockRequest) => unknown;
  /** Runs before each request of the other URLs. */
  beforeHonestRequest?: (request: MockRequest) => unknown;
}

/**
 * Returns URLs that forward to `realUrl`, except for one that answers each affected request with `respond`. A client starts
 * at a random URL, so the faulty one is the first that gets such a request.
 */
export function startFaultyUrls(context: TestContext, realUrl: string, fault: Fault): Promise<string[]> {
  const { urlCount = 2, isAffected = () => true } = fault;
  let faultyIndex: number | undefined;
  const startProducer = (_: unknown, index: number) =>
    startMockProducer(context, async (request) => {
      if (isAffected(request) && (faultyIndex ??= index) === index) return fault.respond(request);
      if (index !== faultyIndex) await fault.beforeHonestRequest?.(request);
      return request.forward(realUrl);
    });
  return Promise.all(Array.from({ length: urlCount }, startProducer));
}

/** Returns a hook that resets the connections of the next `count` requests. */
export function createResets(count: number): () => void {
  return () => {
    if (count-- > 0) throw new Error("connection reset");
  };
}
