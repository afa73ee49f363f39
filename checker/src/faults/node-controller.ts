import { EventEmitter } from "node:events";
import { join } from "node:path";
import type { Fault, WriteEvent } from "../history.js";
import { DiskScanner } from "../recorder/disk-scanner.js";
import { getTimeMs, logProgress, sleep, waitUntil } from "../support/time.js";
import { removeDirectory, replaceDirectory } from "./disk-damage.js";
import type { ClusterNode, LocalCluster } from "./local-cluster.js";
import type { ObjectStore } from "./object-stores.js";

const SCAN_INTERVAL_MS = 100;
/** A scan blocks the recorder, so the interval is at least this multiple of its duration. */
const SCAN_INTERVAL_FACTOR_MIN = 5;

function isHolder({ role }: ClusterNode): boolean {
  return role === "producer" || role === "archive";
}

/** Starts nodes and watches their disks, and writes the restarts, the scans and the data losses to the history. */
export class NodeController {
  /** Counts the restores of the whole cluster. */
  restoreCount = 0;
  /** Emits "end" when the cluster runs again after a fault that restores it. */
  readonly restoreEvents = new EventEmitter();
  private readonly scanner: DiskScanner;
  /** By holder. */
  private readonly openLosses = new Map<string, { startMs: number; endsAtReadiness: boolean }>();

  /** With `offloadsBlocks`, an object store counts as a disk. */
  constructor(
    readonly cluster: LocalCluster,
    readonly writeEvent: WriteEvent,
    readonly offloadsBlocks: boolean,
  ) {
    this.scanner = new DiskScanner(writeEvent);
  }

  /** Scans the disks and polls the readiness of the holders under repair until `task` ends. */
  async scanDisksDuring(task: Promise<void>): Promise<void> {
    const hasEnded = task.then(() => true);
    let intervalMs = SCAN_INTERVAL_MS;
    while (!(await Promise.race([hasEnded, sleep(intervalMs, false)]))) {
      const startMs = getTimeMs();
      this.scanDisks();
      intervalMs = Math.max(SCAN_INTERVAL_MS, SCAN_INTERVAL_FACTOR_MIN * (getTimeMs() - startMs));
      const repairs = [...this.openLosses].filter(([, loss]) => loss.endsAtReadiness);
      await Promise.all(repairs.map(([name]) => this.pollReadiness(name)));
    }
    this.scanDisks();
    for (const [node, { startMs }] of this.openLosses) this.writeEvent({ kind: "data_loss", node, start_ms: startMs });
  }

  /** Call it after the kill and before the damage. A holder cannot know of silent corruption when it reports ready. */
  beginDataLoss(names: string[], endsAtReadiness = true): void {
    for (const name of names.filter((each) => isHolder(this.cluster.getNode(each)))) {
      this.openLosses.set(name, { startMs: this.openLosses.get(name)?.startMs ?? getTimeMs(), endsAtReadiness });
    }
  }

  beginStoreLoss(stores: ObjectStore[]): void {
    if (!this.offloadsBlocks) return;
    for (const { name } of stores) this.openLosses.set(name, { startMs: getTimeMs(), endsAtReadiness: false });
  }

  endDataLoss(node: string): void {
    const loss = this.openLosses.get(node);
    if (!loss) return;
    this.openLosses.delete(node);
    this.writeEvent({ kind: "data_loss", node, start_ms: loss.startMs, end_ms: getTimeMs() });
    this.scanDisks();
  }

  /** Returns whether any signal on which an operator would continue appeared within `timeoutMs`. */
  waitUntilReady(name: string, timeoutMs: number): Promise<boolean> {
    return waitUntil(() => this.pollReadiness(name, true), timeoutMs);
  }

  async startNodes(names: string[], options: string[] = [], environment: NodeJS.ProcessEnv = {}): Promise<void> {
    for (const node of names) {
      this.writeEvent({ kind: "restart", node, time_ms: getTimeMs() });
      const command = ["cluster", "restart", node, ...options];
      const { isSuccess, output } = await this.cluster.runCommand(command, undefined, environment);
      if (!isSuccess) logProgress(`${node} did not start: ${JSON.stringify(output)}`);
    }
  }

  async restartNodes(names: string[], options: string[] = [], environment: NodeJS.ProcessEnv = {}): Promise<void> {
    await this.cluster.signalNodes(names, "SIGKILL");
    await this.startNodes(names, options, environment);
  }

  async eraseNodes(names: string[]): Promise<void> {
    await this.cluster.signalNodes(names, "SIGKILL");
    this.beginDataLoss(names);
    for (const name of names) await removeDirectory(this.cluster.getNode(name).data_directory);
  }

  getOldCopyDirectory(name: string): string {
    return join(this.cluster.directory, "..", "old-copies", name);
  }

  /** Copies the disks of running nodes as of one moment. */
  async saveOldCopies(names: string[]): Promise<void> {
    await this.cluster.signalNodes(names, "SIGSTOP");
    await Promise.all(
      names.map((name) => replaceDirectory(this.cluster.getNode(name).data_directory, this.getOldCopyDirectory(name))),
    );
    await this.cluster.signalNodes(names, "SIGCONT");
  }

  /** Writes a fault that ends now. */
  writeFault(name: string, start_ms: number, fields: Partial<Fault> = {}): void {
    this.writeEvent({ kind: "fault", name, start_ms, end_ms: getTimeMs(), ...fields });
  }

  private async pollReadiness(name: string, runsDiagnosis = false): Promise<boolean> {
    const loss = this.openLosses.get(name);
    const { cluster } = this;
    const node = cluster.getNode(name);
    const isHolderReady = async () =>
      (await cluster.fetchStatus(node))?.attesting === 1 ||
      (runsDiagnosis && (await cluster.runCommand(["diagnose"])).output.state === "healthy");
    const isReady = (await cluster.fetchReadiness(node)) || (isHolder(node) && (await isHolderReady()));
    if (isReady && loss?.endsAtReadiness && loss === this.openLosses.get(name)) this.endDataLoss(name);
    return isReady;
  }

  private scanDisks(): void {
    this.scanner.scanDisks(this.cluster.listNodes().filter(isHolder), this.offloadsBlocks ? this.cluster.stores : []);
  }
}
