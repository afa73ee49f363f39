import { execFile, execFileSync, spawnSync } from "node:child_process";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import type { NodeStatus } from "../format/api.js";
import type { Assertion } from "../history.js";
import { createObjectStores, type ObjectStore, writeStoresFile } from "./object-stores.js";
import { groupBy, requireValue } from "../support/collections.js";
import { sendHttpRequest } from "../support/http.js";
import { logProgress, waitUntil } from "../support/time.js";

const PORT_BLOCK_SIZE = 64;

export interface ClusterNode {
  name: string;
  role: "producer" | "archive" | "replica" | "prover" | "validator" | "aggregator";
  pid: number | null;
  url: string;
  data_directory: string;
  config_file: string;
}

export interface CommandResult {
  isSuccess: boolean;
  /** The JSON object on standard output. */
  output: Record<string, unknown>;
}

export function createToolAssertion(commandArguments: string[], { isSuccess, output }: CommandResult): Assertion {
  const description = `proofledger ${commandArguments.join(" ")}: ${JSON.stringify(output)}`;
  logProgress(description);
  return { kind: "assertion", check: "tools", is_satisfied: isSuccess, description };
}

function getPlainUrl(node: ClusterNode): string {
  return node.url.replace(/^https:/, "http:");
}

function readProcessFile(pid: number | null, name: string): string {
  try {
    return readFileSync(`/proc/${pid ?? "none"}/${name}`, "utf8");
  } catch {
    return "";
  }
}

/** After an activation, a node's first process may only supervise a descendant. */
function addDescendants(pids: number[]): number[] {
  const allPids = readdirSync("/proc").map(Number).filter(Number.isInteger);
  const childrenByPid = groupBy(allPids, (pid) => Number(/.*\) \S (\d+)/s.exec(readProcessFile(pid, "stat"))?.[1]));
  const listTree = (pid: number): number[] => [pid, ...(childrenByPid.get(pid) ?? []).flatMap(listTree)];
  return pids.flatMap(listTree);
}

/** A child, such as the check of a release, may have exited since it was listed. */
function signalProcess(pid: number, signal: NodeJS.Signals): void {
  try {
    process.kill(pid, signal);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== "ESRCH") throw error;
  }
}

/** Controls the processes of one cluster directory, through the `proofledger` command and signals. */
export class LocalCluster {
  stores: ObjectStore[] = [];
  hasInstalledRelease = false;

  constructor(
    readonly program: string,
    readonly directory: string,
  ) {}

  /** Runs `proofledger` on this cluster. Aborting `signal` terminates it. */
  runCommand(
    commandArguments: string[],
    signal?: AbortSignal,
    environment: NodeJS.ProcessEnv = {},
  ): Promise<CommandResult> {
    const chainOption =
      commandArguments[0] === "download"
        ? `--genesis=${join(this.directory, "genesis.json")}`
        : `--cluster=${this.directory}`;
    const allArguments = [...commandArguments, chainOption, "--json"];
    return new Promise((resolve) => {
      execFile(
        this.program,
        allArguments,
        { signal, env: { ...process.env, ...environment }, maxBuffer: 1 << 28 },
        (error, stdout) => {
          const output: unknown = stdout.trimEnd().endsWith("}") ? JSON.parse(stdout) : { error: error?.message };
          resolve({ isSuccess: error === null, output: output as Record<string, unknown> });
        },
      );
    });
  }

  /** Runs a command that must succeed, and returns the event that says whether it did. */
  async runTool(commandArguments: string[], signal?: AbortSignal): Promise<Assertion> {
    const { isSuccess, output } = await this.runCommand(commandArguments, signal);
    // The backup of a sharding, offloading or damaged holder is written, and exits with 1.
    const isIncompleteBackup = commandArguments[0] === "backup" && output.complete === false;
    return createToolAssertion(commandArguments, { isSuccess: isSuccess !== isIncompleteBackup, output });
  }

  /** Creates the cluster with `genesis`, so that it needs tokens, and starts it. */
  async start(creationOptions: string[], storeCount: number): Promise<void> {
    await this.requireSuccess(["genesis", ...creationOptions]);
    if (storeCount > 0) await this.startStores(storeCount);
    await this.requireSuccess(["cluster", "up"]);
    this.reservePortBlocks();
  }

  getStoresFile(): string {
    return join(this.directory, "object-stores.toml");
  }

  private async requireSuccess(command: string[]): Promise<void> {
    const { isSuccess, output } = await this.runCommand(command);
    if (!isSuccess) throw new Error(`proofledger ${command.join(" ")} failed: ${JSON.stringify(output)}`);
  }

