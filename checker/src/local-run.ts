// Records a history on a new local cluster, under background load and injected faults.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { ChangeInjector } from "./faults/change-injector.js";
import { FaultInjector } from "./faults/injector.js";
import { createToolAssertion, LocalCluster } from "./faults/local-cluster.js";
import { NodeController } from "./faults/node-controller.js";
import { PayoutRunner } from "./faults/payouts.js";
import { generateEpisodes, type PlannedFault } from "./faults/schedule.js";
import { readChain } from "./format/chain.js";
import { parseHex } from "./format/encoding.js";
import { createHistoryFile, SCOPED_ACCOUNT_ID, type WriteEvent } from "./history.js";
import { type RecorderSettings, startRecording } from "./recorder/recorder.js";
import { Random } from "./support/random.js";
import { getTimeMs, sleep, waitUntil } from "./support/time.js";

export interface LocalRunSettings extends Omit<RecorderSettings, "chain" | "walletSeed" | "governanceSeed" | "nodes"> {
  program: string;
  outputDirectory: string;
  /** Options of `proofledger genesis`. */
  clusterOptions: string[];
  /** The keys of the only host in the topology. */
  nodeCounts: Record<string, number>;
  seconds: number;
  benchRate: number;
  benchKeys: string;
  storeCount: number;
  /** The faults begin once a holder has deleted blocks, and so has a positive value in this field of its status. */
  deletionField: "omitted_blocks" | "offloaded_height" | undefined;
  fixedEpisodes: PlannedFault[][] | undefined;
}

/** `bench` reads its first nonces and signs ahead for this long before it sends anything. */
const BENCH_START_MS = 3000;
/** Twice the time within which a producer reads a changed token registry. */
const TOKEN_RELOAD_MS = 500;
const RESERVED_WALLET_COUNT = 4;

async function injectFaults(injector: FaultInjector, settings: LocalRunSettings): Promise<void> {
  const deadlineMs = getTimeMs() + 1000 * settings.seconds;
  await sleep(BENCH_START_MS);
  const optionalNodes = { hasReplicas: Boolean(settings.nodeCounts.replica_count), hasStores: settings.storeCount > 0 };
  let index = 0;
  for (const episode of generateEpisodes(
    new Random(`${settings.seed}/schedule`),
    settings.fixedEpisodes,
    optionalNodes,
  )) {
    if (!settings.fixedEpisodes && getTimeMs() > deadlineMs) return;
    if (!(await injector.runEpisode(episode, `${settings.seed}/episode/${index++}`))) return;
  }
}

async function waitForDeletion(
  { cluster, writeEvent }: NodeController,
  { deletionField, timeoutMs }: LocalRunSettings,
): Promise<void> {
  if (!deletionField) return;
  const producers = cluster.listNodes().filter((node) => node.role === "producer");
  const is_satisfied = await waitUntil(async () => {
    const statuses = await Promise.all(producers.map((node) => cluster.fetchStatus(node)));
    return statuses.some((status) => status?.[deletionField]);
  }, timeoutMs);
  const description = `a holder must delete a segment within ${timeoutMs} ms`;
  writeEvent({ kind: "assertion", check: "recovery", is_satisfied, description });
}

/** `bench` stops sending once it detects a lost block, so it starts again after each restore. */
async function runBench(
  controller: NodeController,
  settings: LocalRunSettings,
  walletCount: number,
  signal: AbortSignal,
): Promise<void> {
  const { cluster, writeEvent, restoreCount } = controller;
  const { benchRate, benchKeys, seconds, seed } = settings;
  const command = [
    "bench",
    `--rate=${benchRate}`,
    `--idempotency-keys=${benchKeys}`,
    `--seconds=${seconds}`,
    `--seed=${Number(seed) + restoreCount}`,
    `--wallets=${walletCount}`,
  ];
  const startMs = getTimeMs();
  const termination = new AbortController();
  const terminate = () => {
    termination.abort();
  };
  signal.addEventListener("abort", terminate, { once: true });
  controller.restoreEvents.once("end", terminate);
  const result = await cluster.runCommand(command, termination.signal);
  // From the start of its schedule until it exits, `bench` always waits for some transfer.
  const end_ms = getTimeMs();
  signal.removeEventListener("abort", terminate);
  if (controller.restoreCount > restoreCount) {
    const remainingSeconds = Math.floor(seconds - (end_ms - startMs) / 1000);
    if (remainingSeconds > 0 && !signal.aborted)
      await runBench(controller, { ...settings, seconds: remainingSeconds }, walletCount, signal);
    return;
  }
  writeEvent(createToolAssertion(command, result));
  const gap_ms = result.output.finality_gap_ms_max;
  if (typeof gap_ms === "number")
    writeEvent({ kind: "reported_gap", start_ms: end_ms - 1000 * seconds, end_ms, gap_ms });
}

