import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";

import { Client, Verifier } from "../src/index.js";
import { ProducerPool } from "../src/transport/producer-pool.js";
import { expectKnownFailure } from "./support/known-failure.js";
import { type MockRequest, startMockProducer } from "./support/mock-producer.js";
import { vectors } from "./support/vectors.js";
import { getResultCode } from "./support/wallets.js";

const { genesis } = vectors;
const emptyStatement = {
  account_id: 1,
  currency: "USD",
  from_height: 1,
  to_height: 9,
  closed: true,
  opening_balance: "0",
  closing_balance: "0",
  entries: [],
};
const createRefusal = (code: string, retryable: boolean) => ({ status: 400, code, detail: "", retryable });

test("a response that switches protocols fails the attempt", { timeout: 60_000 }, async (context) => {
  const server = createServer((socket) => {
    socket.on("error", () => socket.destroy());
    socket.once("data", () =>
      socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n"),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const urls = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  await assert.rejects(new Client({ genesis, urls, timeoutMs: 1 }).getAccount(1), { code: "timeout" });
});

test("a response with millions of values is not parsed", async (context) => {
  const urls = [await startMockProducer(context, () => Array<object>(3_000_000).fill({}))];
  const client = new Client({ genesis, urls, timeoutMs: 1, attemptTimeoutMs: 30_000 });
  await assert.rejects(client.getAccount(1), /exceeds \d+ values/);
});

test("a nonce tree is not expanded beyond the ranges and pages that a proof can have", async () => {
  const proof = structuredClone(vectors.account_proofs[0]?.account_proof ?? assert.fail());
  const encodeNode = (level: number, first: bigint, pageByte: string): string => {
    const label = Buffer.from([level === 9 ? 1 : 2, level, ...Buffer.alloc(9)]);
    label.writeBigUInt64LE(first, 2);
    if (level === 9) return label.toString("hex") + pageByte.repeat(64);
    const children = [first, first + (1n << BigInt(level - 1))].map((start) => encodeNode(level - 1, start, pageByte));
    return label.toString("hex") + children.join("");
  };
  for (const [pageByte, expected] of [
    ["55", /over 4096 ranges/],
    ["00", /over 4096 pages/],
  ] as const) {
    proof.proof.account.nonce_tree = "00000000" + encodeNode(22, 0n, pageByte);
    await assert.rejects(new Verifier({ genesis }).verifyAccountProof(proof), expected);
  }
});

test("a statement page whose cursor does not advance is not yielded", async (context) => {
  const urls = [await startMockProducer(context, () => ({ ...emptyStatement, next_cursor: "5-0-9" }))];
  const pages = new Client({ genesis, urls, timeoutMs: 1, attemptTimeoutMs: 30_000 }).readStatement(1);
  await pages.next();
  await assert.rejects(pages.next(), /did not advance from cursor 5-0/);
});

test("pruned is reported once every producer has said so, although they call it retryable", async (context) => {
  let requestCount = 0;
  const respond = () => (requestCount++, createRefusal("pruned", true));
  const urls = await Promise.all([0, 1, 2].map(() => startMockProducer(context, respond)));
  await assert.rejects(new Client({ genesis, urls }).getStatus({ sender: 1, nonce: 0n }), { code: "pruned" });
  assert.equal(requestCount, 3);
});

test("a permanent refusal is reported only with a code that two producers gave", async (context) => {
  const codes = ["forbidden", "unknown_account", "forbidden"];
  const respond = () => createRefusal(codes.shift() ?? "", false);
  const urls = await Promise.all([0, 1, 2].map(() => startMockProducer(context, respond)));
  await assert.rejects(new Client({ genesis, urls }).getAccount(1), { code: "forbidden" });
});

test("streams, statements and statuses shrink their pages until a response arrives in time", async (context) => {
  const respond = ({ path, body }: MockRequest) => {
    const rows = body === "" ? undefined : (JSON.parse(body) as { transactions: object[] }).transactions;
    if ((rows?.length ?? Number(/limit=(\d+)/.exec(path)?.[1])) > 700) return new Promise(() => undefined);
    if (rows !== undefined) return { results: rows.map(() => ({ status: "unknown", resubmit: true })), proofs: [] };
    return path.startsWith("/v1/outcomes") ? { outcomes: [], next_cursor: "2-0", finalized_height: 1 } : emptyStatement;
  };
  const client = new Client({ genesis, urls: [await startMockProducer(context, respond)], attemptTimeoutMs: 500 });
  const [stream, statement, statuses] = await Promise.all([
    client.streamOutcomes({ follow: false, verify: false }).next(),
    client.readStatement(1).next(),
    client.getStatuses(Array.from({ length: 1000 }, (_, nonce) => ({ sender: 1, nonce: BigInt(nonce) }))),
  ]);
  assert.deepEqual([stream.done, statement.done, statuses.length], [true, false, 1000]);
});

test("a hedged second query passes producers that never answer, and stays at one that does", async () => {
  const pool = new ProducerPool(
    [1, 2, 3, 4].map((port) => `http://127.0.0.1:${port}`),
    {},
  );
  const urls: string[] = [];
  const query = ({ url }: { url: string }) =>
    urls.push(url) < 3 ? new Promise<never>(() => undefined) : Promise.resolve({ url });
  const answers = [
    await pool.runSecondQuery(pool.getProducer(), query, 1),
    await pool.runSecondQuery(pool.getProducer(), query, 1),
  ];
  assert.deepEqual(answers, Array(2).fill({ url: urls[2] }));
  assert.ok(!urls.includes(pool.getProducer().url));
});

test("one producer does not end a stream while the other reports an exhausted quota", async (context) => {
  const urls = [
    await startMockProducer(context, () => ({ outcomes: [], next_cursor: "1-0", finalized_height: 0 })),
    await startMockProducer(context, () => ({ status: 429, code: "quota_exceeded", detail: "quota", retryable: true })),
  ];
  const stream = new Client({ genesis, urls, timeoutMs: 2000 }).streamOutcomes({ follow: false });
  await assert.rejects(stream.next(), { code: "timeout" });
});

test("a stream without a token ends although one of two URLs always reports an exhausted quota", async (context) => {
  const urls = [
    await startMockProducer(context, () => ({ outcomes: [], next_cursor: "1-0", finalized_height: 0 })),
    await startMockProducer(context, () => ({ status: 429, code: "quota_exceeded", detail: "quota", retryable: true })),
  ];
  const stream = new Client({ genesis, urls, timeoutMs: 3000 }).streamOutcomes({ follow: false });
  const result = await getResultCode(stream.next().then(() => ({ outcome: "ended" })));
  assert.match(result, /^(ended|timeout)$/);
  expectKnownFailure("one producer's quota refusals block the confirmation", () => {
    assert.equal(result, "ended");
  });
});

test("a status is checked with a second producer once its quota admits the query", async (context) => {
  let refusalCount = 0;
  const createResponse = (status: string) => ({ results: [{ status, resubmit: false }], proofs: [] });
  const respondAfterQuota = () =>
    refusalCount++ < 6
      ? { status: 429, code: "quota_exceeded", detail: "quota", retryable: true }
      : createResponse("pending");
  const handlers = [() => createResponse("unknown"), respondAfterQuota, respondAfterQuota];
  const urls = await Promise.all(handlers.map((handler) => startMockProducer(context, handler)));
  assert.equal((await new Client({ genesis, urls }).getStatus({ sender: 1, nonce: 0n })).status, "pending");
});

for (const cursor of ["1-0", "5-1-0123456789abcdef"]) {
  test(`a stream from cursor ${cursor} sends nothing after an abort during an outage`, async (context) => {
    const controller = new AbortController();
    let requestCount = 0;
    const url = await startMockProducer(context, () => {
      requestCount++;
      controller.abort();
      return { status: 503, code: "not_ready", detail: "outage", retryable: true };
    });
    const stream = new Client({ genesis, urls: [url] }).streamOutcomes({ cursor, signal: controller.signal });
    assert.deepEqual([(await stream.next()).done, requestCount], [true, 1]);
  });
}

test("a false header hash counts once while another producer reports an exhausted quota", async (context) => {
  const page = { outcomes: [], next_cursor: "6-0", finalized_height: 5 };
  // By the order of their first header queries, the producers are honest, lying and out of quota.
  const queriedIndexes = new Set<number>();
  let refusalCount = 0;
  const startProducer = (index: number) =>
    startMockProducer(context, ({ path }) => {
      if (!path.startsWith("/v1/blocks/")) return page;
      const position = [...queriedIndexes.add(index)].indexOf(index);
      if (position < 2) return { header_hash: String(position).repeat(64) };
      return { status: 429, code: refusalCount++ < 2 ? "quota_exceeded" : "overloaded", detail: "", retryable: true };
    });
  const client = new Client({ genesis, urls: await Promise.all([0, 1, 2].map(startProducer)), timeoutMs: 2000 });
  // No producer has a proof for the tie.
  await assert.rejects(client.streamOutcomes({ cursor: `5-1-${"0".repeat(16)}` }).next(), { code: "timeout" });
});
