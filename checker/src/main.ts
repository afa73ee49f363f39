import { randomInt } from "node:crypto";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { type CheckerSettings, checkHistory, formatReport } from "./checker/checker.js";
import { parseEpisodes } from "./faults/schedule.js";
import { readChain } from "./format/chain.js";
import { parseHex } from "./format/encoding.js";
import { servesClients } from "./format/membership.js";
import { createHistoryFile, readHistoryFiles } from "./history.js";
import { type LocalRunSettings, recordLocalRun } from "./local-run.js";
import { formatOptions, Options, type OptionTable, UsageError } from "./options.js";
import { changeStakes } from "./recorder/governor.js";
import { startRecording } from "./recorder/recorder.js";
import type { Endpoint } from "./recorder/recording-client.js";
import type { Credentials } from "./support/http.js";
import { Random } from "./support/random.js";
import { logProgress, sleep } from "./support/time.js";

/** Low thresholds make a short run write snapshots and sync from them. */
const DEFAULT_NODE_SETTINGS = [
  "producer.snapshot_interval_transactions=10000",
  "producer.snapshot_sync_transactions_min=5000",
];

const RECORDER_OPTIONS = {
  seconds: ["120", "Duration of the load and the faults"],
  seed: [String(randomInt(2 ** 31)), "Seed of the workload and the faults; random unless given"],
  rate: ["30", "Client scenarios a second; a third as many with keys run beside them"],
  "poll-interval-ms": ["250", "Interval between two polls of a node"],
  "timeout-seconds": ["120", "Limit for each recovery, and for the retries of each step of the sweep"],
  "block-count-max": ["20000", "Most blocks that the sweep reads from each holder"],
} satisfies OptionTable;

const THREAD_OPTIONS = {
  threads: [String(Math.min(6, availableParallelism())), "Threads that verify certificates"],
} satisfies OptionTable;

const RUN_OPTIONS = {
  ...RECORDER_OPTIONS,
  ...THREAD_OPTIONS,
  "bench-rate": ["1000", "Background transfers a second"],
  "bench-keys": ["none", "Idempotency keys of those transfers, as for bench; others need --account-mode ids"],
  producers: ["4", "Producer count"],
  archives: ["0", "Archive count"],
  replicas: ["0", "Replica count"],
  aggregators: ["0", "Aggregator count"],
  "object-stores": ["0", "Count of MinIO servers, to which every holder ships"],
  provers: ["2", "Prover count"],
  validators: ["9", "Validator count"],
  wallets: ["1000", "Genesis wallet count"],
  "account-mode": [
    "legacy",
    "Mode of the genesis wallets. With ids, the recorder signs no format 1 and imports no wallet.",
  ],
  "proof-profile": ["dev", "Proof profile"],
  "link-profile": ["none", "Link profile of the validators"],
  "site-profile": ["none", "Emulated distances between the sites"],
  "base-port": ["", "First TCP port; otherwise a free range"],
  set: [DEFAULT_NODE_SETTINGS.join(","), "Node settings: TABLE.KEY=VALUE,..."],
  faults: ["", "ACTION:TARGET[+ACTION:TARGET],... instead of the random schedule"],
  "output-directory": ["", "Keeps the history and the cluster here; otherwise they are kept only after a failure"],
  program: [
    fileURLToPath(new URL("../../../build/release/bin/proofledger", import.meta.url)),
    "The proofledger command",
  ],
} satisfies OptionTable;

const RECORD_OPTIONS = {
  genesis: [undefined, "Genesis file"],
  "wallet-seed-file": [undefined, "Seed of the development wallets, for the key of the registrar"],
  nodes: [
    undefined,
    "NAME=URL,... of all holders and replicas and of the validators to poll, or the path of a cluster.json",
  ],
  "validator-sample": ["32", "Most validators of a cluster.json to poll"],
  "token-file": ["", "API token for all accounts; otherwise client.token beside the genesis, if it exists"],
  "ca-file": ["", "Issuer of the producers' certificates; otherwise ca.pem beside the genesis, if it exists"],
  "scoped-token-file": ["", "Token for account 1 alone; otherwise scoped.token beside the genesis, if it exists"],
  "governance-key-file": ["", "Signs registry changes, those of --change-stake-at, and changes that break a rule"],
  "change-stake-at": ["", "SECONDS,... after the start, at which the recorder changes one validator's stake"],
  history: [undefined, "File to create"],
  ...RECORDER_OPTIONS,
} satisfies OptionTable;

