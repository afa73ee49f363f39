import { getRelease, isReplica } from "../format/membership.js";
import { existsSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { Fault, WriteEvent } from "../history.js";
import { BlockClient } from "../recorder/block-client.js";
import type { Recording } from "../recorder/recorder.js";
import type { RecordingClient } from "../recorder/recording-client.js";
import { retryFailures } from "../recorder/sweep.js";
import { createRange, requireValue } from "../support/collections.js";
import { Random } from "../support/random.js";
import { getTimeMs, logProgress, sleep, waitUntil } from "../support/time.js";
import type { ChangeInjector } from "./change-injector.js";
import { ClusterRestorer, isClusterRestore } from "./cluster-restore.js";
import { damageDirectory, DISK_DAMAGES, type DiskDamage } from "./disk-damage.js";
import type { LocalCluster } from "./local-cluster.js";
import { MEMBERSHIP_ACTIONS, type MembershipAction } from "./membership-faults.js";
import type { NodeController } from "./node-controller.js";
import type { Action, Episode, PlannedFault, Target } from "./schedule.js";
import { formatFault, MISBEHAVIORS, needsGovernanceRecovery } from "./schedule.js";
import { isSequence, SEQUENCES } from "./sequences.js";
import { prepareActivation } from "./releases.js";
import { injectStoreFault, waitForCompleteStores } from "./store-faults.js";
import { selectNodes } from "./targets.js";
import { createClockEnvironment, isClockAction } from "./system-faults.js";

const EPISODE_INTERVAL_MS = 1500;
/** About the time from the submission of a change to the first block of the next epoch. */
const BOUNDARY_DELAY_MAX_MS = 200;
const STOP_SIGNALS: Partial<Record<Action, "SIGSTOP" | "SIGTERM">> = { pause: "SIGSTOP", terminate: "SIGTERM" };

interface TargetedFault extends PlannedFault {
  names: string[];
}

function isDiskDamage(action: Action): action is DiskDamage {
  return DISK_DAMAGES.some((damage) => damage === action);
}

function isMembershipAction(action: Action): action is MembershipAction {
  return MEMBERSHIP_ACTIONS.some((each) => each === action);
}

function isMisbehavior(action: Action): boolean {
  return MISBEHAVIORS.some((misbehavior) => misbehavior === action);
}

function describeFault(fault: TargetedFault): string {
  return fault.names.length > 3 || fault.names.length === 0
    ? formatFault(fault)
    : `${formatFault(fault)} (${fault.names.join(" ")})`;
}

/** Injects faults into the processes of a local cluster, heals them, and writes both to the history. */
export class FaultInjector {
  private finalizedHeight = 0;
  private readonly client: RecordingClient;
  private readonly cluster: LocalCluster;
  private readonly writeEvent: WriteEvent;

  constructor(
    private readonly controller: NodeController,
    private readonly recording: Recording,
    private readonly changeInjector: ChangeInjector,
    private readonly recoveryTimeoutMs: number,
  ) {
    ({ cluster: this.cluster, writeEvent: this.writeEvent } = controller);
    this.client = recording.governor.client;
  }

  /** Returns whether the cluster recovered. If not, a further fault could exceed the system's fault assumptions. */
  async runEpisode(episode: Episode, seed: string): Promise<boolean> {
    const random = new Random(seed);
    await this.superviseDuring(sleep(EPISODE_INTERVAL_MS));
    const leader = (await this.cluster.findLeader()) ?? "producer-0";
    const nodes = this.cluster.listNodes();
    const selectTarget = (target: Target) => selectNodes(target, this.client.membership, nodes, leader, random);
    const faults = episode.faults.map((fault) => ({ ...fault, names: selectTarget(fault.target) }));
    const description = faults.map(describeFault).join(" + ");
    logProgress(`${description} for ${episode.durationMs} ms`);
    const { action, names } = requireValue(faults[0], "the first fault");
    const { controller, recoveryTimeoutMs: timeoutMs } = this;
    const { durationMs } = episode;
    const context = { controller, action, name: description, names, selectNodes: selectTarget, durationMs, timeoutMs };
    if (isClusterRestore(action)) {
      await new ClusterRestorer({ ...context, action }, this.changeInjector, this.recording, random).run();
      this.finalizedHeight = 0;
    } else if (isSequence(action)) await SEQUENCES[action](context);
    else await this.runConcurrentFaults(faults, durationMs, leader, seed, random);
    const haltingFault = faults.find(needsGovernanceRecovery);
    if (haltingFault) {
      // The holders have kept every block, so no account id is lost.
      const hasWitnesses = haltingFault.target === "validator-third" || haltingFault.target === "two-sites";
      await this.changeInjector.recoverFromHalt(hasWitnesses, ["--placeholder-count=0", "--allow-payments"]);
      await this.recording.generationReader.readNewGenerations();
    }
    const problem =
      (await this.waitForRecovery()) ??
      (await this.waitForRestoredBlocks(faults)) ??
      (await waitForCompleteStores(this.cluster.stores, this.finalizedHeight, timeoutMs));
    this.assertRecovery(problem === undefined, `after ${description}, ${problem ?? "the cluster recovered"}`);
    if (problem === undefined)
      for (const { name } of [...nodes, ...this.cluster.stores]) this.controller.endDataLoss(name);
    return problem === undefined;
  }

  /** Injects `faults` together, and heals them after `durationMs`. */
  private async runConcurrentFaults(
    faults: TargetedFault[],
    durationMs: number,
    leader: string,
    seed: string,
    random: Random,
  ): Promise<void> {
    const preparationMs = getTimeMs();
    for (const fault of faults) await this.prepareFault(fault, random);
    const completions = faults.flatMap((fault) =>
      isMembershipAction(fault.action) ? [this.startChange(fault, fault.action)] : [],
    );
    if (completions.length > 0) await sleep(random.drawInteger(0, BOUNDARY_DELAY_MAX_MS));
    const otherFaults = faults.filter((fault) => !isMembershipAction(fault.action));
    const faultyNames = faults.flatMap((fault) => (fault.action === "join" ? [] : fault.names));
    const heals = await Promise.all(
      otherFaults.map((fault) =>
        fault.action === "join"
          ? this.changeInjector.startJoin(fault.target.replace("new-", ""), describeFault(fault), faultyNames)
          : this.injectFault(fault, leader, preparationMs, seed),
      ),
    );
    await sleep(durationMs);
    for (const heal of random.drawSample(heals, heals.length)) await heal();
    for (const complete of completions) await complete();
  }

  /** Restarts nodes that exit until `task` ends. No fault may be in effect meanwhile. */
  async superviseDuring<T>(task: Promise<T>): Promise<T> {
    const hasEnded = task.then(() => true);
    while (!(await Promise.race([hasEnded, sleep(500, false)]))) await this.restartExitedNodes();
    return task;
  }

  /** Records a violation for each node that exited by itself, and starts it so that the run can continue. */
  private async restartExitedNodes(): Promise<void> {
    for (const node of this.cluster.listNodes().filter((each) => !this.cluster.isRunning(each))) {
      this.assertRecovery(false, `${node.name} exited unexpectedly before ${new Date().toISOString()}`);
      await this.controller.startNodes([node.name]);
      await sleep(1000);
    }
  }

  private assertRecovery(isSatisfied: boolean, description: string): void {
    if (!isSatisfied) logProgress(`error: ${description}`);
    this.writeEvent({ kind: "assertion", check: "recovery", is_satisfied: isSatisfied, description });
  }

  private getBackupDirectory(name: string): string {
    return join(this.cluster.directory, "..", `backup-${name}`);
  }

  /** Runs the steps that need a working cluster. */
  private async prepareFault({ action, target, names }: TargetedFault, random: Random): Promise<void> {
    if (target === "next-leader") {
      if (isClockAction(action)) await this.controller.restartNodes(names, [], createClockEnvironment(action));
      else await this.controller.restartNodes(names, ["--fault", action]);
      await this.waitForRecovery();
    }
    if (action === "activate-release")
      await prepareActivation(this.controller, this.recording.governor, random, this.recoveryTimeoutMs);
    if (action === "restore-backup") {
      for (const name of names) {
        rmSync(this.getBackupDirectory(name), { recursive: true, force: true });
        this.writeEvent(
          await this.cluster.runTool(["backup", "--node", name, "--output", this.getBackupDirectory(name)]),
        );
      }
      await sleep(2000);
    }
    if (action !== "restore-old-copy") return;
    for (const name of names) {
      const keepsEarlierCopy = random.drawBoolean(50) && existsSync(this.controller.getOldCopyDirectory(name));
      if (!keepsEarlierCopy) await this.controller.saveOldCopies([name]);
    }
    await sleep(2000);
  }

  /** Returns the function that heals the fault. */
  private async injectFault(fault: TargetedFault, leader: string, preparationMs: number, seed: string) {
    const { action, target, names } = fault;
    const writeFault = (start_ms: number, fields: Partial<Fault>) => {
      this.controller.writeFault(describeFault(fault), start_ms, fields);
    };
    if (target === "store" || target === "all-stores") {
      const { stores } = this.cluster;
      const targets = target === "store" ? [new Random(seed).drawElement(stores)] : stores;
      if (action === "erase") this.controller.beginStoreLoss(targets);
      return injectStoreFault(this.controller, action, describeFault(fault), targets);
    }
    if (isMisbehavior(action) || isClockAction(action)) {
      // A restart ends a leader's view, so the only way to a faulty leader is to restart its predecessor.
      await (target === "next-leader"
        ? this.controller.restartNodes([leader])
        : this.controller.restartNodes(names, ["--fault", action]));
      const startMs = getTimeMs();
      return async () => {
        if (action === "forge-proof" && target === "all-producers") writeFault(startMs, { prevents_finality: true });
        await this.cluster.signalNodes(names, "SIGKILL");
        writeFault(preparationMs, isMisbehavior(action) ? { faulty_nodes: names } : { has_wrong_clock: true });
        await this.controller.startNodes(names);
      };
    }
    await this.cluster.signalNodes(names, STOP_SIGNALS[action] ?? "SIGKILL");
    const startMs = getTimeMs();
    const random = new Random(`${seed}/${target}`);
    const secondKillDelayMs = action !== "pause" && random.drawBoolean(35) ? random.drawInteger(0, 600) : undefined;
    if (isDiskDamage(action) || action === "restore-backup")
      this.controller.beginDataLoss(names, action !== "truncate" && action !== "flip-bits");
    if (isDiskDamage(action)) await this.damageDisks(names, action, random);
    for (const name of action === "restore-backup" ? names : []) {
      rmSync(this.cluster.getNode(name).data_directory, { recursive: true });
      this.writeEvent(await this.cluster.runTool(["restore", this.getBackupDirectory(name), "--node", name]));
    }
    return async () => {
      writeFault(startMs, { stopped_nodes: names });
      await (action === "pause" ? this.cluster.signalNodes(names, "SIGCONT") : this.controller.startNodes(names));
      if (secondKillDelayMs === undefined) return;
      await sleep(secondKillDelayMs);
      logProgress(`  killing ${target} again after ${secondKillDelayMs} ms`);
      await this.controller.restartNodes(names);
    };
  }

  private startChange(fault: TargetedFault, action: MembershipAction): () => Promise<void> {
    const complete = this.changeInjector.startChange(action, fault.names, describeFault(fault), (names) => {
      this.controller.beginDataLoss(names);
    });
    return async () => {
      const replacedNames = await complete();
      for (const name of replacedNames)
        rmSync(this.controller.getOldCopyDirectory(name), { recursive: true, force: true });
      await this.controller.startNodes(replacedNames);
    };
  }

  private async damageDisks(names: string[], damage: DiskDamage, random: Random): Promise<void> {
    for (const name of names) {
      const directory = this.cluster.getNode(name).data_directory;
      const changes = await damageDirectory(directory, this.controller.getOldCopyDirectory(name), damage, random);
      for (const change of changes) logProgress(`  ${change}`);
    }
  }

  /** Waits until all nodes are ready, voting and at a new final height. Returns the problem after a timeout. */
  private async waitForRecovery(): Promise<string | undefined> {
    let requiredHeight: number | undefined;
    let problem: string | undefined;
    await waitUntil(async () => {
      await this.restartExitedNodes();
      const nodes = this.cluster.listNodes().filter((node) => node.role !== "prover" && node.role !== "aggregator");
      const statuses = await Promise.all(nodes.map((node) => this.cluster.fetchStatus(node)));
      this.finalizedHeight = Math.max(this.finalizedHeight, ...statuses.map((status) => status?.finalized_height ?? 0));
      const height = (requiredHeight ??= this.finalizedHeight + 1);
      const lagging = nodes.flatMap(({ name }, index) => {
        const status = statuses[index];
        if (!status) return [`${name} does not answer`];
        if (!status.ready || status.abstaining) return [`${name} is not ready or abstains`];
        if (!status.version.startsWith(`${getRelease(this.client.membership)}.`))
          return [`${name} runs ${status.version}`];
        return (status.finalized_height ?? 0) < height ? [`${name} is below height ${height}`] : [];
      });
      problem = lagging.length > 0 ? `${lagging.join(", ")} after ${this.recoveryTimeoutMs} ms` : undefined;
      return problem === undefined;
    }, this.recoveryTimeoutMs);
    return problem;
  }

  /** Waits until a holder whose disk was damaged serves every final block again. Returns the problem after a timeout. */
  private async waitForRestoredBlocks(faults: TargetedFault[]): Promise<string | undefined> {
    const losesData = ({ action }: TargetedFault) =>
      isDiskDamage(action) || action === "restore-backup" || action === "replace";
    const damagedNames = faults.filter(losesData).flatMap((fault) => fault.names);
    const holder = this.client.holders.find(({ name }) => damagedNames.includes(name) && !isReplica(name));
    if (holder === undefined) return undefined;
    const client = new BlockClient(this.client, holder);
    const heights = createRange(this.finalizedHeight).map((index) => index + 1);
    const tryFetch = async (height: number) => {
      const data = await client.fetchBlockData(height);
      return typeof data !== "string" || data === "pruned";
    };
    const missing = await this.superviseDuring(retryFailures(heights, this.recoveryTimeoutMs, tryFetch));
    client.close();
    return missing.length > 0
      ? `${holder.name} lacks ${missing.length} blocks: ${missing.slice(0, 5).join(", ")}`
      : undefined;
  }
}
