import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, createPayments } from "../support/cluster.js";

const rowCount = 4096;
/** The rows take about 15 s at this rate, and one request of 2,048 rows longer than `attemptTimeoutMs`. */
const uplinkBytesPerSecond = 125_000;
const segmentSize = 4096;

/** Returns URLs of TCP proxies whose connections share one uplink equally. The downlink is unlimited. */
function startSlowProxies(context: TestContext, urls: string[]): Promise<string[]> {
  let idleTimeMs = 0;
  async function forwardSlowly(source: Socket, destination: Socket) {
    for await (const chunk of source as AsyncIterable<Buffer>) {
      for (let offset = 0; offset < chunk.length && !source.destroyed; offset += segmentSize) {
        const segment = chunk.subarray(offset, offset + segmentSize);
        idleTimeMs = Math.max(idleTimeMs, performance.now() - 20) + (1000 * segment.length) / uplinkBytesPerSecond;
        await sleep(Math.max(idleTimeMs - performance.now(), 0));
        destination.write(segment);
      }
    }
  }
  return Promise.all(
    urls.map(async (url) => {
      const server = createServer((client) => {
        const producer = connect(Number(new URL(url).port), "127.0.0.1");
        const closeSockets = () => [client.destroy(), producer.destroy()];
        producer.on("error", closeSockets).pipe(client);
        forwardSlowly(client, producer).then(closeSockets, closeSockets);
        context.after(closeSockets);
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => server.close());
      return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    }),
  );
}

void describe("a wallet behind a slow uplink", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Returns how many of `rowCount` payments have an outcome after calls of `payBatch` with `batchSize` rows each. */
  async function countFinalRows(context: TestContext, account: number, batchSize: number): Promise<number> {
    const urls = await startSlowProxies(context, cluster.listUrls());
    const client = cluster.createClient({ urls });
    const wallet = await cluster.createWallet(account, client);
    const requests = createPayments(rowCount, 1);
    let finalCount = 0;
    for (let offset = 0; offset < rowCount; offset += batchSize) {
      const rows = await wallet.payBatch(requests.slice(offset, offset + batchSize));
      finalCount += rows.filter(({ status }) => status === "final").length;
    }
    client.close();
    return finalCount;
  }

  test("pays small batches", async (context) => {
    assert.equal(await countFinalRows(context, 10, 256), rowCount);
  });

  test("pays one large batch", async (context) => {
    const finalCount = await countFinalRows(context, 11, rowCount);
    assert.equal(finalCount, rowCount);
  });
});