const CHECK_OPTIONS = {
  genesis: [undefined, "Genesis file"],
  "clock-skew-ms": ["0", "Largest difference between the clocks of any two hosts"],
  ...THREAD_OPTIONS,
} satisfies OptionTable;

const USAGE = `run: records a new local cluster under load and faults, and checks the history
${formatOptions(RUN_OPTIONS)}
record: records a running cluster
${formatOptions(RECORD_OPTIONS)}
check FILE...: merges histories and fault files, and checks them
${formatOptions(CHECK_OPTIONS)}`;

function getRecorderSettings(options: Pick<Options<typeof RECORDER_OPTIONS>, "getInteger">) {
  return {
    seconds: options.getInteger("seconds"),
    seed: String(options.getInteger("seed", 0)),
    scenariosPerSecond: options.getInteger("rate"),
    pollIntervalMs: options.getInteger("poll-interval-ms"),
    timeoutMs: 1000 * options.getInteger("timeout-seconds"),
    blockCountMax: options.getInteger("block-count-max"),
  };
}

function parseEndpoint(text: string): Endpoint {
  const [, name, url] = /^((?:producer|validator)-\d+)=(https?:\/\/[^/]+)\/?$/.exec(text) ?? [];
  if (!name || !url) throw new UsageError(`--nodes has ${text}, expected producer-N=URL or validator-N=URL`);
  return { name, url };
}

function parseEndpoints(text: string, validatorCount: number, random: Random): Endpoint[] {
  if (text.includes("=")) return text.split(",").map(parseEndpoint);
  const { nodes } = JSON.parse(readFileSync(text, "utf8")) as { nodes: Endpoint[] };
  const selectRole = (role: string) => nodes.filter((node) => node.name.startsWith(`${role}-`));
  return [
    ...selectRole("producer"),
    ...selectRole("replica"),
    ...random.drawSample(selectRole("validator"), validatorCount),
  ];
}

function readCredentials(options: Options<typeof RECORD_OPTIONS>): Credentials | undefined {
  const readOptionalFile = (option: "token-file" | "scoped-token-file" | "ca-file", defaultName: string) => {
    const defaultPath = join(dirname(options.getString("genesis")), defaultName);
    const path = options.getString(option) || (existsSync(defaultPath) ? defaultPath : "");
    return path ? readFileSync(path, "utf8").trim() : undefined;
  };
  const token = readOptionalFile("token-file", "client.token");
  const scopedToken = readOptionalFile("scoped-token-file", "scoped.token");
  return token ? { token, scopedToken, ca: readOptionalFile("ca-file", "ca.pem") } : undefined;
}

async function checkFiles(genesisFile: string, historyFiles: string[], settings: CheckerSettings) {
  const events = await readHistoryFiles(historyFiles);
  logProgress(`checking ${events.length} events`);
  const report = await checkHistory(readChain(genesisFile), events, settings);
  console.log(formatReport(report));
  return report;
}

function findDeletionField(nodeSettings: string[]): LocalRunSettings["deletionField"] {
  const isPositive = (key: string) => nodeSettings.some((setting) => RegExp(`^producer\\.${key}=[1-9]`).test(setting));
  if (isPositive("local_block_count")) return "offloaded_height";
  return isPositive("unsharded_block_count") ? "omitted_blocks" : undefined;
}

