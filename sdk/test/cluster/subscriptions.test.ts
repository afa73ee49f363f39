import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { EventParser } from "../../src/transport/event-stream.js";
import { Cluster } from "../support/cluster.js";

void describe("streams that follow by subscriptions", () => {
  const cluster = new Cluster();
  before(async () => {
    await cluster.start();
    await (await cluster.createWallet(1)).pay({ idempotencyKey: "first", recipient: 2, minorUnits: 1n });
    await cluster.waitForProducers();
  });
  after(() => cluster.stop());

  /** Forwards to a producer. With `withholdsEvents`, it accepts subscriptions and sends nothing. */
  async function startProxy(context: TestContext, withholdsEvents = false) {
    const proxy = { url: "", requestCount: 0, subscriptionCount: 0 };
    const server = createServer((request, response) => {
      proxy.requestCount++;
      if (request.url?.startsWith("/v1/outcomes/events") === true) {
        proxy.subscriptionCount++;
        response.on("close", () => proxy.subscriptionCount--);
        if (withholdsEvents) {
          response.writeHead(200).write(":\n\n");
          return;
        }
      }
      const upstream = sendRequest(`${cluster.listUrls()[0]}${request.url}`, { method: request.method }, (answer) =>
        answer.pipe(response.writeHead(answer.statusCode ?? 502)),
      );
      request.pipe(upstream.on("error", () => response.destroy()));
      response.on("close", () => upstream.destroy());
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => {
      server.close();
      server.closeAllConnections();
    });
    return Object.assign(proxy, { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` });
  }

  async function waitUntil(condition: () => boolean) {
    while (!condition()) await sleep(10);
  }

  test(
    "an idle stream sends no request, and a silent producer delays no credit",
    { timeout: 25_000 },
    async (context) => {
      const proxies = [await startProxy(context), await startProxy(context, true)];
      const countRequests = () => proxies.map(({ requestCount }) => requestCount);
      const controller = new AbortController();
      const client = cluster.createClient({ urls: proxies.map(({ url }) => url) });
      const stream = client.streamOutcomes({ account: 3, signal: controller.signal });
      let next = stream.next();
      await waitUntil(() => proxies.every(({ subscriptionCount }) => subscriptionCount === 1));
      const wallet = await cluster.createWallet(1);
      const requestCounts = countRequests();
      await wallet.pay({ idempotencyKey: "other", recipient: 2, minorUnits: 1n });
      await sleep(2500);
      assert.deepEqual(countRequests(), requestCounts);

      for (const idempotencyKey of ["a", "b"]) {
        const { height } = await wallet.pay({ idempotencyKey, recipient: 3, minorUnits: 1n });
        const result = await next;
        assert.ok(result.done !== true && result.value.receipt !== undefined);
        assert.equal(result.value.height, height);
        assert.notEqual(result.value.completeness, "unconfirmed");
        next = stream.next();
      }
      controller.abort();
      assert.equal((await next).done, true);
      await waitUntil(() => proxies.every(({ subscriptionCount }) => subscriptionCount === 0));
    },
  );

  test("the parser finds the same events wherever the text is split", () => {
    const text = ":\n\nid: 1-0\n\nevent: outcomes\r\ndata: a\ndata:b\n\ndata: c\n\ndata: unfinished";
    for (let offset = 0; offset <= text.length; offset++) {
      const parser = new EventParser();
      assert.deepEqual(
        [text.slice(0, offset), text.slice(offset)].flatMap((part) => parser.parseText(part)),
        [
          { name: "outcomes", data: "a\nb" },
          { name: "", data: "c" },
        ],
      );
    }
  });
});
