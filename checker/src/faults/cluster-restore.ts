// A restore of the whole cluster from backups that lack its last final blocks, as in docs/operate/backup.md.
import { join } from "node:path";
import type { Recording } from "../recorder/recorder.js";
import { retryCursors } from "../recorder/readers.js";
import type { StreamRequest } from "../recorder/recording-client.js";
import type { Random } from "../support/random.js";
import { getTimeMs, logProgress, sleep } from "../support/time.js";
import type { ChangeInjector } from "./change-injector.js";
import { removeDirectory } from "./disk-damage.js";
import type { SequenceContext } from "./sequences.js";
import { waitForShipping } from "./store-faults.js";

/** By action: what one producer does from before the backups until after the recovery. */
export const RESTORE_MISBEHAVIORS = {
  "restore-cluster": undefined,
  "restore-cluster-twice": undefined,
  "restore-after-rehearsal": undefined,
  "restore-without-replicas": undefined,
  "restore-from-stores": undefined,
  "restore-to-height": undefined,
  "restore-and-ignore-generation": "ignore-generation",
  "restore-and-equivocate": "equivocate",
  "restore-and-withhold-data": "withhold-data",
  "restore-and-forge-proof": "forge-proof",
  "restore-and-understate-heights": "understate-heights",
  "restore-and-forge-registry": "forge-registry",
};
export type RestoreAction = keyof typeof RESTORE_MISBEHAVIORS;

export function isClusterRestore(action: string): action is RestoreAction {
  return action in RESTORE_MISBEHAVIORS;
}

/** Returns whether the backup is downloaded from the object stores after the loss. */
export function isStoreRestore(action: RestoreAction): boolean {
  return action === "restore-from-stores" || action === "restore-to-height";
}

const BACKUP_DELAY_MAX_MS = 300;
/** A liar may be the only holder of a kept block, which halts the chain until it is honest again. */
const MISBEHAVIOR_DURATION_MAX_MS = 15_000;
/** It exceeds the openings of an episode, and lets the sweep still prove every account. */
const PLACEHOLDER_COUNT = 300;
/** Its recovery has no bound on the lost ids, which suspends openings until a second generation gives one. */
const DEFAULT_RECOVERY_ACTION: RestoreAction = "restore-and-ignore-generation";

export class ClusterRestorer {
  private readonly liars: string[];
  private readonly faultOptions: string[];
  private readonly backedUpNames: string[];
  /** They are paused until the recovery has ended, and have blocks that it has lost. */
  private readonly absentNames: string[];
  /** The stores have every block up to it, which includes all that were final at the start of the fault. */
  private shippedHeight = 0;

  constructor(
    private readonly context: SequenceContext & { action: RestoreAction },
    private readonly changeInjector: ChangeInjector,
    private readonly recording: Recording,
    private readonly random: Random,
  ) {
    const { action, selectNodes } = context;
    const misbehavior = RESTORE_MISBEHAVIORS[action];
    this.liars = misbehavior ? selectNodes("next-leader") : [];
    this.absentNames = action === "restore-without-replicas" ? selectNodes("all-replicas") : [];
    this.faultOptions = ["--fault", misbehavior ?? ""];
    this.backedUpNames = [
      ...selectNodes("all-holders"),
      ...selectNodes("all-validators").filter(() => !isStoreRestore(action) && random.drawBoolean(50)),
    ];
  }

  async run(): Promise<void> {
    const { controller, action, name, selectNodes } = this.context;
    const startMs = getTimeMs();
    for (const liar of this.liars) {
      logProgress(`  ${liar} lies`);
      await controller.restartNodes([liar], this.faultOptions);
      await controller.waitUntilReady(liar, MISBEHAVIOR_DURATION_MAX_MS);
      await controller.restartNodes(selectNodes("leader"));
    }
    const backupStartMs = getTimeMs();
    if (isStoreRestore(action)) this.shippedHeight = await waitForShipping(controller, this.context.timeoutMs);
    else await this.backUpNodes();
    const warningOptions = this.listJustifiedWarnings().map((code) => `--accept=${code}`);
    // A second restore must also cover the placeholders of the first, and the wallets that were opened after them.
    for (const factor of action === "restore-cluster-twice" ? [1, 4] : [1]) {
      const placeholderOption = `--placeholder-count=${factor * PLACEHOLDER_COUNT}`;
      const options = action === DEFAULT_RECOVERY_ACTION ? warningOptions : [placeholderOption, ...warningOptions];
      const cursors = await this.restoreBackups(backupStartMs);
      const floorOptions = action === "restore-after-rehearsal" ? await this.rehearseRecovery(warningOptions) : [];
      const recovery = this.changeInjector.recoverFromHalt(false, [...options, ...floorOptions]);
      await Promise.race([recovery, sleep(MISBEHAVIOR_DURATION_MAX_MS)]);
      await controller.cluster.signalNodes(this.liars, "SIGKILL");
      controller.writeFault(name, startMs, { faulty_nodes: this.liars });
      await controller.startNodes(this.liars);
      await recovery;
      await controller.cluster.signalNodes(this.absentNames, "SIGCONT");
      await this.recording.generationReader.readNewGenerations();
      await retryCursors(this.recording.governor.client, cursors, this.random);
      if (action === DEFAULT_RECOVERY_ACTION) await this.resumeOpenings(placeholderOption);
      controller.writeEvent({
        kind: "assertion",
        check: "recovery",
        is_satisfied: await this.recording.resumePayments(),
        description: `${name} must suspend payments, and an approved transfer and the resumption must become final`,
      });
      if (action === "restore-after-rehearsal") await this.changeInjector.applyOutdatedRecovery(this.getDraftFile());
    }
    controller.restoreEvents.emit("end");
  }

