import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";

import { Client, createSigner, Verifier } from "../src/index.js";
import { Deadline } from "../src/transport/deadline.js";
import type { Producer } from "../src/transport/producer.js";
import { ProducerPool } from "../src/transport/producer-pool.js";
import { createProblem, type MockRequest, startMockProducer, withholdResponse } from "./support/mock-producer.js";
import { addRegistry, vectors } from "./support/vectors.js";
import { getResultCode } from "./support/wallets.js";

const { genesis } = vectors;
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

test("a page that does not advance is not accepted", async (context) => {
  const urls = [
    await startMockProducer(
      context,
      addRegistry(() => ({ outcomes: [], next_cursor: "1-0", blocks: [] })),
    ),
  ];
  const client = new Client({ genesis, urls, timeoutMs: 1, attemptTimeoutMs: 30_000 });
  await assert.rejects(client.streamOutcomes({ verify: false }).next(), /an empty page below height/);
});

test("pruned is reported once every producer has said so, although they call it retryable", async (context) => {
  let requestCount = 0;
  const respond = addRegistry(() => (requestCount++, createRefusal("pruned", true)));
  const urls = await Promise.all([0, 1, 2].map(() => startMockProducer(context, respond)));
  await assert.rejects(new Client({ genesis, urls }).getStatus({ sender: 1, nonce: 0n }), { code: "pruned" });
  assert.equal(requestCount, 3);
});

test("a permanent refusal is reported only with a code that two producers gave", async (context) => {
  const codes = ["forbidden", "unknown_account", "forbidden"];
  const respond = addRegistry(() => createRefusal(codes.shift() ?? "", false));
  const urls = await Promise.all([0, 1, 2].map(() => startMockProducer(context, respond)));
  await assert.rejects(new Client({ genesis, urls }).getAccount(1), { code: "forbidden" });
});

test("one URL's permanent refusal does not end a call while the others are slower than attemptTimeoutMs", async (context) => {
  const createLateHandler =
    (requestCount = 0) =>
    () =>
      requestCount++ < 2 ? withholdResponse() : { results: [{ status: "pending", resubmit: false }], proofs: [] };
  const handlers = [() => createRefusal("forbidden", false), createLateHandler(), createLateHandler()];
  const urls = await Promise.all(handlers.map((handler) => startMockProducer(context, addRegistry(handler))));
  const client = new Client({ genesis, urls, attemptTimeoutMs: 1000 });
  assert.equal(await getResultCode(client.getStatus({ sender: 1, nonce: 0n })), "pending");
});

test("a hedged query passes producers that never answer, and stays at those that do", async () => {
  const pool = new ProducerPool(
    [1, 2, 3, 4].map((index) => `https://producer-${index}.invalid`),
    { attemptTimeoutMs: 4000 },
  );
  const silentProducers = pool.listProducers().slice(0, 2);
  let queryCount = 0;
  const query = (producer: Producer) => (
    queryCount++,
    silentProducers.includes(producer) ? withholdResponse() : Promise.resolve(producer)
  );
  for (const expectedCount of [4, 6]) {
    const answers = await pool.collectAnswers({ deadlines: [new Deadline(Infinity)] }, query, {
      answerCount: 2,
      hedgeDelayMs: 1,
    });
    assert.deepEqual([answers.length, queryCount], [2, expectedCount]);
  }
});

for (const timeoutMs of [2000, 6000]) {
  test(`one of two URLs does not answer alone while the other reports an exhausted quota, with timeoutMs ${timeoutMs}`, async (context) => {
    const handlers = [
      addRegistry(() => ({ results: [{ status: "unknown", resubmit: true }], proofs: [] })),
      () => createProblem("quota_exceeded"),
    ];
    const urls = await Promise.all(handlers.map((handler) => startMockProducer(context, handler)));
    const status = new Client({ genesis, urls, token: "token", timeoutMs }).getStatus({ sender: 1, nonce: 0n });
    await assert.rejects(status, { code: "answer_unconfirmed", message: /quota_exceeded.*add the URL/ });
  });
}

for (const urlCount of [1, 2, 3]) {
  test(`${urlCount} producers of version 0.2.1 are reported at their first response`, async (context) => {
    const paths: string[] = [];
    const respond = ({ path }: MockRequest) => {
      paths.push(path);
      const knownBlock = /known_block=([\w-]+)/.exec(path)?.[1] ?? assert.fail();
      const detail = `known_block is "${knownBlock}", expected no parameter of that name`;
      return { ...createRefusal("parameter_invalid", false), detail };
    };
    const urls = await Promise.all(Array.from({ length: urlCount }, () => startMockProducer(context, respond)));
    const client = new Client({ genesis, urls });
    const expected = { code: "version_unsupported", message: /0\.2\.1 or earlier, expected 0\.3\.0/ };
    await assert.rejects(client.getAccount(1), expected);
    const wallet = client.createWallet({ account: 1, signer: createSigner(Buffer.alloc(32)) });
    await assert.rejects(wallet.pay({ idempotencyKey: "a", recipient: 2, minorUnits: 1n }), expected);
    assert.ok(paths.length <= 2 * urlCount, paths.join());
  });
}

test("a status is checked with a second producer once its quota admits the query", async (context) => {
  let refusalCount = 0;
  const createResponse = (status: string) => ({ results: [{ status, resubmit: false }], proofs: [] });
  const respondAfterQuota = () =>
    refusalCount++ < 6
      ? { status: 429, code: "quota_exceeded", detail: "quota", retryable: true }
      : createResponse("pending");
  const handlers = [() => createResponse("unknown"), respondAfterQuota, respondAfterQuota];
  const urls = await Promise.all(handlers.map((handler) => startMockProducer(context, addRegistry(handler))));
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