async function runRunCommand(args: string[]): Promise<boolean> {
  const options = new Options(RUN_OPTIONS, args);
  const creationOptions = [
    "wallets",
    "account-mode",
    "proof-profile",
    "link-profile",
    "site-profile",
    "base-port",
  ] as const;
  const nodeSettings = options.getString("set").split(",").filter(Boolean);
  const settings = {
    ...getRecorderSettings(options),
    program: options.getString("program"),
    benchRate: options.getInteger("bench-rate"),
    benchKeys: options.getString("bench-keys"),
    storeCount: options.getInteger("object-stores", 0),
    deletionField: findDeletionField(nodeSettings),
    fixedEpisodes: options.getString("faults") ? parseEpisodes(options.getString("faults")) : undefined,
    nodeCounts: {
      producer_count: options.getInteger("producers"),
      archive_count: options.getInteger("archives", 0),
      replica_count: options.getInteger("replicas", 0),
      aggregator_count: options.getInteger("aggregators", 0),
      prover_count: options.getInteger("provers"),
      validator_count: options.getInteger("validators"),
    },
    clusterOptions: [
      ...creationOptions
        .filter((name) => options.getString(name))
        .map((name) => `--${name}=${options.getString(name)}`),
      ...nodeSettings.map((setting) => `--set=${setting}`),
    ],
  };
  const checkerSettings = { clockSkewMs: 0, threadCount: options.getInteger("threads") };
  const keptDirectory = options.getString("output-directory");
  const outputDirectory = resolve(keptDirectory || mkdtempSync(join(tmpdir(), "proofledger-history-")));
  mkdirSync(outputDirectory, { recursive: true });
  logProgress(`seed ${settings.seed}, output in ${outputDirectory}`);
  await recordLocalRun({ ...settings, outputDirectory });
  const genesisFile = join(outputDirectory, "cluster", "genesis.json");
  const report = await checkFiles(genesisFile, [join(outputDirectory, "history.jsonl")], checkerSettings);
  writeFileSync(join(outputDirectory, "report.txt"), `${formatReport(report)}\n`);
  if (report.isSuccess && !keptDirectory) rmSync(outputDirectory, { recursive: true });
  else logProgress(`the history, the report and the nodes' logs are in ${outputDirectory}`);
  return report.isSuccess;
}

async function runRecordCommand(args: string[]): Promise<boolean> {
  const options = new Options(RECORD_OPTIONS, args);
  const credentials = readCredentials(options);
  const governanceKeyFile = options.getString("governance-key-file");
  const changeSeconds = options.getIntegerList("change-stake-at");
  if (changeSeconds.length > 0 && !governanceKeyFile)
    throw new UsageError("--change-stake-at needs --governance-key-file");
  const random = new Random(`${options.getString("seed")}/nodes`);
  const nodes = parseEndpoints(options.getString("nodes"), options.getInteger("validator-sample", 0), random);
  const settings = {
    ...getRecorderSettings(options),
    nodes: nodes.map((node) => (servesClients(node.name) ? { ...node, credentials } : node)),
    chain: readChain(options.getString("genesis")),
    walletSeed: readFileSync(options.getString("wallet-seed-file"), "utf8").trim(),
    governanceSeed: governanceKeyFile ? parseHex(readFileSync(governanceKeyFile, "utf8").trim()) : undefined,
  };
  if (!settings.nodes.some((node) => node.name.startsWith("producer-")))
    throw new UsageError("--nodes has no producer");
  const writeEvent = createHistoryFile(options.getString("history"));
  const { governor, runWorkload, sweep } = await startRecording(settings, writeEvent);
  await runWorkload(() =>
    Promise.all([sleep(1000 * settings.seconds), changeStakes(governor, changeSeconds, writeEvent)]),
  );
  await sweep.run();
  return true;
}

async function runCheckCommand(args: string[]): Promise<boolean> {
  const options = new Options(CHECK_OPTIONS, args, true);
  if (options.positionals.length === 0) throw new UsageError("check needs at least one history file");
  const settings = { clockSkewMs: options.getInteger("clock-skew-ms", 0), threadCount: options.getInteger("threads") };
  return (await checkFiles(options.getString("genesis"), options.positionals, settings)).isSuccess;
}

const COMMANDS = new Map([
  ["run", runRunCommand],
  ["record", runRecordCommand],
  ["check", runCheckCommand],
]);

async function runMain([name = "", ...args]: string[]): Promise<number> {
  if ([name, ...args].includes("--help")) {
    console.log(USAGE);
    return 0;
  }
  try {
    const runCommand = COMMANDS.get(name);
    if (!runCommand) throw new UsageError(`the command is "${name}", expected run, record or check; see --help`);
    return (await runCommand(args)) ? 0 : 1;
  } catch (error) {
    console.error(`error: ${(error as Error).message}`);
    return error instanceof UsageError ? 2 : 1;
  }
}

const exitCode = await runMain(process.argv.slice(2));
// After an error, requests may still be in progress, so the process exits once its output is flushed.
process.stdout.write("", () => process.exit(exitCode));