  /** The backups of a running chain end at a certificate. A liar can halt it, and a chosen height may have none. */
  private listJustifiedWarnings(): string[] {
    if (this.liars.length > 0) return ["recipient_uncertain", "blocks_conflict"];
    return this.context.action === "restore-to-height" ? ["recipient_uncertain"] : [];
  }

  /**
   * Applies a recovery of other holder processes, and then leaves the draft of a late one. Returns the options that give the
   * real recovery a number between theirs, so that the late one is refused for its kept blocks.
   */
  private async rehearseRecovery(warningOptions: string[]): Promise<string[]> {
    const { controller, selectNodes, timeoutMs } = this.context;
    const viewFloor = await this.changeInjector.signRecovery(this.getDraftFile(), warningOptions, timeoutMs);
    await controller.restartNodes(selectNodes("all-holders"));
    await this.changeInjector.applyOutdatedRecovery(this.getDraftFile());
    await this.changeInjector.signRecovery(this.getDraftFile(), warningOptions, timeoutMs);
    return [`--view-floor=${viewFloor + 1}`];
  }

  private getDraftFile(): string {
    return join(this.context.controller.cluster.directory, "..", "recovery.json");
  }

  private async resumeOpenings(placeholderOption: string): Promise<void> {
    // The model expects `account_limit_reached`.
    await this.recording.openSpareWallet();
    await this.changeInjector.recoverFromHalt(true, [placeholderOption]);
    await this.recording.generationReader.readNewGenerations();
  }

  private getBackupDirectory(name: string): string {
    const { controller, action } = this.context;
    return join(controller.cluster.directory, "..", `backup-${isStoreRestore(action) ? "download" : name}`);
  }

  private async backUpNodes(): Promise<void> {
    // A validator's backup with a final block that no holder's has would halt the chain, so those come first.
    for (const role of ["validator", "producer"])
      await Promise.all(
        this.backedUpNames.filter((node) => node.startsWith(role)).map((node) => this.backUpNode(node)),
      );
  }

  private async downloadBackup(): Promise<void> {
    const { controller, action } = this.context;
    const { cluster } = controller;
    const directory = this.getBackupDirectory("");
    await removeDirectory(directory);
    const command = ["download", `--object-stores=${cluster.getStoresFile()}`, `--output=${directory}`];
    if (action === "restore-to-height") command.push(`--height=${this.shippedHeight}`);
    if (controller.offloadsBlocks && this.random.drawBoolean(50)) command.push("--skip-old-blocks");
    controller.writeEvent(await cluster.runTool(command));
  }

  private async backUpNode(name: string): Promise<void> {
    const { cluster, writeEvent } = this.context.controller;
    const directory = this.getBackupDirectory(name);
    await Promise.all([sleep(this.random.drawInteger(0, BACKUP_DELAY_MAX_MS)), removeDirectory(directory)]);
    writeEvent(await cluster.runTool(["backup", "--node", name, "--output", directory]));
  }

  /** Lets the chain grow, and then starts every node from its backup or an empty disk. Returns the cursors to retry. */
  private async restoreBackups(backupStartMs: number): Promise<StreamRequest[]> {
    const { controller, selectNodes, durationMs } = this.context;
    const { cluster, writeEvent } = controller;
    await Promise.all([sleep(durationMs), this.recording.openSpareWallet()]);
    const killedNames = selectNodes("all-nodes").filter((name) => !this.absentNames.includes(name));
    await cluster.signalNodes(this.absentNames, "SIGSTOP");
    await cluster.signalNodes(killedNames, "SIGKILL");
    writeEvent({ kind: "cluster_restore", backup_start_ms: backupStartMs, time_ms: getTimeMs() });
    controller.restoreCount++;
    await controller.eraseNodes([...selectNodes("all-holders"), ...selectNodes("all-validators")]);
    if (isStoreRestore(this.context.action)) await this.downloadBackup();
    for (const name of this.backedUpNames)
      writeEvent(await cluster.runTool(["restore", this.getBackupDirectory(name), "--node", name]));
    const cursors = this.recording.governor.client.forgetAnswersSince(backupStartMs);
    await controller.startNodes(killedNames.filter((name) => !this.liars.includes(name)));
    await controller.startNodes(this.liars, this.faultOptions);
    return cursors;
  }
}
