import assert from "node:assert/strict";
import { cpSync, readdirSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Client, FinalOutcome, Wallet } from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";
import { Cluster, testTimeoutMs, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { createProblem, type MockRequest, startFaultyUrls, startMockProducer } from "../support/mock-producer.js";
import {
  assertPaidTotal,
  createTransferOperation,
  getErrorCode,
  getResultCode,
  readStream,
} from "../support/wallets.js";

const createRequest = (idempotencyKey: string) => ({ idempotencyKey, recipient: 1, minorUnits: 1n });

// The first test runs while the chain is lower than the lost one.
void describe("after a rollback of every disk, which no generation declares", () => {
  const cluster = new Cluster();
  /** They have seen lost blocks. */
  const wallets: Wallet[] = [];
  const cleanups: (() => void)[] = [];
  const reports: string[] = [];
  let ignoresKnownBlock = false;
  let lostPayment: FinalOutcome;
  let lostCursor: string;
  let lostStatus: BatchResponse;
  /** It has seen a block of a later view than the chain has after the rollback. */
  let laterViewWallet: Wallet;
  let laterViewPayment: FinalOutcome;
  /** Its only URL never refuses a `known_block`. */
  let unwarnedWallet: Wallet;
  const resumeFunctions: (() => Promise<string>)[] = [];

  const imageDirectory = join(cluster.rootDirectory, "image");

  async function modifyStoppedCluster(modify: () => void) {
    await cluster.runCommand("cluster", "down");
    modify();
    await cluster.runCommand("cluster", "up");
  }

  function saveImages() {
    for (const name of ["data", "keys"])
      cpSync(join(cluster.directory, name), join(imageDirectory, name), { recursive: true });
  }

  /** As on a block device, each validator's marker keeps its inode, so no node can tell the rollback from a power loss. */
  function restoreImages() {
    for (const { name } of cluster.listNodes("validator")) {
      const findMarker = (root: string) => {
        const directory = join(root, "data", name, "voting-sequence");
        return join(directory, readdirSync(directory)[0] ?? assert.fail());
      };
      renameSync(findMarker(cluster.directory), findMarker(imageDirectory));
    }
    for (const name of ["data", "keys"]) {
      rmSync(join(cluster.directory, name), { recursive: true });
      renameSync(join(imageDirectory, name), join(cluster.directory, name));
    }
    cluster.removeStartIdCopies();
  }

  /** Starts `read`, and refuses its requests for `pathPrefix` until the returned function is called. */
  async function startSuspendedRead(pathPrefix: string, read: (client: Client) => Promise<unknown>) {
    let state: "starting" | "suspended" | "resumed" | "answered" = "starting";
    const url = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, async ({ path, forward }) => {
      if (!path.startsWith(pathPrefix)) {
        if (path.startsWith("/v1/registry") && state === "answered") state = "resumed";
        return forward(cluster.listUrls()[0]);
      }
      // Without a new head, the client would repeat the request until its timeout.
      if (state === "answered") return { status: 403, code: "forbidden", detail: "repeated", retryable: false };
      if (state === "starting") state = "suspended";
      if (state === "suspended") return createProblem("not_ready");
      const response = await forward<{ code?: string; account_proof?: object }>(cluster.listUrls()[0]);
      if (response.account_proof !== undefined || response.code === "not_found") state = "answered";
      return response;
    });
    const code = read(cluster.createClient({ urls: [url] })).then(() => "ok", getErrorCode);
    await waitUntil(() => state === "suspended");
    return () => {
      state = "resumed";
      return code;
    };
  }

  before(async () => {
    await cluster.start();
    await modifyStoppedCluster(saveImages);
    await cluster.advanceChain((await cluster.createClient().getRegistry()).height + 30);
    const url = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, ({ path, body, forward }) => {
      if (path === "/v1/conflicts") reports.push(body);
      return forward(cluster.listUrls()[0], ignoresKnownBlock ? path.replace(/.known_block=.*/, "") : path);
    });
    for (const account of [10, 11, 13, 12]) {
      const wallet = await cluster.createWallet(account, cluster.createClient({ urls: [url] }));
      lostPayment = await wallet.pay(createRequest("lost"));
      wallets.push(wallet);
    }
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("lost") }]);
    lostStatus = await cluster.fetchJson("/v1/transactions/status", { transactions: [{ sender: 3, nonce: "0" }] });
    lostCursor = (await readStream(cluster.createClient(), { account: 12 }))[0]?.cursor ?? assert.fail();
    const unwarningUrl = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, ({ path, forward }) =>
      forward(cluster.listUrls()[0], path.replace(/known_block=[^&]*&?/, "")),
    );
    unwarnedWallet = await cluster.createWallet(14, cluster.createClient({ urls: [unwarningUrl] }));
    await unwarnedWallet.pay(createRequest("lost"));
    for (let count = 0; count < 4; count++) await modifyStoppedCluster(() => undefined);
    laterViewWallet = await cluster.createWallet(15, cluster.createClient({ timeoutMs: 60_000 }));
    laterViewPayment = await laterViewWallet.pay(createRequest("lost"));
    const fromHeight = laterViewPayment.height;
    resumeFunctions.push(
      await startSuspendedRead("/v1/accounts", (client) => client.getAccount(12)),
      await startSuspendedRead("/v1/headers", (client) => readStream(client, { fromHeight })),
      await startSuspendedRead("/v1/outcomes", (client) => readStream(client, { fromHeight, verify: false })),
    );
    await modifyStoppedCluster(restoreImages);
  });
  after(async () => {
    for (const cleanup of cleanups) cleanup();
    await cluster.stop();
  });

  test("a wallet pays nothing while the chain is lower, and reports the evidence", async () => {
    const wallet = wallets[0] ?? assert.fail();
    for (const idempotencyKey of ["first", "second"])
      assert.equal(await getResultCode(wallet.pay(createRequest(idempotencyKey))), "chain_mismatch");
    await waitUntil(() => reports.length === 1);
    const newWallet = await cluster.createWallet(10);
    await assertPaidTotal(newWallet, 0n);
  });

  test("a read that began before the rollback stops at an answer below its head", async () => {
    const codes = await Promise.all(resumeFunctions.map((resumeRead) => resumeRead()));
    assert.deepEqual(codes, ["chain_mismatch", "chain_mismatch", "chain_mismatch"]);
  });

  test("a wallet stops at the receipt of a producer that ignores its known block", async () => {
    ignoresKnownBlock = true;
    assert.equal(await getResultCode(wallets[2]?.pay(createRequest("first")) ?? assert.fail()), "chain_mismatch");
    ignoresKnownBlock = false;
    await waitUntil(() => reports.length === 2);
  });

  test("a wallet pays nothing once the chain is higher", async () => {
    await cluster.advanceChain(lostPayment.height + 5);
    const [, payingWallet = assert.fail(), , readingWallet = assert.fail()] = wallets;
    assert.equal(await getResultCode(payingWallet.pay(createRequest("first"))), "chain_mismatch");
    await assert.rejects(readingWallet.getAccount(), { code: "chain_mismatch", lastCommonHeight: undefined });
    await waitUntil(() => reports.length === 4);
    assert.deepEqual(JSON.parse(reports[3] ?? ""), { finality: lostPayment.receipt.proof.finality });
    await assertPaidTotal(await cluster.createWallet(11), 0n);
  });

  test("a client stops although its lost block has the later view, or its URL ignores the known block", async (context) => {
    await cluster.advanceChain(laterViewPayment.height + 5);
    const { proof } = await cluster.createClient().getRegistry();
    const views = [laterViewPayment.receipt.proof, proof].map(({ finality }) => finality.certificate.vote.rank.view);
    context.diagnostic(`the views of the lost block and of the current one are ${views.join(" and ")}`);
    for (const wallet of [unwarnedWallet, laterViewWallet])
      await assert.rejects(wallet.getAccount(), { code: "chain_mismatch" });
  });

  /** Has the lost receipt and its header. */
  function replayLostBlock({ path, forward }: MockRequest) {
    const { finality } = lostStatus.proofs[0] ?? assert.fail();
    if (path.startsWith(`/v1/headers?from_height=${finality.headers[0]?.height}&`)) return finality;
    return path.startsWith("/v1/transactions") ? lostStatus : forward(cluster.listUrls()[0]);
  }

  test("no URL can replay a lost receipt to a new client", async (context) => {
    const fetchStatus = (urls: string[], timeoutMs: number) =>
      getResultCode(cluster.createClient({ urls, timeoutMs }).getStatus({ sender: 3, nonce: 0n }));
    const isAffected = ({ path }: MockRequest) => /^\/v1\/(transactions|headers)/.test(path);
    for (const urlCount of [2, 3]) {
      const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
        urlCount,
        isAffected,
        respond: replayLostBlock,
      });
      assert.equal(await fetchStatus(urls, testTimeoutMs), "unknown");
    }
    assert.equal(await fetchStatus([await startMockProducer(context, replayLostBlock)], 3000), "timeout");
  });

  test("of two URLs that disagree about an old header, the one that links it to the head counts", async (context) => {
    await cluster.advanceChain(Number(lostStatus.proofs[0]?.finality.headers[0]?.height) + 130);
    const urls = [await startMockProducer(context, replayLostBlock), cluster.listUrls()[0]];
    assert.equal(await getResultCode(cluster.createClient({ urls }).getStatus({ sender: 3, nonce: 0n })), "unknown");
  });

  test("the only URL cannot replay a lost receipt that is over 128 blocks old", async (context) => {
    await cluster.advanceChain(Number(lostStatus.proofs[0]?.finality.headers[0]?.height) + 130);
    const urls = [await startMockProducer(context, replayLostBlock)];
    const status = cluster.createClient({ urls, timeoutMs: 5000 }).getStatus({ sender: 3, nonce: 0n });
    await assert.rejects(status, { code: "timeout", message: /restore has lost/ });
  });

  test("the only URL cannot answer a repeated key with a lost receipt that is over 128 blocks old", async (context) => {
    await cluster.advanceChain(lostPayment.height + 130);
    const { transaction, proof } = lostPayment.receipt;
    let replayCount = 0;
    const url = await startMockProducer(context, ({ path, forward }) =>
      path.startsWith("/v1/transactions/batch") && replayCount++ === 0
        ? { results: [{ ...lostStatus.results[0], proof_index: 0, record_index: 0, transaction }], proofs: [proof] }
        : forward(cluster.listUrls()[0]),
    );
    const wallet = await cluster.createWallet(12, cluster.createClient({ urls: [url] }));
    assert.ok((await wallet.pay(createRequest("lost"))).height > lostPayment.height + 128);
    await assertPaidTotal(wallet, 1n);
  });

  test("the only URL cannot confirm a lost receipt that is over 128 blocks old", async (context) => {
    await cluster.advanceChain(lostPayment.height + 130);
    const url = await startMockProducer(context, ({ path, forward }) =>
      path.startsWith(`/v1/headers?from_height=${lostPayment.height}&`)
        ? lostPayment.receipt.proof.finality
        : forward(cluster.listUrls()[0]),
    );
    const confirmation = cluster.createClient({ urls: [url] }).confirmReceipt(lostPayment.receipt);
    const code = await confirmation.then(() => "confirmed", getErrorCode);
    expectKnownFailure("one URL links no old block whose certificate no generation voids", () => {
      assert.notEqual(code, "confirmed");
    });
  });

  test("the only URL proves the senders of old surviving nonces concurrently", async (context) => {
    const keys = [30, 31, 32, 33].map((sender) => ({ sender, nonce: 0n }));
    const operation = createTransferOperation("surviving");
    await Promise.all(keys.map(({ sender, nonce }) => cluster.sendTransactions(sender, [{ nonce, operation }])));
    await cluster.advanceChain((await cluster.createClient().getRegistry()).height + 130);
    const accountPaths = new Set<string>();
    const url = await startMockProducer(context, ({ path, forward }) =>
      path.startsWith("/v1/accounts") && accountPaths.add(path).size < keys.length
        ? createProblem("not_ready")
        : forward(cluster.listUrls()[0]),
    );
    const statuses = await cluster.createClient({ urls: [url], timeoutMs: 60_000 }).getStatuses(keys);
    assert.ok(statuses.every(({ status }) => status === "final"));
    assert.equal(accountPaths.size, keys.length);
  });

  test("two nodes that have missed the rollback do not confirm each other's lost header", async (context) => {
    let hasReplayed = false;
    const startStaleUrl = () =>
      startMockProducer(context, (request) => {
        hasReplayed ||= request.path.startsWith("/v1/transactions");
        return request.path.startsWith("/v1/registry") ? createProblem("not_ready") : replayLostBlock(request);
      });
    const startSlowUrl = () =>
      startMockProducer(context, async ({ path, forward }) => {
        if (path.startsWith("/v1/transactions") && !hasReplayed) return createProblem("not_ready");
        if (path.startsWith("/v1/headers")) await sleep(1000);
        return forward(cluster.listUrls()[0]);
      });
    const urls = await Promise.all([startStaleUrl(), startStaleUrl(), startSlowUrl(), startSlowUrl()]);
    assert.equal(await getResultCode(cluster.createClient({ urls }).getStatus({ sender: 3, nonce: 0n })), "unknown");
  });

  test("a new client confirms neither a lost cursor nor a lost receipt", async () => {
    const client = cluster.createClient();
    await assert.rejects(readStream(client, { account: 12, cursor: lostCursor }), { code: "cursor_invalid" });
    await assert.rejects(client.confirmReceipt(lostPayment.receipt), {
      code: "receipt_lost",
      lastCommonHeight: undefined,
    });
  });

  test("once the loss is declared, one of three URLs cannot replay a lost receipt", async (context) => {
    await cluster.runCommand("cluster", "recover", "--declare-loss", "--allow-payments");
    await cluster.waitForProducers();
    let replayCount = 0;
    const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
      urlCount: 3,
      isAffected: ({ path }) => /^\/v1\/(transactions|headers)/.test(path),
      respond: ({ path }) => (
        replayCount++,
        path.startsWith("/v1/headers") ? lostStatus.proofs[0]?.finality : lostStatus
      ),
    });
    const client = cluster.createClient({ urls });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
    assert.ok(replayCount > 0);
    await assert.rejects(client.confirmReceipt(lostPayment.receipt), { code: "receipt_lost", lastCommonHeight: 0 });
  });

  test("nor can the only URL whose headers do not lead from it to the generation", async (context) => {
    const url = await startMockProducer(context, replayLostBlock);
    const client = cluster.createClient({ urls: [url], timeoutMs: 3000 });
    await assert.rejects(client.getStatus({ sender: 3, nonce: 0n }), { code: "timeout", message: /restore has lost/ });
  });
});
