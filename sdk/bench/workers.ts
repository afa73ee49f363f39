import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { loadavg } from "node:os";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

import { Cluster, openingBalance } from "../test/support/cluster.js";

const durationMs = 10_000;
const roundCount = 3;

/** Returns the payments a second of `workerCount` processes that pay from `account`, and checks its balance. */
async function measureWorkers(cluster: Cluster, account: number, workerCount: number, concurrency: number) {
  const scriptPath = fileURLToPath(new URL("worker.js", import.meta.url));
  const workerArguments = [scriptPath, cluster.directory, account, concurrency, durationMs, ...cluster.listUrls()];
  const workers = Array.from({ length: workerCount }, () => {
    const child = spawn(process.execPath, workerArguments.map(String), { stdio: ["pipe", "pipe", "inherit"] });
    return { child, lines: createInterface(child.stdout)[Symbol.asyncIterator]() };
  });
  const readLines = () => Promise.all(workers.map(async ({ lines }) => (await lines.next()).value as string));
  const firstLatencyMs = Math.max(...(await readLines()).map(Number));
  const startTimeMs = performance.now();
  for (const { child } of workers) child.stdin.end();
  const latenciesMs = (await readLines())
    .flatMap((line) => JSON.parse(line) as number[])
    .sort((left, right) => left - right);
  const rate = (1000 * latenciesMs.length) / (performance.now() - startTimeMs);
  const { balanceMinorUnits } = await cluster.createClient().getAccount(account);
  assert.equal(openingBalance - balanceMinorUnits, BigInt(latenciesMs.length + workerCount));
  const formatQuantile = (quantile: number) => latenciesMs[Math.floor(quantile * latenciesMs.length)]?.toFixed(0);
  console.log(
    `${workerCount} workers with ${concurrency} calls each: ${rate.toFixed(1)}/s, p50 ${formatQuantile(0.5)} ms, p99 ` +
      `${formatQuantile(0.99)} ms, first payment ${firstLatencyMs.toFixed(0)} ms, load average ${loadavg()[0]?.toFixed(0)}`,
  );
  return rate;
}

export async function benchmarkWorkers(): Promise<void> {
  const cluster = new Cluster();
  await cluster.start();
  try {
    let account = 1;
    for (const concurrency of [1, 32]) {
      for (let round = 0; round < roundCount; round++) {
        const singleRate = await measureWorkers(cluster, account++, 1, concurrency);
        console.log(`ratio ${((await measureWorkers(cluster, account++, 8, concurrency)) / singleRate).toFixed(2)}`);
      }
    }
  } finally {
    await cluster.stop();
  }
}