async function createRecorderSettings(
  cluster: LocalCluster,
  settings: LocalRunSettings,
  writeEvent: WriteEvent,
): Promise<RecorderSettings> {
  const readFile = (name: string) => readFileSync(join(cluster.directory, name), "utf8").trim();
  const tokenOptions = [`--accounts=${SCOPED_ACCOUNT_ID}`, `--output=${join(cluster.directory, "scoped.token")}`];
  writeEvent(await cluster.runTool(["token", "issue", "--name=scoped", ...tokenOptions]));
  await sleep(TOKEN_RELOAD_MS);
  const credentials = {
    token: readFile("client.token"),
    scopedToken: readFile("scoped.token"),
    ca: readFile("ca.pem"),
  };
  const nodes = cluster.listNodes().filter((node) => node.role !== "prover" && node.role !== "aggregator");
  return {
    ...settings,
    chain: readChain(join(cluster.directory, "genesis.json")),
    walletSeed: readFile("wallet-seed.key"),
    governanceSeed: parseHex(readFile("governance.key")),
    nodes: nodes.map((node) => (node.role === "validator" ? node : { ...node, credentials })),
  };
}

async function recordWithFaults(
  cluster: LocalCluster,
  settings: LocalRunSettings,
  writeEvent: WriteEvent,
  signal: AbortSignal,
) {
  const recording = await startRecording(await createRecorderSettings(cluster, settings, writeEvent), writeEvent);
  const { governor, runWorkload, sweep } = recording;
  // The last genesis wallets are not part of the background load.
  const benchWalletCount = governor.client.chain.genesis.account_count - RESERVED_WALLET_COUNT;
  const [changeSender, payoutSender] = [benchWalletCount, benchWalletCount + 1];
  const payoutRecipients = [benchWalletCount + 2, benchWalletCount + 3];
  const controller = new NodeController(cluster, writeEvent, settings.deletionField === "offloaded_height");
  const payouts = new PayoutRunner(
    controller,
    payoutSender,
    payoutRecipients,
    new Random(`${settings.seed}/payouts`),
    settings.timeoutMs,
  );
  const changeInjector = new ChangeInjector(cluster, governor, changeSender, writeEvent);
  const injector = new FaultInjector(controller, recording, changeInjector, settings.timeoutMs);
  const runFaults = async () => {
    let haveFaultsEnded = false;
    const bench = runBench(controller, settings, benchWalletCount, signal);
    const load = Promise.all([bench, payouts.run(() => haveFaultsEnded, signal)]);
    await waitForDeletion(controller, settings);
    await injectFaults(injector, settings);
    haveFaultsEnded = true;
    await injector.superviseDuring(load);
  };
  await controller.scanDisksDuring(runWorkload(runFaults));
  await injector.superviseDuring(sweep.run([payoutSender, ...payoutRecipients]));
  writeEvent(await injector.superviseDuring(cluster.runTool(["audit"], signal)));
}

/** Writes history.jsonl and cluster/ in the output directory. The cluster is stopped afterwards, also on a signal. */
export async function recordLocalRun(settings: LocalRunSettings): Promise<void> {
  const cluster = new LocalCluster(settings.program, join(settings.outputDirectory, "cluster"));
  const writeEvent = createHistoryFile(join(settings.outputDirectory, "history.jsonl"));
  const tools = new AbortController();
  const stopCluster = () => {
    tools.abort();
    cluster.stop();
  };
  // The handler is synchronous, so that no pending step can start a node after it.
  const exitOnSignal = () => {
    stopCluster();
    process.exit(1);
  };
  process.on("SIGINT", exitOnSignal).on("SIGTERM", exitOnSignal);
  try {
    const topologyFile = join(settings.outputDirectory, "topology.toml");
    const counts = Object.entries(settings.nodeCounts).map(([key, count]) => `${key} = ${count}\n`);
    writeFileSync(topologyFile, `[[hosts]]\nname = "checker"\naddress = "127.0.0.1"\n${counts.join("")}`);
    await cluster.start([`--topology=${topologyFile}`, ...settings.clusterOptions], settings.storeCount);
    await recordWithFaults(cluster, settings, writeEvent, tools.signal);
  } finally {
    stopCluster();
  }
}