  /** Every holder of the genesis ships to all of them. */
  private async startStores(count: number): Promise<void> {
    await this.requireSuccess(["config", "--host=checker"]);
    const deployment = JSON.parse(readFileSync(join(this.directory, "deployment.json"), "utf8")) as {
      base_port: number;
    };
    this.stores = createObjectStores(count, join(this.directory, ".."), deployment.base_port | (PORT_BLOCK_SIZE - 1));
    await Promise.all(this.stores.map((store) => store.start()));
    writeStoresFile(this.getStoresFile(), this.stores);
    for (const name of readdirSync(join(this.directory, "config")).filter((each) => each.startsWith("producer-"))) {
      const path = join(this.directory, "config", name);
      writeFileSync(
        path,
        `object_stores_file = ${JSON.stringify(this.getStoresFile())}\n${readFileSync(path, "utf8")}`,
      );
    }
  }

  /** Listens on the last port of each block, so that no new cluster takes the block while its nodes are stopped. */
  private reservePortBlocks(): void {
    const lastPorts = this.listNodes().map((node) => Number(new URL(node.url).port) | (PORT_BLOCK_SIZE - 1));
    for (const port of new Set(lastPorts)) {
      const server = createServer().unref().listen(port, "127.0.0.1");
      server.on("error", (error: NodeJS.ErrnoException) => {
        // The last port of a full block belongs to a node.
        if (error.code !== "EADDRINUSE") throw error;
      });
    }
  }

  stop(): void {
    spawnSync(this.program, ["cluster", "down", "--cluster", this.directory]);
    for (const store of this.stores) store.sendSignal("SIGKILL");
  }

  listNodes(): ClusterNode[] {
    return (JSON.parse(readFileSync(join(this.directory, "cluster.json"), "utf8")) as { nodes: ClusterNode[] }).nodes;
  }

  getNode(name: string): ClusterNode {
    const node = this.listNodes().find((candidate) => candidate.name === name);
    return requireValue(node, `node ${name}`);
  }

  /** Gives a stopped node a new key and an empty disk. */
  replaceKey(name: string, seed: Buffer): void {
    const { role, data_directory, config_file } = this.getNode(name);
    writeFileSync(join(this.directory, "keys", `${name}.key`), seed.toString("hex"));
    rmSync(data_directory, { recursive: true, force: true });
    if (role === "validator") {
      const options = ["--config", config_file, "--initialize", "--development"];
      execFileSync(`${this.program}-validator`, options, { stdio: "pipe" });
    }
  }

  /** The command line identifies the process, so a reused pid does not count. It is empty while a node executes another release. */
  isRunning(node: ClusterNode): boolean {
    const commandLine = readProcessFile(node.pid, "cmdline");
    if (commandLine === "" && this.hasInstalledRelease)
      return /^State:\s+[RSDT]/m.test(readProcessFile(node.pid, "status"));
    return commandLine.split("\0").includes(node.config_file);
  }

  /** Returns once the signal has taken effect. A node without a process is skipped. */
  async signalNodes(names: string[], signal: "SIGKILL" | "SIGTERM" | "SIGSTOP" | "SIGCONT"): Promise<void> {
    const nodes = names.map((name) => this.getNode(name)).filter((node) => this.isRunning(node));
    const nodePids = nodes.flatMap(({ pid }) => pid ?? []);
    const pids = this.hasInstalledRelease ? addDescendants(nodePids) : nodePids;
    // A supervisor passes SIGTERM on to its successor, and SIGKILL ends both.
    const isPause = signal === "SIGSTOP" || signal === "SIGCONT";
    for (const pid of isPause ? pids : nodePids) signalProcess(pid, signal);
    const hasTakenEffect = (pid: number) => {
      const status = readProcessFile(pid, "status");
      // A zombie's other threads may still hold its files and ports.
      const hasExited = status === "" || (/^State:\s+Z/m.test(status) && /^Threads:\s+1$/m.test(status));
      return hasExited || (isPause && /^State:\s+T/m.test(status) === (signal === "SIGSTOP"));
    };
    if (!(await waitUntil(() => pids.every(hasTakenEffect), 60_000))) {
      throw new Error(`${signal} had no effect on one of ${names.join(", ")} within 60 s`);
    }
  }

  async fetchStatus(node: ClusterNode): Promise<NodeStatus | undefined> {
    const { status, body } = await sendHttpRequest(`${getPlainUrl(node)}/v1/status`, 2000);
    return status === 200 ? (body as NodeStatus) : undefined;
  }

  async fetchReadiness(node: ClusterNode): Promise<boolean> {
    try {
      const response = await fetch(`${getPlainUrl(node)}/readyz`, { signal: AbortSignal.timeout(2000) });
      await response.text();
      return response.ok;
    } catch {
      return false;
    }
  }

  /** Returns the leader of the highest view that a producer reports. */
  async findLeader(): Promise<string | undefined> {
    const producers = this.listNodes().filter((node) => node.role === "producer");
    const statuses = await Promise.all(producers.map((node) => this.fetchStatus(node)));
    return statuses.filter((status) => status?.leader).sort((a, b) => (b?.view ?? 0) - (a?.view ?? 0))[0]?.leader;
  }
}
